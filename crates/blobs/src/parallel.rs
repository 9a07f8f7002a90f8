//! Spreads a sequence of jobs over a few threads.

use parking_lot::{Condvar, Mutex};
use std::collections::HashMap;
use std::thread;

/// How many jobs the threads may get ahead of one that is held up, as on a busy machine.
const LEAD_MAX: usize = 32;

/// For work that takes only processor time.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(8)
}

/// Takes the jobs one at a time, does their `work` side by side, and gives the results to `finish` in order. The first
/// error ends it.
pub fn in_order<J, R: Send, E: Send>(
    threads: usize,
    jobs: impl Iterator<Item = Result<J, E>> + Send,
    work: impl Fn(J) -> Result<R, E> + Sync,
    finish: impl FnMut(R) -> Result<(), E> + Send,
) -> Result<(), E> {
    struct Results<R, F, E> {
        /// The number of the next to be finished.
        due: usize,
        early: HashMap<usize, Result<R, E>>,
        finish: F,
        error: Option<E>,
    }
    let threads = threads.min(jobs.size_hint().1.unwrap_or(threads));
    let (jobs, has_moved_on) = (Mutex::new(jobs.fuse().enumerate()), Condvar::new());
    let results = Mutex::new(Results { due: 0, early: HashMap::new(), finish, error: None });
    let next_job = || jobs.lock().next();
    let run = || {
        while let Some((number, job)) = next_job() {
            let (result, mut guard) = (job.and_then(&work), results.lock());
            let (has_failed, all) = (result.is_err(), &mut *guard);
            all.early.insert(number, result);
            while all.error.is_none()
                && let Some(result) = all.early.remove(&all.due)
            {
                (all.error, all.due) = (result.and_then(&mut all.finish).err(), all.due + 1);
                has_moved_on.notify_all();
            }
            has_moved_on.wait_while(&mut guard, |all| number >= all.due + LEAD_MAX && all.error.is_none());
            if has_failed || guard.error.is_some() {
                return;
            }
        }
    };
    thread::scope(|scope| {
        // With fewer threads it only takes longer.
        (1..threads).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, run));
        run();
    });
    results.into_inner().error.map_or(Ok(()), Err)
}
