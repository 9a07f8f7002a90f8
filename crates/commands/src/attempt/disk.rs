//! Keeps a command's failure from counting if its scratch disk was short of room, which its status doesn't say.

use super::folder::Folder;
use super::spare_folders::LOOK_LASTS;
use super::{Attempt, Step, failure};
use offshoot_filetree::Glob;
use offshoot_graph::CommandOutcome::{
    Failed, Killed, Lost, Outage, Outdated, OverLimit, OverMemory, OverRequest, Rejected, Trouble,
};
use offshoot_graph::Limits;
use offshoot_os::supervise::{DiskMarks, RoomRequest, is_shortage, mount_own_disk};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

pub(super) const RESERVE_BYTES: u64 = Limits::DISK_RESERVE_BYTES;
const RESERVE_INODES: u64 = 32 << 10;
/// Many programs remove what they have written when they fail, so the disk is also looked at while they run.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Only a write tells of a quota, or of a disk that has died.
const PROBE_BYTES: usize = 256 << 10;

/// Gives an engine's commands a file system in `scratch`, which holds their `disk` and the reserve. A refused write leaves
/// no trace, so they are still measured. Call it before any thread starts.
pub fn make_own_disk(scratch: &Path, asked_bytes: u64) -> io::Result<std::path::PathBuf> {
    let folder = scratch.join("d");
    mount_own_disk(&folder, Limits::own_disk_bytes(asked_bytes), Limits::DISK_SPARED_BYTES).map(|()| folder)
}

impl Attempt {
    /// Looks at the disk as some work begins and during it, and stops that if it takes more than its `disk`.
    pub(super) async fn watch_disk(&self, folder: &Folder, work: impl Future<Output = Step<i64>>) -> Step<i64> {
        _ = self.disk_watched_since.set(Instant::now());
        if self.spec.limits.disk.is_some() {
            self.look_at_disk(folder, self.spec.limits.disk).await;
        }
        let first_look = async {
            // Inputs may have taken the room since.
            let has_files = self.spec.files || self.spec.shared || self.spec.item_files;
            if has_files || folder.had_room_at(&self.resources).is_none_or(|at| at.elapsed() > LOOK_LASTS) {
                self.look_at_disk(folder, None).await;
            }
        };
        let work = async { tokio::join!(biased; first_look, self.metered(folder, work)).1 };
        let watch = async {
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                self.look_at_disk(folder, None).await;
            }
        };
        tokio::select! {
            biased;
            result = work => result,
            never = watch => never,
        }
    }

    /// Gives the disk's trouble in place of any result but status 0, if there has been some. No result stands
    /// if the command has passed its `disk`.
    pub(super) async fn blame_disk(&self, folder: &Folder, result: Step<i64>) -> Step<i64> {
        if !matches!(
            result,
            Err(Lost | Killed | OverLimit(_) | OverMemory(_) | OverRequest(_) | Trouble(_) | Outage(_) | Outdated(_))
        ) {
            self.check_disk_use().await?;
        }
        let how = match &result {
            Ok(0)
            | Err(
                Lost | Killed | OverLimit(_) | OverMemory(_) | OverRequest(_) | Trouble(_) | Outage(_) | Outdated(_),
            ) => {
                return result;
            }
            Ok(status) | Err(Rejected(status)) => format!("status {status}"),
            Err(Failed(why)) => why.clone(),
            Err(_) => "timeout".into(),
        };
        self.probe_disk(folder).await?;
        self.look_at_disk(folder, self.spec.limits.disk).await;
        let Some(lack) = self.disk_lack.get() else { return result };
        Err(OverLimit(format!(
            "it failed ({how}) when its scratch disk, at {}, had {lack}. That may be the cause, so the failure doesn't \
             count. Make room, or give --scratch a larger disk",
            folder.base().display()
        )))
    }

    pub(super) async fn look_at_disk(&self, folder: &Folder, asked_bytes: Option<u64>) {
        let base = folder.base().to_owned();
        let overdrafts = self.disk_watched_since.get().map_or_else(Vec::new, |&at| self.guard.overdrafts_since(at));
        let look = move || overdraft_of(&base, &overdrafts).or_else(|| lack_of_room(&base, asked_bytes));
        if let Some(lack) = self.resources.on_disk(look).await {
            _ = self.disk_lack.set(lack);
        }
    }

    async fn probe_disk(&self, folder: &Folder) -> Step<()> {
        let base = folder.base().to_owned();
        let error = self.resources.on_disk(move || probe(&base)).await.err();
        let context = format!("it failed when its scratch disk took no more, at {}", folder.base().display());
        match error.filter(|error| !is_shortage(error)).map(|error| failure(&context, error)) {
            // The command may have removed the folder, or closed it.
            None | Some(Failed(_)) => Ok(()),
            Some(trouble) => Err(trouble),
        }
    }
}

fn overdraft_of(base: &Path, overdrafts: &[RoomRequest]) -> Option<String> {
    let own = overdrafts.iter().find(|it| DiskMarks::of(base).is_ok_and(|disk| disk.may_be(it.disk)))?;
    Some(format!("{} MiB free as a command asked for {} MiB at once", own.free_bytes >> 20, own.bytes >> 20))
}

/// What the engine's commands have in `base` is part of the room that was asked for.
pub(super) fn lack_of_room(base: &Path, asked_bytes: Option<u64>) -> Option<String> {
    let free = offshoot_os::free_disk_bytes(base).ok()?;
    if free < RESERVE_BYTES {
        return Some(format!("{} MiB free, less than the reserve of {} GiB", free >> 20, RESERVE_BYTES >> 30));
    } else if let Some(inodes) = offshoot_os::inodes(base).filter(|it| it.free < RESERVE_INODES) {
        return Some(format!("{} inodes free, less than the reserve of {RESERVE_INODES}", inodes.free));
    }
    let asked = asked_bytes.filter(|&asked| free < asked)?;
    let all = Glob::confined(["**"]).expect("it is a glob");
    // A walk of `base` itself would pass it over, as one of Offshoot's own folders.
    let files = base.read_dir().ok()?.flatten().flat_map(|it| all.walk(it.path(), None).map_while(Result::ok));
    let room = files.fold(free, |room, file| room.saturating_add(file.metadata.len()));
    (room < asked).then(|| format!("room for {} MiB, less than its `disk` of {} MiB", room >> 20, asked >> 20))
}

fn probe(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    (0..PROBE_BYTES / 4096).try_for_each(|_| file.write_all(&[1; 4096]))
}
