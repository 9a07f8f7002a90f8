//! One attempt at a command, from its empty folder to its last event.
//!
//! An attempt is a task, with one more for each of its pipes so that they move in parallel. It has no thread, and holds
//! no buffer while it waits.

mod attaching;
mod brevity;
mod checkpoint;
mod diagnosis;
mod disk;
mod emit;
mod feeds;
mod folder;
mod gathering;
mod given;
mod identity;
mod image;
mod input;
mod keep;
mod lasting;
mod launch;
mod links;
mod meter;
mod modes;
mod mounted;
mod moving;
mod output;
mod output_pipes;
mod prefetch;
mod records;
mod remains;
mod reports;
mod rivals;
mod services;
mod shared;
mod shell;
mod snapshot;
mod spare_folders;
mod spill;
mod steps;
mod tail;
mod text;
mod timeout;
mod vetting;
mod worker;

pub use brevity::Brevity;
pub use disk::make_own_disk;
pub use feeds::Feed;
pub use lasting::FolderLine;
pub use meter::Meters;
pub use mounted::Fetcher;
pub use remains::Surroundings;
pub use shared::SharedTree;
pub use shell::unpack_folders;
pub use snapshot::Snapshots;
pub use spare_folders::SpareFolders;
pub use tail::Allowance;
pub use worker::IdleWorkers;

use crate::guard::{Guard, OpenAccount};
use crate::mask::masked;
use crate::resources::Resources;
use bytes::Bytes;
use feeds::Feeds;
use folder::Folder;
use offshoot_graph::objects::ReadError;
use offshoot_graph::{CommandEvent, CommandOption, CommandOutcome, CommandOutput, CommandSpec};
use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;
use tokio::sync::{Mutex, Notify, SetOnce, mpsc};

pub type Events = Arc<dyn Fn(u64, CommandEvent) + Send + Sync>;
/// The error is the outcome that cuts the attempt short.
type Step<T> = Result<T, CommandOutcome>;

/// The caller's side. It may have one feed or read outstanding on each of these, which bounds them.
pub struct Controls {
    attempt: Arc<Attempt>,
    feeds: Vec<mpsc::UnboundedSender<Feed>>,
    reads: Vec<mpsc::UnboundedSender<usize>>,
    pipe_reads: Vec<mpsc::UnboundedSender<usize>>,
}

pub struct Inbox {
    feeds: Vec<Feeds>,
    reads: [Reads; 3],
    pipe_reads: Vec<Reads>,
    pub shared: Option<SharedTree>,
}

impl Inbox {
    fn take_feeds(&mut self, spec: &CommandSpec, option: CommandOption) -> Option<Feeds> {
        let input = spec.inputs().iter().position(|&other| other == option)?;
        Some(self.feeds.remove(self.feeds.iter().position(|feeds| feeds.input == input)?))
    }
}

/// The most bytes that each request for an output allows.
type Reads = mpsc::UnboundedReceiver<usize>;

