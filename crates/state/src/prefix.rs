//! Names the first bytes of a stream, and checks a file against that name.

use crate::error::Result;
use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

/// How much is read at once to check or copy a file.
pub const BLOCK_BYTES: usize = 512 << 10;
/// Checkpoints kept for one file, at 16 bytes each. Beyond this, the older half is thinned out.
const CHECKPOINTS_MAX: usize = 2048;

/// A length, and the CRC-64/NVME of that many bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    pub len: u64,
    pub crc: u64,
}

impl Prefix {
    pub fn then(self, data: &[u8]) -> Self {
        Self { len: self.len + data.len() as u64, crc: !offshoot_graph::crc::advance(!self.crc, data) }
    }

    /// The same for data that is known only by its own prefix.
    pub fn joined(self, next: Self) -> Self {
        let crc = crc_fast::checksum_combine(CrcAlgorithm::Crc64Nvme, self.crc, next.crc, next.len);
        Self { len: self.len + next.len, crc }
    }
}

pub fn checksum(data: &[u8]) -> u64 {
    Prefix::default().then(data).crc
}

/// Prefixes that a file is known to have, by length. With them, a rollback reads nothing, and trying many states
/// after a crash reads the file about once.
#[derive(Default)]
pub struct Checkpoints {
    known: Vec<Prefix>,
    /// The writer's position, while it is known only because the writer is there.
    unsaved: Option<Prefix>,
}

impl Checkpoints {
    /// Notes where a writer has got to. Its last position is kept only if it `was_saved`.
    pub fn advance(&mut self, prefix: Prefix, was_saved: bool) {
        if !was_saved && self.known.last() == self.unsaved.as_ref() {
            self.known.pop();
        }
        let is_new = self.known.last().is_none_or(|last| last.len < prefix.len);
        self.unsaved = is_new.then_some(prefix);
        self.add(prefix);
    }

    fn add(&mut self, prefix: Prefix) {
        if let Err(index) = self.known.binary_search_by_key(&prefix.len, |known| known.len) {
            self.known.insert(index, prefix);
        }
        if self.known.len() > CHECKPOINTS_MAX {
            let mut index = 0;
            self.known.retain(|_| {
                index += 1;
                index % 2 == 1 || index > CHECKPOINTS_MAX / 2
            });
        }
    }

    /// Takes `prefix` as given, so that nothing before it is read again.
    pub fn start_at(&mut self, prefix: Prefix) {
        self.known.retain(|known| known.len > prefix.len);
        self.known.insert(0, prefix);
        self.unsaved = self.unsaved.filter(|unsaved| unsaved.len > prefix.len);
    }

    pub fn truncate(&mut self, len: u64) {
        self.known.retain(|known| known.len <= len);
    }

    /// Whether the file starts with `wanted`. `read` gives bytes from an offset, and none at the end.
    pub fn holds(&mut self, wanted: Prefix, mut read: impl FnMut(u64, usize) -> Result<Vec<u8>>) -> Result<bool> {
        let before = self.known.partition_point(|known| known.len <= wanted.len);
        let mut at = self.known[..before].last().copied().unwrap_or_default();
        while at.len < wanted.len {
            let block = read(at.len, block_length(at.len, wanted.len))?;
            if block.is_empty() {
                return Ok(false);
            }
            at = at.then(&block);
            self.add(at);
        }
        Ok(at == wanted)
    }
}

/// The size of the next block of `from..to`.
pub fn block_length(from: u64, to: u64) -> usize {
    (to - from).min(BLOCK_BYTES as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_is_the_standard_crc_however_it_is_cut() {
        assert_eq!(Prefix::default().then(b"1234").then(b"").then(b"56789").crc, 0xAE8B_1486_0A79_9888);
        let of = |data: &[u8]| Prefix::default().then(data);
        assert_eq!(of(b"").joined(of(b"1234")).joined(of(b"56789")), of(b"123456789"));
    }

    #[test]
    fn trying_many_states_reads_a_file_about_once() {
        let file = vec![7u8; 200 * BLOCK_BYTES];
        let (mut known, mut bytes_read) = (Checkpoints::default(), 0);
        for step in (1..=150).rev() {
            let wrong = Prefix { len: step * 690_000, crc: 1 };
            let read = |offset: u64, length| {
                bytes_read += length;
                Ok(file[offset as usize..][..length].to_vec())
            };
            assert!(!known.holds(wrong, read).unwrap());
        }
        assert!(bytes_read < 2 * file.len());
        let right = Prefix::default().then(&file[..690_000]);
        assert!(known.holds(right, |_, _| panic!("it has passed this point")).unwrap());
    }
}
