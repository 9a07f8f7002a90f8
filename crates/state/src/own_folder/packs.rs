//! The objects that hold the backup's bytes. Small files share one, and none ever changes.

use crate::error::{Result, fail};
use bytes::Bytes;
use futures::FutureExt;
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Object, Task, wait};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Below the notes of the run's state.
pub const FOLDER: &str = "reports/packs";
pub const PACK_BYTES: usize = 2 << 20;
/// How many packs' worth of bytes are under way at once.
const TRANSFERS_MAX: usize = 4;

/// Consecutive bytes of a file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    /// `None` for zeros, as in a hole.
    pack: Option<u64>,
    start: u32,
    pub len: u32,
    hash: [u8; 16],
}

impl Extent {
    pub fn is_of(&self, bytes: &[u8]) -> bool {
        self.hash == hash(bytes)
    }

    pub fn pack(&self) -> Option<u64> {
        self.pack
    }

    pub fn is_hole(&self) -> bool {
        self.pack.is_none()
    }
}

fn hash(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

fn object(folder: &Object, pack: u64) -> Result<Object> {
    Ok(folder.below(&format!("{pack:016x}"))?)
}

/// One that stays only takes up room, so no failure is reported.
pub fn remove(folder: &Object, packs: Vec<u64>) {
    let objects = packs.into_iter().filter_map(|pack| object(folder, pack).ok());
    _ = wait(folder.remove_all(objects).map(Ok::<(), offshoot_s3::Error>));
}

pub struct PackWriter {
    folder: Object,
    pack: u64,
    bytes: Vec<u8>,
    puts: VecDeque<Task<offshoot_s3::Result<()>>>,
}

impl PackWriter {
    pub fn new(folder: Object) -> Self {
        Self { folder, pack: offshoot_os::random_id(), bytes: Vec::new(), puts: VecDeque::new() }
    }

    /// Takes up to [`PACK_BYTES`].
    pub fn add(&mut self, bytes: &[u8], was_hole: bool) -> Result<Extent> {
        let hole = Extent { pack: None, start: 0, len: bytes.len() as u32, hash: hash(bytes) };
        if (was_hole || bytes.len() == PACK_BYTES) && bytes.iter().all(|byte| *byte == 0) {
            return Ok(hole);
        }
        if self.bytes.len() + bytes.len() > PACK_BYTES {
            self.send()?;
        }
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(bytes);
        Ok(Extent { pack: Some(self.pack), start, ..hole })
    }

    fn send(&mut self) -> Result<()> {
        if self.puts.len() == TRANSFERS_MAX {
            self.puts.pop_front().map_or(Ok(()), wait)?;
        }
        let object = object(&self.folder, std::mem::replace(&mut self.pack, offshoot_os::random_id()))?;
        let bytes = Bytes::from(std::mem::take(&mut self.bytes));
        self.puts.push_back(Task::spawn(async move { object.write([bytes]).await })?);
        Ok(())
    }

    /// Returns once the store has all that was added.
    pub fn finish(mut self) -> Result<()> {
        if !self.bytes.is_empty() {
            self.send()?;
        }
        Ok(self.puts.into_iter().try_for_each(wait)?)
    }
}

/// Gives the bytes of each extent in turn. Neighbours in a pack come with one request.
pub struct PackReader {
    folder: Object,
    unasked: VecDeque<Extent>,
    /// With the length of each.
    asked: VecDeque<(usize, Task<Result<Vec<Bytes>>>)>,
    fetched: std::vec::IntoIter<Bytes>,
}

impl PackReader {
    pub fn new(folder: Object, extents: VecDeque<Extent>) -> Self {
        Self { folder, unasked: extents, asked: VecDeque::new(), fetched: Default::default() }
    }

    fn ask_ahead(&mut self) -> Result<()> {
        while self.asked.len() < REQUESTS_MAX
            && self.asked.iter().map(|(len, _)| len).sum::<usize>() < TRANSFERS_MAX * PACK_BYTES
            && let Some(first) = self.unasked.pop_front()
        {
            let (mut extents, mut end) = (vec![first], first.start + first.len);
            while let Some(next) = self.unasked.pop_front_if(|next| next.pack == first.pack && next.start == end) {
                end += next.len;
                extents.push(next);
            }
            let len = (end - first.start) as usize;
            self.asked.push_back((len, Task::spawn(fetch(self.folder.clone(), extents, end))?));
        }
        Ok(())
    }

    pub fn read(&mut self) -> Result<Option<Bytes>> {
        if self.fetched.len() == 0 {
            self.ask_ahead()?;
            self.fetched = self.asked.pop_front().map_or(Ok(Vec::new()), |(_, task)| wait(task))?.into_iter();
        }
        Ok(self.fetched.next())
    }
}

async fn fetch(folder: Object, extents: Vec<Extent>, end: u32) -> Result<Vec<Bytes>> {
    let Extent { pack: Some(pack), start, .. } = extents[0] else { return Ok(vec![vec![0; end as usize].into()]) };
    let object = object(&folder, pack)?;
    let (_, mut bytes) = object.read_range(start.into()..end.into(), None).await?;
    let take = |extent: Extent| match bytes.split_to(bytes.len().min(extent.len as usize)) {
        part if extent.is_of(&part) => Ok(part),
        _ => fail(format!("`{object}` is damaged")),
    };
    extents.into_iter().map(take).collect()
}
