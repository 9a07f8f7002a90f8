//! Recognises a secret that a tool has wrapped or coloured, so that its parts may be too short to be known by themselves.

use super::forms::{Found, PART_BYTES_MIN};
use super::fragments::FRAGMENT_BYTES;
use super::openings::Openings;
use std::collections::BTreeSet;

const ESCAPE: u8 = 0x1b;
const SHIFT_IN: u8 = 0x0f;
/// Only these may follow a single byte, since a margin there would call for a closer look at most of any text.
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
        // A margin may look like the word's next bytes, so there can be several readings. The shortest counts.
        let (mut readings, mut next, mut own) = (BTreeSet::new(), Some((1, self.start + 1)), Found::default());
        while let Some((at, matched)) = next.take().or_else(|| readings.pop_first()) {
            if matched >= FRAGMENT_BYTES {
                own.sure_length = at;
            }
            match (self.word.get(matched), text.get(at)) {
                (None, _) => {
                    own = Found { length: at, ..Found::default() };
                    break;
                }
                (_, None) => own.may_be_fragment = true,
                (Some(wanted), Some(seen))
                    if seen.is_ascii_alphanumeric() || at == 1 && !GAP_OPENERS.contains(seen) =>
                {
                    next = (wanted == seen).then_some((at + 1, matched + 1));
                    if !readings.is_empty() {
                        readings.extend(next.take());
                    }
                }
                (Some(wanted), Some(seen)) => {
                    readings.extend((wanted == seen).then_some((at + 1, matched + 1)));
                    let may_end_line = self.start > 0 || matched >= PART_BYTES_MIN;
                    // Every dash of a ruled line would otherwise have countless readings.
                    let may_have_marks = self.word[self.start..matched].iter().any(u8::is_ascii_alphanumeric);
                    let fits = |gap: &Gap| (may_end_line || gap.is_only_codes()) && (may_have_marks || !gap.has_marks);
                    for gap in Gap::all_at_start(&text[at..]).take_while(fits) {
                        let end = at + gap.length;
                        own.may_wrap |= end == text.len();
                        // A line end may take the place of a space.
                        let matches = matched..=matched + usize::from(gap.ends_line && *wanted == b' ');
                        let goes_on = |&matched: &usize| {
                            gap.is_whole() && self.word.get(matched).is_none_or(|it| Some(it) == text.get(end))
                        };
                        readings.extend(matches.filter(goes_on).map(|matched| (end, matched)));
                    }
                }
            }
        }
        if (own.length > 0 || own.is_unsettled()) && (self.start == 0 || self.follows(&before())) {
            found.length = found.length.max(own.length);
            found.may_be_fragment |= own.may_be_fragment;
            found.may_wrap |= own.may_wrap;
            found.sure_length = found.sure_length.max(own.sure_length);
        }
    }

    fn follows(&self, before: &[u8]) -> bool {
        let lead = self.word[..self.start].trim_ascii_end();
        let mut rests = (0..before.len()).filter_map(|at| before[at..].strip_prefix(lead));
        rests.any(|rest| Gap::all_at_start(rest).any(|gap| gap.ends_line && gap.length == rest.len()))
    }
}

/// A terminal's codes, or line ends with those and with margins around them. A margin has no ASCII letter or digit.
#[derive(Clone, Copy, Default)]
struct Gap {
    length: usize,
    ends_line: bool,
    has_margin: bool,
    /// Its margin isn't blank.
    has_marks: bool,
}

impl Gap {
    /// Each that the text starts with, or may if it goes on. The shortest comes first.
    fn all_at_start(text: &[u8]) -> impl Iterator<Item = Self> {
        let text = &text[..text.len().min(GAP_BYTES_MAX + 1)];
        let all = std::iter::successors(Some(Self::default()), |gap| gap.extended_by(&text[gap.length..]));
        all.skip(1).take_while(|gap| gap.length <= GAP_BYTES_MAX)
    }

    fn extended_by(mut self, text: &[u8]) -> Option<Self> {
        let code_length = |start: usize, middle: std::ops::RangeInclusive<u8>| {
            text.len().min(start + text[start..].iter().take_while(|byte| middle.contains(byte)).count() + 1)
        };
        self.length += match text {
            [ESCAPE, b'[', ..] => code_length(2, b'0'..=b'?'),
            [ESCAPE, ..] => code_length(1, b' '..=b'/'),
            // Some terminals' code for plain text ends in this.
            [SHIFT_IN, ..] => 1,
            [b'\n' | b'\r', ..] => {
                self.ends_line = true;
                1
            }
            [byte, ..] if !byte.is_ascii_alphanumeric() => {
                self.has_margin = true;
                self.has_marks |= !byte.is_ascii_whitespace();
                1
            }
            _ => return None,
        };
        Some(self)
    }

    fn is_only_codes(&self) -> bool {
        !self.ends_line && !self.has_margin
    }

    fn is_whole(&self) -> bool {
        self.ends_line || !self.has_margin
    }
}
