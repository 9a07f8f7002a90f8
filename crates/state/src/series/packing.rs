//! Replaces many small pieces by one, so that the number of a series' objects follows its length and not its age.

use super::index::Piece;
use super::{REMOVAL_DELAY, Segment, Series, SeriesIndex, checksum};
use offshoot_s3::{Object, Result, Task};
use tokio::sync::Semaphore;

const PACK_BYTES_MAX: u64 = 1 << 20;
/// A pack that could still grow waits for this many pieces of one level, so that each byte is copied only a few times.
const PIECES_MIN: usize = 32;
/// The same for one that couldn't.
const LAST_PIECES_MIN: usize = 3;
/// One small segment in this many has its writer look for something to pack.
const PACKING_ODDS: u64 = 64;

/// A process packs one series at a time, which bounds its memory.
static PACKING: Semaphore = Semaphore::const_new(1);

impl Series {
    pub fn pack_now_and_then(&self, offset: u64, Segment { data, .. }: &Segment) {
        if (data.len() * LAST_PIECES_MIN) as u64 <= PACK_BYTES_MAX
            && checksum(offset, data).is_multiple_of(PACKING_ODDS)
            && let Ok(turn) = PACKING.try_acquire()
        {
            let series = self.clone();
            // The next packing finds whatever this one leaves.
            Task::detach(async move {
                let replaced = series.pack().await.unwrap_or_default();
                drop(turn);
                tokio::time::sleep(REMOVAL_DELAY).await;
                series.0.remove_all(replaced).await;
            });
        }
    }

    /// Gives all the objects that packs have replaced so far.
    pub async fn pack(&self) -> Result<Vec<Object>> {
        let SeriesIndex { pieces, assurance, mut replaced, .. } = self.index().await?;
        let (pieces, mut has_packed) = (Vec::from(pieces), false);
        let mut rest = &pieces[..];
        while !rest.is_empty() {
            let group;
            (group, rest) = rest.split_at(group_length(rest));
            let [Piece { start, .. }, .., Piece { end, .. }] = *group else { continue };
            let index = SeriesIndex { start, end, pieces: group.to_vec().into(), replaced: Vec::new(), assurance };
            let (mut reader, mut sections, mut end_read) = (self.clone().reader(index, 0), Vec::new(), start);
            while end_read < end && !reader.listed.is_empty() {
                sections.extend(reader.read_sections().await?);
                end_read = start + sections.iter().map(|section| section.data.len() as u64).sum::<u64>();
            }
            let sections = Vec::from_iter(sections.chunk_by(|one, next| one.author == next.author).map(joined));
            let level = group.iter().fold(1, |level, piece| level.max(piece.level + 1));
            has_packed |= end_read >= end && self.put_if_new(Piece { start, end: end_read, level }, &sections).await?;
        }
        if has_packed {
            replaced = self.index().await?.replaced;
        }
        replaced.into_iter().map(|piece| self.object(piece)).collect()
    }
}

/// How many of the first pieces are to become one.
fn group_length(pieces: &[Piece]) -> usize {
    let fitting = pieces.partition_point(|piece| piece.end - pieces[0].start <= PACK_BYTES_MAX);
    let alike = pieces[..fitting].iter().take_while(|piece| piece.level == pieces[0].level).count();
    match (fitting, alike) {
        (LAST_PIECES_MIN.., _) if fitting < pieces.len() => fitting,
        (_, PIECES_MIN..) => alike,
        _ => 1,
    }
}

fn joined(sections: &[Segment]) -> Segment {
    let data = Vec::from_iter(sections.iter().map(|section| &section.data[..])).concat();
    Segment { author: sections[0].author, data: data.into() }
}
