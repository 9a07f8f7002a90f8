//! The last few matches that were renamed into place. They are saved together, since one may name or complete another.

use super::renames::Rename;
use offshoot_filetree::Glob;
use offshoot_os::path_bytes;
use std::io;
use std::path::{Path, PathBuf};

const MATCHES_MAX: usize = 8;

/// Oldest first.
#[derive(Clone, Default)]
pub struct Recent(Vec<PathBuf>);

impl Recent {
    /// Those that an earlier attempt has left.
    pub fn restored(work: &Path, folders: &[PathBuf], glob: &Glob) -> io::Result<Self> {
        let mut found = Vec::new();
        for folder in folders {
            for entry in work.join(folder).read_dir()? {
                let entry = entry?;
                let path = folder.join(entry.file_name());
                if glob.matches(path_bytes(&path)) {
                    found.push((entry.metadata()?.modified()?, path));
                }
            }
        }
        found.sort_unstable();
        Ok(Self(found.drain(found.len().saturating_sub(MATCHES_MAX)..).map(|(_, path)| path).collect()))
    }

    /// Gives the checkpoint that a rename makes. Another name for one of these makes none, since the command has got no further.
    /// Only one that is still `untaken` is looked for under its new name, with its first place in the output.
    pub fn note(&mut self, rename: Rename, untaken: Option<&Rename>) -> Option<Rename> {
        self.0.retain(|path| *path != rename.path);
        if let Some(known) = self.0.iter_mut().find(|path| Some(&**path) == rename.from.as_ref()) {
            known.clone_from(&rename.path);
            let first = untaken.filter(|first| Some(&first.path) == rename.from.as_ref())?;
            return Some(Rename { printed: first.printed, ..rename });
        }
        self.0.push(rename.path.clone());
        self.0.drain(..self.0.len().saturating_sub(MATCHES_MAX));
        Some(rename)
    }

    pub fn besides(&self, newest: &Path) -> Vec<PathBuf> {
        self.0.iter().filter(|path| *path != newest).cloned().collect()
    }
}
