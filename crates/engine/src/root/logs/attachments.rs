//! The files that commands send to the state folder: their test reports and artifacts, and what the latest failures have left.
//!
//! Each gets its name only once all of it has come.

use super::limit::Part;
use super::unnamed::{Unnamed, WholeFile};
use crate::root::reporting::Manifest;
use bytes::Bytes;
use offshoot_commands::{ArchiveMask, Mask, SecretForms, Surroundings, masked, masked_name};
use offshoot_graph::{AttachedFile, Attachment};
use offshoot_run::failure_key::{FailureKey, OwnKey};
use offshoot_run::folder::{self, ARTIFACTS, FAILED, REPORTS};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Of those that are kept, and of those that are on their way.
const FAILURES_MAX: usize = 8;
const FAILURES_BYTES_MAX: u64 = 128 << 20;
/// They must never take the room that runs need.
const FREE_BYTES_FOR_REPORTS: u64 = 64 << 20;
const FREE_BYTES_FOR_FAILURES: u64 = 1 << 30;
const FREE_BYTES_FOR_LARGE_FAILURES: u64 = 5 << 30;
const SMALL_BYTES: u64 = 1 << 20;
const NAME_BYTES_MAX: usize = 200;
const EXTENSION_BYTES_MAX: usize = 8;

const PART_LOST: &str = "a part of it was lost";

const ARRIVING: &str = "arriving";
const NAME: &str = "name";
/// The URL of the key, if the other two are encrypted.
const KEY_URL: &str = "key.url";
/// The root's own key, encrypted with that. Release 0.5.0 had none.
const OWN_KEY: &str = "key";
const FOLDERS: &str = "folders.tar.zst";
const SURROUNDINGS: &str = "surroundings.json";

/// Its command's name, and its number.
type Attempt = (String, u32);

pub struct Attachments {
    state: PathBuf,
    key_url: Option<String>,
    /// It is made for the first failure.
    key: Option<OwnKey>,
    secrets: Arc<SecretForms>,
    /// If reports and artifacts are to be sent to the store.
    manifest: Option<Manifest>,
    /// The latest of each running attempt, until it is whole or has failed.
    reports: BTreeMap<Attempt, Option<Report>>,
    /// With how the log calls each.
    unnamed: Unnamed<(Attempt, String)>,
    failures: BTreeMap<Attempt, Failure>,
    /// How many reports with a secret in their names each running attempt has begun.
    masked_names: BTreeMap<Attempt, usize>,
}

/// A file that comes in pieces.
struct Arriving {
    path: PathBuf,
    is_compressed: bool,
    key: Option<FailureKey>,
    received: u64,
}

/// Or an artifact.
struct Report {
    file: Arriving,
    mask: Mask,
    temporary: tempfile::TempPath,
    /// Below the state folder, once it is whole.
    name: PathBuf,
}

/// One that is on its way.
struct Failure {
    archive: Arriving,
    mask: ArchiveMask,
    folder: tempfile::TempDir,
    is_cut: bool,
    surroundings: Vec<u8>,
}

/// What one failed attempt has left.
pub struct Remains {
    pub command: String,
    folder: PathBuf,
}

impl Remains {
    /// Oldest first.
    pub fn all(state: &Path) -> Vec<Self> {
        let whole = |(_, folder): (u64, PathBuf)| {
            let command = fs::read_to_string(folder.join(NAME)).ok()?;
            folder.join(SURROUNDINGS).exists().then_some(Self { command, folder })
        };
        numbered(&offshoot_run::folder::local(state)).into_iter().filter_map(whole).collect()
    }

    /// Whether any lacks the key that a success in object storage takes away, as those of 0.4.0 do.
    pub fn is_any_plain(local_state: &Path) -> bool {
        numbered(local_state).iter().any(|(_, folder)| !folder.join(KEY_URL).exists())
    }

    pub fn surroundings(&self) -> io::Result<Surroundings> {
        Ok(serde_json::from_slice(&self.read(SURROUNDINGS)?)?)
    }

