//! A URL may not give the same twice, or answer twice at all. A `try` reads a download to its end before its `ok`, so a
//! reader that waits for that `ok` would have it fetched again once it outgrew the spool. It takes room beside the quota
//! instead, for as long as the disk has any.

use super::{StreamId, Streams};

impl Streams {
    /// Says that the stream comes from a URL.
    pub fn note_download(&mut self, id: StreamId) {
        self.streams[id].is_download = true;
    }

    pub fn is_download(&self, id: StreamId) -> bool {
        self.streams[id].is_download
    }

    /// What is unread of the stream no longer counts against the spool's quota.
    pub fn excuse(&mut self, id: StreamId) {
        if !self.excused.contains(&id) {
            self.excused.retain(|&other| self.streams.contains_key(other));
            self.excused.push(id);
        }
    }

    pub(super) fn excused_bytes(&self) -> u64 {
        self.excused.iter().filter_map(|&id| self.streams.get(id)).map(|stream| stream.usage.unread).sum()
    }
}
