//! Whether a root may go on from a state, by what its service has noted beside that.

use crate::error::{Error, Result};
use offshoot_core::Status;
use offshoot_run::group::{self, Place};
use offshoot_run::{Briefing, Options, Reason, Record, folder};
use offshoot_storage::Store;
use std::path::Path;

/// How many signs of work a root gives in a lease.
const SIGNS_A_LEASE: u32 = 4;

/// The latest word counts, since the group's note may have moved.
pub fn place(state: &Path, record: &Record, briefing: Option<&Briefing>, resumed: bool) -> Result<Option<Place>> {
    if let Some(place) = briefing.and_then(|briefing| briefing.place.clone()) {
        return Ok(Some(place));
    }
    // Only a run that came by its URL is in a group that its service doesn't know.
    let may_be_told = resumed && briefing.is_none_or(|it| it.term.is_some() && !it.has_own_directory);
    let left = may_be_told.then(|| Place::left_in(state)).transpose();
    let left = left.map_err(offshoot_run::Error::cannot("read the run's place in its group"))?;
    Ok(left.flatten().or_else(|| record.group.clone()))
}

pub fn check_not_superseded(place: &Place, is_served: bool) -> Result {
    let later = place
        .superseder()
        .map_err(|error| Error { kind: error.kind_of_failure(), ..Error::invalid(place.unreadable(&error)) })?;
    let Some(message) = later.map(|later| place.superseded_by(&later)) else { return Ok(()) };
    let status = if is_served { Status::Cancelled } else { Status::Invalid };
    Err(Error { status, ..Error::invalid(format!("{message}. Submit it again instead")) })
}

/// Its outputs would be in no download, and would go when the run expires.
pub fn check_not_moved(state: &Path) -> Result {
    if folder::local(state).join(folder::MOVED).exists() {
        return Err(Error::invalid("the run's service has moved to replicas. Rerun it there, or submit it again"));
    }
    Ok(())
}

/// For a root by hand that has just taken the state. A later run adds itself to the note before it looks at that, so one of the
/// two sees the other.
pub fn hold(place: &Place, state: &Path, store: &Store, options: &Options) -> Result {
    check_not_superseded(place, false)?;
    let is_a_copy =
        store.has_seal().and_then(|it| Ok(it && store.is_a_copy(false)?)).map_err(offshoot_run::Error::of_fault)?;
    if let Some(why) = group::doubt(&place.group, &options.again).filter(|_| place.is_in_doubt || is_a_copy) {
        return Err(Error::invalid(why));
    }
    group::keep_showing_work(state, options.lease / SIGNS_A_LEASE).map_err(Error::failed_to("start a thread"))
}
