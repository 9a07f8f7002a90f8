//! Tells whether a thread may spin without taking processor time that another could use.

use std::sync::Mutex;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(4);

/// It counts all that can run on the machine, the caller too, against only the cores or the quota that this process has.
/// Only Linux tells.
pub fn has_spare_core() -> bool {
    static CORES: std::sync::LazyLock<usize> =
        std::sync::LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    static LAST: Mutex<Option<(Instant, bool)>> = Mutex::new(None);
    let Ok(mut last) = LAST.lock() else { return false };
    last.take_if(|(at, _)| at.elapsed() >= LOOK_EVERY);
    let look = || std::fs::read_to_string("/proc/loadavg").is_ok_and(|load| leaves_a_core(&load, *CORES));
    last.get_or_insert_with(|| (Instant::now(), look())).1
}

fn leaves_a_core(load: &str, cores: usize) -> bool {
    let runnable = load.split([' ', '/']).nth(3).and_then(|count| count.parse().ok());
    // The caller runs, so a count of 0 is made up. The command that it waits for may be asleep.
    runnable.is_some_and(|count: usize| (1..cores).contains(&count))
}

#[test]
fn a_core_is_spare_only_if_fewer_threads_can_run_than_there_are_cores() {
    assert_eq!([1, 3, 4].map(|cores| leaves_a_core("9.10 0.20 0.30 3/900 4711\n", cores)), [false, false, true]);
    assert!(!leaves_a_core("0.00 0.00 0.00 0/0 0\n", 4) && !leaves_a_core("", 4));
}
