//! Splits a tar archive so that a later one of much the same files has much the same parts, and joins it again.
//!
//! Headers hold times, which differ in every checkout, so they go into an *index*. That is a zstd stream of records: a
//! count of blocks as a little-endian `u64`, and the header that follows so many others. Those other blocks are the *bodies*,
//! which are cut where their content says. Any block that looks like a header counts as one, which loses nothing. So do the
//! pax attributes of an entry, which have the fraction of its time.

use bytes::{Bytes, BytesMut};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};

const BLOCK_BYTES: usize = 512;
const TYPE_AT: usize = 156;
const MAGIC_AT: usize = 257;
/// A changed file costs about one part. Smaller ones would cost more requests, and a longer submission.
const PART_BYTES_MIN: usize = 128 << 10;
const PART_BYTES_USUAL: usize = 384 << 10;
const PART_BYTES_MAX: usize = 2 << 20;

pub struct Part {
    pub is_index: bool,
    pub data: Bytes,
}

/// Gives `take` the parts of what `write` writes.
pub fn split(
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    take: &dyn Fn(Part) -> io::Result<()>,
) -> io::Result<()> {
    let cutter = |is_index| Cutter { pending: BytesMut::new(), is_index, take };
    let index = BufWriter::new(zstd::Encoder::new(cutter(true), zstd::DEFAULT_COMPRESSION_LEVEL)?);
    let mut splitter = Splitter {
        block: Vec::new(),
        blocks_since_header: 0,
        has_attributes_next: false,
        index,
        bodies: cutter(false),
    };
    write(&mut splitter)?;
    splitter.bodies.write_all(&splitter.block)?;
    splitter.bodies.cut_down_to(0)?;
    splitter.index.into_inner()?.finish()?.cut_down_to(0)
}

struct Splitter<'a> {
    block: Vec<u8>,
    blocks_since_header: u64,
    /// Only their first block goes there, which has all of a time.
    has_attributes_next: bool,
    index: BufWriter<zstd::Encoder<'static, Cutter<'a>>>,
    bodies: Cutter<'a>,
}

impl Write for Splitter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let taken = data.len().min(BLOCK_BYTES - self.block.len());
        self.block.extend_from_slice(&data[..taken]);
        if self.block.len() < BLOCK_BYTES {
            return Ok(taken);
        }
        let is_header = self.block[MAGIC_AT..].starts_with(b"ustar");
        let announces_attributes = is_header
            && matches!(
                tar::EntryType::new(self.block[TYPE_AT]),
                tar::EntryType::XHeader | tar::EntryType::XGlobalHeader
            );
        if std::mem::replace(&mut self.has_attributes_next, announces_attributes) || is_header {
            self.index.write_all(&std::mem::take(&mut self.blocks_since_header).to_le_bytes())?;
            self.index.write_all(&self.block)?;
        } else {
            self.bodies.write_all(&self.block)?;
            self.blocks_since_header += 1;
        }
        self.block.clear();
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Cutter<'a> {
    pending: BytesMut,
    is_index: bool,
    take: &'a dyn Fn(Part) -> io::Result<()>,
}

impl Cutter<'_> {
    fn cut_down_to(&mut self, bytes: usize) -> io::Result<()> {
        while self.pending.len() > bytes {
            let chunker = fastcdc::v2020::FastCDC::new(&self.pending, PART_BYTES_MIN, PART_BYTES_USUAL, PART_BYTES_MAX);
            let (_, end) = chunker.cut(0, self.pending.len());
            (self.take)(Part { is_index: self.is_index, data: self.pending.split_to(end).freeze() })?;
        }
        Ok(())
    }
}

impl Write for Cutter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.pending.extend_from_slice(data);
        self.cut_down_to(PART_BYTES_MAX).map(|()| data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives the archive in pieces. A small index can stand for a huge one, so it fails beyond `bytes_max`.
pub fn join(
    index: impl Read,
    mut bodies: impl Read,
    bytes_max: u64,
) -> io::Result<impl Iterator<Item = io::Result<Bytes>>> {
    let mut index = BufReader::new(zstd::Decoder::new(index)?);
    let (mut body_bytes, mut header, mut total) = (0, Vec::new(), 0);
    let mut next = move || {
        if body_bytes == 0 && header.is_empty() {
            let mut blocks = [u8::MAX; 8];
            if !index.fill_buf()?.is_empty() {
                header = vec![0; BLOCK_BYTES];
                index.read_exact(&mut blocks).and_then(|()| index.read_exact(&mut header))?;
            }
            body_bytes = u64::from_le_bytes(blocks).saturating_mul(BLOCK_BYTES as u64);
        }
        let mut piece = Vec::new();
        match bodies.by_ref().take(body_bytes.min(PART_BYTES_MAX as u64)).read_to_end(&mut piece)? {
            _ if body_bytes == 0 => piece = std::mem::take(&mut header),
            0 if header.is_empty() => return Ok(None),
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => body_bytes -= read as u64,
        }
        total += piece.len() as u64;
        if total > bytes_max {
            Err(io::Error::other("it is over the service's --upload-max"))
        } else {
            Ok(Some(piece.into()))
        }
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bodies_have_nothing_of_the_files_times() {
        let bodies_at = |time: &str| {
            let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
            header.set_size(4);
            archive.append_pax_extensions([("mtime", time.as_bytes())]).unwrap();
            archive.append_data(&mut header, "file", &b"same"[..]).unwrap();
            let (whole, streams) = (archive.into_inner().unwrap(), std::cell::RefCell::new([Vec::new(), Vec::new()]));
            let take = |part: Part| streams.borrow_mut()[usize::from(part.is_index)].write_all(&part.data);
            split(|out| out.write_all(&whole), &take).unwrap();
            let [bodies, index] = streams.into_inner();
            assert!(join(&index[..], &bodies[..], u64::MAX).unwrap().flat_map(Result::unwrap).eq(whole));
            bodies
        };
        assert!(bodies_at("1.25") == bodies_at("2.75"));
    }

    #[test]
    fn any_bytes_are_joined_as_they_were_and_no_more_than_the_limit() {
        let mut random = fastrand::Rng::with_seed(1);
        for round in 0..200 {
            let mut whole =
                vec![0; random.usize(..if round == 0 { 9000 } else { 9 }) * BLOCK_BYTES + random.usize(..2)];
            random.fill(&mut whole);
            whole
                .chunks_exact_mut(BLOCK_BYTES)
                .filter(|_| random.bool())
                .for_each(|it| it[MAGIC_AT..][..5].copy_from_slice(b"ustar"));
            let streams = std::cell::RefCell::new([Vec::new(), Vec::new()]);
            let write = |out: &mut dyn Write| whole.chunks(random.usize(1..2000)).try_for_each(|it| out.write_all(it));
            split(write, &|part| streams.borrow_mut()[usize::from(part.is_index)].write_all(&part.data)).unwrap();
            let [bodies, index] = streams.into_inner();
            let joined = |limit: usize| join(&index[..], &bodies[..], limit as u64)?.collect::<io::Result<Vec<_>>>();
            assert!(joined(whole.len()).unwrap().concat() == whole);
            assert!(whole.is_empty() || joined(whole.len() - 1).is_err());
        }
    }
}
