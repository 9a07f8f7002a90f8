//! The files that a checkpoint is of. Those of `keep` are among them, so that a later attempt gives what one unbroken
//! attempt would.

use bytes::Bytes;
use offshoot_filetree::Glob;
use offshoot_os::path_from_bytes;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct Kept {
    pub(crate) glob: Glob,
    /// That of `checkpoint_files` alone.
    own: Glob,
    /// What comes before the first wildcard or the last name of each of those. They are made for the command.
    own_folders: Vec<PathBuf>,
    /// A new folder. It gets an empty copy of each folder that the kept inputs are in.
    pub(crate) outline: PathBuf,
}

impl Kept {
    /// The globs of `checkpoint_files` come first.
    pub fn new(globs: [&[Bytes]; 3], outline: PathBuf) -> Result<Self, String> {
        let folder_of = |glob: &Bytes| {
            let names = glob[..glob.iter().rposition(|&byte| byte == b'/').unwrap_or(0)].split(|&byte| byte == b'/');
            names.take_while(|name| !name.iter().any(|byte| b"*?[\\".contains(byte))).map(path_from_bytes).collect()
        };
        Ok(Self {
            glob: Glob::kept_by_any(globs)?.hiding_nothing(),
            own: Glob::kept(globs[0])?.hiding_nothing(),
            own_folders: globs[0].iter().filter(|glob| !glob.starts_with(b"!")).map(folder_of).collect(),
            outline,
        })
    }

    /// It makes none through a link.
    pub fn make_folders(&self, work: &Path) -> io::Result<()> {
        for folder in &self.own_folders {
            let mut path = work.to_owned();
            for name in folder {
                path.push(name);
                match path.symlink_metadata() {
                    Ok(there) if there.is_dir() => {}
                    Ok(_) => break,
                    Err(_) => fs::create_dir(&path)?,
                }
            }
        }
        Ok(())
    }

    /// Without one, the next attempt would get what was printed, and then start from the beginning.
    pub(crate) fn has_match_in(&self, folder: &Path) -> bool {
        let is_made = |path: &Path| self.own_folders.iter().any(|it| it.starts_with(path));
        self.own.walk(folder, None).flatten().any(|it| !(it.metadata.is_dir() && is_made(&path_from_bytes(&it.path))))
    }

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
