//! What a sender knows of how its consumer takes data. A stream that many read is passed on among them, and costs this
//! engine's link nothing more for each, so it doesn't count.

use super::{ReaderId, StreamId, Streams};
use crate::wire::Credit;

impl Streams {
    pub fn may_be_large(&self, id: StreamId) -> bool {
        let head = self.streams[id].head;
        !head.ended() || head.offset > self.limits.chunk_bytes_max
    }

    fn own_credit(&self, id: ReaderId) -> Option<Credit> {
        let reader = &self.readers[id];
        let channel = reader.sender.as_ref()?.channel.as_ref().filter(|_| !self.streams[reader.stream].shared)?;
        Some(channel.credit)
    }

    pub fn is_flowing(&self, id: ReaderId) -> bool {
        self.own_credit(id).is_some()
    }

    pub fn arrived_bytes(&self, id: ReaderId) -> u64 {
        self.own_credit(id).map_or(0, |credit| credit.received.offset)
    }

    pub fn has_more_to_send(&self, id: ReaderId) -> bool {
        let stream = &self.streams[self.readers[id].stream];
        let is_own = stream.inbound.is_none() && !stream.shared && !stream.is_block();
        is_own && self.own_credit(id).is_none_or(|credit| !credit.stopped && !credit.received.ended())
    }

    /// Whether only the link holds it back: there is data, and its consumer keeps none unread or has yet to start.
    pub fn is_hungry(&self, id: ReaderId) -> bool {
        let head = self.streams[self.readers[id].stream].head;
        let has_room = |it: Credit| it.limit.saturating_sub(it.received.offset) >= it.window / 4 * 3;
        self.has_more_to_send(id)
            && self.own_credit(id).is_none_or(|credit| has_room(credit) && credit.received.offset < head.offset)
    }
}
