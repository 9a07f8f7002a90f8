//! A parent has the chunks of each child kept a second time by another, the child's *partner*, when losses make that pay.
//!
//! - **A chunk is void only once every child that may have a copy has said that it has none.** So a copy keeps its name and its
//!   attempt, and no reader goes back. A reader that has cached a shared chunk serves too, and that costs nothing.
//! - **A copy is only a cache until it is claimed.** It is evicted first, waits for every other fetch, and keeps no engine.
//! - **Copies never cost more than losses are expected to.** Each lender earns *credit* for the work that its loss would undo,
//!   and its chunks are copied, all or none, when that covers them.

use super::fetching::Fetch;
use super::{Entry, Party, Reference, Shelf};
use crate::wire::{Asking, ChunkName, Loan, Note};
use crate::{EngineId, Peer, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Copying this much is taken to cost an engine one second.
const BYTES_A_SECOND: f64 = 100e6;
const REVIEW_INTERVAL_MIN: Time = Time::from_millis(20);
/// A review looks at every chunk, and must take a small part of the engine's time.
const REVIEW_INTERVAL_A_CHUNK: Time = Time::from_micros(20);
/// How many readers of a shared chunk are asked for it.
const CLAIMED_READERS_MAX: usize = 8;

/// The work that would be done again if some chunks were lost.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stake {
    /// All of it, whichever lender is lost.
    pub joint: Time,
    /// Only the lost lender's share.
    pub several: Time,
}

#[derive(Debug)]
struct Child {
    peer: Peer,
    partner: Option<EngineId>,
    /// In seconds of an engine, if it had lent anything costly at the last review.
    credit: Option<f64>,
}

/// A parent's side.
#[derive(Debug, Default)]
pub(super) struct Cover {
    /// How long an engine lasts on average, once any is expected to be lost.
    life: Option<Time>,
    children: BTreeMap<EngineId, Child>,
    /// Who has been told to keep each chunk.
    keepers: BTreeMap<ChunkName, Peer>,
    /// For chunks whose lender is gone or silent, those who have yet to say whether they have a copy.
    claims: BTreeMap<ChunkName, BTreeSet<EngineId>>,
    review_at: Option<Time>,
    reviewed_at: Time,
    /// When chunks or children last came or went.
    stirred_at: Time,
}

/// A partner's side.
#[derive(Debug, Default)]
pub(super) struct Keeping {
    names: BTreeSet<ChunkName>,
    waiting: VecDeque<ChunkName>,
    coming: Vec<ChunkName>,
    /// Whether the spool is less than half full.
    pub has_room: bool,
}

impl Cover {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.review_at
    }

    pub fn is_claiming(&self, name: ChunkName) -> bool {
        self.claims.contains_key(&name)
    }

    /// On another machine if it can be, and with as few others' chunks as can be. Pairs are lost less often than a spread.
    fn partner_of(&mut self, lender: EngineId, lenders: &BTreeMap<EngineId, Exposure>) -> Option<Peer> {
        let own = &self.children[&lender];
        let is_near = |other: &Child| other.peer.address.ip() == own.peer.address.ip();
        if let Some(partner) = own.partner.and_then(|it| self.children.get(&it)).filter(|it| !is_near(it)) {
            return Some(partner.peer);
        }
        let mut wards: BTreeMap<EngineId, u32> = BTreeMap::new();
        let others = || self.children.values().filter(|it| it.peer.id != lender);
        others().filter_map(|it| it.partner).for_each(|partner| *wards.entry(partner).or_default() += 1);
        let unfitness = |it: &&Child| {
            let id = it.peer.id;
            // An engine that lends stays for as long as its chunks are wanted. Any other may leave.
            (is_near(it), own.partner != Some(id), wards.get(&id).copied(), !lenders.contains_key(&id))
        };
        let partner = others().min_by_key(unfitness)?.peer;
        self.children.get_mut(&lender)?.partner = Some(partner.id);
        Some(partner)
    }
}

impl Keeping {
    pub fn has(&self, name: ChunkName) -> bool {
        self.names.contains(&name)
    }
}

/// The chunks of one lender that have no second copy.
#[derive(Default)]
struct Exposure {
    names: Vec<ChunkName>,
    bytes: u64,
}

impl Shelf {
    pub fn set_engine_life(&mut self, life: Option<Time>) {
        if std::mem::replace(&mut self.cover.life, life).is_none() {
            self.cover.children.values_mut().for_each(|child| child.credit = None);
        }
        self.stir_cover();
    }

    pub fn add_child(&mut self, peer: Peer) {
        self.cover.children.insert(peer.id, Child { peer, partner: None, credit: None });
        self.stir_cover();
    }

