//! The arguments of `read_files`.

use crate::error::Result;
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_treatment::Fault;
use std::path::PathBuf;

/// Whatever any run has staged.
const STAGING: &str = "**/.*offshoot-????????????????-????????????????";

pub struct Pattern {
    glob: Bytes,
    excluded: Vec<Bytes>,
    /// The glob's fixed leading folders.
    pub base: PathBuf,
}

impl Pattern {
    pub fn new(glob: Bytes, excluded: impl IntoIterator<Item = Bytes>) -> Result<Self> {
        let excluded = excluded.into_iter().chain([STAGING.into()]).collect();
        let mut pattern = Self { glob, excluded, base: PathBuf::new() };
        pattern.base = pattern.to_glob()?.base().to_owned();
        Ok(pattern)
    }

    pub fn exclude_literally(&mut self, path: &[u8]) {
        self.excluded
            .push(path.iter().flat_map(|&byte| is_special(byte).then_some(b'\\').into_iter().chain([byte])).collect());
    }

    /// Whether it names one path, which then has to exist.
    pub fn is_literal(&self) -> bool {
        !self.glob.iter().copied().any(is_special)
    }

    pub fn to_glob(&self) -> Result<Glob> {
        let excluded = self.excluded.iter().map(|text| [b"!", &text[..]].concat());
        Glob::new([self.glob.to_vec()].into_iter().chain(excluded)).map_err(Fault::Failed)
    }
}

fn is_special(byte: u8) -> bool {
    b"*?[\\".contains(&byte)
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_os::path_bytes;

    #[test]
    fn matching_agrees_with_walking() {
        let folder = tempfile::tempdir().unwrap();
        let files = ["in/a.ts", "in/.b.ts", "in/{c}.txt", "in/sub/d.ts", "in/sub/deep/e.txt", "in/sub2/f.ts", "g.ts"];
        for file in files.map(|file| folder.path().join(file)) {
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, "").unwrap();
        }
        let globs =
            ["**", "*.ts", "in/*.ts", "./in//**/*.ts", "in/sub", "in/", "in/*/[d-e].*", "in/{c}.*", "in/*", "in/?.ts"];
        for (glob, exclude) in globs.iter().flat_map(|glob| ["x", "in/sub", "sub", "**/*.txt"].map(|text| (glob, text)))
        {
            let pattern = Pattern::new(Bytes::from(*glob), [exclude.into()]).unwrap();
            let base = folder.path().join(&pattern.base);
            let walked: Vec<_> = pattern.to_glob().unwrap().walk(&base, None).map(|file| file.unwrap().1).collect();
            for file in files.map(|file| folder.path().join(file)) {
                let is_matched =
                    file.strip_prefix(&base).is_ok_and(|path| pattern.to_glob().unwrap().matches(path_bytes(path)));
                assert_eq!(is_matched, walked.contains(&file), "{glob} without {exclude}: {}", file.display());
            }
        }
    }
}
