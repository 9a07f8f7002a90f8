//! One result, as one file: its outputs' pieces in frames, then a frame with the [`Summary`], then that one's offset.
//!
//! A frame is an output's number, a piece's kind, its length in 4 bytes, its bytes, and a BLAKE3 hash of those. The hash
//! covers the frame's offset too. The summary's is keyed with the entry's key, and every other with random bytes that the
//! summary holds. So a frame is checked before it is used, and none can be taken for another, even of the same key.

use crate::blobs::Opened;
use crate::key::Digest;
use crate::patience::{Held, Patience};
use bytes::{Buf, Bytes};
use offshoot_core::Finished;
use offshoot_graph::{FileHeader, FileTime, Piece, Provenance};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use tempfile::NamedTempFile;

const FIELD_BYTES: usize = 6;
const HASH_BYTES: usize = 32;
const DATA_BYTES_MAX: usize = 256 << 10;
/// More than any header or summary takes. A damaged length can ask for no more memory.
const FRAME_BYTES_MAX: usize = 64 << 20;
/// In place of an output's number.
const SUMMARY: u8 = u8::MAX;

#[derive(Default, Serialize, Deserialize)]
struct Summary {
    nonce: Digest,
    /// Every time that one of its files or folders had, in order.
    times: Vec<FileTime>,
    /// For each step.
    logs: Vec<Bytes>,
    provenance: Provenance,
    rests_on: Provenance,
}

/// A command's outputs. An error may come in place of any piece, or of the end.
pub struct Outputs {
    pub times: Vec<FileTime>,
    pub pieces: Box<dyn Iterator<Item = io::Result<(u8, Piece)>> + Send>,
    /// These two are as in [`Finished`].
    pub provenance: Provenance,
    pub rests_on: Provenance,
}

pub fn times_of(piece: &Piece) -> impl Iterator<Item = FileTime> + use<> {
    let notes = if let Piece::FileStart(header) = piece { Some(FileHeader::decode(header).notes) } else { None };
    notes.into_iter().flat_map(|notes| notes.folder_times.into_iter().chain([notes.time]).flatten())
}

fn seal(key: &Digest, offset: u64, fields: &[u8], content: &[u8]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(key);
    hasher.update(&offset.to_le_bytes()).update(fields).update(content).finalize()
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged")
}

pub struct Writer {
    file: BufWriter<NamedTempFile>,
    /// What frames are sealed with.
    key: Digest,
    times: BTreeSet<FileTime>,
    pub len: u64,
}

impl Writer {
    pub fn new(file: NamedTempFile) -> Self {
        Self {
            file: BufWriter::new(file),
            key: std::array::from_fn(|_| fastrand::u8(..)),
            times: BTreeSet::new(),
            len: 0,
        }
    }

    pub fn add(&mut self, output: u8, piece: &Piece) -> io::Result<()> {
        let (kind, content) = piece.parts();
        self.times.extend(times_of(piece));
        match piece {
            Piece::Data(data) => data.chunks(DATA_BYTES_MAX).try_for_each(|data| self.frame(output, kind, data)),
            _ => self.frame(output, kind, content),
        }
    }

    fn frame(&mut self, output: u8, kind: u8, content: &[u8]) -> io::Result<()> {
        if content.len() > FRAME_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let fields = [&[output, kind][..], &(content.len() as u32).to_le_bytes()].concat();
        let hash = seal(&self.key, self.len, &fields, content);
        self.len += (FIELD_BYTES + content.len() + HASH_BYTES) as u64;
        [&fields, content, hash.as_bytes()].into_iter().try_for_each(|part| self.file.write_all(part))
    }

    pub fn finish(mut self, key: &Digest, attempt: &Finished, logs: Vec<Bytes>) -> io::Result<NamedTempFile> {
        let (nonce, offset) = (std::mem::replace(&mut self.key, *key), self.len);
        let times = std::mem::take(&mut self.times).into_iter().collect();
        let summary = Summary { nonce, times, logs, provenance: attempt.provenance, rests_on: attempt.rests_on };
        self.frame(SUMMARY, 0, &postcard::to_stdvec(&summary).map_err(io::Error::other)?)?;
        self.file.write_all(&offset.to_le_bytes())?;
        self.file.into_inner().map_err(io::IntoInnerError::into_error)
    }
}

pub struct Reader {
    source: Held<Opened>,
    block_bytes: u64,
    key: Digest,
    summary: Summary,
    offset: u64,
    /// Where the frames that are being read end.
    end: u64,
    /// What is at `offset`.
    ahead: Bytes,
}

