//! Sends chunks to the engines that ask for them, in turn and within a share of the memory.

use super::{Fetch, Shelf};
use crate::outbox::Outbox;
use crate::wire::{Body, ChunkName, Note};
use crate::{EngineId, Peer, Time};
use offshoot_graph::Piece;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Well within the silence after which an engine in a line is passed over.
const REASSURANCE_INTERVAL: Time = Time::from_millis(300);
/// How many of a customer's next chunks are read from the spool together.
const READ_AHEAD_CHUNKS: usize = 4;

#[derive(Debug)]
struct Customer {
    peer: Peer,
    queue: VecDeque<ChunkName>,
    /// What it has been sent, and hasn't said has arrived.
    unconfirmed: u64,
}

#[derive(Debug, Default)]
pub(super) struct Serving {
    customers: BTreeMap<EngineId, Customer>,
    unconfirmed: u64,
    /// The customer that was served last.
    turn: EngineId,
    /// Engines that wait for chunks which this one is fetching itself, and when they were last told so.
    waiting: BTreeSet<Peer>,
    reassure_at: Option<Time>,
}

impl Serving {
    pub fn is_idle(&self) -> bool {
        self.customers.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.reassure_at
    }
}

impl Shelf {
    pub(super) fn on_fetch(&mut self, from: Peer, name: ChunkName, may_redirect: bool) {
        self.active_at = self.now;
        let is_coming = |fetch| matches!(fetch, Fetch::From(_));
        let Some(entry) = self.entries.get_mut(&name).filter(|entry| entry.is_here() || is_coming(entry.fetch)) else {
            return self.tell(from, Note::Missing(name));
        };
        let before = entry.last_asker.replace(from).filter(|before| may_redirect && before.id != from.id);
        if let Some(to) = before {
            return self.tell(from, Note::Redirect { name, to });
        }
        if entry.holder.id != self.me.id {
            self.serving.waiting.insert(from);
            self.serving.reassure_at.get_or_insert(self.now + REASSURANCE_INTERVAL);
        }
        if entry.is_here() {
            self.queue_chunk(from, name)
        } else {
            entry.askers.push(from)
        }
        self.touch(name);
    }

    pub(super) fn queue_chunk(&mut self, to: Peer, name: ChunkName) {
        self.entries.get_mut(&name).expect("the chunk exists").queued += 1;
        let fresh = || Customer { peer: to, queue: VecDeque::new(), unconfirmed: 0 };
        self.serving.customers.entry(to.id).or_insert_with(fresh).queue.push_back(name);
    }

    pub(super) fn reassure_askers(&mut self) {
        if self.serving.reassure_at.take_if(|due| *due <= self.now).is_none() {
            return;
        }
        let askers: BTreeSet<Peer> = self.entries.values().flat_map(|entry| entry.askers.iter().copied()).collect();
        self.serving.waiting.retain(|peer| askers.contains(peer) || self.serving.customers.contains_key(&peer.id));
        self.serving.waiting.clone().into_iter().for_each(|peer| self.tell(peer, Note::Coming));
        self.serving.reassure_at = (!self.serving.waiting.is_empty()).then_some(self.now + REASSURANCE_INTERVAL);
    }

    pub(super) fn send_chunks(&mut self, outbox: &mut Outbox) {
        let (allowed, turn) = (self.limits.buffer_bytes / 4, self.serving.turn);
        let later = self.serving.customers.range(turn.saturating_add(1)..).chain(self.serving.customers.range(..=turn));
        let mut engines: VecDeque<EngineId> = later.map(|(&engine, _)| engine).collect();
        let share = allowed / engines.len().max(1) as u64;
        while let Some(engine) = engines.pop_front().filter(|_| self.serving.unconfirmed < allowed) {
            if self.serving.customers[&engine].unconfirmed <= share && self.send_next(engine, outbox) {
                self.serving.turn = engine;
                engines.push_back(engine);
            }
        }
        self.serving.customers.retain(|_, customer| !customer.queue.is_empty() || customer.unconfirmed > 0);
    }

    /// Says whether it has dealt with one of the customer's chunks.
    fn send_next(&mut self, engine: EngineId, outbox: &mut Outbox) -> bool {
        let customer = &self.serving.customers[&engine];
        let (to, next) = (customer.peer, Vec::from_iter(customer.queue.iter().take(READ_AHEAD_CHUNKS).copied()));
        next.iter().for_each(|&name| self.load_soon(name));
        let Some(&name) = next.first() else { return false };
        let entry = self.entries.get_mut(&name).filter(|entry| entry.queued > 0);
        if entry.as_ref().is_some_and(|entry| entry.bytes.is_none() && entry.page.is_some()) {
            return false;
        }
        let customer = self.serving.customers.get_mut(&engine).expect("it is a customer");
        customer.queue.pop_front();
        let bytes = entry.and_then(|entry| {
            entry.queued -= 1;
            entry.bytes.clone()
        });
        match bytes {
            Some(bytes) => {
                customer.unconfirmed += bytes.len() as u64;
                self.serving.unconfirmed += bytes.len() as u64;
                outbox.send(to, Body::Chunk { name, pieces: vec![Piece::Data(bytes)] });
            }
            None => self.tell(to, Note::Missing(name)),
        }
        self.touch(name);
        true
    }

    pub(super) fn on_received(&mut self, from: Peer, bytes: u64) {
        self.active_at = self.now;
        if let Some(customer) = self.serving.customers.get_mut(&from.id) {
            let bytes = bytes.min(customer.unconfirmed);
            customer.unconfirmed -= bytes;
            self.serving.unconfirmed -= bytes;
        }
    }

    pub(super) fn on_withdrawn(&mut self, engine: EngineId) {
        self.entries.values_mut().for_each(|entry| _ = entry.last_asker.take_if(|asker| asker.id == engine));
    }

    pub(super) fn stop_serving(&mut self, engine: EngineId) {
        self.on_withdrawn(engine);
        self.serving.waiting.retain(|peer| peer.id != engine);
        for (&name, entry) in self.entries.iter_mut().filter(|(_, entry)| !entry.askers.is_empty()) {
            entry.askers.retain(|asker| asker.id != engine);
            self.changed.lock().expect("nothing panics under it").push(name);
        }
        let Some(customer) = self.serving.customers.remove(&engine) else { return };
        self.serving.unconfirmed -= customer.unconfirmed;
        for name in customer.queue {
            self.entries.get_mut(&name).into_iter().for_each(|entry| entry.queued = entry.queued.saturating_sub(1));
            self.touch(name);
        }
    }
}
