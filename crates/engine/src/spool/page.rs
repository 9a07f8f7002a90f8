//! One page in one file: a table with each piece's kind, length, checksum and extent in its stream, and then the pieces' bytes.
//! Those that are still in a command's file are left there.
//!
//! A page never outlives its process, so what is needed to check its table stays in memory, as a [`Seal`].

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc64_nvme;
use offshoot_commands::Extent;
use offshoot_core::{Digests, PagePart};
use offshoot_graph::Piece;
use std::io::{self, IoSlice, Write};

const ENTRY_BYTES: usize = 25;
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
    let (mut table, mut digests) = (Vec::with_capacity(pieces.len() * ENTRY_BYTES), Digests::default());
    for piece in pieces {
        let (kind, bytes) = piece.parts();
        table.put_u8(kind);
        table.put_u64_le(bytes.len() as u64);
        table.put_u64_le(digests.add_to_checksum(0, piece));
        table.put_u64_le(PagePart::extent_of(piece));
    }
    let (mut slices, mut extents) = (vec![IoSlice::new(&table)], Vec::new());
    for (index, piece) in pieces.iter().enumerate() {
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
    Ok(Seal { bytes, pieces: pieces.len(), checksum: crc64_nvme(&table), extents })
}

/// A piece that is wanted.
struct Entry<'a> {
    kind: u8,
    length: u64,
    checksum: u64,
    /// Where it is, or would be, in the page's own file.
    offset: u64,
    extent: Option<&'a Extent>,
}

/// `None` if what is wanted of the page can't be read, or isn't what was written. `digests` learns its pieces.
pub fn read(
    read_at: impl Fn(u64, usize) -> Option<Vec<u8>>,
    seal: &Seal,
    part: &PagePart,
    digests: &mut Digests,
) -> Option<Vec<Piece>> {
    let table = read_at(0, seal.pieces * ENTRY_BYTES).filter(|table| crc64_nvme(table) == seal.checksum)?;
    let (mut is_wanted, mut extents) = (part.picker(), seal.extents.iter().peekable());
    let (mut entries, mut offset) = (Vec::new(), table.len() as u64);
    for (index, mut row) in table.chunks(ENTRY_BYTES).enumerate() {
        let (kind, length, checksum) = (row.get_u8(), row.get_u64_le(), row.get_u64_le());
        let extent = extents.next_if(|(place, _)| *place == index).map(|(_, extent)| extent);
        entries.extend(is_wanted(row.get_u64_le()).then_some(Entry { kind, length, checksum, offset, extent }));
        offset += if extent.is_none() { length } else { 0 };
    }
    let (mut pieces, mut shared) = (Vec::with_capacity(entries.len()), Bytes::new());
    for (index, entry) in entries.iter().enumerate() {
        if let Some(extent) = entry.extent {
            shared = extent.read().ok()?.into();
        } else if shared.is_empty() && entry.length > 0 {
            let mut length = entry.length;
            for next in &entries[index + 1..] {
                if next.offset != entry.offset + length || length + next.length > ALLOCATION_BYTES {
                    break;
                }
                length += next.length;
            }
            shared = read_at(entry.offset, length as usize)?.into();
        }
        let bytes = (shared.len() as u64 >= entry.length).then(|| shared.split_to(entry.length as usize))?;
        let piece = Piece::from_parts(entry.kind, bytes)?;
        pieces.push(Some(piece).filter(|piece| digests.add_to_checksum(0, piece) == entry.checksum)?);
    }
    Some(pieces)
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::FileHeader;

    fn read_part(file: &[u8], seal: &Seal, part: &PagePart) -> Option<Vec<Piece>> {
        let read_at = |offset, length| Some(file.get(offset as usize..)?.get(..length)?.to_vec());
        super::read(read_at, seal, part, &mut Digests::default())
    }

    fn read(file: &[u8], seal: &Seal) -> Option<Vec<Piece>> {
        read_part(file, seal, &crate::spool::tests::whole())
    }

    #[test]
    fn a_part_has_the_pieces_that_start_in_it_and_needs_no_others() {
        let pieces = ["ab", "cde", "f", "gh", "ij"].map(|text| Piece::Data(text.into()));
        let mut file = Vec::new();
        let seal = write(&mut file, &pieces).unwrap();
        file.truncate(file.len() - 2);
        let wanted = read_part(&file, &seal, &PagePart::new([0..2, 3..7]));
        assert_eq!(wanted.unwrap(), [0, 2, 3].map(|at| pieces[at].clone()));
    }

    #[test]
    fn every_damaged_byte_and_every_truncation_is_noticed() {
        let pieces = [FileHeader::plain("head").to_piece(), Piece::Data("body".into()), Piece::FileEnd];
        let mut file = Vec::new();
        let seal = write(&mut file, &pieces).unwrap();
        assert_eq!(read(&file[..], &seal).unwrap(), pieces);
        for place in 0..file.len() {
            assert_eq!(read(&file[..place], &seal), None);
            for bit in 0..8 {
                let mut damaged = file.clone();
                damaged[place] ^= 1 << bit;
                assert_eq!(read(&damaged[..], &seal), None);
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
            assert_eq!(read(&damaged[..], &seal), (damaged == file).then(|| pieces.to_vec()));
        }
    }

    #[test]
    fn a_full_disk_is_an_error() {
        assert!(write(&mut &mut [0; 12][..], &[Piece::Data("too long".into())]).is_err());
    }
}
