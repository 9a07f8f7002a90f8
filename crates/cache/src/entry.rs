//! One result, as one file: its chunks, then the [`Summary`] that lists their hashes, then that one's hash and offset.
//!
//! The summary's hash is keyed with the entry's key. So a chunk is checked before it is used, wherever it comes from: this
//! file, or the host's store, which keeps those that came from a bucket. A large file's chunks start at fixed offsets in
//! it, so results that have it in common have the same chunks.

use crate::blobs::{BlobStore, Opened};
use crate::catalogue::Label;
use crate::key::Digest;
use crate::patience::{Held, Patience};
use bytes::{Buf, Bytes};
use offshoot_blobs::Stash;
use offshoot_core::Finished;
use offshoot_graph::{FileHeader, FileTime, Piece, Provenance};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, Write};
use tempfile::NamedTempFile;

const CHUNK_BYTES: usize = 256 << 10;
/// More than any summary takes. A damaged offset can ask for no more memory.
const SUMMARY_BYTES_MAX: u64 = 64 << 20;
const FOOTER_BYTES: u64 = 40;
/// It comes before the label.
const FORMAT: &str = "offshoot result 2";
const LABEL_BYTES_MAX: u64 = 16 << 10;
/// A smaller result comes in one request anyway.
const STASHED_BYTES_MIN: u64 = 4 << 20;
/// A host keeps the chunks of about this many different results of a step.
const STASHED_RESULTS: u64 = 3;

