//! Notices files that can't all be unpacked: one below another, or differing ones at one path from two items.

use crate::files::paths::refuse;
use bytes::Bytes;
use offshoot_filetree::path_hash;
use offshoot_graph::{EachItem, FileHeader, FileKind};
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const PATH_BYTES: usize = 48;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Clashes {
    /// By a hash of the path.
    packed: BTreeMap<u64, Packed>,
    /// Unused. Saved states have a place for it.
    reserved: Vec<u64>,
    items_bytes: usize,
    /// The files whose paths the last one starts with. Among sorted paths, no other could have a file below it.
    stems: Vec<Bytes>,
    /// By path, where an item's file isn't like that of an earlier item. It may yet replace its own.
    unsettled: BTreeMap<Bytes, Earlier>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Packed {
    /// One that holds something.
    Folder,
    File {
        items: Box<[EachItem]>,
        content: u64,
    },
}

#[derive(Clone, Serialize, Deserialize)]
struct Earlier {
    content: u64,
    numbers: [u64; 2],
}

fn file_and_folder(path: &[u8]) -> Fault {
    refuse(path, "would be both a file and a folder in the archive")
}

fn of_items(path: &[u8], Earlier { numbers: [first, second], .. }: &Earlier) -> Fault {
    let advice = "Give each item's files a folder, with `under`";
    refuse(path, format_args!("differs between items {first} and {second} of one `each`. {advice}"))
}

impl Clashes {
    /// It `remembers` every path, unless they come from one sorted listing.
    pub fn start(&mut self, file: &FileHeader, remembers: bool) -> Result<(), Fault> {
        let path = &file.path;
        self.stems.retain(|stem| path.starts_with(stem) && path != stem);
        if let Some(stem) = self.stems.iter().find(|stem| path[stem.len()] == b'/') {
            return Err(file_and_folder(stem));
        }
        self.stems.extend((file.kind != FileKind::Folder).then(|| Bytes::copy_from_slice(path)));
        for slash in memchr::memchr_iter(b'/', path).filter(|_| remembers) {
            if let Some(Packed::File { .. }) = self.note(&path[..slash], Packed::Folder) {
                return Err(file_and_folder(&path[..slash]));
            }
        }
        Ok(())
    }

    /// `content` stands for all that an item's file is unpacked as.
    pub fn end(&mut self, file: &FileHeader, content: u64, remembers: bool) -> Result<(), Fault> {
        let (path, items) = (&file.path, &file.notes.items[..]);
        if !remembers {
            return Ok(());
        }
        if file.kind == FileKind::Folder {
            // It takes the place of a file.
            if let Some(Packed::File { .. }) = self.packed.get(&path_hash(path)) {
                self.note(path, Packed::Folder);
            }
            return Ok(());
        }
        let first = file.layout.same_as.as_ref().filter(|_| file.lacks_content());
        let content = match first.and_then(|first| self.packed.get(&path_hash(first))) {
            Some(Packed::File { content, .. }) => *content,
            _ => content,
        };
        match self.note(path, Packed::File { items: items.into(), content }) {
            Some(Packed::Folder) => return Err(file_and_folder(path)),
            Some(Packed::File { items: earlier, content }) if *earlier != *items => {
                self.unsettled.get(path).map_or(Ok(()), |earlier| Err(of_items(path, earlier)))?;
                let sibling =
                    |old: &EachItem| items.iter().find(|new| new.each == old.each && new.number != old.number);
                if let Some(numbers) = earlier.iter().find_map(|old| Some([old.number, sibling(old)?.number])) {
                    self.unsettled.insert(Bytes::copy_from_slice(path), Earlier { content, numbers });
                }
            }
            _ => {}
        }
        if self.unsettled.get(path).is_some_and(|earlier| earlier.content == content) {
            self.unsettled.remove(path);
        }
        Ok(())
    }

    pub fn finish(&self) -> Result<(), Fault> {
        self.unsettled.first_key_value().map_or(Ok(()), |(path, earlier)| Err(of_items(path, earlier)))
    }

    /// Gives what had the path before.
    fn note(&mut self, path: &[u8], packed: Packed) -> Option<Packed> {
        let weight = |packed: &Packed| if let Packed::File { items, .. } = packed { size_of_val(&**items) } else { 0 };
        let key = path_hash(path);
        self.items_bytes += weight(&packed);
        let earlier = self.packed.insert(key, packed);
        self.items_bytes = self.items_bytes.saturating_sub(earlier.as_ref().map_or(0, weight));
        earlier
    }

    pub fn bytes(&self) -> usize {
        self.items_bytes.saturating_add((self.packed.len() + 4 * self.unsettled.len()) * PATH_BYTES)
    }
}
