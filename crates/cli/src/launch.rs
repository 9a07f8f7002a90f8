//! What `run` and `resume` share: from options to a running root, and from its outcome to the user.

use crate::Treatments;
use crate::error::{Error, Result};
use crate::progress::Progress;
use crate::returning::WayBack;
use crate::turn;
use offshoot_core::{FailureKind, Outcome, Secrets, Status};
use offshoot_engine::{EventFile, Finish, Launch, LogReader, Orchestrator, Refused, Root};
use offshoot_graph::{Op, Platform, Program, Value};
use offshoot_orchestrator::{Client, LocalOptions};
use offshoot_run::cache::PastFile;
use offshoot_run::group::Place;
use offshoot_run::secret_history::SecretHistory;
use offshoot_run::term::Term;
use offshoot_run::{Briefing, Cause, Ending, Options, Record, Refusal};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// How much of a failed step's log is shown again.
const TAIL_LINES_MAX: usize = 20;
const TAIL_BYTES_MAX: usize = 8 << 10;
/// How long a root that is to end still waits for the other end of a pipe.
const PIPE_PATIENCE: Duration = Duration::from_secs(3);

/// How a service starts a root.
#[derive(clap::Args)]
pub struct Served {
    /// What the service tells this root
    #[arg(long, value_name = "FILE", hide = true)]
    briefing: Option<PathBuf>,
}

impl Served {
    pub fn briefing(&self, state: &Path) -> Result<Option<Briefing>> {
        if self.is_served() {
            offshoot_os::watch_room(&offshoot_run::folder::local(state));
        }
        let briefing = self.briefing.as_deref().map(Briefing::take).transpose()?;
        if let Some(shared) = briefing.as_ref().and_then(|briefing| briefing.shared_paths.clone()) {
            offshoot_storage::keep_to_shared_paths(shared);
            offshoot_engine::keep_to_few_threads();
        }
        if briefing.as_ref().is_some_and(|briefing| briefing.forbids_commands) {
            _ = offshoot_commands::FORBIDDEN.set("the service has --no-local-commands, so it can't run on the root");
        }
        briefing.iter().try_for_each(Briefing::confine)?;
        Ok(briefing)
    }

    pub fn is_served(&self) -> bool {
        self.briefing.is_some()
    }

    /// A cancel ends the wait for the object store, which then fails the start. A service goes by that failure's cause.
    pub fn allow_for_cancel(&self, error: Error) -> Error {
        match !self.is_served() && error.kind == FailureKind::Outage && offshoot_engine::was_cancelled_before_core() {
            true => {
                let message =
                    format!("the run was cancelled while it waited for its store: {}", error.outcome().message);
                Error { status: Status::Cancelled, ..Error::invalid(message) }
            }
            false => error,
        }
    }

    /// Tells the service why its root never began. No other root uses a folder that a service keeps.
    /// `new_id` is that of the record which it was to make, if any.
    pub fn reject(&self, state: &Path, new_id: Option<&str>, error: Error) -> Error {
        if self.is_served() {
            let (outcome, owes_finally) = (error.outcome(), offshoot_run::is_interrupted(state));
            let is_shared = offshoot_run::folder::local(state) != state;
            let is_forestalled = |id| is_shared && Record::read(state).is_ok_and(|it| it.is_some_and(|it| it.id != id));
            let cause = offshoot_run::cause_of(&outcome, state)
                .or_else(|| new_id.is_some_and(is_forestalled).then_some(Cause::Forestalled));
            _ = Ending { refusal: error.refusal, ..Ending::now(outcome, cause, owes_finally) }.save(state, true);
        }
        error
    }
}

/// A checked program, with its options.
pub struct Prepared {
    pub record: Record,
    pub program: Program,
    pub arguments: Vec<Value>,
    pub options: Options,
    pub briefing: Option<Briefing>,
    /// The run is to end like this, and only its `finally` is to run.
    pub ended: Option<Outcome>,
    /// That of the root which this one carries on for, after an outage.
    pub request: Option<u64>,
}

