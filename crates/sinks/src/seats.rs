//! Only so many sinks keep their files open while they wait for input. The others open them for each piece.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// There is a seat for each this many of the descriptors that the process may have. A tree holds two.
const DESCRIPTOR_SHARE: u64 = 8;

static FREE: LazyLock<AtomicU64> = LazyLock::new(|| (offshoot_os::open_file_limit() / DESCRIPTOR_SHARE).into());

pub struct Seat(());

impl Seat {
    pub fn try_take() -> Option<Self> {
        FREE.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(1)).ok().map(|_| Self(()))
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        FREE.fetch_add(1, Relaxed);
    }
}
