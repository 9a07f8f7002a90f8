//! Removals that may yet reach the store. Their names are never used again, since no condition keeps a late one from
//! a later object: MinIO ignores it, and equal bytes have equal ETags.

use crate::root::SinkRoot;
use offshoot_s3::{Head, Object, wait};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, outdated};
use std::cell::Cell;

fn fact(object: &Object) -> u64 {
    key_of(&("removal in doubt", object.to_string()))
}

pub(super) fn remove(root: &SinkRoot, object: &Object, head: &Head) -> Result<()> {
    let is_in_doubt = Cell::new(false);
    let removed = wait(object.remove_noting_doubt(head, || is_in_doubt.set(true)));
    if is_in_doubt.get() {
        doubt(root, object).and_then(|()| root.journal.sync())?;
    }
    Ok(removed?)
}

pub(super) fn doubt(root: &SinkRoot, object: &Object) -> Result<()> {
    root.identities.lock().first_seen(&root.journal, fact(object), 0).map(drop)
}

/// For an object that is about to be put.
pub(super) fn check_name(root: &SinkRoot, object: &Object) -> Result<()> {
    if !root.identities.lock().is_known(fact(object))? {
        return Ok(());
    }
    outdated(format!(
        "can't write `{object}` again: an unanswered removal of that name may still arrive, and take the new object. \
         Start a new run, with names that don't come again"
    ))
}
