//! Lets a reader go round a holder that sends it nothing, to an engine that has fetched the same shared chunks.
//!
//! A lender knows who those are, since a borrower releases a chunk once it has its own copy. The copy is only a cache, so
//! the holder stays responsible, and a reader that finds nothing there goes back to it.

use super::Shelf;
use crate::wire::{ChunkName, Note};
use crate::{EngineId, Peer, Time};
use std::collections::BTreeMap;

/// How many logs are remembered for each borrower. The oldest are the least likely to be still there.
const LOGS_A_BORROWER_MAX: usize = 64;
const DETOUR_TIME: Time = Time::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Detours {
    /// For each borrower and log, the highest offset that it has released.
    copies: BTreeMap<Peer, BTreeMap<(u64, EngineId), u64>>,
    /// Whom to ask in a holder's place, and until when.
    taken: BTreeMap<EngineId, (Peer, Time)>,
}

impl Detours {
    pub fn note_copy(&mut self, borrower: Peer, name: ChunkName) {
        let logs = self.copies.entry(borrower).or_default();
        logs.entry((name.log, name.engine)).and_modify(|it| *it = name.offset.max(*it)).or_insert(name.offset);
        if logs.len() > LOGS_A_BORROWER_MAX {
            logs.pop_first();
        }
    }

    pub fn round(&self, holder: EngineId, now: Time) -> Option<Peer> {
        self.taken.get(&holder).filter(|(_, until)| now < *until).map(|&(to, _)| to)
    }

    /// The engine is not to be asked in another's place any more.
    pub fn avoid(&mut self, engine: EngineId) {
        self.taken.retain(|_, (to, _)| to.id != engine);
    }

    pub fn forget(&mut self, engine: EngineId) {
        self.copies.retain(|borrower, _| borrower.id != engine);
        self.taken.remove(&engine);
        self.avoid(engine);
    }
}

impl Shelf {
    /// Tells a borrower who else may have the chunk. Borrowers are spread over those, and each gets another in turn.
    pub(super) fn suggest_detour(&mut self, to: Peer, name: ChunkName) {
        let has_copy =
            |logs: &BTreeMap<_, u64>| logs.get(&(name.log, name.engine)).is_some_and(|&it| it >= name.offset);
        let others = self.detours.copies.iter().filter(|(other, logs)| other.id != to.id && has_copy(logs));
        let others: Vec<Peer> = others.map(|(&other, _)| other).collect();
        if let Some(turn) = to.id.wrapping_add(self.now.as_secs()).checked_rem(others.len() as u64) {
            self.tell(to, Note::Detour { name, to: others[turn as usize] });
        }
    }

    pub(super) fn on_detour(&mut self, from: Peer, name: ChunkName, to: Peer) {
        let Some(holder) = self.entries.get(&name).filter(|entry| entry.shared).map(|entry| entry.holder.id) else {
            return;
        };
        if self.is_lender(from.id, name) && self.is_asked(holder, name) && ![self.me.id, holder].contains(&to.id) {
            self.detours.taken.insert(holder, (to, self.now + DETOUR_TIME));
            self.ask(name, Some(to), false);
        }
    }
}
