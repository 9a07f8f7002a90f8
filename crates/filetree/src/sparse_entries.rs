//! How a tar archive in the GNU form lists holes.

use offshoot_graph::Hole;
use tar::{GnuExtSparseHeader, GnuSparseHeader, Header};

/// Lists the ranges between the holes in the header, and gives the blocks for those that don't fit.
pub fn map_holes(header: &mut Header, holes: &[Hole], body_bytes: u64) -> Vec<u8> {
    let length = body_bytes + holes.iter().map(|hole| hole.length).sum::<u64>();
    let starts = [0].into_iter().chain(holes.iter().map(|hole| hole.offset + hole.length));
    let ends = holes.iter().map(|hole| hole.offset).chain([length]);
    // An empty range at the end is how a last hole is written.
    let mut ranges = starts.zip(ends).filter(|&(start, end)| start < end || end == length).peekable();
    let mut fill = |slots: &mut [GnuSparseHeader]| {
        for (slot, (start, end)) in slots.iter_mut().zip(&mut ranges) {
            slot.set_offset(start);
            slot.set_length(end.saturating_sub(start));
        }
        ranges.peek().is_some()
    };
    let fields = header.as_gnu_mut().expect("it was made in that form");
    let (mut has_more, mut blocks) = (fill(&mut fields.sparse), Vec::new());
    fields.set_real_size(length);
    fields.set_is_extended(has_more);
    while has_more {
        let mut block = GnuExtSparseHeader::new();
        has_more = fill(block.sparse_mut());
        block.set_is_extended(has_more);
        blocks.extend_from_slice(block.as_bytes());
    }
    blocks
}
