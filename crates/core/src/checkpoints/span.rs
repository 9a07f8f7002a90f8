//! What a run of bytes does to a position, whatever comes before it. So positions can be followed without the bytes.

use super::Pos;
use super::position::crc;
use serde::{Deserialize, Serialize};

/// CRC-64/NVME's polynomial, with the lowest power in the highest bit, as the CRC's state has it.
const POLYNOMIAL: u64 = 0x9A6C_9329_AC4B_C9B5;

/// `x` to the power of the bits in 1, 2, 4 and so on bytes.
const POWERS: [u64; 64] = {
    let (mut powers, mut at) = ([1 << (63 - 8); 64], 1);
    while at < powers.len() {
        powers[at] = multiply(powers[at - 1], powers[at - 1]);
        at += 1;
    }
    powers
};

const fn multiply(mut a: u64, mut b: u64) -> u64 {
    let mut product = 0;
    while a != 0 {
        product ^= b & (a >> 63).wrapping_neg();
        (a, b) = (a << 1, (b >> 1) ^ (POLYNOMIAL & (b & 1).wrapping_neg()));
    }
    product
}

/// The CRC's state after this many zeros.
fn shift(state: u64, length: u64) -> u64 {
    let bits = (0..u64::BITS - length.leading_zeros()).filter(|bit| length >> bit & 1 == 1);
    bits.fold(state, |state, bit| multiply(POWERS[bit as usize], state))
}

/// For a [`offshoot_graph::CachedChunk`].
pub fn checksum(bytes: &[u8]) -> u64 {
    Span::of(bytes).digest
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub length: u64,
    /// The state that the bytes take the CRC to from 0.
    digest: u64,
}

impl Span {
    pub fn of(bytes: &[u8]) -> Self {
        Self { length: bytes.len() as u64, digest: crc(0, bytes) }
    }

    pub fn of_cached(chunk: &offshoot_graph::CachedChunk) -> Self {
        Self { length: chunk.len, digest: chunk.checksum }
    }

    pub fn between(from: Pos, to: Pos) -> Self {
        let length = to.offset - from.offset;
        Self { length, digest: to.digest ^ shift(from.digest, length) }
    }

    pub fn end_from(self, start: Pos) -> Pos {
        let digest = shift(start.digest, self.length) ^ self.digest;
        Pos::at(start.offset + self.length, digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::{FileHeader, Piece};

    #[test]
    fn a_span_moves_any_position_as_its_pieces_do() {
        let body = |n: usize| Piece::Data((0..1 + n * n * 937).map(|at| (at * 31 + n) as u8).collect());
        let file = |n| [FileHeader::plain("x".repeat(n + 1)).to_piece(), body(n), body(n + 1), Piece::FileEnd];
        let pieces: Vec<Piece> = (0..9).flat_map(file).collect();
        let end_of = |pieces: &[Piece]| pieces.iter().fold(Pos::START, Pos::after);
        for cut in 0..pieces.len() {
            let (before, rest) = (end_of(&pieces[..cut]), Span::between(Pos::START, end_of(&pieces[cut..])));
            assert_eq!(rest.end_from(before), end_of(&pieces), "at {cut}");
            if let Piece::Data(data) = &pieces[cut] {
                assert_eq!(Span::of(data), Span::between(before, end_of(&pieces[..=cut])));
            }
        }
    }
}