    /// Their archive.
    pub fn folders(&self) -> io::Result<Vec<u8>> {
        self.read(FOLDERS)
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = fs::read(self.folder.join(name))?;
        match fs::read_to_string(self.folder.join(KEY_URL)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(bytes),
            url => match fs::read(self.folder.join(OWN_KEY)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => FailureKey::read(&url?)?.decrypt(&mut bytes),
                own => FailureKey::of_root(&url?, &mut own?)?.decrypt(&mut bytes),
            },
        }
    }
}

fn numbered(state: &Path) -> Vec<(u64, PathBuf)> {
    let entries = fs::read_dir(state.join(FAILED)).into_iter().flatten().flatten();
    let mut all = Vec::from_iter(entries.filter_map(|it| Some((it.file_name().to_str()?.parse().ok()?, it.path()))));
    all.sort();
    all
}

/// A relative path that any system takes, whatever the text. Texts that differ give paths that do, with the same extension.
fn as_path(text: &str) -> PathBuf {
    let name = |name: &str| {
        let is_unfit = |letter: char| letter.is_control() || r#"\:*?"<>|"#.contains(letter);
        let fit = name[..name.floor_char_boundary(NAME_BYTES_MAX)].replace(is_unfit, "_");
        if fit == name && !name.is_empty() && !name.ends_with(['.', ' ']) {
            return fit;
        }
        let is_extension = |end: &&str| {
            (2..=EXTENSION_BYTES_MAX).contains(&end.len()) && end[1..].bytes().all(|it| it.is_ascii_alphanumeric())
        };
        let extension = name.rfind('.').map(|dot| &name[dot..]).filter(is_extension).unwrap_or_default();
        let stem = fit.strip_suffix(extension).unwrap_or(&fit);
        format!("{stem}~{:x}{extension}", crc_fast::crc64_nvme(name.as_bytes()))
    };
    text.split('/').map(name).collect()
}

impl Attachments {
    pub fn new(state: &Path) -> Self {
        Self {
            unnamed: Unnamed::take_over(state),
            manifest: None,
            state: state.into(),
            key_url: None,
            key: None,
            secrets: SecretForms::new(&[]).into(),
            reports: [].into(),
            failures: [].into(),
            masked_names: [].into(),
        }
    }

    /// A command's engine knows only the secrets in its `env`, but others can reach it as data.
    pub fn hiding(self, secrets: &[Bytes]) -> Self {
        Self { secrets: SecretForms::new(secrets).into(), ..self }
    }

    pub fn reported(self) -> Self {
        Self { manifest: Some(Manifest::of(&self.state)), ..self }
    }

    /// The `place` is the run's state as the user named it.
    pub fn for_state_at(self, place: &Path) -> Self {
        Self { key_url: FailureKey::url(place), ..self }
    }

    /// Gives a line for the command's log, or nothing. Nobody asked for a failure's folders, so their loss is worth none.
    pub fn save(&mut self, command: &str, attempt: u32, piece: &Attachment) -> String {
        let (folder, option, path) = match &piece.file {
            AttachedFile::Report(path) => (REPORTS, "reports", path),
            AttachedFile::Artifact(path) => (ARTIFACTS, "artifacts", path),
            AttachedFile::Folders | AttachedFile::Surroundings => {
                _ = self.save_failure((command.into(), attempt), piece);
                return String::new();
            }
        };
        let path = &self.name_report((command.into(), attempt), path, piece.offset == 0);
        let name = Path::new(folder).join(as_path(command)).join(attempt.to_string()).join(as_path(path));
        let title = format!("{option}: `{}`", path.replace('\0', "%"));
        match self.save_report((command.into(), attempt), name, &title, piece) {
            Ok(warning) => warning.map_or_else(String::new, |warning| format!("[{title}: {warning}]\n")),
            Err(error) => unsaved(&title, &error),
        }
    }

    /// Comes before pieces are confirmed. Gives a line for each file that is lost.
    pub fn name_what_is_due(&mut self) -> Vec<Part> {
        self.name_files(|_| false)
    }

    fn name_files(&mut self, has_ended: impl Fn(&Attempt) -> bool) -> Vec<Part> {
        let lost = self.unnamed.name_if_due(|(attempt, _)| has_ended(attempt)).into_iter();
        lost.map(|(((name, attempt), title), error)| Part { name, attempt, text: unsaved(&title, &error).into() })
            .collect()
    }

