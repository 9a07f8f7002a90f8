//! Gets the pages and chunks of one checkout.

use crate::exchange::{Reply, Wish};
use crate::following::{Asker, Follower};
use crate::listing::{Listing, Page, decode_page};
use crate::{Hash, damaged, shortened};
use bytes::Bytes;
use offshoot_graph::objects::{ObjectRange, ReadError};
use std::collections::HashMap;
use std::io;
use std::time::Duration;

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
        self.await_page(page)?;
        (page < self.listing.page_count()).then(|| self.listing.page(page)).transpose()
    }

    pub fn await_page(&self, page: usize) -> io::Result<()> {
        while self.listing.page_count() <= page && !self.listing.has_ended() {
            self.fetch_more()?;
        }
        Ok(())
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

/// The chunks of these entries, from the member that is ahead in the line, or else from the source.
pub fn get_chunks(follower: &Follower, wanted: &[u64]) -> io::Result<Vec<Bytes>> {
    let mut chunks = Vec::new();
    while let Some(rest @ [_, ..]) = wanted.get(chunks.len()..) {
        let runs = rest.chunk_by(|one, next| one + 1 == *next);
        let numbers = Vec::from_iter(runs.map(|run| run[0]..run[0] + run.len() as u64));
        let given = follower.ask(|checkout| Wish::Chunks(Some(checkout), numbers.clone()))?.map(Reply::Parts);
        match given.map_or_else(|| follower.asker.ask_root(Wish::Chunks(None, numbers)), Ok)? {
            Reply::Parts(parts) if !parts.is_empty() => chunks.extend(parts),
            Reply::Located(places) if !places.is_empty() => chunks.extend(read_objects(follower.asker, &places)?),
            _ => return damaged(),
        }
    }
    Ok(chunks)
}

/// Places that follow one another take one request.
fn read_objects(asker: Asker, places: &[ObjectRange]) -> io::Result<impl Iterator<Item = Bytes>> {
    let runs =
        places.chunk_by(|one, next| (&one.url, &one.etag, one.range.end) == (&next.url, &next.etag, next.range.start));
    let joined = runs.clone().map(|run| run[0].part(0..run.iter().map(ObjectRange::size).sum())).collect();
    let read = asker.exchange.carrier.read(joined, asker.is_wanted).ok_or(io::ErrorKind::TimedOut)?;
    let wholes = runs.zip(read.map_err(refusal)?);
    Ok(wholes.flat_map(|(run, mut whole)| run.iter().map(move |place| whole.split_to(place.size() as usize))))
}

pub fn refusal(error: ReadError) -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, error)
}
