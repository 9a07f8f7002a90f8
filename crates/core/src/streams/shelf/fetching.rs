//! Gets the bytes of borrowed chunks: from their holder, or from an engine that it points to.

use super::{News, Shelf};
use crate::checkpoints::{Digests, Span};
use crate::streams::StreamId;
use crate::validation::{Validity, require};
use crate::wire::{Asking, ChunkName, Note, Portion};
use crate::{EngineId, Peer, Time};
use bytes::Bytes;
use offshoot_graph::Piece;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// An engine in a line that says nothing for this long is passed over. It isn't given up, so a mistake costs little.
const SILENCE_MAX: Time = Time::from_secs(1);
/// So is one that only ever says that the chunks are coming. One that has returned to a line may wait for its follower.
const COMING_MAX: Time = Time::from_secs(8);
const SHUNNING: Time = Time::from_secs(10);
const REVIEW_INTERVAL: Time = Time::from_millis(250);
/// How often a lender is asked about a chunk that its holder doesn't have, or doesn't send.
const LOST_INTERVAL: Time = Time::from_secs(1);
/// An engine that was only slow still sends what it was asked for, so asking others too adds to an overload. Each doubt
/// therefore doubles these times, so often at most, until there has been none for a while.
const DOUBLINGS_MAX: u32 = 6;
/// An engine in a long line starts with this many. Thousands that each had one doubt would swamp the holder.
const LONG_LINE_DOUBLINGS: u32 = 3;
const DOUBT_MEMORY: Time = Time::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fetch {
    No,
    /// For memory.
    Queued,
    From(EngineId),
    FromCache,
    /// It waits for its lender to say where the chunk is.
    Lost,
}

/// An engine that has been asked for chunks.
#[derive(Debug)]
struct Supplier {
    peer: Peer,
    asked: BTreeSet<ChunkName>,
    heard_at: Time,
    served_at: Time,
    /// It is suspect, and is passed over then unless it shows that it knows of the asks.
    answer_due: Option<Time>,
    bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Fetches {
    /// Those that a reader waits for, and those that have been recalled.
    urgent: VecDeque<ChunkName>,
    recalled: VecDeque<ChunkName>,
    /// Those that readers will come to, by their holder.
    ahead: BTreeMap<EngineId, VecDeque<ChunkName>>,
    /// The bytes that have been asked for.
    pub bytes: u64,
    suppliers: BTreeMap<EngineId, Supplier>,
    /// Engines that were passed over, and until when.
    shunned: BTreeMap<EngineId, Time>,
    /// The holders that may point others to this engine, and the lenders that know of those.
    referrers: BTreeSet<Peer>,
    lost: BTreeSet<ChunkName>,
    lost_at: Time,
    /// How often its patience has doubled, and until when that holds.
    doublings: u32,
    doubled_until: Time,
    /// Whether any holder has ever said so.
    pub is_in_long_line: bool,
    /// The holders that a lender will tell if this engine is lost.
    reported: BTreeSet<EngineId>,
    review_at: Option<Time>,
    /// Whether the spool has room for chunks that no reader waits for.
    pub has_room: bool,
}

impl Fetches {
    /// How many times as long every wait is, at least. Hundreds of engines could fill a machine by waking to wait on.
    pub fn slowness(&self) -> u32 {
        if self.is_in_long_line { 1 << LONG_LINE_DOUBLINGS } else { 1 }
    }

    /// Whether a chunk that a reader will need waits for memory.
    pub fn has_queued(&self) -> bool {
        !self.urgent.is_empty() || !self.recalled.is_empty() || !self.ahead.is_empty()
    }

    pub fn shuns(&self, engine: EngineId) -> bool {
        self.shunned.contains_key(&engine)
    }

    fn note_answer(&mut self, from: EngineId, now: Time) {
        if let Some(supplier) = self.suppliers.get_mut(&from) {
            (supplier.heard_at, supplier.served_at, supplier.answer_due) = (now, now, None);
        }
    }

    fn review_soon(&mut self, now: Time) {
        self.review_at = self.review_at.or(Some(now + REVIEW_INTERVAL * self.slowness()));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.review_at
    }
}

impl Shelf {
    pub fn set_has_room(&mut self, has_room: bool, has_spare_room: bool) {
        (self.fetches.has_room, self.keeping.has_room) = (has_room, has_spare_room);
    }

    /// For how long an engine that has been asked for chunks has said nothing.
    pub(super) fn silence_of(&self, engine: EngineId) -> Time {
        self.fetches.suppliers.get(&engine).map_or(Time::ZERO, |supplier| self.now - supplier.heard_at)
    }

