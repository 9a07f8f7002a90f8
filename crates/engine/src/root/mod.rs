//! A run's first engine, which keeps its record.

mod checkpoints;
mod conclusion;
pub mod control;
pub mod events;
mod images;
mod interruption;
mod journal;
mod live;
pub mod logs;
mod ownership;
mod ports;
mod reception;
mod records;
pub mod reporting;
mod rolling;
mod scratch;
mod standing;

pub use ports::Ports;
pub use reception::was_cancelled_before_core;

use crate::process::Process;
use control::Control;
use events::{EventFile, Events, Line};
use live::Live;
use offshoot_core::{EngineId, Outcome, Request, Secrets, Settings, Status};
use offshoot_graph::{Location, Program, Value};
use offshoot_orchestrator::LocalOptions;
use offshoot_os::Stderr;
use offshoot_run::cancels::{Cancel, CancelNote};
use offshoot_run::term::{self, Term};
use offshoot_run::{Error, Reason, Record, Refusal, folder};
use offshoot_s3::limits::{stop_waiting, wait_again, within};
use offshoot_storage::{KeptDownloads, Observer, OutputEvent, STILL_GOING, Store};
use offshoot_treatment::{Fault, Registry};
use reception::Reception;
use records::Records;
use scratch::Scratch;
use std::cell::Cell;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

const CORE_LEAD: Duration = Duration::from_secs(1);
/// Each incarnation of the root numbers its engines within a range of its own.
const ENGINES_PER_INCARNATION_MAX: EngineId = 1_000_000_000;

/// A locked state folder, ready to run or resume its program.
pub struct Root {
    presence: Option<Presence>,
    process: Process,
    reception: Reception,
    /// As it was given.
    place: PathBuf,
    /// Its local folder.
    state: PathBuf,
    store: Arc<Store>,
    events: Events,
    /// The journal of earlier incarnations.
    records: Option<Records>,
    /// No later root can have fenced it before this.
    taken_at: Duration,
    /// A cancel that it has heard in the place of the root which it was before an outage.
    inherited_cancel: Option<CancelNote>,
}

/// Why a root didn't begin.
pub struct Refused {
    pub outcome: Box<Outcome>,
    pub refusal: Option<Refusal>,
}

impl Refused {
    fn taken_over() -> Self {
        Self { refusal: Some(Refusal::TakenOver), ..String::from(term::TAKEN_OVER).into() }
    }
}

impl From<Outcome> for Refused {
    fn from(outcome: Outcome) -> Self {
        Self { outcome: outcome.into(), refusal: None }
    }
}

impl From<Error> for Refused {
    fn from(error: Error) -> Self {
        Outcome { kind: error.kind_of_failure(), ..Outcome::new(Status::Invalid, error.to_string()) }.into()
    }
}

impl From<String> for Refused {
    fn from(message: String) -> Self {
        Outcome::new(Status::Invalid, message).into()
    }
}

/// The run counts as live, and can be cancelled, for as long as this lasts.
struct Presence {
    control: Control,
    /// The local folder's own file. Only one root at a time can have it, wherever the state is.
    events: EventFile,
}

impl Presence {
    fn new(state: &Path, process: &Process, reception: &Reception) -> Result<Self, Refused> {
        let is_left_over = |error: &std::io::Error| error.kind() == ErrorKind::ResourceBusy && control::has_died(state);
        let events = offshoot_os::outwait(|| EventFile::open(&Root::events_path(state), true), is_left_over);
        let events = events.map_err(|error| match error.kind() {
            ErrorKind::ResourceBusy => Refused {
                refusal: Some(Refusal::StillGoing),
                ..format!("the run in `{}` {STILL_GOING}", state.display()).into()
            },
            _ => Error::cannot("write in the state folder")(error).into(),
        })?;
        let (local, reception) = (folder::local(state), reception.clone());
        let control = process.runtime().block_on(Control::listen(&local, move |request| reception.ask(request)));
        Ok(Self { control: control.map_err(Error::cannot("open the control endpoint"))?, events })
    }
}

