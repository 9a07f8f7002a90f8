//! Lets a reader go round a holder that sends it nothing, to an engine that has fetched the same shared chunks.
//!
//! A lender knows who those are, since a borrower releases a chunk once it has its own copy. The copy is only a cache, so
//! the holder stays responsible, and a reader that finds nothing there goes back to it.

use super::Shelf;
use crate::wire::{Asking, ChunkName, Note};
use crate::{EngineId, Peer, Time};
use offshoot_fleet::Counted;
use std::collections::BTreeMap;

/// How many logs are remembered for each borrower. The oldest are the least likely to be still there.
const LOGS_A_BORROWER_MAX: usize = 64;
const DETOUR_TIME: Time = Time::from_secs(10);

/// How many borrowers one search for a copy looks at.
const CANDIDATES_MAX: usize = 64;

type Offsets = BTreeMap<(u64, EngineId), u64>;

fn reach(logs: &Offsets, name: ChunkName) -> bool {
    logs.get(&(name.log, name.engine)).is_some_and(|&it| it >= name.offset)
}

#[derive(Debug, Default)]
pub(super) struct Detours {
    /// For each borrower and log, the highest offset that it has released.
    copies: Counted<BTreeMap<EngineId, (Peer, Offsets)>>,
    /// Whom to ask in a holder's place, and until when.
    taken: BTreeMap<EngineId, (Peer, Time)>,
}

impl Detours {
    pub fn note_copy(&mut self, borrower: Peer, name: ChunkName) {
        let (_, logs) = self.copies.entry(borrower.id).or_insert((borrower, Offsets::new()));
        logs.entry((name.log, name.engine)).and_modify(|it| *it = name.offset.max(*it)).or_insert(name.offset);
        if logs.len() > LOGS_A_BORROWER_MAX {
            logs.pop_first();
        }
    }

    /// The borrowers that may have a copy, the latest engines first.
    pub fn may_have(&self, name: ChunkName) -> impl Iterator<Item = Peer> {
        self.copies.values().rev().filter(move |(_, logs)| reach(logs, name)).map(|&(borrower, _)| borrower)
    }

    pub fn round(&self, holder: EngineId, now: Time) -> Option<Peer> {
        self.taken.get(&holder).filter(|(_, until)| now < *until).map(|&(to, _)| to)
    }

    /// The engine is not to be asked in another's place any more.
    pub fn avoid(&mut self, engine: EngineId) {
        self.taken.retain(|_, (to, _)| to.id != engine);
    }

    pub fn forget(&mut self, engine: EngineId) {
        self.copies.remove(&engine);
        self.taken.remove(&engine);
        self.avoid(engine);
    }
}

impl Shelf {
    /// Tells a borrower who else may have the chunk. Borrowers are spread over those, and each gets another in turn.
    pub(super) fn suggest_detour(&mut self, to: Peer, name: ChunkName) {
        let copies = &self.detours.copies;
        let Some((first, last)) = copies.keys().next().zip(copies.keys().next_back()) else { return };
        let start = first + to.id.wrapping_add(self.now.as_secs()) % (last - first).saturating_add(1);
        let mut others = copies.range(start..).chain(copies.range(..start)).take(CANDIDATES_MAX);
        let found = others.find(|(other, (_, logs))| **other != to.id && reach(logs, name));
        if let Some((_, &(other, _))) = found {
            self.tell(to, Note::Detour { name, to: other });
        }
    }

    pub(super) fn on_detour(&mut self, from: Peer, name: ChunkName, to: Peer) {
        let Some(holder) = self.entries.get(&name).filter(|entry| entry.shared).map(|entry| entry.holder.id) else {
            return;
        };
        if self.is_lender(from.id, name) && self.is_asked(holder, name) && ![self.me.id, holder].contains(&to.id) {
            self.detours.taken.insert(holder, (to, self.now + DETOUR_TIME));
            self.ask(name, Some(to), Asking::IfThere);
        }
    }
}
