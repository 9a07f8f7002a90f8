//! Removals that may yet reach the store. Their names aren't used again unless the user says so, since no condition keeps a
//! late one from a later object: MinIO ignores it, and equal bytes have equal ETags.

use super::completion::{is_noted, note};
use super::doubts::option_for;
use crate::root::SinkRoot;
use offshoot_s3::{Head, Object, wait};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, fail};
use std::cell::OnceCell;

/// Names the fact that the user has told this root that no earlier removal is on its way.
fn clearance(incarnation: u32) -> u64 {
    key_of(&("removals cleared", incarnation))
}

/// Only doubts since the last clearance count.
fn fact(root: &SinkRoot, object: &impl ToString) -> Result<u64> {
    let fact = key_of(&("removal in doubt", object.to_string()));
    for incarnation in (2..=root.incarnation).rev() {
        if is_noted(root, clearance(incarnation))? {
            return Ok(key_of(&(fact, incarnation)));
        }
    }
    Ok(fact)
}

/// A doubt is durable before the next try, so that at most one request is on its way without the journal's knowing.
pub(super) fn remove(root: &SinkRoot, object: &Object, head: &Head) -> Result<()> {
    let noted = OnceCell::new();
    let save = || note(root, fact(root, object)?).and_then(|()| root.journal.sync());
    // The journal may wait for requests of its own, which this thread can't while it drives one.
    let save_apart = || std::thread::scope(|scope| scope.spawn(save).join().expect("it doesn't panic"));
    let removed = wait(object.remove_noting_doubt(head, || _ = noted.get_or_init(save_apart)));
    noted.into_inner().transpose()?;
    Ok(removed?)
}

/// For a removal that an earlier root may have sent, and that hasn't taken effect. The caller syncs the journal.
pub(super) fn doubt(root: &SinkRoot, object: &Object) -> Result<()> {
    if is_noted(root, clearance(root.incarnation))? { Ok(()) } else { note(root, fact(root, object)?) }
}

/// For an object that is about to be put.
pub(super) fn check_name(root: &SinkRoot, object: &Object) -> Result<()> {
    if !is_noted(root, fact(root, object)?)? {
        return Ok(());
    }
    // A group's files are put at once, so the user may have been told of another name than this.
    for word in &root.again {
        if is_noted(root, fact(root, word)?)? {
            note(root, clearance(root.incarnation))?;
        }
    }
    if !is_noted(root, fact(root, object)?)? {
        return Ok(());
    }
    fail(format!(
        "can't write `{object}` again: an unanswered removal of that name may still arrive, and take the new object. Once no \
         earlier request of the run can be on its way, {}",
        option_for(&object.to_string())
    ))
}
