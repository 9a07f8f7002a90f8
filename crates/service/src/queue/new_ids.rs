//! The ids that this replica has only just drawn. Their runs need no look in the store for an earlier root.

use super::RECONNECT_PAUSE;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::Duration;

/// In this time, no other replica can have started a root whose claim the database has then lost in a fail-over. Were
/// there one all the same, the state's fence would refuse the second.
const AGE_MAX: Duration = RECONNECT_PAUSE.checked_div(2).unwrap();

#[derive(Default)]
pub struct NewIds(Mutex<VecDeque<(Duration, String)>>);

impl NewIds {
    pub fn add(&self, id: &str) {
        let (mut ids, now) = (self.0.lock(), offshoot_os::now());
        ids.retain(|(expiry, _)| now < *expiry);
        ids.push_back((now + AGE_MAX, id.into()));
    }

    pub fn has(&self, id: &str) -> bool {
        self.0.lock().iter().any(|(expiry, new)| new == id && offshoot_os::now() < *expiry)
    }
}
