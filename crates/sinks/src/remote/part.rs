//! One part of a multipart upload: how large it is, where it waits, and how it is sent.
//!
//! An object's length isn't known ahead, and it can't have over [`PARTS_MAX`] parts. So the last parts grow beyond what
//! memory holds. Those wait in a scratch file.

use bytes::{Bytes, BytesMut};
use futures::{Stream, stream};
use offshoot_os::{read_at, write_at};
use offshoot_s3::Upload;
use offshoot_state::error::{Context, Result};
use offshoot_state::prefix::{Prefix, block_length};
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

/// S3's own limits. It allows parts of 5 GiB.
pub const PARTS_MAX: usize = 10_000;
pub const PART_BYTES_MIN: u64 = 5 << 20;
const PART_BYTES_MAX: u64 = 4 << 30;
/// Parts have this size if memory allows. They are all alike, which Cloudflare R2 demands.
const FIRST_PART_BYTES: u64 = 8 << 20;
/// From this part on they double after each five hundred, whatever memory allows.
const FIRST_LATE_PART: usize = 5000;
/// Smaller pieces are copied, so that each needn't be a write of its own.
const SHARED_PIECE_BYTES_MIN: usize = 32 << 10;

pub struct Part {
    index: usize,
    pub len: u64,
    pub capacity: u64,
    content: Content,
}

enum Content {
    /// With the small pieces that follow the others, joined.
    Memory(Vec<Bytes>, BytesMut),
    File(File, Prefix),
}

fn capacity(index: usize, memory_bytes_max: u64) -> u64 {
    let late = index.checked_sub(FIRST_LATE_PART).map_or(0, |late| (2 * FIRST_PART_BYTES) << (late / 500));
    FIRST_PART_BYTES.min(memory_bytes_max).max(late).clamp(PART_BYTES_MIN, PART_BYTES_MAX)
}

impl Part {
    pub fn new(index: usize, buffer_bytes_max: u64, scratch: &Path) -> Result<Self> {
        let capacity = capacity(index, buffer_bytes_max / 3);
        let content = if capacity <= buffer_bytes_max && index < FIRST_LATE_PART {
            Content::Memory(Vec::new(), BytesMut::new())
        } else {
            Content::File(tempfile::tempfile_in(scratch).cant("write in", scratch)?, Prefix::default())
        };
        Ok(Self { index, len: 0, capacity, content })
    }

    pub fn memory_bytes(&self) -> u64 {
        if matches!(self.content, Content::Memory(..)) { self.len } else { 0 }
    }

    /// Moves it to a scratch file, where the rest will go too.
    pub fn shed(&mut self, scratch: &Path) -> Result<()> {
        let Content::Memory(pieces, small) = &self.content else { return Ok(()) };
        let (file, mut written) = (tempfile::tempfile_in(scratch).cant("write in", scratch)?, Prefix::default());
        for piece in pieces.iter().map(|piece| &piece[..]).chain([&small[..]]) {
            write_at(&file, written.len, piece).cant("write in", scratch)?;
            written = written.then(piece);
        }
        self.content = Content::File(file, written);
        Ok(())
    }

    /// Takes as much of `data` as fits.
    pub fn fill(&mut self, data: &mut Bytes, scratch: &Path) -> Result<()> {
        let taken = data.split_to((self.capacity - self.len).min(data.len() as u64) as usize);
        self.len += taken.len() as u64;
        match &mut self.content {
            Content::Memory(pieces, small) => {
                let is_small = taken.len() < SHARED_PIECE_BYTES_MIN;
                if is_small {
                    small.extend_from_slice(&taken);
                }
                if !small.is_empty() && (!is_small || small.len() >= SHARED_PIECE_BYTES_MIN) {
                    // A copy has no spare capacity, which nothing would count.
                    pieces.push(Bytes::copy_from_slice(small));
                    small.clear();
                }
                pieces.extend((!is_small).then_some(taken));
            }
            Content::File(file, written) => {
                write_at(file, written.len, &taken).cant("write in", scratch)?;
                *written = written.then(&taken);
            }
        }
        Ok(())
    }

    /// Gives its ETag.
    pub async fn send(self, upload: &Upload) -> offshoot_s3::Result<String> {
        match self.content {
            Content::Memory(pieces, small) => {
                upload.put_part(self.index, pieces.into_iter().chain((!small.is_empty()).then(|| small.freeze()))).await
            }
            Content::File(file, written) => {
                let file = Arc::new(file);
                upload.stream_part(self.index, written.len, || blocks(file.clone(), written)).await
            }
        }
    }
}

/// The last block is held back if the file isn't what was written, so that the server drops the part.
fn blocks(file: Arc<File>, written: Prefix) -> impl Stream<Item = io::Result<Bytes>> {
    let next = move |sent: Prefix| {
        let length = block_length(sent.len, written.len);
        let block = read_at(&file, sent.len, length)?;
        let sent = sent.then(&block);
        if block.len() < length || sent.len == written.len && sent != written {
            return Err(io::Error::other("a scratch file is damaged"));
        }
        Ok((length > 0).then_some((block.into(), sent)))
    };
    stream::try_unfold(Prefix::default(), move |sent| {
        let next = next.clone();
        async move { tokio::task::spawn_blocking(move || next(sent)).await? }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::TryStreamExt;

    #[test]
    fn five_tebibytes_fit_in_any_memory() {
        for memory in [0, 5 << 20, 100 << 20, u64::MAX] {
            let sizes: Vec<_> = (0..PARTS_MAX).map(|index| capacity(index, memory)).collect();
            assert!(sizes.iter().all(|size| (5 << 20..=5 << 30).contains(size)));
            assert!(sizes[..5000].iter().all(|size| *size == sizes[0]));
            assert!(sizes.iter().sum::<u64>() > 5 << 40);
        }
    }

    #[test]
    fn a_late_part_waits_in_a_file_whose_damage_is_noticed() {
        let (scratch, data) = (tempfile::tempdir().unwrap(), Bytes::from_iter((0..1_300_000).map(|at| at as u8)));
        let mut part = Part::new(FIRST_LATE_PART, 16 << 20, scratch.path()).unwrap();
        part.fill(&mut data.clone(), scratch.path()).unwrap();
        let Content::File(file, written) = part.content else { panic!("it is in memory") };
        let file = Arc::new(file);
        let read = || {
            offshoot_state::remote::wait(async {
                Ok(blocks(file.clone(), written).map_ok(Vec::from).try_concat().await)
            })
            .unwrap()
        };
        assert!(read().unwrap() == data);
        write_at(&file, 7, b"!").unwrap();
        assert!(read().is_err());
    }
}
