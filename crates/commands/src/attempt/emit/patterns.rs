//! The globs of `emit`.

use super::misuse;
use bytes::Bytes;
use offshoot_filetree::{Glob, refuse_braces};
use offshoot_os::path_from_bytes;
use std::io;
use std::path::PathBuf;

pub struct Patterns {
    pub glob: Glob,
    pub(super) without_exclusions: Glob,
    pub(super) inclusions: Vec<Bytes>,
}

impl Patterns {
    pub fn new(globs: &[Bytes]) -> Result<Self, String> {
        let inclusions = Vec::from_iter(globs.iter().filter(|glob| !glob.starts_with(b"!")).cloned());
        inclusions.iter().try_for_each(|glob| refuse_braces(glob))?;
        Ok(Self { glob: Glob::confined(globs)?, without_exclusions: Glob::confined(&inclusions)?, inclusions })
    }

    /// What comes before the last `/` of each glob, which must have no wildcard.
    pub fn fixed_folders(&self, what_needs: &str) -> io::Result<Vec<PathBuf>> {
        let folder_of = |glob: &Bytes| {
            let folder = &glob[..glob.iter().rposition(|&byte| byte == b'/').unwrap_or(0)];
            if folder.iter().any(|byte| b"*?[\\".contains(byte)) || names(glob).any(|name| name == b"**") {
                return Err(misuse(glob, &format!("has no fixed folder, which {what_needs}")));
            }
            Ok(names(folder).map(path_from_bytes).collect())
        };
        self.inclusions.iter().map(folder_of).collect()
    }
}

pub(super) fn names(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !matches!(name, [] | [b'.']))
}
