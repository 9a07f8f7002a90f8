//! The engine's way in: calls that never block, answered by events.

use crate::attempt::{Attempt, Controls, Events, Feed, SharedTree};
use crate::guard::{Guard, Lease};
use crate::resources::Resources;
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, CommandSpec, Piece};
use std::collections::HashMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::sync::watch;

/// From here on, the limit's slack covers a guard however much of its code the system maps.
const AMPLE_MEMORY_BYTES: u64 = 128 << 20;
const GRACE_DEFAULT: Duration = Duration::from_secs(5);
/// How much longer than the grace period a shutdown waits for a guard that doesn't answer.
const SHUTDOWN_SLACK: Duration = Duration::from_secs(5);
/// A freeze begins when this part of the lease is left, and at most this long before its end.
const FREEZE_LEAD_PARTS: u32 = 8;
const FREEZE_LEAD_MAX: Duration = Duration::from_secs(1);

/// Runs commands, each known by an id that the caller chooses.
///
/// No method blocks or calls `events`, so they may be called under a lock that `events` takes. Unknown and finished
/// ids are ignored. Dropping the runner kills its commands.
pub struct Runner {
    runtime: tokio::runtime::Handle,
    guard_command: Vec<OsString>,
    is_memory_small: bool,
    events: Events,
    resources: Arc<Resources>,
    lease: GuardLease,
    /// Where the guard is written to.
    lease_runtime: tokio::runtime::Handle,
    /// Each attempt holds a receiver until its processes and folder are gone.
    unfinished: watch::Sender<()>,
    state: Arc<Mutex<State>>,
}

/// The lease of a [`Runner`]'s commands. It is `None` until the first extension.
#[derive(Clone, Default)]
pub struct GuardLease(watch::Sender<Option<Lease>>);

impl GuardLease {
    /// Lets commands run until this time on [`offshoot_os::now`]. Before the first call they may run for ever.
    pub fn extend(&self, until: Duration) {
        let freeze_at = until - (until.saturating_sub(offshoot_os::now()) / FREEZE_LEAD_PARTS).min(FREEZE_LEAD_MAX);
        self.0.send_if_modified(|lease| {
            let is_longer = lease.is_none_or(|lease| lease.until < until);
            *lease = if is_longer { Some(Lease { until, freeze_at }) } else { *lease };
            is_longer
        });
    }
}

#[derive(Default)]
struct State {
    commands: HashMap<u64, Controls>,
    trees: HashMap<u64, SharedTree>,
    guard: Option<Arc<Guard>>,
    shut_down: bool,
}

impl Runner {
    /// `guard_command` must start a process that calls [`crate::guard_main`]. Nothing is started, and nothing is made
    /// in `scratch`, before the first command.
    pub fn new(
        runtime: tokio::runtime::Handle,
        scratch: PathBuf,
        guard_command: Vec<OsString>,
        events: Events,
    ) -> Self {
        // A command's HOME must hold in any working folder.
        let scratch = std::path::absolute(&scratch).unwrap_or(scratch);
        let resources = Arc::new(Resources::new(scratch, GRACE_DEFAULT));
        let (lease, lease_runtime, unfinished) = (GuardLease::default(), runtime.clone(), watch::Sender::new(()));
        let (state, is_memory_small) = Default::default();
        Self { runtime, guard_command, is_memory_small, events, resources, lease, lease_runtime, unfinished, state }
    }

    /// Has the guard hear of its lease from this runtime, so that it does while the other is held up.
    pub fn with_lease_runtime(mut self, runtime: tokio::runtime::Handle) -> Self {
        self.lease_runtime = runtime;
        self
    }

    /// Tells it the limit that the engine and its guard share.
    pub fn with_memory(mut self, memory_bytes: u64) -> Self {
        self.is_memory_small = memory_bytes < AMPLE_MEMORY_BYTES;
        self
    }

    /// Sets the time between SIGTERM and SIGKILL.
    pub fn with_grace(mut self, grace: Duration) -> Self {
        self.resources = Arc::new(Resources::new(self.resources.scratch.clone(), grace));
        self
    }

    /// Without this, `cache_folders` and `same_path` have no effect.
    pub fn keep_folders(&self, host: offshoot_folders::Host, line: crate::FolderLine) {
        _ = self.resources.folders.set((host, line));
    }

