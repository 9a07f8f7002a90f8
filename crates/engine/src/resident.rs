//! Watches the process's resident size, which is what `--memory` limits.
//!
//! The core's budget counts what is in use. The allocator also keeps what has been freed, and sockets and threads take
//! their share. So near the limit the allocator is made to give memory back, and the core is told what is left.
//! Far below the limit, a busy engine's allocator spends some memory to save page faults.

use offshoot_core::{Engine, Input, Time};
use offshoot_os::{Heap, ResidentSize, Thrift};
use std::sync::Once;
use std::time::Duration;

/// A reading takes a few microseconds.
const READ_INTERVAL: Duration = Duration::from_millis(2);
/// Giving memory back takes at most this share of the time.
const TRIM_TIME_PARTS: u32 = 5;
/// About as much as the program's code can come to.
const RELEASE_CODE_WITHIN_BYTES: u64 = 40 << 20;
/// Few engines may come this near, since all mappings of the program on a machine share one lock.
const SPARE_CODE_WITHIN_BYTES: u64 = 24 << 20;
const CODE_PIECE_PAGES: usize = 2;
/// An engine whose heap has grown this much is busy with data. What a lavish heap keeps needs a limit of this size.
const LAVISH_HEAP_BYTES_MIN: u64 = 2 << 20;
const LAVISH_MEMORY_BYTES_MIN: u64 = 192 << 20;
/// Clearing huge pages only pays in a longer run, and by then a storm has shown itself.
const LAVISH_AFTER: Duration = Duration::from_millis(100);
/// Unless its heap has already grown this much.
const LAVISH_AT_ONCE_HEAP_BYTES: u64 = 8 << 20;
/// With more hand-offs waiting for engines, speed gains nothing, and the engine is meant to stay small.
const LAVISH_BACKLOG_MAX: u64 = 8;

pub struct Resident {
    heap: Heap,
    thrift: Thrift,
    size: ResidentSize,
    memory_bytes: u64,
    read_at: Time,
    busy_since: Option<Time>,
    has_released_code: Once,
    has_spared_code: Once,
    /// While the allocator is frugal: the lowest size since it last gave memory back, and when it may again.
    frugal: Option<(u64, Time)>,
}

impl Resident {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            heap: Heap::default(),
            thrift: Thrift::Usual,
            size: ResidentSize::new(),
            memory_bytes,
            read_at: Time::ZERO,
            busy_since: None,
            has_released_code: Once::new(),
            has_spared_code: Once::new(),
            frugal: None,
        }
    }

    /// What the core should hear now, if anything.
    pub fn look(&mut self, now: Time, core: &Engine) -> Option<Input> {
        if now < self.read_at + READ_INTERVAL {
            return None;
        }
        self.read_at = now;
        let mut bytes = self.size.bytes()?;
        let is_near = bytes > self.memory_bytes / 8 * if self.frugal.is_some() { 4 } else { 5 };
        self.choose_thrift(now, is_near, core.backlog());
        self.shrink_code(self.memory_bytes.saturating_sub(bytes));
        if is_near != self.frugal.is_some() {
            self.frugal = is_near.then_some((0, now));
        } else if !is_near {
            return None;
        }
        if let Some((lowest, trim_at)) = &mut self.frugal {
            let is_long_ago = now >= *trim_at + Duration::from_secs(1);
            if now >= *trim_at && (bytes > *lowest + self.memory_bytes / 32 || is_long_ago) {
                self.heap.trim();
                (bytes, *trim_at) = (self.size.bytes()?, now + (offshoot_os::now() - now) * TRIM_TIME_PARTS);
                *lowest = bytes;
            }
            *lowest = bytes.min(*lowest);
        }
        Some(Input::Resident { bytes: if is_near { bytes } else { 0 } })
    }

    fn shrink_code(&self, room_bytes: u64) {
        if room_bytes < SPARE_CODE_WITHIN_BYTES && self.has_released_code.is_completed() {
            self.has_spared_code.call_once(|| offshoot_os::map_code_sparingly(CODE_PIECE_PAGES));
        } else if room_bytes < RELEASE_CODE_WITHIN_BYTES {
            self.has_released_code.call_once(offshoot_os::release_code_pages);
        }
    }

    fn choose_thrift(&mut self, now: Time, is_near: bool, backlog: u64) {
        let is_busy = self.memory_bytes >= LAVISH_MEMORY_BYTES_MIN && self.heap.bytes() >= LAVISH_HEAP_BYTES_MIN;
        // Huge pages stay once they are made, so any backlog may be the start of a storm.
        let backlog_max = if self.thrift == Thrift::Lavish { LAVISH_BACKLOG_MAX } else { 0 };
        self.busy_since = (is_busy && backlog <= backlog_max).then(|| self.busy_since.unwrap_or(now));
        let patience = if self.heap.bytes() < LAVISH_AT_ONCE_HEAP_BYTES { LAVISH_AFTER } else { Duration::ZERO };
        let thrift = match () {
            () if is_near => Thrift::Frugal,
            () if self.busy_since.is_some_and(|since| now >= since + patience) => Thrift::Lavish,
            () => Thrift::Usual,
        };
        if std::mem::replace(&mut self.thrift, thrift) != thrift {
            self.heap.set_thrift(thrift);
        }
        self.heap.follow_growth();
    }
}
