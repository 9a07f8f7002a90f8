//! Remembers which bytes in memory were read from a file that nothing will change, so that a spool can keep that file
//! open in place of writing them again.

use crate::runner::lock;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use tokio::runtime::Handle;

/// By the address of their bytes, for as long as those are in memory.
static EXTENTS: Mutex<BTreeMap<usize, Extent>> = Mutex::new(BTreeMap::new());
static TOTAL_BYTES: AtomicU64 = AtomicU64::new(0);

/// It takes its room on the disk until it is dropped, whether or not it still has a name.
pub struct Original {
    file: Option<File>,
    pub length: u64,
    runtime: Handle,
}

/// A part of an original.
#[derive(Clone)]
pub struct Extent {
    pub original: Arc<Original>,
    offset: u64,
    length: usize,
}

struct Excerpt(Vec<u8>);

impl Original {
    pub fn new(file: File, length: u64, runtime: Handle) -> Arc<Self> {
        TOTAL_BYTES.fetch_add(length, Relaxed);
        Arc::new(Self { file: Some(file), length, runtime })
    }

    /// The length of all that this process has.
    pub fn total_bytes() -> u64 {
        TOTAL_BYTES.load(Relaxed)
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
        TOTAL_BYTES.fetch_sub(self.length, Relaxed);
        let file = self.file.take();
        self.runtime.spawn_blocking(move || drop(file));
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
