//! Limits how many of a machine's roots are taking their runs over at once.
//!
//! Hundreds would starve the roots that are there already, until those lost their leases and had to be replaced too.

use super::StartMode;
use crate::blocking;
use crate::folder::RunFolder;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

/// A take-over mostly waits for the store.
const PER_CORE_MAX: usize = 8;
/// A smaller machine would spend most of a fail-over waiting.
const CORES_MIN: usize = 8;
/// A root that waits for anything else doesn't hold up the next for longer.
const TURN_MAX: Duration = Duration::from_secs(5);
const LOOK_PERIOD: Duration = Duration::from_millis(100);

static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(PER_CORE_MAX * std::thread::available_parallelism().map_or(1, usize::from).max(CORES_MIN))
});

pub struct Resumption(SemaphorePermit<'static>);

impl Resumption {
    /// `None` for a root that takes over from none on another machine.
    pub async fn await_turn(mode: &StartMode) -> Option<Self> {
        let StartMode::Resume = mode else { return None };
        TURNS.acquire().await.ok().map(Self)
    }

    /// Call it once the root has been started.
    pub fn end_once_begun(self, folder: RunFolder) {
        let is_over = move || {
            let folder = folder.clone();
            let has_ended = |folder: &RunFolder| !folder.has_had_root() || folder.ending().is_some();
            blocking(move || Ok(offshoot_run::residence::has_begun(&folder.local_state) || has_ended(&folder)))
        };
        tokio::spawn(timeout(TURN_MAX, async move {
            while let Ok(false) = is_over().await {
                sleep(LOOK_PERIOD).await;
            }
            drop(self.0);
        }));
    }
}
