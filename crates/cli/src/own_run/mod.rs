//! A root's side of `run_url` and `approval`.

mod approval;

use crate::error::Error;
use offshoot_builtins::own_run::{self, OWN_RUN};
use offshoot_graph::Program;
use offshoot_run::Record;
use offshoot_run::approvals::Approvals;
use offshoot_storage::Store;
use offshoot_treatment::{Fault, Hidden, Start, Treatment};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

/// That of the root, once it has one.
static STORE: OnceLock<Weak<Store>> = OnceLock::new();

struct OwnRun {
    state: PathBuf,
    id: String,
    url: String,
    is_served: bool,
}

pub fn begin(state: &Path, record: &Record, is_served: bool) {
    _ = OWN_RUN.set(Box::new(OwnRun {
        state: state.into(),
        id: record.id.clone(),
        url: record.url.clone(),
        is_served,
    }));
}

/// Ties the run's approvals to its journal, which may have been restored without them.
pub fn attach(store: &Arc<Store>, state: &Path, program: &Program) -> Result<(), Error> {
    _ = STORE.set(Arc::downgrade(store));
    let mut nodes = program.graphs.iter().flat_map(|graph| &graph.nodes);
    if store.incarnation() == 1 || !nodes.any(|node| Hidden::of(&node.op) == Some(Hidden::Approval)) {
        return Ok(());
    }
    let last = store.last_mark().map_err(offshoot_run::Error::of_fault)?;
    Ok(Approvals::of(state).forget_after(last).map_err(offshoot_run::Error::cannot("use the run's approvals"))?)
}

impl own_run::OwnRun for OwnRun {
    fn url(&self) -> &str {
        &self.url
    }

    fn ask_for_approval(&'static self, start: Start) -> Result<Box<dyn Treatment>, Fault> {
        approval::ask(self, start)
    }
}
