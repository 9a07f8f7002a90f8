//! Makes the listing of a source. A file is read only if it has changed since the last scan, of which the store keeps an index.

use crate::entry::{CHUNK_BYTES, Chunk, Entry, Kind, UNDATED};
use crate::listing::{Cutter, Listing, encode_page};
use crate::markers::Seal;
use crate::stamps::{Cursor, Stamp, Stamps};
use crate::store::{LISTING, STAMPS, Store};
use crate::{Hash, encode, parallel, short_hash};
use bytes::Bytes;
use offshoot_graph::objects::ObjectRange;
use offshoot_graph::{FileHeader, FileKind, FileLayout, FileTime};
use offshoot_os::FileIdentity;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::path::Path;
use std::time::SystemTime;

/// A file that changed more lately than this may change again with no sign of it, since the clock that dates files ticks.
const SETTLING_NS: i64 = 50_000_000;
/// The same for a disk that keeps whole seconds.
const COARSE_SETTLING_NS: i64 = 2_000_000_000;

/// For the folders of objects that don't say.
const USUAL_FOLDER_MODE: u32 = 0o755;

/// One match of a source.
pub struct Found {
    pub header: FileHeader,
    pub body: Option<Body>,
}

pub enum Body {
    /// How it was found, and the version for [`Scan::read`].
    File(FileIdentity, u64),
    /// All of one, which isn't read. The number tells it from any other with that URL and ETag.
    Object(ObjectRange, u64),
}

type Read<'a, E> = &'a (dyn Fn(&Path, u64, u64, usize) -> Result<Vec<u8>, E> + Sync);

pub struct Scan<'a, E> {
    /// Where the paths start.
    pub base: &'a Path,
    /// Tells the source from others with that base.
    pub name: u64,
    pub store: &'a Store,
    pub listing: &'a Listing,
    /// Takes a file, its version, an offset and a length. It fails unless it can give all that.
    pub read: Read<'a, E>,
    pub fail: fn(io::Error) -> E,
    /// If the seal must cover the order of the files' times, for the cache, the most memory that this may take.
    pub order_bytes_max: Option<usize>,
}

/// The entries of a page, some of which lack their hashes.
#[derive(Default)]
struct Draft {
    entries: Vec<Entry>,
    stamps: Vec<Stamp>,
    /// The places of those, with their files' versions.
    unread: Vec<(usize, u64)>,
}

impl<E: Send> Scan<'_, E> {
    pub fn run(&self, matches: impl Iterator<Item = Result<Found, E>> + Send) -> Result<Seal, E> {
        let key = short_hash(&encode(&(offshoot_os::path_bytes(self.base), self.name, offshoot_os::boot_id())));
        let open = |at: &Path, listing: fn(&Path) -> io::Result<Listing>| {
            listing(&at.join(LISTING)).ok().zip(Stamps::open(&at.join(STAMPS)).ok())
        };
        let last = self.store.index(key).and_then(|index| open(&index, Listing::open));
        let folder = self.store.begin_index();
        let mut next = folder.as_ref().and_then(|folder| open(folder, Listing::create));
        let mut drafter = Drafter {
            base: self.base,
            matches,
            known: last.as_ref().map(|(listing, stamps)| Cursor::new(listing, stamps)),
            began_ns: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as i64),
            disks: HashMap::new(),
            last_path: Bytes::new(),
            ready: VecDeque::new(),
            open: None,
        };
        let (mut sealer, mut count, mut bytes) = (Sealer::default(), 0, 0);
        let drafts = std::iter::from_fn(|| drafter.next_page().transpose());
        let add = |(Draft { entries, stamps, .. }, text): (Draft, Vec<u8>)| {
            self.listing.push_text(&text, entries.len()).map_err(self.fail)?;
            next.take_if(|(listing, all)| {
                listing.push_text(&text, entries.len()).and(all.write(count, &stamps)).is_err()
            });
            (count, bytes) = (count + entries.len() as u64, bytes + (text.len() + size_of_val(&stamps[..])) as u64);
            sealer.add(&entries, self.order_bytes_max).map_err(self.fail)
        };
        let scanned = parallel::in_order(parallel::cores(), drafts, |draft| self.complete(draft), add);
        folder.inspect(|folder| self.store.keep_index(folder, key, bytes));
        scanned.map(|()| sealer.finish())
    }

    fn complete(&self, mut draft: Draft) -> Result<(Draft, Vec<u8>), E> {
        for &(at, version) in &draft.unread {
            let place = draft.entries[at].place_in(self.base);
            // It is asked between the stamp and the reading. Any writer that comes later moves the stamp.
            if draft.stamps[at] != Stamp::MISSING && !offshoot_os::has_no_writer(&place) {
                draft.stamps[at] = Stamp::MISSING;
            }
            let chunk = draft.entries[at].chunk_mut().expect("only chunks are read");
            chunk.hash = blake3::hash(&(self.read)(&place, version, chunk.offset, chunk.len as usize)?).into();
        }
        let text = encode_page(&draft.entries);
        Ok((draft, text))
    }
}