/// The same with all that it needs from this machine.
pub struct Ready {
    prepared: Prepared,
    place: Option<Place>,
    secrets: Secrets,
    orchestrator: Orchestrator,
    events: Option<EventFile>,
    way_back: Option<WayBack>,
}

impl Prepared {
    pub fn term(&self) -> Option<&Term> {
        self.briefing.as_ref()?.term.as_ref()
    }

    /// Finds whatever would keep the root from starting. The run's local folder must exist.
    pub fn get_ready(self, state: &Path, resumed: bool, is_cancelled: impl Fn() -> bool) -> Result<Ready> {
        let (state, timeout, began) = (state.to_owned(), self.options.timeout, Instant::now());
        let end = || match timeout {
            _ if is_cancelled() => Some((Status::Cancelled, "was cancelled")),
            Some(timeout) if began.elapsed() >= timeout => Some((Status::OverLimit, "reached its --timeout")),
            _ => None,
        };
        unless_ended(move || self.open_all(&state, resumed), end).unwrap_or_else(|(status, how)| {
            let message = format!("the run {how} while it waited to open its secrets, its token or its --events");
            Err(Error { status, ..Error::invalid(message) })
        })
    }

    fn open_all(self, state: &Path, resumed: bool) -> Result<Ready> {
        let place = turn::place(state, &self.record, self.briefing.as_ref(), resumed)?;
        // A run that can't go on is still owed its `finally`.
        if self.ended.is_none() {
            place.iter().try_for_each(|place| turn::check_not_superseded(place, self.briefing.is_some()))?;
            self.briefing.is_none().then(|| turn::check_not_moved(state)).transpose()?;
        }
        let way_back = WayBack::of(&self, state);
        let Self { record, program, arguments, options, briefing, .. } = &self;
        let sent = briefing.as_ref().map(|briefing| briefing.secrets.clone()).unwrap_or_default();
        if let Some(place) = record.sent_secrets.iter().find(|place| briefing.is_some() && !sent.contains_key(*place)) {
            return Err(Error::invalid(format!(
                "the secret `{place}` was sent to the service that began this run, and has stayed there. Carry on where \
                 that secret is set, with: offshoot resume {}",
                crate::shell_word(state)
            )));
        }
        if let Some(allowed) = briefing.as_ref().and_then(|it| it.allowed_secrets.as_ref()) {
            offshoot_run::secrets::check_unsent(program, arguments, &sent, allowed)?;
        }
        let mut secrets = offshoot_run::secrets::read(program, arguments, &record.working_directory, &sent)?;
        let identity = briefing.as_ref().and_then(|it| it.identity_url.as_ref().zip(it.secret_keys.first()));
        if let Some((url, key)) = identity.filter(|_| program.has_identity) {
            offshoot_os::supervise::conceal_memory();
            secrets.extend(offshoot_run::identity::secrets(url, key));
        }
        // The root decides, but by then it has replaced any that is live. A service's has its key.
        if resumed && briefing.is_none() && self.ended.is_none() && !secrets.is_empty() {
            let note = offshoot_storage::secrets_note(state).map_err(offshoot_run::Error::of)?;
            SecretHistory::of_user(&record.id).recall(note.as_deref(), &secrets)?;
        }
        let cannot = |action: String| move |error: std::io::Error| offshoot_run::Error::cannot(&action)(error);
        TcpListener::bind((options.listen, 0)).map_err(cannot(format!("listen on {}", options.listen)))?;
        if let Some(scratch) = &options.local.scratch {
            let usable = offshoot_os::create_private_dir(scratch).and_then(|()| tempfile::tempfile_in(scratch));
            usable.map_err(cannot(format!("make `{}`", scratch.display())))?;
        }
        let copy = options.events.as_deref().filter(|path| !is_same_file(path, &Root::events_path(state)));
        let open = |path| {
            EventFile::open_copy(path, resumed).map_err(cannot(format!("write events to `{}`", Path::display(path))))
        };
        let (orchestrator, events) = (orchestrator(options)?, copy.map(open).transpose()?);
        Ok(Ready { prepared: self, place, secrets, orchestrator, events, way_back })
    }
}

