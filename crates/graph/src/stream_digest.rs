//! What stands for a stream of bytes or files in the cache's keys, and in the notes for `--reuse`.

use crate::{FileHeader, FileTime, Piece, file};
use blake3::Hasher;
use std::collections::BTreeMap;

/// A file's origin, numbered as they first appear, then its time, and its place in the stream.
type Dated = (u32, FileTime, u32);

/// BLAKE3 hashes of a stream, however it is cut.
#[derive(Clone, Debug, Default)]
pub struct StreamDigest {
    /// Of each file's header, with its length, and of its body's digest.
    files: Hasher,
    /// Of the present file's body, or of all the bytes.
    body: Hasher,
    dating: Option<Dating>,
}

#[derive(Clone, Debug, Default)]
struct Dating {
    origins: BTreeMap<u64, u32>,
    times: Vec<Dated>,
    /// For each file that an item gave, short hashes of its path and of its items.
    givers: Vec<[[u8; 8]; 2]>,
}

impl StreamDigest {
    /// One that keeps something for each file, so as to give [`Self::with_order`].
    pub fn dating() -> Self {
        Self { dating: Some(Dating::default()), ..Self::default() }
    }

    pub fn add(&mut self, piece: &Piece) {
        match piece {
            Piece::Data(data) => _ = self.body.update(data),
            Piece::FileStart(header) => {
                let part = file::digested_part(header);
                self.files.update(&(part.len() as u64).to_le_bytes()).update(part);
                if let Some(Dating { origins, times, givers }) = &mut self.dating {
                    let (header, next) = (FileHeader::decode(header), origins.len() as u32);
                    let FileHeader { path, notes, .. } = &header;
                    if !notes.items.is_empty() {
                        let items = postcard::to_stdvec(&notes.items).expect("it is plain data");
                        givers.push([short_hash(path), short_hash(&items)]);
                    }
                    // Archives hold their own times, so those of two can be compared.
                    let origin = if notes.is_unpacked() { crate::FileNotes::ANY_ARCHIVE } else { notes.origin };
                    let origin = *origins.entry(origin).or_insert(next);
                    times.push((origin, notes.time.unwrap_or(FileTime::MAX), times.len() as u32));
                }
            }
            Piece::FileEnd => {
                self.files.update(self.body.finalize().as_bytes());
                self.body.reset();
            }
        }
    }

    /// What it keeps for the files so far, or half of that if items gave them.
    pub fn list_bytes(&self) -> usize {
        self.dating.as_ref().map_or(0, |dating| dating.times.len() * size_of::<Dated>())
    }

    fn ended(&self) -> Hasher {
        let mut files = self.files.clone();
        // No header is empty, so this marks the end of the files.
        files.update(&0_u64.to_le_bytes()).update(self.body.finalize().as_bytes());
        files
    }

    /// Of all but the files' times.
    pub fn content(&self) -> [u8; 32] {
        self.ended().finalize().into()
    }

    /// Of that, of the order and ties of the times within each origin, and of the items that gave a path more than once.
    pub fn with_order(&mut self) -> [u8; 32] {
        let (mut hasher, Dating { mut times, mut givers, .. }) = (self.ended(), self.dating.take().unwrap_or_default());
        times.sort_unstable();
        let mut last = None;
        for (origin, time, place) in times {
            hasher.update(&origin.to_le_bytes()).update(&place.to_le_bytes());
            let is_tied = last.replace((origin, time)) == Some((origin, time));
            hasher.update(&[u8::from(is_tied)]);
        }
        // Whether a path that comes again replaces its file or clashes with it depends on the items that gave the two.
        givers.sort_by_key(|[path, _]| *path);
        for repeated in givers.chunk_by(|[one, _], [other, _]| one == other).filter(|same| same.len() > 1) {
            hasher.update(repeated.as_flattened().as_flattened());
        }
        hasher.finalize().into()
    }
}

fn short_hash(bytes: &[u8]) -> [u8; 8] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("it is longer")
}

/// What `--reuse` knows an input by: its content, and the system and processor of the engine that reads it.
pub fn digest_on_this_platform(content: &[u8; 32]) -> [u8; 32] {
    blake3::keyed_hash(content, crate::platform().as_bytes()).into()
}
