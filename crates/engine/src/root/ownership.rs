//! Stops a root whose run may be another's by now. Only a run with its state in object storage can be taken over.

use crate::driver::Driver;
use offshoot_core::{Leases, Outcome, Status};
use offshoot_run::take_overs::Bulletin;
use offshoot_s3::limits::{has_met_outage, take_outage};
use offshoot_storage::{Ownership, Store};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::runtime::Handle;

/// No store could be relied on to answer within less.
const LEASE_MIN: Duration = Duration::from_secs(1);
/// How long a root that has failed anyway asks whether it was replaced.
const LAST_PATIENCE: Duration = Duration::from_secs(1);
const RETURN_LOOK_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    Replaced,
    Doubled,
    OutOfTouch,
}

impl Loss {
    pub fn outcome(self) -> Outcome {
        let message = match self {
            Self::Replaced => "another root has taken over the run, and carries it on",
            Self::Doubled => "another root, with a copy of the state folder, is writing this run's outputs",
            Self::OutOfTouch => {
                "the run's state couldn't be reached for a whole --lease, so this root stopped: another \
                may have been given the run"
            }
        };
        Outcome::new(Status::Failed, message)
    }
}

#[derive(Clone)]
pub struct Watch {
    store: Arc<Store>,
    driver: Driver,
    lease: Duration,
    loss: Arc<OnceLock<Loss>>,
}

impl Watch {
    pub fn new(store: Arc<Store>, driver: Driver, lease: Duration) -> Self {
        Self { store, driver, lease: lease.max(LEASE_MIN), loss: Arc::default() }
    }

    /// Returns when the core has ended. It makes sure four times in a lease, and the rest of one is for the answer. The
    /// store is asked only if the `bulletin` doesn't vouch for the run, and on a thread of the core's `runtime`.
    ///
    /// A successor waits for one lease, so no engine is granted more than that from when this was last sure. It must
    /// therefore never wait for the core.
    pub async fn keep(self, runtime: Handle, leases: Leases, state: String, bulletin: Option<PathBuf>) {
        // Nothing says how long ago this root took the run, so the first answer is the store's.
        let (mut sure_at, mut has_asked, period) = (offshoot_os::now(), false, self.lease / 4);
        loop {
            let renewals = leases.hold_run_until(offshoot_os::now(), sure_at.saturating_add(self.lease));
            self.driver.renewer().renew(|_, _| renewals);
            tokio::time::sleep((sure_at + period).saturating_sub(offshoot_os::now())).await;
            if self.driver.has_ended() {
                return;
            }
            let (bulletin, now) =
                (bulletin.as_deref().filter(|_| has_asked).and_then(Bulletin::read), offshoot_os::now());
            if let Some(time) = bulletin.and_then(|it| it.vouches(&state, sure_at, now)) {
                sure_at = time;
                continue;
            }
            let watch = self.clone();
            if !runtime.spawn_blocking(move || watch.confirm()).await.unwrap_or(false) {
                return;
            }
            (sure_at, has_asked) = (now, true);
        }
    }

    /// Whether the run is still this root's. If not, its core is stopped where it stands, and starts nothing more.
    pub fn confirm(&self) -> bool {
        let loss = match self.store.ownership(self.lease * 3 / 4) {
            Ownership::Ours => return true,
            Ownership::Replaced => Loss::Replaced,
            Ownership::Doubled => Loss::Doubled,
            Ownership::Unknown => Loss::OutOfTouch,
        };
        self.loss.get_or_init(|| loss);
        self.driver.abandon(None);
        false
    }

    /// `own` is how the core ended, if it did so by itself. A root that was replaced may fail in any way before it
    /// finds that out, as when its successor has published a file that it had staged.
    pub fn loss(&self, own: Option<Status>, may_return: bool) -> Option<Loss> {
        match own {
            None => self.loss.get().copied(),
            Some(Status::Succeeded | Status::Cancelled) => None,
            Some(_) => match self.store.ownership(LAST_PATIENCE) {
                Ownership::Replaced => Some(Loss::Replaced),
                Ownership::Doubled => Some(Loss::Doubled),
                // With a long lease, a request gives up first.
                Ownership::Unknown if may_return && has_met_outage() => Some(Loss::OutOfTouch),
                Ownership::Ours | Ownership::Unknown => None,
            },
        }
    }

    /// For a root that has stopped, since it was out of touch. It waits for as long as the store's trouble may pass, or until
    /// `gives_up`. Gives the loss that stands, or none if the run is still this root's.
    pub fn await_store(&self, state: &Path, gives_up: impl Fn() -> bool) -> Option<Loss> {
        crate::warn("the run's state is out of reach, so the run has stopped. It carries on when the store is back");
        while !gives_up() {
            take_outage();
            match offshoot_storage::has_record(state).map(|_| self.store.ownership(self.lease)) {
                Ok(Ownership::Ours) => return None,
                Ok(Ownership::Replaced | Ownership::Doubled) => return Some(Loss::Replaced),
                Err(_) if !take_outage() => break,
                _ => std::thread::sleep(RETURN_LOOK_PERIOD),
            }
        }
        Some(Loss::OutOfTouch)
    }
}
