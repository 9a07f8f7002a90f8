//! One attempt at a command, from its empty folder to its last event.
//!
//! An attempt is a task, with one more for each of its pipes so that they move in parallel. It has no thread, and holds
//! no buffer while it waits.

mod diagnosis;
mod emit;
mod folder;
mod input;
mod keep;
mod lasting;
mod launch;
mod modes;
mod output;
mod services;
mod shared;
mod tail;
mod timeout;
mod worker;

pub use lasting::FolderLine;
pub use shared::SharedTree;
pub use worker::IdleWorkers;

use crate::guard::{Exit, Guard, Process};
use crate::mask::{SecretForms, masked};
use crate::resources::Resources;
use crate::script;
use bytes::Bytes;
use folder::Folder;
use launch::Launched;
use offshoot_graph::{CommandEvent, CommandOption, CommandOutcome, CommandOutput, CommandSpec, Piece};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use tokio::sync::{Mutex, Notify, SetOnce, mpsc};
use tokio::task::JoinSet;

pub type Events = Arc<dyn Fn(u64, CommandEvent) + Send + Sync>;
/// The error is the outcome that cuts the attempt short.
type Step<T> = Result<T, CommandOutcome>;

type PipeTasks = JoinSet<io::Result<()>>;

pub enum Feed {
    Pieces(Vec<Piece>),
    End,
}

/// The caller's side. It may have one feed or read outstanding on each of these, which bounds them.
pub struct Controls {
    attempt: Arc<Attempt>,
    feeds: Vec<mpsc::UnboundedSender<Feed>>,
    reads: Vec<mpsc::UnboundedSender<usize>>,
}

pub struct Inbox {
    feeds: Vec<Feeds>,
    reads: [Reads; 3],
    pub shared: Option<SharedTree>,
}

impl Inbox {
    fn take_feeds(&mut self, spec: &CommandSpec, option: CommandOption) -> Option<Feeds> {
        let input = spec.inputs().iter().position(|&other| other == option)?;
        Some(self.feeds.remove(self.feeds.iter().position(|feeds| feeds.0 == input)?))
    }
}

/// One input's number, and what is fed to it.
type Feeds = (usize, mpsc::UnboundedReceiver<Feed>);
/// The most bytes that each request for an output allows.
type Reads = mpsc::UnboundedReceiver<usize>;

pub struct Attempt {
    id: u64,
    spec: CommandSpec,
    guard: Arc<Guard>,
    resources: Arc<Resources>,
    events: Events,
    secrets: Arc<SecretForms>,
    modes: Arc<modes::Modes>,
    /// The caller lets a `held` command start.
    allowed: SetOnce<()>,
    /// Holds a permit while no `Log` event awaits its confirmation.
    log_is_free: Notify,
    /// The caller wants no more events.
    killed: SetOnce<()>,
    /// It can no longer be accepted, so what it prints goes only to the log.
    abandoned: SetOnce<()>,
    /// For each step: its whole tree is gone, so its pipes hold all that they ever will. It says whether the step passed.
    exited: Vec<SetOnce<bool>>,
}

impl Controls {
    pub fn feed(&self, input: usize, feed: Feed) {
        self.feeds.get(input).map(|feeds| feeds.send(feed));
    }

    pub fn read(&self, output: CommandOutput, bytes_max: usize) {
        self.reads.get(output as usize).map(|reads| reads.send(bytes_max));
    }

    pub fn go(&self) {
        self.attempt.allowed.set(()).ok();
    }

    pub fn log_saved(&self) {
        self.attempt.log_is_free.notify_one();
    }

    pub fn stop(&mut self) {
        self.attempt.abandoned.set(()).ok();
        self.feeds.clear();
        self.reads.clear();
    }