    /// Without this, no `checkpoint_files` is saved. A later call replaces the line, also for commands that are running.
    pub fn keep_checkpoints(&self, line: Arc<offshoot_checkpoints::Line>) {
        *lock(&self.resources.checkpoint_line) = Some(line);
    }

    /// Takes what [`crate::make_own_disk`] gave.
    pub fn work_on(&self, own_disk: std::path::PathBuf) {
        _ = self.resources.own_disk.set(own_disk);
    }

    /// Gives every attempt a sandbox, which sees these folders too.
    pub fn isolate(&self, exposed: Vec<std::path::PathBuf>) {
        _ = self.resources.exposed.set(exposed);
    }

    /// For `mounted` files. `memory_bytes` is the engine's limit, of which their blocks take a small share.
    pub fn read_objects_from(&self, objects: Arc<dyn offshoot_graph::objects::Objects>, memory_bytes: u64) {
        *lock(&self.resources.fetcher) = Some(Arc::new(crate::attempt::Fetcher::new(objects, memory_bytes)));
    }

    /// Without this, no command can be given a snapshot.
    pub fn take_snapshots(&self, exchange: Arc<offshoot_blobs::Exchange>, is_crowded: bool) {
        self.runtime.spawn(self.resources.snapshots.connect(exchange, is_crowded));
    }

    /// Without this, commands get this process's own.
    pub fn set_locale(&self, locale: offshoot_os::Locale) {
        _ = self.resources.locale.set(locale);
    }

    /// `leave` is called, with the details, when the machine's shortage has ended a command. Without this, the outcome is
    /// `OverLimit`.
    pub fn on_shortage(&self, leave: fn(offshoot_graph::Lack, &str)) {
        _ = self.resources.leave_host.set(leave);
    }

    pub fn spawn(&self, id: u64, spec: CommandSpec) {
        let mut state = lock(&self.state);
        if state.shut_down {
            return;
        }
        let guard = state.guard.take().filter(|guard| guard.is_alive()).unwrap_or_else(|| {
            let guard = Guard::start(&self.runtime, &self.lease_runtime, &self.guard_command, self.lease.0.subscribe());
            if self.is_memory_small {
                guard.spare_memory();
            }
            guard
        });
        state.guard = Some(guard.clone());
        self.resources.snapshots.note_command();
        let shared = spec.shared_tree;
        let (attempt, controls, mut inbox) = Attempt::new(id, spec, guard, self.resources.clone(), self.events.clone());
        if let Some(tree) = shared.filter(|tree| tree.is_new) {
            let (maker, made) = watch::channel(None);
            state.trees.insert(tree.id, made);
            let (keeping, unfinished) = (attempt.keep_tree(&mut inbox, maker), self.unfinished.subscribe());
            self.runtime.spawn(async move { (keeping.await, drop(unfinished)) });
        }
        inbox.shared = shared.and_then(|tree| state.trees.get(&tree.id).cloned());
        if let Some(replaced) = state.commands.insert(id, controls) {
            replaced.kill();
        }
        let (state, unfinished) = (self.state.clone(), self.unfinished.subscribe());
        self.runtime.spawn(async move {
            attempt.run(inbox).await;
            let mut state = lock(&state);
            if state.commands.get(&id).is_some_and(|controls| controls.are_for(&attempt)) {
                state.commands.remove(&id);
            }
            drop(unfinished);
        });
    }

    /// One at a time for each input. It is answered by `Fed` or `Closed`, and for `stdin` and pipes not before the
    /// process runs.
    pub fn feed(&self, id: u64, input: usize, pieces: Vec<Piece>) {
        self.control(id, |controls| controls.feed(input, Feed::Pieces(pieces)));
    }

    /// Answers `Ready`, for a command whose spec says that it is `held`.
    pub fn go(&self, id: u64) {
        self.control(id, Controls::go);
    }

    /// A command with `checkpoint_files` waits for this.
    pub fn give_basis(&self, id: u64, basis: offshoot_graph::Basis) {
        self.control(id, |controls| controls.give_basis(basis));
    }

    pub fn end_input(&self, id: u64, input: usize) {
        self.control(id, |controls| controls.feed(input, Feed::End));
    }

    /// One at a time for each output. It is answered by `Output` as soon as there is any, or made moot by `Finished`.
    /// Only a file's header can be over `bytes_max`. An output that the spec says is read must be read to its end.
    pub fn read(&self, id: u64, output: CommandOutput, bytes_max: usize) {
        self.control(id, |controls| controls.read(output, bytes_max.max(1)));
    }