impl Reader {
    pub fn new(source: Opened, key: Digest, patience: &Patience) -> io::Result<Self> {
        let footer = source.len.checked_sub(8).ok_or_else(damaged)?;
        let start = source.read(footer, 8)?.try_get_u64_le().map_err(|_| damaged())?;
        let (block_bytes, source) = (source.block_bytes(), patience.hold(source));
        let mut reader = Self {
            source,
            block_bytes,
            key,
            summary: Summary::default(),
            offset: start,
            end: footer,
            ahead: Bytes::new(),
        };
        let (SUMMARY, _, summary) = reader.frame()? else { return Err(damaged()) };
        let summary: Summary = postcard::from_bytes(&summary).map_err(|_| damaged())?;
        Ok(Self { key: summary.nonce, summary, offset: 0, end: start, ahead: Bytes::new(), ..reader })
    }

    /// With the log of each step.
    pub fn into_outputs(mut self) -> (Outputs, Vec<Bytes>) {
        let Summary { times, logs, provenance, rests_on, .. } = std::mem::take(&mut self.summary);
        let pieces = Box::new(std::iter::from_fn(move || self.next().transpose()));
        (Outputs { times, pieces, provenance, rests_on }, logs)
    }

    /// The next piece, and the number of its output.
    fn next(&mut self) -> io::Result<Option<(u8, Piece)>> {
        if self.offset == self.end {
            return Ok(None);
        }
        let (output, kind, content) = self.frame()?;
        Ok(Some((output, Piece::from_parts(kind, content).ok_or_else(damaged)?)))
    }

    fn frame(&mut self) -> io::Result<(u8, u8, Bytes)> {
        let (offset, fields) = (self.offset, self.take(FIELD_BYTES)?);
        let content = self.take(fields.slice(2..).get_u32_le() as usize)?;
        let is_sound = seal(&self.key, offset, &fields, &content) == self.take(HASH_BYTES)?[..];
        if is_sound { Ok((fields[0], fields[1], content)) } else { Err(damaged()) }
    }

    /// A copy, so that it holds on to no more memory than its length.
    fn take(&mut self, len: usize) -> io::Result<Bytes> {
        let left = self.end.saturating_sub(self.offset);
        if len > FRAME_BYTES_MAX || len as u64 > left {
            return Err(damaged());
        }
        let mut taken = Vec::with_capacity(len);
        while taken.len() < len {
            if self.ahead.is_empty() {
                let (offset, bytes) = (self.offset, (self.end - self.offset).min(self.block_bytes));
                self.ahead = self.source.with(bytes, move |source| source.read(offset, bytes))?;
            }
            let part = self.ahead.split_to(self.ahead.len().min(len - taken.len()));
            if part.is_empty() {
                return Err(damaged());
            }
            taken.extend_from_slice(&part);
            self.offset += part.len() as u64;
        }
        Ok(taken.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blobs::BlobStore;

    fn pieces(text: &'static str) -> Vec<(u8, Piece)> {
        let file = [FileHeader::plain("a").to_piece(), Piece::Data(text.into()), Piece::FileEnd];
        [(0, Piece::Data(text.into()))].into_iter().chain(file.map(|piece| (2, piece))).collect()
    }

    fn written(text: &'static str) -> Vec<u8> {
        let mut writer = Writer::new(NamedTempFile::new().unwrap());
        pieces(text).iter().for_each(|(output, piece)| writer.add(*output, piece).unwrap());
        std::fs::read(writer.finish(&[1; 32], &Finished::default(), vec!["log".into()]).unwrap()).unwrap()
    }

    /// What it gives, and whether it got to the end.
    fn read(bytes: &[u8], key: Digest) -> (Vec<(u8, Piece)>, bool) {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("entry"), bytes).unwrap();
        let opened = BlobStore::Folder(folder.path().into()).open("entry").unwrap().unwrap();
        let (Ok(mut reader), mut given) = (Reader::new(opened, key, &Patience::default()), Vec::new()) else {
            return (Vec::new(), false);
        };
        assert_eq!(reader.summary.logs, ["log"]);
        loop {
            match reader.next() {
                Ok(Some(piece)) => given.push(piece),
                end => return (given, end.is_ok()),
            }
        }
    }

    #[test]
    fn no_damage_gives_a_wrong_piece_or_an_end() {
        let (whole, other) = (written("right"), written("wrong"));
        assert_eq!(read(&whole, [1; 32]), (pieces("right"), true));
        assert_eq!(read(&whole, [2; 32]), (vec![], false));
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1 << (at % 8);
            let spliced = other.iter().take(at).chain(&whole[at..]).copied().collect::<Vec<_>>();
            // With the other's summary, it is the other entry.
            let is_splice = spliced != whole && at < 150;
            for damaged in [flipped, whole[..at].into()].into_iter().chain(is_splice.then_some(spliced)) {
                let (given, has_ended) = read(&damaged, [1; 32]);
                assert!(!has_ended && pieces("right").starts_with(&given), "at {at}");
            }
        }
    }
}
