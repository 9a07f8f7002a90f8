//! Decompression, no faster than there is room. A decoder's state can be saved only between frames.

use crate::Entry;
use crate::support::state::Added;
use crate::support::{Stage, Started, drive, emit, emit_and_fail, room};
use bytes::{Buf, Bytes};
use flate2::{Decompress, FlushDecompress, Status};
use offshoot_treatment::{Cost, Fails, Fault, Memory, Output, Reads, Start, Takes};
use std::path::Path;
use zstd::zstd_safe::{DCtx, DParameter, InBuffer, OutBuffer, get_error_name};

pub const UNZSTD: Entry = Entry {
    signature: "unzstd(data: Stream<Byte>, peek: Bool = false) -> Stream<Byte>",
    doc: "Decompresses Zstandard, with any number of frames. Input that is empty, damaged or cut short fails the run. A\n\
          frame's window may take up to half of `--memory`, which by default is the 128 MiB of `zstd --long`. `peek` is as\n\
          for [`gunzip`](#gunzip).",
    cost: Cost::Heavy,
    fails: Fails::OnInput,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| decompress(start, Zstd::new(start.value_bytes_max.saturating_mul(WINDOW_VALUES_MAX))?),
};

pub const GUNZIP: Entry = Entry {
    signature: "gunzip(data: Stream<Byte>, peek: Bool = false) -> Stream<Byte>",
    doc: "Decompresses gzip, with any number of members, and zeros after them. Input that is empty, damaged or cut short\n\
          fails the run. The checksum comes last, so if its readers [may stop early](language.md#when-readers-stop-early), it checks\n\
          all of its input first. With `peek` it stops with them, and what they got is unchecked.",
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

    /// What its window takes now, and the most that its next step may add to that.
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

/// What every ordinary level needs. It is asked for before a frame's header has been seen.
const WINDOW_BYTES_USUAL_MAX: usize = 8 << 20;
/// How many times the limit for one value a window may take, which makes half of the engine's memory.
const WINDOW_VALUES_MAX: usize = 8;
/// The most that the library takes.
const WINDOW_LOG_MAX: u32 = if usize::BITS > 32 { 31 } else { 30 };

struct Zstd {
    context: DCtx<'static>,
    /// What the context takes before it has a window.
    resting_bytes: usize,
    window_bytes_max: usize,
    /// The start of the frame, until it tells the window's size.
    head: Vec<u8>,
    window_bytes: Option<usize>,
    /// That of a large window, until the frame's first output shows that it has been made.
    unmade_bytes: usize,
}

/// The window that a frame needs, once enough of its start is there. Anything else needs none.
fn window_bytes(head: &[u8]) -> Option<u64> {
    const MAGIC: [u8; 4] = [0x28, 0xB5, 0x2F, 0xFD];
    const IS_SINGLE_SEGMENT: u8 = 1 << 5;
    if !MAGIC.iter().zip(head).all(|(expected, found)| expected == found) {
        return Some(0);
    }
    let flags = *head.get(4)?;
    if flags & IS_SINGLE_SEGMENT == 0 {
        let (base, eighths) = head.get(5).map(|byte| (1 << (10 + (byte >> 3)), u64::from(byte & 7)))?;
        return Some(base + base / 8 * eighths);
    }
    // The window is then the whole content, whose size follows the dictionary's number.
    let size = head.get(5 + [0, 1, 2, 4][usize::from(flags & 3)]..)?.get(..1 << (flags >> 6))?;
    Some(size.iter().rfold(0, |size, &byte| size << 8 | u64::from(byte)))
}

impl Zstd {
    fn new(window_bytes_max: usize) -> Result<Self, Fault> {
        let mut context = DCtx::create();
        context
            .set_parameter(DParameter::WindowLogMax(WINDOW_LOG_MAX))
            .map_err(|code| Self::damaged(get_error_name(code)))?;
        let window_bytes_max = window_bytes_max.clamp(WINDOW_BYTES_USUAL_MAX, 1 << WINDOW_LOG_MAX);
        Ok(Self {
            resting_bytes: context.sizeof(),
            context,
            window_bytes_max,
            head: Vec::new(),
            window_bytes: None,
            unmade_bytes: 0,
        })
    }

    /// Says whether decoding may go on in this step. A large window is made only in the next, whose memory is asked for.
    fn learn_window(&mut self, input: &Bytes) -> Result<bool, Fault> {
        const HEAD_BYTES_MAX: usize = 18;
        self.head.extend(input.iter().take(HEAD_BYTES_MAX));
        let Some(bytes) = window_bytes(&self.head) else { return Ok(true) };
        if bytes > self.window_bytes_max as u64 {
            return Err(Fault::OverLimit(format!(
                "the Zstandard frame's window of {bytes} bytes passes the limit of {}: raise --memory to twice its size",
                self.window_bytes_max
            )));
        }
        self.window_bytes = Some(bytes as usize);
        self.unmade_bytes = if bytes as usize > WINDOW_BYTES_USUAL_MAX { bytes as usize } else { 0 };
        Ok(self.unmade_bytes == 0)
    }

    fn call(&mut self, input: &mut Bytes, output: &mut Vec<u8>) -> Result<bool, Fault> {
        let (mut source, written) = (InBuffer::around(input), output.len());
        let result = self.context.decompress_stream(&mut OutBuffer::around_pos(output, written), &mut source);
        input.advance(source.pos());
        if !output.is_empty() {
            self.unmade_bytes = 0;
        }
        match result {
            Ok(bytes_wanted) => Ok(bytes_wanted == 0),
            Err(code) => Err(Self::damaged(get_error_name(code))),
        }
    }
}

impl Decoder for Zstd {
    const FORMAT: &str = "Zstandard";

    fn sizes(&self) -> (usize, usize) {
        let now = self.context.sizeof().saturating_sub(self.resting_bytes);
        (now, if self.window_bytes.is_none() { WINDOW_BYTES_USUAL_MAX } else { self.unmade_bytes.saturating_sub(now) })
    }

    fn fixed_bytes(&self) -> usize {
        self.resting_bytes
    }

    fn rest(&mut self) -> Result<(), Fault> {
        *self = Self::new(self.window_bytes_max)?;
        Ok(())
    }

    /// A call that fails doesn't say what it wrote. So each call either writes or reads, and no output is lost.
    fn decode(&mut self, input: &mut Bytes, output: &mut Vec<u8>) -> Result<bool, Fault> {
        if self.window_bytes.is_none() && !self.learn_window(input)? {
            return Ok(false);
        }
        while !self.call(&mut Bytes::new(), output)? {
            if output.len() == output.capacity() || input.is_empty() {
                return Ok(false);
            }
            if self.call(input, &mut Vec::new())? {
                break;
            }
        }
        (self.head, self.window_bytes) = (Vec::new(), None);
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
        if self.0.is_some() { (MEMBER_BYTES, 0) } else { (0, MEMBER_BYTES) }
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
    drive(start, Decompressor { decoder, place: Place::Start, is_in_padding: false })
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
    is_in_padding: bool,
}

impl<D: Decoder> Stage for Decompressor<D> {
    /// Whether a frame has ended, and whether zeros have followed it.
    type State = (bool, Added<bool>);
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        if D::MAY_BE_PADDED && self.place == Place::AfterFrame {
            self.is_in_padding |= data.first() == Some(&0);
            data.advance(data.iter().take_while(|&&byte| byte == 0).count());
            if data.is_empty() {
                return Ok(());
            } else if self.is_in_padding {
                return Err(D::damaged("there are zeros in place of a member"));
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
                Place::InFrame | Place::InFrameWithOutput => Memory { growth: most, ..Memory::held(now) },
            }
    }

    fn shed(&mut self, _: &Path) -> Result<(), Fault> {
        if matches!(self.place, Place::Start | Place::AfterFrame) { self.decoder.rest() } else { Ok(()) }
    }

    fn save(&self) -> Option<Self::State> {
        matches!(self.place, Place::Start | Place::AfterFrame)
            .then_some((self.place == Place::AfterFrame, Added(self.is_in_padding)))
    }

    fn restore(&mut self, (after_frame, Added(is_in_padding)): Self::State) {
        self.is_in_padding = is_in_padding;
        self.place = if after_frame { Place::AfterFrame } else { Place::Start };
    }
}
