//! Chunks that travel by reference. An engine that would only pass data on is sent a [`Loan`] in its place, and the one
//! that needs the bytes fetches them from their holder.
//!
//! - A loan goes wherever the data would have gone, so order, credit, barriers and rollbacks work as they do for bytes.
//! - Each engine on the way has one *lender*, and keeps the chunk for its *borrowers* until they release it.
//! - A chunk is *void* only on its lender's word, or when that is gone, and if it has no [second copy](second_copies).
//!   It then leaves a gap, like a lost page.
//! - A holder sends a shared chunk once. It points each later engine to the one before, so they form a line.

mod borrowers;
mod cached;
mod detours;
mod expected;
mod expiry;
mod fetching;
mod lines;
mod loans;
mod pace;
mod second_copies;
mod serving;
mod slices;
mod slow_hosts;
mod storing;

use super::{StreamId, Whereabouts};
use crate::checkpoints::Span;
use crate::outbox::Outbox;
use crate::wire::{Body, ChunkName, Loan, Note};
use crate::{EngineId, Limits, Peer, Time};
use bytes::Bytes;
use fetching::{Fetch, Fetches};
pub(crate) use second_copies::Stake;
use serving::Serving;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use storing::Storage;

/// What keeping track of one chunk costs.
const ENTRY_BYTES: u64 = 320;

/// A chunk, as a stream on this engine holds it.
#[derive(Clone, Debug)]
pub(crate) struct Reference {
    pub(super) name: ChunkName,
    /// What it stands for in the stream.
    pub(super) span: Span,
    pub(super) is_parcel: bool,
    pub(super) shared: bool,
    _held: Arc<Token>,
    /// Until the stream's readers have passed it.
    unread: Option<Arc<Token>>,
}

impl Reference {
    pub(super) fn pass(&mut self) {
        self.unread = None;
    }
}

/// Has its chunk looked at again when the last copy of it is dropped.
#[derive(Debug)]
struct Token(ChunkName, Arc<Mutex<Vec<ChunkName>>>);

impl Drop for Token {
    fn drop(&mut self) {
        self.1.lock().expect("nothing panics under it").push(self.0);
    }
}

/// An engine at the other end of some loans of one chunk.
#[derive(Clone, Copy, Debug)]
struct Party {
    peer: Peer,
    /// Those that haven't been released.
    loans: u32,
    /// Whether the borrower has said that it has read it.
    taken: bool,
}

#[derive(Debug)]
struct Entry {
    span: Span,
    parcel: Option<Span>,
    holder: Peer,
    shared: bool,
    /// Whether it has been read from a stream that many read.
    is_spread: bool,
    /// Whether making it again would take a command.
    is_costly: bool,
    /// Whether a borrower has had all that it wanted of it.
    has_been_fetched: bool,
    /// As in a [`Loan`], and whether this engine has found nothing there.
    address: Option<Bytes>,
    has_missed_cache: bool,
    held: Weak<Token>,
    unread: Weak<Token>,
    lender: Option<Party>,
    borrowers: borrowers::Borrowers,
    bytes: Option<Bytes>,
    page: Option<u64>,
    fetch: Fetch,
    /// Those that have come from the engine that it is being fetched from.
    slices: BTreeMap<u32, Bytes>,
    /// The streams whose readers wait for its bytes.
    wanted: Vec<StreamId>,
    /// Whether this engine is to take it off its lender.
    recalled: bool,
    /// Engines that wait for it, and the last that asked.
    askers: Vec<Peer>,
    last_asker: Option<Peer>,
    /// Whether another engine has been sent it, to which later ones will be pointed.
    is_passed_on: bool,
    /// How many times it, or a slice of it, is queued to be sent.
    queued: u32,
    /// Its place in the queues of what to spill and evict.
    rank: storing::Rank,
}

impl Entry {
    fn is_here(&self) -> bool {
        self.bytes.is_some() || self.page.is_some()
    }

    /// Whether some reader, here or further on, has yet to read it.
    fn is_unread(&self) -> bool {
        self.unread.strong_count() > 0 || !self.borrowers.have_all_read()
    }

