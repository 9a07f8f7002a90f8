//! Sends chunks to the engines that ask for them, most urgent first, within a share of the memory.

use super::pace::Pace;
use super::slices::SLICES_A_CHUNK;
use super::{Entry, Fetch, Shelf};
use crate::deadlines::Deadlines;
use crate::outbox::Outbox;
use crate::wire::{Asking, Body, ChunkName, Note, Portion};
use crate::{EngineId, Peer, Time};
use offshoot_graph::Piece;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Well within the silence after which an engine in a line is passed over.
const REASSURANCE_INTERVAL: Time = Time::from_millis(300);
/// Only a holder has so many waiting that this counts, and it is never passed over.
const REASSURANCE_AN_ENGINE: Time = Time::from_millis(1);
/// What a customer that has confirmed nothing for this long, beyond its round trip, has been sent holds nobody up.
const STALL: Time = Time::from_millis(200);
/// Portions go together until they would take this long.
const MESSAGE_TIME: Time = Time::from_millis(5);
/// How many of a customer's next chunks are read from the spool together.
const READ_AHEAD_CHUNKS: usize = 4;
const READ_AHEAD_PORTIONS: usize = READ_AHEAD_CHUNKS * SLICES_A_CHUNK as usize;

/// A log that is dealt out goes in its own order, since its items are joined in that order. Shared chunks go in turn,
/// to those whose links have taken what they were sent.
type Urgency = (Option<(u64, u64)>, u64, u64);

#[derive(Debug)]
struct Customer {
    peer: Peer,
    queue: VecDeque<Portion>,
    /// What it has been sent, and hasn't said has arrived.
    unconfirmed: u64,
    /// When each of those messages was sent, and when it last confirmed one.
    sent_at: VecDeque<Time>,
    heard_at: Time,
    /// The shortest time from a message to its confirmation.
    round_trip: Option<Time>,
    /// When it was last sent one, in the order of all that have been.
    turn: u64,
    urgency: Option<Urgency>,
    /// Its own link is what holds it up, so what it has been sent holds nobody else up.
    is_slow: bool,
}

#[derive(Debug, Default)]
pub(super) struct Serving {
    customers: offshoot_fleet::Counted<BTreeMap<EngineId, Customer>>,
    unconfirmed: u64,
    /// Those with something queued that may be able to take it.
    ready: BTreeSet<(Urgency, EngineId)>,
    /// Those with something to confirm, until each counts as stalled, and how much that is.
    moving: Deadlines<EngineId>,
    on_its_way: u64,
    turns: u64,
    pace: Pace,
    /// When a customer that holds the others up will count as stalled.
    stall_at: Option<Time>,
    /// Engines that wait for chunks from this one, and when they are next told that those are coming.
    waiting: BTreeMap<EngineId, Peer>,
    reassure_at: Option<Time>,
}

impl Serving {
    pub fn is_idle(&self) -> bool {
        self.customers.is_empty()
    }

    pub fn bytes_a_second(&self) -> f64 {
        self.pace.bytes_a_second()
    }

    fn note_sent(&mut self, engine: EngineId, bytes: u64, now: Time) {
        if self.unconfirmed == 0 {
            self.pace.resume(now);
        }
        let customer = self.customers.get_mut(&engine).expect("it is a customer");
        if customer.unconfirmed == 0 {
            customer.heard_at = now;
        }
        self.turns += 1;
        customer.turn = self.turns;
        customer.sent_at.push_back(now);
        self.set_unconfirmed(engine, |before| before + bytes);
    }

    /// Unless that is nothing, the customer then counts as moving until it is next found to have stalled.
    fn set_unconfirmed(&mut self, engine: EngineId, change: impl FnOnce(u64) -> u64) {
        let Some(customer) = self.customers.get_mut(&engine) else { return };
        let (before, after) = (customer.unconfirmed, change(customer.unconfirmed));
        (customer.unconfirmed, self.unconfirmed) = (after, self.unconfirmed - before + after);
        self.on_its_way -= self.moving.remove(engine).map_or(0, |_| before);
        if after > 0 && !customer.is_slow {
            self.on_its_way += after;
            self.moving.insert(engine, customer.heard_at + STALL + customer.round_trip.unwrap_or_default());
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.reassure_at.into_iter().chain(self.stall_at).min()
    }
}

impl Shelf {
    pub(super) fn on_fetch(&mut self, from: Peer, name: ChunkName, asking: Asking) {
        self.active_at = self.now;
        match (asking, self.entries.get(&name)) {
            (Asking::MayRedirect, Some(_)) => self.join_line(from, name),
            (Asking::IfThere, Some(entry)) if !entry.is_here() => self.tell(from, Note::Missing(name)),
            _ => self.serve(from, name),
        }
    }

