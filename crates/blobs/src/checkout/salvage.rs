//! Moves a tree, and leaves behind whatever isn't as its stamps say.

use super::tree::Tree;
use crate::entry::{Entry, Kind};
use crate::parallel;
use crate::stamps::Stamp;
use offshoot_os::{FileIdentity, file_identity, has_no_writer, path_bytes, path_from_bytes, random_id};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// What may have happened to a tree since it was stamped.
#[derive(Clone, Copy, PartialEq)]
pub enum Doubt {
    None,
    Changed,
    /// Another program may still have some of its folders open, so all are made anew.
    ChangedOrOpen,
}

/// What is done with the entries of a folder.
enum Fate {
    /// Nothing has been added to it, so it stays whole.
    Kept,
    /// They move from here into a new folder. So nothing stays of the old one's other entries, owner or attributes.
    Remade(PathBuf),
    /// It is no longer a folder. It may be a link, through which nothing must be touched.
    Lost,
}

struct Salvage<'a> {
    to: &'a Path,
    trash: &'a Path,
    top: Fate,
    /// The last entry's folders, outermost first.
    open: Vec<(Entry, Fate)>,
}

impl Tree {
    /// `to` is an empty folder. What is left behind stays in `from`, or goes to `trash`. [`Tree::finish`] must follow.
    pub fn salvage(&self, from: &Path, to: &Path, trash: &Path, doubt: Doubt) -> io::Result<()> {
        if !from.symlink_metadata()?.is_dir() {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        let judge_page = |page| {
            let page = self.listing.page(page)?;
            let mut stamps = self.stamps.of(&page)?;
            for (entry, stamp) in page.entries.iter().zip(&mut stamps) {
                if !entry.is_more() {
                    *stamp = judge(entry, *stamp, &entry.place_in(from), doubt);
                }
            }
            Ok((page, stamps))
        };
        let mut salvage = Salvage { to, trash, top: Fate::Remade(from.into()), open: Vec::new() };
        // All are judged before any moves, since that changes paths and stamps.
        parallel::in_order(
            parallel::cores(),
            self.pages().filter(|_| doubt != Doubt::None),
            judge_page,
            |(page, stamps)| self.stamps.write(page.first, &stamps),
        )?;
        self.pages().try_for_each(|page| {
            let page = self.listing.page(page?)?;
            let mut stamps = self.stamps.of(&page)?;
            for (entry, stamp) in page.entries.iter().zip(&mut stamps).filter(|(entry, _)| !entry.is_more()) {
                *stamp = salvage.take(entry, *stamp).map_err(entry.blame())?;
            }
            self.stamps.write(page.first, &stamps)
        })
    }

    /// Follows [`Self::salvage`]. Says whether all that its stamps vouch for is as listed, and can be read.
    pub fn has_its_content(&self, files: &Path) -> bool {
        let is_right = |entry: &Entry| match (&entry.kind, entry.place_in(files)) {
            (Kind::Folder | Kind::HardLink(_), _) => true,
            (Kind::Symlink(target), place) => place.read_link().is_ok_and(|found| path_bytes(&found) == target),
            (_, place) => matches!(entry.read_from(&place, Some(&self.receipts)), Ok(Some(_))),
        };
        let check_page = |page| {
            let page = self.listing.page(page)?;
            let mut is_vouched_for = true;
            for (entry, stamp) in page.entries.iter().zip(self.stamps.of(&page)?) {
                if !entry.is_more() {
                    is_vouched_for = ![Stamp::MISSING, Stamp::SUSPECT].contains(&stamp);
                }
                if is_vouched_for && !is_right(entry) {
                    return crate::damaged();
                }
            }
            Ok(())
        };
        parallel::in_order(parallel::cores(), self.pages(), check_page, Ok).is_ok()
    }

    /// Follows a move into new folders. It finds the files that were written since they were judged, or still can be.
    pub fn suspect_those_in_use(&self, files: &Path) -> io::Result<()> {
        let judge_page = |page| {
            let page = self.listing.page(page)?;
            let mut stamps = self.stamps.of(&page)?;
            for (entry, stamp) in page.entries.iter().zip(&mut stamps).filter(|(_, stamp)| **stamp != Stamp::MISSING) {
                let (Kind::File { len, .. }, place) = (&entry.kind, entry.place_in(files)) else { continue };
                let is_as_made = |found: FileIdentity| (found.size, found.modified_ns) == (*len, self.time_of(entry));
                if !has_no_writer(&place) || !place.symlink_metadata().is_ok_and(|it| is_as_made(file_identity(&it))) {
                    *stamp = Stamp::SUSPECT;
                }
            }
            self.stamps.write(page.first, &stamps)
        };
        parallel::in_order(parallel::cores(), self.pages(), judge_page, Ok)
    }
}

fn judge(entry: &Entry, stamp: Stamp, place: &Path, doubt: Doubt) -> Stamp {
    let may_stay = entry.kind != Kind::Folder || doubt != Doubt::ChangedOrOpen;
    match (place.symlink_metadata(), &entry.kind) {
        (Ok(found), _) if may_stay && Stamp::of(&file_identity(&found)) == stamp => stamp,
        (Ok(found), Kind::Folder) if found.is_dir() => Stamp::SUSPECT,
        (Ok(found), &Kind::File { len, .. }) if found.is_file() && found.len() == len => Stamp::SUSPECT,
        _ => Stamp::MISSING,
    }
}

impl Salvage<'_> {
    /// Gives the entry's stamp in its new place.
    fn take(&mut self, entry: &Entry, stamp: Stamp) -> io::Result<Stamp> {
        while self.open.pop_if(|(folder, _)| !folder.holds(entry)).is_some() {}
        let (depth, fate) = self.open.last().map_or((0, &self.top), |(folder, fate)| (folder.path.len(), fate));
        let is_remade = entry.kind == Kind::Folder && stamp == Stamp::SUSPECT;
        let (stamp, fate) = match fate {
            Fate::Lost => (Stamp::MISSING, Fate::Lost),
            Fate::Remade(_) if stamp == Stamp::MISSING => (stamp, Fate::Lost),
            Fate::Remade(folder) => {
                let old = folder.join(path_from_bytes(&entry.name()[depth..]));
                if is_remade {
                    self.remake(entry, old)?
                } else {
                    move_entry(entry, &old, &entry.place_in(self.to))?;
                    (if stamp == Stamp::SUSPECT { stamp } else { Stamp::UNFINISHED }, Fate::Kept)
                }
            }
            Fate::Kept if stamp == Stamp::MISSING || is_remade => {
                let aside = self.trash.join(format!("{:x}", random_id()));
                match move_entry(entry, &entry.place_in(self.to), &aside) {
                    Ok(()) if is_remade => self.remake(entry, aside)?,
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => (Stamp::MISSING, Fate::Lost),
                }
            }
            Fate::Kept => (stamp, Fate::Kept),
        };
        if entry.kind == Kind::Folder {
            self.open.push((entry.clone(), fate));
        }
        Ok(stamp)
    }

    fn remake(&self, entry: &Entry, old: PathBuf) -> io::Result<(Stamp, Fate)> {
        if offshoot_os::supervise::is_mount_point(&old) {
            return Ok((Stamp::MISSING, Fate::Lost));
        }
        _ = offshoot_os::set_file_mode(&old, 0o700);
        fs::create_dir(entry.place_in(self.to)).map(|()| (Stamp::UNFINISHED, Fate::Remade(old)))
    }
}

/// A folder can be moved only if it can be written.
fn move_entry(entry: &Entry, from: &Path, to: &Path) -> io::Result<()> {
    if entry.mode & 0o200 == 0 && from.symlink_metadata()?.is_dir() && !offshoot_os::supervise::is_mount_point(from) {
        offshoot_os::set_file_mode(from, 0o700)?;
    }
    fs::rename(from, to)
}