    fn is_referred_to(&self) -> bool {
        self.held.strong_count() > 0 || !self.borrowers.is_empty()
    }

    fn is_asked_for(&self) -> bool {
        !self.wanted.is_empty() || !self.askers.is_empty() || self.queued > 0
    }
}

/// What the streams must hear.
#[derive(Debug)]
pub(super) enum News {
    /// A chunk that the stream's readers wait for is in memory.
    Arrived(StreamId),
    /// Some chunks have become void.
    Voided,
    /// One of them was unread. One that is spread doesn't count: every reader may have had what it needs.
    Missed(ChunkName),
    /// That was for lack of room.
    Overflowed,
    /// Some chunks that were unread no longer depend on another engine.
    Taken,
    /// This child holds a chunk in another's place.
    Claimed(EngineId),
}

pub(super) struct Shelf {
    me: Peer,
    limits: Limits,
    now: Time,
    entries: BTreeMap<ChunkName, Entry>,
    /// Chunks to look at again.
    changed: Arc<Mutex<Vec<ChunkName>>>,
    /// How many entries have borrowers.
    lent: usize,
    /// When a borrower last did anything with a loan.
    active_at: Time,
    /// How long after that an engine with no more work has its chunks taken off it.
    patience: Time,
    /// Whether its place is wanted, and it has yet to ask for that.
    is_hurried: bool,
    /// Whether this engine has no more work, and only waits to be rid of its chunks.
    is_closing: bool,
    fetches: Fetches,
    cache_orders: cached::CacheOrders,
    detours: detours::Detours,
    cover: second_copies::Cover,
    keeping: second_copies::Keeping,
    expected: expected::Expected,
    serving: Serving,
    slow_hosts: BTreeMap<std::net::IpAddr, crate::wire::SlowHost>,
    lines: lines::Lines,
    storage: Storage,
    notes: BTreeMap<EngineId, (Peer, Vec<Note>)>,
    news: Vec<News>,
}

