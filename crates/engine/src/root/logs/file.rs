//! The run's log: one file, to which every command's output is added in the order of its arrival.
//!
//! After [`MAGIC`] come records: a checksum, the attempt, the lengths of the name and the text (each a little-endian
//! `u32`), the name and the text. The log ends at the first record that is incomplete or damaged.
//!
//! A record with no name or text is a *clock*. In place of an attempt it has the time of the records after it. A
//! first record with text but no name is a *leap*, to the offset that its text gives, over a part that is only in the store.

use bytes::{Buf, BufMut};
use crc_fast::{CrcAlgorithm, checksum};
use offshoot_core::LogPlace;
use offshoot_run::folder::LOG;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;

pub const MAGIC: &[u8] = b"offshoot log 1\n";
const MAGIC_STEM: &[u8] = b"offshoot log ";
const HEADER_BYTES: usize = 16;
/// Longer text is split over several records, and a longer name is cut.
const PART_BYTES_MAX: usize = 1 << 20;

/// Something that one attempt at a command printed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry<'a> {
    pub name: &'a str,
    /// From 1, over all of the run's incarnations.
    pub attempt: u32,
    pub text: &'a [u8],
}

impl Entry<'_> {
    /// With 0, the time isn't known.
    pub(super) fn clock(unix_seconds: u32) -> Self {
        Self { name: "", attempt: unix_seconds, text: &[] }
    }

    /// A record that says nothing, for an author who needs a segment of its own.
    pub(in crate::root) fn encoded_clock() -> Vec<u8> {
        let mut record = Vec::new();
        Self::clock(0).encode(&mut record);
        record
    }

    pub(super) fn is_clock(&self) -> bool {
        self.name.is_empty() && self.text.is_empty()
    }

    /// Gives the place of its last record within `out`.
    pub(super) fn encode(&self, out: &mut Vec<u8>) -> LogPlace {
        let mut last = LogPlace { offset: 0, checksum: 0 };
        let name = &self.name[..self.name.floor_char_boundary(PART_BYTES_MAX)];
        // An attempt that prints nothing still counts.
        for text in self.text.chunks(PART_BYTES_MAX).chain(self.text.is_empty().then_some(self.text)) {
            let start = out.len();
            [0, self.attempt, name.len() as u32, text.len() as u32].into_iter().for_each(|word| out.put_u32_le(word));
            out.put_slice(name.as_bytes());
            out.put_slice(text);
            let sum = record_checksum(&out[start..]);
            out[start..start + 4].copy_from_slice(&sum.to_le_bytes());
            last = LogPlace { offset: start as u64, checksum: sum };
        }
        last
    }
}

fn record_checksum(record: &[u8]) -> u32 {
    checksum(CrcAlgorithm::Crc32Iscsi, &record[4..]) as u32
}

/// The length of the sound records that these bytes start with.
pub fn whole_records_bytes(bytes: &[u8]) -> usize {
    let mut end = 0;
    while let Some(mut header) = bytes[end..].get(..HEADER_BYTES)
        && let [sum, _, name_bytes, text_bytes] = std::array::from_fn(|_| header.get_u32_le())
        && let Some(record) = bytes[end..].get(..HEADER_BYTES + name_bytes as usize + text_bytes as usize)
        && record_checksum(record) == sum
    {
        end += record.len();
    }
    end
}

/// The name and attempt of each of these sound records.
pub(super) fn attempts_in(mut records: &[u8]) -> impl Iterator<Item = (&str, u32)> {
    std::iter::from_fn(move || {
        let mut header = records.split_off(..HEADER_BYTES)?;
        let [_, attempt, name_bytes, text_bytes] = std::array::from_fn(|_| header.get_u32_le());
        let name = str::from_utf8(records.split_off(..name_bytes as usize)?).ok()?;
        records.split_off(..text_bytes as usize).map(|_| (name, attempt))
    })
}