pub struct Attempt {
    id: u64,
    spec: CommandSpec,
    account: OpenAccount,
    guard: Arc<Guard>,
    resources: Arc<Resources>,
    events: Events,
    secrets: identity::Hidden,
    modes: Arc<modes::Modes>,
    shared: OnceLock<shared::Use>,
    /// The snapshot among its `files`.
    borrowed: std::sync::OnceLock<snapshot::Tree>,
    /// As in [`offshoot_graph::FileNotes::origin`], for all the files that it gives.
    origin: u64,
    /// The caller lets a `held` command start.
    allowed: SetOnce<()>,
    /// Holds a permit while no `Log` event awaits its confirmation.
    log_is_free: Notify,
    /// From its engine's freeze until its own thaw.
    is_dormant: tokio::sync::watch::Sender<bool>,
    /// Its process is to be stopped, but what that prints is still wanted.
    interrupted: SetOnce<()>,
    /// The caller has stopped it, so its outcome means nothing.
    is_unwanted: SetOnce<()>,
    /// The caller wants no more events.
    killed: SetOnce<()>,
    /// It can no longer be accepted, so what it prints goes only to the log.
    abandoned: SetOnce<()>,
    /// Likewise, but its services stay, since it has steps that run after a failure. It is abandoned after those.
    muted: SetOnce<()>,
    /// For each step: its whole tree is gone, so its pipes hold all that they ever will. It says whether the step passed.
    exited: Vec<SetOnce<bool>>,
    /// The same for all of its steps and services.
    all_exited: SetOnce<bool>,
    /// Some step has ended with a status other than 0, even if that was accepted.
    is_flawed: SetOnce<()>,
    /// A step without a `when` has given 0, as have all since, so no earlier one excuses a missing file.
    has_finished_work: AtomicBool,
    has_cut_service: SetOnce<()>,
    /// A service has ended, which fails the current step. It is set only if steps follow a failure.
    service_failure: SetOnce<CommandOutcome>,
    /// When its steps that gave 0 ran, on the disk's clock, if the others can't fail it and it has `emit`.
    sound_times: std::sync::Mutex<Vec<std::ops::Range<i64>>>,
    /// The first step whose failure was its own.
    failed_step: OnceLock<usize>,
    /// When its first program started, and the first with a secret.
    began: OnceLock<SystemTime>,
    exposed: OnceLock<SystemTime>,
    given: OnceLock<given::Given>,
    /// Those of its container, or of its worker's.
    additions: std::sync::Mutex<Option<Arc<crate::container::Additions>>>,
    /// Those of its services that have images of their own.
    services_additions: std::sync::Mutex<Vec<Arc<crate::container::Additions>>>,
    /// Its whole `stdin`, while that passes from a step which has read none of it to the next.
    unread_stdin: std::sync::Mutex<Option<Box<Feeds>>>,
    /// How often the guard had been signalled before its start, if a later signal voids its output.
    stop_signals: OnceLock<u32>,
    /// Why some of its output was dropped.
    voided: SetOnce<CommandOutcome>,
    /// What its scratch disk had, when that was first seen to be too little.
    disk_lack: SetOnce<String>,
    disk_watched_since: OnceLock<std::time::Instant>,
    /// A folder on that disk, from its start on.
    disk_base: OnceLock<std::path::PathBuf>,
    /// The log has said that its output waits for its status.
    has_told_of_wait: AtomicBool,
    /// Of the folders that its processes work in.
    meter: std::sync::Mutex<Arc<meter::Meter>>,
    /// What its engine's commands had on the disk, when that was first seen to be more than their `disk`.
    disk_excess: SetOnce<u64>,
    checkpointing: checkpoint::Checkpointing,
}

impl Controls {
    pub fn feed(&self, input: usize, feed: Feed) {
        self.feeds.get(input).map(|feeds| feeds.send(feed));
    }

    pub fn read(&self, output: CommandOutput, bytes_max: usize) {
        self.reads.get(output as usize).map(|reads| reads.send(bytes_max));
    }

    pub fn read_pipe(&self, pipe: usize, bytes_max: usize) {
        self.pipe_reads.get(pipe).map(|reads| reads.send(bytes_max));
    }

    pub fn go(&self) {
        self.attempt.allowed.set(()).ok();
    }

    pub fn give_basis(&self, basis: offshoot_graph::Basis) {
        self.attempt.checkpointing.basis.set(basis).ok();
    }

    pub fn log_saved(&self) {
        self.attempt.log_is_free.notify_one();
    }

    pub fn set_dormant(&self, is_dormant: bool) {
        self.attempt.is_dormant.send_replace(is_dormant);
    }

    pub fn stop(&mut self) {
        self.attempt.is_unwanted.set(()).ok();
        self.attempt.abandoned.set(()).ok();
        self.feeds.clear();
        self.reads.clear();
        self.pipe_reads.clear();
    }

    pub fn interrupt(&self) {
        self.attempt.interrupted.set(()).ok();
    }

    pub fn kill(mut self) {
        self.attempt.killed.set(()).ok();
        self.stop();
    }

    pub fn account(&self) -> &OpenAccount {
        &self.attempt.account
    }

    pub fn are_for(&self, attempt: &Arc<Attempt>) -> bool {
        Arc::ptr_eq(&self.attempt, attempt)
    }
}

