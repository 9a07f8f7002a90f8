//! A run's first engine, which keeps its record.

pub mod control;
pub mod events;
mod journal;
mod live;
pub mod logs;
mod ports;
mod scratch;

pub use ports::Ports;

use crate::process::Process;
use events::{EventFile, Events, Line};
use live::Live;
use offshoot_core::{Outcome, Secrets, Settings, Status};
use offshoot_graph::{Program, Value};
use offshoot_orchestrator::LocalOptions;
use offshoot_run::folder;
use offshoot_storage::{Observer, OutputEvent, Store};
use offshoot_treatment::Registry;
use scratch::Scratch;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A locked state folder, ready to run or resume its program.
pub struct Root {
    process: Process,
    state: PathBuf,
    store: Arc<Store>,
    events: Events,
    /// The journal of earlier incarnations.
    records: Vec<Vec<u8>>,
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
    /// A service started this root, and acts on how it ends.
    pub is_served: bool,
}

pub enum Orchestrator {
    /// Its engines' folders go in the run's scratch folder, whatever these options say.
    Local(LocalOptions),
    Remote {
        url: String,
        token: String,
    },
}

impl Root {
    /// Starts the record of a new run. `record` is given back by [`Self::open`].
    pub fn create(state: &Path, record: &[u8], base: &Path) -> Result<Self, String> {
        let (process, events) = (start_process()?, Events::default());
        let store = Store::create(state, record, base, observer(events.clone())).map_err(|error| error.to_string())?;
        Ok(Self { process, state: make_local_folder(state)?, store, events, records: Vec::new() })
    }

    /// Becomes the next root of a run, or says how the attempt ended.
    pub fn open(state: &Path) -> Result<(Self, Vec<u8>), Outcome> {
        let invalid = |message: String| Outcome::new(Status::Invalid, message);
        let (process, events) = (start_process().map_err(invalid)?, Events::default());
        let (store, recovered) = Store::open(state, observer(events.clone())).map_err(|error| match error {
            offshoot_storage::Error::Folder(message) => invalid(message),
            offshoot_storage::Error::Run(fault) => fault.into(),
        })?;
        Ok((
            Self {
                process,
                state: make_local_folder(state).map_err(invalid)?,
                store,
                events,
                records: recovered.records,
            },
            recovered.run,
        ))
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
