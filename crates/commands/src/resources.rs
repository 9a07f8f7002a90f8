//! What the commands of one engine share, each with its limit.

use crate::attempt::{Brevity, FolderLine, IdleWorkers, Meters, SpareFolders};
use crate::guard::Guard;
use crate::runner::lock;
use crate::shortage::Activity;
use crate::workplace::Workplace;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Each takes a thread while it runs.
const DISK_JOBS_MAX: usize = 4;
/// Counted apart, so that removing large trees never holds up a start.
const REMOVALS_MAX: usize = 2;
/// Each holds its attempt in memory, and its files on the disk.
const FINISHED_UNREMOVED_MAX: usize = 64;

/// A pipe that has carried this much is worth growing.
const BUSY_PIPE_BYTES: usize = 1 << 20;
const GROWN_PIPE_BYTES: usize = 1 << 20;
/// Linux allows a user 64 MiB of pipes by default, and gives tiny ones beyond that.
const GROWN_PIPES_MAX: usize = 8;
/// Each has a thread, and three chunks.
const GATHERINGS_MAX: usize = 4;

pub struct Resources {
    /// Where the first command makes the workplace.
    pub scratch: PathBuf,
    /// Unless it has this file system for that.
    pub own_disk: OnceLock<PathBuf>,
    workplace: Mutex<Option<Workplace>>,
    pub grace: Duration,
    pub activity: Activity,
    pub workers: IdleWorkers,
    pub meters: Meters,
    pub brevity: Brevity,
    pub spare_folders: SpareFolders,
    /// Ends the engine, if its work could go to another machine.
    pub leave_host: OnceLock<fn(offshoot_graph::Lack, &str)>,
    pub images: crate::container::Images,
    /// Set if each attempt has a sandbox: the folders that those see, besides the machine's programs.
    pub exposed: OnceLock<Vec<PathBuf>>,
    pub snapshots: crate::attempt::Snapshots,
    /// For `mounted`.
    pub fetcher: Mutex<Option<Arc<crate::attempt::Fetcher>>>,
    /// For `cache_folders`.
    pub folders: OnceLock<(offshoot_folders::Host, FolderLine)>,
    pub checkpoint_line: Mutex<Option<Arc<offshoot_checkpoints::Line>>>,
    /// The turns to have a checkpoint's packs in memory, on their way out and on their way in.
    pub checkpoint_saves: Semaphore,
    pub checkpoint_restores: Semaphore,
    pub locale: OnceLock<offshoot_os::Locale>,
    /// The turn to have the lists of some `cache_folders` in memory.
    pub folder_lists: Semaphore,
    /// Those that must run again without some of their `cache_folders`.
    pub doubted_steps: std::sync::Mutex<std::collections::HashMap<offshoot_folders::Digest, offshoot_folders::Caution>>,
    /// An attempt needs one from before it counts as finished until its folder is gone.
    pub unremoved: Semaphore,
    /// The turn to send reports, or a failed command's folders.
    pub attaching: Semaphore,
    /// The failures so far that didn't end the run, and whose folders were worth sending.
    pub spare_failures: std::sync::atomic::AtomicUsize,
    /// Of the secrets that the last attempt hid. A run's attempts all hide the same.
    last_forms: Mutex<(Vec<bytes::Bytes>, Arc<crate::SecretForms>)>,
    pub long_starts: crate::attempt::Allowance,
    pub gatherings: Semaphore,
    disk_jobs: Semaphore,
    removals: Semaphore,
    grown_pipes: Semaphore,
}

impl Resources {
    pub fn new(scratch: PathBuf, grace: Duration) -> Self {
        let [disk_jobs, removals, grown_pipes] = [DISK_JOBS_MAX, REMOVALS_MAX, GROWN_PIPES_MAX].map(Semaphore::new);
        let [folder_lists, unremoved] = [1, FINISHED_UNREMOVED_MAX].map(Semaphore::new);
        let (workplace, activity, workers, images, folders, locale) = Default::default();
        Self {
            scratch,
            workplace,
            grace,
            activity,
            workers,
            meters: Meters::default(),
            brevity: Brevity::default(),
            last_forms: Mutex::new((Vec::new(), crate::SecretForms::new(&[]).into())),
            spare_folders: SpareFolders::default(),
            leave_host: OnceLock::new(),
            images,
            own_disk: OnceLock::new(),
            exposed: OnceLock::new(),
            snapshots: Default::default(),
            fetcher: Mutex::default(),
            folders,
            checkpoint_line: Mutex::default(),
            checkpoint_saves: Semaphore::new(1),
            checkpoint_restores: Semaphore::new(1),
            locale,
            folder_lists,
            doubted_steps: Default::default(),
            unremoved,
            attaching: Semaphore::new(1),
            spare_failures: 0.into(),
            long_starts: Default::default(),
            gatherings: Semaphore::new(GATHERINGS_MAX),
            disk_jobs,
            removals,
            grown_pipes,
        }
    }

    /// The folder for attempts under this guard. It blocks.
    pub fn workplace(&self, guard: &Guard) -> io::Result<PathBuf> {
        let mut kept = lock(&self.workplace);
        let standing = kept.take().filter(Workplace::stands);
        let workplace =
            kept.insert(standing.map_or_else(|| Workplace::create(self.own_disk.get().unwrap_or(&self.scratch)), Ok)?);
        if workplace.note_guard(guard.first_tag())? {
            guard.entrust(&workplace.folder);
        }
        Ok(workplace.folder.clone())
    }

    pub fn forms_of(&self, secrets: &[bytes::Bytes]) -> Arc<crate::SecretForms> {
        let mut last = lock(&self.last_forms);
        if last.0 != secrets {
            *last = (secrets.into(), crate::SecretForms::new(secrets).into());
        }
        last.1.clone()
    }

    pub async fn remove_workplace(&self) {
        let workplace = lock(&self.workplace).take();
        if let Some(workplace) = workplace {
            self.remove(workplace.folder.clone()).await;
        }
    }

    pub async fn on_disk<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let _turn = self.disk_jobs.acquire().await;
        on_thread(job).await
    }

    pub async fn remove(&self, folder: PathBuf) {
        self.remove_unless(folder, |_| false).await;
    }

    /// `is_spared` may block.
    pub async fn remove_unless(
        &self,
        folder: PathBuf,
        is_spared: impl FnOnce(&std::path::Path) -> bool + Send + 'static,
    ) {
        let _turn = self.removals.acquire().await;
        on_thread(move || is_spared(&folder) || offshoot_filetree::remove_tree(&folder).is_ok()).await;
    }

    pub fn pipe_growth(&self) -> PipeGrowth<'_> {
        PipeGrowth { places: &self.grown_pipes, place: None, carried_bytes: 0 }
    }
}

pub async fn on_thread<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(job).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Grows one pipe once it proves busy, if a place is free.
pub struct PipeGrowth<'a> {
    places: &'a Semaphore,
    place: Option<SemaphorePermit<'a>>,
    carried_bytes: usize,
}

impl PipeGrowth<'_> {
    pub fn carried(&mut self, bytes: usize, grow: impl FnOnce(usize) -> bool) {
        if self.place.is_some() {
            return;
        }
        self.carried_bytes += bytes;
        if self.carried_bytes >= BUSY_PIPE_BYTES {
            self.carried_bytes = 0;
            self.place = self.places.try_acquire().ok().filter(|_| grow(GROWN_PIPE_BYTES));
        }
    }
}
