//! The bytes of a [`Piece::FileStart`].
//!
//! | Part | Content |
//! |---|---|
//! | Basics | A record of `executable`, `kind`, `mode` and `path`, encoded as an item |
//! | Layout, unless it is empty | [`LAYOUT`], its length in 4 bytes, and a [`FileLayout`] in postcard |
//! | Notes, unless they are empty | [`NOTES`], and [`FileNotes`] in postcard |
//! | In some that earlier releases stored, a time that is no longer used | 8 bytes |
//! | [`FileNotes::listing`], if it has one | 5 bytes |
//!
//! The notes come last, so a digest covers a prefix.

use super::{FileHeader, FileKind, FileLayout, FileNotes, Listing, MODE_BITS};
use crate::{Piece, Value, View, item};
use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;

const LAYOUT: u8 = 1;
const NOTES: u8 = 2;

struct Parts<'a> {
    basics: [View<'a>; 4],
    layout: &'a [u8],
    /// With its tag.
    notes: &'a [u8],
}

impl FileHeader {
    pub fn to_piece(&self) -> Piece {
        let mut encoded = Vec::with_capacity(128 + self.path.len());
        item::put_record_prefix(4, &mut encoded);
        self.basic_fields().iter().for_each(|field| item::put(field, &mut encoded));
        if self.layout != FileLayout::default() {
            let start = encoded.len() + 5;
            encoded.extend([LAYOUT, 0, 0, 0, 0]);
            encoded = postcard::to_extend(&self.layout, encoded).expect("plain data can be encoded");
            let length = (encoded.len() - start) as u32;
            encoded[start - 4..start].copy_from_slice(&length.to_le_bytes());
        }
        if self.notes != FileNotes::default() {
            encoded.push(NOTES);
            encoded = postcard::to_extend(&self.notes, encoded).expect("plain data can be encoded");
            if let Some(Listing { is_version, reach }) = self.notes.listing {
                encoded.extend([is_version.into()].into_iter().chain(reach.to_le_bytes()));
            }
        }
        Piece::FileStart(encoded.into())
    }

    /// Reads the content of a [`Piece::FileStart`]. A malformed one, which [`Piece::from_parts`] never lets in, has
    /// an empty path, and so can't be written anywhere.
    pub fn decode(encoded: &Bytes) -> Self {
        try_decode(encoded).unwrap_or_else(|| Self::plain(""))
    }
}

/// The part of an encoded header that digests and offsets count.
pub fn digested_part(encoded: &[u8]) -> &[u8] {
    &encoded[..encoded.len() - split(encoded).map_or(0, |parts| parts.notes.len())]
}

/// What a program sees of an encoded header.
pub fn record_of(encoded: &Bytes) -> Value {
    FileHeader::decode(encoded).to_record()
}

pub(crate) fn is_header(encoded: &Bytes) -> bool {
    try_decode(encoded).is_some()
}

fn split(mut rest: &[u8]) -> Option<Parts<'_>> {
    let basics = item::take_flat_record(&mut rest)?;
    let mut layout = &[][..];
    if let Some(after) = rest.strip_prefix(&[LAYOUT]) {
        rest = after;
        let length = rest.try_get_u32_le().ok().filter(|&length| length > 0)?;
        layout = rest.split_off(..length as usize)?;
    }
    matches!(rest, [] | [NOTES, _, ..]).then_some(Parts { basics, layout, notes: rest })
}

fn try_decode(encoded: &Bytes) -> Option<FileHeader> {
    let Parts { basics, layout, notes } = split(encoded)?;
    let [View::Bool(_), View::String(kind), View::Int(mode), View::String(path)] = basics else { return None };
    let header = FileHeader {
        path: encoded.slice_ref(path),
        kind: [FileKind::File, FileKind::Symlink, FileKind::Folder]
            .into_iter()
            .find(|known| known.name().as_bytes() == kind)?,
        mode: u32::try_from(mode).ok().filter(|mode| mode & !MODE_BITS == 0)?,
        layout: take(layout).and_then(|(layout, rest)| rest.is_empty().then_some(layout))?,
        notes: decode_notes(notes.get(1..).unwrap_or_default())?,
    };
    let is_readable = header.layout.parcel.as_ref().is_none_or(|parcel| parcel.value().is_some());
    (is_readable && header.layout.has_sound_holes()).then_some(header)
}

fn decode_notes(part: &[u8]) -> Option<FileNotes> {
    let (notes, mut rest) = take(part)?;
    _ = rest.try_get_i64_le();
    let listing = match *rest {
        [] => None,
        [flag @ (0 | 1), a, b, c, d] => {
            Some(Listing { is_version: flag == 1, reach: u32::from_le_bytes([a, b, c, d]) })
        }
        _ => return None,
    };
    Some(FileNotes { listing, ..notes })
}

fn take<T: DeserializeOwned + Default>(part: &[u8]) -> Option<(T, &[u8])> {
    if part.is_empty() { Some((T::default(), part)) } else { postcard::take_from_bytes(part).ok() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EachItem, Hole};

    fn full() -> FileHeader {
        let layout = FileLayout {
            target: "../t".into(),
            same_as: Some("first".into()),
            has_content: true,
            holes: vec![Hole { offset: 0, length: 4096 }, Hole { offset: 8192, length: 1 << 40 }],
            folder_modes: vec![None, Some(0o1777)],
            parcel: None,
        };
        let notes = FileNotes {
            time: Some(-5),
            folder_times: vec![None, Some(1 << 60)],
            body_bytes: Some(4096),
            has_other_names: true,
            origin: 9,
            items: vec![EachItem { each: 1, number: 2 }],
            listing: Some(Listing { is_version: true, reach: 6 }),
        };
        FileHeader { layout, notes, ..FileHeader::new(vec![b'a'; 250], FileKind::Symlink, 0o4755) }
    }

    fn bytes_of(header: &FileHeader) -> Bytes {
        header.to_piece().parts().1.clone()
    }

    #[test]
    fn every_field_travels_and_only_notes_are_left_out_of_digests() {
        assert_eq!(FileHeader::decode(&bytes_of(&full())), full());
        let without_notes = bytes_of(&FileHeader { notes: FileNotes::default(), ..full() });
        assert_eq!(digested_part(&bytes_of(&full())), without_notes);
        assert_ne!(digested_part(&bytes_of(&FileHeader { layout: FileLayout::default(), ..full() })), without_notes);
    }

    #[test]
    fn a_plain_header_is_the_basics_alone() {
        let stored = b"\xF7\x04\0\0\0\0\0\0\0\xF1\x04file\xF3\xA4\x01\0\0\0\0\0\0\x03a/b";
        assert_eq!(FileHeader::decode(&Bytes::from_static(stored)), FileHeader::plain("a/b"));
        assert_eq!(bytes_of(&FileHeader::plain("a/b")), stored[..]);
    }

    #[test]
    fn a_damaged_header_is_refused_or_can_be_used() {
        let (whole, mut refused) = (bytes_of(&full()), 0);
        for (place, byte) in (0..whole.len()).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
            let damaged = Bytes::from([&whole[..place], &[byte], &whole[place + 1..]].concat());
            let header = FileHeader::decode(&damaged);
            assert_eq!(is_header(&damaged), !header.path.is_empty());
            assert!(header.layout.content_offset(0) <= header.layout.hole_bytes());
            refused += usize::from(!is_header(&damaged));
        }
        assert!(refused > 1000);
    }
}
