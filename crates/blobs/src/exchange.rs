//! What the engines of a run ask each other about snapshots, and how they answer.
//!
//! Whoever gives a chunk has just checked its hash. Only the root's refusal is final.

use crate::blob::Prefix;
use crate::entry::{Chunk, Entry};
use crate::lines::{Line, Member};
use crate::listing::{Listing, Page};
use crate::receipts::Receipts;
use crate::{Hash, Store, damaged, store};
use bytes::Bytes;
use offshoot_graph::objects::{Check, ObjectRange, ReadError};
use parking_lot::{Condvar, Mutex, RwLock};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// A reply has about this much, or one chunk or page more.
pub const REPLY_BYTES: usize = 512 << 10;
const HASHES_MAX: usize = 4096;
/// How long a request may wait for what it asks for, before it is told to come again.
pub const HOLD_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    pub id: u64,
    pub address: SocketAddr,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub(crate) snapshot: u64,
    pub(crate) wish: Wish,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Wish {
    /// Of the pages from this one on.
    Hashes(usize),
    /// The reply may have only the first of them.
    Pages(Vec<usize>),
    /// By the numbers of their entries, from that checkout or else from the source.
    Chunks(Option<u64>, Vec<Range<u64>>),
    /// Of that copy of a blob.
    Bytes(u64, Range<u64>),
    /// With a checkout that has been of no help.
    Join(Member, Option<u64>),
    Leave(u64),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// With whether they are the last.
    Hashes(Vec<Hash>, bool),
    Parts(Vec<Bytes>),
    /// Where each of the chunks is to be read.
    Located(Vec<ObjectRange>),
    Provider(Option<Member>),
    NotYet,
    Refused(String),
    /// The same for a file that isn't what the run first read.
    Changed(String),
}

impl Request {
    pub fn has_large_reply(&self) -> bool {
        matches!(self.wish, Wish::Pages(_) | Wish::Chunks(..) | Wish::Bytes(..))
    }
}

/// Takes requests to [`Exchange::answer`] on other engines, and to buckets.
pub trait Carrier: Send + Sync {
    /// It waits for as long as `is_wanted`, which it asks several times a second.
    fn ask(&self, to: Peer, request: &Request, is_wanted: &dyn Fn() -> bool) -> Option<Reply>;

    /// It doesn't wait.
    fn tell(&self, to: Peer, request: &Request);

    /// Gives all of each range. It waits as [`Self::ask`] does.
    fn read(&self, ranges: Vec<ObjectRange>, is_wanted: &dyn Fn() -> bool) -> Option<Result<Vec<Bytes>, ReadError>>;

    /// As [`Objects::check`](offshoot_graph::objects::Objects::check). It waits as [`Self::ask`] does.
    fn check(
        &self,
        _whole: ObjectRange,
        _is_wanted: &dyn Fn() -> bool,
    ) -> Option<Result<Option<Box<dyn Check>>, ReadError>> {
        Some(Ok(None))
    }
}

/// On the root, gives the snapshot with an id, or says why it can't be had.
pub type Origin = Box<dyn Fn(u64) -> Result<Snapshot, String> + Send + Sync>;

#[derive(Clone)]
pub struct Snapshot {
    pub content: Content,
    pub listing: Arc<Listing>,
}

/// Where the chunks of a snapshot come from in the end.
#[derive(Clone)]
pub enum Content {
    /// On the root's disk.
    Folder(PathBuf),
    /// Engines read these for themselves.
    Objects(Arc<UrlOfPath>),
}

type UrlOfPath = dyn Fn(&[u8]) -> io::Result<String> + Send + Sync;

/// A checkout as others fetch from it.
pub struct Offer {
    pub listing: Arc<Listing>,
    receipts: Arc<Receipts>,
    /// Where its files are. Whoever moves them holds this for writing.
    pub place: RwLock<PathBuf>,
    /// The numbers of the entries that have their content. Replies come in any order, and a follower that waited for the
    /// first would fall behind by a whole window.
    filled: Mutex<Vec<Range<u64>>>,
    has_filled_more: Condvar,
}

impl Offer {
    pub fn new(listing: Arc<Listing>, receipts: Arc<Receipts>, place: PathBuf) -> Self {
        Self { listing, receipts, place: place.into(), filled: Mutex::default(), has_filled_more: Condvar::new() }
    }

