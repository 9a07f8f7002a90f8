//! Copies a whole tree, with its holes and links, a page of its listing on each thread.
//!
//! On Linux [`io::copy`] is `copy_file_range`, which shares the blocks where the disk can, as on XFS, Btrfs and ZFS.

use super::tree::{FILES, Tree};
use crate::entry::{Entry, Kind};
use crate::parallel;
use crate::stamps::{Stamp, Stamps};
use offshoot_filetree::{hard_link, real_place};
use offshoot_os::path_from_bytes;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::time::{Duration, SystemTime};

impl Tree {
    /// `to` is an empty folder, and `stamps` is a path for a new file. If it `is_checked`, wrong content is an error.
    pub fn copy_into(&self, to: &Path, stamps: &Path, is_checked: bool) -> io::Result<()> {
        let (from, stamps) = (self.folder.join(FILES), Stamps::open(stamps)?);
        self.for_each(|entry| if entry.kind == Kind::Folder { fs::create_dir(entry.place_in(to)) } else { Ok(()) })?;
        // A folder takes one new name at a time, so the threads work far apart.
        let count = self.listing.page_count();
        let stride = count.div_ceil(parallel::cores());
        let pages = (0..stride).flat_map(|first| (first..count).step_by(stride)).take(count).map(Ok);
        let copy_page = |page| {
            let page = self.listing.page(page)?;
            for entries in page.entries.chunk_by(|_, next| next.is_more()) {
                let (entry, copy) = (&entries[0], entries[0].place_in(to));
                match &entry.kind {
                    Kind::Folder | Kind::HardLink(_) => {}
                    Kind::Symlink(target) => offshoot_os::symlink(&path_from_bytes(target), &copy)?,
                    Kind::File { .. } | Kind::More(_) => {
                        self.copy_chunks(entries, &entry.place_in(&from), &copy, is_checked)?
                    }
                }
            }
            stamps.write(page.first, &vec![Stamp::UNFINISHED; page.entries.len()])
        };
        parallel::in_order(parallel::cores(), pages, copy_page, Ok)?;
        if self.note.has_hard_links {
            self.for_each(|entry| match &entry.kind {
                Kind::HardLink(first) => hard_link(&real_place(to, first)?, &entry.place_in(to)),
                _ => Ok(()),
            })?;
        }
        self.finish_with(to, &stamps)
    }

    /// `entries` are those of one file that one page has.
    fn copy_chunks(&self, entries: &[Entry], from: &Path, to: &Path, is_checked: bool) -> io::Result<()> {
        let (entry, mut original) = (&entries[0], File::open(from)?);
        let mut copy = File::options().write(true).create(true).truncate(false).open(to)?;
        if cfg!(unix) && entry.mode & 0o111 != 0 {
            // `finish` waits for this.
            _ = copy.lock_shared();
        }
        let mut chunks = Vec::new();
        for (entry, chunk) in entries.iter().filter_map(|entry| Some((entry, entry.chunk()?))) {
            if is_checked {
                let Some(bytes) = entry.read_in(&original, Some(&self.receipts))? else { return crate::damaged() };
                offshoot_os::write_at(&copy, chunk.offset, &bytes)?;
            } else {
                chunks.push(chunk);
            }
        }
        for run in chunks.chunk_by(|one, next| one.offset + u64::from(one.len) == next.offset) {
            let (start, len) = (run[0].offset, run.iter().map(|chunk| u64::from(chunk.len)).sum());
            if start > 0 {
                original.seek(SeekFrom::Start(start)).and_then(|_| copy.seek(SeekFrom::Start(start)))?;
            }
            if io::copy(&mut original.by_ref().take(len), &mut copy)? < len {
                return crate::damaged();
            }
        }
        match (&entry.kind, self.time_of(entry).try_into()) {
            (&Kind::File { len, .. }, _) if !entry.is_whole_file() => copy.set_len(len)?,
            // It saves `finish` two calls.
            (Kind::File { .. }, Ok(time)) => _ = copy.set_modified(SystemTime::UNIX_EPOCH + Duration::from_nanos(time)),
            _ => {}
        }
        Ok(())
    }
}
