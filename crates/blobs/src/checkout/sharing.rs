//! Lets several commands use one read-only checkout. One at a time may borrow its folders, and the others get hard links.

use super::Checkout;
use crate::entry::{Entry, Kind};
use crate::parallel;
use crate::stamps::{Stamp, Stamps};
use offshoot_filetree::hard_link;
use offshoot_os::supervise::WriteWatch;
use offshoot_os::{FileIdentity, file_identity, file_mode, path_from_bytes, set_file_mode, set_modified};
use std::path::{Path, PathBuf};
use std::{fs, io};

const OUTLINES: &str = "outlines";
/// It is there unless the files are watched, on a disk that is known to date every write.
const CONTENTS: &str = "contents";

type Look = fn(&Path) -> io::Result<Stamp>;

/// A file's size, time and mode. Its time of change says nothing here, since each new link moves it.
fn outline(link: &Path) -> io::Result<Stamp> {
    let found = link.symlink_metadata()?;
    Ok(Stamp::of(&FileIdentity { device: 0, inode: 0, changed_ns: file_mode(&found).into(), ..file_identity(&found) }))
}

impl Checkout {
    pub(super) fn note_outlines(&mut self) -> io::Result<()> {
        self.note(OUTLINES, outline)?;
        self.watch = self.watch_files().ok();
        let sees_every_write = self.watch.is_some() && offshoot_os::dates_every_change(&self.place);
        if sees_every_write { Ok(()) } else { self.note(CONTENTS, Stamp::of_content) }
    }

    fn watch_files(&self) -> io::Result<WriteWatch> {
        let mut files = 0;
        self.tree.for_each(|entry| {
            files += usize::from(self.tree.link_of(entry).is_some());
            Ok(())
        })?;
        let watch = WriteWatch::new(files)?;
        self.tree.for_each(|entry| self.tree.link_of(entry).map_or(Ok(()), |link| watch.add(&link))).map(|()| watch)
    }

    fn note(&self, list: &str, outline: Look) -> io::Result<()> {
        let (outlines, files) = (Stamps::open(&self.place.join(list))?, self.files());
        let look = |entry: &Entry| {
            let Some(link) = self.tree.link_of(entry) else { return Ok(Stamp::MISSING) };
            // On a disk with no hard links, this makes a copy.
            outline(&link).or_else(|_| hard_link(&entry.place_in(&files), &link).and_then(|()| outline(&link)))
        };
        let note_page = |page| {
            let page = self.tree.listing.page(page)?;
            outlines.write(page.first, &page.entries.iter().map(look).collect::<io::Result<Vec<_>>>()?)
        };
        parallel::in_order(parallel::cores(), self.tree.pages(), note_page, Ok)
    }

    /// The first file that has been written, or has another time or mode, under any of its names. If it `reads`, content is
    /// compared where times may miss a write.
    pub fn find_changed(&self, reads: bool) -> io::Result<Option<PathBuf>> {
        let mut changed = self.compare(OUTLINES, |link, then| Ok(outline(link)? != then))?;
        // This comes second, since a write is reported after it is dated.
        if let (None, Some(watch)) = (&changed, &self.watch)
            && watch.has_heard()?
        {
            changed = self.compare(OUTLINES, |link, _| watch.has_heard_of(link))?;
        }
        if let (None, Some(watch)) = (&changed, &self.watch) {
            changed = watch.find_mapped_write(|is_suspect| self.find_other_content(is_suspect))?;
        }
        if changed.is_none() && reads && self.place.join(CONTENTS).exists() {
            changed = self.compare(CONTENTS, |link, then| Ok(Stamp::of_content(link)? != then))?;
        }
        Ok(changed)
    }

    fn find_other_content(&self, is_suspect: impl Fn(&Path) -> io::Result<bool>) -> io::Result<Option<PathBuf>> {
        let (mut suspect, mut changed) = (None, None);
        for page in self.tree.pages() {
            for entry in self.tree.listing.page(page?)?.entries.iter().filter(|entry| entry.chunk().is_some()) {
                if let Some(link) = self.tree.link_of(entry) {
                    suspect = is_suspect(&link)?.then_some(link);
                }
                if let Some(link) = suspect.as_ref().filter(|_| changed.is_none()) {
                    changed = entry
                        .read_from(link, Some(&self.tree.receipts))?
                        .is_none()
                        .then(|| path_from_bytes(&entry.path));
                }
            }
        }
        Ok(changed)
    }

    fn compare(
        &self,
        list: &str,
        differs: impl Fn(&Path, Stamp) -> io::Result<bool> + Sync,
    ) -> io::Result<Option<PathBuf>> {
        let (outlines, mut changed) = (Stamps::open(&self.place.join(list))?, None);
        let search_page = |page| {
            let page = self.tree.listing.page(page)?;
            for (entry, then) in page.entries.iter().zip(outlines.of(&page)?) {
                if self.tree.link_of(entry).map_or(Ok(false), |link| differs(&link, then))? {
                    return Ok(Some(path_from_bytes(&entry.path)));
                }
            }
            Ok(None)
        };
        parallel::in_order(parallel::cores(), self.tree.pages(), search_page, |found| {
            changed = changed.take().or(found);
            Ok(())
        })?;
        Ok(changed)
    }

    /// Whether all its files are back and as they were, and can be renamed into this empty folder.
    pub fn can_be_lent(&self, work: &Path) -> bool {
        let (here, there) = (self.place.join("trial"), work.join("trial"));
        let try_move =
            || fs::write(&here, []).and_then(|()| fs::rename(&here, &there)).and_then(|()| fs::remove_file(&there));
        let is_whole = |page: io::Result<usize>| {
            let stamps = page.and_then(|page| self.tree.stamps.of(&self.tree.listing.page(page)?));
            stamps.is_ok_and(|stamps| !stamps.contains(&Stamp::MISSING) && !stamps.contains(&Stamp::SUSPECT))
        };
        self.is_home() && self.tree.pages().all(is_whole) && try_move().is_ok()
    }

    /// Must precede [`Self::link_into`]. From then on a file may change while it is stamped, so the next checkout reads them all.
    pub fn distrust_stamps(&mut self) {
        self.tree.note.boot = None;
    }

    pub fn link_into(&self, work: &Path) -> io::Result<()> {
        self.tree.for_each(|entry| {
            let place = entry.place_in(work);
            match &entry.kind {
                Kind::Folder => offshoot_os::create_dir(&place),
                // Not every file system has times for links.
                Kind::Symlink(target) => offshoot_os::symlink(&path_from_bytes(target), &place)
                    .map(|()| _ = set_modified(&place, self.tree.time_of(entry))),
                _ => self.tree.link_of(entry).map_or(Ok(()), |link| hard_link(&link, &place)),
            }
        })?;
        self.tree.for_each(|entry| {
            let (Kind::Folder, place) = (&entry.kind, entry.place_in(work)) else { return Ok(()) };
            set_file_mode(&place, self.tree.mode_of(entry))
                .and_then(|()| set_modified(&place, self.tree.time_of(entry)))
        })
    }
}