struct Drafter<'a, M> {
    base: &'a Path,
    matches: M,
    /// The last scan.
    known: Option<Cursor<'a>>,
    began_ns: i64,
    /// By device, whether stamps can be trusted there.
    disks: HashMap<u64, bool>,
    last_path: Bytes,
    ready: VecDeque<Entry>,
    /// The file whose chunks follow those.
    open: Option<OpenFile>,
}

struct OpenFile {
    entry: Entry,
    layout: FileLayout,
    len: u64,
    /// Where its last chunk ended.
    end: Option<u64>,
    version: Version,
}

#[derive(Clone, Copy)]
enum Version {
    File(Stamp, u64),
    Object(Hash),
}

impl<E, M: Iterator<Item = Result<Found, E>>> Drafter<'_, M> {
    fn next_page(&mut self) -> Result<Option<Draft>, E> {
        let (mut draft, mut cutter) = (Draft::default(), Cutter::default());
        while !draft.entries.last().is_some_and(|last| cutter.ends_with(last)) && self.add_entry(&mut draft)? {}
        Ok((!draft.entries.is_empty()).then_some(draft))
    }

    /// Says whether there was one.
    fn add_entry(&mut self, draft: &mut Draft) -> Result<bool, E> {
        let (entry, stamp) = loop {
            if let Some(entry) = self.ready.pop_front() {
                break (entry, Stamp::MISSING);
            }
            if let Some(file) = &mut self.open
                && let Some(mut entry) = file.next_chunk()
            {
                let Version::File(stamp, version) = file.version else { break (entry, Stamp::MISSING) };
                if self.recall_hash(&mut entry, stamp).is_none() {
                    draft.unread.push((draft.entries.len(), version));
                }
                break (entry, stamp);
            }
            let Some(found) = self.matches.next() else { return Ok(false) };
            self.begin(found?);
        };
        draft.entries.push(entry);
        draft.stamps.push(stamp);
        Ok(true)
    }

    fn begin(&mut self, Found { header: FileHeader { path, kind, mode, layout, notes }, body }: Found) {
        let ends = (1..=path.len()).filter(|&end| path[end - 1] == b'/');
        for (depth, end) in ends.enumerate().filter(|&(_, end)| !self.last_path.starts_with(&path[..end])) {
            let mode = layout.folder_modes.get(depth).copied().flatten().unwrap_or(USUAL_FOLDER_MODE);
            let time = notes.folder_times.get(depth).copied().flatten().unwrap_or(UNDATED);
            self.ready.push_back(Entry { path: path.slice(..end), mode, time, kind: Kind::Folder, etag: None });
        }
        self.last_path = path.clone();
        let mut entry = Entry { path, mode, time: notes.time.unwrap_or(UNDATED), kind: Kind::Folder, etag: None };
        let (len, version) = match (kind, layout.same_as.clone(), body) {
            (FileKind::Symlink, ..) => {
                return self.ready.push_back(Entry { kind: Kind::Symlink(layout.target), ..entry });
            }
            (_, Some(first), _) => return self.ready.push_back(Entry { kind: Kind::HardLink(first), ..entry }),
            (_, None, None) => return self.ready.push_back(entry),
            (_, None, Some(Body::File(file, version))) => {
                (file.size, Version::File(self.stamp(&entry, &file), version))
            }
            (_, None, Some(Body::Object(object, place))) => {
                entry.etag = Some(object.etag.clone().unwrap_or_default());
                (object.size(), Version::Object(blake3::hash(&encode(&(object, place))).into()))
            }
        };
        self.open = Some(OpenFile { entry, layout, len, end: None, version });
    }

    fn stamp(&mut self, entry: &Entry, file: &FileIdentity) -> Stamp {
        let dates_changes = || offshoot_os::dates_every_change(&entry.place_in(self.base));
        let settling_ns = if file.changed_ns % 1_000_000_000 == 0 { COARSE_SETTLING_NS } else { SETTLING_NS };
        let is_telling = *self.disks.entry(file.device).or_insert_with(dates_changes)
            && file.changed_ns < self.began_ns - settling_ns;
        if is_telling { Stamp::of(file) } else { Stamp::MISSING }
    }

    fn recall_hash(&mut self, entry: &mut Entry, stamp: Stamp) -> Option<()> {
        fn position(entry: &Entry) -> (&[u8], Option<(u64, u32)>) {
            (&entry.path, entry.chunk().map(|chunk| (chunk.offset, chunk.len)))
        }
        loop {
            let next = self.known.as_mut()?.next_if(|known| position(known) <= position(entry));
            let (known, then) = next.inspect_err(|_| self.known = None).ok()??;
            if position(&known) == position(entry) && then == stamp && stamp != Stamp::MISSING {
                entry.chunk_mut()?.hash = known.chunk()?.hash;
                return Some(());
            }
        }
    }
}

