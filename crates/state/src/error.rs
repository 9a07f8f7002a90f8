//! Errors that name their file and their true cause.

use offshoot_treatment::Fault;
use std::io;
use std::path::Path;

pub type Result<T, E = Fault> = std::result::Result<T, E>;

/// Why a state folder can't be made, opened or read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{}", message(.0))]
    Folder(Fault),
    /// The folder is sound, but the run's last commit can't be finished.
    #[error("{}", message(.0))]
    Run(Fault),
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        Self::Folder(fault)
    }
}

impl Error {
    pub fn fault(&self) -> &Fault {
        let (Self::Folder(fault) | Self::Run(fault)) = self;
        fault
    }
}

fn message(fault: &Fault) -> &str {
    match fault {
        Fault::Failed(message)
        | Fault::Trouble(message)
        | Fault::Outage(message)
        | Fault::Outdated(message)
        | Fault::NoRoom(message)
        | Fault::OverLimit(message)
        | Fault::Diverged(message) => message,
        Fault::StaleState => "staged data is missing",
        Fault::OnlyOnRoot => "only the root can do this",
    }
}

pub trait Context<T> {
    /// Describes a failure as "can't `verb` `path`".
    fn cant(self, verb: &str, path: &Path) -> Result<T>;
}

impl<T> Context<T> for io::Result<T> {
    fn cant(self, verb: &str, path: &Path) -> Result<T> {
        self.map_err(|error| {
            let message = format!("can't {verb} `{}`: {error}", path.display());
            fault_behind(&error).unwrap_or(Fault::Failed)(message)
        })
    }
}

/// The fault for an error that is no fault of the program's.
pub fn fault_behind(error: &io::Error) -> Option<fn(String) -> Fault> {
    match offshoot_s3::Error::behind(error) {
        Some(error) => error.is_outage.then_some(Fault::Outage),
        None if offshoot_os::is_disk_full(error) => Some(Fault::NoRoom),
        None => offshoot_os::is_out_of_descriptors(error).then_some(Fault::OverLimit),
    }
}

pub fn fail<T>(message: impl Into<String>) -> Result<T> {
    Err(Fault::Failed(message.into()))
}

/// The message should say that it takes a new run.
pub fn outdated<T>(message: impl Into<String>) -> Result<T> {
    Err(Fault::Outdated(message.into()))
}

pub fn diverged<T>(output: impl std::fmt::Display) -> Result<T> {
    Err(Fault::Diverged(format!(
        "this run has already acknowledged other bytes for `{output}`, and they are kept. Either a step doesn't \
         repeat, or the state folder is older than the outputs"
    )))
}

/// Turns "not found" into `None`.
pub fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