/// For work that may wait for ever, as on a named pipe. It is left to a thread, which the process's exit ends.
/// If the system refuses one, it is done here.
fn unless_ended<T: Send + 'static, E>(
    work: impl FnOnce() -> T + Send + 'static,
    end: impl Fn() -> Option<E>,
) -> std::result::Result<T, E> {
    let (sender, done) = mpsc::channel();
    let work = Arc::new(Mutex::new(Some(move || _ = sender.send(work()))));
    let run = move || work.lock().ok().and_then(|mut it| it.take()).map(|work| work());
    if std::thread::Builder::new().spawn(run.clone()).is_err() {
        end().map_or(Ok(()), Err)?;
        run();
    }
    loop {
        match done.recv_timeout(PIPE_PATIENCE) {
            Ok(value) => return Ok(value),
            Err(RecvTimeoutError::Timeout) => end().map_or(Ok(()), Err)?,
            Err(RecvTimeoutError::Disconnected) => panic!("a thread of the root has panicked"),
        }
    }
}

fn has_cached_command(program: &Program) -> bool {
    let mut nodes = program.graphs.iter().flat_map(|graph| &graph.nodes);
    nodes.any(|node| matches!(&node.op, Op::Command(command) if command.is_cached()))
}

fn secret_history(record: &Record, briefing: Option<&Briefing>) -> SecretHistory {
    match briefing {
        Some(briefing) => SecretHistory::in_service(&record.id, briefing.secret_keys.clone()),
        None => SecretHistory::of_user(&record.id),
    }
}

impl Ready {
    /// A refusal that comes from the run's own records may quote a path that holds a secret.
    pub fn masked(&self, mut refused: Refused, state: &Path) -> Refused {
        let Refused { outcome, refusal } = &mut refused;
        let quotes_records =
            refusal.is_none() && outcome.status != Status::Invalid && outcome.kind != FailureKind::Outage;
        if quotes_records && !self.secrets.is_empty() {
            let history = secret_history(&self.prepared.record, self.prepared.briefing.as_ref());
            outcome.message = offshoot_engine::masked_refusal(outcome.message.clone(), &self.secrets, &history, state);
        }
        refused
    }

    /// For a run that needs no root after all.
    pub fn end_events(self, outcome: Outcome) -> Result {
        self.events.map_or(Ok(()), |events| events.finish(outcome)).map_err(Error::failed_to("write the events"))
    }

