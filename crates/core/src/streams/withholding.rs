//! What a `repeatable` command gives again reaches its readers a stretch at a time, each once it has been compared with
//! what the finished attempt gave.

use super::stream::Stream;
use super::{StreamId, Streams};
use crate::checkpoints::Pos;
use std::collections::VecDeque;

#[derive(Debug)]
pub(super) struct Withheld {
    /// Readers may have all before this offset.
    pub agreed: u64,
    /// The ends of the finished attempt's later stretches, in order. The last is that of all its data.
    pub ends: VecDeque<Pos>,
    /// Whether the next stretch has come, and is another. That counts only once the attempt succeeds or has no more room.
    pub differs: bool,
}

impl Stream {
    /// The offset that no reader may pass yet.
    pub(super) fn withheld_from(&self) -> u64 {
        self.withheld.as_ref().map_or(u64::MAX, |withheld| withheld.agreed)
    }
}

impl Streams {
    pub fn withhold(&mut self, id: StreamId, ends: VecDeque<Pos>) {
        let stream = &mut self.streams[id];
        stream.withheld = (!stream.head.ended()).then(|| Box::new(Withheld { agreed: 0, ends, differs: false }));
    }

    pub fn is_known_to_differ(&self, id: StreamId) -> bool {
        self.streams[id].withheld.as_ref().is_some_and(|withheld| withheld.differs)
    }

    /// Call it while what has just been produced is still in memory.
    pub(super) fn compare_stretches(&mut self, id: StreamId) {
        let Some(mut withheld) = self.streams[id].withheld.take() else { return };
        let head = self.streams[id].head.offset;
        while let Some(end) = withheld.ends.pop_front_if(|end| end.offset <= head && !withheld.differs) {
            withheld.differs = self.pos_at(id, end.offset).map(Pos::bare) != Some(end);
            withheld.agreed = if withheld.differs { withheld.agreed } else { end.offset };
        }
        withheld.differs |= withheld.ends.is_empty() && head > withheld.agreed;
        self.streams[id].withheld = Some(withheld);
    }

    /// Whether every reader waits for the next stretch, so that the spool must hold all of that.
    pub(super) fn awaits_stretch(&self, id: StreamId) -> bool {
        self.streams[id].withheld.as_ref().is_some_and(|withheld| self.pin(id) >= withheld.agreed)
    }
}