impl Shelf {
    pub fn new(me: Peer, limits: Limits, patience: Time, now: Time) -> Self {
        let (entries, changed, fetches, serving, lines, storage, notes, news) = Default::default();
        let (lent, active_at, is_closing) = (0, now, false);
        Self {
            me,
            limits,
            now,
            entries,
            changed,
            lent,
            active_at,
            patience,
            is_hurried: false,
            is_closing,
            fetches,
            cache_orders: Default::default(),
            detours: Default::default(),
            cover: Default::default(),
            keeping: Default::default(),
            expected: Default::default(),
            serving,
            slow_hosts: BTreeMap::new(),
            lines,
            storage,
            notes,
            news,
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// What it takes of the engine's memory.
    pub fn memory(&self) -> u64 {
        self.storage.memory + self.entries.len() as u64 * self.entry_bytes() + self.expected_bytes_in_memory()
    }

    pub fn payload_bytes(&self) -> u64 {
        self.storage.memory
    }

    /// In proportion where the limits are tiny.
    fn entry_bytes(&self) -> u64 {
        ENTRY_BYTES.min(self.limits.lend_bytes_min / 8)
    }

    /// Whether it keeps track of as many chunks as it should.
    pub fn is_crowded(&self) -> bool {
        self.tracked_bytes() >= self.limits.buffer_bytes / 8
    }

    fn tracked_bytes(&self) -> u64 {
        (self.entries.len() - self.storage.cached.len()) as u64 * self.entry_bytes()
    }

    pub fn contains(&self, name: ChunkName) -> bool {
        self.entries.contains_key(&name)
    }

    pub fn bytes(&self, name: ChunkName) -> Option<Bytes> {
        self.entries.get(&name)?.bytes.clone()
    }

    /// Whether a reader has yet to read the chunk, and its bytes are only on another engine.
    pub fn is_at_risk(&self, name: ChunkName) -> bool {
        self.entries.get(&name).is_some_and(|entry| entry.is_unread() && !entry.is_here())
    }

    pub fn locate(&self, name: ChunkName, span: Span) -> Whereabouts {
        match self.entries.get(&name).filter(|entry| entry.parcel.unwrap_or(entry.span) == span) {
            None => Whereabouts::Gone,
            Some(entry) if entry.is_here() => Whereabouts::Here,
            Some(entry) if entry.is_unread() => Whereabouts::Awaited,
            Some(_) => Whereabouts::Elsewhere,
        }
    }

    /// Whether another engine may still come for something.
    pub fn is_needed(&self) -> bool {
        self.lent > 0 || !self.serving.is_idle() || (!self.is_closing && !self.storage.cached.is_empty())
    }

    pub fn has_work(&self) -> bool {
        !self.notes.is_empty()
            || !self.cache_orders.is_empty()
            || !self.changed.lock().expect("nothing panics under it").is_empty()
    }

    pub fn take_news(&mut self) -> Vec<News> {
        std::mem::take(&mut self.news)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [self.fetches.poll_timeout(), self.serving.poll_timeout(), self.lines.poll_timeout(), self.recall_due()]
            .into_iter()
            .chain([self.cover.poll_timeout()])
            .flatten()
            .min()
    }

    pub fn tick(&mut self) {
        self.review_fetches();
        self.reassure_askers();
        self.review_lines();
        if self.recall_due().is_some_and(|due| due <= self.now) {
            self.recall(false);
        }
    }

    /// Does all that is due, and sends what it has to say. `memory` is what the whole engine holds, and `is_spilling` whether
    /// that is about to fall.
    pub fn work(&mut self, outbox: &mut Outbox, memory: u64, is_spilling: bool) {
        loop {
            let changed = std::mem::take(&mut *self.changed.lock().expect("nothing panics under it"));
            if changed.is_empty() {
                break;
            }
            changed.into_iter().for_each(|name| self.review(name));
        }
        self.start_fetches(memory, is_spilling);
        self.cache_orders.give(outbox);
        self.send_chunks(outbox);
        self.start_loads(outbox);
        for (to, notes) in std::mem::take(&mut self.notes).into_values() {
            outbox.send(to, Body::Lending(notes));
        }
    }

    pub fn on_note(&mut self, from: Peer, note: Note) {
        match note {
            Note::Taken { name, loans } => self.on_returned(from, name, loans, false),
            Note::Release { name, loans } => self.on_returned(from, name, loans, true),
            Note::Lost(name) => self.on_lost(from, name),
            Note::Moved { name, holder } => self.on_moved(from, name, holder),
            Note::Void(name) => self.on_void(from.id, name),
            Note::Recall { insists } => self.on_recall(from, insists),
            Note::Fetch { name, asking } => self.on_fetch(from, name, asking),
            Note::Received(bytes) => self.on_received(from, bytes),
            Note::Abandoned(name) => self.on_abandoned(name),
            Note::Withdrawn => self.on_withdrawn(from.id),
            Note::Redirect { name, to, asking } => self.on_redirect(from, name, to, asking),
            Note::Detour { name, to } => self.on_detour(from, name, to),
            Note::Missing(name) => self.on_missing(from, name),
            Note::Coming => self.hear_from(from.id),
            Note::LongLine => self.on_long_line(from),
            Note::InLineOf(holder) => self.lines.note_member_elsewhere(from.id, holder),
            Note::Silent(engine) => self.bypass(engine),
            Note::Suspect(engine) => self.on_suspect(engine),
            Note::Keep(loan) => self.on_keep(*loan),
            Note::Forget(name) => self.stop_keeping(name),
            Note::Expect { errand, loans } => self.on_expect(errand, loans),
            Note::Unexpect { errand } => self.on_unexpect(errand),
            Note::Beside { engine, logs } => self.on_beside(engine, logs),
            Note::Claim(name) => self.on_claim(from, name),
            Note::Claimed { name, is_lent: true } => self.on_granted_claim(from, name),
            Note::Claimed { name, is_lent: false } => self.on_refused_claim(from.id, name),
        }
    }

    pub fn on_gone(&mut self, engine: EngineId) {
        self.notes.remove(&engine);
        self.detours.forget(engine);
        self.expected.avoid(engine);
        self.forget_child(engine);
        self.stop_serving(engine);
        self.stop_fetching_from(engine);
        self.end_loans_with(engine);
    }

    fn tell(&mut self, to: Peer, note: Note) {
        self.notes.entry(to.id).or_insert_with(|| (to, Vec::new())).1.push(note);
    }

    fn touch(&self, name: ChunkName) {
        self.changed.lock().expect("nothing panics under it").push(name);
    }

    fn entry(&mut self, Loan { name, span, parcel, holder, shared, address }: Loan) -> &mut Entry {
        self.touch(name);
        let entry = self.entries.entry(name).or_insert_with(|| Entry {
            span,
            parcel,
            holder,
            shared,
            is_spread: false,
            is_costly: false,
            has_been_fetched: false,
            address,
            has_missed_cache: false,
            held: Weak::new(),
            unread: Weak::new(),
            lender: None,
            borrowers: Default::default(),
            bytes: None,
            page: None,
            fetch: Fetch::No,
            slices: BTreeMap::new(),
            wanted: Vec::new(),
            recalled: false,
            askers: Vec::new(),
            last_asker: None,
            is_passed_on: false,
            queued: 0,
            rank: storing::Rank::None,
        });
        entry.shared |= shared;
        entry
    }

    /// A reference that has yet to be read.
    pub fn refer(&mut self, name: ChunkName, shared: bool) -> Reference {
        self.touch(name);
        let entry = self.entries.get_mut(&name).expect("a void chunk is in no stream");
        entry.is_spread |= shared;
        let [held, unread] = [&mut entry.held, &mut entry.unread].map(|weak| {
            let token = weak.upgrade().unwrap_or_else(|| Arc::new(Token(name, self.changed.clone())));
            *weak = Arc::downgrade(&token);
            token
        });
        let (span, is_parcel) = (entry.parcel.unwrap_or(entry.span), entry.parcel.is_some());
        Reference { name, span, is_parcel, shared, _held: held, unread: Some(unread) }
    }

    /// Brings a chunk's loans, and what is kept of it, into line with what needs it.
    fn review(&mut self, name: ChunkName) {
        let Some(entry) = self.entries.get_mut(&name) else { return };
        let (is_referred_to, is_unread) = (entry.is_referred_to(), entry.is_unread());
        // With its own copy this engine needs no lender, and the holder can drop its. Borrowers would have to move too.
        let is_adopted = entry.is_here() && (entry.recalled || entry.borrowers.is_empty());
        if let Some(lender) = entry.lender.take_if(|_| is_adopted || (!is_referred_to && entry.askers.is_empty())) {
            let is_yet_to_keep = !entry.is_here() && self.keeping.has(name);
            entry.recalled = false;
            self.tell(lender.peer, Note::Release { name, loans: lender.loans });
            self.news.push(News::Taken);
            return if is_yet_to_keep { self.drop_cover(name) } else { self.lose_lender(name) };
        }
        // A reader may start late, and its holder must then keep the chunk from being evicted.
        if let Some(lender) = entry.lender.as_mut().filter(|lender| lender.taken == is_unread) {
            lender.taken = !is_unread;
            let (to, loans) = (lender.peer, if is_unread { 0 } else { lender.loans });
            self.tell(to, Note::Taken { name, loans });
        }
        let entry = &self.entries[&name];
        if !is_unread || entry.is_here() {
            self.news.push(News::Taken);
        }
        let is_cached = (entry.shared && entry.is_here() && !self.is_closing) || self.keeping.has(name);
        let is_cached = is_cached || self.expected.is_coming(name);
        if is_referred_to || entry.is_asked_for() || is_cached { self.rank(name) } else { self.remove(name) }
    }

    fn remove(&mut self, name: ChunkName) {
        self.cancel_fetch(name);
        self.discard(name);
        self.drop_cover(name);
        self.stop_keeping(name);
        let entry = self.entries.remove(&name).expect("the chunk exists");
        self.lent -= usize::from(!entry.borrowers.is_empty());
        entry.borrowers.peers().for_each(|borrower| self.tell(borrower, Note::Void(name)));
        entry.askers.iter().for_each(|&asker| self.tell(asker, Note::Missing(name)));
        if entry.is_referred_to() {
            self.news.push(News::Voided);
            self.news.extend((entry.is_unread() && !entry.is_spread).then_some(News::Missed(name)));
        }
    }
}
