//! The format of a log file: [`MAGIC`], which holds the version, and then frames.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 4 | The payload's length |
//! | 8 | How much of the file was durable when this frame was written |
//! | 8 | The payload's CRC-64/NVME |
//! | 4 | The low half of the CRC of the frame's offset and the fields above |
//!
//! A power loss can tear anything that wasn't synced, in any order. So a bad frame is damage only if a later frame
//! says that it was durable. Otherwise the log ends there.

use crate::error::{Context, Result, fail};
use crate::prefix::{BLOCK_BYTES, Prefix, checksum};
use bytes::{Buf, BufMut};
use offshoot_os::read_at;
use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::path::Path;

pub const MAGIC: &[u8] = b"offshoot log 1\n";
pub const HEADER_BYTES: usize = 24;

struct Header {
    length: usize,
    durable: u64,
    crc: u64,
}

impl Header {
    fn parse(offset: u64, bytes: &[u8]) -> Option<Self> {
        let (mut fields, mut check) = bytes.get(..HEADER_BYTES)?.split_at(HEADER_BYTES - 4);
        let sealed = fields;
        let header =
            Self { length: fields.get_u32_le() as usize, durable: fields.get_u64_le(), crc: fields.get_u64_le() };
        (header.length > 0 && header.durable <= offset && check.get_u32_le() == seal(offset, sealed)).then_some(header)
    }
}

fn seal(offset: u64, fields: &[u8]) -> u32 {
    checksum(&[&offset.to_le_bytes(), fields].concat()) as u32
}

/// What goes before a payload that is in these parts.
pub fn header(offset: u64, durable: u64, parts: &[&[u8]]) -> Result<Vec<u8>> {
    let payload = parts.iter().fold(Prefix::default(), |so_far, part| so_far.then(part));
    let Ok(length) = u32::try_from(payload.len) else { return fail("a journal record is larger than 4 GiB") };
    let mut frame = Vec::with_capacity(HEADER_BYTES);
    frame.put_u32_le(length);
    frame.put_u64_le(durable);
    frame.put_u64_le(payload.crc);
    frame.put_u32_le(seal(offset, &frame));
    Ok(frame)
}

/// The payload of a frame that is known to be there.
pub fn read(file: &File, path: &Path, offset: u64) -> Result<Vec<u8>> {
    if let Some(header) = Header::parse(offset, &read_at(file, offset, HEADER_BYTES).cant("read", path)?) {
        let payload = read_at(file, offset + HEADER_BYTES as u64, header.length).cant("read", path)?;
        if checksum(&payload) == header.crc {
            return Ok(payload);
        }
    }
    damaged(path, offset)
}

/// Gives each payload in the first `limit` bytes to `visit`, and returns where the whole frames end.
pub fn scan(file: &File, path: &Path, limit: u64, visit: impl FnMut(&[u8]) -> Result<()>) -> Result<u64> {
    scan_with_durable(file, path, limit, visit).map(|(end, _)| end)
}

/// Also returns how much the frames say was durable.
pub fn scan_with_durable(
    mut file: &File,
    path: &Path,
    limit: u64,
    mut visit: impl FnMut(&[u8]) -> Result<()>,
) -> Result<(u64, u64)> {
    let size = file.metadata().cant("read", path)?.len().min(limit);
    file.rewind().cant("read", path)?;
    let mut reader = BufReader::new(file.take(size));
    let mut take = |length: usize, into: &mut Vec<u8>| {
        into.clear();
        reader.by_ref().take(length as u64).read_to_end(into).cant("read", path)
    };
    let mut buffer = Vec::new();
    take(MAGIC.len(), &mut buffer)?;
    if buffer != MAGIC && buffer.len() == MAGIC.len() && buffer.starts_with(b"offshoot log ") {
        return fail(format!("`{}` was written by another version of Offshoot", path.display()));
    }
    let mut end = if buffer == MAGIC { MAGIC.len() as u64 } else { 0 };
    let mut durable = 0;
    while end > 0 {
        take(HEADER_BYTES, &mut buffer)?;
        let Some(header) = Header::parse(end, &buffer) else { break };
        if take(header.length, &mut buffer)? < header.length || checksum(&buffer) != header.crc {
            break;
        }
        visit(&buffer)?;
        durable = durable.max(header.durable);
        end += (HEADER_BYTES + header.length) as u64;
    }
    if was_durable(file, end, size).cant("read", path)? { damaged(path, end) } else { Ok((end, durable)) }
}

/// Whether any frame after `torn` says that the log was durable beyond it.
fn was_durable(file: &File, torn: u64, size: u64) -> std::io::Result<bool> {
    for start in (torn..size).step_by(BLOCK_BYTES) {
        let block = read_at(file, start, (size - start).min((BLOCK_BYTES + HEADER_BYTES) as u64) as usize)?;
        let mut headers = (start..).zip(block.windows(HEADER_BYTES)).filter_map(|(at, bytes)| Header::parse(at, bytes));
        if headers.any(|header| header.durable > torn) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub fn damaged<T>(path: &Path, offset: u64) -> Result<T> {
    fail(format!(
        "`{}` is damaged at byte {offset}, where it had been saved. The run can't go on from it",
        path.display()
    ))
}
