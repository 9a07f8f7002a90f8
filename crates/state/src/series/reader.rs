//! Reads a series, and follows it as it grows.

use super::index::Piece;
use super::{Assurance, Segment, Series, SeriesIndex};
use futures::future::try_join_all;
use offshoot_s3::Result;
use offshoot_s3::limits::REQUESTS_MAX;
use std::collections::VecDeque;

/// Pieces are fetched together until they hold this much.
const BATCH_BYTES: u64 = 2 << 20;

pub struct SeriesReader {
    series: Series,
    /// The first offset that is wanted.
    first: u64,
    /// The end of the last piece that it has passed.
    next: u64,
    pub listed: VecDeque<Piece>,
    assurance: Assurance,
}

impl Series {
    /// Reads what follows the first `skipped` bytes after the start.
    pub fn reader(
        self,
        SeriesIndex { start, end, mut pieces, assurance, .. }: SeriesIndex,
        skipped: u64,
    ) -> SeriesReader {
        let first = start.saturating_add(skipped);
        pieces.retain(|piece| piece.end > first);
        SeriesReader { series: self, first, next: pieces.front().map_or(end, |it| it.start), listed: pieces, assurance }
    }
}

impl SeriesReader {
    /// Starts where its first segment does. Gives how many more bytes that is.
    pub fn align(&mut self) -> u64 {
        std::mem::replace(&mut self.first, self.next).saturating_sub(self.next)
    }

    /// Whole segments, but for the start of the first. Empty if there is nothing more yet.
    pub async fn read(&mut self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while bytes.is_empty() {
            let (mut unwanted, sections) = (self.first.saturating_sub(self.next), self.read_sections().await?);
            if sections.is_empty() {
                break;
            }
            for Segment { data, .. } in sections {
                bytes.extend_from_slice(&data[unwanted.min(data.len() as u64) as usize..]);
                unwanted = unwanted.saturating_sub(data.len() as u64);
            }
        }
        Ok(bytes)
    }

    pub async fn read_sections(&mut self) -> Result<Vec<Segment>> {
        loop {
            let (asked, next) = (Assurance::now(), self.next);
            let batch = self.listed.iter().take(REQUESTS_MAX).take_while(|piece| piece.start < next + BATCH_BYTES);
            let batch = Vec::from_iter(batch.copied().chain(self.listed.is_empty().then(|| Piece::segment_at(next))));
            let firsts = [next].into_iter().chain(batch.iter().map(|piece| piece.end));
            let requests =
                Vec::from_iter(batch.iter().zip(firsts).map(|(&piece, first)| self.series.get(piece, first)));
            let mut found = Vec::from_iter(try_join_all(requests).await?.into_iter().map_while(|sections| sections));
            if self.assurance.is_fresh() || self.listed.is_empty() && self.assurance.holds_at(next) {
                match (found.is_empty(), self.listed.is_empty()) {
                    (true, true) => self.assurance = asked,
                    (true, false) => return Err(self.series.lacks(next)),
                    (false, _) => {}
                }
            } else {
                SeriesIndex { pieces: self.listed, assurance: self.assurance, .. } =
                    self.series.index_from(next).await?;
                found
                    .truncate(batch.iter().zip(&self.listed).take_while(|(old, new)| old.name() == new.name()).count());
            }
            if !found.is_empty() || self.listed.is_empty() {
                self.listed.drain(..found.len().min(self.listed.len()));
                let sections = found.concat();
                self.next += sections.iter().map(|section| section.data.len() as u64).sum::<u64>();
                return Ok(sections);
            }
        }
    }
}
