//! The last bytes of a text, which go to the scratch disk once there are many. It keeps no file open.

use bytes::Bytes;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use tempfile::{NamedTempFile, TempPath};

const HELD_BYTES_MAX: usize = 2 << 10;
const PIECE_BYTES: u64 = 64 << 10;

pub struct Tail {
    bytes_max: u64,
    /// All of it, until there is a file.
    held: Vec<u8>,
    /// A ring of `bytes_max`.
    file: Option<TempPath>,
    /// Of the whole text.
    pub len: u64,
}

impl Tail {
    pub fn new(bytes_max: u64) -> Self {
        Self { bytes_max, held: Vec::new(), file: None, len: 0 }
    }

    pub fn add(&mut self, mut text: &[u8], scratch: &Path) -> io::Result<()> {
        let Some(path) = &self.file else {
            self.held.extend_from_slice(text);
            self.len = self.held.len() as u64;
            if self.held.len() <= HELD_BYTES_MAX {
                return Ok(());
            }
            let held = std::mem::take(&mut self.held);
            (self.file, self.len) = (Some(NamedTempFile::new_in(scratch)?.into_temp_path()), 0);
            return self.add(&held, scratch);
        };
        let file = File::options().write(true).open(path)?;
        while !text.is_empty() {
            let at = self.len % self.bytes_max;
            let part = text.split_off(..(self.bytes_max - at).min(text.len() as u64) as usize).expect("it has so many");
            offshoot_os::write_at(&file, at, part)?;
            self.len += part.len() as u64;
        }
        Ok(())
    }

    /// The part of the whole text that it still has.
    pub fn kept(&self) -> Range<u64> {
        self.len.saturating_sub(self.bytes_max)..self.len
    }

    /// Gives each piece with its offset in the range.
    pub fn read(&self, range: Range<u64>, mut take: impl FnMut(u64, Bytes) -> io::Result<()>) -> io::Result<()> {
        let (file, mut start) = (self.file.as_ref().map(File::open).transpose()?, range.start);
        while start < range.end {
            let at = start % self.bytes_max;
            let len = (range.end - start).min(self.bytes_max - at).min(PIECE_BYTES) as usize;
            let piece = match &file {
                Some(file) => offshoot_os::read_at(file, at, len)?,
                None => self.held[start as usize..][..len].into(),
            };
            if piece.len() < len {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            take(start - range.start, piece.into())?;
            start += len as u64;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_the_last_bytes_however_they_came() {
        let (scratch, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let (mut tail, mut whole) = (Tail::new(5000), Vec::new());
        for round in 0..100 {
            let (mut text, mut kept) = (vec![0; random.usize(..=round * round)], Vec::new());
            random.fill(&mut text);
            tail.add(&text, scratch.path()).unwrap();
            whole.extend(text);
            tail.read(tail.kept(), |_, piece| io::Write::write_all(&mut kept, &piece)).unwrap();
            assert_eq!(kept, whole[whole.len().saturating_sub(5000)..]);
        }
    }
}
