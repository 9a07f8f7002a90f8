//! Spreads a test's seeds over threads.

use std::ops::Range;

/// Few, since several such tests run at once.
const THREADS: u64 = 4;

/// What `run` gives for each seed, in no particular order.
///
/// # Panics
/// If it does for any seed.
pub fn over_seeds<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let share = |thread| Vec::from_iter(seeds.clone().filter(|seed| seed % THREADS == thread).map(&run));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|thread| scope.spawn(move || share(thread))));
        threads.into_iter().flat_map(|thread| thread.join().expect("every seed passes")).collect()
    })
}