/// What to run, and how.
pub struct Launch {
    /// Names the run to its orchestrator.
    pub name: String,
    /// As in its record.
    pub id: String,
    /// The one that began it.
    pub release: offshoot_graph::Release,
    pub program: Program,
    pub arguments: Vec<Value>,
    pub secrets: Secrets,
    /// If it has any.
    pub secret_history: Option<offshoot_run::secret_history::SecretHistory>,
    /// Whether an argument [has one](offshoot_run::secrets::has_login).
    pub was_given_login: bool,
    /// Its sources and sinks must be those of [`Root::store`].
    pub registry: Registry,
    /// Where relative paths start.
    pub base: PathBuf,
    /// What every command gets, on any engine.
    pub locale: offshoot_os::Locale,
    /// This process's, for the other engines.
    pub umask: Option<u32>,
    pub ignores_images: bool,
    pub settings: Settings,
    pub memory_bytes: u64,
    pub log_bytes_max: u64,
    pub seed: u64,
    pub listen: IpAddr,
    pub orchestrator: Orchestrator,
    /// A folder for this run alone, which is removed. By default it is in the state folder.
    pub scratch: Option<PathBuf>,
    /// Where the machine's store is, if a host has started this root.
    pub host_scratch: Option<PathBuf>,
    /// A copy of the events, besides the state folder's.
    pub events: Option<EventFile>,
    /// Where what commands print is shown.
    pub echo: Box<dyn std::io::Write + Send>,
    /// Where the durations of its earlier runs are.
    pub past: Option<offshoot_run::cache::PastFile>,
    pub cache: offshoot_cache::Settings,
    /// A service started this root, and acts on how it ends.
    pub is_served: bool,
    /// Where that keeps its events and its `stderr`.
    pub service_folder: Option<PathBuf>,
    pub term: Option<Term>,
    pub group: Option<offshoot_run::group::Place>,
    /// The service's folder for the run, if what the root writes there is to be sent to the store.
    pub outbox: Option<PathBuf>,
    /// Where its replica says which runs are being taken over.
    pub bulletin: Option<PathBuf>,
    /// As in a [briefing](offshoot_run::Briefing).
    pub root_name: Option<u64>,
    pub exited_roots: Vec<u64>,
    pub silences: Vec<offshoot_run::pulses::Silence>,
    pub kept_turn: Option<offshoot_run::KeptTurn>,
    /// The run is to end like this, and only its `finally` is to run.
    pub ended: Option<Outcome>,
    /// Its caller can act on [`Finish::Return`].
    pub may_return: bool,
}

pub enum Finish {
    Ended(Outcome),
    /// The root has stopped for an outage of its store, which is over. Nobody has taken the run, so a new process is to.
    Return {
        incarnation: u32,
        /// What is left of its `--again`.
        again: Vec<String>,
    },
}

pub enum Orchestrator {
    /// Its engines' folders go in the run's scratch folder, whatever these options say.
    Local(LocalOptions),
    Remote {
        url: String,
        token: String,
    },
}

/// A process that may become the next root of a run. It has disturbed no live root yet.
pub struct Successor {
    presence: Presence,
    process: Process,
    reception: Reception,
    state: PathBuf,
    run_id: String,
    must_announce: bool,
    _downloads: KeptDownloads,
    pub pipe_reader: offshoot_storage::PipeReader,
    /// As `resume --again`.
    pub again: Vec<String>,
    pub input: offshoot_storage::InputAnswers,
    /// The incarnation that has asked for this root by [`Finish::Return`]. It replaces no later one.
    pub returns_after: Option<u32>,
}

impl Successor {
    /// Call it before any thread starts. Nothing is written until `accept` has passed the run's record.
    pub fn new<T>(
        state: &Path,
        timeout: Option<Duration>,
        accept: impl FnOnce(&Record) -> Result<T, Error>,
    ) -> Result<(Self, Record, T), Refused> {
        let (process, reception) = start_process(timeout)?;
        let _downloads = KeptDownloads::begin();
        let record = within(timeout, || Record::require(state)).inspect_err(|_| stop_waiting())?;
        let accepted = accept(&record).inspect_err(|_| stop_waiting())?;
        make_local_folder(state)?;
        let presence = Presence::new(state, &process, &reception)?;
        Ok((
            Self {
                presence,
                process,
                reception,
                state: state.into(),
                run_id: record.id.clone(),
                must_announce: record.announces_take_overs,
                _downloads,
                pipe_reader: Default::default(),
                again: Vec::new(),
                input: Default::default(),
                returns_after: None,
            },
            record,
            accepted,
        ))
    }

    pub fn is_cancelled(&self) -> bool {
        self.reception.is_cancelled()
    }

    /// Replaces a live root if the state is in object storage, so whatever can be refused should have been by now.
    /// A service's root does so only while the run is in its `term`. One that `only_ends` it runs just `finally`.
    /// The error is a success if the store knows of one.
    pub fn take_over(self, term: Option<&Term>, only_ends: bool, timeout: Option<Duration>) -> Result<Root, Refused> {
        within(timeout, || self.open(term, only_ends, timeout)).inspect_err(|_| stop_waiting())
    }

