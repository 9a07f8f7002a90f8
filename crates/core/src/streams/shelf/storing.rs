//! Keeps chunks' bytes in memory and in the spool. What has been read is spilled and evicted first.

use super::{Entry, Shelf};
use crate::checkpoints::Digests;
use crate::outbox::Outbox;
use crate::wire::ChunkName;
use crate::{Action, PagePart, Time};
use bytes::Bytes;
use offshoot_graph::Piece;
use std::collections::{BTreeMap, VecDeque};

const LOADS_MAX: usize = 4;

/// Where a chunk stands, with a number that says when it got there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rank {
    /// Its bytes aren't here.
    None,
    /// Nothing refers to it. It is kept in case another item, or another engine, wants it.
    Cached(u64),
    /// It is kept in case a reader has to start again.
    Read(u64),
    Unread(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PageState {
    Writing,
    Saved,
    Queued,
    Loading,
}

#[derive(Debug)]
struct Page {
    /// With where each starts in it.
    names: Vec<(u64, ChunkName)>,
    /// The starts of those that are being read.
    loading: Vec<u64>,
    /// How many of those still exist.
    live: usize,
    bytes: u64,
    state: PageState,
}

#[derive(Debug, Default)]
pub(super) struct Storage {
    /// The bytes of the chunks that are in memory, and of the pages.
    pub memory: u64,
    spooled: u64,
    /// How much of the buffer the rest of the engine has taken.
    yielded: u64,
    last_rank: u64,
    pub cached: BTreeMap<u64, ChunkName>,
    read: BTreeMap<u64, ChunkName>,
    /// Those in no page, in the order to spill them: what has been read, oldest first, and then the rest, newest first.
    unsaved: BTreeMap<(bool, u64), ChunkName>,
    /// Those that are in memory and in a saved page too, and when they were read back if they were.
    loaded: BTreeMap<ChunkName, Option<Time>>,
    pages: BTreeMap<u64, Page>,
    load_queue: VecDeque<u64>,
    loading: usize,
    dropped: Vec<u64>,
    /// Whether this engine is in a pool, whose next items may want what earlier ones have read.
    expects_items: bool,
    pub expiry: super::expiry::Expiry,
}

impl Rank {
    fn spill_order(self) -> Option<(bool, u64)> {
        match self {
            Self::None => None,
            Self::Cached(number) | Self::Read(number) => Some((false, number)),
            Self::Unread(number) => Some((true, u64::MAX - number)),
        }
    }
}

impl Shelf {
    pub fn spooled_bytes(&self) -> u64 {
        self.storage.spooled
    }

    /// Takes what the buffer is to shrink to, and gives what it does. Entries can't spill, so they mustn't fill it.
    pub fn shrink_buffer(&mut self, bytes: u64) -> u64 {
        let (whole, entries) = (self.limits.buffer_bytes, self.memory() - self.storage.memory);
        let bytes = bytes.max(whole / 4 + entries).min(whole);
        self.storage.yielded = whole - bytes;
        bytes
    }

    fn loaded_bytes_max(&self) -> u64 {
        (self.limits.buffer_bytes - self.storage.yielded) / 4 * 3
    }

    pub fn has_page(&self, page: u64) -> bool {
        self.storage.pages.contains_key(&page)
    }

    pub(super) fn store(&mut self, name: ChunkName, bytes: Bytes) {
        self.cancel_fetch(name);
        self.storage.memory += bytes.len() as u64;
        let replaced = self.entries.get_mut(&name).expect("the chunk exists").bytes.replace(bytes);
        assert!(replaced.is_none(), "a chunk is in memory once");
        self.rank(name);
    }

    fn set_rank(&mut self, name: ChunkName, rank: Rank) {
        let (entry, storage) = (self.entries.get_mut(&name).expect("the chunk exists"), &mut self.storage);
        let old = std::mem::replace(&mut entry.rank, rank);
        old.spill_order().and_then(|order| storage.unsaved.remove(&order));
        storage.unsaved.extend(rank.spill_order().filter(|_| entry.page.is_none()).map(|order| (order, name)));
        match old {
            Rank::Cached(number) => _ = storage.cached.remove(&number),
            Rank::Read(number) => _ = storage.read.remove(&number),
            Rank::None | Rank::Unread(_) => {}
        }
        match rank {
            Rank::Cached(number) => _ = storage.cached.insert(number, name),
            Rank::Read(number) => _ = storage.read.insert(number, name),
            Rank::None | Rank::Unread(_) => {}
        }
    }

    /// Puts a chunk in the queues that it belongs in now.
    pub(super) fn rank(&mut self, name: ChunkName) {
        let (entry, number) = (&self.entries[&name], self.storage.last_rank + 1);
        let rank = match () {
            () if !entry.is_here() => Rank::None,
            () if entry.is_unread() || entry.is_asked_for() => Rank::Unread(number),
            () if entry.is_referred_to() => Rank::Read(number),
            () => Rank::Cached(number),
        };
        if std::mem::discriminant(&rank) != std::mem::discriminant(&entry.rank) {
            self.storage.last_rank = number;
            self.set_rank(name, rank);
        }
        if matches!(rank, Rank::Cached(_)) && self.storage.loaded.contains_key(&name) {
            self.unload(name);
        }
    }

    fn unload(&mut self, name: ChunkName) {
        self.storage.loaded.remove(&name);
        let bytes = self.entries.get_mut(&name).expect("the chunk exists").bytes.take();
        self.storage.memory -= bytes.map_or(0, |bytes| bytes.len() as u64);
    }

    /// Drops a chunk's bytes, wherever they are.
    pub(super) fn discard(&mut self, name: ChunkName) {
        self.unload(name);
        self.set_rank(name, Rank::None);
        if let Some(id) = self.entries.get_mut(&name).expect("the chunk exists").page.take() {
            self.storage.pages.get_mut(&id).expect("the page exists").live -= 1;
            self.free_if_unused(id);
        }
    }

    fn free_if_unused(&mut self, id: u64) {
        let page = &self.storage.pages[&id];
        if page.live == 0 && matches!(page.state, PageState::Saved | PageState::Queued) {
            self.storage.spooled -= page.bytes;
            self.storage.pages.remove(&id);
            self.storage.dropped.push(id);
        }
    }

    /// A chunk whose bytes are lost is fetched again if it can be, and is void if not.
    fn lose(&mut self, name: ChunkName) {
        self.discard(name);
        if self.entries[&name].lender.is_none() && !self.entries[&name].may_be_in_cache() {
            return self.remove(name);
        }
        self.fetch_again(name);
        self.touch(name);
    }

    /// Drops the chunk that is least likely to be missed, if there is one that no reader has yet to read.
    pub fn evict(&mut self, even_retained: bool) -> bool {
        let retained = self.storage.read.values().next().filter(|_| even_retained);
        let oldest = self.storage.cached.values().next().or(retained).copied();
        oldest.map(|name| self.lose_unless_wanted(name)).is_some()
    }

    pub fn expect_items(&mut self) {
        self.storage.expects_items = true;
    }

    /// Drops the chunk that would be spilled next, if nobody will come here for it. In a line only the last engine keeps it.
    pub fn drop_spent(&mut self) -> bool {
        let is_spent =
            |name: &ChunkName| matches!(self.entries[name], Entry { rank: Rank::Cached(_), is_passed_on: true, .. });
        let is_kept = |name| self.storage.expects_items || self.keeping.has(name);
        let next = self.storage.unsaved.values().next().copied().filter(|name| is_spent(name) && !is_kept(*name));
        next.map(|name| self.lose_unless_wanted(name)).is_some()
    }

    /// It may have been wanted again since it was last ranked.
    pub(super) fn lose_unless_wanted(&mut self, name: ChunkName) {
        let rank = self.entries[&name].rank;
        self.rank(name);
        if self.entries[&name].rank == rank {
            self.lose(name);
        }
    }

    /// Whether it has so many chunks that nothing refers to that their entries alone are too much.
    pub fn has_excess_cache(&self) -> bool {
        self.storage.cached.len() as u64 * self.entry_bytes() > self.limits.buffer_bytes / 8
    }

    /// Frees the memory of one chunk that is in the spool too, and isn't next in line to be sent. One that was read back
    /// less than `age` ago stays while a reader is still in it.
    pub fn unload_one(&mut self, age: Time) -> bool {
        let may_go = |(name, loaded_at): &(&ChunkName, &Option<Time>)| {
            let entry = &self.entries[name];
            entry.queued == 0 && (!entry.is_unread() || loaded_at.is_none_or(|at| self.now >= at + age))
        };
        let idle = self.storage.loaded.iter().rfind(may_go).map(|(&name, _)| name);
        idle.map(|name| self.unload(name)).is_some()
    }

    /// The bytes of the next page, and whether its chunks have all been read.
    pub fn next_page(&self) -> Option<(u64, bool)> {
        let (&(is_unread, _), _) = self.storage.unsaved.first_key_value()?;
        Some((self.page_names().map(|name| self.entries[&name].span.length).sum(), !is_unread))
    }

    fn page_names(&self) -> impl Iterator<Item = ChunkName> {
        let (first, mut bytes) = (self.storage.unsaved.keys().next().map(|order| order.0), 0);
        let alike = self.storage.unsaved.iter().take_while(move |(order, _)| Some(order.0) == first);
        alike.map(|(_, &name)| name).take_while(move |name| {
            let has_room = bytes < self.limits.page_bytes;
            bytes += self.entries[name].span.length;
            has_room
        })
    }

    pub fn begin_page(&mut self, id: u64) -> Vec<Piece> {
        let (mut names, mut pieces, mut bytes) = (Vec::new(), Vec::new(), 0);
        for name in Vec::from_iter(self.page_names()) {
            let entry = self.entries.get_mut(&name).expect("the chunk exists");
            entry.page = Some(id);
            self.storage.unsaved.remove(&entry.rank.spill_order().expect("it is here"));
            let piece = Piece::Data(entry.bytes.clone().expect("it is in memory"));
            names.push((bytes, name));
            bytes += PagePart::extent_of(&piece);
            pieces.push(piece);
        }
        self.storage.spooled += bytes;
        let (live, loading) = (names.len(), Vec::new());
        self.storage.pages.insert(id, Page { live, names, loading, bytes, state: PageState::Writing });
        pieces
    }

    /// The chunks that are still in a page, with their starts there.
    fn names_in(&self, id: u64) -> Vec<(u64, ChunkName)> {
        let is_in = |(_, name): &(u64, ChunkName)| self.entries.get(name).is_some_and(|it| it.page == Some(id));
        self.storage.pages[&id].names.iter().copied().filter(is_in).collect()
    }

    /// Those of them that are asked for, and aren't in memory.
    fn awaited_in(&self, id: u64) -> Vec<(u64, ChunkName)> {
        let mut names = self.names_in(id);
        names.retain(|(_, name)| self.entries[name].bytes.is_none() && self.entries[name].is_asked_for());
        names
    }

    /// Gives the page's bytes.
    pub fn on_page_written(&mut self, id: u64, saved: bool) -> u64 {
        for (_, name) in self.names_in(id) {
            if saved {
                self.storage.loaded.insert(name, None);
                self.touch(name);
            } else {
                self.storage.pages.get_mut(&id).expect("the page exists").live -= 1;
                self.entries.get_mut(&name).expect("the chunk exists").page = None;
                self.set_rank(name, self.entries[&name].rank);
            }
        }
        let page = self.storage.pages.get_mut(&id).expect("the page exists");
        let bytes = page.bytes;
        page.state = PageState::Saved;
        self.free_if_unused(id);
        bytes
    }

    /// Has a chunk read from the spool, if it is only there, for a reader that will soon come to it.
    pub fn read_back(&mut self, name: ChunkName, stream: crate::streams::StreamId) {
        if self.entries[&name].page.is_some() && self.storage.memory < self.loaded_bytes_max() {
            self.want(name, stream);
        }
    }

    pub(super) fn load_soon(&mut self, name: ChunkName) {
        let Some(id) = self.entries.get(&name).filter(|it| it.bytes.is_none()).and_then(|it| it.page) else { return };
        let page = self.storage.pages.get_mut(&id).expect("the page exists");
        if page.state == PageState::Saved {
            page.state = PageState::Queued;
            self.storage.load_queue.push_back(id);
        }
    }

    pub(super) fn start_loads(&mut self, outbox: &mut Outbox) {
        let memory_max = self.loaded_bytes_max();
        let has_room = |storage: &Storage| storage.loading < LOADS_MAX && storage.memory < memory_max;
        let is_stuck = |storage: &Storage| storage.loading == 0 && !storage.load_queue.is_empty() && !has_room(storage);
        // What has only just come stays until its reader has had a turn, or two readers would undo each other for ever.
        while is_stuck(&self.storage) && self.unload_one(Time::from_nanos(1)) {}
        while (self.storage.loading == 0 || has_room(&self.storage))
            && let Some(id) = self.storage.load_queue.pop_front()
        {
            if self.has_page(id) {
                let starts = Vec::from_iter(self.awaited_in(id).into_iter().map(|(start, _)| start));
                let part = PagePart::new(starts.iter().map(|&start| start..start + 1));
                let page = self.storage.pages.get_mut(&id).expect("the page exists");
                (page.state, page.loading) = (PageState::Loading, starts);
                self.storage.loading += 1;
                outbox.act(Action::ReadPage { page: id, part });
            }
        }
        self.drop_pages(outbox);
    }

    pub fn drop_pages(&mut self, outbox: &mut Outbox) {
        self.storage.dropped.drain(..).for_each(|page| outbox.drop_page(page));
    }

    pub fn on_page_read(&mut self, id: u64, pieces: Option<Vec<Piece>>, digests: &mut Digests) {
        self.storage.loading -= 1;
        let (pieces, mut later) = (pieces.unwrap_or_default(), None);
        let starts = std::mem::take(&mut self.storage.pages.get_mut(&id).expect("the page exists").loading);
        for (start, name) in self.awaited_in(id) {
            match starts.binary_search(&start).map(|at| pieces.get(at)) {
                Err(_) => later = Some(name),
                Ok(Some(Piece::Data(bytes))) if digests.span_of(bytes) == self.entries[&name].span => {
                    self.storage.loaded.insert(name, Some(self.now));
                    self.store(name, bytes.clone());
                    self.deliver(name);
                }
                Ok(_) => self.lose(name),
            }
        }
        self.storage.pages.get_mut(&id).expect("the page exists").state = PageState::Saved;
        later.into_iter().for_each(|name| self.load_soon(name));
        self.free_if_unused(id);
    }
}
