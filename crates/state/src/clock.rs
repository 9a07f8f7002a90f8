//! The time that is stored with files and runs.

use std::time::SystemTime;

/// Nanoseconds since 1970.
pub fn now_ns() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as i64)
}
