//! What a run's record knows of its globs.

use super::pattern::Pattern;
use crate::claims::Globs;
use crate::enclosure::{Enclosure, Guard};
use crate::encoding::key_of;
use crate::error::Result;
use crate::root::Root;
use offshoot_filetree::{self as filetree, Walk};
use offshoot_os::path_bytes;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::Path;
use std::sync::Arc;

/// A glob as the journal has it, since a call that has finished never starts again.
#[derive(Clone, Serialize, Deserialize)]
pub struct NotedGlob {
    /// Canonical.
    pub base: Vec<u8>,
    pub key: u64,
    pub pattern: Pattern,
}

impl NotedGlob {
    /// `base` is canonical, or the URL of a folder of objects.
    pub fn new(base: &Path, pattern: Pattern) -> Self {
        Self { base: path_bytes(base).into(), key: key_of(&(path_bytes(base), &pattern)), pattern }
    }

    pub fn key(&self) -> u64 {
        self.key
    }

    /// `None` if it is of objects.
    pub fn walk(&self, root: &Root) -> Result<Option<Walk>> {
        let (base, glob) = (crate::own_folder::moved(&self.base), self.pattern.to_glob()?);
        let guard = Arc::new(Guard(Enclosure::of(root)?.cloned()));
        let walk = || glob.walk(&base, None).guarded_by(guard);
        Ok(base.is_absolute().then(walk))
    }

    /// Gives its key there.
    pub fn add_to(&self, globs: &mut Globs) -> Result<u64> {
        globs.add(&crate::own_folder::moved(&self.base), self.key, self.pattern.to_glob()?);
        Ok(self.key)
    }

    pub fn claim(&self, root: &Root) -> Result<()> {
        root.claims.lock().read_glob(&crate::own_folder::moved(&self.base), self.key, self.pattern.to_glob()?);
        Ok(())
    }
}

/// Known for each folder that a sink has written in. It is 1 if the folder was there before, and empty.
pub fn unfilled_key(folder: &Path) -> u64 {
    key_of(&("empty before", path_bytes(folder)))
}

/// Call it before a sink writes in this canonical folder, so that a glob finds a folder empty whichever of them is first.
pub fn note_folder(root: &Root, path: &Path) -> Result<()> {
    for folder in path.ancestors() {
        if root.identities.lock().is_known(unfilled_key(folder))? {
            break;
        }
        let is_own = |entry: fs::DirEntry| filetree::is_own_name(entry.file_name().as_encoded_bytes());
        let is_empty = folder.read_dir().is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(is_own)));
        root.identities.lock().first_seen(&root.journal, unfilled_key(folder), is_empty.into())?;
        if folder.exists() {
            break;
        }
    }
    Ok(())
}