    /// Gives the chunk's bytes, or has the stream served again once they are in memory.
    pub fn want(&mut self, name: ChunkName, stream: StreamId) -> Option<Bytes> {
        let entry = self.entries.get_mut(&name).expect("a void chunk is in no stream");
        if entry.bytes.is_some() || entry.wanted.contains(&stream) {
            return entry.bytes.clone();
        }
        entry.wanted.push(stream);
        match entry.page {
            Some(_) => self.load_soon(name),
            None => self.fetch_soon(name),
        }
        self.touch(name);
        None
    }

    pub(super) fn fetch_soon(&mut self, name: ChunkName) {
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        if matches!(entry.fetch, Fetch::No | Fetch::Queued) {
            entry.fetch = Fetch::Queued;
            self.fetches.urgent.push_back(name);
        }
    }

    /// A reader will come to the chunk.
    pub fn fetch_ahead(&mut self, name: ChunkName) {
        if let Some(entry) = self.entries.get_mut(&name).filter(|it| it.fetch == Fetch::No && !it.is_here()) {
            entry.fetch = Fetch::Queued;
            self.fetches.ahead.entry(entry.holder.id).or_default().push_back(name);
            self.touch(name);
        }
    }

    /// From the holder that has been asked for least, so that every holder's link is in use.
    fn next_ahead(&mut self) -> Option<ChunkName> {
        let asked = |engine| self.fetches.suppliers.get(engine).map_or(0, |supplier| supplier.bytes);
        let engine = *self.fetches.ahead.keys().min_by_key(|engine| asked(engine))?;
        let queue = self.fetches.ahead.get_mut(&engine).expect("it is a holder");
        let name = queue.pop_front();
        if queue.is_empty() {
            self.fetches.ahead.remove(&engine);
        }
        name
    }

    /// One that is queued to be read ahead would wait for memory, which may take its holder's place to free.
    pub(super) fn fetch_later(&mut self, name: ChunkName) {
        let is_unasked = |fetch| matches!(fetch, Fetch::No | Fetch::Queued);
        if let Some(entry) = self.entries.get_mut(&name).filter(|it| is_unasked(it.fetch) && !it.is_here()) {
            entry.fetch = Fetch::Queued;
            self.fetches.recalled.push_back(name);
        }
    }

    /// The chunk has a new holder, or its copy here is gone.
    pub(super) fn fetch_again(&mut self, name: ChunkName) {
        let entry = &self.entries[&name];
        let is_wanted = entry.is_asked_for() || !matches!(entry.fetch, Fetch::No | Fetch::Queued);
        if is_wanted && !entry.is_here() && entry.fetch != Fetch::FromCache {
            self.ask(name, None, Asking::MayWait);
        }
    }

    pub(super) fn start_fetches(&mut self, memory: u64, is_spilling: bool) {
        let buffer = self.limits.buffer_bytes;
        let is_wanted = |it: &Fetches| !it.urgent.is_empty() || !it.recalled.is_empty();
        if is_wanted(&self.fetches) && memory + self.fetches.bytes >= buffer / 16 * 15 {
            self.put_off_copies();
            self.put_off_expected();
        }
        // A full memory that nothing is about to free must not starve the reader that would.
        while (self.fetches.bytes == 0 && !is_spilling)
            || (self.fetches.bytes < buffer / 4 && memory + self.fetches.bytes < buffer)
        {
            let has_room = self.fetches.has_room && memory + self.fetches.bytes < buffer / 16 * 15;
            // With a full memory they come one at a time, and go straight to the spool.
            let is_alone = self.fetches.has_room && self.fetches.bytes == 0 && !is_spilling;
            let may_adopt = is_alone || (has_room && self.fetches.bytes <= buffer / 16);
            let next = (self.fetches.urgent.pop_front())
                .or_else(|| has_room.then(|| self.next_ahead())?)
                .or_else(|| self.fetches.recalled.pop_front_if(|_| may_adopt));
            let Some(name) = next else { break };
            if let Some(entry) = self.entries.get(&name).filter(|entry| entry.fetch == Fetch::Queued) {
                let detour = self.detours.round(entry.holder.id, self.now).or(self.expected.copy_of(name));
                let detour = detour.filter(|_| entry.shared);
                self.ask(name, detour, if detour.is_none() { Asking::MayRedirect } else { Asking::IfThere });
            }
        }
        if !is_wanted(&self.fetches) {
            self.fetch_copies(memory);
        }
        self.fetch_expected(memory);
        if !self.fetches.recalled.is_empty() {
            self.fetches.review_soon(self.now);
        }
    }

