//! The last pieces of an attempt's log that roots have confirmed. A root's successor may lack them.

use crate::{LogPlace, LogTail, LoggedPiece};
use bytes::Bytes;

#[derive(Default)]
pub(super) struct RecentLog {
    tail: LogTail,
    bytes: u64,
}

fn cost(text: &[u8]) -> u64 {
    (text.len() + 2 * size_of::<LoggedPiece>()) as u64
}

impl RecentLog {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, step: usize, text: &[u8], place: Option<LogPlace>, bytes_max: u64) {
        while self.bytes + cost(text) > bytes_max {
            let Some(oldest) = self.tail.pieces.pop_front() else {
                (self.tail.dropped, self.tail.dropped_step) = (place, step);
                return;
            };
            self.bytes -= cost(&oldest.text);
            (self.tail.dropped, self.tail.dropped_step) = (oldest.place, oldest.step);
        }
        self.bytes += cost(text);
        // A short piece would keep the whole buffer that it was read into.
        self.tail.pieces.push_back(LoggedPiece { step, text: Bytes::copy_from_slice(text), place });
    }

    /// `None` if no root has written any of it.
    pub fn tail(&self) -> Option<Box<LogTail>> {
        let last = self.tail.pieces.back().map_or(self.tail.dropped, |piece| piece.place);
        last.map(|_| self.tail.clone().into())
    }
}
