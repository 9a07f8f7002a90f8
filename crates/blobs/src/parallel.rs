//! Spreads a sequence of jobs over a few threads.

use parking_lot::{Condvar, Mutex};
use std::thread;

/// For work that takes only processor time.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(8)
}

/// Takes the jobs one at a time, does their `work` side by side, and gives the results to `finish` in order. The first
/// error ends it.
pub fn in_order<J, R, E: Send>(
    threads: usize,
    jobs: impl Iterator<Item = Result<J, E>> + Send,
    work: impl Fn(J) -> Result<R, E> + Sync,
    finish: impl FnMut(R) -> Result<(), E> + Send,
) -> Result<(), E> {
    struct Turn<F, E> {
        number: usize,
        finish: F,
        error: Option<E>,
    }
    let threads = threads.min(jobs.size_hint().1.unwrap_or(threads));
    let (jobs, has_passed) = (Mutex::new(jobs.fuse().enumerate()), Condvar::new());
    let turn = Mutex::new(Turn { number: 0, finish, error: None });
    let next_job = || jobs.lock().next();
    let run = || {
        while let Some((number, job)) = next_job() {
            let (result, mut turn) = (job.and_then(&work), turn.lock());
            has_passed.wait_while(&mut turn, |turn| turn.number < number && turn.error.is_none());
            if turn.error.is_none() {
                turn.error = result.and_then(&mut turn.finish).err();
            }
            turn.number += 1;
            has_passed.notify_all();
            if turn.error.is_some() {
                return;
            }
        }
    };
    thread::scope(|scope| {
        // With fewer threads it only takes longer.
        (1..threads).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, run));
        run();
    });
    turn.into_inner().error.map_or(Ok(()), Err)
}
