//! The pairs of bytes with which a secret may start. Most text has none, and needs no closer look.

/// This many pairs are tried with one branch.
const BLOCK_PAIRS: usize = 16;

/// A pair counts if its bytes have a bit in common here, so a few count that weren't added.
pub struct Openings {
    firsts: [u8; 256],
    seconds: [u8; 256],
}

impl Openings {
    pub const NONE: Self = Self { firsts: [0; 256], seconds: [0; 256] };

    /// With no `second`, any may follow.
    pub fn add(&mut self, first: u8, second: Option<u8>) {
        let bit = 1 << if second.is_some() { first % 7 } else { 7 };
        self.firsts[usize::from(first)] |= bit;
        for second in second.map_or(0..=u8::MAX, |only| only..=only) {
            self.seconds[usize::from(second)] |= bit;
        }
    }

    /// How many bytes come before the first such pair. The last byte may always start one.
    pub fn plain_length(&self, text: &[u8]) -> usize {
        let common = |&[first, second]: &[u8; 2]| self.firsts[usize::from(first)] & self.seconds[usize::from(second)];
        let mut at = 0;
        while let Some(block) = text[at..].first_chunk::<{ BLOCK_PAIRS + 1 }>()
            && block.array_windows().fold(0, |bits, pair| bits | common(pair)) == 0
        {
            at += BLOCK_PAIRS;
        }
        at + text[at..].array_windows().take_while(|pair| common(pair) == 0).count()
    }
}