    /// An error means that nothing ran.
    pub fn run(self, root: Root, state: &Path, treatments: Treatments<'_>) -> Result<Outcome> {
        let Self { prepared, place: group, secrets, orchestrator, events, way_back } = self;
        if let Some(place) = group.as_ref().filter(|_| prepared.briefing.is_none() && prepared.ended.is_none()) {
            turn::hold(place, state, &root.store(), &prepared.options)?;
        }
        crate::own_run::attach(&root.store(), state, &prepared.program)?;
        let step_seed = prepared.record.step_seed();
        let fence = group.as_ref().map(|place| place.member.number);
        let Prepared { record, mut program, arguments, mut options, briefing, ended, .. } = prepared;
        let umask = record.umask.or_else(offshoot_os::own_umask);
        offshoot_os::set_umask(umask);
        briefing.iter().for_each(|briefing| briefing.cap(&mut options));
        if options.cache_project.is_none() && briefing.is_none() {
            options.cache_project =
                offshoot_run::project::name(&program, &record.sources.main, &record.working_directory);
        }
        if options.keep_going {
            program.keep_going();
        }
        if options.reuse.is_some() {
            program.reuse();
            if options.no_cache && has_cached_command(&program) {
                say!(
                    "commands with `cache: true` run again: only the cache has their results, and --no-cache is given"
                );
            }
        }
        let mut cache = offshoot_run::cache::results(&record.sources.main, &options, &record.working_directory);
        cache.repositories = offshoot_run::repositories::addresses(&program, &arguments);
        if cache.fleet.is_some() {
            program.pin_cached_hand_offs(&record.platform.clone().unwrap_or_else(Platform::own));
        }
        offshoot_lang::fit_to_arguments(&mut program, &arguments);
        if group.is_some() || briefing.as_ref().is_some_and(|briefing| briefing.is_in_group) {
            program.ensure_finally();
        }
        options.events.iter().for_each(|path| root.store().note_events_copy(path));
        let is_crowded = briefing.as_ref().is_some_and(|briefing| briefing.bulletin.is_some());
        let progress = (!options.quiet).then(|| Progress::start(&root, state, is_crowded));
        let request = briefing.as_ref().map_or(way_back.as_ref().map(|way| way.request), |briefing| briefing.request);
        let secret_history = (!secrets.is_empty()).then(|| secret_history(&record, briefing.as_ref()));
        let turn = briefing.as_ref().and_then(|briefing| briefing.kept_turn.clone());
        options.timeout = turn.as_ref().and_then(|turn| turn.timeout_left).or(options.timeout);
        let launch = Launch {
            release: record.sources.release(),
            kept_turn: turn,
            secret_history,
            was_given_login: record.arguments.iter().any(|argument| offshoot_run::secrets::has_login(argument)),
            ended,
            may_return: way_back.is_some(),
            secrets,
            orchestrator,
            events,
            echo: progress.as_ref().map_or_else(|| Box::new(std::io::sink()) as _, Progress::stderr),
            is_served: briefing.is_some(),
            service_folder: options
                .events
                .as_deref()
                .and_then(Path::parent)
                .filter(|_| briefing.is_some())
                .map(Into::into),
            bulletin: briefing.as_ref().and_then(|it| it.bulletin.clone()).filter(|_| record.announces_take_overs),
            host_scratch: briefing.as_ref().and_then(|briefing| briefing.host_scratch.clone()),
            outbox: briefing.as_ref().and_then(|briefing| briefing.outbox.clone()),
            group,
            root_name: briefing.as_ref().and_then(|briefing| briefing.root_name),
            exited_roots: briefing.as_ref().map(|briefing| briefing.exited_roots.clone()).unwrap_or_default(),
            silences: briefing.as_ref().map(|briefing| briefing.silences.clone()).unwrap_or_default(),
            term: briefing.and_then(|briefing| briefing.term),
            scratch: options.local.scratch.as_ref().map(|scratch| scratch.join(record.scratch_name(state))),
            past: PastFile::of(&record.sources.main, &options, &record.working_directory),
            cache,
            name: record.sources.main,
            id: record.id,
            program,
            arguments,
            registry: treatments.on(root.store()),
            base: record.working_directory,
            locale: record.locale.unwrap_or_else(offshoot_os::own_locale),
            umask,
            ignores_images: options.ignore_images,
            settings: offshoot_core::Settings { request, step_seed, fence, ..options.settings() },
            memory_bytes: options.memory,
            log_bytes_max: options.log_limit,
            seed: options.local.seed.unwrap_or_else(|| fastrand::u64(..)),
            listen: options.listen,
        };
        let finish = root.run(launch).map_err(Error::from);
        if let Some(progress) = progress {
            progress.finish(matches!(&finish, Ok(Finish::Ended(outcome)) if outcome.status == Status::Succeeded));
        }
        Ok(match finish? {
            Finish::Ended(outcome) => outcome,
            Finish::Return { incarnation, again } => {
                way_back.expect("only then may it return").take(state, incarnation, &again).outcome()
            }
        })
    }
}

/// Neither file need exist yet.
fn is_same_file(one: &Path, other: &Path) -> bool {
    let folder = |path: &Path| path.parent()?.canonicalize().ok();
    one.file_name() == other.file_name() && folder(one) == folder(other)
}

