//! Compression, in independent frames of a fixed amount of input.
//!
//! Each frame is compressed in one call, so the output can't depend on how the input was cut, and a compressor between
//! frames has next to no state to save. Zstandard's frames simply follow one another. Gzip's are joined into one member,
//! as `pigz --independent` does, since browsers and zlib read only the first.

use crate::Entry;
use crate::support::state::Added;
use crate::support::{Pile, Stage, Started, drive, int_within, room};
use bytes::Bytes;
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use std::io;
use std::path::Path;
use zlib_rs::{Deflate, DeflateFlush};

const ZSTD_FRAME_BYTES: usize = 2 << 20;
const GZIP_FRAME_BYTES: usize = 1 << 20;
const GZIP_TABLES_BYTES: usize = 768 << 10;

pub const ZSTD: Entry = Entry {
    signature: "zstd(data: Stream<Byte>, level: Int = 3) -> Stream<Byte>",
    doc: "Compresses to Zstandard, at a level from -7 to 22. It writes a frame with a checksum for every 2 MiB of input,\n\
          and the same bytes on every run.",
    cost: Cost::Blocking,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let level = int_within(&start.args[0], "the level", -7..=22)? as i32;
        framed(start, ZSTD_FRAME_BYTES, zstd_tables_bytes(level), whole_frames(move |frame| zstd_frame(level, frame)))
    },
};

pub const GZIP: Entry = Entry {
    signature: "gzip(data: Stream<Byte>, level: Int = 6) -> Stream<Byte>",
    doc: "Compresses to gzip, at a level from 0 to 9. It writes one member, and the same bytes on every run.",
    cost: Cost::Blocking,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| {
        let level = int_within(&start.args[0], "the level", 0..=9)? as i32;
        framed(start, GZIP_FRAME_BYTES, GZIP_TABLES_BYTES, move |frame, place| Ok(gzip_part(level, frame, place)))
    },
};

fn fault(error: io::Error) -> Fault {
    Fault::Failed(format!("can't compress: {error}"))
}

/// What the library takes to compress a whole frame, rounded up.
fn zstd_tables_bytes(level: i32) -> usize {
    let mebibytes = match level {
        ..=3 => 2,
        4..=6 => 4,
        7..=9 => 11,
        _ => 35,
    };
    mebibytes << 20
}

fn zstd_frame(level: i32, frame: &[u8]) -> Result<Vec<u8>, Fault> {
    let mut compressor = zstd::bulk::Compressor::new(level).map_err(fault)?;
    compressor.include_checksum(true).map_err(fault)?;
    compressor.compress(frame).map_err(fault)
}

/// One frame's part of the member. Unless it is the last, it ends on a byte, with a block that isn't final.
fn gzip_part(level: i32, frame: &[u8], place: Place<'_>) -> Vec<u8> {
    /// With no name and no time, from an unknown system.
    const HEADER: [u8; 10] = [0x1F, 0x8B, 8, 0, 0, 0, 0, 0, 0, 0xFF];
    const WINDOW_BITS: u8 = 15;
    const FLUSH_BYTES_MAX: usize = 16;
    let mut part = if place.is_first { HEADER.to_vec() } else { Vec::new() };
    // The library's own level 1 gives a third more bytes than other tools' do.
    let level = if level == 1 { 2 } else { level };
    let (start, mut deflate) = (part.len(), Deflate::new(level, false, WINDOW_BITS));
    part.resize(start + zlib_rs::compress_bound(frame.len()) + FLUSH_BYTES_MAX, 0);
    let flush = if place.is_last { DeflateFlush::Finish } else { DeflateFlush::SyncFlush };
    deflate.compress(frame, &mut part[start..], flush).expect("it is given all that it needs");
    assert!(start + (deflate.total_out() as usize) < part.len(), "the bound is enough");
    part.truncate(start + deflate.total_out() as usize);
    let (crc, length) = place.sums;
    (*crc, *length) = (zlib_rs::crc32::crc32(*crc, frame), length.wrapping_add(frame.len() as u32));
    if place.is_last {
        part.extend([crc.to_le_bytes(), length.to_le_bytes()].as_flattened());
    }
    part
}

/// The CRC-32 of the frames so far, and their length modulo 4 GiB.
type Sums = (u32, u32);

struct Place<'a> {
    is_first: bool,
    /// The last frame is short, and may be empty.
    is_last: bool,
    sums: &'a mut Sums,
}

/// For a format whose frames stand alone. No input still needs one: an empty file isn't valid.
fn whole_frames(
    mut compress: impl FnMut(&[u8]) -> Result<Vec<u8>, Fault>,
) -> impl FnMut(&[u8], Place<'_>) -> Result<Vec<u8>, Fault> {
    move |frame, place| if frame.is_empty() && !place.is_first { Ok(Vec::new()) } else { compress(frame) }
}

fn framed<Compress>(start: &Start<'_>, frame_bytes: usize, tables_bytes: usize, compress: Compress) -> Started
where
    Compress: FnMut(&[u8], Place<'_>) -> Result<Vec<u8>, Fault> + Send + 'static,
{
    let (frame, backlog) = Default::default();
    drive(start, Framed { compress, frame_bytes, tables_bytes, frame, backlog, wrote_any: false, sums: (0, 0) })
}

struct Framed<Compress> {
    compress: Compress,
    frame_bytes: usize,
    /// What `compress` takes while it runs. It keeps nothing between frames.
    tables_bytes: usize,
    frame: Pile,
    backlog: Pile,
    wrote_any: bool,
    sums: Sums,
}

impl<Compress: FnMut(&[u8], Place<'_>) -> Result<Vec<u8>, Fault>> Framed<Compress> {
    fn end_frame(&mut self, is_last: bool) -> Result<(), Fault> {
        let place = Place { is_first: !self.wrote_any, is_last, sums: &mut self.sums };
        let frame = self.frame.load()?;
        let mut compressed = (self.compress)(frame, place)?;
        compressed.shrink_to_fit();
        self.backlog = compressed.into();
        frame.clear();
        self.wrote_any = true;
        Ok(())
    }
}

impl<Compress: FnMut(&[u8], Place<'_>) -> Result<Vec<u8>, Fault> + Send + 'static> Stage for Framed<Compress> {
    type State = (Bytes, bool, Added<Sums>);
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        let part = data.split_to(data.len().min(self.frame_bytes - self.frame.len()));
        self.frame.end().extend_from_slice(&part);
        if self.frame.len() == self.frame_bytes { self.end_frame(false) } else { Ok(()) }
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        self.end_frame(true)
    }

    fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.data(self.backlog.take(room(out))?);
        Ok(())
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let added = input_bytes.min(self.frame_bytes - self.frame.len());
        let length = self.frame.len() + added;
        let frame = if self.has_backlog() {
            self.frame.memory(0)
        } else if input_bytes > 0 && length < self.frame_bytes {
            self.frame.memory(added)
        } else {
            // The library fits its tables to a short frame.
            let tables = self.tables_bytes.min(GZIP_TABLES_BYTES + 32 * length);
            self.frame.memory_to_load(added) + Memory { working: tables + length, ..Memory::default() }
        };
        frame + self.backlog.memory(0)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.frame.shed(scratch).and_then(|()| self.backlog.shed(scratch))
    }

    fn save(&self) -> Option<Self::State> {
        Some((self.frame.small()?, self.wrote_any, Added(self.sums)))
    }

    fn restore(&mut self, (frame, wrote_any, Added(sums)): Self::State) {
        (self.frame, self.wrote_any, self.sums) = (Vec::from(frame).into(), wrote_any, sums);
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.frame.len() < self.frame_bytes
    }
}
