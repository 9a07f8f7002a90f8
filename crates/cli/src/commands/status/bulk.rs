//! The steps for which a run's objects cross its root.

use crate::Treatments;
use offshoot_run::Record;
use std::path::Path;

/// Lines to follow a status. There are none if the run's program can't be had here.
pub fn render(state: &Path, treatments: Treatments<'_>) -> String {
    let find = || {
        let record = Record::read(state).ok()?.filter(|record| !record.is_concluded)?;
        let program = record.sources.compile(&treatments.detached()).ok()?;
        Some(offshoot_lang::bulk_on_root(&program, &record.bind_arguments(&program).ok()?))
    };
    find().into_iter().flatten().map(|line| line + "\n").collect()
}
