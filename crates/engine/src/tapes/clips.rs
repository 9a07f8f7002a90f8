//! The output of recorded attempts. Most are over before any of theirs has to leave memory.
//!
//! The rest goes to a series of files for each output, as frames: a length, a checksum, and each piece with its kind and length.
//! Clips are replayed in order, so a file needs no index. One that is lost or damaged costs only the thaw.

use bytes::{Buf, BufMut, Bytes};
use offshoot_core::Clip;
use offshoot_graph::Piece;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::ops::{Range, RangeBounds};
use std::path::PathBuf;

/// A smaller piece is copied, since it may be a part of a large allocation.
const SHARED_PIECE_BYTES_MIN: usize = 32 << 10;
/// What a piece takes in memory besides its bytes.
const PIECE_OVERHEAD_BYTES: u64 = 128;
/// Commands need the disk more, and their failures stop counting at half of this.
const FREE_DISK_BYTES_MIN: u64 = 2 << 30;
/// A file ends after this much, so that the start of an endless tape can be removed.
const SEGMENT_BYTES: u64 = 16 << 20;
const FRAME_HEAD_BYTES: usize = 16;

/// Those that are still in memory.
#[derive(Default)]
pub struct FreshClips {
    all: BTreeMap<Clip, Vec<Piece>>,
    bytes: u64,
}

fn weight(pieces: &[Piece]) -> u64 {
    pieces.iter().map(|piece| piece.parts().1.len() as u64 + PIECE_OVERHEAD_BYTES).sum()
}

impl FreshClips {
    pub fn add(&mut self, clip: Clip, mut pieces: Vec<Piece>) {
        for piece in &mut pieces {
            if let Piece::Data(data) = piece
                && data.len() < SHARED_PIECE_BYTES_MIN
            {
                *data = Bytes::copy_from_slice(data);
            }
        }
        self.bytes += weight(&pieces);
        self.all.insert(clip, pieces);
    }

    pub fn find(&self, clip: Clip) -> Option<Vec<Piece>> {
        self.all.get(&clip).cloned()
    }

    pub fn remove(&mut self, clips: Range<Clip>) {
        let erased = self.all.extract_if(clips, |_, _| true);
        self.bytes -= erased.map(|(_, pieces)| weight(&pieces)).sum::<u64>();
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn attempts(&self) -> impl Iterator<Item = u64> {
        self.all.keys().map(|clip| clip.attempt)
    }
}

/// Every method blocks.
pub struct ClipFiles {
    folder: PathBuf,
    /// By their first clips.
    segments: BTreeMap<Clip, Segment>,
}

struct Segment {
    /// The number of the clip after its last.
    end: u64,
    bytes: u64,
    /// The number and the offset of the clip after the one that was last replayed.
    next: (u64, u64),
}

impl ClipFiles {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, segments: BTreeMap::new() }
    }

    pub fn write(&mut self, fresh: FreshClips) {
        // Its parent is private, and must not come back once the engine has removed it.
        _ = fs::create_dir(&self.folder);
        if !offshoot_os::free_disk_bytes(&self.folder).is_ok_and(|free| free >= FREE_DISK_BYTES_MIN) {
            return self.remove(..);
        }
        let all = Vec::from_iter(fresh.all);
        for clips in all.chunk_by(|(one, _), (other, _)| (one.attempt, one.output) == (other.attempt, other.output)) {
            if self.append(clips).is_err() {
                return self.remove(..);
            }
        }
    }

    fn append(&mut self, clips: &[(Clip, Vec<Piece>)]) -> io::Result<()> {
        let new = clips[0].0;
        let open = self.segment_at(new).filter(|(_, last)| last.end == new.number && last.bytes < SEGMENT_BYTES);
        let first = open.map_or(new, |(first, _)| first);
        let mut file = BufWriter::new(File::options().append(true).create(true).open(self.path(first))?);
        let segment = self.segments.entry(first).or_insert(Segment { end: 0, bytes: 0, next: (first.number, 0) });
        segment.end = new.number + clips.len() as u64;
        for (clip, pieces) in clips {
            let mut body = Vec::new();
            for (kind, bytes) in pieces.iter().map(Piece::parts) {
                body.put_u8(kind);
                body.put_u64_le(bytes.len() as u64);
                body.put_slice(bytes);
            }
            file.write_all([body.len() as u64, checksum(*clip, &body)].map(u64::to_le_bytes).as_flattened())?;
            file.write_all(&body)?;
            segment.bytes += body.len() as u64;
        }
        file.flush()
    }

    pub fn read(&mut self, clip: Clip) -> Option<Vec<Piece>> {
        let (first, _) = self.segment_at(clip)?;
        let (mut file, segment) = (File::open(self.path(first)).ok()?, self.segments.get_mut(&first)?);
        if segment.next.0 > clip.number {
            segment.next = (first.number, 0);
        }
        let (mut length, mut sum) = (0, 0);
        while segment.next.0 <= clip.number {
            let mut head = [0; FRAME_HEAD_BYTES];
            file.seek(SeekFrom::Start(segment.next.1)).and_then(|_| file.read_exact(&mut head)).ok()?;
            (length, sum) = ((&head[..]).get_u64_le(), (&head[8..]).get_u64_le());
            segment.next = (segment.next.0 + 1, length.checked_add(segment.next.1 + FRAME_HEAD_BYTES as u64)?);
        }
        // A damaged length must not cause a huge allocation.
        let mut body = Vec::new();
        file.take(length.min(offshoot_core::Limits::MEMORY_MIN / 4)).read_to_end(&mut body).ok()?;
        let is_sound = body.len() as u64 == length && checksum(clip, &body) == sum;
        let (mut body, mut pieces) = (is_sound.then(|| Bytes::from(body))?, Vec::new());
        while !body.is_empty() {
            let (kind, length) = (body.get_u8(), body.get_u64_le());
            pieces.push(Piece::from_parts(kind, body.split_to(length as usize))?);
        }
        Some(pieces)
    }

    /// Only whole files go.
    pub fn remove(&mut self, clips: impl RangeBounds<Clip> + Clone) {
        let is_within =
            |first: &Clip, segment: &mut Segment| clips.contains(&Clip { number: segment.end - 1, ..*first });
        let removed = Vec::from_iter(self.segments.extract_if(clips.clone(), is_within));
        removed.into_iter().for_each(|(first, _)| _ = fs::remove_file(self.path(first)));
    }

    /// The first clip of the last file that begins by this one, on its output.
    fn segment_at(&self, clip: Clip) -> Option<(Clip, &Segment)> {
        self.segments.range(Clip { number: 0, ..clip }..=clip).next_back().map(|(&first, segment)| (first, segment))
    }

    fn path(&self, Clip { attempt, output, number }: Clip) -> PathBuf {
        self.folder.join(format!("{attempt}-{output}-{number}"))
    }
}