/// Takes the place of this many bytes of records, in a file that has only its [`MAGIC`]. Gives how many it has left out.
pub fn leave_out_start(mut file: &File, bytes: u64) -> io::Result<u64> {
    let (mut leap, next) = (Vec::new(), Records::START + bytes);
    Entry { name: "", attempt: 0, text: &next.to_le_bytes() }.encode(&mut leap);
    if bytes < leap.len() as u64 {
        return Ok(0);
    }
    file.write_all(&leap)?;
    file.set_len(next)?;
    file.seek(SeekFrom::End(0)).map(|_| bytes)
}

/// Reads records from any place in a log that may still grow.
pub struct Records {
    file: BufReader<File>,
    /// Where the file will be read next.
    position: u64,
    record: Vec<u8>,
}

impl Records {
    /// Where the first record is.
    pub const START: u64 = MAGIC.len() as u64;

    pub fn open(state: &Path) -> io::Result<Self> {
        Self::of_file(File::open(state.join(LOG))?)
    }

    pub fn of_file(file: File) -> io::Result<Self> {
        let mut file = BufReader::new(file);
        file.rewind()?;
        let mut magic = Vec::new();
        let position = file.by_ref().take(Self::START).read_to_end(&mut magic)? as u64;
        // A power loss can leave zeros here, as anywhere. The records have checksums of their own.
        if magic.strip_prefix(MAGIC_STEM).is_some_and(|version| version.ends_with(b"\n")) && magic != MAGIC {
            return Err(io::Error::other("the log was written by another version of offshoot"));
        }
        Ok(Self { file, position, record: Vec::new() })
    }

    /// The record at `offset`, and the offset of the next.
    pub fn at(&mut self, offset: u64) -> io::Result<Option<(Entry<'_>, u64)>> {
        self.file.seek_relative(offset as i64 - self.position as i64)?;
        self.position = offset;
        self.record.clear();
        if !self.read_more(HEADER_BYTES)? {
            return Ok(None);
        }
        let mut header = &self.record[..];
        let [sum, attempt, name_bytes, text_bytes] = std::array::from_fn(|_| header.get_u32_le());
        let (name_bytes, text_bytes) = (name_bytes as usize, text_bytes as usize);
        if name_bytes.max(text_bytes) > PART_BYTES_MAX
            || !self.read_more(name_bytes + text_bytes)?
            || record_checksum(&self.record) != sum
        {
            return Ok(None);
        }
        if let (Self::START, 0, Ok(next)) = (offset, name_bytes, self.record[HEADER_BYTES..].try_into()) {
            return Ok(Some((Entry::clock(0), u64::from_le_bytes(next).max(self.position))));
        }
        let (name, text) = self.record[HEADER_BYTES..].split_at(name_bytes);
        Ok(str::from_utf8(name).ok().map(|name| (Entry { name, attempt, text }, self.position)))
    }

    /// Of the record at `offset`, if one starts there.
    pub(super) fn place(&mut self, offset: u64) -> io::Result<Option<LogPlace>> {
        let is_record = self.at(offset)?.is_some();
        Ok(is_record.then(|| LogPlace { offset, checksum: (&self.record[..]).get_u32_le() }))
    }

    /// Whether the log has this record, or has left it in the store.
    pub(super) fn has(&mut self, place: LogPlace) -> io::Result<bool> {
        let second = self.at(Self::START)?.map_or(0, |(_, next)| next);
        let is_left_out = second > self.position && place.offset < second;
        Ok(is_left_out || self.place(place.offset)? == Some(place))
    }

    /// A resumed run writes over a torn last record, which may have been read ahead.
    pub fn forget_buffer(&mut self) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(self.position)).map(drop)
    }

    fn read_more(&mut self, length: usize) -> io::Result<bool> {
        let read = self.file.by_ref().take(length as u64).read_to_end(&mut self.record)?;
        self.position += read as u64;
        Ok(read == length)
    }
}

/// Stands for a name in tables that must stay small however long the names are.
pub fn name_key(name: &str) -> [u8; 12] {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer than a key")
}