    /// Asks `other` for a chunk, or else its holder. The cache comes before either.
    pub(super) fn ask(&mut self, name: ChunkName, other: Option<Peer>, asking: Asking) {
        self.cancel_fetch(name);
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        if entry.may_be_in_cache() {
            return self.ask_cache(name);
        }
        let (from, asking) = (other.unwrap_or(entry.holder), if entry.shared { asking } else { Asking::MayWait });
        entry.fetch = Fetch::From(from.id);
        self.fetches.bytes += entry.span.length;
        if entry.shared {
            self.fetches.referrers.insert(entry.holder);
        }
        let fresh = || Supplier {
            peer: from,
            asked: BTreeSet::new(),
            heard_at: self.now,
            served_at: self.now,
            answer_due: None,
            bytes: 0,
        };
        let supplier = self.fetches.suppliers.entry(from.id).or_insert_with(fresh);
        supplier.asked.insert(name);
        supplier.bytes += entry.span.length;
        self.fetches.review_soon(self.now);
        self.tell(from, Note::Fetch { name, asking });
    }

    pub(super) fn cancel_fetch(&mut self, name: ChunkName) {
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        match std::mem::replace(&mut entry.fetch, Fetch::No) {
            Fetch::From(engine) => {
                entry.slices.clear();
                self.fetches.bytes -= entry.span.length;
                let supplier = self.fetches.suppliers.get_mut(&engine).expect("it has been asked");
                supplier.asked.remove(&name);
                supplier.bytes -= entry.span.length;
                if supplier.asked.is_empty() {
                    self.fetches.suppliers.remove(&engine);
                }
            }
            Fetch::FromCache => self.fetches.bytes -= entry.span.length,
            Fetch::Lost => _ = self.fetches.lost.remove(&name),
            Fetch::No | Fetch::Queued => {}
        }
    }

    pub(super) fn is_asked(&self, engine: EngineId, name: ChunkName) -> bool {
        self.entries.get(&name).is_some_and(|entry| entry.fetch == Fetch::From(engine))
    }

    pub(super) fn hear_from(&mut self, engine: EngineId) {
        if let Some(supplier) = self.fetches.suppliers.get_mut(&engine) {
            (supplier.heard_at, supplier.answer_due) = (self.now, None);
        }
    }

    pub(super) fn on_suspect(&mut self, engine: EngineId) {
        if let Some(supplier) = self.fetches.suppliers.get_mut(&engine) {
            supplier.answer_due = Some(self.now + SILENCE_MAX);
            self.fetches.review_at = self.fetches.review_at.into_iter().chain(supplier.answer_due).min();
        }
    }

    pub(super) fn on_long_line(&mut self, holder: Peer) {
        self.fetches.is_in_long_line = true;
        if let Some((&name, _)) = self.entries.iter().find(|(_, it)| it.holder == holder && it.lender.is_some()) {
            self.report_long_line(holder, name);
        }
    }

    fn report_long_line(&mut self, holder: Peer, name: ChunkName) {
        if let Some(lender) = self.entries[&name].lender.filter(|it| it.peer.id != holder.id)
            && self.fetches.is_in_long_line
            && self.fetches.reported.insert(holder.id)
        {
            self.fetches.referrers.insert(lender.peer);
            self.tell(lender.peer, Note::InLineOf(holder));
        }
    }

    pub(super) fn on_redirect(&mut self, from: Peer, name: ChunkName, to: Peer, asking: Asking) {
        if self.is_asked(from.id, name) {
            // A holder that only ever points to others isn't silent.
            self.fetches.note_answer(from.id, self.now);
            self.report_long_line(from, name);
            let is_shunned = self.fetches.shunned.get(&to.id).is_some_and(|&until| self.now < until);
            match is_shunned || self.is_behind_slow_link(to) || to.id == self.me.id {
                true => self.ask(name, None, Asking::MayWait),
                false => self.ask(name, Some(to), asking),
            }
        }
    }

    pub(super) fn on_missing(&mut self, from: Peer, name: ChunkName) {
        if self.is_asked(from.id, name) {
            self.pass_over(from.id, name);
        }
    }

    /// The chunk is not to be had from the engine that was asked.
    pub(super) fn pass_over(&mut self, engine: EngineId, name: ChunkName) {
        if self.entries[&name].holder.id != engine {
            self.detours.avoid(engine);
            return self.ask(name, None, Asking::MayWait);
        }
        self.cancel_fetch(name);
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        // It was to be a second copy, so nobody will say where it is.
        if entry.lender.is_none() && !self.cover.is_claiming(name) {
            return self.remove(name);
        }
        entry.fetch = Fetch::Lost;
        entry.lender.into_iter().for_each(|lender| self.tell(lender.peer, Note::Lost(name)));
        self.fetches.lost.insert(name);
        self.fetches.review_soon(self.now);
    }

    /// Those that are only in a line are passed over.
    pub(super) fn leave_slow_suppliers(&mut self) {
        let asked = self.fetches.suppliers.iter().filter(|(_, it)| self.is_behind_slow_link(it.peer));
        let asked = asked.flat_map(|(&engine, it)| it.asked.iter().map(move |&name| (engine, name)));
        let relayed = Vec::from_iter(asked.filter(|(engine, name)| self.entries[name].holder.id != *engine));
        relayed.into_iter().for_each(|(engine, name)| self.pass_over(engine, name));
    }

