//! Keeps a run's log within its limit, without letting one command hide the others or how any of them ended.
//!
//! Three quarters of the limit hold everything. After that an attempt's start is saved as it comes, up to seven
//! eighths. Its end is held here until the run ends, and the last eighth is for the ends that came last.

use bytes::Bytes;
use std::collections::VecDeque;

const START_BYTES_MAX: usize = 64 << 10;
const END_BYTES_MAX: usize = 32 << 10;
/// Attempts whose ends are held, which bounds the memory.
const ATTEMPTS_MAX: usize = 128;
/// What a record's header and a clock, or the prefix of a line in the echo, take besides the name.
const FRAME_BYTES: usize = 32;
/// Kept free for the last word, on what has no place of its own.
const SUMMARY_BYTES: u64 = 1 << 10;

#[derive(Clone)]
pub struct Part {
    pub name: String,
    pub attempt: u32,
    pub text: Bytes,
}

impl Part {
    /// No less than it takes in the log, or in the echo.
    fn cost(&self) -> u64 {
        let lines = memchr::memchr_iter(b'\n', &self.text).count() + 1;
        (self.text.len() + lines * (self.name.len() + FRAME_BYTES)) as u64
    }
}

/// An attempt that has printed since the log stopped taking everything.
#[derive(Default)]
struct Late {
    name: String,
    attempt: u32,
    start_bytes: usize,
    /// All that has come after the start, of which `end` is the last.
    later_bytes: u64,
    end: Vec<u8>,
    is_mid_line: bool,
}

impl Late {
    fn part(&self, text: impl Into<Bytes>) -> Part {
        Part { name: self.name.clone(), attempt: self.attempt, text: text.into() }
    }

    fn note(&self, words: &str) -> String {
        format!("{}[offshoot: {words}]\n", if self.is_mid_line { "\n" } else { "" })
    }

    /// Its last `length` bytes, after a note on what is missing before them.
    fn ending(&self, length: usize) -> Part {
        let end = &self.end[self.end.len() - length..];
        let note = match self.later_bytes - length as u64 {
            0 => String::new(),
            missing => self.note(&format!("{missing} bytes are left out here, to keep to --log-limit")),
        };
        self.part([note.as_bytes(), end].concat())
    }
}

pub struct Limit {
    bytes_max: u64,
    used: u64,
    /// The one that printed last comes last.
    late: VecDeque<Late>,
    /// What was left out with no note of its own.
    unnoted_bytes: u64,
}

impl Limit {
    /// A resumed run has at least half of the limit, since its own failures must be seen too.
    pub fn new(bytes_max: u64, logged_bytes: u64) -> Self {
        Self { bytes_max, used: logged_bytes.min(bytes_max / 2), late: VecDeque::new(), unnoted_bytes: 0 }
    }

    /// Adds what is to be saved now to `kept`.
    pub fn admit(&mut self, part: &Part, kept: &mut Vec<Part>) {
        // An empty part only records that there was an attempt.
        if part.text.is_empty() {
            return kept.push(part.clone());
        }
        if self.late.is_empty() && self.keep(part.clone(), 6, kept) {
            return;
        }
        let known = self.late.iter().rposition(|late| late.attempt == part.attempt && late.name == part.name);
        let new = || Late { name: part.name.clone(), attempt: part.attempt, is_mid_line: true, ..Late::default() };
        let mut late = known.and_then(|index| self.late.remove(index)).unwrap_or_else(new);
        let is_start = late.later_bytes == 0 && late.start_bytes + part.text.len() <= START_BYTES_MAX;
        if is_start && self.keep(part.clone(), 7, kept) {
            late.start_bytes += part.text.len();
            late.is_mid_line = !part.text.ends_with(b"\n");
        } else {
            let note = late.part(late.note("the log is near --log-limit. The end of this follows when the run ends"));
            if late.later_bytes == 0 && self.keep(note, 7, kept) {
                late.is_mid_line = false;
            }
            late.later_bytes += part.text.len() as u64;
            late.end.extend_from_slice(&part.text[part.text.len().saturating_sub(END_BYTES_MAX)..]);
            late.end.drain(..late.end.len().saturating_sub(END_BYTES_MAX));
        }
        self.late.push_back(late);
        if self.late.len() > ATTEMPTS_MAX
            && let Some(quietest) = self.late.pop_front()
        {
            self.keep_end(&quietest, 7, kept);
        }
    }

    /// Gives what is to be saved when the run has ended.
    pub fn finish(&mut self) -> Vec<Part> {
        let mut kept = Vec::new();
        std::mem::take(&mut self.late).iter().rev().for_each(|late| self.keep_end(late, 8, &mut kept));
        kept.reverse();
        if self.unnoted_bytes > 0 {
            let text = format!("[offshoot: {} more bytes are left out, to keep to --log-limit]\n", self.unnoted_bytes);
            kept.push(Part { name: "offshoot".into(), attempt: 1, text: text.into() });
        }
        kept
    }

    /// Keeps as much of an attempt's end as fits.
    fn keep_end(&mut self, late: &Late, eighths: u64, kept: &mut Vec<Part>) {
        let mut lengths = std::iter::successors(Some(late.end.len()), |&length| (length > 0).then_some(length / 2));
        if late.later_bytes > 0 && !lengths.any(|length| self.keep(late.ending(length), eighths, kept)) {
            self.unnoted_bytes += late.later_bytes;
        }
    }

    /// Keeps a part if the log then stays within so many eighths of the limit.
    fn keep(&mut self, part: Part, eighths: u64, kept: &mut Vec<Part>) -> bool {
        let used = self.used + part.cost();
        let fits = used + SUMMARY_BYTES <= self.bytes_max / 8 * eighths;
        if fits {
            self.used = used;
            kept.push(part);
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_holds_and_every_byte_is_kept_or_counted() {
        const LIMIT: u64 = 1 << 20;
        for seed in 0..40 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut limit, mut kept, mut printed) = (Limit::new(LIMIT, 0), Vec::new(), 0);
            let (commands, length_max) = (1 << random.u32(..10), 1 << random.u32(8..17));
            for _ in 0..600 {
                let text = vec![b'#'; random.usize(..length_max)];
                printed += text.len();
                let name = format!("step[{}]", random.u32(..commands));
                limit.admit(&Part { name, attempt: 1, text: text.into() }, &mut kept);
            }
            limit.admit(&Part { name: "last".into(), attempt: 1, text: "the cause".into() }, &mut kept);
            kept.extend(limit.finish());
            assert!(kept.iter().filter(|part| !part.text.is_empty()).map(Part::cost).sum::<u64>() <= LIMIT, "{seed}");
            let text: String = kept.iter().map(|part| str::from_utf8(&part.text).unwrap()).collect();
            let counts = text.split("[offshoot: ").filter_map(|note| note.split_once(' ')?.0.parse::<usize>().ok());
            assert_eq!(text.matches('#').count() + counts.sum::<usize>(), printed, "{seed}");
            assert!(text.contains("the cause"), "{seed}");
        }
    }
}