    /// Names that differ only in their secrets are told apart by a number.
    fn name_report(&mut self, attempt: Attempt, path: &str, is_new: bool) -> String {
        let masked = masked_name(path, &self.secrets);
        if masked == path {
            return masked;
        }
        let count = self.masked_names.entry(attempt).or_default();
        *count += usize::from(is_new);
        masked.replace("***", &format!("masked~{count}"))
    }

    pub fn end(&mut self, command: &str, attempt: u32) -> Vec<Part> {
        let attempt = (command.into(), attempt);
        self.reports.remove(&attempt);
        self.failures.remove(&attempt);
        self.masked_names.remove(&attempt);
        self.name_files(|owner| *owner == attempt)
    }

    /// Drops those that are still on their way.
    pub fn finish(&mut self) {
        self.reports.clear();
        self.name_files(|_| true);
        _ = fs::remove_dir(self.state.join(folder::ARRIVING));
    }

    fn needs_free(&self, bytes: u64) -> io::Result<()> {
        (offshoot_os::free_disk_bytes(&self.state)? >= bytes).then_some(()).ok_or(io::ErrorKind::StorageFull.into())
    }

    /// May give a warning. The rest of a file that has failed is passed over.
    fn save_report(
        &mut self,
        attempt: Attempt,
        name: PathBuf,
        title: &str,
        piece: &Attachment,
    ) -> io::Result<Option<&'static str>> {
        // It stays `None` if this piece fails.
        let earlier = self.reports.insert(attempt.clone(), None);
        let mut report = match earlier {
            _ if piece.offset == 0 => self.begin_report(name)?,
            Some(None) => return Ok(None),
            begun => begun.flatten().filter(|it| it.name == name).ok_or(io::Error::other(PART_LOST))?,
        };
        self.needs_free(FREE_BYTES_FOR_REPORTS)?;
        report.file.add(piece, |data| report.mask.pass(data))?;
        if !piece.is_last {
            self.reports.insert(attempt, Some(report));
            return Ok(None);
        }
        report.file.append(&report.mask.finish())?;
        let temporary = Path::new(folder::ARRIVING).join(report.temporary.file_name().expect("it has one"));
        let file = WholeFile { temporary, name: report.name };
        match &mut self.manifest {
            // It has a hash, by which one that a power loss has cut short is never sent.
            Some(manifest) => file.rename(&self.state).and_then(|()| manifest.add(&file.name))?,
            None => self.unnamed.add(file, (attempt, title.into()), piece.is_followed),
        }
        report.temporary.disable_cleanup(true);
        Ok(report.mask.warning())
    }

    fn begin_report(&self, name: PathBuf) -> io::Result<Report> {
        let path = self.state.join(folder::ARRIVING).join(format!("{:x}", offshoot_os::random_id()));
        let (file, mask) = (Arriving::create(&path, false, None)?, Mask::for_file(self.secrets.clone()));
        Ok(Report { file, mask, temporary: tempfile::TempPath::try_from_path(path)?, name })
    }

    fn save_failure(&mut self, attempt: Attempt, piece: &Attachment) -> io::Result<()> {
        let mut failure = match self.failures.remove(&attempt) {
            _ if (&piece.file, piece.offset) == (&AttachedFile::Folders, 0) => self.begin_failure()?,
            begun => begun.ok_or(io::ErrorKind::NotFound)?,
        };
        if piece.file == AttachedFile::Folders {
            failure.is_cut |= piece.offset >= SMALL_BYTES && self.needs_free(FREE_BYTES_FOR_LARGE_FAILURES).is_err();
            if !failure.is_cut {
                failure.archive.add(piece, |data| failure.mask.pass(data))?;
            }
        } else {
            failure.surroundings.extend_from_slice(&piece.data);
            match serde_json::from_slice(&failure.surroundings) {
                Err(error) if error.is_eof() && failure.surroundings.len() < SMALL_BYTES as usize => {}
                surroundings => return self.finish_failure(&attempt.0, failure, surroundings?),
            }
        }
        self.failures.insert(attempt, failure);
        Ok(())
    }

    fn begin_failure(&mut self) -> io::Result<Failure> {
        self.needs_free(FREE_BYTES_FOR_FAILURES)?;
        let arriving = self.state.join(FAILED).join(ARRIVING);
        match self.failures.len() {
            // A root that was killed may have left some.
            0 => _ = fs::remove_dir_all(&arriving),
            FAILURES_MAX.. => return Err(io::ErrorKind::ResourceBusy.into()),
            _ => {}
        }
        offshoot_os::create_private_dir(&arriving)?;
        let folder = tempfile::tempdir_in(arriving)?;
        if let Some(url) = &self.key_url {
            create(&folder.path().join(KEY_URL))?.write_all(url.as_bytes())?;
            let key = self.key.take().map_or_else(|| OwnKey::new(url.clone()), Ok)?;
            self.key.insert(key).save_in(create(&folder.path().join(OWN_KEY))?);
        }
        let archive = Arriving::create(&folder.path().join(FOLDERS), true, self.key())?;
        Ok(Failure {
            archive,
            mask: ArchiveMask::new(self.secrets.clone()),
            folder,
            is_cut: false,
            surroundings: Vec::new(),
        })
    }

    fn key(&self) -> Option<FailureKey> {
        self.key.as_ref().map(|own| own.key.clone())
    }

    fn finish_failure(&self, command: &str, failure: Failure, mut surroundings: Surroundings) -> io::Result<()> {
        let Failure { mask, folder, is_cut, .. } = failure;
        surroundings.gaps.extend(is_cut.then(|| "the state's disk was short of room".into()));
        surroundings.gaps.extend(mask.has_hidden().then(|| "a secret in them is overwritten with `*`".into()));
        for text in surroundings.env.iter_mut().map(|(name, _)| name).chain([&mut surroundings.program]) {
            *text = String::from_utf8_lossy(&masked(std::mem::take(text).into(), &self.secrets)).into();
        }
        surroundings.env.iter_mut().for_each(|(_, value)| *value = masked(value.clone(), &self.secrets).into());
        create(&folder.path().join(NAME))?.write_all(command.as_bytes())?;
        let file = Arriving::create(&folder.path().join(SURROUNDINGS), false, self.key())?;
        file.append(&serde_json::to_vec(&surroundings)?)?;
        let number = numbered(&self.state).last().map_or(1, |(last, _)| last + 1);
        fs::rename(&folder, self.state.join(FAILED).join(number.to_string()))?;
        self.remove_oldest_failures()
    }

    fn remove_oldest_failures(&self) -> io::Result<()> {
        let mut bytes = 0;
        for (later, (_, folder)) in numbered(&self.state).into_iter().rev().enumerate() {
            bytes += fs::metadata(folder.join(FOLDERS)).map_or(0, |it| it.len());
            if later >= FAILURES_MAX || bytes > FAILURES_BYTES_MAX {
                fs::remove_dir_all(folder)?;
            }
        }
        Ok(())
    }
}

