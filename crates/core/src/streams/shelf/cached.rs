//! The chunks of a cache hit, which the root lends without having read them.
//!
//! Each has an *address*, by which an engine that needs it asks its host's store or the cache. One that gets nothing there
//! asks the holder, as for any chunk. If the holder gets nothing either, the chunk is void, and the hit is taken back.

use super::{Entry, Fetch, Reference, Shelf};
use crate::checkpoints::{Digests, Span};
use crate::outbox::Outbox;
use crate::wire::{Asking, ChunkName, Loan};
use crate::{Action, ChunkId};
use bytes::Bytes;
use offshoot_graph::CachedChunk;

/// What the driver has yet to be told.
#[derive(Debug, Default)]
pub(super) struct CacheOrders {
    reads: Vec<(ChunkId, Bytes)>,
    keeps: Vec<Action>,
}

impl CacheOrders {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty() && self.keeps.is_empty()
    }

    pub fn give(&mut self, outbox: &mut Outbox) {
        if !self.reads.is_empty() {
            outbox.act(Action::ReadCached(std::mem::take(&mut self.reads)));
        }
        self.keeps.drain(..).for_each(|action| outbox.act(action));
    }
}

impl Entry {
    pub(super) fn may_be_in_cache(&self) -> bool {
        self.address.is_some() && !self.has_missed_cache
    }
}

impl Shelf {
    pub fn shelve_cached(&mut self, name: ChunkName, chunk: CachedChunk, shared: bool) -> Reference {
        let (span, address) = (Span::of_cached(&chunk), Some(chunk.address));
        self.entry(Loan { name, span, parcel: None, holder: self.me, shared, address });
        self.refer(name, shared)
    }

    pub(super) fn ask_cache(&mut self, name: ChunkName) {
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        entry.fetch = Fetch::FromCache;
        self.fetches.bytes += entry.span.length;
        self.cache_orders.reads.extend(entry.address.clone().map(|address| (ChunkId(name), address)));
    }

    pub fn on_cached_read(&mut self, ChunkId(name): ChunkId, bytes: Option<Bytes>, digests: &mut Digests) {
        let Some(entry) = self.entries.get_mut(&name).filter(|entry| entry.fetch == Fetch::FromCache) else { return };
        if let Some(bytes) = bytes.filter(|bytes| digests.span_of(bytes) == entry.span) {
            self.store(name, bytes);
            return self.deliver(name);
        }
        entry.has_missed_cache = true;
        if entry.lender.is_some() { self.ask(name, None, Asking::MayRedirect) } else { self.remove(name) }
    }

    /// Takes a chunk that has come from another engine.
    pub(super) fn receive(&mut self, name: ChunkName, bytes: Bytes) {
        let address = self.entries[&name].address.clone();
        self.cache_orders.keeps.extend(address.map(|address| Action::KeepCached { address, bytes: bytes.clone() }));
        self.store(name, bytes);
        if self.entries[&name].lender.is_none() {
            self.set_holder(name, self.me);
        }
        self.deliver(name);
    }
}
