//! Compression, in independent frames of a fixed amount of input.
//!
//! Both formats allow frames end to end. Each frame is compressed in one call, so the output can't depend on how the
//! input was cut, and a compressor between frames has no state to save.

use crate::Entry;
use crate::support::{Stage, Started, drive, int_within, room, state};
use bytes::Bytes;
use libdeflater::{CompressionLvl, Compressor};
use offshoot_treatment::{Cost, Fails, Fault, Output, Start, Takes};
use std::io;

const ZSTD_FRAME_BYTES: usize = 2 << 20;
const GZIP_FRAME_BYTES: usize = 1 << 20;

pub const ZSTD: Entry = Entry {
    signature: "zstd(data: Stream<Byte>, level: Int = 3) -> Stream<Byte>",
    doc: "Compresses to Zstandard, at a level from -7 to 22. It writes a frame with a checksum for every 2 MiB of input,\n\
          and the same bytes on every run.",
    cost: Cost::Blocking,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    start: |start| {
        let level = int_within(&start.args[0], "the level", -7..=22)? as i32;
        let mut compressor = zstd::bulk::Compressor::new(level).map_err(fault)?;
        compressor.include_checksum(true).map_err(fault)?;
        framed(start, ZSTD_FRAME_BYTES, move |frame| compressor.compress(frame).map_err(fault))
    },
};

pub const GZIP: Entry = Entry {
    signature: "gzip(data: Stream<Byte>, level: Int = 6) -> Stream<Byte>",
    doc: "Compresses to gzip, at a level from 0 to 9. It writes a member for every 1 MiB of input, and the same bytes on\n\
          every run.",
    cost: Cost::Blocking,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    start: |start| {
        let level = int_within(&start.args[0], "the level", 0..=9)? as i32;
        let mut compressor = Compressor::new(CompressionLvl::new(level).expect("the library has these levels"));
        framed(start, GZIP_FRAME_BYTES, move |frame| Ok(gzip_member(&mut compressor, frame)))
    },
};

fn fault(error: io::Error) -> Fault {
    Fault::Failed(format!("can't compress: {error}"))
}

/// The encoder behind `flate2` is slower, and is chosen by features that any other dependency can turn on.
fn gzip_member(compressor: &mut Compressor, data: &[u8]) -> Vec<u8> {
    let mut member = vec![0; compressor.gzip_compress_bound(data.len())];
    let length = compressor.gzip_compress(data, &mut member).expect("the bound is enough");
    member.truncate(length);
    member
}

fn framed<Compress>(start: &Start<'_>, frame_bytes: usize, compress: Compress) -> Started
where
    Compress: FnMut(&[u8]) -> Result<Vec<u8>, Fault> + Send + 'static,
{
    drive(start, Framed { compress, frame_bytes, frame: Vec::new(), backlog: Bytes::new(), wrote_any: false })
}

struct Framed<Compress> {
    compress: Compress,
    frame_bytes: usize,
    frame: Vec<u8>,
    backlog: Bytes,
    wrote_any: bool,
}

impl<Compress: FnMut(&[u8]) -> Result<Vec<u8>, Fault>> Framed<Compress> {
    fn end_frame(&mut self) -> Result<(), Fault> {
        self.backlog = (self.compress)(&self.frame)?.into_boxed_slice().into();
        self.frame.clear();
        self.wrote_any = true;
        Ok(())
    }
}

impl<Compress: FnMut(&[u8]) -> Result<Vec<u8>, Fault> + Send + 'static> Stage for Framed<Compress> {
    type State = (Bytes, bool);
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        self.frame.extend_from_slice(&data.split_to(data.len().min(self.frame_bytes - self.frame.len())));
        if self.frame.len() == self.frame_bytes { self.end_frame() } else { Ok(()) }
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        // No input still needs a frame: an empty file isn't valid in either format.
        if self.frame.is_empty() && self.wrote_any { Ok(()) } else { self.end_frame() }
    }

    fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.data(self.backlog.split_to(self.backlog.len().min(room(out))));
        Ok(())
    }

    fn save(&self) -> Option<Self::State> {
        Some((state::small(&self.frame)?, self.wrote_any))
    }

    fn restore(&mut self, (frame, wrote_any): Self::State) {
        (self.frame, self.wrote_any) = (frame.into(), wrote_any);
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.frame.len() < self.frame_bytes
    }
}
