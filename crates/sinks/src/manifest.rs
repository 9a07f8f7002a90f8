//! The list of files that a `write_files` has staged, kept on disk so that it may be of any length.
//!
//! Each record is its length (4 bytes, little-endian) and then a header and a body's prefix.

use bytes::Bytes;
use offshoot_graph::FileHeader;
use offshoot_state::encoding::{decode, encode};
use offshoot_state::error::{Context, Result};
use offshoot_state::prefix::Prefix;
use offshoot_state::staging::Staged;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

pub struct Record {
    pub header: FileHeader,
    pub body: Prefix,
    /// Where it starts in the manifest.
    pub offset: u64,
}

/// A place between records.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub log: Prefix,
    pub files: u64,
}

/// It has a position of its own, so that one visit can be made within another.
struct Reader<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = (&offshoot_os::read_at(self.file, self.offset, buffer.len())?[..]).read(buffer)?;
        self.offset += len as u64;
        Ok(len)
    }
}

pub fn encode_record(header: &Bytes, body: Prefix) -> Vec<u8> {
    let fields = encode(&(header, body));
    [&(fields.len() as u32).to_le_bytes(), &fields[..]].concat()
}

/// Gives `visit` each record from `place` up to the offset `end`, with its index, and moves `place` past each one for
/// which it returns true. Returns whether that was all of them. The caller has checked the manifest that far.
pub fn visit(
    manifest: &Staged,
    place: &mut Place,
    end: u64,
    visit: impl FnMut(u64, Record) -> Result<bool>,
) -> Result<bool> {
    visit_file((manifest.file()?, &manifest.path), place, end, visit)
}

/// The record with this [`Record::offset`].
pub fn read_at(manifest: &Staged, offset: u64) -> Result<Record> {
    let (mut place, mut found) = (Place::default(), None);
    place.log.len = offset;
    visit(manifest, &mut place, offset + 1, |_, record| Ok(found.replace(record).is_some()))?;
    Ok(found.expect("it has visited one"))
}

pub fn visit_file(
    (file, path): (&File, &Path),
    place: &mut Place,
    end: u64,
    mut visit: impl FnMut(u64, Record) -> Result<bool>,
) -> Result<bool> {
    let mut reader = BufReader::new(Reader { file, offset: place.log.len });
    let (mut length, mut fields) = ([0; 4], Vec::new());
    while place.log.len < end {
        reader.read_exact(&mut length).cant("read", path)?;
        fields.clear();
        reader.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut fields).cant("read", path)?;
        let (header, body): (Bytes, Prefix) = decode(&fields)?;
        if !visit(place.files, Record { header: FileHeader::decode(&header), body, offset: place.log.len })? {
            return Ok(false);
        }
        *place = Place { log: place.log.then(&length).then(&fields), files: place.files + 1 };
    }
    Ok(true)
}
