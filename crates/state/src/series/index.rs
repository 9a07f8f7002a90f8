//! Finds the fewest objects that hold a series.

use super::{Assurance, HEADER_BYTES, KEPT_BYTES, Series};
use futures::TryStreamExt;
use offshoot_s3::{Listed, Object, Result};
use std::cmp::Reverse;
use std::collections::VecDeque;

const START_SUFFIX: &str = ".start";

/// What a series had when it was listed.
pub struct SeriesIndex {
    pub start: u64,
    pub end: u64,
    /// In order. Packs may overlap.
    pub pieces: VecDeque<Piece>,
    /// Those that a pack has replaced, and that may be removed.
    pub replaced: Vec<Piece>,
    pub assurance: Assurance,
}

/// A pack, or at level 0 a segment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Piece {
    pub start: u64,
    pub end: u64,
    pub level: u32,
}

impl Piece {
    /// Its end isn't known.
    pub fn segment_at(start: u64) -> Self {
        Self { start, end: start, level: 0 }
    }

    pub fn is_pack(&self) -> bool {
        self.level > 0
    }

    /// A pack is listed after all that it replaces, so no listing misses both.
    pub fn name(self) -> String {
        let Self { start, end, level } = self;
        if self.is_pack() { format!("{end:020}.{level}.{start}") } else { format!("{start:020}") }
    }

    fn parse(name: &str, bytes: u64) -> Option<Self> {
        match name.split('.').map(|number| number.parse().ok()).collect::<Option<Vec<u64>>>()?[..] {
            [start] => Some(Self { start, end: start + bytes.saturating_sub(HEADER_BYTES as u64), level: 0 }),
            [end, level @ (1..), start] => Some(Self { start, end, level: level as u32 }),
            _ => None,
        }
    }
}

impl SeriesIndex {
    /// The error is the offset of a gap. One before the `last_start` only ends it, unless nothing comes first.
    fn of(start: u64, last_start: u64, mut found: Vec<Piece>, assurance: Assurance) -> std::result::Result<Self, u64> {
        let mut index = Self { start, end: start, pieces: VecDeque::new(), replaced: Vec::new(), assurance };
        found.sort_unstable_by_key(|it| (it.start, Reverse((it.is_pack(), it.end, it.level))));
        for piece in found {
            if if piece.is_pack() { piece.end <= index.end } else { piece.start < index.end } {
                let may_go = piece.start >= start && (piece.is_pack() || piece.start >= KEPT_BYTES);
                index.replaced.extend(may_go.then_some(piece));
            } else if piece.start <= index.end && piece.end > index.end {
                index.end = piece.end;
                index.pieces.push_back(piece);
            } else if index.end < last_start && !index.pieces.is_empty() {
                break;
            } else {
                return Err(index.end);
            }
        }
        Ok(index)
    }
}

impl Series {
    pub async fn index(&self) -> Result<SeriesIndex> {
        self.list(None).await
    }

    /// Of what follows an offset at which a segment ends.
    pub async fn index_from(&self, offset: u64) -> Result<SeriesIndex> {
        self.list(Some(offset)).await
    }

    async fn list(&self, from: Option<u64>) -> Result<SeriesIndex> {
        let (mut found, mut starts, assurance) = (Vec::<Piece>::new(), Vec::<u64>::new(), Assurance::now());
        let before = from.and_then(|offset| offset.checked_sub(1)).map(|offset| self.object(Piece::segment_at(offset)));
        let mut after = before.transpose()?.map(|object| object.key().to_owned());
        loop {
            let (page, has_more) = self.0.list_after(after).await?;
            for (key, head) in &page {
                let name = key.rsplit('/').next().unwrap_or_default();
                starts.extend(name.strip_suffix(START_SUFFIX).and_then(|offset| offset.parse::<u64>().ok()));
                found.extend(Piece::parse(name, head.len));
            }
            if !has_more {
                break;
            }
            after = Some(page.into_iter().map(|(key, _)| key).max().ok_or_else(|| self.lacks(from.unwrap_or(0)))?);
        }
        let last_start = starts.into_iter().max().unwrap_or(0);
        SeriesIndex::of(from.unwrap_or(last_start), last_start, found, assurance).map_err(|gap| self.lacks(gap))
    }

    pub async fn start_afresh(&self, offset: u64) -> Result<()> {
        self.0.below(&format!("{offset:020}{START_SUFFIX}"))?.write([]).await
    }

    /// Moves its start as far as leaves this much, and removes all before that.
    pub async fn keep_last(&self, bytes: u64) -> Result<()> {
        let index = self.index().await?;
        let mut starts = index.pieces.iter().map(|piece| piece.start);
        let Some(start) = starts.rfind(|&start| start > index.start && index.end - start >= bytes) else {
            return Ok(());
        };
        self.start_afresh(start).await?;
        let is_before = |object: &Object| {
            let digits = object.key().rsplit('/').next().and_then(|name| name.split('.').next());
            digits.and_then(|digits| digits.parse().ok()).is_some_and(|offset: u64| offset < start)
        };
        let objects: Vec<Object> = self.0.list_tree("").map_ok(Listed::into_object).try_collect().await?;
        self.0.remove_all(Vec::from_iter(objects.into_iter().filter(is_before))).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_behind_a_moved_start_carries_on_or_learns_of_the_gap() {
        let end = |from, starts: &[u64]| {
            let found = Vec::from_iter(starts.iter().map(|&start| Piece { start, end: start + 10, level: 1 }));
            SeriesIndex::of(from, 30, found, Assurance::default()).map(|index| index.end)
        };
        assert_eq!([end(25, &[20, 30, 40]), end(5, &[30, 40]), end(5, &[0, 30])], [Ok(50), Err(5), Ok(10)]);
    }

    #[test]
    fn whatever_rival_packers_remove_the_series_stays_whole_and_shows_no_stray() {
        const STEP: u64 = 1000;
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut stored =
                Vec::from_iter((0..30).map(|it| Piece { start: it * STEP, end: (it + 1) * STEP, level: 0 }));
            let mut doomed = Vec::new();
            for _ in 0..40 {
                let index = SeriesIndex::of(0, 0, stored.clone(), Assurance::default()).unwrap();
                assert!(index.end == 30 * STEP && index.pieces.iter().all(|it| it.end % STEP == 0), "{seed}");
                doomed.extend(index.replaced);
                let (first, level) = (random.u64(..30), random.u32(1..3));
                let pack = Piece { start: first * STEP, end: (first + random.u64(1..9)).min(30) * STEP, level };
                stored.extend((!stored.contains(&pack)).then_some(pack));
                for gone in Vec::from_iter(doomed.extract_if(.., |_| random.bool())) {
                    stored.retain(|piece| piece.name() != gone.name());
                    let stray = Piece { end: gone.start + random.u64(..40) * STEP + 1, ..gone };
                    stored.extend((!gone.is_pack() && random.bool()).then_some(stray));
                }
            }
        }
    }
}