    fn open(self, term: Option<&Term>, only_ends: bool, timeout: Option<Duration>) -> Result<Root, Refused> {
        let Self { presence, process, reception, state, run_id, must_announce, _downloads, pipe_reader, .. } = self;
        let events = Events::default();
        let url = state.to_str().filter(|url| Location::is_object(url.as_bytes())).map(|url| url.trim_end_matches('/'));
        if term.map_or(Ok(false), Term::has_heir).map_err(Error::of)? {
            return Err(Refused::taken_over());
        }
        if let Some(success) = offshoot_run::success::noted(&state, &run_id)? {
            return Err(success.into());
        }
        // It is first asked once nothing else can refuse this root, since it ends the term of the run's last keeper.
        let (is_first_ask, has_heir) = (Cell::new(true), Cell::new(false));
        let announce = || url.filter(|_| must_announce).map_or(Ok(()), offshoot_run::take_overs::announce);
        let is_our_term = || {
            if let Some(own) = self.returns_after
                && offshoot_storage::last_root(&state)
                    .map_err(|error| error.fault().clone())?
                    .is_some_and(|(_, last)| last > own)
            {
                return Err(Fault::Failed(ownership::Loss::Replaced.outcome().message));
            }
            let is_ours = match url.filter(|_| is_first_ask.replace(false)) {
                Some(url) => announce()
                    .and_then(|()| term.map_or_else(|| term::succeed_by_hand(url).map(|()| true), Term::succeed))?,
                None => !term.map_or(Ok(false), Term::has_heir)?,
            };
            has_heir.set(!is_ours);
            if is_ours { Ok(()) } else { Err(Fault::Failed(term::TAKEN_OVER.into())) }
        };
        let mut records = Records::new(&folder::local(&state));
        let (observer, mut success) = (observer(events.clone()), None);
        let take_record = &mut |record: &[u8]| match conclusion::success_in(record) {
            None => records.add(record),
            found => success = found,
        };
        let (started, taken_at) = (Instant::now(), offshoot_os::now());
        let opened = match only_ends {
            true => Store::open_to_end(&state, observer, &is_our_term, take_record),
            false => Store::open_if(
                &state,
                observer,
                pipe_reader,
                self.again,
                &is_our_term,
                &offshoot_core::without_progress,
                take_record,
            ),
        };
        // A run that is cancelled by now starts only its `finally`.
        let may_wait = || match timeout.is_some_and(|timeout| started.elapsed() > timeout) {
            true => Err(Fault::OverLimit("the run reached its --timeout while it waited for standard input".into())),
            false => Ok(!reception.is_cancelled()),
        };
        let opened = opened.and_then(|(store, _)| {
            let input = offshoot_storage::InputAnswers {
                is_saved: self.input.is_saved || only_ends || success.is_some(),
                ..self.input
            };
            store.check_input(input, may_wait).map_err(offshoot_storage::Error::Run)?;
            Ok(store)
        });
        let store = opened.map_err(|error| match error {
            _ if has_heir.get() => Refused::taken_over(),
            offshoot_storage::Error::Folder(fault) => Error::of_fault(fault).into(),
            offshoot_storage::Error::Run(fault) => {
                Scratch::prepare(None, &folder::local(&state)).remove();
                Outcome::from(fault).into()
            }
        })?;
        if let Some(success) = success {
            // The last root may have died before the earlier records had left the bucket.
            conclusion::replace_records(&store, &state, &folder::local(&state), &success);
            offshoot_run::success::note(&state, &run_id, Some(store.incarnation()), &success).map_err(Error::of)?;
            return Err(success.into());
        }
        // The first note may have expired while this process stood still.
        announce().map_err(Error::of)?;
        let earlier_note = self.returns_after.and_then(|own| CancelNote::of(&state, &run_id, own));
        let inherited_cancel = match earlier_note {
            Some(note) if note.is_asked()? => {
                note.answer(Cancel::Heard);
                drop(reception.ask(Request::Cancel));
                Some(note)
            }
            _ => None,
        };
        Ok(Root {
            presence: Some(presence),
            process,
            reception,
            state: folder::local(&state),
            place: state,
            store,
            events,
            records: Some(records),
            taken_at,
            inherited_cancel,
        })
    }
}

