//! Remembers which bytes in memory were read from a file that nothing will change, so that a spool can keep that file
//! open in place of writing them again.

use crate::runner::lock;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};
use tokio::runtime::Handle;

/// A few bytes, in memory or in a page, may keep a whole original, and limits count only those. So originals come to one of
/// this many parts at most, of the spool's quota and of the disk's free room.
const ROOM_PARTS: u64 = 8;
/// The same for the files that the process may open.
const DESCRIPTOR_PARTS: u64 = 16;
const COUNT_MAX: u64 = 64;

/// By the address of their bytes, for as long as those are in memory.
static EXTENTS: Mutex<BTreeMap<usize, Extent>> = Mutex::new(BTreeMap::new());
static BUDGET: Mutex<Budget> = Mutex::new(Budget { count: 0, bytes: 0, spool_bytes: 0 });

/// For all the originals of this process.
struct Budget {
    count: u64,
    bytes: u64,
    spool_bytes: u64,
}

/// It takes its room on the disk until it is dropped, whether or not it still has a name.
pub struct Original {
    file: Option<File>,
    length: u64,
    runtime: Handle,
}

/// A part of an original.
#[derive(Clone)]
pub struct Extent {
    original: Arc<Original>,
    offset: u64,
    length: usize,
}

struct Excerpt(Vec<u8>);

impl Original {
    pub fn set_spool_quota(bytes: u64) {
        lock(&BUDGET).spool_bytes = bytes;
    }

    /// `None` if the process can't afford another. `free_bytes` are those of its disk.
    pub fn new(file: &File, length: u64, free_bytes: u64, runtime: Handle) -> Option<Arc<Self>> {
        let count_max = COUNT_MAX.min(offshoot_os::raise_open_file_limit().ok()? / DESCRIPTOR_PARTS);
        let mut budget = lock(&BUDGET);
        if budget.count >= count_max || budget.bytes + length > budget.spool_bytes.min(free_bytes) / ROOM_PARTS {
            return None;
        }
        let file = Some(file.try_clone().ok()?);
        budget.count += 1;
        budget.bytes += length;
        Some(Arc::new(Self { file, length, runtime }))
    }

    /// Takes what has been read from `offset` on.
    pub fn excerpt(self: &Arc<Self>, offset: u64, bytes: Vec<u8>) -> Bytes {
        lock(&EXTENTS).insert(bytes.as_ptr().addr(), Extent { original: self.clone(), offset, length: bytes.len() });
        Bytes::from_owner(Excerpt(bytes))
    }
}

impl Drop for Original {
    /// Closing a large file that has been removed takes a while.
    fn drop(&mut self) {
        let (file, length) = (self.file.take(), self.length);
        self.runtime.spawn_blocking(move || {
            drop(file);
            let mut budget = lock(&BUDGET);
            budget.count -= 1;
            budget.bytes -= length;
        });
    }
}

impl Extent {
    /// Where these very bytes were read, if they are an excerpt or a part of one.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let (extents, address) = (lock(&EXTENTS), bytes.as_ptr().addr());
        let (start, whole) = extents.range(..=address).next_back()?;
        let (skipped, length) = (address - start, bytes.len());
        (skipped + length <= whole.length).then(|| Self {
            offset: whole.offset + skipped as u64,
            length,
            ..whole.clone()
        })
    }

    /// The caller checks them, as it would any bytes from a disk.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        offshoot_os::read_at(self.original.file.as_ref().expect("it is open"), self.offset, self.length)
    }
}

impl AsRef<[u8]> for Excerpt {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Excerpt {
    fn drop(&mut self) {
        let _dropped_outside_the_lock = lock(&EXTENTS).remove(&self.0.as_ptr().addr());
    }
}
