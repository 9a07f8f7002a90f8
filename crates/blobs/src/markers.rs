//! The two files that stand for a snapshot at the start of a stream. No real file can have their paths.
//!
//! The first names it, so that engines can begin while the root is still reading. The second has its [`Seal`] as its body, so
//! the stream's digests, and the cache's keys, depend on just what they would with the files themselves.

use crate::Hash;
use offshoot_graph::{FileHeader, Piece};

const OPENING: &str = "\0snapshot";
const CLOSING: &str = "\0seal";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seal(pub(crate) Hash);

pub fn opening(snapshot: u64) -> [Piece; 2] {
    let mut header = FileHeader::plain(OPENING);
    header.notes.origin = snapshot;
    [header.to_piece(), Piece::FileEnd]
}

pub fn closing(seal: Seal) -> [Piece; 3] {
    // Stored journals have digests of a body with this last byte.
    let body = [&seal.0[..], &[0]].concat();
    [FileHeader::plain(CLOSING).to_piece(), Piece::Data(body.into()), Piece::FileEnd]
}

/// The snapshot that a stream with this first piece stands for.
pub fn opened_by(piece: &Piece) -> Option<u64> {
    let Piece::FileStart(header) = piece else { return None };
    Some(FileHeader::decode(header)).filter(|header| header.path == OPENING).map(|header| header.notes.origin)
}

/// Takes both markers from the start of such a stream, if they are all there.
pub fn take_both(pieces: &mut Vec<Piece>) -> bool {
    let last = pieces.iter().enumerate().filter(|(_, piece)| matches!(piece, Piece::FileEnd)).nth(1);
    last.map(|(at, _)| at).map(|at| pieces.drain(..=at)).is_some()
}
