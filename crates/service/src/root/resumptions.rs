//! Limits how many of a machine's roots are taking their runs over at once.
//!
//! Hundreds would starve the roots that are there already, until those lost their leases and had to be replaced too.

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
    /// It can take many seconds. Give it up if the run is cancelled, or its root could start commands after that.
    pub async fn await_turn() -> Self {
        Self(TURNS.acquire().await.expect("it is never closed"))
    }

    /// Call it once the root has been started.
    pub fn end_once_begun(self, folder: RunFolder) {
        let look = move || {
            let folder = folder.clone();
            blocking(move || Ok(is_over(&folder)))
        };
        tokio::spawn(timeout(TURN_MAX, async move {
            while let Ok(false) = look().await {
                sleep(LOOK_PERIOD).await;
            }
            drop(self.0);
        }));
    }
}

fn is_over(folder: &RunFolder) -> bool {
    offshoot_run::residence::has_begun(&folder.local_state) || !folder.has_had_root() || folder.ending().is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::fs;

    fn start_root(folder: &RunFolder) {
        fs::create_dir_all(&folder.local_state).unwrap();
        fs::write(folder.root_pid(), "1").unwrap();
    }

    #[test]
    fn a_turn_lasts_only_while_a_root_is_starting() {
        let data = tempfile::tempdir().unwrap();
        let folder = RunFolder::in_service(data.path(), "run");
        assert!(is_over(&folder));
        start_root(&folder);
        assert!(!is_over(&folder));
        fs::write(folder.local_state.join("control.root"), "").unwrap();
        assert!(is_over(&folder));
    }

    #[tokio::test]
    async fn roots_that_never_begin_hold_up_the_next_but_not_for_good() {
        let data = tempfile::tempdir().unwrap();
        let (folder, turns) = (RunFolder::in_service(data.path(), "run"), TURNS.available_permits());
        start_root(&folder);
        let taken = futures::future::join_all((0..turns).map(|_| Resumption::await_turn())).await;
        taken.into_iter().for_each(|turn| turn.end_once_begun(folder.clone()));
        assert!(tokio::task::unconstrained(Resumption::await_turn()).now_or_never().is_none());
        assert!(timeout(TURN_MAX * 60, TURNS.acquire_many(turns as u32)).await.is_ok());
    }
}