    pub(super) fn serve(&mut self, to: Peer, name: ChunkName) {
        if self.entries.get(&name).is_some_and(|it| it.holder == self.me && it.may_be_in_cache() && !it.is_here()) {
            self.fetch_soon(name);
        }
        // A fetch that is only queued may wait for memory that is promised to chunks from the asker.
        let is_coming = |entry: &Entry| match entry.fetch {
            Fetch::From(_) | Fetch::FromCache => true,
            Fetch::Queued => entry.holder == self.me,
            Fetch::No | Fetch::Lost => false,
        };
        let Some(entry) = self.entries.get_mut(&name).filter(|entry| entry.is_here() || is_coming(entry)) else {
            return self.tell(to, Note::Missing(name));
        };
        self.serving.waiting.insert(to.id, to);
        let slowness = if name.engine == self.me.id { 1 } else { self.fetches.slowness() };
        let due = self.now + REASSURANCE_INTERVAL * slowness;
        self.serving.reassure_at.get_or_insert(due);
        if entry.is_here() {
            self.queue_chunk(to, name)
        } else {
            entry.askers.push(to);
            let slices = Vec::from_iter(entry.slices.keys().copied());
            slices.into_iter().for_each(|slice| self.queue(to, Portion { name, slice: Some(slice) }));
        }
        self.touch(name);
    }

    pub(super) fn queue_chunk(&mut self, to: Peer, name: ChunkName) {
        self.portions_for(to, name).into_iter().for_each(|portion| self.queue(to, portion));
    }

    pub(super) fn queue(&mut self, to: Peer, portion: Portion) {
        self.entries.get_mut(&portion.name).expect("the chunk exists").queued += 1;
        let fresh = || Customer {
            peer: to,
            queue: VecDeque::new(),
            unconfirmed: 0,
            sent_at: VecDeque::new(),
            heard_at: self.now,
            round_trip: None,
            turn: 0,
            urgency: None,
            is_slow: self.slow_hosts.get(&to.address.ip()).is_some_and(|it| it.receives.is_some()),
        };
        self.serving.customers.entry(to.id).or_insert_with(fresh).queue.push_back(portion);
        self.rank_customer(to.id);
    }

    pub(super) fn reassure_askers(&mut self) {
        if self.serving.reassure_at.take_if(|due| *due <= self.now).is_none() {
            return;
        }
        let askers: BTreeSet<Peer> = self.entries.values().flat_map(|entry| entry.askers.iter().copied()).collect();
        self.serving.waiting.retain(|_, peer| askers.contains(peer) || self.serving.customers.contains_key(&peer.id));
        self.serving.waiting.clone().into_values().for_each(|peer| self.tell(peer, Note::Coming));
        // Those who want its own chunks may be in no long line.
        let has_own = |it: &Customer| it.queue.front().is_some_and(|next| next.name.engine == self.me.id);
        let slowness = if self.serving.customers.values().any(has_own) { 1 } else { self.fetches.slowness() };
        let interval = (REASSURANCE_INTERVAL * slowness).max(REASSURANCE_AN_ENGINE * self.serving.waiting.len() as u32);
        self.serving.reassure_at = (!self.serving.waiting.is_empty()).then_some(self.now + interval);
    }

    /// Call it when a customer's queue, or what it has to confirm, has changed.
    fn rank_customer(&mut self, engine: EngineId) {
        let Some(customer) = self.serving.customers.get_mut(&engine) else { return };
        customer.urgency.take().inspect(|&urgency| _ = self.serving.ready.remove(&(urgency, engine)));
        if let Some(Portion { name: next, .. }) = customer.queue.front() {
            let is_shared = self.entries.get(next).is_none_or(|entry| entry.shared);
            let urgency = ((!is_shared).then_some((next.log, next.offset)), customer.unconfirmed, customer.turn);
            self.serving.ready.insert((*customer.urgency.insert(urgency), engine));
        } else if customer.unconfirmed == 0 {
            self.serving.customers.remove(&engine);
        }
    }

    pub(super) fn send_chunks(&mut self, outbox: &mut Outbox) {
        let allowed = self.limits.buffer_bytes / 4;
        while let Some(engine) = self.serving.moving.pop_due(self.now) {
            self.serving.on_its_way -= self.serving.customers[&engine].unconfirmed;
        }
        self.serving.stall_at = None;
        let mut loading = Vec::new();
        while let Some(&(_, engine)) = self.serving.ready.first().filter(|_| self.serving.unconfirmed < allowed) {
            let customer = &self.serving.customers[&engine];
            let window = self.serving.pace.window(customer.round_trip.unwrap_or_default());
            let is_stalled = match customer.is_slow {
                true => customer.unconfirmed >= self.limits.chunk_bytes_max,
                false => customer.unconfirmed > 0 && !self.serving.moving.contains(engine),
            };
            if customer.unconfirmed > allowed / 2 || is_stalled {
                // Its next confirmation brings it back.
                self.serving.ready.pop_first();
            } else if self.serving.on_its_way >= window.max(self.limits.chunk_bytes_max) {
                self.serving.stall_at = self.serving.moving.earliest();
                break;
            } else if self.send_next(engine, outbox) {
                self.rank_customer(engine);
            } else {
                loading.extend(self.serving.ready.pop_first());
            }
        }
        self.serving.ready.extend(loading);
    }

