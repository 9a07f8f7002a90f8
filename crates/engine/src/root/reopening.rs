//! Starts a run's work afresh if `resume` is given more of `stdin()` than was saved before its end.

use super::records::Records;
use offshoot_run::approvals::Approvals;
use offshoot_storage::Store;
use offshoot_treatment::Fault;
use std::path::Path;

/// Gives the records to go on from. The `refusal` of the input stands if anything that can't be undone may rest on that end.
pub fn take_end_back(store: &Store, state: &Path, records: Records, refusal: Fault) -> Result<Records, Fault> {
    let unreadable = |error: std::io::Error| Fault::Trouble(format!("cannot read the run's state: {error}"));
    if !store.may_reopen_input()? || !Approvals::of(state).all().map_err(unreadable)?.is_empty() {
        return Err(refusal);
    }
    let mut kept = Vec::new();
    for record in records.read().map_err(unreadable)? {
        let Some(rest) = offshoot_core::without_work(&record.map_err(Fault::Trouble)?) else { return Err(refusal) };
        kept.extend(rest);
    }
    store.compact([&kept])?;
    store.reopen_input()?;
    let mut records = Records::new(&offshoot_run::folder::local(state));
    if !kept.is_empty() {
        records.add(&kept);
    }
    Ok(records)
}