    /// The same for one of its `output_pipes`, which `Piped` answers.
    pub fn read_pipe(&self, id: u64, pipe: usize, bytes_max: usize) {
        self.control(id, |controls| controls.read_pipe(pipe, bytes_max.max(1)));
    }

    /// Confirms the last `Log` event.
    pub fn log_saved(&self, id: u64) {
        self.control(id, Controls::log_saved);
    }

    /// Sends SIGTERM to the command's whole tree, and SIGKILL after the grace period. No event follows, apart from any
    /// that another thread is already delivering.
    pub fn kill(&self, id: u64) {
        if let Some(controls) = lock(&self.state).commands.remove(&id) {
            controls.kill();
        }
    }

    /// Ends the command as [`Self::kill`] does, but its `Log` events go on, and `Finished` follows with an outcome
    /// that means nothing.
    pub fn stop(&self, id: u64) {
        lock(&self.state).commands.get_mut(&id).map(Controls::stop);
    }

    /// If its process still runs, it is signalled as by [`Self::stop`], but all that it prints still comes, and the outcome
    /// is `Lost`. One whose last process has exited by itself ends as usual.
    pub fn interrupt(&self, id: u64) {
        self.control(id, Controls::interrupt);
    }

    /// Stops the idle workers. `Finished` follows under this id once they are gone.
    pub fn stop_workers(&self, id: u64) {
        let (resources, events, unfinished) =
            (self.resources.clone(), self.events.clone(), self.unfinished.subscribe());
        self.runtime.spawn(async move {
            resources.workers.stop_all().await;
            events(id, CommandEvent::Finished(CommandOutcome::Lost));
            drop(unfinished);
        });
    }

    /// Removes some `shared` files, once the commands that use them have ended.
    pub fn unshare(&self, tree: u64) {
        lock(&self.state).trees.remove(&tree);
    }

    /// As [`GuardLease::extend`].
    pub fn extend_lease(&self, until: Duration) {
        self.lease.extend(until);
    }

    pub fn lease(&self) -> GuardLease {
        self.lease.clone()
    }

    /// Says whether the end of the lease freezes this command, or kills it. One that can't be surely frozen is lost.
    pub fn protect(&self, id: u64, is_protected: bool) {
        self.control(id, |controls| controls.account().protect(is_protected));
    }

    /// Freezes the protected commands until each is thawed, and kills all else without grace. Their pipes stay open, and
    /// their events may still come. Once nothing runs it ends the lease, and returns.
    pub async fn freeze(&self) {
        let still = {
            let mut state = lock(&self.state);
            let still = state.guard.as_ref().map(Guard::hold);
            state.commands.extract_if(|_, it| !it.account().note_hold()).for_each(|(_, controls)| controls.kill());
            state.commands.values().for_each(|controls| controls.set_dormant(true));
            state.trees.clear();
            still
        };
        if let Some(still) = still {
            still.await;
        }
        self.resources.workers.retire_all(&self.resources).await;
        let now = offshoot_os::now();
        self.lease.0.send_replace(Some(Lease { until: now, freeze_at: now }));
    }

    /// It runs again as soon as there is a lease.
    pub fn thaw(&self, id: u64) {
        self.control(id, |controls| {
            controls.account().thaw();
            controls.set_dormant(false);
        });
    }

    /// Kills every command, and returns once their processes and folders and the guard are gone.
    pub async fn shutdown(&self, grace: bool) {
        let guard = {
            let mut state = lock(&self.state);
            state.shut_down = true;
            state.trees.clear();
            state.commands.drain().for_each(|(_, controls)| controls.kill());
            state.guard.clone()
        };
        let Some(guard) = guard else { return };
        if grace {
            let patience = self.resources.grace.saturating_add(SHUTDOWN_SLACK);
            let ended = async { tokio::join!(self.unfinished.closed(), self.resources.workers.stop_all()) };
            tokio::time::timeout(patience, ended).await.ok();
        }
        guard.dismiss();
        guard.ended().await;
        self.unfinished.closed().await;
        self.resources.remove_workplace().await;
    }

    fn control(&self, id: u64, action: impl FnOnce(&Controls)) {
        lock(&self.state).commands.get(&id).map(action);
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let mut state = lock(&self.state);
        state.commands.drain().for_each(|(_, controls)| controls.kill());
        state.trees.clear();
        state.guard.take().inspect(|guard| guard.dismiss());
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