    /// Making these again would take a command.
    pub fn note_costly(&mut self, borrowed: &[Reference]) {
        for reference in borrowed {
            self.entries.entry(reference.name).and_modify(|entry| entry.is_costly = true);
            self.stir_cover();
        }
    }

    fn stir_cover(&mut self) {
        if self.cover.life.is_some() && !self.cover.children.is_empty() {
            let due = self.now.max(self.cover.reviewed_at + self.review_interval());
            (self.cover.review_at, self.cover.stirred_at) = (Some(due), self.now);
        }
    }

    fn review_interval(&self) -> Time {
        REVIEW_INTERVAL_MIN.max(REVIEW_INTERVAL_A_CHUNK * self.entries.len() as u32)
    }

    pub fn is_cover_due(&self) -> bool {
        self.cover.review_at.is_some_and(|due| due <= self.now)
    }

    /// For every child that has lent something costly.
    fn exposures(&self) -> BTreeMap<EngineId, Exposure> {
        let mut lenders: BTreeMap<EngineId, Exposure> = BTreeMap::new();
        for (&name, entry) in self.entries.iter().filter(|(_, it)| it.is_costly && !it.is_here()) {
            let Some(lender) = entry.lender.filter(|it| self.cover.children.contains_key(&it.peer.id)) else {
                continue;
            };
            let exposure = lenders.entry(lender.peer.id).or_default();
            let is_moving = entry.fetch != Fetch::No || self.cover.is_claiming(name);
            if !is_moving && entry.address.is_none() && !self.cover.keepers.contains_key(&name) {
                exposure.names.push(name);
                exposure.bytes += entry.span.length;
            }
        }
        lenders
    }

    /// Orders the copies that have come to pay.
    pub fn review_cover(&mut self, stake: Stake) {
        let held = self.now - std::mem::replace(&mut self.cover.reviewed_at, self.now);
        self.cover.review_at = None;
        let Some(life) = self.cover.life else { return };
        let lenders = self.exposures();
        let at_stake = stake.joint + stake.several / lenders.len().max(1) as u32;
        let earned = held.as_secs_f64() / life.as_secs_f64().max(f64::EPSILON) * at_stake.as_secs_f64();
        for (engine, child) in &mut self.cover.children {
            child.credit = lenders.contains_key(engine).then(|| child.credit.map_or(0.0, |it| it + earned));
        }
        for (lender, exposure) in lenders.iter().filter(|(_, it)| !it.names.is_empty()) {
            let cost = exposure.bytes as f64 / BYTES_A_SECOND;
            let left = self.cover.children[lender].credit.unwrap_or(0.0) - cost;
            if left < 0.0 {
                let pause = self.review_interval().max((self.now - self.cover.stirred_at) / 4);
                self.cover.review_at = Some(self.now + pause);
            } else if let Some(partner) = self.cover.partner_of(*lender, &lenders) {
                self.cover.children.entry(*lender).and_modify(|it| it.credit = Some(left));
                exposure.names.iter().for_each(|&name| self.order_copy(name, partner));
            }
        }
    }

    fn order_copy(&mut self, name: ChunkName, partner: Peer) {
        let Entry { span, parcel, holder, .. } = self.entries[&name];
        self.cover.keepers.insert(name, partner);
        self.tell(partner, Note::Keep(Box::new(Loan { name, span, parcel, holder, shared: false, address: None })));
    }

    /// The chunk is this engine's own now, or is gone.
    pub(super) fn drop_cover(&mut self, name: ChunkName) {
        self.cover.claims.remove(&name);
        self.cover.keepers.remove(&name).into_iter().for_each(|keeper| self.tell(keeper, Note::Forget(name)));
    }

    pub(super) fn forget_child(&mut self, engine: EngineId) {
        if self.cover.children.remove(&engine).is_none() {
            return;
        }
        self.cover.keepers.retain(|_, keeper| keeper.id != engine);
        let asked = self.cover.claims.iter().filter(|(_, asked)| asked.contains(&engine)).map(|(&name, _)| name);
        Vec::from_iter(asked).into_iter().for_each(|name| self.on_refused_claim(engine, name));
        self.stir_cover();
    }

    /// Its lender no longer has the chunk. Says whether any child has been asked for a copy.
    pub(super) fn claim(&mut self, name: ChunkName) -> bool {
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        if entry.is_here() || !entry.is_referred_to() {
            return false;
        }
        let lender = entry.lender.map(|it| it.peer.id);
        let readers = (entry.shared || entry.is_spread).then(|| self.detours.may_have(name)).into_iter().flatten();
        let readers = readers.filter(|it| self.cover.children.contains_key(&it.id) && Some(it.id) != lender);
        let asked = BTreeSet::from_iter(readers.take(CLAIMED_READERS_MAX).chain(self.cover.keepers.remove(&name)));
        (entry.lender, entry.recalled) = (None, false);
        asked.into_iter().for_each(|to| self.ask_for_copy(to, name));
        self.cover.is_claiming(name)
    }

