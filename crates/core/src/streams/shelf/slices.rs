//! On a slow link a shared chunk goes in slices, and an engine in a line passes each on as it comes.
//!
//! Whole chunks would put each engine one chunk's time behind the one in front. They would also give a holder's link to
//! one customer at a time, whose own link may be busy with another holder.

use super::Shelf;
use crate::Peer;
use crate::checkpoints::Span;
use crate::validation::{Validity, require};
use crate::wire::{ChunkName, Portion};
use bytes::Bytes;
use std::ops::Range;

/// Of the largest chunk.
pub(super) const SLICES_A_CHUNK: u64 = 8;
/// On a faster link a chunk takes a few milliseconds, which isn't worth the messages and the copy.
const SLOW_BYTES_A_SECOND: f64 = 250e6;

impl Shelf {
    /// It is the same on every engine.
    pub(super) fn slice_bytes(&self) -> u64 {
        self.limits.chunk_bytes_max.div_ceil(SLICES_A_CHUNK)
    }

    fn slice_count(&self, name: ChunkName) -> u64 {
        self.entries[&name].span.length.div_ceil(self.slice_bytes())
    }

    fn slice_range(&self, name: ChunkName, slice: u32) -> Range<usize> {
        let (start, length) = (u64::from(slice) * self.slice_bytes(), self.entries[&name].span.length);
        start.min(length) as usize..(start + self.slice_bytes()).min(length) as usize
    }

    /// How a chunk that is here should go to an engine.
    pub(super) fn portions_for(&self, to: Peer, name: ChunkName) -> Vec<Portion> {
        let is_near = to.address.ip() == self.me.address.ip() && !to.address.ip().is_unspecified();
        let is_slow = !is_near && self.serving.bytes_a_second() < SLOW_BYTES_A_SECOND;
        match self.slice_count(name) {
            count @ 2.. if is_slow && self.entries[&name].shared => {
                (0..count as u32).map(|slice| Portion { name, slice: Some(slice) }).collect()
            }
            _ => vec![Portion { name, slice: None }],
        }
    }

    /// Its bytes, if they are in memory.
    pub(super) fn portion(&self, Portion { name, slice }: Portion) -> Option<Bytes> {
        let entry = self.entries.get(&name)?;
        match (&entry.bytes, slice) {
            (whole, None) => whole.clone(),
            (Some(whole), Some(slice)) => Some(whole.slice(self.slice_range(name, slice))),
            (None, Some(slice)) => entry.slices.get(&slice).cloned(),
        }
    }

    /// The digest is of the whole chunk, so a slice is passed on unchecked, and only a holder is blamed for a wrong one.
    pub(super) fn on_slice(&mut self, from: Peer, name: ChunkName, slice: u32, bytes: Bytes) -> Validity {
        if !self.is_asked(from.id, name) {
            return Ok(());
        }
        require(!bytes.is_empty() && bytes.len() == self.slice_range(name, slice).len(), "a slice that doesn't fit")?;
        let count = self.slice_count(name);
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        if entry.slices.insert(slice, bytes).is_some() {
            return Ok(());
        }
        for asker in entry.askers.clone() {
            self.queue(asker, Portion { name, slice: Some(slice) });
        }
        let entry = self.entries.get_mut(&name).expect("the chunk exists");
        if entry.slices.len() as u64 == count {
            let whole = Vec::from_iter(entry.slices.values().map(|slice| &slice[..])).concat();
            if Span::of(&whole) != entry.span {
                require(entry.holder.id != from.id, "data that doesn't match its digest")?;
                self.pass_over(from.id, name);
                return Ok(());
            }
            entry.askers.clear();
            self.receive(name, whole.into());
        }
        Ok(())
    }
}
