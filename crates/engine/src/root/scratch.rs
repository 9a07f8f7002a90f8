//! Where the root and its local engines keep what lasts only as long as they do.

use offshoot_filetree::remove_tree;
use std::path::{Path, PathBuf};

pub struct Scratch {
    pub folder: PathBuf,
    /// Where commands run, unless it is in each engine's own folder. The first command makes it.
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
        let run = format!("offshoot-{}-", &blake3::hash(offshoot_os::path_bytes(&folder)).to_hex()[..16]);
        let shared = offshoot_os::disk_temp_dir();
        if folder.exists() {
            _ = remove_tree(&folder);
            let entries = shared.read_dir().into_iter().flatten().flatten();
            let is_left = |path: &PathBuf| path.symlink_metadata().is_ok_and(|it| offshoot_os::is_own_file(&it));
            let named = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&run));
            named.map(|entry| entry.path()).filter(is_left).for_each(|left| _ = remove_tree(&left));
        }
        // Other users mustn't be able to make it first.
        let commands = chosen.is_none().then(|| shared.join(format!("{run}{:016x}", fastrand::u64(..))));
        Self { folder, commands }
    }

    pub fn remove(&self) {
        self.commands.iter().chain([&self.folder]).for_each(|folder| _ = remove_tree(folder));
    }
}