    pub fn set_filled(&self, entries: Range<u64>) {
        let mut filled = self.filled.lock();
        filled.retain(|known| known.start < entries.start || known.end > entries.end);
        filled.push(entries);
        self.has_filled_more.notify_all();
    }
}

/// The place of a checkout or a blob in its line.
pub struct Membership {
    pub exchange: Arc<Exchange>,
    pub snapshot: u64,
    pub checkout: u64,
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.exchange.offers.lock().remove(&self.checkout);
        self.exchange.prefixes.lock().remove(&self.checkout);
        self.exchange.tell_root(self.snapshot, Wish::Leave(self.checkout));
    }
}

/// One engine's side.
pub struct Exchange {
    pub(crate) store: Store,
    pub(crate) me: Peer,
    pub(crate) is_reachable: bool,
    /// How many requests for chunks are under way at once.
    pub window: usize,
    pub(crate) offers: Mutex<HashMap<u64, Arc<Offer>>>,
    pub(crate) prefixes: Mutex<HashMap<u64, Arc<Prefix>>>,
    /// The last tree that the store didn't take, which this engine's next command may want.
    pub(crate) last_tree: Mutex<Option<PathBuf>>,
    root: Peer,
    pub(crate) carrier: Box<dyn Carrier>,
    origin: Origin,
    lines: Mutex<HashMap<u64, Line>>,
}

impl Exchange {
    pub fn new(
        store: Store,
        [me, root]: [Peer; 2],
        memory_bytes: u64,
        carrier: Box<dyn Carrier>,
        origin: Origin,
    ) -> Self {
        let (window, (offers, prefixes, last_tree, lines)) =
            ((memory_bytes >> 24).clamp(2, 16) as usize, Default::default());
        // An engine that only dials out has no port.
        let is_reachable = me.address.port() != 0;
        Self { store, me, is_reachable, window, offers, prefixes, last_tree, root, carrier, origin, lines }
    }

    /// Has other engines fetch only from the root, if `is_relayed`.
    pub fn relayed(self, is_relayed: bool) -> Self {
        Self { is_reachable: self.is_reachable && !is_relayed, ..self }
    }

    /// It blocks.
    pub fn trim_store(&self) {
        self.store.trim();
    }

    /// Gives up what takes room that running work may need. It blocks.
    pub fn give_way(&self) {
        self.store.trim();
        let is_cramped =
            |tree: &mut PathBuf| offshoot_os::free_disk_bytes(tree).is_ok_and(|it| it < store::RESERVE_BYTES);
        let cramping = self.last_tree.lock().take_if(is_cramped);
        cramping.inspect(|tree| store::remove(tree));
    }

    pub(crate) fn ask(&self, to: Peer, request: &Request, is_wanted: &dyn Fn() -> bool) -> Option<Reply> {
        if to == self.me { Some(self.answer(request.clone())) } else { self.carrier.ask(to, request, is_wanted) }
    }

    pub(crate) fn ask_root(&self, snapshot: u64, wish: Wish, is_wanted: &dyn Fn() -> bool) -> io::Result<Reply> {
        match is_wanted().then(|| self.ask(self.root, &Request { snapshot, wish }, is_wanted)).flatten() {
            Some(Reply::Changed(why)) => Err(io::Error::new(io::ErrorKind::Interrupted, ReadError::Changed(why))),
            Some(Reply::Refused(why)) => Err(io::Error::new(io::ErrorKind::Interrupted, why)),
            reply => reply.ok_or(io::ErrorKind::TimedOut.into()),
        }
    }

    pub(crate) fn tell_root(&self, snapshot: u64, wish: Wish) {
        match (Request { snapshot, wish }) {
            request if self.root == self.me => _ = self.answer(request),
            request => self.carrier.tell(self.root, &request),
        }
    }

    pub(crate) fn member(&self, checkout: u64, lack: Option<u64>) -> Member {
        Member { peer: self.me, checkout, lack, is_reachable: self.is_reachable }
    }

    /// Takes an engine that has ended out of every line.
    pub fn forget(&self, engine: u64) {
        self.lines.lock().values_mut().for_each(|line| line.forget(engine));
    }

