//! The map of a sparse file: where the archive's bytes go in it.

use super::attributes::number;
use super::damaged;
use bytes::Bytes;
use offshoot_filetree::LongestHoles;
use offshoot_graph::Hole;
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use tar::GnuSparseHeader;

/// A sparse file whose map is being read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pending {
    /// Encoded.
    pub header: Bytes,
    pub length: u64,
    /// What the archive has yet to give of the entry's body.
    pub stored_bytes: u64,
    /// Offsets and lengths, in turn.
    pub map: Vec<u64>,
    /// For a map of decimal lines: how many ranges its first line gave, and the part of a line that has come.
    pub count: Option<u64>,
    pub line: Vec<u8>,
}

/// Part of a body: so many zeros, and then so many of the archive's bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run {
    pub zeros: u64,
    pub stored: u64,
}

impl Pending {
    pub fn add_slots(&mut self, slots: &[GnuSparseHeader]) -> Result<(), Fault> {
        for slot in slots.iter().take_while(|slot| !slot.is_empty()) {
            self.map.extend([slot.offset().map_err(damaged)?, slot.length().map_err(damaged)?]);
        }
        Ok(())
    }

    /// Reads a block from the start of the body, and says whether the map goes on.
    pub fn add_lines(&mut self, block: &[u8]) -> Result<bool, Fault> {
        const DIGITS_MAX: usize = 20;
        self.stored_bytes = self.stored_bytes.checked_sub(block.len() as u64).ok_or_else(unsound)?;
        for &byte in block {
            if byte != b'\n' {
                self.line.push(byte);
                if self.line.len() > DIGITS_MAX {
                    return Err(unsound());
                }
                continue;
            }
            let number = number(&std::mem::take(&mut self.line))?;
            self.map.extend(self.count.map(|_| number));
            if self.count.get_or_insert(number).checked_mul(2) == Some(self.map.len() as u64) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The holes for the file's header, and the runs of its body.
    pub fn plan(&self) -> Result<(Vec<Hole>, VecDeque<Run>), Fault> {
        let (ranges, []) = self.map.as_chunks() else { return Err(unsound()) };
        let (mut gaps, mut end, mut longest) = (Vec::new(), 0, LongestHoles::default());
        for &[offset, stored] in ranges.iter().filter(|[_, stored]| *stored > 0).chain([&[self.length, 0]]) {
            let next = offset.checked_add(stored).filter(|&next| offset >= end && next <= self.length);
            gaps.push((end, offset, stored));
            end = next.filter(|&next| i64::try_from(next).is_ok()).ok_or_else(unsound)?;
        }
        if gaps.iter().map(|gap| gap.2).sum::<u64>() != self.stored_bytes {
            return Err(unsound());
        }
        gaps.iter().for_each(|&(start, end, _)| longest.offer(start, end, self.length));
        let holes = longest.in_order();
        let mut left = holes.iter().peekable();
        let run = |(start, end, stored)| {
            let hole = left.next_if(|hole| hole.offset < end).map_or(0, |hole| hole.length);
            Run { zeros: end - start - hole, stored }
        };
        let runs = gaps.into_iter().map(run).collect();
        Ok((holes, runs))
    }
}

fn unsound() -> Fault {
    damaged("the map of a sparse file doesn't fit its content")
}