impl Attempt {
    pub fn new(
        id: u64,
        spec: CommandSpec,
        guard: Arc<Guard>,
        resources: Arc<Resources>,
        events: Events,
    ) -> (Arc<Self>, Controls, Inbox) {
        let origin = offshoot_os::random_id();
        let input_count = spec.inputs().len();
        let (feeders, feeds): (_, Vec<_>) = (0..input_count).map(|_| mpsc::unbounded_channel()).unzip();
        let [stdout, stderr, files] = [(); 3].map(|()| mpsc::unbounded_channel());
        let (pipe_askers, pipe_reads) = spec.output_pipes.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let [allowed, interrupted, killed, abandoned, is_flawed, has_cut_service] = Default::default();
        let secrets = identity::Hidden::new(resources.forms_of(&spec.hidden));
        let exited = (0..=spec.later_steps.len()).map(|_| SetOnce::new()).collect();
        let log_is_free = Notify::new();
        log_is_free.notify_one();
        let attempt = Arc::new(Self {
            account: guard.open_account(spec.limits),
            id,
            spec,
            guard,
            resources,
            events,
            secrets,
            modes: Arc::default(),
            shared: OnceLock::new(),
            borrowed: Default::default(),
            origin,
            allowed,
            log_is_free,
            is_dormant: Default::default(),
            interrupted,
            killed,
            abandoned,
            exited,
            all_exited: SetOnce::new(),
            is_flawed,
            has_finished_work: false.into(),
            has_cut_service,
            disk_lack: SetOnce::new(),
            disk_watched_since: OnceLock::new(),
            disk_base: OnceLock::new(),
            has_told_of_wait: false.into(),
            meter: Default::default(),
            is_unwanted: SetOnce::new(),
            voided: SetOnce::new(),
            service_failure: SetOnce::new(),
            sound_times: Default::default(),
            stop_signals: OnceLock::new(),
            given: OnceLock::new(),
            additions: Default::default(),
            services_additions: Default::default(),
            unread_stdin: Default::default(),
            muted: SetOnce::new(),
            failed_step: OnceLock::new(),
            began: OnceLock::new(),
            exposed: OnceLock::new(),
            disk_excess: SetOnce::new(),
            checkpointing: Default::default(),
        });
        let controls = Controls {
            attempt: attempt.clone(),
            feeds: feeders,
            reads: vec![stdout.0, stderr.0, files.0],
            pipe_reads: pipe_askers,
        };
        let inbox = Inbox {
            feeds: feeds.into_iter().enumerate().map(|(input, receiver)| Feeds::new(input, receiver)).collect(),
            reads: [stdout.1, stderr.1, files.1],
            pipe_reads,
            shared: None,
        };
        (attempt, controls, inbox)
    }

    /// The task that makes and keeps the tree of its `shared` files.
    pub fn keep_tree(
        self: &Arc<Self>,
        inbox: &mut Inbox,
        maker: shared::TreeMaker,
    ) -> impl Future<Output = ()> + use<> {
        let feeds = inbox.take_feeds(&self.spec, CommandOption::Shared).expect("it has such files");
        shared::keep_tree(self.clone(), feeds, maker)
    }

    pub async fn run(self: &Arc<Self>, mut inbox: Inbox) {
        let folder = async { Folder::create(self, self.take_lasting(&mut inbox.feeds).await?).await }.await;
        let result = match &folder {
            Ok(folder) => self.end_mounts(folder, self.run_with_shared(folder, inbox).await).await,
            Err(outcome) => Err(outcome.clone()),
        };
        if let Ok(folder) = &folder {
            self.explain(folder, &result).await;
        }
        if let Some(lasting) = folder.as_ref().ok().and_then(|folder| folder.lasting.clone()) {
            let is_whole = result == Ok(0) && !self.is_flawed.initialized() && !self.has_cut_service.initialized();
            self.leave_lasting(lasting, is_whole).await;
        } else {
            Box::pin(self.return_files()).await;
        }
        let mut outcome = result.map_or_else(|outcome| outcome, CommandOutcome::Accepted);
        if let CommandOutcome::Failed(why)
        | CommandOutcome::OverLimit(why)
        | CommandOutcome::Trouble(why)
        | CommandOutcome::Outage(why)
        | CommandOutcome::Outdated(why) = &mut outcome
        {
            *why = String::from_utf8_lossy(&masked(std::mem::take(why).into(), &self.secrets)).into();
        }
        if let CommandOutcome::OverLimit(why) = &outcome {
            self.move_if_host_is_short(why).await;
        }
        self.account.usage().await.into_iter().for_each(|usage| self.emit(CommandEvent::Used(usage)));
        let _place = self.resources.unremoved.acquire().await;
        let has_ended_well = outcome == CommandOutcome::Accepted(0);
        // The next command may need all of the engine's `disk`.
        let late_outcome = match self.spec.limits.disk {
            Some(_) => Some(outcome),
            None => {
                self.emit(CommandEvent::Finished(outcome));
                None
            }
        };
        if let Ok(folder) = folder {
            folder.dispose(&self.resources, has_ended_well).await;
        }
        late_outcome.into_iter().for_each(|outcome| self.emit(CommandEvent::Finished(outcome)));
        if let Some(tree) = self.borrowed.get().cloned() {
            tree.clear_up(&self.resources).await;
        }
    }

