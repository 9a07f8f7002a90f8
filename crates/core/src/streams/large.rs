//! A value is never cut, so one that is larger than its window would pass any credit. Its producer announces it, and
//! the consumer admits such values in turn, as its memory allows.

use super::{StreamId, Streams};
use crate::Time;
use std::collections::VecDeque;

/// After this long, a value that was admitted and hasn't come holds no other back. Its producer may have to make it
/// again, and need one of those first.
const ADMITTED_PATIENCE: Time = Time::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub(super) struct LargeValue {
    pub channel: u64,
    /// The offset after it.
    pub end: u64,
    pub bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct LargeValues {
    announced: VecDeque<LargeValue>,
    /// Each with when it is no longer expected.
    admitted: VecDeque<(LargeValue, Time)>,
}

impl LargeValues {
    /// It replaces one that began at the same place, whose piece has grown since.
    pub fn announce(&mut self, value: LargeValue) {
        self.admitted.retain(|(old, _)| old.channel != value.channel || old.end <= value.end - value.bytes);
        self.announced.push_back(value);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.admitted.front().filter(|_| !self.announced.is_empty()).map(|&(_, until)| until)
    }
}

impl Streams {
    /// The most that a piece may have without being announced.
    pub(super) fn unannounced_bytes_max(&self, window: u64) -> u64 {
        window.max(self.limits.chunk_bytes_max / 4)
    }

    /// Its stream, unless it has come or is no longer wanted.
    fn awaiting(&self, value: &LargeValue) -> Option<StreamId> {
        let is_awaited = |&id: &StreamId| self.streams[id].head.offset < value.end && !self.wants_only_the_end(id);
        self.channels.get(&value.channel).copied().filter(is_awaited)
    }

    /// Call it once the spool has been given all that it can take.
    pub(super) fn admit_large_values(&mut self) {
        let mut admitted = std::mem::take(&mut self.large.admitted);
        admitted.retain(|(value, until)| self.now < *until && self.awaiting(value).is_some());
        let (memory, buffer) = (self.usage.memory, self.limits.buffer_bytes);
        while let Some(&value) = self.large.announced.front() {
            if let Some(id) = self.awaiting(&value) {
                let coming = admitted.iter().fold(value.bytes, |sum, (it, _)| sum.saturating_add(it.bytes));
                // On its way in, a value is in memory more than once.
                let fits = coming <= buffer / 4 && memory + coming <= buffer;
                let may_come_alone = admitted.is_empty() && (memory < buffer || self.spool.is_idle());
                if !fits && !may_come_alone {
                    break;
                }
                admitted.push_back((value, self.now + ADMITTED_PATIENCE));
                self.admit(id, value.end);
            }
            self.large.announced.pop_front();
        }
        self.large.admitted = admitted;
    }
}