    /// Sends the customer's next portions. Small ones go together, and so can be compressed.
    /// Says whether it has dealt with any.
    fn send_next(&mut self, engine: EngineId, outbox: &mut Outbox) -> bool {
        let customer = &self.serving.customers[&engine];
        let (to, waiting) = (customer.peer, customer.queue.len());
        let mut next = Vec::from_iter(customer.queue.iter().take(READ_AHEAD_PORTIONS).map(|portion| portion.name));
        next.dedup();
        next.into_iter().take(READ_AHEAD_CHUNKS).for_each(|name| self.load_soon(name));
        let (mut portions, mut pieces, mut size) = (Vec::new(), Vec::new(), 0);
        let enough = self.slice_bytes().max((self.serving.bytes_a_second() * MESSAGE_TIME.as_secs_f64()) as u64);
        let enough = enough.min(self.limits.chunk_bytes_max / 2).max(1);
        while let Some(&portion) = self.serving.customers[&engine].queue.front().filter(|_| size < enough) {
            let bytes = self.portion(portion);
            let entry = self.entries.get_mut(&portion.name).filter(|entry| entry.queued > 0);
            if bytes.is_none() && entry.as_ref().is_some_and(|entry| entry.page.is_some()) {
                self.load_soon(portion.name);
                break;
            }
            // If it is being fetched anew, the customer gets it all again.
            let is_asker = entry.as_ref().is_some_and(|entry| entry.askers.contains(&to));
            match entry.map(|entry| (entry.queued, entry.is_passed_on) = (entry.queued - 1, true)).and(bytes) {
                Some(bytes) => {
                    size += bytes.len() as u64;
                    portions.push(portion);
                    pieces.push(Piece::Data(bytes));
                }
                None if is_asker => {}
                None => self.tell(to, Note::Missing(portion.name)),
            }
            self.serving.customers.get_mut(&engine).expect("it is a customer").queue.pop_front();
            self.touch(portion.name);
        }
        if size > 0 {
            self.serving.note_sent(engine, size, self.now);
            outbox.send(to, Body::Chunks { portions, pieces });
        }
        self.serving.customers[&engine].queue.len() < waiting
    }

    pub(super) fn review_slow_customers(&mut self) {
        for engine in Vec::from_iter(self.serving.customers.keys().copied()) {
            let customer = self.serving.customers.get_mut(&engine).expect("it is a customer");
            customer.is_slow = self.slow_hosts.get(&customer.peer.address.ip()).is_some_and(|it| it.receives.is_some());
            self.serving.set_unconfirmed(engine, |same| same);
            self.rank_customer(engine);
        }
    }

    pub(super) fn on_received(&mut self, from: Peer, bytes: u64) {
        self.active_at = self.now;
        if let Some(customer) = self.serving.customers.get_mut(&from.id) {
            let bytes = bytes.min(customer.unconfirmed);
            let took = customer.sent_at.pop_front().map(|sent_at| self.now - sent_at);
            (customer.heard_at, customer.round_trip) = (self.now, customer.round_trip.into_iter().chain(took).min());
            self.serving.pace.on_received(self.now, bytes);
            self.serving.set_unconfirmed(from.id, |before| before - bytes);
            self.rank_customer(from.id);
        }
    }

    pub(super) fn stop_serving(&mut self, engine: EngineId) {
        self.drop_from_lines(engine);
        self.serving.waiting.remove(&engine);
        for (&name, entry) in self.entries.iter_mut().filter(|(_, entry)| !entry.askers.is_empty()) {
            entry.askers.retain(|asker| asker.id != engine);
            self.changed.lock().expect("nothing panics under it").push(name);
        }
        self.serving.set_unconfirmed(engine, |_| 0);
        let Some(customer) = self.serving.customers.remove(&engine) else { return };
        customer.urgency.inspect(|&urgency| _ = self.serving.ready.remove(&(urgency, engine)));
        for Portion { name, .. } in customer.queue {
            self.entries.get_mut(&name).into_iter().for_each(|entry| entry.queued = entry.queued.saturating_sub(1));
            self.touch(name);
        }
    }
}