    async fn run_with_shared(self: &Arc<Self>, folder: &Folder, mut inbox: Inbox) -> Step<i64> {
        let Some(mut shared) = inbox.shared.take() else {
            return if self.spec.shared { Err(CommandOutcome::Lost) } else { self.run_in(folder, inbox).await };
        };
        let tree = shared::link(self, &mut shared, inbox.take_feeds(&self.spec, CommandOption::Shared), folder).await?;
        _ = self.shared.set(tree.clone());
        let result = self.run_in(folder, inbox).await;
        tree.end(self).await.and(result)
    }

    async fn run_in(self: &Arc<Self>, folder: &Folder, inbox: Inbox) -> Step<i64> {
        crate::FORBIDDEN.get().map_or(Ok(()), |&why| Err(CommandOutcome::Trouble(why.into())))?;
        let Inbox { mut feeds, reads: [stdout_reads, stderr_reads, mut file_reads], pipe_reads, .. } = inbox;
        let emitted = emit::Patterns::new(&self.spec.emit).map_err(CommandOutcome::Failed)?;
        let keep = keep::Keep::new(&self.spec, emitted.glob.clone())?;
        reports::globs(&self.spec).map_err(CommandOutcome::Failed)?;
        let argvs = launch::prepare(&self.spec).map_err(CommandOutcome::Failed)?;
        let mut files = None;
        if self.spec.files {
            Box::pin(self.borrow_files(folder, &mut feeds[usize::from(self.spec.stdin)])).await?;
            files = folder.lay_out(self, feeds.remove(self.spec.stdin.into())).await?;
        }
        let mounted = Box::pin(self.lay_out_mounted(folder, &mut feeds)).await?;
        self.bring_back(folder.lasting.as_ref()).await?;
        let basis = Box::pin(checkpoint::await_basis(self, &mut feeds)).await?;
        cover_token()?;
        if self.spec.worker {
            let inbox = Inbox { feeds, reads: [stdout_reads, stderr_reads, file_reads], pipe_reads, shared: None };
            return Box::pin(self.run_item(folder, &argvs[0], files, keep, inbox)).await;
        }
        self.start_container(folder).await?;
        Box::pin(self.mount(folder, mounted)).await?;
        let mut emitter = emit::Emitter::start(self, folder, emitted, &keep).await?;
        self.await_leave().await?;
        Box::pin(self.get_tokens()).await?;
        // Until it had leave, an earlier attempt may still have been saving.
        let saver = Box::pin(checkpoint::Saver::start(self, folder, basis)).await?;
        Box::pin(self.note_given(folder)).await?;
        Box::pin(self.count_stop_signals()).await?;
        _ = self.disk_base.set(folder.base().into());
        let reads = [stdout_reads, stderr_reads].into_iter().chain(pipe_reads);
        let reads = Vec::from_iter(reads.map(|reads| Arc::new(Mutex::new(reads))));
        let (unwanted, has_succeeded) = (SetOnce::new(), SetOnce::new());
        let run = async {
            let (result, tasks) = self.run_with_services(folder, &argvs, feeds, &reads).await;
            let result = Box::pin(self.check_products(folder.lasting.as_ref(), result)).await;
            let was_cut_short = self.abandoned.initialized();
            if result.is_ok() && !was_cut_short && self.spec.reports_exit {
                self.emit(CommandEvent::Exited);
            }
            if self.abandon_if_unwanted(&result) {
                unwanted.set(()).ok();
            }
            has_succeeded.set(self.has_succeeded(&result)).ok();
            (result, tasks, was_cut_short)
        };
        let emit = async {
            let Some(emitter) = &mut emitter else { return Ok(Ok(())) };
            tokio::select! {
                biased;
                emitted = emitter.run(self, &has_succeeded, &mut file_reads) => emitted,
                _ = unwanted.wait() => Ok(Ok(())),
            }
        };
        let save = async {
            if let Some(saver) = &saver {
                Box::pin(saver.run(&has_succeeded)).await;
            }
        };
        let ((result, tasks, was_cut_short), emitted, ()) = tokio::join!(run, emit, save);
        let is_between_files = emitted.is_ok();
        let mut result = match result {
            // As it dies it may change a declared file, which is then no failure of its own.
            Err(
                CommandOutcome::Lost
                | CommandOutcome::Killed
                | CommandOutcome::OverLimit(_)
                | CommandOutcome::OverMemory(_)
                | CommandOutcome::OverRequest(_)
                | CommandOutcome::Trouble(_)
                | CommandOutcome::Outage(_)
                | CommandOutcome::Outdated(_),
            ) => result,
            _ => emitted.flatten().and(result),
        };
        if is_between_files
            && self.wants_outputs(&result)
            && let Err(outcome) = keep.collect(self, self.site(folder), &result, &mut file_reads).await
        {
            result = Err(outcome);
        }
        self.abandon_if_unwanted(&result);
        let moved = steps::drain(tasks).await;
        match result.and_then(|status| moved.map(|()| status)) {
            Ok(_) if was_cut_short => Err(KILLED),
            Ok(status) => Ok(status),
            failure => self.blame_disk(folder, failure).await,
        }
    }

