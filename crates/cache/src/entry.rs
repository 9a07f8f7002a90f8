//! One result, as one file: its chunks, then the [`Summary`] that lists their hashes, then that one's hash and offset.
//!
//! The summary's hash is keyed with the entry's key. So a chunk is checked before it is used, wherever it comes from: this
//! file, or a host's store. A large file's chunks start at fixed offsets in it, so results that have it in common have the
//! same chunks. The chunks of pieces say where the others go, so the root need read only those.

use crate::allowance::{Allowance, Share};
use crate::blobs::{BlobStore, Opened};
use crate::catalogue::Label;
use crate::chunks::{Extent, Source};
use crate::key::Digest;
use crate::patience::{Held, Patience};
use bytes::{Buf, Bytes};
use offshoot_blobs::Copies;
use offshoot_core::Finished;
use offshoot_graph::{Attachment, CachedChunk, FileHeader, FileTime, Piece, Provenance, Tests};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::Arc;
use tempfile::NamedTempFile;

const CHUNK_BYTES: usize = 256 << 10;
/// More than any summary takes. A damaged offset can ask for no more memory.
const SUMMARY_BYTES_MAX: u64 = 64 << 20;
const FOOTER_BYTES: u64 = 40;
/// It comes before the label.
const FORMAT: &str = "offshoot result 4";
const LABEL_BYTES_MAX: u64 = 16 << 10;
/// Less data than this goes among the pieces.
const CHUNK_BYTES_MIN: usize = 16 << 10;
/// The root reads a smaller result in one request.
const REFERRED_BYTES_MIN: u64 = 256 << 10;
/// The kind of a piece that stands for the next chunk of data.
const NEXT_CHUNK: u8 = u8::MAX;

#[derive(Default, Serialize, Deserialize)]
struct Summary {
    chunks: Vec<Chunk>,
    /// Every time that one of its files or folders had, in order.
    times: Vec<FileTime>,
    provenance: Provenance,
    rests_on: Provenance,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Chunk {
    holds: Holds,
    extent: Extent,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Holds {
    Label,
    Data {
        checksum: u64,
    },
    /// Each is an output's number, a piece's kind and its bytes.
    Pieces,
    /// One of these.
    Told,
}

/// What a command gave besides its outputs.
#[derive(Serialize, Deserialize)]
pub enum Told {
    Log(Bytes),
    NextStep,
    Report(Attachment),
    Tests(Tests),
}

/// A command's outputs. An error may come in place of any piece, or of the end.
pub struct Outputs {
    pub times: Vec<FileTime>,
    pub pieces: Box<dyn Parts>,
    /// These two are as in [`Finished`].
    pub provenance: Provenance,
    pub rests_on: Provenance,
}

pub enum Part {
    Read(Piece),
    /// A chunk of data: its number, and a reference to it if another engine may as well read it.
    Unread(usize, Option<CachedChunk>),
}

pub trait Parts: Send {
    /// With the number of its output.
    fn next_part(&mut self) -> io::Result<Option<(u8, Part)>>;

    fn next_told(&mut self) -> io::Result<Option<Told>> {
        Ok(None)
    }

    fn read(&mut self, _chunk: usize) -> io::Result<Bytes> {
        Err(damaged())
    }
}

impl<T: Iterator<Item = io::Result<(u8, Piece)>> + Send> Parts for T {
    fn next_part(&mut self) -> io::Result<Option<(u8, Part)>> {
        Ok(self.next().transpose()?.map(|(output, piece)| (output, Part::Read(piece))))
    }
}

pub fn times_of(piece: &Piece) -> impl Iterator<Item = FileTime> + use<> {
    let notes = if let Piece::FileStart(header) = piece { Some(FileHeader::decode(header).notes) } else { None };
    notes.into_iter().flat_map(|notes| notes.folder_times.into_iter().chain([notes.time]).flatten())
}

/// It is only for showing, and isn't checked.
pub fn label(files: &BlobStore, name: &str) -> io::Result<Option<Label>> {
    let start = files.peek_at_start(name, LABEL_BYTES_MAX)?.unwrap_or_default();
    Ok(label_in(&start))
}

fn label_in(start: &[u8]) -> Option<Label> {
    postcard::from_bytes(start.strip_prefix(FORMAT.as_bytes())?).ok()
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged")
}

fn end_of(chunks: &[Chunk]) -> u64 {
    chunks.last().map_or(0, |last| last.extent.end())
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
                self.end_data(output)?;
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
            (kind, data) if data.len() < CHUNK_BYTES_MIN => self.add_piece(output, kind, data),
            (_, data) => {
                self.write(Holds::Data { checksum: offshoot_core::checksum(data) }, data)?;
                self.add_piece(output, NEXT_CHUNK, &[])
            }
        }
    }

