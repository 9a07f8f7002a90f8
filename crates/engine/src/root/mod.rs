//! A run's first engine, which keeps its record.

pub mod control;
pub mod events;
mod journal;
mod live;
pub mod logs;
mod ports;
mod records;
mod scratch;
mod tenure;

pub use ports::Ports;
pub use tenure::REPLACED;

use crate::process::Process;
use events::{EventFile, Events, Line};
use live::Live;
use offshoot_core::{Outcome, Secrets, Settings, Status};
use offshoot_graph::{Location, Program, Value};
use offshoot_orchestrator::LocalOptions;
use offshoot_run::turn::{self, Turn};
use offshoot_run::{Record, folder};
use offshoot_storage::{Observer, OutputEvent, STILL_GOING, Store};
use offshoot_treatment::{Fault, Registry};
use records::Records;
use scratch::Scratch;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A locked state folder, ready to run or resume its program.
pub struct Root {
    process: Process,
    state: PathBuf,
    store: Arc<Store>,
    events: Events,
    /// The state folder's file of them, if it has been opened.
    own_events: Option<EventFile>,
    /// The journal of earlier incarnations.
    records: Option<Records>,
}

/// What to run, and how.
pub struct Launch {
    /// Names the run to its orchestrator.
    pub name: String,
    pub program: Program,
    pub arguments: Vec<Value>,
    pub secrets: Secrets,
    /// Its sources and sinks must be those of [`Root::store`].
    pub registry: Registry,
    /// Where relative paths start.
    pub base: PathBuf,
    /// What every command gets, on any engine.
    pub locale: offshoot_os::Locale,
    pub settings: Settings,
    pub memory_bytes: u64,
    pub log_bytes_max: u64,
    pub seed: u64,
    pub listen: IpAddr,
    pub orchestrator: Orchestrator,
    /// A folder for this run alone, which is removed. By default it is in the state folder.
    pub scratch: Option<PathBuf>,
    /// A copy of the events, besides the state folder's.
    pub events: Option<EventFile>,
    /// Where what commands print is shown.
    pub echo: Box<dyn std::io::Write + Send>,
    /// Where the durations of its earlier runs are.
    pub past: Option<offshoot_run::cache::PastFile>,
    pub cache: offshoot_cache::Settings,
    /// A service started this root, and acts on how it ends.
    pub is_served: bool,
    /// The run is to end like this, and only its `finally` is to run.
    pub ended: Option<Outcome>,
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
    process: Process,
    state: PathBuf,
    own_events: EventFile,
}

impl Successor {
    /// Call it before any thread starts.
    pub fn new(state: &Path) -> Result<(Self, Record), String> {
        let process = start_process()?;
        let record = Record::require(state).map_err(|error| error.to_string())?;
        make_local_folder(state)?;
        // Only one root at a time can have this file, wherever the state is.
        let own_events = EventFile::open(&Root::events_path(state), true).map_err(|error| match error.kind() {
            ErrorKind::ResourceBusy => format!("the run in `{}` {STILL_GOING}", state.display()),
            _ => format!("cannot write in the state folder: {error}"),
        })?;
        Ok((Self { process, state: state.into(), own_events }, record))
    }

    /// Replaces a live root if the state is in object storage, so whatever can be refused should have been by now.
    /// A service's root does so only while the run is in its `turn`. One that `only_ends` it runs just `finally`.
    pub fn take_over(self, turn: Option<&Turn>, only_ends: bool) -> Result<Root, Outcome> {
        let (Self { process, state, own_events }, events) = (self, Events::default());
        let invalid = |message: String| Outcome::new(Status::Invalid, message);
        if let Some(url) = state.to_str().filter(|url| Location::is_object(url.as_bytes()))
            && !turn::succeed(url.trim_end_matches('/'), turn).map_err(|error| invalid(error.to_string()))?
        {
            return Err(invalid(turn::TAKEN_OVER.into()));
        }
        let is_our_turn = || match turn.map_or(Ok(false), Turn::has_heir) {
            Ok(false) => Ok(()),
            Ok(true) => Err(Fault::Failed(turn::TAKEN_OVER.into())),
            Err(error) => Err(Fault::Failed(error.to_string())),
        };
        let mut records = Records::new(&folder::local(&state));
        let open = if only_ends { Store::open_to_end } else { Store::open_if };
        let opened = open(&state, observer(events.clone()), &is_our_turn, &mut |record| records.add(record));
        let (store, _) = opened.map_err(|error| match error {
            offshoot_storage::Error::Folder(message) => invalid(message),
            offshoot_storage::Error::Run(fault) => {
                Scratch::prepare(None, &folder::local(&state)).remove();
                fault.into()
            }
        })?;
        Ok(Root {
            process,
            state: folder::local(&state),
            store,
            events,
            own_events: Some(own_events),
            records: Some(records),
        })
    }
}

impl Root {
    /// Starts the record of a new run.
    pub fn create(state: &Path, record: &Record, turn: Option<&Turn>) -> Result<Self, String> {
        let (process, events) = (start_process()?, Events::default());
        let (encoded, base) = (record.encode().map_err(|error| error.to_string())?, &record.working_directory);
        // The run's own clock hasn't started, so a silent store could hold it past its timeout.
        let store =
            offshoot_s3::limits::within(record.options.parse().ok().and_then(|options| options.timeout), || {
                turn.map_or(Ok(()), Turn::begin).map_err(|error| error.to_string())?;
                Store::create(state, &encoded, base, observer(events.clone())).map_err(|error| error.to_string())
            })?;
        Ok(Self { process, state: make_local_folder(state)?, store, events, own_events: None, records: None })
    }

    /// Where the state folder keeps its own copy of the events.
    pub fn events_path(state: &Path) -> PathBuf {
        folder::local(state).join(folder::EVENTS)
    }

    pub fn store(&self) -> Arc<Store> {
        self.store.clone()
    }

    /// Returns once the run has ended and its engines, commands and scratch data are gone. An error means that nothing
    /// ran. The process must then exit, which ends any treatment that is still blocked.
    pub fn run(mut self, launch: Launch) -> Result<Outcome, String> {
        let scratch = Scratch::prepare(launch.scratch.as_deref(), &self.state);
        let (live, parts) = Live::start(&mut self, launch, &scratch).inspect_err(|_| scratch.remove())?;
        let outcome = live.run(&mut self, parts, &scratch);
        self.store.close();
        Ok(outcome)
    }
}

fn make_local_folder(state: &Path) -> Result<PathBuf, String> {
    let folder = folder::local(state);
    offshoot_os::create_private_dir(&folder).map_err(|error| format!("cannot make `{}`: {error}", folder.display()))?;
    Ok(folder)
}

fn start_process() -> Result<Process, String> {
    Process::start().map_err(|error| format!("cannot start the engine: {error}"))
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
