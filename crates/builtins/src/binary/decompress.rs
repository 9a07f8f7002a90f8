//! Decompression, no faster than there is room. A decoder's state can be saved only between frames.

use crate::Entry;
use crate::support::{Limit, Stage, Started, drive, emit, emit_and_fail, room};
use bytes::{Buf, Bytes};
use flate2::{Decompress, FlushDecompress, Status};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use std::path::Path;
use zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode;
use zstd::zstd_safe::{DCtx, DParameter, InBuffer, OutBuffer, get_error_name};

pub const UNZSTD: Entry = Entry {
    signature: "unzstd(data: Stream<Byte>) -> Stream<Byte>",
    doc: "Decompresses Zstandard, with any number of frames. Input that is empty, damaged or cut short fails the run. A\n\
          window over 8 MiB, as from `zstd --long`, must fit in the limit for one value.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| decompress(start, Zstd::new(Limit::of(start))?),
};

pub const GUNZIP: Entry = Entry {
    signature: "gunzip(data: Stream<Byte>) -> Stream<Byte>",
    doc: "Decompresses gzip, with any number of members, and zeros after them. Input that is empty, damaged or cut short\n\
          fails the run.",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| decompress(start, Gzip::default()),
};

trait Decoder: Send + 'static {
    const FORMAT: &str;
    /// Whether zeros may follow a frame.
    const MAY_BE_PADDED: bool = false;

    /// Takes from `input` and fills `output`'s spare capacity. It stops at the end of a frame, and says if it did.
    fn decode(&mut self, input: &mut Bytes, output: &mut Vec<u8>) -> Result<bool, Fault>;

    /// What its window takes now, and the most that it may come to for one frame.
    fn sizes(&self) -> (usize, usize);

    /// What it takes besides.
    fn fixed_bytes(&self) -> usize {
        0
    }

    /// Frees what it keeps for the next frame.
    fn rest(&mut self) -> Result<(), Fault> {
        Ok(())
    }

    fn damaged(reason: impl std::fmt::Display) -> Fault {
        Fault::Failed(format!("the input is damaged, or isn't {}: {reason}", Self::FORMAT))
    }
}

const WINDOW_BYTES_USUAL_MAX: usize = 8 << 20;

struct Zstd {
    context: DCtx<'static>,
    /// What the context takes before it has a window.
    resting_bytes: usize,
    limit: Limit,
}

impl Zstd {
    fn new(limit: Limit) -> Result<Self, Fault> {
        // From what every ordinary level needs, to the most that the library takes.
        let window_log = limit.0.clamp(WINDOW_BYTES_USUAL_MAX, 1 << 31).ilog2();
        let mut context = DCtx::create();
        context
            .set_parameter(DParameter::WindowLogMax(window_log))
            .map_err(|code| Self::damaged(get_error_name(code)))?;
        Ok(Self { resting_bytes: context.sizeof(), context, limit })
    }

    fn call(&mut self, input: &mut Bytes, output: &mut Vec<u8>) -> Result<bool, Fault> {
        const WINDOW_TOO_LARGE: usize =
            (ZSTD_ErrorCode::ZSTD_error_frameParameter_windowTooLarge as usize).wrapping_neg();
        let (mut source, written) = (InBuffer::around(input), output.len());
        let result = self.context.decompress_stream(&mut OutBuffer::around_pos(output, written), &mut source);
        input.advance(source.pos());
        match result {
            Ok(bytes_wanted) => Ok(bytes_wanted == 0),
            Err(WINDOW_TOO_LARGE) => Err(self.limit.passed_by("the Zstandard frame's window")),
            Err(code) => Err(Self::damaged(get_error_name(code))),
        }
    }
}

impl Decoder for Zstd {
    const FORMAT: &str = "Zstandard";

    fn sizes(&self) -> (usize, usize) {
        (self.context.sizeof().saturating_sub(self.resting_bytes), self.limit.0.max(WINDOW_BYTES_USUAL_MAX))
    }

    fn fixed_bytes(&self) -> usize {
        self.resting_bytes
    }

    fn rest(&mut self) -> Result<(), Fault> {
        *self = Self::new(self.limit)?;
        Ok(())
    }

