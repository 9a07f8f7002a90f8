//! An upload that has gone with no object in its place. The store may have dropped it, or a reader may have taken its object
//! away, and no request tells which. So it is made again only if the journal rules the second out, or if the user does.

use super::completion::{is_noted, note, was_completed};
use crate::root::SinkRoot;
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, fail};
use offshoot_state::remote::batch::Staged;
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashSet};

const NAMED_MAX: usize = 5;

/// The stamps of the uploads whose completion this root has asked for, and whose outcome it doesn't know.
#[derive(Default)]
pub(super) struct Asked(Mutex<HashSet<String>>);

impl Asked {
    pub fn begin(&self, root: &SinkRoot, staged: &Staged) -> Result<()> {
        self.0.lock().insert(staged.stamp.clone());
        if is_noted(root, withholding(staged))? {
            note(root, asking_again(staged)).and_then(|()| root.journal.sync())?;
        }
        Ok(())
    }

    pub fn end(&self, staged: &Staged) {
        self.0.lock().remove(&staged.stamp);
    }

    /// For an upload of a commit that this root has made, and can't finish.
    pub fn note_if_withheld(&self, root: &SinkRoot, staged: &Staged) -> Result<()> {
        if self.0.lock().contains(&staged.stamp) { Ok(()) } else { note(root, withholding(staged)) }
    }
}

/// Names the fact that a root has found neither an upload nor its object.
pub(super) fn vanishing(staged: &Staged) -> u64 {
    key_of(&("vanished", &staged.stamp))
}

/// Names the fact that the store has shown such an upload never to have been completed.
pub(super) fn spoiling(staged: &Staged) -> u64 {
    key_of(&("spoilt", &staged.stamp))
}

/// Names the fact that the root of its commit ended with no request under way that could complete it.
fn withholding(staged: &Staged) -> u64 {
    key_of(&("withheld", &staged.stamp))
}

/// Names the fact that there has been such a request since.
fn asking_again(staged: &Staged) -> u64 {
    key_of(&("asked again", &staged.stamp))
}

/// The objects of a commit that a reader may have taken.
#[derive(Default)]
pub struct Doubts {
    /// The first few, in the order of their names.
    named: BTreeSet<String>,
    count: usize,
}

impl Doubts {
    pub(super) fn add_if_any(&mut self, root: &SinkRoot, staged: &Staged, object: String) -> Result<()> {
        let is_withheld = is_noted(root, withholding(staged))? && !is_noted(root, asking_again(staged))?;
        let is_unseen = is_withheld || is_noted(root, spoiling(staged))?;
        if is_noted(root, vanishing(staged))? && !is_unseen && !was_completed(root, staged)? {
            self.count += 1;
            self.named.insert(object);
            if self.named.len() > NAMED_MAX {
                self.named.pop_last();
            }
        }
        Ok(())
    }

    /// Fails unless `resume` has been told to make them again.
    pub fn check(&self, root: &SinkRoot) -> Result<()> {
        let Some(first) = self.named.first().filter(|first| !root.again.contains(first)) else { return Ok(()) };
        let names = Vec::from_iter(self.named.iter().map(|name| format!("`{name}`"))).join(", ");
        let more = self.count - self.named.len();
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        fail(format!(
            "{names}{more} may have appeared as an earlier root ended, and been taken away: the store has neither object \
             nor upload. If the store is only slow, `resume` later. If nobody has taken any, or another delivery is safe \
             even with other bytes, {}",
            option_for(first)
        ))
    }
}

pub(super) fn option_for(object: &str) -> String {
    format!("give `resume` the option `--again '{}'`", object.replace('\'', r"'\''"))
}
