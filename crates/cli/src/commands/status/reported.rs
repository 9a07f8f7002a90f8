//! What any machine can learn of a service's run whose state is in object storage.

use super::Phase;
use offshoot_core::{Reply, Request};
use offshoot_engine::reporting::{Notice, Report};
use std::path::Path;
use tempfile::{NamedTempFile, TempPath};

/// `None` unless a service started the run's last root.
pub fn last_notice(state: &Path) -> Option<Notice> {
    let url = state.to_str().filter(|url| offshoot_graph::Location::is_object(url.as_bytes()))?;
    Notice::of_root(url, offshoot_storage::last_root(state).ok()??.1).ok()?
}

pub fn phase(notice: Notice) -> Phase {
    let endpoint = match notice {
        Notice::Ended(outcome) => return Phase::Ended(outcome),
        Notice::Live(endpoint) => endpoint,
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    match runtime.and_then(|runtime| runtime.block_on(endpoint.ask(Request::Status))) {
        Ok(Reply::Status(engines)) => Phase::Running(engines),
        _ => Phase::Interrupted,
    }
}

pub fn events(state: &Path) -> Option<TempPath> {
    let copy = NamedTempFile::new().ok()?;
    Report::Events.fetch(state.to_str()?, &copy).ok().map(|_| copy.into_temp_path())
}
