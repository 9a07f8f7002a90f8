//! A growing stream of bytes in object storage, which any machine can follow.
//!
//! Each object is a *segment*, named by the offset of its first byte. It is put only if that name is free, so writers
//! agree on where segments end, and a reader that has one knows the name of the next. An empty object `OFFSET.start`
//! says that the stream starts afresh there.
//!
//! Many small segments are also copied into one *pack*, and many packs into one of the next level, so a long stream is
//! listed and read in few requests. The segments stay, since a free name would let a replaced root write there.

use super::NOTES_FOLDER;
use bytes::{Buf, BufMut, Bytes};
use futures::future::try_join_all;
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Error, Object, Result, Task};
use std::collections::{BTreeMap, VecDeque};
use tokio::sync::Semaphore;

const START_SUFFIX: &str = ".start";
/// A checksum, and then the [`Author`].
const HEADER_BYTES: usize = 8 + 4 + 8;
/// A reader fetches segments together until they hold this much.
const BATCH_BYTES: u64 = 2 << 20;
/// Packs are named `0-OFFSET-LEVEL`, and so are listed before any segment.
const PACK_PREFIX: &str = "0-";
/// A pack holds at least this many pieces and at most this much.
const PACKED_PIECES_MIN: usize = 32;
const PACK_BYTES_MAX: u64 = 1 << 20;
/// One small segment in this many has its writer look for something to pack.
const PACKING_ODDS: u64 = 64;

/// A process packs one series at a time, which bounds its memory.
static PACKING: Semaphore = Semaphore::const_new(1);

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
    pieces: VecDeque<Piece>,
}

/// A pack, or at level 0 a segment.
#[derive(Clone, Copy)]
struct Piece {
    start: u64,
    end: u64,
    level: u32,
}

impl Series {
    pub fn at(url: &str) -> Result<Self> {
        Object::parse(url).map(Self)
    }

    fn object(&self, offset: u64, level: u32) -> Result<Object> {
        self.0.below(&if level == 0 { format!("{offset:020}") } else { format!("{PACK_PREFIX}{offset:020}-{level}") })
    }

    fn lacks(&self, offset: u64) -> Error {
        Error::other(format!("`{}` lacks its bytes at offset {offset}, or they are damaged", self.0))
    }

    pub async fn index(&self) -> Result<SeriesIndex> {
        let mut index = SeriesIndex { start: 0, end: 0, pieces: VecDeque::new() };
        // The longest that starts at each offset.
        let (mut found, mut after) = (BTreeMap::<u64, Piece>::new(), None);
        loop {
            let (page, has_more) = self.0.list_after(after).await?;
            for (key, head) in &page {
                let name = key.rsplit('/').next().unwrap_or_default();
                let (offset, level) =
                    name.strip_prefix(PACK_PREFIX).and_then(|it| it.split_once('-')).unwrap_or((name, "0"));
                if let Some(Ok(start)) = name.strip_suffix(START_SUFFIX).map(str::parse) {
                    if start > index.start {
                        index = SeriesIndex { start, end: start, pieces: VecDeque::new() };
                    }
                } else if let (Ok(start), Ok(level)) = (offset.parse(), level.parse()) {
                    let piece = Piece { start, end: start + head.len.saturating_sub(HEADER_BYTES as u64), level };
                    found
                        .entry(start)
                        .and_modify(|it| *it = if it.end < piece.end { piece } else { *it })
                        .or_insert(piece);
                }
            }
            while let Some(&piece) = found.get(&index.end).filter(|piece| piece.end > piece.start) {
                index.end = piece.end;
                index.pieces.push_back(piece);
            }
            if !has_more {
                let has_gap = found.range(index.start..).any(|(_, it)| it.end > index.end || it.start == index.end);
                return if has_gap { Err(self.lacks(index.end)) } else { Ok(index) };
            }
            let last = page.into_iter().map(|(key, _)| key).max().ok_or_else(|| self.lacks(index.end))?;
            after = Some(last.max(self.object(index.end.saturating_sub(1), 0)?.key().into()));
        }
    }

    pub async fn start_afresh(&self, offset: u64) -> Result<()> {
        self.0.below(&format!("{offset:020}{START_SUFFIX}"))?.write([]).await
    }

    /// `offset` must be where a segment ends, and the data not empty. Gives whichever segment is there afterwards.
    pub async fn put(&self, offset: u64, segment: Segment) -> Result<Segment> {
        if !self.put_if_new(offset, 0, &segment).await? {
            return self.get(offset, 0).await?.ok_or_else(|| self.lacks(offset));
        }
        let is_small = segment.data.len() as u64 <= PACK_BYTES_MAX / PACKED_PIECES_MIN as u64;
        if is_small
            && checksum(offset, &segment.data).is_multiple_of(PACKING_ODDS)
            && let Ok(turn) = PACKING.try_acquire()
        {
            let series = self.clone();
            Task::detach(async move { (series.pack().await, turn) });
        }
        Ok(segment)
    }

    async fn put_if_new(&self, offset: u64, level: u32, segment: &Segment) -> Result<bool> {
        let mut header = Vec::with_capacity(HEADER_BYTES);
        header.put_u64_le(checksum(offset, &segment.data));
        header.put_u32_le(segment.author.incarnation);
        header.put_u64_le(segment.author.id);
        self.object(offset, level)?.write_if_new([header.into(), segment.data.clone()]).await
    }

    /// Packs each long enough run of pieces of one level.
    pub async fn pack(&self) -> Result<()> {
        let mut pieces = self.index().await?.pieces;
        while let Some(&Piece { start, level, .. }) = pieces.front() {
            let count = pieces.iter().take_while(|it| it.level == level && it.end - start <= PACK_BYTES_MAX).count();
            let listed = VecDeque::from_iter(pieces.drain(..count.max(1)));
            if count >= PACKED_PIECES_MIN {
                let (mut reader, mut data) =
                    (SeriesReader { series: self.clone(), first: start, next: start, listed }, Vec::new());
                while !reader.listed.is_empty() {
                    data.extend(reader.read().await?);
                }
                self.put_if_new(start, level + 1, &Segment { author: Author::default(), data: data.into() }).await?;
            }
        }
        Ok(())
    }

    async fn get(&self, offset: u64, level: u32) -> Result<Option<Segment>> {
        let Some(mut data) = self.object(offset, level)?.read().await? else { return Ok(None) };
        if data.len() <= HEADER_BYTES {
            return Err(self.lacks(offset));
        }
        let (sum, author) = (data.get_u64_le(), Author { incarnation: data.get_u32_le(), id: data.get_u64_le() });
        if sum == checksum(offset, &data) { Ok(Some(Segment { author, data })) } else { Err(self.lacks(offset)) }
    }

    /// Reads what follows the first `skipped` bytes after the start.
    pub fn reader(self, SeriesIndex { start, end, mut pieces }: SeriesIndex, skipped: u64) -> SeriesReader {
        let first = start.saturating_add(skipped);
        pieces.retain(|piece| piece.end > first);
        SeriesReader { series: self, first, next: pieces.front().map_or(end, |it| it.start), listed: pieces }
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
    listed: VecDeque<Piece>,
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
            let first = (self.next, self.listed.front().map_or(0, |piece| piece.level));
            let others = self.listed.iter().skip(1).take(REQUESTS_MAX - 1).map(|piece| (piece.start, piece.level));
            let pieces = [first].into_iter().chain(others.take_while(|(start, _)| start - self.next < BATCH_BYTES));
            let requests = Vec::from_iter(pieces.map(|(start, level)| self.series.get(start, level)));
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
