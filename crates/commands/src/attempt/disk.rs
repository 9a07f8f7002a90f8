//! Finds out whether a command's failure may be its scratch disk's, which the command's status doesn't say.

use super::{Attempt, Step, trouble};
use offshoot_graph::CommandOutcome;
use std::convert::Infallible;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;
use tokio::sync::SetOnce;

/// A disk that can't take this much is full. Only a write tells that under a quota, or with no inode left.
const PROBE_BYTES: usize = 256 << 10;
/// Many programs remove what they have written when they fail, so the disk is also looked at while they run.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const NEARLY_FULL_BYTES: u64 = 64 << 20;
/// Those looks write less, so that they don't take the last room from another write.
const LOOK_BYTES: usize = 16 << 10;

/// A command can fill this much between two looks.
const TIGHT_BYTES: u64 = 1 << 30;
const NO_SPACE: &[u8] = b"No space left on device";

/// What has been seen of an attempt's scratch disk.
#[derive(Default)]
pub struct DiskSigns {
    /// It has taken no more.
    trouble: SetOnce<CommandOutcome>,
    was_tight: SetOnce<()>,
    /// The command has said that some disk is full.
    was_named: SetOnce<()>,
}

impl DiskSigns {
    pub fn note_log(&self, text: &[u8]) {
        if text.windows(NO_SPACE.len()).any(|part| part[0] == NO_SPACE[0] && part == NO_SPACE) {
            _ = self.was_named.set(());
        }
    }
}

fn probe(folder: &Path, bytes: usize) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    (0..bytes / 4096).try_for_each(|_| file.write_all(&[1; 4096]))
}

impl Attempt {
    /// Never ends.
    pub(super) async fn watch_disk(&self, folder: &Path) -> Infallible {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.free_bytes(folder).await < NEARLY_FULL_BYTES {
                self.probe_disk(folder, LOOK_BYTES).await;
            }
        }
    }

    /// Gives the disk's trouble in place of any result but status 0, if there has been some.
    pub(super) async fn blame_disk(&self, folder: &Path, result: Step<i64>) -> Step<i64> {
        use CommandOutcome::{Lost, OverLimit, Trouble};
        if matches!(result, Ok(0) | Err(Lost | OverLimit(_) | Trouble(_))) {
            return result;
        }
        self.probe_disk(folder, PROBE_BYTES).await;
        self.disk.trouble.get().cloned().map_or(result, Err)
    }

    /// The same for a command that has made room again before any look. Call it once its whole log has been seen.
    pub(super) async fn blame_disk_by_log(&self, folder: &Path, result: Step<i64>) -> Step<i64> {
        let has_failed = self.is_flawed.initialized() && result != Err(CommandOutcome::Lost);
        if has_failed && self.disk.was_named.initialized() {
            self.free_bytes(folder).await;
            if self.disk.was_tight.initialized() {
                let context = format!("it failed when its scratch disk had little room, at {}", folder.display());
                return Err(CommandOutcome::OverLimit(format!("{context}, and said: {}", NO_SPACE.escape_ascii())));
            }
        }
        result
    }

    async fn free_bytes(&self, folder: &Path) -> u64 {
        let own = folder.to_owned();
        let bytes = self.resources.on_disk(move || offshoot_os::free_disk_bytes(&own)).await.unwrap_or(u64::MAX);
        if bytes < TIGHT_BYTES {
            _ = self.disk.was_tight.set(());
        }
        bytes
    }

    async fn probe_disk(&self, folder: &Path, bytes: usize) {
        let own = folder.to_owned();
        let is_disks =
            |error: &io::Error| offshoot_os::is_disk_full(error) || error.kind() == io::ErrorKind::ReadOnlyFilesystem;
        if let Some(error) = self.resources.on_disk(move || probe(&own, bytes)).await.err().filter(is_disks) {
            let context = format!("it failed when its scratch disk took no more, at {}", folder.display());
            _ = self.disk.trouble.set(trouble(&context, error));
        }
    }
}
