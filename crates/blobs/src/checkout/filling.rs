//! Makes the entries that a tree is missing.

use super::fetching::{Pages, get_chunks};
use super::tree::{FILES, Note, SPARE, Tree, hex, hex_of_path};
use crate::entry::{Entry, Kind, UNDATED};
use crate::exchange::{Offer, REPLY_BYTES};
use crate::following::Follower;
use crate::stamps::Stamp;
use crate::store::NAME_BYTES;
use crate::{Hash, damaged, parallel};
use bytes::Bytes;
use offshoot_filetree::{check_link_target, check_relative, hard_link, real_place};
use offshoot_os::path_from_bytes;
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

const BATCH_CHUNKS_MAX: usize = 512;
/// Each small object takes a request, and a large one is better read in long ranges.
const OBJECT_BATCH_CHUNKS_MAX: usize = 16;
const OBJECT_BATCH_BYTES: usize = 1 << 20;

struct Wanted {
    number: u64,
    entry: Entry,
    /// Of its file's first chunk.
    first_hash: Hash,
}

/// Goes through the listing as it comes, makes what has no content, and gathers the rest.
struct Planner<'a> {
    tree: &'a Tree,
    files: &'a Path,
    pages: &'a Pages<'a>,
    next_page: usize,
    first_hash: Hash,
    first_number: u64,
    wanted: VecDeque<Wanted>,
    /// The numbers of the first entries of the objects that are wanted in several chunks.
    cut_objects: Vec<u64>,
    note: Note,
}

impl Tree {
    /// Says whether it wrote any content.
    pub fn fill(&mut self, pages: &Pages, follower: &Follower, offer: &Offer) -> io::Result<bool> {
        let mut has_written = false;
        let (files, note) = (&self.folder.join(FILES), self.note.clone());
        let mut planner = Planner {
            tree: self,
            files,
            pages,
            next_page: 0,
            first_hash: [0; 32],
            first_number: 0,
            wanted: VecDeque::new(),
            cut_objects: Vec::new(),
            note,
        };
        let batches = std::iter::from_fn(|| planner.next_batch().transpose());
        parallel::in_order(
            follower.window(),
            batches,
            |batch| self.write_batch(batch, files, follower).inspect(|filled| offer.set_filled(filled.clone())),
            |filled| {
                has_written = true;
                offer.set_filled(0..filled.end);
                Ok(())
            },
        )?;
        offer.set_filled(0..u64::MAX);
        let Planner { note, cut_objects, .. } = planner;
        self.note = note;
        self.compare_objects(&cut_objects, files, follower.asker)?;
        if self.note.has_hard_links {
            self.for_each(|entry| {
                let Kind::HardLink(first) = &entry.kind else { return Ok(()) };
                let place = entry.place_in(files);
                hard_link(&real_place(files, first)?, &place).map_err(explain_clash)?;
                self.link_of(entry).map_or(Ok(()), |link| hard_link(&place, &link))
            })?;
        }
        Ok(has_written)
    }

    pub fn for_each(&self, mut visit: impl FnMut(&Entry) -> io::Result<()>) -> io::Result<()> {
        self.pages().try_for_each(|page| {
            self.listing.page(page?)?.entries.iter().try_for_each(|entry| visit(entry).map_err(entry.blame()))
        })
    }

    /// Gives the numbers that it spans.
    fn write_batch(&self, batch: Vec<Wanted>, files: &Path, follower: &Follower) -> io::Result<Range<u64>> {
        let spares = Vec::from_iter(batch.iter().map(|wanted| self.find_spare(wanted)));
        let absent = Vec::from_iter(batch.iter().zip(&spares).filter(|(_, it)| it.is_none()).map(|(it, _)| it.number));
        let mut fetched = get_chunks(follower, &absent)?.into_iter();
        for (Wanted { entry, .. }, spare) in batch.iter().zip(spares) {
            let Some(bytes) = spare.or_else(|| fetched.next()) else { return damaged() };
            self.write_chunk(entry, &entry.place_in(files), &bytes).map_err(entry.blame())?;
        }
        Ok(batch.last().map_or(0..0, |last| batch[0].number..last.number + 1))
    }

    fn find_spare(&self, Wanted { entry, first_hash, .. }: &Wanted) -> Option<Bytes> {
        let chunk = entry.chunk()?;
        let look = |key| entry.read_from(&self.folder.join(SPARE).join(key), Some(&self.receipts)).ok()?;
        match () {
            _ if chunk.len == 0 => Some(Bytes::new()),
            _ if self.note.spare_bytes == 0 => None,
            _ => look(hex(first_hash)).or_else(|| look(Some(entry).filter(|it| !it.is_whole_file()).map(hex_of_path)?)),
        }
    }

    fn create(&self, entry: &Entry, place: &Path) -> io::Result<File> {
        let file = File::create_new(place).map_err(explain_clash)?;
        // Where there can be none, a copy is made later.
        _ = self.link_of(entry).map(|link| fs::hard_link(place, link));
        Ok(file)
    }

