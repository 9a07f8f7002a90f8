//! Who has lent a chunk to whom, and what becomes of it when one of them is gone.

use super::fetching::Fetch;
use super::{News, Party, Reference, Shelf};
use crate::checkpoints::Span;
use crate::wire::{ChunkName, Loan, Note};
use crate::{EngineId, Peer, Time};
use bytes::Bytes;

/// How long a holder whose place is wanted waits for a reader. One that is reading still gets its bytes the short way.
const HURRIED_PATIENCE: Time = Time::from_millis(100);

impl Shelf {
    /// Takes in bytes of this engine's own, unless it has them already.
    pub fn shelve(&mut self, name: ChunkName, span: Span, bytes: &Bytes, shared: bool) -> Reference {
        self.take_own(Loan { name, span, parcel: None, holder: self.me, shared, address: None }, bytes)
    }

    /// `None` if it has lent other files under that name. Those in the spool are packed anew for each reader.
    pub fn shelve_parcel(&mut self, name: ChunkName, files: Span, bytes: &Bytes, shared: bool) -> Option<Reference> {
        let loan = Loan { name, span: Span::of(bytes), parcel: Some(files), holder: self.me, shared, address: None };
        self.fits(&loan).then(|| self.take_own(loan, bytes))
    }

    fn take_own(&mut self, loan @ Loan { name, shared, .. }: Loan, bytes: &Bytes) -> Reference {
        if !self.entry(loan).is_here() {
            self.store(name, bytes.clone());
            self.deliver(name);
        }
        self.refer(name, shared)
    }

    pub(super) fn add_borrower(&mut self, name: ChunkName, to: Peer) {
        let entry = self.entries.get_mut(&name).expect("a void chunk is in no stream");
        self.lent += usize::from(entry.borrowers.is_empty());
        entry
            .borrowers
            .replace(to.id, |old| Some(Party { peer: to, loans: old.map_or(1, |it| it.loans + 1), taken: false }));
        self.active_at = self.now;
    }

    pub fn lend(&mut self, reference: &Reference, to: Peer) -> Loan {
        self.add_borrower(reference.name, to);
        let entry = &self.entries[&reference.name];
        Loan {
            name: reference.name,
            span: entry.span,
            parcel: entry.parcel,
            holder: entry.holder,
            shared: reference.shared,
            address: entry.address.clone(),
        }
    }

    /// Whether the loan agrees with what is known of its chunk.
    pub fn fits(&self, loan: &Loan) -> bool {
        self.entries.get(&loan.name).is_none_or(|entry| (entry.span, entry.parcel) == (loan.span, loan.parcel))
    }

    pub fn borrow(&mut self, from: Peer, loan: &Loan) -> Reference {
        let (me, is_claiming) = (self.me.id, self.cover.is_claiming(loan.name));
        let entry = self.entry(loan.clone());
        let is_own = entry.holder.id == me && (entry.is_here() || entry.may_be_in_cache());
        match &mut entry.lender {
            Some(lender) if lender.peer.id == from.id => (lender.loans, lender.taken) = (lender.loans + 1, false),
            // One lender is enough, and a second might be a borrower of ours.
            lender if lender.is_some() || is_claiming || is_own => {
                self.tell(from, Note::Release { name: loan.name, loans: 1 })
            }
            lender => (*lender, entry.holder) = (Some(Party { peer: from, loans: 1, taken: false }), loan.holder),
        }
        self.refer(loan.name, loan.shared)
    }

    pub(super) fn on_returned(&mut self, from: Peer, name: ChunkName, loans: u32, is_released: bool) {
        self.active_at = self.now;
        let Some(entry) = self.entries.get_mut(&name) else { return };
        let was_borrower = entry.borrowers.replace(from.id, |old| match old? {
            old if !is_released => Some(Party { taken: old.loans == loans, ..old }),
            old => (old.loans > loans).then(|| Party { loans: old.loans - loans, ..old }),
        });
        if !was_borrower {
            return;
        }
        entry.has_been_fetched |= loans > 0;
        if !entry.borrowers.contains(from.id) {
            self.detours.note_copy(from, name);
            self.lent -= usize::from(entry.borrowers.is_empty());
        }
        self.touch(name);
    }

    pub(super) fn on_lost(&mut self, from: Peer, name: ChunkName) {
        let entry = self.entries.get(&name).filter(|it| it.borrowers.contains(from.id));
        match entry.map(|entry| (entry.holder, entry.lender)) {
            None => self.tell(from, Note::Void(name)),
            Some((holder, lender)) => {
                self.tell(from, Note::Moved { name, holder });
                self.suggest_detour(from, name);
                lender.into_iter().for_each(|lender| self.tell(lender.peer, Note::Lost(name)));
            }
        }
    }

    pub(super) fn is_lender(&self, engine: EngineId, name: ChunkName) -> bool {
        self.entries.get(&name).and_then(|entry| entry.lender).is_some_and(|lender| lender.peer.id == engine)
    }

    pub(super) fn on_moved(&mut self, from: Peer, name: ChunkName, holder: Peer) {
        if self.is_lender(from.id, name) {
            self.set_holder(name, holder);
        }
    }

