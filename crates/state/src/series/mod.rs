//! A growing stream of bytes in object storage, which any machine can follow.
//!
//! | Object | Content |
//! |---|---|
//! | `START` | A *segment*. It is put only if its name is free, so writers agree on where segments end. |
//! | `END.LEVEL.START` | A *pack*, which replaces the segments and smaller packs within it. |
//! | `OFFSET.start` | Nothing. The stream starts afresh there. |
//!
//! Packing frees names, so a free name may not be the end, and a writer that is far behind may put a *stray* there. A
//! pack therefore overrules every segment within it, and whoever uses a segment's name needs [`Assurance`] that there is
//! none.

mod index;
mod packing;
mod reader;

use crate::mirror::NOTES_FOLDER;
use bytes::{Buf, BufMut, Bytes};
use index::Piece;
pub use index::SeriesIndex;
use offshoot_s3::{Error, Object, Result};
pub use reader::SeriesReader;
use std::time::Duration;

/// A checksum, the [`Author`] and the length. A pack has one such section for each change of author.
const HEADER_BYTES: usize = 8 + 4 + 8 + 4;
/// What a pack has replaced is removed only this long after the pack was seen.
const REMOVAL_DELAY: Duration = Duration::from_secs(30);
/// Segments that start before this are never removed, so that a short series is never listed for assurance.
const KEPT_BYTES: u64 = 2 << 10;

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

/// A time at which its holder knew of every pack beyond its place in a series.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Assurance(Option<Duration>);

impl Assurance {
    fn now() -> Self {
        Self(Some(offshoot_os::now()))
    }

    /// Whether the name of a segment at this offset can't have been freed so far.
    fn holds_at(self, offset: u64) -> bool {
        offset < KEPT_BYTES || self.is_fresh()
    }

    fn is_fresh(self) -> bool {
        self.0.is_some_and(|time| offshoot_os::now() < time + REMOVAL_DELAY / 2)
    }
}

impl Series {
    pub fn at(url: &str) -> Result<Self> {
        Object::parse(url).map(Self)
    }

    fn object(&self, piece: Piece) -> Result<Object> {
        self.0.below(&piece.name())
    }

    fn lacks(&self, offset: u64) -> Error {
        Error::other(format!("`{}` lacks its bytes at offset {offset}, or they are damaged", self.0))
    }

    /// `offset` must be where a segment ends, and the data not empty. Gives whichever segment is there afterwards, or
    /// several by one author.
    pub async fn put(&self, offset: u64, segment: Segment, assurance: &mut Assurance) -> Result<Segment> {
        let (piece, asked) = (Piece::segment_at(offset), Assurance::now());
        let there = match self.put_if_new(piece, std::slice::from_ref(&segment)).await? {
            true if assurance.holds_at(offset) => {
                *assurance = asked;
                Some(segment)
            }
            true => Some(segment),
            false => self.get(piece, offset).await?.and_then(|mut sections| sections.pop()),
        };
        there.iter().for_each(|segment| self.pack_now_and_then(offset, segment));
        if !assurance.holds_at(offset) {
            let index = self.index_from(offset).await?;
            if let Some(&pack) = index.pieces.front().filter(|piece| piece.is_pack()) {
                let first = self.get(pack, offset).await?.and_then(|sections| sections.into_iter().next());
                return first.ok_or_else(|| self.lacks(offset));
            }
            if !index.pieces.iter().any(Piece::is_pack) {
                *assurance = index.assurance;
            }
        }
        there.ok_or_else(|| self.lacks(offset))
    }

    async fn put_if_new(&self, piece: Piece, sections: &[Segment]) -> Result<bool> {
        let (mut offset, mut body) = (piece.start, Vec::new());
        for Segment { author, data } in sections {
            let mut header = Vec::with_capacity(HEADER_BYTES);
            header.put_u64_le(checksum(offset, data));
            header.put_u32_le(author.incarnation);
            header.put_u64_le(author.id);
            header.put_u32_le(data.len() as u32);
            body.extend([header.into(), data.clone()]);
            offset += data.len() as u64;
        }
        self.object(piece)?.write_if_new(body).await
    }

    /// What a piece has from the offset `first` on.
    async fn get(&self, piece: Piece, first: u64) -> Result<Option<Vec<Segment>>> {
        let Some(mut body) = self.object(piece)?.read().await? else { return Ok(None) };
        let (mut offset, mut sections) = (piece.start, Vec::new());
        while body.len() > HEADER_BYTES {
            let (sum, author) = (body.get_u64_le(), Author { incarnation: body.get_u32_le(), id: body.get_u64_le() });
            let length = body.get_u32_le() as usize;
            let data = body.split_to(length.min(body.len()));
            if sum != checksum(offset, &data) {
                return Err(self.lacks(offset));
            }
            let unwanted = first.saturating_sub(offset).min(data.len() as u64) as usize;
            offset += data.len() as u64;
            sections.extend((unwanted < data.len()).then(|| Segment { author, data: data.slice(unwanted..) }));
        }
        let is_whole = body.is_empty() && offset > piece.start && (!piece.is_pack() || offset == piece.end);
        if is_whole { Ok(Some(sections)) } else { Err(self.lacks(offset)) }
    }
}

fn checksum(offset: u64, data: &[u8]) -> u64 {
    crate::prefix::Prefix::default().then(&offset.to_le_bytes()).then(data).crc
}

/// Writes a stream whose bytes are the same whoever writes them, and passes over those that are there already.
pub struct SeriesWriter {
    series: Series,
    /// That of the next byte that it is given.
    offset: u64,
    /// Of the last segment that it knows of. Never below `offset`.
    end: u64,
    assurance: Assurance,
}

impl SeriesWriter {
    /// `None` if the series has bytes, and ends before `offset`.
    pub async fn open(series: Series, offset: u64) -> Result<Option<Self>> {
        let SeriesIndex { start, end, assurance, .. } = series.index().await?;
        if end < offset && start < end {
            return Ok(None);
        } else if end < offset {
            series.start_afresh(offset).await?;
        }
        Ok(Some(Self { series, offset, end: end.max(offset), assurance }))
    }

    /// Returns once the store has them.
    pub async fn write(&mut self, block: &[u8]) -> Result<()> {
        while self.end < self.offset + block.len() as u64 {
            let data = Bytes::copy_from_slice(&block[(self.end - self.offset) as usize..]);
            let segment = Segment { author: Author::default(), data };
            self.end += self.series.put(self.end, segment, &mut self.assurance).await?.data.len() as u64;
        }
        self.offset += block.len() as u64;
        Ok(())
    }
}
