//! Finds the holes of a sparse file, and leaves them open when it is written.

use offshoot_graph::file::HOLES_MAX;
use offshoot_graph::{FileLayout, Hole};
use offshoot_os::{next_data, read_at, write_at};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};

/// Holes are made of whole blocks of this size, as on most file systems.
const BLOCK_BYTES: u64 = 4096;
const READ_BYTES: u64 = 256 << 10;

/// Keeps the longest holes, as many as a header can list.
#[derive(Default)]
pub struct LongestHoles(BinaryHeap<Reverse<(u64, u64)>>);

impl LongestHoles {
    /// Offers the zeros from `start` to `end` of a file of `length` bytes.
    pub fn offer(&mut self, start: u64, end: u64, length: u64) {
        let (start, end) =
            (start.next_multiple_of(BLOCK_BYTES), if end == length { end } else { end - end % BLOCK_BYTES });
        if start < end {
            self.0.push(Reverse((end - start, start)));
        }
        if self.0.len() > HOLES_MAX {
            self.0.pop();
        }
    }

    pub fn in_order(self) -> Vec<Hole> {
        let mut holes: Vec<_> = self.0.into_iter().map(|Reverse((length, offset))| Hole { offset, length }).collect();
        holes.sort_unstable_by_key(|hole| hole.offset);
        holes
    }
}

/// If the file has any hole, its runs of zeros. They depend on the content alone, as a replay needs: what the system
/// calls a hole changes with what it has cached.
pub fn find(file: &File, length: u64) -> io::Result<Vec<Hole>> {
    if next_data(file, 0, length) == (0..length) {
        return Ok(Vec::new());
    }
    let (mut holes, mut zeros_from, mut at) = (LongestHoles::default(), 0, 0);
    while at < length {
        let data = next_data(file, at, length);
        at = if data.is_empty() { length } else { data.start - data.start % BLOCK_BYTES };
        while at < data.end {
            let wanted = (data.end - at).min(READ_BYTES).next_multiple_of(BLOCK_BYTES);
            for (block, start) in read_at(file, at, wanted as usize)?
                .chunks(BLOCK_BYTES as usize)
                .zip((at..).step_by(BLOCK_BYTES as usize))
            {
                if !is_zeros(block) {
                    holes.offer(zeros_from, start, length);
                    zeros_from = start + BLOCK_BYTES;
                }
            }
            at += wanted;
        }
    }
    holes.offer(zeros_from, length, length);
    Ok(holes.in_order())
}

/// Where a body's bytes from `offset` on are in the content, and how many of them in a row.
pub fn locate(layout: &FileLayout, offset: u64) -> (u64, u64) {
    let place = layout.content_offset(offset);
    (place, layout.run_at(place).1)
}

/// Writes part of a sparse file's body to a new file. Zeros are left out, since a header can't list every hole.
pub fn write_sparse(file: &File, layout: &FileLayout, mut offset: u64, mut data: &[u8]) -> io::Result<()> {
    while !data.is_empty() {
        let (mut place, length) = locate(layout, offset);
        let mut run;
        (run, data) = data.split_at(length.min(data.len() as u64) as usize);
        offset += run.len() as u64;
        while !run.is_empty() {
            let (first, rest) = run.split_at(run.len().min((BLOCK_BYTES - place % BLOCK_BYTES) as usize));
            let is_hole = is_zeros(first);
            let alike = rest.chunks(BLOCK_BYTES as usize).take_while(|block| is_zeros(block) == is_hole);
            let length = first.len() + alike.map(<[u8]>::len).sum::<usize>();
            if !is_hole {
                write_at(file, place, &run[..length])?;
            }
            (place, run) = (place + length as u64, &run[length..]);
        }
    }
    Ok(())
}

/// Fills a new file, and leaves the holes open.
pub fn copy_content(mut from: &File, mut to: &File) -> io::Result<()> {
    let (length, mut at) = (from.metadata()?.len(), 0);
    while let data = next_data(from, at, length)
        && !data.is_empty()
    {
        from.seek(SeekFrom::Start(data.start))?;
        to.seek(SeekFrom::Start(data.start))?;
        io::copy(&mut from.take(data.end - data.start), &mut to)?;
        at = data.end;
    }
    if at < length { to.set_len(length) } else { Ok(()) }
}

fn is_zeros(block: &[u8]) -> bool {
    static ZEROS: [u8; BLOCK_BYTES as usize] = [0; _];
    block == &ZEROS[..block.len()]
}
