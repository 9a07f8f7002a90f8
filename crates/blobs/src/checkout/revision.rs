//! Takes out of an earlier tree what a new listing doesn't have, and notes what it can keep.

use super::fetching::Pages;
use super::tree::{FILES, SPARE, Tree, hex, hex_of_path};
use crate::entry::{Entry, Kind};
use crate::stamps::{Cursor, Stamp};
use crate::store::NAME_BYTES;
use crate::{encode, shortened};
use std::{fs, io};

const STAMPS_BUFFERED: usize = 8192;

/// An entry with those of its further chunks.
struct Item {
    entry: Entry,
    stamp: Stamp,
    count: usize,
    rest: crate::Hash,
}

fn next_item(cursor: &mut Cursor, is_wanted: impl Fn(&Entry) -> bool) -> io::Result<Option<Item>> {
    let Some((entry, stamp)) = cursor.next_if(is_wanted)? else { return Ok(None) };
    let mut item = Item { entry, stamp, count: 1, rest: [0; 32] };
    while let Some((more, _)) = cursor.next_if(Entry::is_more)? {
        (item.count, item.rest) = (item.count + 1, blake3::keyed_hash(&item.rest, &encode(&more.kind)).into());
    }
    Ok(Some(item))
}

impl Tree {
    /// Takes over the files of `old`, which has the same folder and has just been salvaged. Unless `are_stamps_trusted`, each
    /// file is displaced, so that its content is checked. Gives a hash of which entries are missing.
    pub fn inherit(&mut self, old: &Self, pages: &Pages, are_stamps_trusted: bool) -> io::Result<u64> {
        let (mut olds, await_page) = (Cursor::new(&old.listing, &old.stamps), |page| pages.await_page(page));
        let mut news = Cursor::new(&self.listing, &self.stamps).awaiting(&await_page);
        let (mut clearance, mut lack) = (Clearance { old, folder: None, spare_bytes: 0 }, blake3::Hasher::new());
        let (mut written, mut stamps) = (0, Vec::new());
        while let Some(new) = next_item(&mut news, |_| true)? {
            let mut stamp = Stamp::MISSING;
            while let Some(old) = next_item(&mut olds, |old| old.path <= new.entry.path)? {
                let is_sound = match old.entry.kind {
                    _ if [Stamp::MISSING, Stamp::SUSPECT].contains(&old.stamp) => false,
                    // The file that it names may have been replaced.
                    Kind::HardLink(_) => false,
                    Kind::Folder => true,
                    _ => are_stamps_trusted,
                };
                if !is_sound
                    || (&old.entry.path, &old.entry.kind, old.rest) != (&new.entry.path, &new.entry.kind, new.rest)
                {
                    clearance.displace(old)?;
                } else {
                    stamp = if old.entry == new.entry { old.stamp } else { Stamp::UNFINISHED };
                }
            }
            if stamp == Stamp::MISSING {
                lack.update(&new.entry.path);
            }
            for _ in 0..new.count {
                stamps.push(stamp);
                if stamps.len() == STAMPS_BUFFERED {
                    self.stamps.write(written, &std::mem::take(&mut stamps))?;
                    written += STAMPS_BUFFERED as u64;
                }
            }
        }
        self.stamps.write(written, &stamps)?;
        while let Some(old) = next_item(&mut olds, |_| true)? {
            clearance.displace(old)?;
        }
        clearance.leave_folder()?;
        self.note.spare_bytes = old.note.spare_bytes + clearance.spare_bytes;
        Ok(shortened(lack.finalize().as_bytes()))
    }
}

struct Clearance<'a> {
    old: &'a Tree,
    /// It goes once its files have been set aside.
    folder: Option<Entry>,
    spare_bytes: u64,
}

impl Clearance<'_> {
    fn leave_folder(&mut self) -> io::Result<()> {
        let files = self.old.folder.join(FILES);
        self.folder.take().map_or(Ok(()), |folder| offshoot_filetree::remove_tree(&folder.place_in(&files)))
    }

    fn displace(&mut self, Item { entry, count, .. }: Item) -> io::Result<()> {
        if !self.folder.as_ref().is_some_and(|folder| folder.holds(&entry)) {
            self.leave_folder()?;
        }
        if entry.kind == Kind::Folder {
            self.folder.get_or_insert(entry);
            return Ok(());
        }
        let spare = self.old.folder.join(SPARE);
        for name in self.old.link_of(&entry).into_iter().chain([entry.place_in(&self.old.folder.join(FILES))]) {
            if let Kind::File { len, first } = entry.kind
                && name.symlink_metadata().is_ok_and(|found| found.is_file() && found.len() == len)
            {
                for key in [hex(&first.hash)].into_iter().chain((count > 1).then(|| hex_of_path(&entry))) {
                    _ = (fs::remove_file(spare.join(&key)), fs::hard_link(&name, spare.join(&key)));
                }
            }
            offshoot_filetree::remove_tree(&name)?;
        }
        if let Kind::File { len, .. } = entry.kind {
            self.spare_bytes += len + NAME_BYTES;
        }
        Ok(())
    }
}
