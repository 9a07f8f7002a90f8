//! The entries of a tree, in a file of pages that are named by their hashes.
//!
//! Paths decide where pages end, so a change to one file leaves the other pages as they were. In the file, each page follows
//! its length and its count of entries, of 4 bytes each, and its hash.

use crate::entry::{Entry, Kind};
use crate::{Hash, damaged, short_hash};
use bytes::{Buf, Bytes};
use offshoot_os::{read_at, write_at};
use parking_lot::{Condvar, Mutex};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

const HEAD_BYTES: usize = 40;
const PAGE_ENTRIES_MEAN: u64 = 256;
const PAGE_ENTRIES_MAX: usize = 1024;
const PAGE_TEXT_BYTES_MAX: usize = 128 << 10;
/// One thread hashes all the content of a page.
const PAGE_CONTENT_BYTES_MAX: u64 = 16 << 20;

/// One thread may add pages while others read.
pub struct Listing {
    file: File,
    table: Mutex<Table>,
    has_grown: Condvar,
}

#[derive(Default)]
struct Table {
    pages: Vec<Place>,
    has_ended: bool,
}

#[derive(Clone)]
struct Place {
    bytes: Range<u64>,
    numbers: Range<u64>,
    hash: Hash,
}

pub struct Page {
    /// The number of its first entry in the listing.
    pub first: u64,
    pub entries: Vec<Entry>,
}

impl Table {
    /// Where a page goes that comes next.
    fn next_place(&self, len: u32, count: u32, hash: Hash) -> Place {
        let (end, first) = self.pages.last().map_or((0, 0), |last| (last.bytes.end, last.numbers.end));
        let start = end + HEAD_BYTES as u64;
        Place { bytes: start..start + u64::from(len), numbers: first..first + u64::from(count), hash }
    }
}

impl Listing {
    /// `file` is empty, and open for reading and writing.
    pub fn new(file: File) -> Self {
        Self { file, table: Mutex::default(), has_grown: Condvar::new() }
    }

    pub(crate) fn create(path: &Path) -> io::Result<Self> {
        File::create_new(path).map(Self::new)
    }

    /// Its last pages may be missing.
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let (file, mut table, mut end) = (File::open(path)?, Table { pages: Vec::new(), has_ended: true }, 0);
        while let head = read_at(&file, end, HEAD_BYTES)?
            && let Some((mut sizes, hash)) = head.split_last_chunk().filter(|_| head.len() == HEAD_BYTES)
        {
            let (len, count) = (sizes.get_u32_le(), sizes.get_u32_le());
            if len as usize > 4 * PAGE_TEXT_BYTES_MAX || !(1..=PAGE_ENTRIES_MAX).contains(&(count as usize)) {
                return damaged();
            }
            let place = table.next_place(len, count, *hash);
            end = place.bytes.end;
            table.pages.push(place);
        }
        Ok(Self { table: table.into(), ..Self::new(file) })
    }

    pub(crate) fn push_text(&self, text: &[u8], count: usize) -> io::Result<()> {
        let (len, count) = (text.len() as u32, count as u32);
        let place = self.table.lock().next_place(len, count, blake3::hash(text).into());
        let record = [&len.to_le_bytes()[..], &count.to_le_bytes(), &place.hash, text].concat();
        write_at(&self.file, place.bytes.start - HEAD_BYTES as u64, &record)?;
        self.table.lock().pages.push(place);
        self.has_grown.notify_all();
        Ok(())
    }

    /// Says that it has every page.
    pub fn end(&self) {
        self.table.lock().has_ended = true;
        self.has_grown.notify_all();
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.table.lock().has_ended
    }

    pub(crate) fn page_count(&self) -> usize {
        self.table.lock().pages.len()
    }

    /// The hashes of those of these pages that it has, and whether there will be no later ones.
    pub(crate) fn hashes(&self, pages: Range<usize>, patience: Duration) -> (Vec<Hash>, bool) {
        let mut table = self.table.lock();
        self.has_grown.wait_while_for(&mut table, |it| it.pages.len() <= pages.start && !it.has_ended, patience);
        let hashes = table.pages.iter().take(pages.end).skip(pages.start).map(|page| page.hash).collect();
        (hashes, table.has_ended && table.pages.len() <= pages.end)
    }

    pub(crate) fn digest(&self) -> Hash {
        let mut hasher = blake3::Hasher::new();
        for page in &self.table.lock().pages {
            hasher.update(&page.hash).update(&page.numbers.end.to_le_bytes());
        }
        hasher.finalize().into()
    }

    pub(crate) fn text(&self, page: usize) -> io::Result<Bytes> {
        let Some(Place { bytes, hash, .. }) = self.table.lock().pages.get(page).cloned() else { return damaged() };
        let text = read_at(&self.file, bytes.start, (bytes.end - bytes.start) as usize)?;
        if blake3::hash(&text) == hash { Ok(text.into()) } else { damaged() }
    }

    pub(crate) fn page(&self, page: usize) -> io::Result<Page> {
        let entries = decode_page(&self.text(page)?)?;
        Ok(Page { first: self.table.lock().pages[page].numbers.start, entries })
    }

    pub(crate) fn page_with(&self, number: u64) -> io::Result<Page> {
        let page = self.table.lock().pages.partition_point(|page| page.numbers.end <= number);
        self.page(page)
    }
}

