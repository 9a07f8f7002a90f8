//! What shows that some bytes are those of an object's version, whose hash says nothing of its content.
//!
//! A receipt is a hash of both, made as the bytes arrive. The file is a row of hash tables, each twice as large as the last,
//! and a receipt is in the first that has room in its bucket. Damage only loses receipts.

use crate::{Hash, shortened};
use offshoot_os::{read_at, write_at};
use parking_lot::Mutex;
use std::fs::File;
use std::io;
use std::path::Path;

const RECEIPT_BYTES: usize = size_of::<Hash>();
const BUCKET_BYTES: usize = 32 * RECEIPT_BYTES;
const FIRST_BUCKETS: u64 = 256;
const FREE: Hash = [0; RECEIPT_BYTES];

pub struct Receipts(Mutex<File>);

impl Receipts {
    /// Makes the file if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(|file| Self(file.into()))
    }

    pub fn add(&self, version: &Hash, bytes: &[u8]) -> io::Result<()> {
        let (receipt, file) = (blake3::keyed_hash(version, bytes).into(), self.0.lock());
        free_place(&file, &receipt)?.map_or(Ok(()), |offset| write_at(&file, offset, &receipt))
    }

    /// Forgets all, once it is far larger than that of a new tree of this size.
    pub fn limit_to(&self, tree_bytes: u64) -> io::Result<()> {
        let (file, first_bytes) = (self.0.lock(), FIRST_BUCKETS * BUCKET_BYTES as u64);
        if file.metadata()?.len() > first_bytes + tree_bytes / 8 { file.set_len(0) } else { Ok(()) }
    }

    pub fn has(&self, version: &Hash, bytes: &[u8]) -> bool {
        let receipt = blake3::keyed_hash(version, bytes).into();
        matches!(free_place(&self.0.lock(), &receipt), Ok(None))
    }
}

/// Where a receipt would go, unless the file has it.
fn free_place(file: &File, receipt: &Hash) -> io::Result<Option<u64>> {
    let mut buckets = FIRST_BUCKETS;
    loop {
        let start = (buckets - FIRST_BUCKETS + shortened(receipt) % buckets) * BUCKET_BYTES as u64;
        let mut bucket = read_at(file, start, BUCKET_BYTES)?;
        bucket.resize(BUCKET_BYTES, 0);
        let mut slots = (start..).step_by(RECEIPT_BYTES).zip(bucket.as_chunks().0);
        if let Some((offset, slot)) = slots.find(|(_, slot)| [receipt, &FREE].contains(slot)) {
            return Ok((slot != receipt).then_some(offset));
        }
        buckets *= 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_just_what_was_added_however_it_grows() {
        let receipts = Receipts(tempfile::tempfile().unwrap().into());
        (0..30_000u32).for_each(|n| receipts.add(&[1; 32], &n.to_le_bytes()).unwrap());
        assert!((0..31_000u32).all(|n| receipts.has(&[1; 32], &n.to_le_bytes()) == (n < 30_000)));
        assert!(!receipts.has(&[2; 32], &[0; 4]));
    }
}
