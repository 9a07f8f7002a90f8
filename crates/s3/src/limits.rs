//! The limits of requests to a store. Its time limits are those of any server.

use crate::answers::Trouble;
pub use offshoot_web::patience::{briefly, stop_waiting, within};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// How many requests for small objects one step has under way.
pub const REQUESTS_MAX: usize = 32;

static HAS_MET_OUTAGE: AtomicBool = AtomicBool::new(false);

/// Whether this process has given up a request that might have succeeded later.
pub fn has_met_outage() -> bool {
    HAS_MET_OUTAGE.load(Relaxed)
}

/// The same since the last such call, for a process that only waits for the store.
pub fn take_outage() -> bool {
    HAS_MET_OUTAGE.swap(false, Relaxed)
}

pub(crate) fn note_giving_up(trouble: &Trouble) {
    HAS_MET_OUTAGE.fetch_or(!matches!(trouble, Trouble::Lasting(_)), Relaxed);
}