    /// It blocks.
    pub fn answer(&self, request: Request) -> Reply {
        self.try_to_answer(request).unwrap_or_else(|error| match ReadError::behind(&error) {
            Some(ReadError::Changed(why)) => Reply::Changed(why.clone()),
            _ => Reply::Refused(error.to_string()),
        })
    }

    fn try_to_answer(&self, Request { snapshot, wish }: Request) -> io::Result<Reply> {
        let source = || (self.origin)(snapshot).map_err(io::Error::other);
        Ok(match wish {
            Wish::Hashes(first) => {
                let (hashes, are_last) = source()?.listing.hashes(first..first.saturating_add(HASHES_MAX), HOLD_MAX);
                Reply::Hashes(hashes, are_last)
            }
            Wish::Pages(pages) => {
                let listing = source()?.listing;
                reply_with(pages.into_iter().map(|page| listing.text(page)))?
            }
            Wish::Chunks(None, numbers) => match source()? {
                Snapshot { content: Content::Folder(base), listing } => read_chunks(&listing, &base, None, numbers)?,
                Snapshot { content: Content::Objects(url_of), listing } => {
                    let locate = |entry: &Entry, chunk: &Chunk| {
                        let (url, etag) = (url_of(&entry.path)?, entry.etag.clone().filter(|etag| !etag.is_empty()));
                        Ok(ObjectRange { url, etag, range: chunk.offset..chunk.offset + u64::from(chunk.len) })
                    };
                    Reply::Located(map_chunks(&listing, numbers, locate).collect::<io::Result<_>>()?)
                }
            },
            Wish::Chunks(Some(checkout), numbers) => {
                let offer = self.offers.lock().get(&checkout).cloned().ok_or(io::ErrorKind::NotFound)?;
                let is_early = |filled: &mut Vec<Range<u64>>| {
                    !numbers
                        .iter()
                        .all(|wanted| filled.iter().any(|it| it.start <= wanted.start && wanted.end <= it.end))
                };
                if offer.has_filled_more.wait_while_for(&mut offer.filled.lock(), is_early, HOLD_MAX).timed_out() {
                    return Ok(Reply::NotYet);
                }
                read_chunks(&offer.listing, &offer.place.read(), Some(&offer.receipts), numbers)?
            }
            Wish::Bytes(copy, range) => {
                let prefix = self.prefixes.lock().get(&copy).cloned();
                prefix.ok_or(io::ErrorKind::NotFound)?.read(range)?
            }
            Wish::Join(member, useless) => {
                let mut lines = self.lines.lock();
                let line = lines.entry(snapshot).or_default();
                useless.inspect(|&checkout| line.pass_over(checkout));
                Reply::Provider(line.join(member))
            }
            Wish::Leave(checkout) => {
                self.lines.lock().entry(snapshot).and_modify(|line| line.leave(checkout));
                Reply::Provider(None)
            }
        })
    }
}

fn reply_with(mut parts: impl Iterator<Item = io::Result<Bytes>>) -> io::Result<Reply> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    while bytes < REPLY_BYTES
        && let Some(part) = parts.next().transpose()?
    {
        bytes += part.len();
        taken.push(part);
    }
    Ok(Reply::Parts(taken))
}

fn map_chunks<T>(
    listing: &Listing,
    numbers: Vec<Range<u64>>,
    work: impl Fn(&Entry, &Chunk) -> io::Result<T>,
) -> impl Iterator<Item = io::Result<T>> {
    let mut page = Page { first: 0, entries: Vec::new() };
    numbers.into_iter().flatten().map(move |number| {
        if page.get(number).is_none() {
            page = listing.page_with(number)?;
        }
        let Some((entry, chunk)) = page.get(number).and_then(|it| Some((it, it.chunk()?))) else { return damaged() };
        work(entry, chunk)
    })
}

fn read_chunks(
    listing: &Listing,
    tree: &Path,
    receipts: Option<&Receipts>,
    numbers: Vec<Range<u64>>,
) -> io::Result<Reply> {
    reply_with(map_chunks(listing, numbers, |entry, _| {
        let path = entry.place_in(tree);
        match entry.read_from(&path, receipts) {
            Ok(Some(bytes)) => Ok(bytes),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(io::Error::other(format!("can't read `{}`: {error}", path.display())))
            }
            _ => {
                let why = format!("`{}` has changed since the run first read it. Start a new run", path.display());
                Err(io::Error::other(ReadError::Changed(why)))
            }
        }
    }))
}