fn unsaved(title: &str, error: &io::Error) -> String {
    format!("[{title} could not be saved: {error}]\n")
}

fn create(path: &Path) -> io::Result<fs::File> {
    path.parent().map_or(Ok(()), offshoot_os::create_private_dir)?;
    offshoot_os::private_file_options().write(true).create(true).truncate(true).open(path)
}

impl Arriving {
    fn create(path: &Path, is_compressed: bool, key: Option<FailureKey>) -> io::Result<Self> {
        create(path).map(|_| Self { path: path.into(), is_compressed, key, received: 0 })
    }

    fn add(
        &mut self,
        Attachment { offset, data, .. }: &Attachment,
        mask: impl FnOnce(Bytes) -> Bytes,
    ) -> io::Result<()> {
        if *offset != self.received {
            return Err(io::Error::other(PART_LOST));
        }
        self.received += data.len() as u64;
        self.append(&mask(data.clone()))
    }

    fn append(&self, data: &[u8]) -> io::Result<()> {
        if data.is_empty() {
            return Ok(());
        }
        let mut data = if self.is_compressed { zstd::bulk::compress(data, 1)? } else { data.into() };
        if let Some(key) = &self.key {
            data = key.encrypt(data)?;
        }
        fs::OpenOptions::new().append(true).open(&self.path)?.write_all(&data)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(file: AttachedFile) -> Attachment {
        let data = r#"{"program": "", "env": [], "secrets": [], "gaps": []}"#.into();
        Attachment { file, offset: 0, data, is_last: false, is_followed: false }
    }

    #[test]
    fn no_name_leads_out_of_the_reports() {
        let is_plain = |part| matches!(part, std::path::Component::Normal(_));
        let paths = ["/etc/x", "each[/../../]/sh", "..", "a\0", &"é".repeat(300)].map(as_path);
        assert!(paths.iter().all(|path| path.components().all(is_plain) && path.as_os_str().len() < 255));
        assert_eq!(as_path("tests[linux 1]/sh#2"), Path::new("tests[linux 1]/sh#2"));
    }

    #[test]
    fn a_name_that_is_changed_keeps_its_extension() {
        let paths = ["a::b.png", "a:?b.png", "a__b.png", &format!("{}.png", "é".repeat(300))].map(as_path);
        assert!(paths.iter().all(|path| path.extension() == Some("png".as_ref()) && path.as_os_str().len() < 255));
        assert_eq!(std::collections::BTreeSet::from_iter(&paths).len(), paths.len());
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

    #[test]
    fn a_failure_that_stops_arriving_leaves_nothing() {
        let state = tempfile::tempdir().unwrap();
        let mut attachments = Attachments::new(state.path());
        let arriving = || fs::read_dir(state.path().join(FAILED).join(ARRIVING)).unwrap().count();
        (0..20).for_each(|attempt| _ = attachments.save("sh", attempt, &piece(AttachedFile::Folders)));
        assert_eq!(arriving(), FAILURES_MAX);
        (0..20).for_each(|attempt| _ = attachments.end("sh", attempt));
        assert_eq!(arriving(), 0);
    }

    /// Roots die, attempts are lost, and a thaw takes a file up in its middle.
    #[test]
    fn whatever_is_lost_a_file_with_a_name_is_whole() {
        for seed in 0..100 {
            let (state, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
            let (mut attachments, mut attempt) = (Attachments::new(state.path()).reported(), 1);
            for name in ["a", "b", "c"] {
                let (first, mut said) = (attempt, String::new());
                for (offset, data) in [(0, "one"), (3, "two"), (6, "")] {
                    let file = AttachedFile::Artifact(name.into());
                    let piece =
                        Attachment { file, offset, data: data.into(), is_last: offset == 6, is_followed: offset == 6 };
                    said += &attachments.save("sh", attempt, &piece);
                    match random.u8(..8) {
                        _ if piece.is_last => continue,
                        0 => _ = attachments.end("sh", attempt),
                        1 => std::mem::forget(std::mem::replace(&mut attachments, Attachments::new(state.path()))),
                        _ => continue,
                    }
                    attempt += 1;
                }
                // Its attempt ends, or its root dies.
                match random.bool() {
                    true => _ = attachments.end("sh", attempt),
                    false => std::mem::forget(std::mem::replace(&mut attachments, Attachments::new(state.path()))),
                }
                let read = |it| fs::read_to_string(state.path().join(format!("{ARTIFACTS}/sh/{it}/{name}"))).ok();
                let kept = Vec::from_iter((first..=attempt).filter_map(read));
                assert_eq!(kept, if first == attempt { &["onetwo"][..] } else { &[] }, "{seed}");
                assert_eq!(said.lines().count() as u32, attempt - first, "{seed}");
            }
            attachments.finish();
            assert!(!state.path().join(folder::ARRIVING).exists(), "{seed}");
        }
    }

    #[test]
    fn a_report_is_masked_however_it_is_cut() {
        let (state, text) = (tempfile::tempdir().unwrap(), Bytes::from("a hunter2 hu"));
        for cut in 1..text.len() {
            let mut attachments = Attachments::new(state.path()).hiding(&["hunter2".into()]);
            for (offset, data) in [(0, text.slice(..cut)), (cut as u64, text.slice(cut..))] {
                let file = AttachedFile::Report("r".into());
                attachments.save(
                    "sh",
                    1,
                    &Attachment { file, offset, data, is_last: offset > 0, is_followed: offset > 0 },
                );
            }
            attachments.end("sh", 1);
            assert_eq!(fs::read_to_string(state.path().join(REPORTS).join("sh/1/r")).unwrap(), "a *** hu");
        }
    }
}
