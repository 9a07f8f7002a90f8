//! Tells an ending after which a service will resume the run from one that stands. Only the latter runs `finally`,
//! since a resumed run may still need what `main` has made.

use super::reception::Reception;
use offshoot_core::{MainEnding, Outcome, Status};
use offshoot_run::Cause;
use offshoot_storage::Store;
use offshoot_treatment::Fault;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

#[derive(Clone)]
pub struct Interruption {
    /// The state as it was given, if a service may resume the run.
    state: Option<PathBuf>,
    reception: Reception,
    /// With no cause, the ending stands, and the next root only runs `finally`.
    found: Arc<OnceLock<(Option<Cause>, Outcome)>>,
}

impl Interruption {
    pub fn new(state: Option<PathBuf>, reception: Reception) -> Self {
        Self { state, reception, found: Arc::default() }
    }

    /// Says whether `main`, which has ended like this, was only interrupted.
    pub fn judge(&self, main: &Outcome) -> bool {
        let cause = self.state.as_ref().and_then(|state| match main.status {
            _ if main.is_recalled || self.reception.is_cancelled_by_service() => None,
            Status::Cancelled if main.parked.is_some() => Some(Cause::Parked),
            Status::Cancelled => Some(Cause::Stopped),
            _ => offshoot_run::cause_of(main, state),
        });
        cause.map(|cause| self.found.get_or_init(|| (Some(cause), main.clone()))).is_some()
    }

    /// Says whether `finally` is left to the next root, since the journal can't take this ending just now.
    pub fn defer(&self, main: &Outcome, fault: Fault) -> bool {
        let may_pass = self.state.as_ref().is_some_and(|state| offshoot_run::cause_of(&fault.into(), state).is_some());
        may_pass.then(|| self.found.get_or_init(|| (None, main.clone()))).is_some()
    }

    pub fn found(&self) -> Option<(Option<Cause>, Outcome)> {
        self.found.get().cloned()
    }
}

pub fn note_ending(store: &Store, ending: Option<&MainEnding>) -> Result<(), Fault> {
    store.note_ending(ending.map(|ending| serde_json::to_vec(ending).expect("an ending is plain data")))
}

pub fn last_ending(store: &Store) -> Result<Option<MainEnding>, String> {
    store.last_ending().map(serde_json::from_slice).transpose().map_err(|why| format!("the journal is damaged: {why}"))
}