impl Page {
    pub fn get(&self, number: u64) -> Option<&Entry> {
        self.entries.get(number.checked_sub(self.first)? as usize)
    }
}

/// Each path is given as how much it shares with the one before, and the rest.
pub fn encode_page(entries: &[Entry]) -> Vec<u8> {
    let (mut text, mut last) = (Vec::new(), &[][..]);
    for Entry { path, mode, time, kind, etag } in entries {
        let shared = last.iter().zip(path).take_while(|(one, other)| one == other).count();
        text = postcard::to_extend(&(shared, &path[shared..], mode, time, kind, etag), text).expect("it is plain data");
        last = path;
    }
    text
}

/// The paths share one buffer.
pub fn decode_page(mut text: &[u8]) -> io::Result<Vec<Entry>> {
    let (mut fields, mut paths, mut last) = (Vec::new(), Vec::new(), 0..0);
    while !text.is_empty() {
        let Ok(((shared, rest, others), after)) = postcard::take_from_bytes::<(usize, _, _)>(text) else {
            return damaged();
        };
        if shared > last.len() {
            return damaged();
        }
        paths.extend_from_within(last.start..last.start + shared);
        paths.extend_from_slice(rest);
        (last, text) = (last.end..paths.len(), after);
        fields.push((last.clone(), others));
    }
    let paths = Bytes::from(paths);
    let entry = |(path, (mode, time, kind, etag))| Entry { path: paths.slice(path), mode, time, kind, etag };
    Ok(fields.into_iter().map(entry).collect())
}

/// Tells where a page ends.
#[derive(Default)]
pub struct Cutter {
    entries: usize,
    text_bytes: usize,
    content_bytes: u64,
}

impl Cutter {
    pub fn ends_with(&mut self, entry: &Entry) -> bool {
        let target = if let Kind::Symlink(target) | Kind::HardLink(target) = &entry.kind { target.len() } else { 0 };
        self.entries += 1;
        self.text_bytes += entry.path.len() + target + entry.etag.as_ref().map_or(0, String::len);
        self.content_bytes += entry.chunk().map_or(0, |chunk| chunk.len.into());
        self.entries == PAGE_ENTRIES_MAX
            || self.text_bytes >= PAGE_TEXT_BYTES_MAX
            || self.content_bytes >= PAGE_CONTENT_BYTES_MAX
            || !entry.is_more() && short_hash(&entry.path).is_multiple_of(PAGE_ENTRIES_MEAN)
    }
}
