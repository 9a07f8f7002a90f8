//! Tells the files that a command was given from those that it has made or changed.

use super::folder::Folder;
use super::{Attempt, Step, trouble};
use offshoot_folders::Names;
use offshoot_graph::CommandOutput;
use offshoot_os::{file_identity, name_count, path_bytes};
use std::fs::Metadata;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

const TICK_POLL: Duration = Duration::from_micros(250);

#[derive(Clone, Default)]
pub struct Given {
    /// On the disk's clock. Every input was laid out before it, and the command started no earlier.
    start_ns: i64,
    /// Other commands link its inputs too, which moves their times of change.
    has_shared_files: bool,
    /// What is in these is the work of earlier attempts.
    cache_folders: Option<Names>,
}

impl Given {
    /// `path` starts from the working folder.
    pub fn includes(&self, path: &Path, metadata: &Metadata) -> bool {
        let identity = file_identity(metadata);
        let was_there = self.was_there(metadata);
        let is_shared = self.has_shared_files && name_count(metadata) > 1 && identity.modified_ns < self.start_ns;
        let is_only_touched =
            if metadata.is_dir() { was_there == Some(true) } else { is_shared && was_there != Some(false) };
        (self.is_untouched(metadata) || is_only_touched) && !self.is_cached(path, metadata)
    }

    /// Also true of an input that the command has only given a mode or another name.
    pub fn includes_contents(&self, path: &Path, metadata: &Metadata) -> bool {
        let is_unwritten =
            self.was_there(metadata) == Some(true) && file_identity(metadata).modified_ns < self.start_ns;
        self.includes(path, metadata) || is_unwritten && !self.is_cached(path, metadata)
    }

    /// Also true of what has come back in `cache_folders`.
    pub fn is_untouched(&self, metadata: &Metadata) -> bool {
        file_identity(metadata).changed_ns < self.start_ns
    }

    /// Some disks don't tell.
    fn was_there(&self, metadata: &Metadata) -> Option<bool> {
        let born = metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
        Some((born.as_nanos() as i64) < self.start_ns)
    }

    fn is_cached(&self, path: &Path, metadata: &Metadata) -> bool {
        let Some(names) = &self.cache_folders else { return false };
        // A wildcard takes no file, so the file's own name doesn't count.
        let folder = Path::new("work").join(path.parent().filter(|_| !metadata.is_dir()).unwrap_or(path));
        names.holder(&Vec::from_iter(folder.iter().map(|name| path_bytes(name.as_ref()))).join(&b'/').into()).is_some()
    }
}

impl Attempt {
    /// Call it between laying the inputs out and starting the command.
    pub(super) async fn note_given(&self, folder: &Folder) -> Step<()> {
        let spec = &self.spec;
        let has_inputs = spec.files || spec.shared || spec.item_files || spec.mounted.is_some();
        let gives_files = spec.read[CommandOutput::Files as usize] || !spec.attached().is_empty();
        let may_find_old_artifacts = !spec.cache_folders.is_empty() && !spec.artifacts.is_empty();
        if !(has_inputs && gives_files || may_find_old_artifacts) {
            return Ok(());
        }
        _ = self.given.set(Given {
            start_ns: self.next_tick(folder).await?,
            has_shared_files: spec.shared || self.borrowed.get().is_some(),
            cache_folders: Names::new(&spec.cache_folders, &[]).ok().filter(|it| !it.all().is_empty()),
        });
        Ok(())
    }

    pub(super) async fn next_tick(&self, folder: &Folder) -> Step<i64> {
        let base = folder.base().to_owned();
        self.resources
            .on_disk(move || next_tick(&base))
            .await
            .map_err(|error| trouble("its scratch disk took no more", error))
    }

    pub(super) fn given(&self) -> Given {
        self.given.get().cloned().unwrap_or_default()
    }
}

/// Waits until the disk dates a change later than all so far, and gives that time.
fn next_tick(folder: &Path) -> io::Result<i64> {
    let mut file = tempfile::tempfile_in(folder)?;
    let first = file_identity(&file.metadata()?).modified_ns;
    loop {
        file.write_all(&[0])?;
        match file_identity(&file.metadata()?).modified_ns {
            time if time != first => return Ok(time),
            _ => std::thread::sleep(TICK_POLL),
        }
    }
}