    /// A call that fails doesn't say what it wrote. So each call either writes or reads, and no output is lost.
    fn decode(&mut self, input: &mut Bytes, output: &mut Vec<u8>) -> Result<bool, Fault> {
        while !self.call(&mut Bytes::new(), output)? {
            if output.len() == output.capacity() || input.is_empty() {
                return Ok(false);
            }
            if self.call(input, &mut Vec::new())? {
                break;
            }
        }
        Ok(true)
    }
}

/// Holds the decoder of the current member.
#[derive(Default)]
struct Gzip(Option<Decompress>);

impl Decoder for Gzip {
    const FORMAT: &str = "gzip";
    /// Some archivers fill their last block, and the `gzip` tool accepts that.
    const MAY_BE_PADDED: bool = true;

    fn sizes(&self) -> (usize, usize) {
        const MEMBER_BYTES: usize = 48 << 10;
        (self.0.as_ref().map_or(0, |_| MEMBER_BYTES), MEMBER_BYTES)
    }

    fn decode(&mut self, input: &mut Bytes, output: &mut Vec<u8>) -> Result<bool, Fault> {
        const WINDOW_BITS: u8 = 15;
        let member = self.0.get_or_insert_with(|| Decompress::new_gzip(WINDOW_BITS));
        let before = member.total_in();
        let status = member.decompress_vec(input, output, FlushDecompress::None).map_err(Self::damaged)?;
        input.advance((member.total_in() - before) as usize);
        Ok(self.0.take_if(|_| status == Status::StreamEnd).is_some())
    }
}

fn decompress(start: &Start<'_>, decoder: impl Decoder) -> Started {
    drive(start, Decompressor { decoder, place: Place::Start })
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Start,
    InFrame,
    /// The last output filled its buffer, so the decoder may hold more.
    InFrameWithOutput,
    AfterFrame,
}

struct Decompressor<D> {
    decoder: D,
    place: Place,
}

impl<D: Decoder> Stage for Decompressor<D> {
    /// Whether a frame has ended.
    type State = bool;
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        if D::MAY_BE_PADDED && self.place == Place::AfterFrame {
            data.advance(data.iter().take_while(|&&byte| byte == 0).count());
            if data.is_empty() {
                return Ok(());
            }
        }
        let mut output = Vec::with_capacity(room(out));
        self.place = match self.decoder.decode(data, &mut output) {
            Err(fault) => return emit_and_fail(output, out, fault),
            Ok(true) => Place::AfterFrame,
            // Unread input brings another step anyway.
            Ok(false) if output.len() == output.capacity() && data.is_empty() => Place::InFrameWithOutput,
            Ok(false) => Place::InFrame,
        };
        emit(output, out);
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        self.place == Place::InFrameWithOutput
    }

    fn flush(&mut self, out: &mut Output) -> Result<(), Fault> {
        self.feed(&mut Bytes::new(), out)
    }

    fn finish(&mut self, _: &mut Output) -> Result<(), Fault> {
        match self.place {
            Place::AfterFrame => Ok(()),
            Place::Start => Err(D::damaged("it is empty")),
            _ => Err(Fault::Failed(format!("the {} input is cut short", D::FORMAT))),
        }
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let (now, most) = self.decoder.sizes();
        Memory::held(self.decoder.fixed_bytes())
            + match self.place {
                Place::Start | Place::AfterFrame => {
                    Memory { sheddable: now, growth: if input_bytes > 0 { most } else { 0 }, ..Memory::default() }
                }
                Place::InFrame | Place::InFrameWithOutput => Memory::held(now),
            }
    }

    fn shed(&mut self, _: &Path) -> Result<(), Fault> {
        if matches!(self.place, Place::Start | Place::AfterFrame) { self.decoder.rest() } else { Ok(()) }
    }

    fn save(&self) -> Option<bool> {
        matches!(self.place, Place::Start | Place::AfterFrame).then_some(self.place == Place::AfterFrame)
    }

    fn restore(&mut self, after_frame: bool) {
        self.place = if after_frame { Place::AfterFrame } else { Place::Start };
    }
}