/// It differs for each clip, so neither another's frame nor zeros can pass for this one.
fn checksum(clip: Clip, body: &[u8]) -> u64 {
    let place = [clip.attempt, clip.output as u64, clip.number].map(u64::to_le_bytes);
    crc_fast::crc64_nvme(place.as_flattened()) ^ crc_fast::crc64_nvme(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clip(number: u64) -> Clip {
        Clip { attempt: 7, output: 2, number }
    }

    fn pieces(number: u64) -> Vec<Piece> {
        let header = offshoot_graph::FileHeader::plain("name").to_piece();
        vec![header, Piece::Data(format!("clip {number}").into()), Piece::FileEnd]
    }

    fn recorded(folder: &tempfile::TempDir) -> ClipFiles {
        let mut files = ClipFiles::new(folder.path().into());
        for numbers in [0..2, 2..3] {
            files.append(&Vec::from_iter(numbers.map(|number| (clip(number), pieces(number))))).unwrap();
        }
        files
    }

    #[test]
    fn clips_come_back_as_often_as_they_are_asked_for_until_they_are_removed() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = recorded(&folder);
        for number in [0, 1, 0, 0, 1, 2] {
            assert_eq!(files.read(clip(number)), Some(pieces(number)));
        }
        assert_eq!(files.read(clip(3)), None);
        files.append(&[(clip(5), pieces(5))]).unwrap();
        files.remove(clip(0)..clip(2));
        assert_eq!([2, 4, 5].map(|number| files.read(clip(number))), [Some(pieces(2)), None, Some(pieces(5))]);
        files.remove(clip(0)..clip(6));
        assert_eq!((files.read(clip(0)), folder.path().read_dir().unwrap().count()), (None, 0));
    }

    #[test]
    fn no_damage_gives_other_pieces() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = recorded(&folder);
        let whole = fs::read(files.path(clip(0))).unwrap();
        for at in 0..whole.len() {
            let flipped = [&whole[..at], &[whole[at] ^ 0x41], &whole[at + 1..]].concat();
            for damaged in [flipped, whole[..at].to_vec(), vec![0; at]] {
                fs::write(files.path(clip(0)), damaged).unwrap();
                let read = [0, 1, 2].map(|number| files.read(clip(number)).map(|it| it == pieces(number)));
                assert!(read.contains(&None) && !read.contains(&Some(false)), "byte {at}");
            }
        }
    }
}
