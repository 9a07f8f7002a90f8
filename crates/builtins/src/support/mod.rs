//! What the built-ins share.

pub mod checked_file;
mod encoding;
mod headers;
mod keeping;
mod linked_bodies;
mod per_item;
mod pile;
mod source;
mod stage;
pub mod state;

pub use encoding::{Encoding, item_type};
pub use headers::over_headers;
pub use keeping::{Keeps, keeping_files};
use offshoot_graph::{Folding, Lambda, Value};
use offshoot_treatment::{Fault, Output, Start, Treatment};
pub use per_item::per_item;
pub use pile::Pile;
pub use source::source;
pub use stage::{Stage, drive};
use std::io;
use std::ops::RangeInclusive;

pub type Started = Result<Box<dyn Treatment>, Fault>;

/// How much one step should emit. However much room there is, a step allocates no more than this for it.
pub fn room(out: &Output) -> usize {
    const STEP_BYTES_MAX: usize = 4 << 20;
    out.room().min(STEP_BYTES_MAX)
}

/// A buffer for what `input` becomes, and the length at which the step should stop. The slack lets a piece that grows
/// a little go through whole, in one step and one allocation.
pub fn batch_for(input: &[u8], out: &Output) -> (Vec<u8>, usize) {
    let expected = input.len() + input.len() / 8;
    let mut batch = Vec::with_capacity(expected + expected / 16);
    // A recycled buffer is still in the cache of the core that last read it. One bulk write takes it over far faster
    // than the many small writes that follow would.
    batch.resize(input.len().min(room(out)), 1);
    std::hint::black_box(&mut batch).clear();
    (batch, expected.max(room(out)))
}

/// Emits `batch`, less any large spare capacity, which the memory budget wouldn't see.
pub fn emit(mut batch: Vec<u8>, out: &mut Output) {
    if batch.len() < batch.capacity() / 2 {
        batch = batch.as_slice().to_vec();
    } else if batch.capacity() - batch.len() > batch.len().max(128 << 10) / 2 {
        // It has just doubled, as it does for the last field after a large one.
        batch.shrink_to_fit();
    }
    out.data(batch);
}

/// A part of a chunk of `chunk_bytes`. A small one is copied, or it would keep all of that alive while it waits.
pub fn detached(part: bytes::Bytes, chunk_bytes: usize) -> bytes::Bytes {
    const SHARED_PARTS_MAX: usize = 4;
    if part.len() < chunk_bytes / SHARED_PARTS_MAX { bytes::Bytes::copy_from_slice(&part) } else { part }
}

/// Emits up to `count` zeros, which take no memory, and says how many.
pub fn zeros(count: u64, out: &mut Output) -> u64 {
    static ZEROS: [u8; 256 << 10] = [0; _];
    let length = count.min(room(out).min(ZEROS.len()) as u64);
    out.data(&ZEROS[..length as usize]);
    length
}

/// Emits what came before a fault, so that where a caught stream ends doesn't depend on how its input was cut.
#[cold]
pub fn emit_and_fail(batch: Vec<u8>, out: &mut Output, fault: Fault) -> Result<(), Fault> {
    emit(batch, out);
    Err(fault)
}

/// About the most that a batch of this size takes as values, where one byte of a string's length becomes a whole item.
pub fn decoded_bytes(encoded_bytes: usize) -> usize {
    const EXPANSION_USUAL_MAX: usize = 16;
    encoded_bytes * EXPANSION_USUAL_MAX
}

pub fn lambda(start: &Start<'_>, index: usize) -> Lambda {
    Lambda::new(&start.lambdas[index], start.args, start.value_bytes_max)
}

/// A lambda over the result so far and an item, where the first argument is the result to begin with.
pub fn folding(start: &Start<'_>, index: usize) -> Folding {
    Folding::new(&start.lambdas[index], start.args, &start.args[0], start.value_bytes_max)
}

pub fn int_within(value: &Value, what: &str, range: RangeInclusive<i64>) -> Result<i64, Fault> {
    let (number, least, most) = (value.as_int(), range.start(), range.end());
    match range.contains(&number) {
        true => Ok(number),
        false if *most == i64::MAX => Err(Fault::Failed(format!("{what} must be at least {least}, not {number}"))),
        false => Err(Fault::Failed(format!("{what} must be from {least} to {most}, not {number}"))),
    }
}

pub fn at_least(least: u32, value: &Value, what: &str) -> Result<u64, Fault> {
    int_within(value, what, least.into()..=i64::MAX).map(i64::unsigned_abs)
}

/// The most that one value may take.
#[derive(Clone, Copy)]
pub struct Limit(pub usize);

impl Limit {
    pub fn of(start: &Start<'_>) -> Self {
        Self(start.value_bytes_max)
    }

    #[inline]
    pub fn check(self, bytes: usize, what: impl std::fmt::Display) -> Result<(), Fault> {
        if bytes <= self.0 { Ok(()) } else { Err(self.passed_by(what)) }
    }

    #[cold]
    pub fn passed_by(self, what: impl std::fmt::Display) -> Fault {
        Fault::OverLimit(format!("{what} passes the limit of {} bytes for one value: raise --memory", self.0))
    }
}

/// Whether the call's argument at `place` accepts input that may be damaged.
pub fn is_lenient(start: &Start<'_>, place: usize) -> bool {
    start.args.get(place) == Some(&Value::Bool(true))
}

pub fn scratch_fault(error: io::Error) -> Fault {
    let message = format!("can't use a temporary file in the engine's scratch folder: {error}");
    if offshoot_os::is_scratch_full(&error) { Fault::NoRoom(message) } else { Fault::Trouble(message) }
}

/// Data for a message, in quotes. The root knows a secret that was cut short by the mark that follows them.
pub fn quoted(text: &[u8], bytes_max: usize) -> String {
    let text = String::from_utf8_lossy(text);
    match text.len() > bytes_max {
        true => format!("\"{}\"...", &text[..text.floor_char_boundary(bytes_max)]),
        false => format!("`{text}`"),
    }
}
