//! Spreads hashing, compressing and waiting for the root over a few threads.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Each holds a blob, and has one on its way to or from the cache.
pub const THREADS_MAX: usize = 4;

/// The results in order. After an error no more work is begun.
pub fn map<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> io::Result<R> + Sync) -> io::Result<Vec<R>> {
    map_on(THREADS_MAX, items, work)
}

pub fn map_on<T: Sync, R: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> io::Result<R> + Sync,
) -> io::Result<Vec<R>> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&at| at < items.len());
        let done: io::Result<Vec<_>> = turns.map(|at| Ok((at, work(&items[at])?))).collect();
        done.inspect_err(|_| next.store(items.len(), Relaxed))
    };
    let mut results = std::thread::scope(|scope| {
        // A thread that the system refuses leaves more turns for this one.
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, take_turns).ok();
        let others: Vec<_> = (1..threads.min(items.len())).filter_map(spawn).collect();
        let mut results = take_turns()?;
        for other in others {
            results.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        io::Result::Ok(results)
    })?;
    results.sort_unstable_by_key(|(at, _)| *at);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
