//! Tells an ending after which a service will resume the run from one that stands. Only the latter runs `finally`,
//! since a resumed run may still need what `main` has made.

use super::reception::Reception;
use offshoot_core::{Outcome, Status};
use offshoot_run::Cause;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

#[derive(Clone)]
pub struct Interruption {
    /// The state as it was given, if a service may resume the run.
    state: Option<PathBuf>,
    reception: Reception,
    found: Arc<OnceLock<(Cause, Outcome)>>,
}

impl Interruption {
    pub fn new(state: Option<PathBuf>, reception: Reception) -> Self {
        Self { state, reception, found: Arc::default() }
    }

    /// Says whether `main`, which has ended like this, was only interrupted.
    pub fn judge(&self, main: &Outcome) -> bool {
        let cause = self.state.as_ref().and_then(|state| match main.status {
            _ if self.reception.is_cancelled_by_service() => None,
            Status::Cancelled if main.parked.is_some() => Some(Cause::Parked),
            Status::Cancelled => Some(Cause::Stopped),
            _ => offshoot_run::cause_of(main, state),
        });
        cause.map(|cause| self.found.get_or_init(|| (cause, main.clone()))).is_some()
    }

    pub fn found(&self) -> Option<(Cause, Outcome)> {
        self.found.get().cloned()
    }
}