#[derive(Default, Serialize, Deserialize)]
struct Summary {
    chunks: Vec<Chunk>,
    /// Every time that one of its files or folders had, in order.
    times: Vec<FileTime>,
    /// For each step.
    logs: Vec<Bytes>,
    provenance: Provenance,
    rests_on: Provenance,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Chunk {
    holds: Holds,
    hash: Digest,
    len: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Holds {
    Label,
    /// Of the output with this number.
    Data(u8),
    /// Each is an output's number, a piece's kind and its bytes.
    Pieces,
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

/// It is only for showing, and isn't checked.
pub fn label(files: &BlobStore, name: &str) -> io::Result<Option<Label>> {
    let start = files.peek_at_start(name, LABEL_BYTES_MAX)?.unwrap_or_default();
    Ok(start.strip_prefix(FORMAT.as_bytes()).and_then(|rest| postcard::from_bytes(rest).ok()))
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged")
}

pub struct Writer {
    file: NamedTempFile,
    chunks: Vec<Chunk>,
    /// Those that wait for more to fill a chunk with.
    pieces: Vec<u8>,
    /// What has followed those on each output.
    data: [Vec<u8>; 3],
    times: BTreeSet<FileTime>,
    pub len: u64,
}

impl Writer {
    pub fn new(file: NamedTempFile, label: &Label) -> io::Result<Self> {
        let (chunks, pieces, data, times, len) = Default::default();
        let mut writer = Self { file, chunks, pieces, data, times, len };
        let label = postcard::to_extend(label, Vec::from(FORMAT)).map_err(io::Error::other)?;
        writer.write(Holds::Label, &label).map(|()| writer)
    }

    pub fn add(&mut self, output: u8, piece: &Piece) -> io::Result<()> {
        let (kind, mut content) = (piece.parts().0, &piece.parts().1[..]);
        self.times.extend(times_of(piece));
        self.len += content.len() as u64;
        if !matches!(piece, Piece::Data(_)) {
            self.end_data(output)?;
            return self.add_piece(output, kind, content);
        }
        while !content.is_empty() {
            let data = &mut self.data[usize::from(output)];
            let (part, rest) = content.split_at(content.len().min(CHUNK_BYTES - data.len()));
            data.extend_from_slice(part);
            content = rest;
            if data.len() == CHUNK_BYTES {
                let data = std::mem::take(data);
                self.end_pieces().and_then(|()| self.write(Holds::Data(output), &data))?;
            }
        }
        Ok(())
    }

    fn add_piece(&mut self, output: u8, kind: u8, content: &[u8]) -> io::Result<()> {
        postcard::to_io(&(output, kind, content.len()), &mut self.pieces).map_err(io::Error::other)?;
        self.pieces.extend_from_slice(content);
        if self.pieces.len() < CHUNK_BYTES / 2 { Ok(()) } else { self.end_pieces() }
    }

    fn end_data(&mut self, output: u8) -> io::Result<()> {
        match Piece::Data(std::mem::take(&mut self.data[usize::from(output)]).into()).parts() {
            (_, data) if data.is_empty() => Ok(()),
            (kind, data) => self.add_piece(output, kind, data),
        }
    }

    fn end_pieces(&mut self) -> io::Result<()> {
        let pieces = std::mem::take(&mut self.pieces);
        if pieces.is_empty() { Ok(()) } else { self.write(Holds::Pieces, &pieces) }
    }

    fn write(&mut self, holds: Holds, content: &[u8]) -> io::Result<()> {
        let len = content.len().try_into().map_err(|_| io::ErrorKind::FileTooLarge)?;
        self.chunks.push(Chunk { holds, hash: blake3::hash(content).into(), len });
        self.file.write_all(content)
    }

    pub fn finish(mut self, key: &Digest, attempt: &Finished, logs: Vec<Bytes>) -> io::Result<NamedTempFile> {
        (0..3).try_for_each(|output| self.end_data(output)).and_then(|()| self.end_pieces())?;
        let Self { mut file, chunks, times, .. } = self;
        let (offset, times) = (chunks.iter().map(|it| u64::from(it.len)).sum::<u64>(), times.into_iter().collect());
        let summary = Summary { chunks, times, logs, provenance: attempt.provenance, rests_on: attempt.rests_on };
        let mut end = postcard::to_stdvec(&summary).map_err(io::Error::other)?;
        if end.len() as u64 > SUMMARY_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        end.extend(Digest::from(blake3::keyed_hash(key, &end)).into_iter().chain(offset.to_le_bytes()));
        file.write_all(&end).map(|()| file)
    }
}

pub struct Reader {
    source: Held<Opened>,
    block_bytes: u64,
    stash: Option<Stash>,
    summary: Summary,
    /// The number of the next chunk, and its offset.
    next: (usize, u64),
    /// What is there.
    ahead: Bytes,
    /// What is left of the last chunk of pieces.
    pieces: Bytes,
}

impl Reader {
    pub fn new(source: Opened, key: Digest, patience: &Patience, stash: impl FnOnce() -> Stash) -> io::Result<Self> {
        let end = source.len.checked_sub(FOOTER_BYTES).ok_or_else(damaged)?;
        let footer = source.read(end, FOOTER_BYTES)?;
        let (hash, start) = footer.split_last_chunk().ok_or_else(damaged)?;
        let len =
            end.checked_sub(u64::from_le_bytes(*start)).filter(|&len| len <= SUMMARY_BYTES_MAX).ok_or_else(damaged)?;
        let sound = Some(source.read(end - len, len)?).filter(|summary| blake3::keyed_hash(&key, summary) == *hash);
        let summary = sound.and_then(|summary| postcard::from_bytes(&summary).ok()).ok_or_else(damaged)?;
        let mut stash = (source.is_remote() && source.len >= STASHED_BYTES_MIN).then(stash);
        stash.iter_mut().for_each(|stash| stash.bytes_max = STASHED_RESULTS * source.len);
        let (block_bytes, (next, ahead, pieces)) = (source.block_bytes(), Default::default());
        Ok(Self { source: patience.hold(source), block_bytes, stash, summary, next, ahead, pieces })
    }

    /// With the log of each step.
    pub fn into_outputs(mut self) -> (Outputs, Vec<Bytes>) {
        let Summary { chunks, times, logs, provenance, rests_on } = std::mem::take(&mut self.summary);
        self.summary.chunks = chunks;
        let pieces = Box::new(std::iter::from_fn(move || self.next().transpose()));
        (Outputs { times, pieces, provenance, rests_on }, logs)
    }

    /// The next piece, and the number of its output. It holds on to no more memory than its length.
    fn next(&mut self) -> io::Result<Option<(u8, Piece)>> {
        while self.pieces.is_empty() {
            let Some(&chunk) = self.summary.chunks.get(self.next.0) else { return Ok(None) };
            match (chunk.holds, self.read(chunk)?.into()) {
                (Holds::Label, _) => {}
                (Holds::Data(output), data) => return Ok(Some((output, Piece::Data(data)))),
                (Holds::Pieces, pieces) => self.pieces = pieces,
            }
        }
        let ((output, kind, content), rest) = postcard::take_from_bytes(&self.pieces).map_err(|_| damaged())?;
        let piece = Piece::from_parts(kind, Bytes::copy_from_slice(content)).ok_or_else(damaged)?;
        self.pieces.advance(self.pieces.len() - rest.len());
        Ok(Some((output, piece)))
    }

    fn read(&mut self, Chunk { hash, len, .. }: Chunk) -> io::Result<Vec<u8>> {
        let ((number, offset), stash) = (self.next, self.stash.as_ref());
        let check = |content: Vec<u8>| (blake3::hash(&content) == hash).then_some(content);
        self.next = (number + 1, offset + u64::from(len));
        if self.ahead.is_empty() {
            if let Some(content) = stash.and_then(|stash| stash.get(&hash, check)) {
                return Ok(content);
            }
            let mut bytes = u64::from(len);
            for later in &self.summary.chunks[number + 1..] {
                if bytes >= self.block_bytes || stash.is_some_and(|stash| stash.has(&later.hash)) {
                    break;
                }
                bytes += u64::from(later.len);
            }
            self.ahead = self.source.with(bytes, move |source| source.read(offset, bytes))?;
        }
        let content = check(self.ahead.split_to(self.ahead.len().min(len as usize)).to_vec()).ok_or_else(damaged)?;
        stash.inspect(|stash| stash.put(&hash, &content));
        Ok(content)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pieces(text: &'static str) -> Vec<(u8, Piece)> {
        let file = [FileHeader::plain("a").to_piece(), Piece::Data(text.into()), Piece::FileEnd];
        file.map(|piece| (2, piece)).into_iter().chain([(0, Piece::Data(text.into()))]).collect()
    }

    fn written(pieces: &[(u8, Piece)]) -> Vec<u8> {
        let mut writer = Writer::new(NamedTempFile::new().unwrap(), &Label::default()).unwrap();
        pieces.iter().for_each(|(output, piece)| writer.add(*output, piece).unwrap());
        std::fs::read(writer.finish(&[1; 32], &Finished::default(), vec!["log".into()]).unwrap()).unwrap()
    }

    /// What it gives, and whether it got to the end.
    fn read(bytes: &[u8], key: Digest) -> (Vec<(u8, Piece)>, bool) {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("entry"), bytes).unwrap();
        let opened = BlobStore::Folder(folder.path().into()).open("entry").unwrap().unwrap();
        let reader = Reader::new(opened, key, &Patience::default(), || unreachable!("it is on a disk"));
        let (Ok(mut reader), mut given) = (reader, Vec::new()) else { return (Vec::new(), false) };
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
        let (whole, other) = (written(&pieces("right")), written(&pieces("wrong")));
        assert_eq!(read(&whole, [1; 32]), (pieces("right"), true));
        assert_eq!(read(&whole, [2; 32]), (vec![], false));
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1 << (at % 8);
            let spliced = other.iter().take(at).chain(&whole[at..]).copied().collect::<Vec<_>>();
            let is_splice = spliced != whole && spliced != other;
            for damaged in [flipped, whole[..at].into()].into_iter().chain(is_splice.then_some(spliced)) {
                let (given, has_ended) = read(&damaged, [1; 32]);
                assert!(!has_ended && pieces("right").starts_with(&given), "at {at}");
            }
        }
    }

    #[test]
    fn each_output_comes_back_in_order_however_they_were_cut_and_mixed() {
        let contents = |pieces: &[(u8, Piece)]| {
            let mut digests = <[offshoot_graph::StreamDigest; 3]>::default();
            pieces.iter().for_each(|(output, piece)| digests[usize::from(*output)].add(piece));
            digests.map(|digest| digest.content())
        };
        for mut random in (0..10).map(fastrand::Rng::with_seed) {
            let mut pieces = Vec::new();
            for _ in 0..10 {
                pieces.push((2, FileHeader::plain("a").to_piece()));
                for _ in 0..random.u8(..6) {
                    let mut data = vec![0; random.choice([1, 999, CHUNK_BYTES - 1, CHUNK_BYTES, 600_000]).unwrap()];
                    random.fill(&mut data);
                    pieces.push((random.u8(..3), Piece::Data(data.into())));
                }
                pieces.push((2, Piece::FileEnd));
            }
            let (given, has_ended) = read(&written(&pieces), [1; 32]);
            assert!(has_ended && contents(&given) == contents(&pieces));
        }
    }
}