impl OpenFile {
    /// A file with no data has one empty chunk.
    fn next_chunk(&mut self) -> Option<Entry> {
        let mut offset = self.end.unwrap_or(0);
        while let (true, hole) = self.layout.run_at(offset) {
            offset += hole;
        }
        let len =
            self.len.saturating_sub(offset).min(self.layout.run_at(offset).1).min(CHUNK_BYTES - offset % CHUNK_BYTES);
        let mut chunk = Chunk { offset, len: len as u32, ..Chunk::default() };
        if let Version::Object(version) = &self.version {
            chunk.hash = blake3::keyed_hash(version, &offset.to_le_bytes()).into();
        }
        let kind = match self.end.replace(offset + len) {
            None => Kind::File { len: self.len, first: chunk },
            Some(_) if len > 0 => Kind::More(chunk),
            Some(_) => return None,
        };
        Some(Entry { kind, ..self.entry.clone() })
    }
}

/// Covers what [`offshoot_graph::StreamDigest`] would of the files, apart from the times of empty folders.
#[derive(Default)]
struct Sealer {
    hasher: blake3::Hasher,
    /// With each file's place in the stream.
    times: Vec<(FileTime, u32)>,
}

impl Sealer {
    fn add(&mut self, entries: &[Entry], order_bytes_max: Option<usize>) -> io::Result<()> {
        self.hasher.update(&encode(&Vec::from_iter(entries.iter().map(|it| (&it.path, it.mode, &it.kind)))));
        let Some(bytes_max) = order_bytes_max else { return Ok(()) };
        for entry in entries.iter().filter(|entry| !entry.is_more() && entry.kind != Kind::Folder) {
            self.times.push((entry.time, self.times.len() as u32));
        }
        if size_of_val(&self.times[..]) > bytes_max { Err(io::ErrorKind::OutOfMemory.into()) } else { Ok(()) }
    }

    fn finish(mut self) -> Seal {
        let mut last = None;
        self.times.sort_unstable();
        for (time, place) in self.times {
            let is_tied = last.replace(time) == Some(time);
            self.hasher.update(&place.to_le_bytes()).update(&[is_tied.into()]);
        }
        Seal(self.hasher.finalize().into())
    }
}
