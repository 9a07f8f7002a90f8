//! The one record that is left in the journal of a run with secrets or signed URLs, once it has succeeded.
//!
//! The core's records hold small outputs whole, and a command may have put a secret in those. Any argument may be a part of a
//! signed URL.

use offshoot_core::Outcome;
use offshoot_run::Record;
use offshoot_run::failure_key::FailureKey;
use offshoot_run::folder::FAILED;
use offshoot_storage::Store;
use std::path::Path;

/// No record of the core's starts like this.
const MARK: &[u8] = b"\x7fconcluded ";

/// It takes one step, so a later root finds either all of the run's work or its success.
/// What failed commands have left goes first, here and on other machines, since it has their arguments and inputs.
pub fn replace_records(store: &Store, place: &Path, local: &Path, success: &Outcome) {
    let elsewhere = FailureKey::url(place).as_deref().map_or(Ok(()), FailureKey::remove);
    if let Err(error) = offshoot_filetree::remove_tree(&local.join(FAILED)).and(elsewhere) {
        crate::warn(format!("cannot remove the failed commands' folders from the run's state: {error}"));
    }
    let record = [MARK, &serde_json::to_vec(success).expect("an outcome is plain data")].concat();
    if let Err(fault) = store.conclude(&record, remove_arguments) {
        let why = offshoot_storage::Error::from(fault);
        crate::warn(format!("cannot remove the commands' outputs from the run's state: {why}"));
    }
}

pub fn success_in(record: &[u8]) -> Option<Outcome> {
    serde_json::from_slice(record.strip_prefix(MARK)?).ok()
}

fn remove_arguments(encoded: &mut Vec<u8>) {
    let revise = |record| Record { arguments: Vec::new(), is_concluded: true, ..record }.encode();
    if let Ok(revised) = Record::decode(encoded).and_then(revise) {
        *encoded = revised;
    }
}
