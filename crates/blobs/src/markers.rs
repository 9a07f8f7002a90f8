//! The two files that stand for a snapshot at the start of a stream. No real file can have their paths.
//!
//! The first names it, so that engines can begin while the root is still reading. The second has its [`Seal`] as its body, so
//! the stream's digests, and the cache's keys, depend on just what they would with the files themselves.

use crate::{Hash, encode};
use offshoot_graph::{FileHeader, Piece};
use serde::{Deserialize, Serialize};

const OPENING: &str = "\0snapshot";
const CLOSING: &str = "\0seal";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    pub(crate) digest: Hash,
    /// Whether a cached command must get the files with no ties among their times. See [`offshoot_graph::Burst`].
    pub is_burst: bool,
}

pub fn opening(snapshot: u64) -> [Piece; 2] {
    let mut header = FileHeader::plain(OPENING);
    header.notes.origin = snapshot;
    [header.to_piece(), Piece::FileEnd]
}

pub fn closing(seal: Seal) -> [Piece; 3] {
    [FileHeader::plain(CLOSING).to_piece(), Piece::Data(encode(&seal).into()), Piece::FileEnd]
}

/// The snapshot that a stream with this first piece stands for.
pub fn opened_by(piece: &Piece) -> Option<u64> {
    let Piece::FileStart(header) = piece else { return None };
    Some(FileHeader::decode(header)).filter(|header| header.path == OPENING).map(|header| header.notes.origin)
}

/// Takes both markers from the start of such a stream, once they are all there.
pub fn take_seal(pieces: &mut Vec<Piece>) -> Option<Seal> {
    let (last, _) = pieces.iter().enumerate().filter(|(_, piece)| matches!(piece, Piece::FileEnd)).nth(1)?;
    let data = pieces.drain(..=last).filter_map(|piece| if let Piece::Data(data) = piece { Some(data) } else { None });
    postcard::from_bytes(&Vec::from_iter(data.flatten())).ok()
}