    fn end_pieces(&mut self) -> io::Result<()> {
        let pieces = std::mem::take(&mut self.pieces);
        if pieces.is_empty() { Ok(()) } else { self.write(Holds::Pieces, &pieces) }
    }

    fn write(&mut self, holds: Holds, content: &[u8]) -> io::Result<()> {
        let len = content.len().try_into().map_err(|_| io::ErrorKind::FileTooLarge)?;
        self.chunks.push(Chunk {
            holds,
            extent: Extent { hash: blake3::hash(content).into(), offset: end_of(&self.chunks), len },
        });
        self.file.write_all(content)
    }

    pub fn tell(&mut self, told: Told) -> io::Result<()> {
        let encoded = postcard::to_stdvec(&told).map_err(io::Error::other)?;
        self.len += encoded.len() as u64;
        self.write(Holds::Told, &encoded)
    }

    pub fn finish(mut self, key: &Digest, attempt: &Finished) -> io::Result<NamedTempFile> {
        (0..3).try_for_each(|output| self.end_data(output)).and_then(|()| self.end_pieces())?;
        let Self { mut file, chunks, times, .. } = self;
        let (offset, times) = (end_of(&chunks), times.into_iter().collect());
        let summary = Summary { chunks, times, provenance: attempt.provenance, rests_on: attempt.rests_on };
        let mut end = postcard::to_stdvec(&summary).map_err(io::Error::other)?;
        if end.len() as u64 > SUMMARY_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        end.extend(Digest::from(blake3::keyed_hash(key, &end)).into_iter().chain(offset.to_le_bytes()));
        file.write_all(&end).map(|()| file)
    }
}

pub struct Reader {
    file: Held<Opened>,
    /// If its chunks are worth referring to.
    source: Option<Source>,
    block_bytes: u64,
    blocks: Arc<Allowance>,
    /// Without one, it reads a chunk at a time.
    share: Option<Share>,
    copies: Copies,
    summary: Summary,
    /// Where to look for the next chunk of data, the next of pieces, and the next that is told.
    next_data: usize,
    next_pieces: usize,
    next_told: usize,
    /// What was last read of the file, with its offset.
    block: (u64, Bytes),
    /// What is left of the last chunk of pieces.
    pieces: Bytes,
}

impl Reader {
    /// `has_far_readers` says that other hosts' stores are worth asking, even if it is on a disk.
    pub fn new(
        file: Opened,
        source: Source,
        has_far_readers: bool,
        (patience, blocks): (&Patience, &Arc<Allowance>),
        host_store: &offshoot_blobs::Store,
    ) -> io::Result<Self> {
        let whole = if file.len < REFERRED_BYTES_MIN { file.read(0, file.len)? } else { Bytes::new() };
        let read = |offset, len| match whole.get(offset as usize..(offset + len) as usize) {
            Some(part) => Ok(whole.slice_ref(part)),
            None => file.read(offset, len),
        };
        let end = file.len.checked_sub(FOOTER_BYTES).ok_or_else(damaged)?;
        let footer = read(end, FOOTER_BYTES)?;
        let (hash, start) = footer.split_last_chunk().ok_or_else(damaged)?;
        let len =
            end.checked_sub(u64::from_le_bytes(*start)).filter(|&len| len <= SUMMARY_BYTES_MAX).ok_or_else(damaged)?;
        let sound = Some(read(end - len, len)?).filter(|summary| blake3::keyed_hash(&source.key, summary) == *hash);
        Ok(Self {
            summary: sound.and_then(|summary| postcard::from_bytes(&summary).ok()).ok_or_else(damaged)?,
            copies: if file.is_remote() { source.copies(host_store) } else { Copies::default() },
            source: (has_far_readers || file.is_remote() && whole.is_empty()).then_some(source),
            block_bytes: file.block_bytes(),
            file: patience.hold(file),
            blocks: blocks.clone(),
            share: None,
            next_told: 0,
            next_data: 0,
            next_pieces: 0,
            block: (0, whole),
            pieces: Bytes::new(),
        })
    }

    pub fn label(&mut self) -> io::Result<Label> {
        self.summary.chunks.first().ok_or_else(damaged)?;
        self.next_pieces = self.next_pieces.max(1);
        label_in(&self.read(0)?).ok_or_else(damaged)
    }

    pub fn into_outputs(mut self) -> Outputs {
        let Summary { chunks, times, provenance, rests_on } = std::mem::take(&mut self.summary);
        self.summary.chunks = chunks;
        Outputs { times, pieces: Box::new(self), provenance, rests_on }
    }

