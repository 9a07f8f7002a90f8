//! The part of a page of the spool that is to be read.

use crate::checkpoints::Pos;
use offshoot_graph::Piece;
use std::ops::Range;

/// Laid end to end, each piece of a page takes its [extent](Self::extent_of). Those that start in these ranges are wanted.
#[derive(Clone, Debug)]
pub struct PagePart(Vec<Range<u64>>);

impl PagePart {
    /// The ranges are in order.
    pub fn new(ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        Self(ranges.into_iter().collect())
    }

    pub fn extent_of(piece: &Piece) -> u64 {
        Pos::length_of(piece)
    }

    /// Given the extent of each piece in turn, it says whether that one is wanted.
    pub fn picker(&self) -> impl FnMut(u64) -> bool {
        let (mut ranges, mut at) = (self.0.iter().peekable(), 0_u64);
        move |extent| {
            while ranges.next_if(|range| range.end <= at).is_some() {}
            let is_wanted = ranges.peek().is_some_and(|range| range.start <= at);
            at += extent;
            is_wanted
        }
    }
}
