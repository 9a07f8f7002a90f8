//! Serving a stream takes a look at each of its readers. One that has a *crowd* of them is served only once enough has
//! happened to pay for that, or enough time has passed. So the work for each event doesn't grow with their number.

use super::{Event, StreamId, Streams};
use crate::Time;
use crate::deadlines::Deadlines;
use std::collections::BTreeMap;

/// Each thing that happens to a stream pays for looking at this many readers, so it takes more to make a crowd.
const READERS_AN_EVENT: u64 = 32;
/// So much of its data pays for one.
const BYTES_A_READER: u64 = 256;
/// Many times as long as the look at a reader takes.
const PAUSE_A_READER: Time = Time::from_micros(10);

#[derive(Debug)]
struct Pause {
    unpaid_readers: u64,
    has_news: bool,
}

/// The streams with crowds that were served lately.
#[derive(Debug, Default)]
pub(super) struct Crowds {
    pauses: BTreeMap<StreamId, Pause>,
    ends: Deadlines<StreamId>,
}

impl Crowds {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.ends.earliest()
    }

    pub fn note_served(&mut self, id: StreamId, readers: usize, now: Time) {
        if readers as u64 > READERS_AN_EVENT {
            self.pauses.insert(id, Pause { unpaid_readers: readers as u64, has_news: false });
            self.ends.insert(id, now + PAUSE_A_READER * readers as u32);
        }
    }

    pub fn note_produced(&mut self, id: StreamId, bytes: u64) {
        self.pay(id, bytes / BYTES_A_READER);
    }

    /// Says whether the stream may be served.
    fn pay(&mut self, id: StreamId, readers: u64) -> bool {
        let Some(pause) = self.pauses.get_mut(&id) else { return true };
        *pause = Pause { unpaid_readers: pause.unpaid_readers.saturating_sub(readers), has_news: true };
        pause.unpaid_readers == 0
    }
}

impl Streams {
    /// Has the stream looked at soon.
    pub(super) fn touch(&mut self, id: StreamId) {
        let stream = self.streams.get_mut(id);
        if let Some(stream) = stream.filter(|stream| !stream.queued && self.crowds.pay(id, READERS_AN_EVENT)) {
            stream.queued = true;
            self.events.push_back(Event::Due(id));
        }
    }

    pub(super) fn serve_crowds(&mut self) {
        while let Some(id) = self.crowds.ends.pop_due(self.now) {
            if self.crowds.pauses.remove(&id).is_some_and(|pause| pause.has_news) {
                self.touch(id);
            }
        }
    }
}
