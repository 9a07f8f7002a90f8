//! How long any server is waited for, and how often it is asked again.
//!
//! No request has a limit on its whole time, since its size and the link's speed vary. What is limited is silence.

use crate::answers::Trouble;
use backon::ExponentialBuilder;
use http::StatusCode;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A request that makes no progress for this long is sent again. Each further try waits twice as long, in case the
/// server is only slow.
pub const FIRST_SILENCE_MAX: Duration = Duration::from_secs(10);
/// So a server that never answers is given up after 150 s.
pub const SILENCES_MAX: u32 = 4;
/// For a stream that can't cheaply be asked for again.
pub const LAST_SILENCE_MAX: Duration = FIRST_SILENCE_MAX.saturating_mul(1 << (SILENCES_MAX - 1));
/// Once the run has failed, so that a silent store can't hold its end up.
const FINAL_SILENCE_MAX: Duration = Duration::from_secs(3);
/// How soon a wait notices that the process is ending.
pub(crate) const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// It outlasts a server's restart or a `SlowDown`.
pub const OUTAGE_MAX: Duration = Duration::from_secs(30);
/// The pauses between tries.
pub const PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(50))
    .with_max_delay(Duration::from_secs(2))
    .with_jitter()
    .without_max_times()
    .with_total_delay(Some(OUTAGE_MAX));

/// How many requests for small objects one step has under way.
pub const REQUESTS_MAX: usize = 32;

static PATIENCE_ENDS_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// From now on this process tries nothing again, and bears only a short silence.
pub fn stop_waiting() {
    *PATIENCE_ENDS_AT.lock() = Some(Instant::now());
}

/// The same, but only for as long as `work` goes on beyond `time`.
pub fn within<T>(time: Option<Duration>, work: impl FnOnce() -> T) -> T {
    *PATIENCE_ENDS_AT.lock() = time.and_then(|time| Instant::now().checked_add(time));
    let result = work();
    *PATIENCE_ENDS_AT.lock() = None;
    result
}

static HAS_MET_OUTAGE: AtomicBool = AtomicBool::new(false);

/// Whether this process has given up a request that might have succeeded later.
pub fn has_met_outage() -> bool {
    HAS_MET_OUTAGE.load(Relaxed)
}

pub(crate) fn note_giving_up(trouble: &Trouble) {
    HAS_MET_OUTAGE.fetch_or(!matches!(trouble, Trouble::Lasting(_)), Relaxed);
}

pub(crate) fn is_ending() -> bool {
    PATIENCE_ENDS_AT.lock().is_some_and(|end| Instant::now() >= end)
}

pub(crate) fn silence_max(wanted: Duration) -> Duration {
    if is_ending() { FINAL_SILENCE_MAX } else { wanted }
}

/// Gives `work` up after `time`, or sooner if the process is ending.
pub async fn briefly<T>(time: Duration, work: impl Future<Output = T>) -> Option<T> {
    let (mut work, began) = (std::pin::pin!(work), Instant::now());
    while began.elapsed() < silence_max(time) {
        if let Ok(done) = tokio::time::timeout(CHECK_PERIOD, &mut work).await {
            return Some(done);
        }
    }
    None
}

/// Whether the same request may get a better answer later.
pub fn is_passing(status: StatusCode) -> bool {
    let is_lasting = status == StatusCode::NOT_IMPLEMENTED;
    status.is_server_error() && !is_lasting
        || matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
}
