//! A root's side of `run_url` and `approval`.

mod approval;

use offshoot_builtins::own_run::{self, OWN_RUN};
use offshoot_run::Record;
use offshoot_treatment::{Fault, Start, Treatment};
use std::path::{Path, PathBuf};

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

impl own_run::OwnRun for OwnRun {
    fn url(&self) -> &str {
        &self.url
    }

    fn ask_for_approval(&'static self, start: Start) -> Result<Box<dyn Treatment>, Fault> {
        approval::ask(self, start)
    }
}
