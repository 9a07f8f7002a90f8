//! Where the root and its local engines keep what lasts only as long as they do.

use offshoot_commands::clear_abandoned;
use offshoot_filetree::remove_tree;
use offshoot_orchestrator::Ticket;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// For the guard of an engine that has been killed to end its commands.
const GUARD_WAIT_MAX: Duration = Duration::from_secs(5);
const GUARD_POLL_PERIOD: Duration = Duration::from_millis(5);

pub struct Scratch {
    pub folder: PathBuf,
    /// Where each engine makes a folder for its commands, unless that is in its own folder.
    pub commands: Option<PathBuf>,
    /// The folders of earlier roots' engines, whose commands may run until their leases end.
    inherited: Vec<PathBuf>,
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
        let inherited = entries(&folder).filter(|entry| Ticket::is_scratch_held(entry)).collect();
        let scratch = Self { folder, inherited, commands: chosen.is_none().then(offshoot_os::disk_temp_dir) };
        if scratch.folder.exists() {
            scratch.remove();
        }
        scratch
    }

    /// Where this machine's copies of `cache_folders` stay between runs.
    pub fn slots(&self) -> PathBuf {
        self.commands.clone().unwrap_or_else(|| self.folder.parent().unwrap_or(&self.folder).into())
    }

    fn in_use(&self) -> impl Iterator<Item = &PathBuf> {
        self.inherited.iter().filter(|folder| Ticket::is_scratch_held(folder))
    }

    /// For a run that has succeeded or been cancelled, which leaves nothing behind.
    pub fn end_earlier_engines(&self) {
        let engines = self.in_use().filter_map(|folder| offshoot_os::signer(&folder.join(Ticket::SIGNATURE_FILE)));
        engines.for_each(|pid| _ = offshoot_os::kill_process(pid));
        let killed_at = Instant::now();
        while self.in_use().next().is_some() && killed_at.elapsed() < GUARD_WAIT_MAX {
            std::thread::sleep(GUARD_POLL_PERIOD);
        }
    }

    /// An earlier root's engine that still lives removes its own folder.
    pub fn remove(&self) {
        let in_use = Vec::from_iter(self.in_use());
        let unused = Vec::from_iter(entries(&self.folder).filter(|entry| !in_use.contains(&entry)));
        unused.iter().chain(&self.commands).for_each(|parent| clear_abandoned(parent));
        offshoot_os::supervise::remove_abandoned_cgroups();
        for path in if in_use.is_empty() { vec![self.folder.clone()] } else { unused } {
            if let Err(error) = if path.is_file() { std::fs::remove_file(&path) } else { remove_tree(&path) } {
                crate::warn(format!("can't remove `{}`: {error}", path.display()));
            }
        }
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> {
    folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}
