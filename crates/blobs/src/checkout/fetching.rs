//! Gets the pages and chunks of one checkout.

use crate::exchange::{Exchange, Reply, Request, Wish};
use crate::lines::Member;
use crate::listing::{Listing, Page, decode_page};
use crate::{Hash, damaged, shortened};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

/// A provider is passed over once it has said nothing for this long,
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// or has given nothing for this long.
const BARREN_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Asker<'a> {
    pub exchange: &'a Exchange,
    pub snapshot: u64,
    pub is_wanted: &'a (dyn Fn() -> bool + Sync),
}

impl Asker<'_> {
    fn ask_root(&self, wish: Wish) -> io::Result<Reply> {
        self.exchange.ask_root(self.snapshot, wish, self.is_wanted)
    }
}

/// Copies the root's listing, and takes what pages it can from those of earlier trees.
pub struct Pages<'a> {
    asker: Asker<'a>,
    listing: &'a Listing,
    earlier: Vec<Listing>,
    /// By its hash, which of those has a page, and where.
    known: HashMap<u64, (usize, usize)>,
}

impl<'a> Pages<'a> {
    pub fn new(asker: Asker<'a>, listing: &'a Listing) -> Self {
        Self { asker, listing, earlier: Vec::new(), known: HashMap::new() }
    }

    pub fn learn(&mut self, earlier: Listing) {
        let (hashes, _) = earlier.hashes(0..usize::MAX, Duration::ZERO);
        self.known.extend(hashes.iter().enumerate().map(|(page, hash)| (shortened(hash), (self.earlier.len(), page))));
        self.earlier.push(earlier);
    }

    /// `None` past the last.
    pub fn get(&self, page: usize) -> io::Result<Option<Page>> {
        while self.listing.page_count() <= page {
            if self.listing.has_ended() {
                return Ok(None);
            }
            self.fetch_more()?;
        }
        self.listing.page(page).map(Some)
    }

    fn recall(&self, hash: &Hash) -> Option<Bytes> {
        let &(listing, page) = self.known.get(&shortened(hash))?;
        self.earlier[listing].text(page).ok().filter(|text| blake3::hash(text) == *hash)
    }

    fn fetch_more(&self) -> io::Result<()> {
        let first = self.listing.page_count();
        let Reply::Hashes(hashes, are_last) = self.asker.ask_root(Wish::Hashes(first))? else { return damaged() };
        let mut fetched = HashMap::new();
        for (page, hash) in (first..).zip(&hashes) {
            let mut text = fetched.remove(&page).or_else(|| self.recall(hash));
            if text.is_none() {
                let later = (first..).zip(&hashes).skip(page - first + 1);
                let unknown =
                    later.filter(|(_, hash)| !self.known.contains_key(&shortened(hash))).map(|(page, _)| page);
                let pages = Vec::from_iter([page].into_iter().chain(unknown));
                let Reply::Parts(texts) = self.asker.ask_root(Wish::Pages(pages.clone()))? else { return damaged() };
                fetched = pages.into_iter().zip(texts).collect();
                text = fetched.remove(&page);
            }
            let Some(text) = text else { return damaged() };
            self.listing.push_text(&text, decode_page(&text)?.len())?;
        }
        if are_last {
            self.listing.end();
        }
        Ok(())
    }
}

/// Gets chunks from the member that is ahead in the line, or else from the root.
pub struct Chunks<'a> {
    asker: Asker<'a>,
    member: Member,
    provider: Mutex<Option<Provider>>,
}

#[derive(Clone, Copy)]
struct Provider {
    member: Member,
    heard: Instant,
    helped: Instant,
}

impl<'a> Chunks<'a> {
    pub fn join(asker: Asker<'a>, checkout: u64, lack: Option<u64>) -> io::Result<Self> {
        let member = Member { peer: asker.exchange.me, checkout, lack, is_reachable: asker.exchange.is_reachable };
        let chunks = Self { asker, member, provider: Mutex::default() };
        chunks.ask_for_provider(None).map(|()| chunks)
    }

    fn ask_for_provider(&self, useless: Option<u64>) -> io::Result<()> {
        let Reply::Provider(member) = self.asker.ask_root(Wish::Join(self.member, useless))? else { return damaged() };
        let (mut provider, now) = (self.provider.lock(), Instant::now());
        if provider.map(|it| it.member) != member {
            *provider = member.map(|member| Provider { member, heard: now, helped: now });
        }
        Ok(())
    }

    pub fn window(&self) -> usize {
        self.asker.exchange.window
    }

    fn provider(&self) -> Option<Provider> {
        *self.provider.lock()
    }

    pub fn get(&self, numbers: &[u64]) -> io::Result<Vec<Bytes>> {
        let runs = numbers.chunk_by(|one, next| one + 1 == *next);
        let ranges: Vec<Range<u64>> = runs.map(|run| run[0]..run[0] + run.len() as u64).collect();
        while let Some(Provider { member, .. }) = self.provider() {
            // One that has ended says nothing, but has told the root.
            let is_worth_waiting = || {
                let is_alive = |it: Provider| it.heard.elapsed() < SILENCE_MAX && it.helped.elapsed() < BARREN_MAX;
                self.ask_for_provider(None).is_ok()
                    && self.provider().is_some_and(|it| it.member == member && is_alive(it))
            };
            let request =
                Request { snapshot: self.asker.snapshot, wish: Wish::Chunks(Some(member.checkout), ranges.clone()) };
            let (reply, now) = (self.asker.exchange.ask(member.peer, &request, &is_worth_waiting), Instant::now());
            self.provider.lock().iter_mut().filter(|_| reply.is_some()).for_each(|it| it.heard = now);
            match reply {
                Some(Reply::Parts(parts)) => {
                    self.provider.lock().iter_mut().for_each(|it| it.helped = now);
                    return Ok(parts);
                }
                Some(Reply::NotYet) if is_worth_waiting() => {}
                _ => self.ask_for_provider(Some(member.checkout))?,
            }
        }
        if let Reply::Parts(parts) = self.asker.ask_root(Wish::Chunks(None, ranges))? { Ok(parts) } else { damaged() }
    }
}