    fn write_chunk(&self, entry: &Entry, place: &Path, bytes: &[u8]) -> io::Result<()> {
        let Some(chunk) = entry.chunk().filter(|chunk| chunk.len as usize == bytes.len()) else { return damaged() };
        let file =
            if entry.is_whole_file() { self.create(entry, place) } else { File::options().write(true).open(place) }?;
        if cfg!(unix) && entry.mode & 0o111 != 0 {
            // `finish` waits for this.
            _ = file.lock_shared();
        }
        offshoot_os::write_at(&file, chunk.offset, bytes)?;
        if entry.etag.is_some() {
            self.receipts.add(&chunk.hash, bytes)?;
        }
        if let (true, Ok(time)) = (entry.is_whole_file(), self.time_of(entry).try_into()) {
            // It saves `finish` two calls.
            _ = file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_nanos(time));
        }
        Ok(())
    }
}

impl Planner<'_> {
    fn next_batch(&mut self) -> io::Result<Option<Vec<Wanted>>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let (mut bytes_max, mut chunks_max) = (REPLY_BYTES, BATCH_CHUNKS_MAX);
        while bytes < bytes_max && batch.len() < chunks_max {
            if let Some(wanted) = self.wanted.pop_front() {
                if wanted.entry.etag.is_some() {
                    (bytes_max, chunks_max) = (OBJECT_BATCH_BYTES, OBJECT_BATCH_CHUNKS_MAX);
                }
                bytes += wanted.entry.chunk().map_or(0, |chunk| chunk.len as usize);
                batch.push(wanted);
            } else if !self.plan_page()? {
                break;
            }
        }
        Ok((!batch.is_empty()).then_some(batch))
    }

    /// Says whether there was one.
    fn plan_page(&mut self) -> io::Result<bool> {
        let Some(page) = self.pages.get(self.next_page)? else { return Ok(false) };
        let mut stamps = self.tree.stamps.of(&page)?;
        for ((number, entry), stamp) in (page.first..).zip(page.entries).zip(&mut stamps) {
            self.note.whole.add(&entry);
            self.note.has_hard_links |= matches!(entry.kind, Kind::HardLink(_));
            self.note.bytes +=
                entry.chunk().map_or(0, |it| u64::from(it.len)).next_multiple_of(NAME_BYTES).max(NAME_BYTES);
            if let Kind::File { first, .. } = entry.kind {
                (self.first_hash, self.first_number) = (first.hash, number);
            }
            if *stamp == Stamp::MISSING {
                *stamp = Stamp::UNFINISHED;
                self.begin(&entry).map_err(entry.blame())?;
                let is_cut = entry.etag.is_some() && entry.chunk().is_some() && !entry.is_whole_file();
                if is_cut && self.cut_objects.last() != Some(&self.first_number) {
                    self.cut_objects.push(self.first_number);
                }
                // It would hold the paths of its whole page.
                let entry = Entry { path: Bytes::copy_from_slice(&entry.path), ..entry };
                self.wanted.extend(entry.chunk().is_some().then_some(Wanted {
                    number,
                    entry,
                    first_hash: self.first_hash,
                }));
            } else if entry.time == UNDATED {
                *stamp = Stamp::UNFINISHED;
            }
        }
        if self.next_page == 0 {
            self.note.opening = self.note.whole.clone();
        }
        self.next_page += 1;
        self.tree.stamps.write(page.first, &stamps).map(|()| true)
    }

    /// Each folder is made before what it holds, and nothing is replaced, so nothing is written through a link.
    fn begin(&self, entry: &Entry) -> io::Result<()> {
        let refusal = |why| io::Error::new(ErrorKind::InvalidInput, why);
        check_relative(entry.name()).map_err(refusal)?;
        let place = entry.place_in(self.files);
        match &entry.kind {
            Kind::Folder => match fs::create_dir(&place) {
                Err(_) if place.symlink_metadata().is_ok_and(|found| found.is_dir()) => Ok(()),
                made => made.map_err(explain_clash),
            },
            Kind::Symlink(target) => {
                check_link_target(target).map_err(refusal)?;
                offshoot_os::symlink(&path_from_bytes(target), &place).map_err(explain_clash)
            }
            &Kind::File { len, .. } if !entry.is_whole_file() => {
                let file = self.tree.create(entry, &place)?;
                _ = cfg!(unix).then(|| file.lock_shared());
                file.set_len(len)
            }
            _ => Ok(()),
        }
    }
}

/// No listing has a path twice.
fn explain_clash(error: io::Error) -> io::Error {
    let why =
        "it and another would be one file, since this file system ignores case, or an object has the name of a folder";
    if error.kind() == ErrorKind::AlreadyExists { io::Error::new(error.kind(), why) } else { error }
}