impl Root {
    /// Starts the record of a new run.
    pub fn create(
        state: &Path,
        record: &Record,
        origin: offshoot_storage::Origin,
        needs_seal: bool,
        term: Option<&Term>,
        timeout: Option<Duration>,
    ) -> Result<Self, Refused> {
        let ((process, reception), events) = (start_process(timeout)?, Events::default());
        let (encoded, base) = (record.encode()?, &record.working_directory);
        let taken_at = offshoot_os::now();
        // The run's own clock hasn't started, so a silent store could hold it past its timeout.
        let store = within(timeout, || {
            let Some(term) = term.cloned() else {
                let create = || {
                    let store = Store::create_unsynced(state, &encoded, base, origin, observer(events.clone()))?;
                    // A later root would take a state that was saved without its seal for a copy.
                    if store.can_be_taken_over() && needs_seal {
                        store.seal()?;
                    }
                    store.begin_saving().map(|()| store)
                };
                return create().map_err(|error: offshoot_storage::Error| Error::of(error));
            };
            let begun =
                process.runtime().spawn_blocking(move || term.begin().map(|is_keeper| (!is_keeper).then_some(term)));
            let store = Store::create_unsynced(state, &encoded, base, origin, observer(events.clone()));
            let latecomer = process.runtime().block_on(begun).expect("it doesn't panic").map_err(Error::of)?;
            let store = store.map_err(Error::of)?;
            // If its own term has ended instead, the root finds that out before it runs anything.
            latecomer.as_ref().map(Term::succeed).transpose().map_err(Error::of)?;
            Ok(store)
        })?;
        let (place, state) = (state.into(), make_local_folder(state)?);
        let (presence, records, inherited_cancel) = Default::default();
        Ok(Self { presence, process, reception, place, state, store, events, records, taken_at, inherited_cancel })
    }

    /// Lets others find a new run, and cancel it. It must come before [`Root::run`].
    pub fn appear(&mut self) -> Result<(), Refused> {
        self.presence = Some(Presence::new(&self.place, &self.process, &self.reception)?);
        Ok(())
    }

    pub fn is_cancelled(&self) -> bool {
        self.reception.is_cancelled()
    }

    fn presence(&self) -> &Presence {
        self.presence.as_ref().expect("a root appears before it runs")
    }

    /// Where the state folder keeps its own copy of the events.
    pub fn events_path(state: &Path) -> PathBuf {
        folder::local(state).join(folder::EVENTS)
    }

    /// Does a blocking job after a pause, and again after each pause that it gives.
    pub fn repeat(&self, pause: Duration, job: impl FnMut() -> Option<Duration> + Send + 'static) {
        self.process.repeat(pause, job);
    }

    pub fn store(&self) -> Arc<Store> {
        self.store.clone()
    }

    /// Returns once the run has ended and its engines, commands and scratch data are gone. An error means that nothing
    /// ran. The process must then exit, which ends any treatment that is still blocked.
    pub fn run(mut self, launch: Launch) -> Result<Finish, Refused> {
        let scratch = Scratch::prepare(launch.scratch.as_deref(), &self.state);
        let timeout = launch.settings.timeout;
        end_patience_after(timeout);
        let (live, parts) = Live::start(&mut self, launch, &scratch).inspect_err(|_| scratch.remove())?;
        // The core's own clock comes first, so that the run ends by its timeout and not by a request's.
        let timeout_at = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        wait_again();
        let finish =
            within(timeout.map(|it| it.saturating_add(CORE_LEAD)), || live.run(&mut self, parts, &scratch, timeout_at));
        self.store.close();
        Ok(finish)
    }
}

fn root_id(incarnation: u32) -> EngineId {
    EngineId::from(incarnation.saturating_sub(1)) * ENGINES_PER_INCARNATION_MAX
}

fn make_local_folder(state: &Path) -> Result<PathBuf, Error> {
    let folder = folder::local(state);
    offshoot_os::create_private_dir(&folder).map_err(Error::cannot(&format!("make `{}`", folder.display())))?;
    Ok(folder)
}

fn start_process(timeout: Option<Duration>) -> Result<(Process, Reception), String> {
    let mut process = Process::start().map_err(|error| format!("cannot start the engine: {error}"))?;
    Stderr::detach();
    end_patience_after(timeout);
    let reception = Reception::default();
    let signalled = reception.clone();
    process.on_stop_signal(move |stop| signalled.on_signal(stop));
    Ok((process, reception))
}

fn end_patience_after(timeout: Option<Duration>) {
    timeout.and_then(|timeout| Instant::now().checked_add(timeout)).into_iter().for_each(Stderr::end_patience_at);
}

fn observer(events: Events) -> Observer {
    Arc::new(move |event| match event {
        OutputEvent::Progress { path, bytes } => events.add(Line::OutputProgress { path, bytes }),
        OutputEvent::Acknowledged { path, bytes, complete } => {
            events.add(Line::OutputAcknowledged { path, bytes, complete });
        }
        OutputEvent::Notice(notice) => crate::warn(notice),
    })
}
