//! Recognises a secret that a tool has wrapped or coloured, so that its parts may be too short to be known by themselves.

use super::forms::{Found, PART_BYTES_MIN};
use super::openings::Openings;

const ESCAPE: u8 = 0x1b;
const GAP_OPENERS: [u8; 3] = [b'\n', b'\r', ESCAPE];
const GAP_BYTES_MAX: usize = 128;
/// How much of the text before a place can matter to what is found there.
pub const LOOK_BACK_BYTES: usize = PART_BYTES_MIN + GAP_BYTES_MAX;

/// A word of a secret, from one of its first bytes on.
///
/// A line that ends in under [`PART_BYTES_MIN`] bytes of a word isn't held back, as too many do. So those bytes show, and
/// the rest of the word is known by coming after them.
pub struct Wrapped {
    word: Vec<u8>,
    start: usize,
}

impl Wrapped {
    pub fn all(word: &[u8]) -> impl Iterator<Item = Self> {
        (0..PART_BYTES_MIN).filter(|_| word.len() >= PART_BYTES_MIN).map(|start| Self { word: word.into(), start })
    }

    pub fn first_byte(&self) -> u8 {
        self.word[self.start]
    }

    pub fn add_to(&self, openings: &mut Openings) {
        let seconds = GAP_OPENERS.map(Some).into_iter().chain([self.word.get(self.start + 1).copied()]);
        seconds.for_each(|second| openings.add(self.first_byte(), second));
    }

    /// `text` starts with its first byte.
    pub fn find(&self, before: impl Fn() -> Vec<u8>, text: &[u8], found: &mut Found) {
        let (mut matched, mut at) = (self.start, 0);
        while let Some((wanted, seen)) = self.word.get(matched).zip(text.get(at)) {
            if wanted == seen {
                (matched, at) = (matched + 1, at + 1);
                continue;
            }
            let gap = Gap::at_start(&text[at..]);
            if gap.length == 0 || gap.ends_line && self.start == 0 && matched < PART_BYTES_MIN {
                return;
            }
            // A line end may take the place of a space.
            (matched, at) = (matched + usize::from(gap.ends_line && *wanted == b' '), at + gap.length);
        }
        match matched == self.word.len() {
            _ if self.start > 0 && !self.follows(&before()) => {}
            true => found.length = found.length.max(at),
            false => found.may_be_fragment = true,
        }
    }

    fn follows(&self, before: &[u8]) -> bool {
        let lead = self.word[..self.start].trim_ascii_end();
        let mut rests = (0..before.len()).filter_map(|at| before[at..].strip_prefix(lead));
        rests.any(|rest| Gap::at_start(rest) == Gap { length: rest.len(), ends_line: true })
    }
}

/// Colour codes, line ends, and the indentation after those. The text may end inside it.
#[derive(Default, PartialEq)]
struct Gap {
    length: usize,
    ends_line: bool,
}

impl Gap {
    fn at_start(text: &[u8]) -> Self {
        let (text, mut gap) = (&text[..text.len().min(GAP_BYTES_MAX + 1)], Self::default());
        loop {
            gap.length += match &text[gap.length..] {
                [b'\n' | b'\r', ..] => {
                    gap.ends_line = true;
                    1
                }
                [b' ' | b'\t', ..] if gap.ends_line => 1,
                [ESCAPE] => 1,
                [ESCAPE, b'[', code @ ..] => {
                    let numbers = code.iter().take_while(|byte| matches!(byte, b'0'..=b'?')).count();
                    2 + code.len().min(numbers + 1)
                }
                _ => return if gap.length > GAP_BYTES_MAX { Self::default() } else { gap },
            };
        }
    }
}
