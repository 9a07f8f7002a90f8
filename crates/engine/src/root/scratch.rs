//! Where the root and its local engines keep what lasts only as long as they do.

use offshoot_commands::clear_abandoned;
use offshoot_filetree::remove_tree;
use std::path::{Path, PathBuf};

pub struct Scratch {
    pub folder: PathBuf,
    /// Where each engine makes a folder for its commands, unless that is in its own folder.
    pub commands: Option<PathBuf>,
}

impl Scratch {
    /// Removes what an earlier root left when it was killed.
    ///
    /// A state folder is often inside a project, where tools such as `git` and `cargo` would find the project's files
    /// above a command's folder. So commands run elsewhere, unless the user has `chosen` a place.
    pub fn prepare(chosen: Option<&Path>, state: &Path) -> Self {
        let folder = chosen.map_or_else(|| state.join(offshoot_run::folder::SCRATCH), Path::to_owned);
        let folder = std::path::absolute(&folder).unwrap_or(folder);
        offshoot_os::note_scratch(&folder);
        let scratch = Self { folder, commands: chosen.is_none().then(offshoot_os::disk_temp_dir) };
        if scratch.folder.exists() {
            scratch.remove();
        }
        scratch
    }

    /// Where this machine's copies of `cache_folders` stay between runs.
    pub fn slots(&self) -> PathBuf {
        self.commands.clone().unwrap_or_else(|| self.folder.parent().unwrap_or(&self.folder).into())
    }

    pub fn remove(&self) {
        let engines = self.folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        engines.chain(self.commands.clone()).for_each(|parent| clear_abandoned(&parent));
        offshoot_os::supervise::remove_abandoned_cgroups();
        if let Err(error) = remove_tree(&self.folder) {
            crate::warn(format!("can't remove `{}`: {error}", self.folder.display()));
        }
    }
}
