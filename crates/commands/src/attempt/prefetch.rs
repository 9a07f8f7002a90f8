//! Looks at the next files of a large tree, and reads the small ones, on several threads.

use bytes::Bytes;
use offshoot_blobs::parallel;
use offshoot_filetree::{Entry, Seen, Sighting, TreeReader};
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A tree is large once it has given this many files.
const FILES_BEFORE: usize = 128;
const THREADS_MAX: usize = 6;
/// What a thread takes at a time.
const SHARE_FILES: usize = 32;
const FILE_BYTES_MAX: u64 = 64 << 10;
/// What a match takes besides its path and its body.
const MATCH_BYTES: usize = 512;

pub struct Prefetch {
    reader: TreeReader,
    given_files: usize,
    /// The reader's walk, once the tree has proved large.
    sightings: Option<Box<dyn Iterator<Item = io::Result<Sighting>> + Send>>,
    ready: VecDeque<io::Result<(Seen, Option<Bytes>)>>,
}

impl Prefetch {
    pub fn new(reader: TreeReader) -> Self {
        Self { reader, given_files: 0, sightings: None, ready: VecDeque::new() }
    }

    /// Gives the next match, with its content if that has been read. It holds about `spare_bytes` of those that follow.
    pub fn next(
        &mut self,
        spare_bytes: usize,
        open: impl Fn(&Path) -> io::Result<File> + Sync,
    ) -> io::Result<Option<(Entry, Option<Bytes>)>> {
        self.given_files += 1;
        if self.sightings.is_none() && self.given_files > FILES_BEFORE && spare_bytes > 0 {
            self.sightings = Some(Box::new(self.reader.sightings()));
        }
        let Some(sightings) = &mut self.sightings else {
            return Ok(self.reader.next().transpose()?.map(|entry| (entry, None)));
        };
        if self.ready.is_empty() {
            let held = AtomicUsize::new(0);
            let shares = std::iter::from_fn(|| {
                let share = (held.load(Relaxed) <= spare_bytes).then(|| Vec::from_iter(sightings.take(SHARE_FILES)))?;
                let bytes = share.iter().flatten().map(|sighting| MATCH_BYTES + sighting.path_bytes()).sum();
                held.fetch_add(bytes, Relaxed);
                (!share.is_empty()).then_some(Ok::<_, ()>(share))
            });
            // A file that can't be read is left for its turn, which reports that.
            let read = |seen: &Seen| {
                let (path, len) = seen.whole_file().filter(|(_, len)| *len <= FILE_BYTES_MAX)?;
                let add = |held| Some(held + len as usize).filter(|held| *held <= 2 * spare_bytes);
                held.fetch_update(Relaxed, Relaxed, add).ok()?;
                offshoot_os::read_at(&open(path).ok()?, 0, len as usize).ok().map(Bytes::from)
            };
            let fetch = |sighting: io::Result<Sighting>| {
                let seen = sighting?.look()?;
                let content = read(&seen);
                Ok((seen, content))
            };
            let threads = if spare_bytes > 0 { parallel::cores().min(THREADS_MAX) } else { 1 };
            let fetch_share = |share: Vec<_>| Ok(Vec::from_iter(share.into_iter().map(fetch)));
            _ = parallel::in_order(threads, shares, fetch_share, |fetched| {
                self.ready.extend(fetched);
                Ok(())
            });
        }
        let Some((seen, content)) = self.ready.pop_front().transpose()? else { return Ok(None) };
        Ok(Some((self.reader.describe(seen)?, content)))
    }
}
