//! Large pieces whose spans are known, so that the core needn't go over their bytes. It runs under one lock, and
//! whichever thread has just made or received a piece has it in its cache.

use super::{Pos, Span};
use bytes::Bytes;
use offshoot_graph::{CommandEvent, Piece};

/// Below this, going over the bytes again is faster than working their digest out.
pub(crate) const SPAN_BYTES_MIN: u64 = 64 << 10;

/// It holds the pieces themselves, so their bytes can't change, and an equal address means equal bytes.
#[derive(Debug, Default)]
pub struct Digests(Vec<(Bytes, Span)>);

fn large(piece: &Piece) -> Option<&Bytes> {
    if let Piece::Data(data) = piece { Some(data).filter(|data| data.len() as u64 >= SPAN_BYTES_MIN) } else { None }
}

impl Digests {
    pub fn of_output(event: &CommandEvent) -> Self {
        let mut digests = Self::default();
        if let CommandEvent::Output { pieces, .. } = event {
            digests.learn(pieces);
        }
        digests
    }

    pub fn of_data(data: &Bytes) -> Self {
        Self(vec![(data.clone(), Span::of(data))])
    }

    /// Carries a checksum on over all of a piece's bytes, and learns the piece on the way.
    pub fn add_to_checksum(&mut self, checksum: u64, piece: &Piece) -> u64 {
        let Some(data) = large(piece) else { return super::position::crc(checksum, piece.parts().1) };
        let span = Span::of(data);
        self.0.push((data.clone(), span));
        span.end_from(Pos::at(0, checksum)).digest
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find(&self, data: &Bytes) -> Option<usize> {
        self.0.iter().position(|(known, _)| known.as_ptr_range() == data.as_ptr_range())
    }

    /// Notes a piece that lies between two positions of a stream.
    pub(crate) fn note(&mut self, piece: &Piece, from: Pos, to: Pos) {
        self.0.extend(large(piece).map(|data| (data.clone(), Span::between(from, to))));
    }

    /// Goes over the large pieces that it doesn't know.
    pub(crate) fn learn(&mut self, pieces: &[Piece]) {
        for data in pieces.iter().filter_map(large) {
            if self.find(data).is_none() {
                self.0.push((data.clone(), Span::of(data)));
            }
        }
    }

    fn take(&mut self, data: &Bytes) -> Option<Span> {
        self.find(data).map(|at| self.0.swap_remove(at).1)
    }

    pub(crate) fn span_of(&mut self, data: &Bytes) -> Span {
        self.take(data).unwrap_or_else(|| Span::of(data))
    }

    /// As [`Pos::after`].
    pub(crate) fn after(&mut self, start: Pos, piece: &Piece) -> Pos {
        let known = large(piece).and_then(|data| self.take(data));
        known.map_or_else(|| start.after(piece), |span| span.end_from(start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_ends_in_the_same_place_whether_or_not_it_is_known() {
        let data: Bytes = (0..SPAN_BYTES_MIN * 3).map(|at| (at % 251) as u8).collect();
        let half = data.len() / 2;
        let [first, second, whole] = [data.slice(..half), data.slice(half..), data.clone()].map(Piece::Data);
        let mut digests = Digests::default();
        digests.learn(std::slice::from_ref(&first));
        digests.note(&second, Pos::START.after(&first), Pos::START.after(&whole));
        assert_eq!(digests.0.len(), 2);
        let start = Pos::START.after(&Piece::FileEnd);
        for piece in [&whole, &second, &first, &first] {
            assert_eq!(digests.after(start, piece), start.after(piece));
        }
        assert!(digests.is_empty());
    }
}
