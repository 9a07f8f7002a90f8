//! A share of the root's memory, from which requests take their large buffers.

use parking_lot::{Condvar, Mutex};
use std::sync::Arc;

#[derive(Default)]
pub struct Allowance {
    bytes_max: u64,
    taken_bytes: Mutex<u64>,
    has_room: Condvar,
}

pub struct Share(Arc<Allowance>, u64);

impl Allowance {
    pub fn new(bytes_max: u64) -> Arc<Self> {
        Arc::new(Self { bytes_max, ..Self::default() })
    }

    pub fn try_take(self: &Arc<Self>, bytes: u64) -> Option<Share> {
        let mut taken = Some(self.taken_bytes.lock()).filter(|taken| **taken + bytes <= self.bytes_max)?;
        *taken += bytes;
        Some(Share(self.clone(), bytes))
    }

    /// One that is larger than all of it waits until it is the only one.
    pub fn take(self: &Arc<Self>, bytes: u64) -> Share {
        let mut taken = self.taken_bytes.lock();
        self.has_room.wait_while(&mut taken, |taken| *taken > 0 && *taken + bytes > self.bytes_max);
        *taken += bytes;
        Share(self.clone(), bytes)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        *self.0.taken_bytes.lock() -= self.1;
        self.0.has_room.notify_all();
    }
}
