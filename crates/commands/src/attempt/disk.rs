//! Finds out whether a command's failure may be its scratch disk's, which the command's status doesn't say.

use super::{Attempt, Step, failure};
use crate::runner::lock;
use offshoot_graph::CommandOutcome;
use offshoot_os::supervise::is_shortage;
use std::convert::Infallible;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use tokio::sync::SetOnce;

/// A disk that can't take this much is full. Only a write tells that under a quota, or with no inode left.
const PROBE_BYTES: usize = 256 << 10;
/// Many programs remove what they have written when they fail, so the disk is also looked at while they run.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A disk with less room than [`TIGHT_BYTES`] is measured more often, in proportion.
const MEASURE_EVERY_MIN: Duration = Duration::from_millis(5);
const NEARLY_FULL_BYTES: u64 = 64 << 20;
/// Those looks write less, so that they don't take the last room from another write.
const LOOK_BYTES: usize = 16 << 10;

/// A command can fill this much between two looks.
const TIGHT_BYTES: u64 = 1 << 30;
/// And this much between two of the closest measurements, after a pause.
const BURST_BYTES: u64 = 8 << 20;
/// And make this many files between two looks.
const TIGHT_INODES: u64 = 32 << 10;
const NO_SPACE: &[u8] = b"No space left on device";

/// What has been seen of an attempt's scratch disk.
#[derive(Default)]
pub struct DiskSigns {
    /// It has taken no more.
    trouble: SetOnce<CommandOutcome>,
    room: Mutex<Option<Room>>,
    /// The command has said that some disk is full.
    was_named: SetOnce<()>,
    had_few_inodes: SetOnce<()>,
}

/// How the free bytes have gone.
#[derive(Clone, Copy, Default)]
struct Room {
    last: u64,
    least: u64,
    /// Between the last two measurements, and between any two.
    last_fall: u64,
    largest_fall: u64,
    /// It was about to run out when room was made, and so may have between two measurements.
    has_turned_at_the_brink: bool,
}

impl Room {
    fn then(known: Option<Self>, last: u64) -> Self {
        let room = known.unwrap_or(Self { last, least: last, ..Self::default() });
        let brink = room.last_fall.min(TIGHT_BYTES).max(room.largest_fall.saturating_mul(2).min(BURST_BYTES));
        let last_fall = room.last.saturating_sub(last);
        Self {
            last,
            least: room.least.min(last),
            last_fall,
            largest_fall: room.largest_fall.max(last_fall),
            has_turned_at_the_brink: room.has_turned_at_the_brink || room.last < brink && last >= brink,
        }
    }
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
    /// Await it before the command starts. What it gives never ends.
    pub(super) async fn watch_disk(&self, folder: &Path) -> impl Future<Output = Infallible> {
        self.follow_room(folder, self.measure_room(folder).await.last)
    }

    /// Watches the disk during some work that is often too brief to be worth a measurement.
    pub(super) async fn watch_disk_during<T>(&self, folder: &Path, work: impl Future<Output = T>) -> T {
        let watch = async {
            tokio::time::sleep(MEASURE_EVERY_MIN).await;
            self.watch_disk(folder).await.await
        };
        tokio::select! {
            biased;
            result = work => result,
            never = watch => match never {},
        }
    }

    async fn follow_room(&self, folder: &Path, mut free_bytes: u64) -> Infallible {
        let mut looked = Instant::now();
        loop {
            let is_nearly_full = free_bytes < NEARLY_FULL_BYTES || self.disk.had_few_inodes.initialized();
            if is_nearly_full && looked.elapsed() >= LOOK_EVERY {
                self.probe_disk(folder, LOOK_BYTES).await;
                looked = Instant::now();
            }
            let share = free_bytes.min(TIGHT_BYTES) as f64 / TIGHT_BYTES as f64;
            tokio::time::sleep(LOOK_EVERY.mul_f64(share).max(MEASURE_EVERY_MIN)).await;
            free_bytes = self.measure_room(folder).await.last;
        }
    }

    /// Gives the disk's trouble in place of any result but status 0, if there has been some.
    pub(super) async fn blame_disk(&self, folder: &Path, result: Step<i64>) -> Step<i64> {
        use CommandOutcome::{Lost, OverLimit, Trouble};
        if matches!(result, Ok(0) | Err(Lost | OverLimit(_) | Trouble(_))) {
            return result;
        }
        self.probe_disk(folder, PROBE_BYTES).await;
        let room = self.measure_room(folder).await;
        if room.has_turned_at_the_brink {
            let (place, bytes) = (folder.display(), room.least);
            let why = format!("it failed when its scratch disk was filling up, at {place}: {bytes} bytes were left");
            _ = self.disk.trouble.set(CommandOutcome::OverLimit(why));
        }
        self.disk.trouble.get().cloned().map_or(result, Err)
    }

    /// The same for a command that has made room again before any look. Call it once its whole log has been seen.
    pub(super) async fn blame_disk_by_log(&self, folder: &Path, result: Step<i64>) -> Step<i64> {
        use CommandOutcome::{Failed, Lost, Rejected, TimedOut};
        let has_failed = matches!(result, Err(Failed(_) | Rejected(_) | TimedOut(_)))
            || self.is_flawed.initialized() && result != Err(Lost);
        if has_failed
            && self.disk.was_named.initialized()
            && (self.measure_room(folder).await.least < TIGHT_BYTES || self.disk.had_few_inodes.initialized())
        {
            let context = format!("it failed when its scratch disk had little room, at {}", folder.display());
            return Err(CommandOutcome::OverLimit(format!("{context}, and said: {}", NO_SPACE.escape_ascii())));
        }
        result
    }

    async fn measure_room(&self, folder: &Path) -> Room {
        let own = folder.to_owned();
        let measure = move || (offshoot_os::free_disk_bytes(&own), offshoot_os::inodes(&own));
        let (bytes, inodes) = self.resources.on_disk(measure).await;
        if inodes.is_some_and(|it| it.free < TIGHT_INODES) {
            _ = self.disk.had_few_inodes.set(());
        }
        let mut room = lock(&self.disk.room);
        let bytes = bytes.ok().or(room.map(|it| it.last)).unwrap_or(TIGHT_BYTES);
        let known = Room::then(*room, bytes);
        *room.insert(known)
    }

    async fn probe_disk(&self, folder: &Path, bytes: usize) {
        let own = folder.to_owned();
        let error = self.resources.on_disk(move || probe(&own, bytes)).await.err();
        let context = format!("it failed when its scratch disk took no more, at {}", folder.display());
        match error.filter(|error| !is_shortage(error)).map(|error| failure(&context, error)) {
            // The command may have removed its folder, or closed it.
            None | Some(CommandOutcome::Failed(_)) => {}
            Some(trouble) => _ = self.disk.trouble.set(trouble),
        }
    }
}
