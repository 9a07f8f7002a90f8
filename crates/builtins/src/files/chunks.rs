//! Cuts bytes into numbered files. Their bodies are slices of the input, never copies.

use crate::Entry;
use crate::support::{Stage, Started, at_least, detached, drive, room};
use bytes::Bytes;
use memchr::memmem;
use offshoot_graph::{FileHeader, Piece};
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Start, Takes};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const CHUNKS: Entry = Entry {
    signature: "chunks(data: Stream<Byte>, size: Int) -> Stream<File>",
    doc: "Files of `size` bytes, named `00000000`, `00000001` and so on. The last may be shorter, and none is empty.",
    cost: Cost::Light,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::Cuts,
    start: |start| {
        let size = size(start)?;
        chunks(start, move |(), filled| filled < size, move |(), filled, data| within(size - filled, data))
    },
};

pub const CHUNKS_AT: Entry = Entry {
    signature: r#"chunks_at(data: Stream<Byte>, size: Int, delimiter: String = "\n") -> Stream<File>"#,
    doc: "Like `chunks`, but a file goes on until it has at least `size` bytes and ends with the delimiter, so no line or\n\
          record is cut in two. The delimiter has 1 to 1024 bytes.",
    cost: Cost::Light,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::Cuts,
    start: |start| {
        const DELIMITER_BYTES_MAX: usize = 1024;
        let (size, delimiter) = (size(start)?, start.args[1].as_bytes().clone());
        if !(1..=DELIMITER_BYTES_MAX).contains(&delimiter.len()) {
            return Err(Fault::Failed(format!("the delimiter must have 1 to {DELIMITER_BYTES_MAX} bytes")));
        }
        let earliest_start = size.saturating_sub(delimiter.len() as u64);
        let length = delimiter.len();
        chunks(
            start,
            move |tail: &Vec<u8>, _| tail.len() < length,
            move |tail, filled, data| {
                let skipped = within(earliest_start.saturating_sub(filled), data)?;
                Some(skipped + delimiter_end(tail, &data[skipped..], &delimiter)?)
            },
        )
    },
};

pub const CONTENT_CHUNKS: Entry = Entry {
    signature: "content_chunks(data: Stream<Byte>, size: Int) -> Stream<File>",
    doc: "Like `chunks`, but the content decides where the cuts are, so an edit changes only the files near it. They have\n\
          about `size` bytes on average, and from a quarter of that to four times as many.",
    cost: Cost::Heavy,
    fails: Fails::OnArguments,
    takes: Takes::Declared,
    reads: Reads::Cuts,
    start: |start| {
        let size = size(start)?;
        let (least, most) = (size / 4, size.saturating_mul(4));
        let threshold = u64::MAX / (size - least);
        chunks(
            start,
            move |_, filled| filled < most,
            move |hash: &mut u64, filled, data| {
                let skipped = within(least.saturating_sub(filled), data)?;
                let forced = within(most - filled, data);
                let found = data[skipped..forced.unwrap_or(data.len())].iter().position(|&byte| {
                    *hash = (*hash << 1).wrapping_add(GEAR[usize::from(byte)]);
                    *hash <= threshold
                });
                found.map(|place| skipped + place + 1).or(forced)
            },
        )
    },
};

/// A fixed random number for each byte, from SplitMix64, for the rolling Gear hash. A change would move every cut.
const GEAR: [u64; 256] = {
    let (mut table, mut index) = ([0; 256], 0);
    while index < table.len() {
        let mut mixed = (index as u64 + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        table[index] = mixed ^ (mixed >> 31);
        index += 1;
    }
    table
};

fn size(start: &Start<'_>) -> Result<u64, Fault> {
    at_least(1, &start.args[0], "the size of a chunk")
}

/// `length`, if `data` has that many bytes.
fn within(length: u64, data: &[u8]) -> Option<usize> {
    (length <= data.len() as u64).then_some(length as usize)
}

/// Where in `data` the first delimiter ends. `tail` keeps enough of earlier data to find one that starts there.
fn delimiter_end(tail: &mut Vec<u8>, data: &[u8], delimiter: &[u8]) -> Option<usize> {
    let (overlap, earlier) = (delimiter.len() - 1, tail.len());
    tail.extend_from_slice(&data[..overlap.min(data.len())]);
    let end = match memmem::find(tail, delimiter) {
        Some(place) => Some(place + delimiter.len() - earlier),
        None => memmem::find(data, delimiter).map(|place| place + delimiter.len()),
    };
    let latest = if data.len() > overlap { data } else { &tail[..] };
    *tail = latest[latest.len().saturating_sub(overlap)..].to_vec();
    end
}

/// `find_end` is given its state for this chunk, the chunk's length so far and more data. It says how much of that
/// data completes the chunk, if any does. `is_sound` says whether it could have left such a state and length.
fn chunks<Search, FindEnd>(
    start: &Start<'_>,
    is_sound: impl Fn(&Search, u64) -> bool + Send + 'static,
    find_end: FindEnd,
) -> Started
where
    Search: Clone + Default + Serialize + DeserializeOwned + Send + 'static,
    FindEnd: Fn(&mut Search, u64, &[u8]) -> Option<usize> + Send + 'static,
{
    drive(
        start,
        Chunks {
            find_end,
            is_sound: Box::new(is_sound),
            search: Search::default(),
            number: 0,
            filled: 0,
            chunk_bytes: 0,
        },
    )
}

type IsSound<Search> = dyn Fn(&Search, u64) -> bool + Send;

struct Chunks<Search, FindEnd> {
    find_end: FindEnd,
    is_sound: Box<IsSound<Search>>,
    search: Search,
    number: u64,
    /// Zero when no file is open.
    filled: u64,
    /// The whole length of the piece that it is cutting.
    chunk_bytes: usize,
}

impl<Search, FindEnd> Stage for Chunks<Search, FindEnd>
where
    Search: Clone + Default + Serialize + DeserializeOwned + Send + 'static,
    FindEnd: Fn(&mut Search, u64, &[u8]) -> Option<usize> + Send + 'static,
{
    type State = (Search, u64, u64);

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        /// About what a file's header and pieces take in memory. Tiny chunks are mostly that.
        const FILE_BYTES: usize = 256;
        self.chunk_bytes = self.chunk_bytes.max(data.len());
        for _ in 0..room(out).div_ceil(FILE_BYTES) {
            if self.filled == 0 {
                out.piece(FileHeader::plain(format!("{:08}", self.number)).to_piece());
            }
            let Some(length) = (self.find_end)(&mut self.search, self.filled, data) else {
                self.filled += data.len() as u64;
                out.data(detached(std::mem::take(data), self.chunk_bytes));
                break;
            };
            out.data(detached(data.split_to(length), self.chunk_bytes));
            out.piece(Piece::FileEnd);
            self.restore((Search::default(), self.number + 1, 0));
            if data.is_empty() {
                break;
            }
        }
        self.chunk_bytes *= usize::from(!data.is_empty());
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        out.pieces.extend((self.filled > 0).then_some(Piece::FileEnd));
        Ok(())
    }

    fn save(&self) -> Option<Self::State> {
        Some((self.search.clone(), self.number, self.filled))
    }

    fn restore(&mut self, state: Self::State) {
        (self.search, self.number, self.filled) = state;
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        (self.is_sound)(&self.search, self.filled)
    }
}