    pub fn kill(mut self) {
        self.attempt.killed.set(()).ok();
        self.stop();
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
        let input_count = spec.inputs().len();
        let (feeders, feeds): (_, Vec<_>) = (0..input_count).map(|_| mpsc::unbounded_channel()).unzip();
        let [stdout, stderr, files] = [(); 3].map(|()| mpsc::unbounded_channel());
        let [allowed, killed, abandoned] = Default::default();
        let secrets = Arc::new(SecretForms::new(&spec.secrets));
        let exited = (0..=spec.later_steps.len()).map(|_| SetOnce::new()).collect();
        let log_is_free = Notify::new();
        log_is_free.notify_one();
        let attempt = Arc::new(Self {
            id,
            spec,
            guard,
            resources,
            events,
            secrets,
            modes: Arc::default(),
            allowed,
            log_is_free,
            killed,
            abandoned,
            exited,
        });
        let controls = Controls { attempt: attempt.clone(), feeds: feeders, reads: vec![stdout.0, stderr.0, files.0] };
        let inbox = Inbox {
            feeds: feeds.into_iter().enumerate().collect(),
            reads: [stdout.1, stderr.1, files.1],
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

    pub async fn run(self: &Arc<Self>, inbox: Inbox) {
        let folder = Folder::create(self).await;
        let result = match &folder {
            Ok(folder) => self.run_with_shared(folder, inbox).await,
            Err(outcome) => Err(outcome.clone()),
        };
        if let Some(lasting) = folder.as_ref().ok().and_then(|folder| folder.lasting.clone()) {
            self.leave_lasting(lasting, result == Ok(0)).await;
        }
        let mut outcome = result.map_or_else(|outcome| outcome, CommandOutcome::Accepted);
        if let CommandOutcome::Failed(why) | CommandOutcome::OverLimit(why) | CommandOutcome::Trouble(why) =
            &mut outcome
        {
            *why = String::from_utf8_lossy(&masked(std::mem::take(why).into(), &self.secrets)).into();
        }
        self.emit(CommandEvent::Finished(outcome));
        if let Some(root) = folder.ok().and_then(Folder::into_own) {
            self.resources.remove(root).await;
        }
    }

    async fn run_with_shared(self: &Arc<Self>, folder: &Folder, mut inbox: Inbox) -> Step<i64> {
        let Some(mut shared) = inbox.shared.take() else {
            return if self.spec.shared { Err(CommandOutcome::Lost) } else { self.run_in(folder, inbox).await };
        };
        let tree = shared::link(self, &mut shared, inbox.take_feeds(&self.spec, CommandOption::Shared), folder).await?;
        let result = self.run_in(folder, inbox).await;
        tree.verify(&self.resources).await.and(result)
    }

    async fn run_in(self: &Arc<Self>, folder: &Folder, inbox: Inbox) -> Step<i64> {
        let Inbox { mut feeds, reads: [stdout_reads, stderr_reads, mut file_reads], .. } = inbox;
        let emitted = emit::Pattern::all(self.spec.edition, &self.spec.emit).map_err(CommandOutcome::Failed)?;
        let keep = keep::Keep::new(&self.spec, emitted.iter().map(|pattern| pattern.glob.clone()).collect())?;
        let argvs = launch::prepare(&self.spec).map_err(CommandOutcome::Failed)?;
        let mut files = None;
        if self.spec.files {
            files = folder.lay_out(self, feeds.remove(self.spec.stdin.into())).await?;
        }
        self.bring_back(folder.lasting.as_ref()).await?;
        let emitter = if emitted.is_empty() { None } else { Some(emit::Emitter::start(self, folder, emitted).await?) };
        if self.spec.held {
            self.emit(CommandEvent::Ready);
            tokio::select! {
                _ = self.allowed.wait() => {}
                _ = self.abandoned.wait() => return Err(KILLED),
            }
        }
        if self.spec.worker {
            return self.ask_worker(folder, &argvs[0], files, feeds.pop(), [stdout_reads, stderr_reads]).await;
        }
        let reads = [stdout_reads, stderr_reads].map(|reads| Arc::new(Mutex::new(reads)));
        let (ended, unwanted) = (SetOnce::new(), SetOnce::new());
        let run = async {
            let mut services = services::Services::default();
            let ran = async {
                services.start(self, folder).await?;
                self.run_steps(folder, &argvs, feeds, &reads).await
            };
            let ran = match (ran.await, services.stop().await) {
                (Ok((_, tasks)), Err(outcome)) => Ok((Err(outcome), tasks)),
                (ran, stopped) => stopped.and(ran),
            };
            let succeeded = matches!(ran, Ok((Ok(status), _)) if status == 0 || self.spec.check.is_some());
            if self.spec.reports_exit && matches!(ran, Ok((Ok(_), _))) && !self.abandoned.initialized() {
                self.emit(CommandEvent::Exited);
            }
            ended.set(succeeded && !self.abandoned.initialized()).ok();
            if !ran.as_ref().is_ok_and(|(result, _)| self.wants_outputs(result)) {
                unwanted.set(()).ok();
            }
            ran
        };
        let emit = async {
            let Some(emitter) = emitter else { return Ok(()) };
            let emitted = tokio::select! {
                biased;
                emitted = emitter.run(self, &ended, &mut file_reads) => emitted,
                _ = unwanted.wait() => Ok(()),
            };
            emitted.inspect_err(|_| _ = self.abandoned.set(()))
        };
        let (ran, emitted) = tokio::join!(run, emit);
        let (mut result, tasks) = ran.map_err(|outcome| emitted.clone().err().unwrap_or(outcome))?;
        result = emitted.and(result);
        if self.wants_outputs(&result)
            && let Err(outcome) = keep.collect(self, folder.work(), &result, &mut file_reads).await
        {
            self.abandoned.set(()).ok();
            result = Err(outcome);
        }
        let moved = drain(tasks).await;
        result.and_then(|status| moved.map(|()| status))
    }

    /// Gives the result of the last step that ran, and the tasks that still carry its output.
    async fn run_steps(
        self: &Arc<Self>,
        folder: &Folder,
        argvs: &[Vec<Bytes>],
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>; 2],
    ) -> Step<(Step<i64>, PipeTasks)> {
        let (mut result, mut tasks) = self.run_step(folder, 0, &argvs[0], feeds, reads).await?;
        for (step, argv) in argvs.iter().enumerate().skip(1) {
            let Ok(status) = result else { break };
            drain(tasks).await?;
            if self.abandoned.initialized() {
                return Err(KILLED);
            }
            self.emit(CommandEvent::NextStep(status));
            (result, tasks) = self.run_step(folder, step, argv, Vec::new(), reads).await?;
        }
        Ok((result, tasks))
    }

    /// Runs one process until it exits. The tasks still carry what it left in its pipes.
    async fn run_step(
        self: &Arc<Self>,
        folder: &Folder,
        step: usize,
        argv: &[Bytes],
        feeds: Vec<Feeds>,
        reads: &[Arc<Mutex<Reads>>; 2],
    ) -> Step<(Step<i64>, PipeTasks)> {
        let Launched { process, inputs, outputs, timer } = launch::launch(self, folder, step, argv).await?;
        let _running = self.resources.activity.running.one();
        let mut tasks = JoinSet::new();
        for (input, feeds) in inputs.into_iter().zip(feeds) {
            tasks.spawn(input.run(self.clone(), process.clone(), feeds));
        }
        for (output, reads) in outputs.into_iter().zip(reads) {
            tasks.spawn(output.run(self.clone(), reads.clone()));
        }
        let mut result = self.await_status(&process, timer).await;
        if script::may_leave_note(argv) {
            let work = folder.work();
            if let (Some(status), Ok(0)) = (self.resources.on_disk(move || script::take_note(&work)).await, &result) {
                result = self.judge(Exit { status, cut_off: None });
            }
        }
        if !self.wants_outputs(&result) {
            self.abandoned.set(()).ok();
        }
        self.exited[step].set(result.is_ok()).ok();
        Ok((result, tasks))
    }

    fn wants_outputs(&self, result: &Step<i64>) -> bool {
        match result {
            Ok(_) => true,
            Err(CommandOutcome::Rejected(_) | CommandOutcome::TimedOut(_)) => self.spec.salvage,
            Err(_) => false,
        }
    }

    /// Stops the process if it must, and gives its status if that is accepted.
    async fn await_status(&self, process: &Process, timer: timeout::Timer) -> Step<i64> {
        tokio::select! {
            biased;
            exit = process.exited() => return self.judge(exit?),
            // It was killed, or one of its pipes broke.
            _ = self.abandoned.wait() => {}
            () = timer.expired() => {}
        }
        let timed_out = self.abandoned.set(()).is_ok();
        process.stop();
        let status = process.exited().await?.status;
        if timed_out { Err(CommandOutcome::TimedOut(status)) } else { Ok(status) }
    }

    fn judge(&self, Exit { status, cut_off }: Exit) -> Step<i64> {
        match cut_off {
            _ if self.spec.check.as_ref().is_some_and(|accepted| !accepted.contains(&status)) => {
                Err(CommandOutcome::Rejected(status))
            }
            Some(program) => Err(CommandOutcome::Failed(format!(
                "`{program}` was still reading what the command wrote {:?} after it had exited, and was killed. \
                 Have the command `wait` for it, or start a daemon with `</dev/null`",
                self.resources.grace
            ))),
            None => Ok(status),
        }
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

async fn drain(tasks: PipeTasks) -> Step<()> {
    let moved: io::Result<()> = tasks.join_all().await.into_iter().collect();
    moved.map_err(|error| failure("a pipe to it broke", error))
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
    (if is_limit { CommandOutcome::OverLimit } else { CommandOutcome::Trouble })(format!("{context}: {error}"))
}

/// Cuts short an attempt that was killed. Nobody hears of it.
const KILLED: CommandOutcome = CommandOutcome::Lost;
