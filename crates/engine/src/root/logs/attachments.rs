//! The files that commands send to the state folder: their test reports, and what the latest failures have left.

use offshoot_graph::{AttachedFile, Attachment};
use offshoot_run::folder::{FAILED, REPORTS};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Whole ones. Each later one takes the place of the oldest.
const FAILURES_MAX: usize = 8;
/// On their way at once.
const ARRIVING_MAX: usize = 16;
/// They must never take the room that the run itself needs.
const FREE_BYTES_MIN: u64 = 1 << 30;
const NAME_BYTES_MAX: usize = 200;

const NAME: &str = "name";
const FOLDERS: &str = "folders.tar.zst";
const SURROUNDINGS: &str = "surroundings.json";

pub struct Attachments {
    state: PathBuf,
    /// Those that this root has begun, oldest first, by their commands and attempts.
    failures: Vec<((String, u32), PathBuf)>,
}

/// What one failed attempt has left.
pub struct Remains {
    pub command: String,
    pub folders: PathBuf,
    pub surroundings: PathBuf,
}

impl Remains {
    /// Oldest first.
    pub fn all(state: &Path) -> Vec<Self> {
        let whole = |(_, folder): (u64, PathBuf)| {
            let (command, surroundings) = (std::fs::read_to_string(folder.join(NAME)).ok()?, folder.join(SURROUNDINGS));
            surroundings.exists().then(|| Self { command, folders: folder.join(FOLDERS), surroundings })
        };
        numbered(&offshoot_run::folder::local(state)).into_iter().filter_map(whole).collect()
    }
}

fn numbered(state: &Path) -> Vec<(u64, PathBuf)> {
    let entries = std::fs::read_dir(state.join(FAILED)).into_iter().flatten().flatten();
    let mut all = Vec::from_iter(entries.filter_map(|it| Some((it.file_name().to_str()?.parse().ok()?, it.path()))));
    all.sort();
    all
}

/// A relative path that any system takes, whatever the text. Texts that differ give paths that do.
fn as_path(text: &str) -> PathBuf {
    let name = |name: &str| {
        let is_unfit = |letter: char| letter.is_control() || r#"\:*?"<>|"#.contains(letter);
        let fit = name[..name.floor_char_boundary(NAME_BYTES_MAX)].replace(is_unfit, "_");
        match fit == name && !name.is_empty() && !name.ends_with(['.', ' ']) {
            true => fit,
            false => format!("{fit}~{:x}", crc_fast::crc64_nvme(name.as_bytes())),
        }
    };
    text.split('/').map(name).collect()
}

impl Attachments {
    pub fn new(state: &Path) -> Self {
        Self { state: state.into(), failures: Vec::new() }
    }

    /// Gives a line for the command's log, or nothing. Only a report was asked for, so only its loss is worth one.
    pub fn save(&mut self, command: &str, attempt: u32, piece: &Attachment) -> String {
        let AttachedFile::Report(path) = &piece.file else {
            let attempt = (command.to_owned(), attempt);
            if self.save_failure(&attempt, piece).is_err() {
                self.failures.extract_if(.., |it| it.0 == attempt).for_each(|it| _ = std::fs::remove_dir_all(it.1));
            }
            return String::new();
        };
        let file = self.state.join(REPORTS).join(as_path(command)).join(attempt.to_string()).join(as_path(path));
        match append(&file, piece) {
            Err(error) if std::fs::remove_file(&file).is_ok() || piece.offset == 0 => {
                format!("[reports: `{path}` could not be saved: {error}]\n")
            }
            _ => String::new(),
        }
    }

    fn save_failure(&mut self, attempt: &(String, u32), piece: &Attachment) -> io::Result<()> {
        if offshoot_os::free_disk_bytes(&self.state)? < FREE_BYTES_MIN {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if (&piece.file, piece.offset) == (&AttachedFile::Folders, 0) {
            self.begin_failure(attempt)?;
        }
        let (_, folder) = self.failures.iter().rfind(|it| it.0 == *attempt).ok_or(io::ErrorKind::NotFound)?;
        if piece.file == AttachedFile::Folders {
            return append(&folder.join(FOLDERS), piece);
        }
        append(&folder.join(SURROUNDINGS), piece)?;
        self.keep_latest(FAILURES_MAX - 1, true, &folder.clone())
    }

    fn begin_failure(&mut self, attempt: &(String, u32)) -> io::Result<()> {
        let number = numbered(&self.state).last().map_or(1, |(last, _)| last + 1);
        let folder = self.state.join(FAILED).join(number.to_string());
        self.keep_latest(ARRIVING_MAX - 1, false, &folder)?;
        self.failures.push((attempt.clone(), folder.clone()));
        offshoot_os::create_private_dir(&folder)?;
        offshoot_os::private_file_options()
            .write(true)
            .create(true)
            .open(folder.join(NAME))?
            .write_all(attempt.0.as_bytes())
    }

    /// Of the whole ones, or of the others, apart from `spared`.
    fn keep_latest(&mut self, count: usize, are_whole: bool, spared: &Path) -> io::Result<()> {
        let folders = numbered(&self.state).into_iter().rev().map(|(_, folder)| folder);
        for folder in folders.filter(|it| it != spared && it.join(SURROUNDINGS).exists() == are_whole).skip(count) {
            self.failures.retain(|(_, own)| *own != folder);
            std::fs::remove_dir_all(folder)?;
        }
        Ok(())
    }
}

fn append(path: &Path, Attachment { offset, data, .. }: &Attachment) -> io::Result<()> {
    let is_first = *offset == 0;
    path.parent().filter(|_| is_first).map_or(Ok(()), offshoot_os::create_private_dir)?;
    let mut file = offshoot_os::private_file_options()
        .write(true)
        .append(!is_first)
        .create(is_first)
        .truncate(is_first)
        .open(path)?;
    if file.metadata()?.len() == *offset {
        file.write_all(data)
    } else {
        Err(io::Error::other("a part of it was lost"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(file: AttachedFile) -> Attachment {
        Attachment { file, offset: 0, data: "x".into() }
    }

    #[test]
    fn no_name_leads_out_of_the_reports() {
        let is_plain = |part| matches!(part, std::path::Component::Normal(_));
        let paths = ["/etc/x", "each[/../../]/sh", "..", "a\0", &"é".repeat(300)].map(as_path);
        assert!(paths.iter().all(|path| path.components().all(is_plain) && path.as_os_str().len() < 255));
        assert_eq!(as_path("tests[linux 1]/sh#2"), Path::new("tests[linux 1]/sh#2"));
    }

    #[test]
    fn only_the_latest_failures_are_kept_over_all_roots() {
        let state = tempfile::tempdir().unwrap();
        for root in 0..4 {
            let mut attachments = Attachments::new(state.path());
            for command in (0..3).map(|number| (3 * root + number).to_string()) {
                attachments.save(&command, 1, &piece(AttachedFile::Folders));
                attachments.save(&command, 1, &piece(AttachedFile::Surroundings));
            }
        }
        let kept = Vec::from_iter(Remains::all(state.path()).into_iter().map(|it| it.command));
        assert_eq!(kept, Vec::from_iter((4..12).map(|number| number.to_string())));
    }
}
