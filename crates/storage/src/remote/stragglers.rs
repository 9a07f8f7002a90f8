//! Removals that have failed, and may yet reach the store when their keys hold later objects. Their condition is no sure
//! guard: MinIO ignores it, and equal bytes have equal ETags.

use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::root::Root;
use offshoot_s3::{Head, Object, wait};
use parking_lot::Mutex;
use std::cell::Cell;
use std::collections::HashMap;
use std::time::{Duration, UNIX_EPOCH};

/// A store refuses a request that was signed longer ago.
const SIGNATURE_LIFE: Duration = Duration::from_mins(15);

/// The conditions of this root's own, by their facts. The journal has only the facts.
#[derive(Default)]
pub struct Stragglers(Mutex<HashMap<u64, Vec<Option<String>>>>);

fn period() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / SIGNATURE_LIFE.as_secs()
}

fn fact(object: &Object, period: u64) -> u64 {
    key_of(&("removal in doubt", object.to_string(), period))
}

impl Stragglers {
    pub fn remove(&self, root: &Root, object: &Object, head: &Head) -> Result<()> {
        let is_in_doubt = Cell::new(false);
        let removed = wait(object.remove_noting_doubt(head, || is_in_doubt.set(true)));
        if is_in_doubt.get() {
            let fact = fact(object, period());
            self.0.lock().entry(fact).or_default().push(head.etag.clone());
            root.identities.lock().first_seen(&root.journal, fact, 0)?;
            root.journal.sync()?;
        }
        Ok(removed?)
    }

    /// For an object that has just been put, and that no playlist names yet. It sends each such removal again.
    pub fn check_harmless(&self, root: &Root, object: &Object) -> Result<()> {
        let now = period();
        for fact in [now.saturating_sub(1), now].map(|period| fact(object, period)) {
            if !root.identities.lock().is_known(fact)? {
                continue;
            }
            let etags = self.0.lock().get(&fact).cloned();
            for etag in etags.iter().flatten().cloned() {
                wait(object.remove_if_unchanged(&Head { etag, ..Head::default() }))?;
            }
            if etags.is_none() || wait(object.head())?.is_none() {
                return fail(format!(
                    "can't write `{object}` again yet: a failed removal of that name may still arrive, and take the new \
                     object. Resume the run in {} minutes, or use names that don't come again",
                    2 * SIGNATURE_LIFE.as_secs() / 60
                ));
            }
        }
        Ok(())
    }
}
