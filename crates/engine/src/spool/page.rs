//! One page in one file: a table with each piece's kind and length, and then the pieces' bytes. Those that are
//! still in a command's file are left there.
//!
//! A page never outlives its process, so what is needed to check it stays in memory, as a [`Seal`].

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc64_nvme;
use offshoot_commands::Extent;
use offshoot_core::Digests;
use offshoot_graph::Piece;
use std::io::{self, IoSlice, Read, Write};

const ENTRY_BYTES: usize = 9;
/// Pieces that are read back share allocations of about this size, so that one which lingers pins little.
const ALLOCATION_BYTES: u64 = 8 << 10;

#[derive(Clone)]
pub struct Seal {
    /// In the page's own file.
    pub bytes: u64,
    pieces: usize,
    checksum: u64,
    /// The pieces that are elsewhere, by their places.
    extents: Vec<(usize, Extent)>,
}

pub fn write(file: &mut impl Write, pieces: &[Piece]) -> io::Result<Seal> {
    let mut table = Vec::with_capacity(pieces.len() * ENTRY_BYTES);
    for (kind, bytes) in pieces.iter().map(Piece::parts) {
        table.put_u8(kind);
        table.put_u64_le(bytes.len() as u64);
    }
    let (mut slices, mut extents) = (vec![IoSlice::new(&table)], Vec::new());
    let (mut checksum, mut digests) = (crc64_nvme(&table), Digests::default());
    for (index, piece) in pieces.iter().enumerate() {
        checksum = digests.add_to_checksum(checksum, piece);
        let bytes = piece.parts().1;
        match (bytes.len() as u64 > ALLOCATION_BYTES).then(|| Extent::of(bytes)).flatten() {
            Some(extent) => extents.push((index, extent)),
            None => slices.push(IoSlice::new(bytes)),
        }
    }
    slices.retain(|slice| !slice.is_empty());
    let bytes = slices.iter().map(|slice| slice.len() as u64).sum();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match file.write_vectored(rest)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    Ok(Seal { bytes, pieces: pieces.len(), checksum, extents })
}

/// `None` if the page can't be read, or isn't what was written. `digests` learns its pieces.
pub fn read(file: &mut impl Read, seal: &Seal, digests: &mut Digests) -> Option<Vec<Piece>> {
    let mut left = seal.bytes;
    let mut next = |length: u64| {
        // A damaged table must not cause a huge allocation.
        left = left.checked_sub(length)?;
        let mut bytes = Vec::with_capacity(length as usize);
        let read = file.by_ref().take(length).read_to_end(&mut bytes).ok()?;
        (read as u64 == length).then(|| Bytes::from(bytes))
    };
    let mut table = next((seal.pieces * ENTRY_BYTES) as u64)?;
    let (mut checksum, mut extents) = (crc64_nvme(&table), seal.extents.iter().peekable());
    let entries: Vec<_> = (0..seal.pieces).map(|_| (table.get_u8(), table.get_u64_le())).collect();
    let mut pieces = Vec::with_capacity(entries.len());
    let mut shared = Bytes::new();
    for (index, &(kind, length)) in entries.iter().enumerate() {
        if let Some((_, extent)) = extents.next_if(|(place, _)| *place == index) {
            shared = extent.read().ok().filter(|bytes| bytes.len() as u64 == length)?.into();
        } else if shared.is_empty() && length > 0 {
            let totals = entries[index..].iter().scan(0u64, |total, entry| {
                *total = total.saturating_add(entry.1);
                Some(*total)
            });
            shared = next(totals.take_while(|&total| total <= ALLOCATION_BYTES).last().unwrap_or(length))?;
        }
        pieces.push(Piece::from_parts(kind, shared.split_to(length as usize))?);
        checksum = digests.add_to_checksum(checksum, &pieces[index]);
    }
    (checksum == seal.checksum).then_some(pieces)
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::FileHeader;

    fn read(file: &mut impl Read, seal: &Seal) -> Option<Vec<Piece>> {
        super::read(file, seal, &mut Digests::default())
    }

    #[test]
    fn every_damaged_byte_and_every_truncation_is_noticed() {
        let pieces = [FileHeader::plain("head").to_piece(), Piece::Data("body".into()), Piece::FileEnd];
        let mut file = Vec::new();
        let seal = write(&mut file, &pieces).unwrap();
        assert_eq!(read(&mut &file[..], &seal).unwrap(), pieces);
        for place in 0..file.len() {
            assert_eq!(read(&mut &file[..place], &seal), None);
            for bit in 0..8 {
                let mut damaged = file.clone();
                damaged[place] ^= 1 << bit;
                assert_eq!(read(&mut &damaged[..], &seal), None);
            }
        }
    }

    #[test]
    fn random_damage_never_gives_other_pieces() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut piece = || {
                let length_max = [4, 300, 20_000][random.usize(..3)];
                let bytes = Bytes::from(vec![random.u8(..); random.usize(1..length_max)]);
                [Piece::Data(bytes.clone()), FileHeader::plain(bytes).to_piece(), Piece::FileEnd][random.usize(..3)]
                    .clone()
            };
            let (pieces, mut file) = ([(); 6].map(|()| piece()), Vec::new());
            let seal = write(&mut file, &pieces).unwrap();
            let mut damaged = file.clone();
            for _ in 0..random.usize(..4) {
                // Only the table steers the reader.
                let value = [0, 1, 0xff, random.u8(..)][random.usize(..4)];
                damaged[random.usize(..pieces.len() * ENTRY_BYTES)] = value;
            }
            assert_eq!(read(&mut &damaged[..], &seal), (damaged == file).then(|| pieces.to_vec()));
        }
    }

    #[test]
    fn a_full_disk_is_an_error() {
        assert!(write(&mut &mut [0; 12][..], &[Piece::Data("too long".into())]).is_err());
    }
}
