//! A pool's engine fetches the chunks of items that it is expected to run, while it runs others.
//!
//! - **They aren't borrowed, and are only a cache.** So they keep no engine, are evicted first, and a wrong guess costs a transfer.
//! - **They wait for every fetch that a reader needs,** and take at most a quarter of the spool.

use super::fetching::Fetch;
use super::{Entry, Shelf};
use crate::wire::{Asking, ChunkName, Loan, Note};
use crate::{EngineId, Peer, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Nobody says that the holder of a chunk which isn't borrowed is gone. One that lives is heard from far more often.
const SILENCE_MAX: Time = Time::from_secs(3);
/// More would be in the way of a fetch that a reader turns out to need.
const COMING_CHUNKS_MAX: u64 = 3;

#[derive(Debug, Default)]
struct Errand {
    unasked: VecDeque<Loan>,
    /// With those that it has fetched.
    bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Expected {
    /// By their numbers, so the oldest is first.
    errands: BTreeMap<u64, Errand>,
    bytes: u64,
    unasked: u64,
    coming: BTreeSet<ChunkName>,
    /// An engine on this machine that has fetched these logs for the item which has come here instead.
    beside: Option<(Peer, BTreeSet<(EngineId, u64)>)>,
}

impl Expected {
    pub fn is_coming(&self, name: ChunkName) -> bool {
        self.coming.contains(&name)
    }

    pub fn copy_of(&self, name: ChunkName) -> Option<Peer> {
        self.beside.as_ref().filter(|(_, logs)| logs.contains(&(name.engine, name.log))).map(|&(peer, _)| peer)
    }

    pub fn avoid(&mut self, engine: EngineId) {
        self.beside.take_if(|(peer, _)| peer.id == engine);
    }
}

impl Entry {
    fn is_only_expected(&self) -> bool {
        !self.is_here() && !self.is_referred_to() && !self.is_asked_for()
    }
}

impl Shelf {
    /// What another engine needs to fetch the chunk, unless it is to be read from the cache.
    pub fn describe(&self, name: ChunkName) -> Option<Loan> {
        let &Entry { span, parcel, holder, .. } = self.entries.get(&name).filter(|it| it.address.is_none())?;
        Some(Loan { name, span, parcel, holder, shared: true, address: None })
    }

    pub fn tell_berth(&mut self, to: Peer, note: Note) {
        self.tell(to, note);
    }

    pub(super) fn on_expect(&mut self, errand: u64, loans: Vec<Loan>) {
        self.expect_items();
        let (buffer, entry_bytes) = (self.limits.buffer_bytes, self.entry_bytes());
        let Expected { errands, bytes, unasked, .. } = &mut self.expected;
        for loan in loans.into_iter().filter(|it| (1..=buffer).contains(&it.span.length) && it.holder.id != self.me.id)
        {
            if *bytes + loan.span.length > self.limits.spool_bytes / 4 || *unasked * entry_bytes >= buffer / 32 {
                return;
            }
            let errand = errands.entry(errand).or_default();
            (*bytes, *unasked, errand.bytes) =
                (*bytes + loan.span.length, *unasked + 1, errand.bytes + loan.span.length);
            errand.unasked.push_back(loan);
        }
    }

    pub(super) fn on_unexpect(&mut self, errand: u64) {
        let Some(errand) = self.expected.errands.remove(&errand) else { return };
        self.expected.bytes -= errand.bytes;
        self.expected.unasked -= errand.unasked.len() as u64;
    }

    pub(super) fn on_beside(&mut self, engine: Peer, logs: BTreeSet<(EngineId, u64)>) {
        self.expected.beside = (engine.id != self.me.id).then_some((engine, logs));
    }

    pub(super) fn expected_bytes_in_memory(&self) -> u64 {
        self.expected.unasked * self.entry_bytes()
    }

    /// Gives up the fetches that no reader has come to want meanwhile, and for which this holds.
    fn give_up_expected(&mut self, is_due: impl Fn(&Self, &Entry) -> bool) {
        let is_due = |name: &&ChunkName| {
            !self.keeping.has(**name)
                && self.entries.get(name).is_some_and(|it| it.is_only_expected() && is_due(self, it))
        };
        for name in Vec::from_iter(self.expected.coming.iter().filter(is_due).copied()) {
            self.expected.coming.remove(&name);
            self.remove(name);
        }
    }

    /// A reader's fetch may wait until nothing is on its way.
    pub(super) fn put_off_expected(&mut self) {
        self.give_up_expected(|_, _| true);
    }

    /// Only with memory that is free, or is being spilled and holds no producer back.
    pub(super) fn fetch_expected(&mut self, memory: u64) {
        if self.expected.coming.is_empty() && self.expected.unasked == 0 {
            return;
        }
        self.give_up_expected(|shelf, entry| shelf.is_closing || shelf.silence_of(entry.holder.id) >= SILENCE_MAX);
        let is_asked = |name: &ChunkName| matches!(self.entries.get(name), Some(Entry { fetch: Fetch::From(_), .. }));
        let ended = Vec::from_iter(self.expected.coming.extract_if(.., |name| !is_asked(name)));
        ended.into_iter().for_each(|name| self.touch(name));
        let own_bytes: u64 = self.expected.coming.iter().map(|name| self.entries[name].span.length).sum();
        if self.fetches.bytes > own_bytes || self.fetches.has_queued() || !self.keeping.has_room || self.is_closing {
            return;
        }
        let buffer = self.limits.buffer_bytes;
        while self.fetches.bytes < COMING_CHUNKS_MAX * self.limits.chunk_bytes_max
            && memory + self.fetches.bytes < buffer / 16 * 11
            && let Some(loan) = self.expected.errands.values_mut().find_map(|errand| errand.unasked.pop_front())
        {
            self.expected.unasked -= 1;
            let name = loan.name;
            if !self.contains(name) && !self.fetches.shuns(loan.holder.id) {
                self.entry(Loan { shared: true, address: None, ..loan });
                self.expected.coming.insert(name);
                self.ask(name, None, Asking::MayRedirect);
            }
        }
    }
}
