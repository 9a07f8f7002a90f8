//! Holds an engine's commands to its `disk`, by measuring their folders.

use super::folder::Folder;
use super::{Attempt, Step};
use crate::runner::lock;
use offshoot_graph::{CommandOutcome, Limits};
use offshoot_os::supervise::{rough_disk_bytes, sure_disk_bytes};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tokio::time::Instant;

const PAUSE_MIN: Duration = Duration::from_millis(250);
/// After a walk comes a pause this many times as long, so that a large tree costs little of a core.
const PAUSE_PER_WALK: u32 = 10;

/// What one attempt, or one worker, has on the disk. That counts until it is dropped.
#[derive(Default)]
pub struct Meter {
    folders: Mutex<Vec<PathBuf>>,
    pids: Mutex<Vec<u32>>,
    /// The bytes, and when to measure again.
    reading: Mutex<Option<(u64, Instant)>>,
}

impl Meter {
    pub fn cover(&self, folder: PathBuf) {
        lock(&self.folders).push(folder);
    }

    pub fn follow(&self, pid: u32) {
        lock(&self.pids).push(pid);
    }

    pub fn followed(&self) -> Vec<u32> {
        lock(&self.pids).clone()
    }

    fn is_due(&self) -> bool {
        lock(&self.reading).is_none_or(|(_, due)| Instant::now() >= due)
    }

    /// It blocks.
    fn measure(&self, count: fn(&[PathBuf], &[u32]) -> u64) -> u64 {
        let (began, folders) = (Instant::now(), lock(&self.folders).clone());
        let bytes = count(&folders, &self.followed());
        *lock(&self.reading) = Some((bytes, began + PAUSE_MIN.max(began.elapsed() * PAUSE_PER_WALK)));
        bytes
    }
}

#[derive(Default)]
pub struct Meters(Mutex<Vec<(Limits, Weak<Meter>)>>);

impl Meters {
    fn add(&self, limits: Limits, meter: &Arc<Meter>) {
        let mut all = lock(&self.0);
        all.retain(|(_, meter)| meter.strong_count() > 0);
        all.push((limits, Arc::downgrade(meter)));
    }

    fn sharing(&self, limits: Limits) -> Vec<Arc<Meter>> {
        lock(&self.0).iter().filter(|(own, _)| *own == limits).filter_map(|(_, meter)| meter.upgrade()).collect()
    }
}

fn total(meters: &[Arc<Meter>]) -> u64 {
    meters.iter().filter_map(|meter| *lock(&meter.reading)).map(|(bytes, _)| bytes).sum()
}

impl Attempt {
    pub(super) fn meter(&self) -> Arc<Meter> {
        lock(&self.meter).clone()
    }

    pub(super) fn use_meter(&self, meter: Arc<Meter>) {
        *lock(&self.meter) = meter;
    }

    /// Its folder counts only during the work, so not while it waits for its turn or its files are collected.
    pub(super) async fn metered(&self, folder: &Folder, work: impl Future<Output = Step<i64>>) -> Step<i64> {
        if self.spec.limits.disk.is_none() {
            return work.await;
        }
        self.meter().cover(folder.root.clone());
        self.resources.meters.add(self.spec.limits, &self.meter());
        let watch = async {
            loop {
                tokio::time::sleep(PAUSE_MIN).await;
                if self.meter().is_due() {
                    self.measure().await;
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = work => result,
            never = watch => never,
        };
        // They may have written as they stopped.
        if !self.spec.services.is_empty() {
            self.measure().await;
        }
        self.use_meter(Arc::default());
        self.disk_verdict().and(result)
    }

    /// For the end of a step, or of a worker's item.
    pub(super) async fn check_disk_use(&self) -> Step<()> {
        self.measure().await;
        self.disk_verdict()
    }

    async fn measure(&self) {
        let Some(limit) = self.spec.limits.disk else { return };
        let (own, all) = (self.meter(), self.resources.meters.sharing(self.spec.limits));
        let measure = move || {
            own.measure(rough_disk_bytes);
            // The others may have shrunk since, too.
            (total(&all) > limit).then(|| all.iter().map(|meter| meter.measure(sure_disk_bytes)).sum::<u64>())
        };
        let bytes = self.resources.on_disk(measure).await.unwrap_or(0);
        if bytes > limit && self.disk_excess.set(bytes).is_ok() {
            self.abandoned.set(()).ok();
        }
    }

    fn disk_verdict(&self) -> Step<()> {
        let Some((bytes, limit)) = self.disk_excess.get().zip(self.spec.limits.disk) else { return Ok(()) };
        Err(CommandOutcome::OverRequest(format!(
            "it passed its engine's `disk` of {}: the commands there had {} MiB. Ask for more",
            crate::mebibytes(limit),
            bytes.div_ceil(1 << 20)
        )))
    }
}
