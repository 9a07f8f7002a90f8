//! Finds out whether a command's failure may be its scratch disk's, which the command's status doesn't say.

use super::{Attempt, Step, trouble};
use offshoot_graph::CommandOutcome;
use std::convert::Infallible;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

/// A disk that can't take this much is full. Only a write tells that under a quota, or with no inode left.
const PROBE_BYTES: usize = 256 << 10;
/// Many programs remove what they have written when they fail, so the disk is also looked at while they run.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const NEARLY_FULL_BYTES: u64 = 64 << 20;
/// Those looks write less, so that they don't take the last room from another write.
const LOOK_BYTES: usize = 16 << 10;

fn probe(folder: &Path, bytes: usize) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    (0..bytes / 4096).try_for_each(|_| file.write_all(&[1; 4096]))
}

impl Attempt {
    /// Never ends.
    pub(super) async fn watch_disk(&self, folder: &Path) -> Infallible {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let own = folder.to_owned();
            let free_bytes = self.resources.on_disk(move || offshoot_os::free_disk_bytes(&own)).await;
            if free_bytes.is_ok_and(|bytes| bytes < NEARLY_FULL_BYTES) {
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
        self.disk_trouble.get().cloned().map_or(result, Err)
    }

    async fn probe_disk(&self, folder: &Path, bytes: usize) {
        let own = folder.to_owned();
        let is_disks =
            |error: &io::Error| offshoot_os::is_disk_full(error) || error.kind() == io::ErrorKind::ReadOnlyFilesystem;
        if let Some(error) = self.resources.on_disk(move || probe(&own, bytes)).await.err().filter(is_disks) {
            let context = format!("it failed when its scratch disk took no more, at {}", folder.display());
            _ = self.disk_trouble.set(trouble(&context, error));
        }
    }
}
