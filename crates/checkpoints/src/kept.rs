//! The files that `keep` matches. They go with each checkpoint, so that a later attempt gives what one unbroken attempt would.

use offshoot_filetree::Glob;
use offshoot_os::{path_bytes, path_from_bytes};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct Kept {
    pub glob: Glob,
    /// That of `checkpoint`.
    pub checkpoints: Glob,
    /// A new folder. It gets an empty copy of each folder that the kept inputs are in.
    pub outline: PathBuf,
}

impl Kept {
    /// Call it once the inputs are laid out. A snapshot then has each of their folders that is left, even with no match in it.
    pub fn note_inputs(&self, work: &Path) -> io::Result<()> {
        offshoot_os::create_private_dir(&self.outline)?;
        self.glob.walk(work, None).try_for_each(|found| {
            let found = found?;
            let mut folder = self.outline.join(path_from_bytes(&found.path));
            if !found.metadata.is_dir() {
                folder.pop();
            }
            fs::create_dir_all(folder)
        })
    }

    /// Whether it is a match that takes the place of an input. One with kept inputs in it may have been saved only in part.
    pub(crate) fn is_whole_match(&self, path: &Path) -> bool {
        self.checkpoints.matches(path_bytes(path)) && !self.outline.join(path).exists()
    }

    /// Removes the kept inputs that the attempt which made the snapshot `saved` had removed or moved.
    pub(crate) fn remove_spent_inputs(&self, work: &Path, saved: &Path) -> io::Result<()> {
        for found in self.glob.walk(work, None) {
            let path = path_from_bytes(&found?.path);
            for gone in path.ancestors().take_while(|it| saved.join(it).symlink_metadata().is_err()) {
                let gone = work.join(gone);
                if !gone.symlink_metadata()?.is_dir() {
                    fs::remove_file(gone)?;
                } else if fs::remove_dir(gone).is_err() {
                    // It holds more.
                    break;
                }
            }
        }
        Ok(())
    }
}
