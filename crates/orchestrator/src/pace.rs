//! Keeps a machine from starting more processes than it has processor time for.
//!
//! It may start as many as would bring it to so many busy threads for each core. When half of those have started, it times a
//! little work to see how many there are now. That counts whatever shares its cores, and any cgroup's limit.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

/// Busy threads for each core. Each still gets 40 ms a second, which is ample for its leases.
pub const THREADS_FOR_ENGINES: f64 = 24.0;
/// Fewer, so that on a machine with both, the runs that have begun go before those that haven't.
pub const THREADS_FOR_ROOTS: f64 = 12.0;
/// Longer than a system lets a thread that has just woken go first.
const WORK: Duration = Duration::from_millis(8);
/// For what has just been started to get busy.
const PAUSE: Duration = Duration::from_millis(50);
/// A machine that has no time to spare still starts one for each core in this, since what it runs may be waiting for that one.
/// It is longer by the square of the overload.
const TRICKLE_TIME: Duration = Duration::from_secs(8);

/// Starts, counted from some beginning.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    pub used: u64,
    pub limit: Option<u64>,
}

impl Allowance {
    pub fn is_spent(&self) -> bool {
        self.limit.is_some_and(|limit| limit <= self.used)
    }
}

struct Budget {
    cores: f64,
    threads_max: f64,
    left: u64,
    /// It measures again once no more than this is left.
    low: u64,
    /// Towards the next start of a trickle.
    owed: f64,
}

impl Budget {
    fn new(cores: usize, threads_max: f64) -> Self {
        let mut budget = Self { cores: cores as f64, threads_max, left: 0, low: 0, owed: 0.0 };
        budget.renew(1.0, Duration::ZERO);
        budget
    }

    /// Work took `slowdown` times its processor time, and the last renewal was `elapsed` ago.
    fn renew(&mut self, slowdown: f64, elapsed: Duration) {
        let spare = (self.cores * (self.threads_max - slowdown)) as u64;
        let rate = self.cores / TRICKLE_TIME.as_secs_f64() / (slowdown / self.threads_max).powi(2);
        self.owed = if spare > 0 { 0.0 } else { self.owed + rate * elapsed.as_secs_f64() };
        (self.left, self.low) = (spare.max(self.owed as u64), spare / 2);
        self.owed = self.owed.fract();
    }
}

pub struct Pace {
    budget: Arc<Mutex<Budget>>,
    taken: Arc<Notify>,
    renewals: watch::Receiver<()>,
    _measuring: JoinSet<()>,
}

impl Pace {
    /// It needs a runtime.
    pub fn new(threads_max: f64) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (budget, taken) = (Arc::new(Mutex::new(Budget::new(cores, threads_max))), Arc::<Notify>::default());
        let ((renewed, renewals), mut measuring) = (watch::channel(()), JoinSet::new());
        measuring.spawn(keep_renewing(budget.clone(), taken.clone(), renewed));
        Self { budget, taken, renewals, _measuring: measuring }
    }

    pub fn left(&self) -> u64 {
        self.budget.lock().unwrap().left
    }

    pub fn take(&self, starts: u64) {
        let mut budget = self.budget.lock().unwrap();
        budget.left = budget.left.saturating_sub(starts);
        self.taken.notify_one();
    }

    /// It changes whenever there may be more left.
    pub fn renewals(&self) -> watch::Receiver<()> {
        self.renewals.clone()
    }
}

async fn keep_renewing(budget: Arc<Mutex<Budget>>, taken: Arc<Notify>, renewed: watch::Sender<()>) {
    let is_low = || budget.lock().is_ok_and(|budget| budget.left <= budget.low);
    loop {
        while !is_low() {
            taken.notified().await;
        }
        let began = Instant::now();
        tokio::time::sleep(PAUSE).await;
        let slowdown = tokio::task::spawn_blocking(slowdown).await.unwrap_or(1.0);
        budget.lock().unwrap().renew(slowdown, began.elapsed());
        renewed.send_replace(());
    }
}

fn slowdown() -> f64 {
    let (began, Some(used)) = (Instant::now(), offshoot_os::thread_time()) else { return 1.0 };
    while offshoot_os::thread_time().is_some_and(|now| now < used + WORK) {}
    began.elapsed().div_duration_f64(WORK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_fill_the_cores_up_to_the_limit_and_then_only_trickle() {
        let starts_in_a_minute = |slowdown| {
            let mut budget = Budget::new(2, 24.0);
            (0..60).map(|_| (budget.renew(slowdown, Duration::from_secs(1)), budget.left).1).sum::<u64>()
        };
        assert_eq!([4.0, 23.0, 24.0, 48.0].map(starts_in_a_minute), [60 * 40, 60 * 2, 15, 3]);
    }
}