    pub(super) fn stop_fetching_from(&mut self, engine: EngineId) {
        self.fetches.referrers.retain(|referrer| referrer.id != engine);
        self.fetches.shunned.insert(engine, self.now + SHUNNING);
        let asked = self.fetches.suppliers.get(&engine).map(|supplier| supplier.asked.clone());
        asked.into_iter().flatten().for_each(|name| self.pass_over(engine, name));
    }

    pub(super) fn review_fetches(&mut self) {
        let now = self.now;
        if self.fetches.review_at.take_if(|due| *due <= now).is_none() {
            return;
        }
        self.fetches.shunned.retain(|_, until| now < *until);
        let doublings = if now < self.fetches.doubled_until { self.fetches.doublings } else { 0 };
        let doublings = doublings.max(self.fetches.slowness().ilog2());
        let factor = 1 << doublings;
        // A holder that is silent may have left. Word of that can overtake the loan, and is then lost.
        let (mut late, mut doubtful) = (Vec::new(), Vec::from_iter(self.fetches.lost.iter().copied()));
        for (&engine, supplier) in &self.fetches.suppliers {
            let due = (supplier.heard_at + SILENCE_MAX * factor).min(supplier.served_at + COMING_MAX * factor);
            if now >= supplier.answer_due.unwrap_or(due) {
                for &name in &supplier.asked {
                    if self.entries[&name].holder.id == engine {
                        doubtful.push(name)
                    } else {
                        late.push((engine, name))
                    }
                }
            }
        }
        let asks_lenders = !doubtful.is_empty() && now >= self.fetches.lost_at + LOST_INTERVAL;
        if !late.is_empty() || (asks_lenders && doubtful.len() > self.fetches.lost.len()) {
            self.fetches.doublings = (doublings + 1).min(DOUBLINGS_MAX);
            self.fetches.doubled_until = now + COMING_MAX * factor * 2 + DOUBT_MEMORY;
        }
        for (engine, name) in late {
            self.expected.avoid(engine);
            self.fetches.shunned.insert(engine, now + SHUNNING);
            self.pass_over(engine, name);
        }
        if asks_lenders {
            self.fetches.lost_at = now;
            for name in doubtful {
                self.entries[&name].lender.into_iter().for_each(|lender| self.tell(lender.peer, Note::Lost(name)));
            }
            // What the holder said may have been about an earlier loan of the chunk, which it has since made again.
            for name in self.fetches.lost.clone() {
                if !self.fetches.shunned.contains_key(&self.entries[&name].holder.id) {
                    self.ask(name, None, Asking::MayWait);
                }
            }
        }
        if !self.fetches.suppliers.is_empty() || !self.fetches.lost.is_empty() {
            let answers = self.fetches.suppliers.values().filter_map(|it| it.answer_due).filter(|&due| due > now);
            self.fetches.review_at = answers.chain([now + REVIEW_INTERVAL * self.fetches.slowness()]).min();
        }
    }

    pub(super) fn withdraw(&mut self) {
        std::mem::take(&mut self.fetches.referrers).into_iter().for_each(|holder| self.tell(holder, Note::Withdrawn));
    }

    pub fn on_chunks(
        &mut self,
        from: Peer,
        portions: Vec<Portion>,
        pieces: Vec<Piece>,
        digests: &mut Digests,
    ) -> Validity {
        require(portions.len() == pieces.len(), "chunks without their data")?;
        self.tell(from, Note::Received(pieces.iter().map(|piece| piece.size() as u64).sum()));
        self.fetches.note_answer(from.id, self.now);
        portions.into_iter().zip(pieces).try_for_each(|(Portion { name, slice }, piece)| match (piece, slice) {
            (Piece::Data(bytes), None) => self.on_chunk(name, digests.span_of(&bytes), bytes),
            (Piece::Data(bytes), Some(slice)) => self.on_slice(from, name, slice, bytes),
            _ => Err("a chunk that isn't data"),
        })
    }

    fn on_chunk(&mut self, name: ChunkName, span: Span, bytes: Bytes) -> Validity {
        let Some(entry) = self.entries.get(&name).filter(|entry| entry.fetch != Fetch::No) else { return Ok(()) };
        require(span == entry.span, "data that doesn't match its digest")?;
        self.receive(name, bytes);
        Ok(())
    }

    /// Gives a chunk that has come into memory to all that wait for it.
    pub(super) fn deliver(&mut self, name: ChunkName) {
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        self.news.extend(entry.wanted.drain(..).map(News::Arrived));
        std::mem::take(&mut entry.askers).into_iter().for_each(|asker| self.queue_chunk(asker, name));
        self.touch(name);
    }
}