    fn next_chunk_of_data(&mut self) -> Option<Part> {
        let mut rest = self.summary.chunks.iter().enumerate().skip(self.next_data);
        let (number, extent, checksum) = rest.find_map(|(number, chunk)| match chunk.holds {
            Holds::Data { checksum } => Some((number, chunk.extent, checksum)),
            Holds::Label | Holds::Pieces | Holds::Told => None,
        })?;
        self.next_data = number + 1;
        let refer =
            |source: &Source| CachedChunk { address: source.address(&extent), len: extent.len.into(), checksum };
        Some(Part::Unread(number, self.source.as_ref().map(refer)))
    }
}

impl Parts for Reader {
    /// It holds on to no more memory than its length.
    fn next_part(&mut self) -> io::Result<Option<(u8, Part)>> {
        while self.pieces.is_empty() {
            let Some(&chunk) = self.summary.chunks.get(self.next_pieces) else { return Ok(None) };
            match chunk.holds {
                Holds::Label => _ = self.read(self.next_pieces)?,
                Holds::Pieces => self.pieces = self.read(self.next_pieces)?,
                Holds::Data { .. } | Holds::Told => {}
            }
            self.next_pieces += 1;
        }
        let ((output, kind, content), rest) = postcard::take_from_bytes(&self.pieces).map_err(|_| damaged())?;
        let content = Bytes::copy_from_slice(content);
        self.pieces.advance(self.pieces.len() - rest.len());
        let part = match kind {
            NEXT_CHUNK => self.next_chunk_of_data(),
            _ => Piece::from_parts(kind, content).map(Part::Read),
        };
        Ok(Some((output, part.ok_or_else(damaged)?)))
    }

    fn next_told(&mut self) -> io::Result<Option<Told>> {
        let mut rest = self.next_told..self.summary.chunks.len();
        let Some(number) = rest.find(|&it| self.summary.chunks[it].holds == Holds::Told) else { return Ok(None) };
        self.next_told = number + 1;
        postcard::from_bytes(&self.read(number)?).map(Some).map_err(|_| damaged())
    }

    /// It reads data ahead only after data, since that may not be wanted here.
    fn read(&mut self, number: usize) -> io::Result<Bytes> {
        let (Chunk { holds, extent }, (start, block)) = (self.summary.chunks[number], &self.block);
        if extent.offset < *start || extent.end() > start + block.len() as u64 {
            if let Some(content) = self.copies.get(&extent.hash) {
                return Ok(content.into());
            }
            let is_wanted = |later: &&Chunk| {
                later.extent.offset - extent.offset < self.block_bytes
                    && (matches!(holds, Holds::Data { .. }) || [Holds::Pieces, holds].contains(&later.holds))
                    && !self.copies.has(&later.extent.hash)
            };
            let last = self.summary.chunks[number + 1..].iter().take_while(is_wanted).last();
            let most = last.map(|last| last.extent.end() - extent.offset);
            (self.block, self.share) = ((extent.offset, Bytes::new()), None);
            self.share = most.and_then(|bytes| self.blocks.try_take(bytes));
            let bytes = most.filter(|_| self.share.is_some()).unwrap_or(extent.len.into());
            self.block.1 = self.file.with(bytes, move |file| file.read(extent.offset, bytes))?;
        }
        let content = extent.take_from(self.block.0, &self.block.1).ok_or_else(damaged)?;
        self.copies.put(&extent.hash, &content);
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
        writer.tell(Told::Log("log".into())).unwrap();
        std::fs::read(writer.finish(&[1; 32], &Finished::default()).unwrap()).unwrap()
    }

    /// What it gives, and whether it got to the end.
    fn read(bytes: &[u8], key: Digest) -> (Vec<(u8, Piece)>, bool) {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("entry"), bytes).unwrap();
        let opened = BlobStore::Folder(folder.path().into()).open("entry").unwrap().unwrap();
        let source = Source { key, ..Source::default() };
        let reader = Reader::new(
            opened,
            source,
            true,
            (&Patience::default(), &Allowance::new(u64::MAX / 2)),
            &Default::default(),
        );
        let (Ok(mut reader), mut given) = (reader, Vec::new()) else { return (Vec::new(), false) };
        let Ok(told) = reader.next_told() else { return (given, false) };
        assert!(matches!(told, Some(Told::Log(text)) if text == "log"));
        loop {
            match reader.next_part() {
                Ok(Some((output, Part::Read(piece)))) => given.push((output, piece)),
                Ok(Some((output, Part::Unread(chunk, reference)))) => {
                    let Ok(data) = reader.read(chunk) else { return (given, false) };
                    let checksum = offshoot_core::checksum(&data);
                    assert!(reference.is_some_and(|it| (it.len, it.checksum) == (data.len() as u64, checksum)));
                    given.push((output, Piece::Data(data)));
                }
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
