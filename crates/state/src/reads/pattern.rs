//! The arguments of `read_files`.

use crate::error::Result;
use crate::root::Root;
use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_graph::{Release, Value};
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::path::PathBuf;

/// The journal notes with each glob the release that last changed how globs match.
pub const GLOB_RULES: Release = Release::V0_2;

/// The order of its fields is part of the journal's format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pattern {
    rules: Release,
    glob: Bytes,
    excluded: Vec<Bytes>,
    /// Its leading folders that have a wildcard's characters in their names.
    spelt_out: Vec<Vec<u8>>,
    /// The glob's fixed leading folders.
    #[serde(skip)]
    pub base: PathBuf,
}

/// Whether a call of `read_files` may match nothing.
pub fn is_optional(args: &[Value]) -> bool {
    args.get(2) == Some(&Value::Bool(true))
}

pub fn no_match(glob: &str) -> String {
    let hint = if glob.contains('{') { "A glob has no `{a,b}`" } else { "If that may be, add `optional: true`" };
    format!("no file matches `{glob}`. {hint}")
}

impl Pattern {
    pub fn new(glob: Bytes, excluded: impl IntoIterator<Item = Bytes>) -> Result<Self> {
        Self::among(glob, excluded, |_| false)
    }

    /// From the arguments of a call that reads the root's own disk.
    pub fn local(root: &Root, args: &[Value]) -> Result<Self> {
        let excluded = args.get(1).into_iter().flat_map(Value::as_slice).map(|text| text.as_bytes().clone());
        Self::among(args[0].as_bytes().clone(), excluded, |path| root.locate(path).is_dir())
    }

    /// `is_folder` is asked about each leading part that could be either a wildcard or a folder's name.
    pub fn among(
        glob: Bytes,
        excluded: impl IntoIterator<Item = Bytes>,
        is_folder: impl Fn(&[u8]) -> bool,
    ) -> Result<Self> {
        // It is a name here, and no sign of an exclusion.
        let has_bang = glob.starts_with(b"!");
        let glob = if has_bang { [b"./", &glob[..]].concat().into() } else { glob };
        let spelt_out = RefCell::new(Vec::new());
        let note = |path: &[u8]| is_folder(path).then(|| spelt_out.borrow_mut().push(path.to_vec())).is_some();
        let base = Glob::new([&glob], note).map_err(Fault::Failed)?.base().to_owned();
        Ok(Self {
            rules: GLOB_RULES,
            glob,
            excluded: excluded.into_iter().collect(),
            spelt_out: spelt_out.into_inner(),
            base,
        })
    }

    pub fn exclude_literally(&mut self, path: &[u8]) {
        let literal = path
            .iter()
            .flat_map(|&byte| (is_special(byte) || b"{!".contains(&byte)).then_some(b'\\').into_iter().chain([byte]));
        self.excluded.push(literal.collect());
    }

    /// A glob or an exclusion that starts as this glob does, written so that it means the same without `is_folder`.
    pub fn spell_out(&self, text: &[u8]) -> Bytes {
        let folder =
            self.spelt_out.iter().rfind(|folder| text.get(folder.len()) == Some(&b'/') && text.starts_with(folder));
        let (folder, rest) = text.split_at(folder.map_or(0, Vec::len));
        [&escaped(folder), rest].concat().into()
    }

    /// Whether it names one path, which then has to exist.
    pub fn is_literal(&self) -> bool {
        !self.glob.iter().copied().any(is_special)
    }

    pub fn to_glob(&self) -> Result<Glob> {
        let excluded = self.excluded.iter().map(|text| [b"!", &text[..]].concat());
        let is_folder = |path: &[u8]| self.spelt_out.iter().any(|known| known == path);
        Glob::new([self.glob.to_vec()].into_iter().chain(excluded), is_folder).map_err(Fault::Failed)
    }
}

pub fn escaped(path: &[u8]) -> Vec<u8> {
    path.iter().flat_map(|&byte| is_special(byte).then_some(b'\\').into_iter().chain([byte])).collect()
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
            let walked: Vec<_> =
                pattern.to_glob().unwrap().walk(&base, None).map(|file| file.unwrap().on_disk).collect();
            for file in files.map(|file| folder.path().join(file)) {
                let is_matched =
                    file.strip_prefix(&base).is_ok_and(|path| pattern.to_glob().unwrap().matches(path_bytes(path)));
                assert_eq!(is_matched, walked.contains(&file), "{glob} without {exclude}: {}", file.display());
            }
        }
    }
}
