//! What shows that a file hasn't changed, without reading it. A file of stamps has one for each entry of a listing.

use crate::entry::Entry;
use crate::listing::{Listing, Page};
use offshoot_os::{FileIdentity, read_at, write_at};
use std::fs::File;
use std::io;
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Stamp(u64);

impl Stamp {
    pub const MISSING: Self = Self(0);
    /// It has the right content, but perhaps not its mode and time.
    pub const UNFINISHED: Self = Self(1);
    /// A file of the right length, which may have been changed.
    pub const SUSPECT: Self = Self(2);

    pub fn of_content(path: &Path) -> io::Result<Self> {
        Ok(Self(crate::shortened(&crate::hash_of_file(path)?).max(3)))
    }

    /// No program can change a file, or what a folder holds, and keep its time of change.
    pub fn of(file: &FileIdentity) -> Self {
        let facts = [file.device, file.inode, file.size, file.modified_ns as u64, file.changed_ns as u64];
        Self(crate::short_hash(facts.map(u64::to_le_bytes).as_flattened()).max(3))
    }
}

pub struct Stamps(File);

impl Stamps {
    /// Makes the file if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    /// Those that were never written are [`Stamp::MISSING`].
    pub fn of(&self, page: &Page) -> io::Result<Vec<Stamp>> {
        let mut bytes = read_at(&self.0, page.first * 8, page.entries.len() * 8)?;
        bytes.resize(page.entries.len() * 8, 0);
        Ok(bytes.as_chunks().0.iter().map(|stamp| Stamp(u64::from_le_bytes(*stamp))).collect())
    }

    pub fn write(&self, first: u64, stamps: &[Stamp]) -> io::Result<()> {
        write_at(&self.0, first * 8, &Vec::from_iter(stamps.iter().flat_map(|stamp| stamp.0.to_le_bytes())))
    }
}

/// Goes through the entries of a listing, with their stamps.
pub struct Cursor<'a> {
    listing: &'a Listing,
    stamps: &'a Stamps,
    /// Has the listing get the page with this number, if there is to be one.
    await_page: &'a (dyn Fn(usize) -> io::Result<()> + Sync),
    next_page: usize,
    /// The next is last.
    ahead: Vec<(Entry, Stamp)>,
}

impl<'a> Cursor<'a> {
    pub fn new(listing: &'a Listing, stamps: &'a Stamps) -> Self {
        Self { listing, stamps, await_page: &|_| Ok(()), next_page: 0, ahead: Vec::new() }
    }

    /// For a listing that is still growing.
    pub fn awaiting(self, await_page: &'a (dyn Fn(usize) -> io::Result<()> + Sync)) -> Self {
        Self { await_page, ..self }
    }

    pub fn next_if(&mut self, is_wanted: impl Fn(&Entry) -> bool) -> io::Result<Option<(Entry, Stamp)>> {
        if self.ahead.is_empty() {
            (self.await_page)(self.next_page)?;
        }
        if self.ahead.is_empty() && self.next_page < self.listing.page_count() {
            let page = self.listing.page(self.next_page)?;
            let stamps = self.stamps.of(&page)?;
            self.ahead.extend(page.entries.into_iter().zip(stamps).rev());
            self.next_page += 1;
        }
        Ok(self.ahead.pop_if(|(entry, _)| is_wanted(entry)))
    }
}