    /// Readers needn't wait out the lease of a child that is late in renewing it. It stays the lender unless the claim is granted.
    pub(super) fn claim_from_partner_of(&mut self, silent: EngineId) {
        let covered = self.cover.keepers.iter().filter(|(name, _)| self.is_lender(silent, **name));
        for (name, keeper) in Vec::from_iter(covered.map(|(&name, &keeper)| (name, keeper))) {
            self.cover.keepers.remove(&name);
            self.ask_for_copy(keeper, name);
        }
    }

    fn ask_for_copy(&mut self, to: Peer, name: ChunkName) {
        if self.cover.claims.entry(name).or_default().insert(to.id) {
            self.tell(to, Note::Claim(name));
        }
    }

    pub(super) fn on_refused_claim(&mut self, from: EngineId, name: ChunkName) {
        let Some(asked) = self.cover.claims.get_mut(&name) else { return };
        asked.remove(&from);
        match (asked.is_empty(), self.entries[&name].lender) {
            (true, None) => self.lose_lender(name),
            (true, Some(_)) => _ = self.cover.claims.remove(&name),
            (false, _) => {}
        }
    }

    pub(super) fn on_granted_claim(&mut self, from: Peer, name: ChunkName) {
        let is_awaited = self.cover.claims.get(&name).is_some_and(|asked| asked.contains(&from.id));
        if !is_awaited || self.entries[&name].is_here() {
            self.tell(from, Note::Release { name, loans: 1 });
            return self.on_refused_claim(from.id, name);
        }
        self.cover.claims.remove(&name);
        let entry = self.entries.get_mut(&name).expect("it is claimed");
        entry.recalled = false;
        let silent = entry.lender.replace(Party { peer: from, loans: 1, taken: false });
        silent.into_iter().for_each(|it| self.tell(it.peer, Note::Release { name, loans: it.loans }));
        self.news.push(super::News::Claimed(from.id));
        self.set_holder(name, from);
        self.touch(name);
        self.stir_cover();
    }

    pub(super) fn on_keep(&mut self, loan: Loan) {
        let is_sound = self.fits(&loan) && loan.holder.id != self.me.id && loan.span.length <= self.limits.buffer_bytes;
        // The other half is for what its own work lends and borrows.
        let is_half_crowded = self.tracked_bytes() >= self.limits.buffer_bytes / 16;
        if is_sound && !is_half_crowded && self.keeping.names.insert(loan.name) {
            self.keeping.waiting.push_back(loan.name);
            self.entry(Loan { address: None, ..loan });
        }
    }

    pub(super) fn stop_keeping(&mut self, name: ChunkName) {
        if self.keeping.names.remove(&name) {
            self.touch(name);
        }
    }

    pub(super) fn on_claim(&mut self, from: Peer, name: ChunkName) {
        self.stop_keeping(name);
        let Some(entry) = self.entries.get_mut(&name).filter(|entry| entry.is_here()) else {
            return self.tell(from, Note::Claimed { name, is_lent: false });
        };
        // Its lender may be the claimant.
        entry.lender.take().into_iter().for_each(|it| self.tell(it.peer, Note::Release { name, loans: it.loans }));
        self.add_borrower(name, from);
        self.lose_lender(name);
        self.tell(from, Note::Claimed { name, is_lent: true });
    }

    /// A reader's fetch may wait until nothing is on its way, so copies that are give way to it.
    pub(super) fn put_off_copies(&mut self) {
        for name in std::mem::take(&mut self.keeping.coming) {
            let is_only_kept = |it: &Entry| !it.is_here() && !it.is_referred_to() && !it.is_asked_for();
            if self.entries.get(&name).is_some_and(is_only_kept) {
                self.cancel_fetch(name);
                self.keeping.waiting.push_front(name);
            }
        }
    }

    /// Only with memory that is free, or is being spilled and holds no producer back.
    pub(super) fn fetch_copies(&mut self, memory: u64) {
        self.keeping.coming.retain(|name| self.entries.get(name).is_some_and(|it| it.fetch != Fetch::No));
        let buffer = self.limits.buffer_bytes;
        while self.fetches.bytes <= buffer / 16
            && memory + self.fetches.bytes < buffer / 16 * 11
            && let Some(name) = self.keeping.waiting.pop_front()
        {
            let is_lacking = |it: &Entry| !it.is_here() && matches!(it.fetch, Fetch::No | Fetch::Queued);
            if !self.keeping.has_room {
                self.stop_keeping(name);
            } else if self.keeping.has(name) && is_lacking(&self.entries[&name]) {
                self.ask(name, None, Asking::MayWait);
                self.keeping.coming.push(name);
            }
        }
    }
}