fn orchestrator(options: &Options) -> Result<Orchestrator> {
    if options.orchestrator == "local" {
        return Ok(Orchestrator::Local(options.local.clone()));
    }
    if (LocalOptions { scratch: None, seed: None, ..options.local.clone() }) != LocalOptions::default() {
        say!("the options for local engines don't apply to {}", options.orchestrator);
    }
    let token = crate::token::require(options.token_file.as_deref(), "--orchestrator")?;
    Client::check(&options.orchestrator, &token)
        .map_err(|error| Error::invalid(format!("cannot use the orchestrator: {error}")))?;
    Ok(Orchestrator::Remote { url: options.orchestrator.clone(), token })
}

/// Ends the events of a run that never began, unless a live run is writing them.
pub fn reject(events: Option<&Path>, append: bool, error: Error) -> Error {
    if let Some(path) = events.map(Path::to_owned) {
        let (outcome, is_pipe) = (error.outcome(), path.metadata().is_ok_and(|file| !file.is_file()));
        _ = unless_ended(move || EventFile::open_copy(&path, append)?.finish(outcome), || is_pipe.then_some(()));
    }
    error
}

/// The same for a command line that can't be parsed, in which `--events` may still be made out.
pub fn reject_command_line(error: Error) -> Error {
    let words: Vec<_> = std::env::args_os().skip(1).take_while(|word| word != "--").collect();
    let events = words.iter().enumerate().rev().find_map(|(index, word)| match word.to_str()?.split_once('=') {
        Some(("--events", path)) => Some(PathBuf::from(path)),
        None if word == "--events" => {
            words.get(index + 1).filter(|path| !path.as_encoded_bytes().starts_with(b"-")).map(PathBuf::from)
        }
        _ => None,
    });
    match words.first().and_then(|command| command.to_str()) {
        Some(command @ ("run" | "resume")) => reject(events.as_deref(), command == "resume", error),
        _ => error,
    }
}

/// Ends a failure with the step's last log lines and the way to carry on. A service has a way of its own.
pub fn conclude(outcome: Outcome, state: &Path, served: &Served) -> Result {
    let Outcome { status, message, subgraph, .. } = outcome.clone();
    let mut text = match status {
        Status::Succeeded => return Ok(()),
        _ if Ending::last(state).is_some_and(|it| it.refusal == Some(Refusal::Replaced)) => {
            return Err(Error::failed(message));
        }
        Status::Cancelled if outcome.parked.is_some() => {
            return Err(Error::new(status, format!("offshoot: {message}")));
        }
        Status::Cancelled => format!("offshoot: {message}\n"),
        _ => format!("error: {message}\n"),
    };
    if let Some(name) = subgraph
        && let Some(tail) = log_tail(state, &name)
    {
        text += &format!("\nThe last lines that {name} printed:\n{tail}\n");
    }
    text += &format!("The run ended as `{}`.", status.name());
    if !served.is_served() {
        text += &format!(" {}", crate::next_step::after(&outcome, state));
    }
    Err(Error::new(status, text))
}

/// From the last attempt at the command of exactly this name.
fn log_tail(state: &Path, name: &str) -> Option<String> {
    let (mut tail, mut attempt) = (Vec::new(), 0);
    let read = LogReader::open(state, name).ok()?.read_new(|entry| {
        if entry.name == name && entry.attempt >= attempt {
            if std::mem::replace(&mut attempt, entry.attempt) != attempt {
                tail.clear();
            }
            tail.extend_from_slice(entry.text);
            tail.drain(..tail.len().saturating_sub(TAIL_BYTES_MAX));
        }
        Ok(())
    });
    let text = read.ok().map(|()| String::from_utf8_lossy(&tail))?;
    let lines = text.lines().skip(text.lines().count().saturating_sub(TAIL_LINES_MAX));
    Some(lines.map(|line| format!("  {line}\n")).collect()).filter(|tail: &String| !tail.is_empty())
}
