//! A root's right to act, which it checks at the moment of acting.

use super::reception::Reception;
use offshoot_core::{Outcome, Request, Status};
use offshoot_run::group::Place;
use offshoot_storage::{Store, fault_behind};
use offshoot_treatment::Fault;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// For a root that no cancel could reach any more if its service's folder were replaced.
pub const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// Once its journal has been moved, removed or replaced, no later root would know what this one went on to do. So it ends as
/// if it were killed, and touches nothing more.
pub fn exit_if_displaced(store: &Store) {
    if store.is_displaced() {
        let message = "error: the run's state was moved, removed or replaced, so this root has stopped\n";
        _ = std::io::Write::write_all(&mut std::io::stderr(), message.as_bytes());
        std::process::exit(1);
    }
}

/// A run's standing in its group.
#[derive(Clone)]
pub struct Standing {
    place: Option<Place>,
    reception: Reception,
    superseded: Arc<OnceLock<String>>,
}

impl Standing {
    pub fn new(place: Option<Place>, reception: Reception) -> Self {
        Self { place, reception, superseded: Arc::default() }
    }

    /// Call it before a `once` or `live` command starts. If a later run has superseded this one, it cancels the run, and
    /// gives the refusal.
    pub fn check(&self) -> Result<Option<Fault>, Fault> {
        let Some(place) = &self.place else { return Ok(None) };
        let later = place
            .superseder()
            .map_err(|error| fault_behind(&error).unwrap_or(Fault::Trouble)(place.unreadable(&error)))?;
        let Some(message) = later.map(|later| place.superseded_by(&later)) else { return Ok(None) };
        drop(self.reception.ask(Request::CancelMain));
        Ok(Some(Fault::Trouble(self.superseded.get_or_init(|| message).clone())))
    }

    pub fn explain(&self, outcome: &mut Outcome) {
        if let Some(why) = self.superseded.get().filter(|_| outcome.status == Status::Cancelled) {
            outcome.message = format!("{why}: {}", outcome.message);
        }
    }
}
