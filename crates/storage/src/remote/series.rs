//! A growing stream of bytes in object storage, which any machine can follow.
//!
//! Each object is a *segment*, named by the offset of its first byte. It is put only if that name is free, so writers
//! agree on where segments end, and a reader that has one knows the name of the next. An empty object `OFFSET.start`
//! says that the stream starts afresh there.

use super::NOTES_FOLDER;
use bytes::{Buf, BufMut, Bytes};
use futures::TryStreamExt;
use futures::future::try_join_all;
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Error, Listed, Object, Result};
use std::collections::VecDeque;
use std::ops::Range;

const START_SUFFIX: &str = ".start";
/// A checksum, and then the [`Author`].
const HEADER_BYTES: usize = 8 + 4 + 8;
/// A reader fetches segments together until they hold this much.
const BATCH_BYTES: u64 = 2 << 20;

/// The URL of something that a service's run reports, below the URL of its state.
pub fn report_url(state: &str, name: &str) -> String {
    format!("{}/{NOTES_FOLDER}/reports/{name}", state.trim_end_matches('/'))
}

#[derive(Clone)]
pub struct Series(Object);

#[derive(Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Author {
    pub incarnation: u32,
    pub id: u64,
}

#[derive(Clone)]
pub struct Segment {
    pub author: Author,
    pub data: Bytes,
}

/// The segments that a series had when it was listed.
pub struct SeriesIndex {
    pub start: u64,
    pub end: u64,
    segments: VecDeque<Range<u64>>,
}

impl Series {
    pub fn at(url: &str) -> Result<Self> {
        Object::parse(url).map(Self)
    }

    fn object(&self, offset: u64, suffix: &str) -> Result<Object> {
        self.0.below(&format!("{offset:020}{suffix}"))
    }

    fn lacks(&self, offset: u64) -> Error {
        Error::other(format!("`{}` lacks its bytes at offset {offset}, or they are damaged", self.0))
    }

    pub async fn index(&self) -> Result<SeriesIndex> {
        let (mut listing, mut start, mut segments) = (self.0.list_tree(""), 0, Vec::new());
        while let Some(listed) = listing.try_next().await? {
            let Listed::Object { object, len, .. } = listed else { continue };
            let name = object.key().rsplit('/').next().unwrap_or_default();
            if let Some(Ok(offset)) = name.strip_suffix(START_SUFFIX).map(str::parse) {
                start = start.max(offset);
            } else if let Ok(offset) = name.parse::<u64>() {
                segments.push(offset..offset + len.saturating_sub(HEADER_BYTES as u64));
            }
        }
        segments.retain(|segment| segment.start >= start);
        segments.sort_unstable_by_key(|segment| segment.start);
        let join = |end, next: &Range<u64>| if next.start == end { Ok(next.end) } else { Err(self.lacks(end)) };
        Ok(SeriesIndex { start, end: segments.iter().try_fold(start, join)?, segments: segments.into() })
    }

    pub async fn start_afresh(&self, offset: u64) -> Result<()> {
        self.object(offset, START_SUFFIX)?.write([]).await
    }

    /// `offset` must be where a segment ends, and the data not empty. Gives whichever segment is there afterwards.
    pub async fn put(&self, offset: u64, segment: Segment) -> Result<Segment> {
        let mut header = Vec::with_capacity(HEADER_BYTES);
        header.put_u64_le(checksum(offset, &segment.data));
        header.put_u32_le(segment.author.incarnation);
        header.put_u64_le(segment.author.id);
        if self.object(offset, "")?.write_if_new([header.into(), segment.data.clone()]).await? {
            return Ok(segment);
        }
        self.get(offset).await?.ok_or_else(|| self.lacks(offset))
    }

    async fn get(&self, offset: u64) -> Result<Option<Segment>> {
        let Some(mut data) = self.object(offset, "")?.read().await? else { return Ok(None) };
        if data.len() <= HEADER_BYTES {
            return Err(self.lacks(offset));
        }
        let (sum, author) = (data.get_u64_le(), Author { incarnation: data.get_u32_le(), id: data.get_u64_le() });
        if sum == checksum(offset, &data) { Ok(Some(Segment { author, data })) } else { Err(self.lacks(offset)) }
    }

    /// Reads what follows the first `skipped` bytes after the start.
    pub fn reader(self, SeriesIndex { start, end, mut segments }: SeriesIndex, skipped: u64) -> SeriesReader {
        let first = start.saturating_add(skipped);
        segments.retain(|segment| segment.end > first);
        SeriesReader { series: self, first, next: segments.front().map_or(end, |it| it.start), listed: segments }
    }
}

fn checksum(offset: u64, data: &[u8]) -> u64 {
    crate::prefix::Prefix::default().then(&offset.to_le_bytes()).then(data).crc
}

pub struct SeriesReader {
    series: Series,
    /// The first offset that is wanted.
    first: u64,
    /// Where the next segment starts.
    next: u64,
    listed: VecDeque<Range<u64>>,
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
            let starts = self.listed.iter().skip(1).take(REQUESTS_MAX - 1).map(|segment| segment.start);
            let starts = [self.next].into_iter().chain(starts.take_while(|start| start - self.next < BATCH_BYTES));
            let requests = Vec::from_iter(starts.map(|start| self.series.get(start)));
            for segment in try_join_all(requests).await? {
                let data = match (segment, self.listed.pop_front()) {
                    (Some(segment), _) => segment.data,
                    (None, Some(_)) => return Err(self.series.lacks(self.next)),
                    (None, None) => return Ok(bytes),
                };
                let unwanted = self.first.saturating_sub(self.next).min(data.len() as u64);
                bytes.extend_from_slice(&data[unwanted as usize..]);
                self.next += data.len() as u64;
            }
        }
        Ok(bytes)
    }
}

/// Writes a stream whose bytes are the same whoever writes them, and passes over those that are there already.
pub struct SeriesWriter {
    series: Series,
    /// That of the next byte that it is given.
    offset: u64,
    /// Of the last segment that it knows of. Never below `offset`.
    end: u64,
}

impl SeriesWriter {
    /// `None` if the series has bytes, and ends before `offset`.
    pub async fn open(series: Series, offset: u64) -> Result<Option<Self>> {
        let SeriesIndex { start, end, .. } = series.index().await?;
        if end < offset && start < end {
            return Ok(None);
        } else if end < offset {
            series.start_afresh(offset).await?;
        }
        Ok(Some(Self { series, offset, end: end.max(offset) }))
    }

    /// Returns once the store has them.
    pub async fn write(&mut self, block: &[u8]) -> Result<()> {
        while self.end < self.offset + block.len() as u64 {
            let data = Bytes::copy_from_slice(&block[(self.end - self.offset) as usize..]);
            self.end += self.series.put(self.end, Segment { author: Author::default(), data }).await?.data.len() as u64;
        }
        self.offset += block.len() as u64;
        Ok(())
    }
}