    pub(super) fn set_holder(&mut self, name: ChunkName, holder: Peer) {
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        if std::mem::replace(&mut entry.holder, holder) != holder {
            Vec::from_iter(entry.borrowers.peers())
                .into_iter()
                .for_each(|it| self.tell(it, Note::Moved { name, holder }));
            self.fetch_again(name);
        }
    }

    pub(super) fn on_void(&mut self, from: EngineId, name: ChunkName) {
        if self.is_lender(from, name) && !self.claim(name) {
            self.lose_lender(name);
        }
    }

    /// From now on the chunk is this engine's own, or nobody's.
    pub(super) fn lose_lender(&mut self, name: ChunkName) {
        self.drop_cover(name);
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        (entry.lender, entry.recalled) = (None, false);
        if !entry.is_here() {
            return self.remove(name);
        }
        self.news.extend(entry.is_referred_to().then_some(News::Taken));
        self.set_holder(name, self.me);
        self.touch(name);
    }

    pub(super) fn end_loans_with(&mut self, engine: EngineId) {
        let mut names = Vec::new();
        for (&name, entry) in &mut self.entries {
            let was_borrower = entry.borrowers.remove(engine);
            self.lent -= usize::from(was_borrower && entry.borrowers.is_empty());
            if was_borrower || entry.lender.is_some_and(|lender| lender.peer.id == engine) {
                names.push(name);
            }
        }
        for name in names {
            self.on_void(engine, name);
            self.touch(name);
        }
    }

    /// This engine has no more work. It stays only for what others have borrowed or asked for.
    pub fn close(&mut self, is_place_wanted: bool) {
        self.is_hurried = is_place_wanted;
        (self.is_closing, self.active_at) = (true, self.now);
        self.withdraw();
        self.entries.keys().for_each(|&name| self.touch(name));
    }

    pub(super) fn recall_due(&self) -> Option<Time> {
        let patience = if self.is_hurried { HURRIED_PATIENCE.min(self.patience) } else { self.patience };
        (self.is_closing && self.lent > 0).then(|| self.active_at + patience)
    }

    /// Asks every borrower to take its own copy, so that this engine can go. It `insists` if its place is wanted.
    pub fn recall(&mut self, insists: bool) {
        (self.active_at, self.is_hurried) = (self.now, false);
        let mut borrowers: Vec<Peer> = self.entries.values().flat_map(|it| it.borrowers.peers()).collect();
        borrowers.sort_unstable();
        borrowers.dedup();
        borrowers.into_iter().for_each(|borrower| self.tell(borrower, Note::Recall { insists }));
    }

    /// There is no room for these chunks until their readers move, which may take the holder's place. They are made again.
    fn give_up_recalled(&mut self, from: Peer) {
        let waiting = self.entries.iter().filter(|(_, entry)| entry.recalled && entry.fetch == Fetch::Queued);
        let lent = waiting.filter_map(|(&name, entry)| Some((name, entry.lender.filter(|it| it.peer.id == from.id)?)));
        for (name, lender) in lent.collect::<Vec<_>>() {
            self.tell(from, Note::Release { name, loans: lender.loans });
            self.lose_lender(name);
            self.news.push(News::Overflowed);
        }
    }

    pub(super) fn on_recall(&mut self, from: Peer, insists: bool) {
        if insists && !self.fetches.has_room && self.fetches.bytes == 0 {
            self.give_up_recalled(from);
        }
        let lent = self.entries.iter().filter(|(_, entry)| entry.lender.is_some_and(|it| it.peer.id == from.id));
        Vec::from_iter(lent.map(|(&name, _)| name)).into_iter().for_each(|name| self.bring_home(name));
    }

    /// Fetches the chunk, and then lets its lender go.
    pub fn bring_home(&mut self, name: ChunkName) {
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        let is_new = entry.lender.is_some() && !std::mem::replace(&mut entry.recalled, true);
        if is_new || entry.fetch == Fetch::No && !entry.is_here() {
            self.fetch_later(name);
            self.touch(name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    /// Otherwise it would name the old holder, and take the next engine that lent the chunk back for its lender.
    #[test]
    fn a_chunk_that_came_back_and_was_only_cached_is_lent_as_this_engines_own() {
        let [me, first, second] = [0, 1, 2].map(|id| Peer { id, address: ([127, 0, 0, 1], 1).into() });
        let mut shelf = Shelf::new(me, Limits::new(256 << 20, 1 << 30), Time::from_secs(15), Time::ZERO);
        let (name, bytes) = (ChunkName { engine: me.id, log: 1, offset: 0 }, Bytes::from("chunk"));
        let span = Span::of(&bytes);
        drop(shelf.borrow(first, &Loan { name, span, parcel: None, holder: first, shared: true, address: None }));
        shelf.store(name, bytes.clone());
        shelf.review(name);

        let own = shelf.shelve(name, span, &bytes, true);
        let loan = shelf.lend(&own, second);
        let _back = shelf.borrow(second, &loan);
        assert!(loan.holder == me && shelf.entries[&name].lender.is_none());
    }
}