    async fn await_leave(&self) -> Step<()> {
        if self.spec.held && !self.allowed.initialized() {
            self.emit(CommandEvent::Ready);
            tokio::select! {
                _ = self.allowed.wait() => {}
                _ = self.abandoned.wait() => return Err(KILLED),
                // Otherwise a `once` command would be claimed for a launch that can't happen.
                outcome = self.guard.ended() => return Err(outcome),
            }
        }
        Ok(())
    }

    /// A status that is accepted only because none is checked is no success.
    fn has_succeeded(&self, result: &Step<i64>) -> bool {
        result.is_ok() && (self.spec.check.is_some() || !self.is_flawed.initialized())
    }

    fn wants_outputs(&self, result: &Step<i64>) -> bool {
        match result {
            Ok(_) => true,
            Err(CommandOutcome::Rejected(_) | CommandOutcome::TimedOut(_) | CommandOutcome::Failed(_)) => {
                self.spec.salvage
            }
            Err(_) => false,
        }
    }

    fn wants_what_it_printed(&self, result: &Step<i64>) -> bool {
        match result {
            Err(CommandOutcome::Lost | CommandOutcome::Killed) => self.interrupted.initialized(),
            // What it has printed can't be made again.
            Err(CommandOutcome::Rejected(_) | CommandOutcome::TimedOut(_)) if self.spec.live => true,
            _ => self.wants_outputs(result),
        }
    }

    /// Gives whether it did.
    fn abandon_if_unwanted(&self, result: &Step<i64>) -> bool {
        let is_wanted = self.wants_what_it_printed(result);
        if !is_wanted {
            self.abandoned.set(()).ok();
        }
        !is_wanted
    }

    /// Waits until the last piece of the log is confirmed. [`Self::log`] must follow.
    async fn turn_to_log(&self) {
        tokio::select! {
            biased;
            () = self.log_is_free.notified() => {}
            _ = self.killed.wait() => {}
        }
    }

    fn log(&self, text: Bytes) {
        if text.is_empty() { self.log_is_free.notify_one() } else { self.emit(CommandEvent::Log(text)) }
    }

    fn emit(&self, event: CommandEvent) {
        if !self.killed.initialized() {
            (self.events)(self.id, event);
        }
    }
}

/// It comes before an attempt's processes, and before the namespaces in which they will run.
fn cover_token() -> Step<()> {
    offshoot_os::renew_cover().map_err(|error| trouble("its host's token can't be hidden from it", error))
}

fn broken_pipe(error: io::Error) -> CommandOutcome {
    failure("a pipe to it broke", error)
}

/// For an error that the command or its files may have caused. Any that they can't have is the engine's.
fn failure(context: &str, error: io::Error) -> CommandOutcome {
    use ErrorKind::*;
    match error.kind() {
        NotFound | PermissionDenied | AlreadyExists | NotADirectory | IsADirectory | DirectoryNotEmpty
        | InvalidInput | InvalidData | InvalidFilename | UnexpectedEof | TooManyLinks | Unsupported | Other => {
            CommandOutcome::Failed(format!("{context}: {error}"))
        }
        _ => trouble(context, error),
    }
}

/// For the engine's own, which no program may take for the command's failure.
fn trouble(context: &str, error: io::Error) -> CommandOutcome {
    let is_limit = offshoot_os::is_disk_full(&error) || offshoot_os::supervise::is_shortage(&error);
    let outcome = match ReadError::behind(&error) {
        Some(ReadError::Changed(_)) => CommandOutcome::Outdated,
        Some(ReadError::Outage(_)) => CommandOutcome::Outage,
        _ if is_limit => CommandOutcome::OverLimit,
        _ => CommandOutcome::Trouble,
    };
    outcome(format!("{context}: {error}"))
}

/// Cuts short an attempt that was killed. Nobody hears of it.
const KILLED: CommandOutcome = CommandOutcome::Lost;
