//! Keeps a run's log within its limit, without letting one command hide the others or how any of them ended.
//!
//! Three quarters of the limit hold everything. After that an attempt's start is saved as it comes, up to thirteen
//! sixteenths, and its end is held here. A failed attempt's end is saved when it fails, and the ends that came last
//! when the run ends. Two things are saved even past the limit: a short end of each attempt that failed, and a note
//! in each log that lacks something.

use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

const START_BYTES_MAX: usize = 64 << 10;
const END_BYTES_MAX: usize = 32 << 10;
/// What a failed attempt keeps, however many have failed or are running.
const END_BYTES_MIN: usize = 2 << 10;
/// Attempts whose whole ends are held, of those that run and of those that have ended. It bounds the memory.
const ATTEMPTS_MAX: usize = 128;
/// What a record's header and a clock, or the prefix of a line in the echo, take besides the name.
const FRAME_BYTES: usize = 32;

/// The sixteenths of the limit up to which each kind of text is saved. The last is left for notes and short ends.
const SHARE_OF_ALL: u64 = 12;
const SHARE_OF_STARTS: u64 = 13;
const SHARE_OF_ENDS: u64 = 15;

/// Whether this is the name of the command, or of one of its steps.
pub fn is_log_of(name: &str, command: &str) -> bool {
    name == command || name.rsplit_once('/').is_some_and(|(above, _)| above == command)
}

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
    takes_all: bool,
    /// By attempt and name.
    running: BTreeMap<(u32, String), Late>,
    /// Those that didn't fail, in the order in which they ended.
    ended: VecDeque<Late>,
}

impl Limit {
    /// A resumed run has at least half of the limit, since its own failures must be seen too.
    pub fn new(bytes_max: u64, logged_bytes: u64) -> Self {
        let (running, ended) = Default::default();
        Self { bytes_max, used: logged_bytes.min(bytes_max / 2), takes_all: true, running, ended }
    }

    /// Adds what is to be saved now to `kept`.
    pub fn admit(&mut self, part: &Part, kept: &mut Vec<Part>) {
        self.takes_all &= self.fits(part, SHARE_OF_ALL);
        if self.takes_all {
            return self.keep(part.clone(), kept);
        }
        let key = (part.attempt, part.name.clone());
        let new = || Late { name: part.name.clone(), attempt: part.attempt, is_mid_line: true, ..Late::default() };
        let mut late = self.running.remove(&key).unwrap_or_else(new);
        let is_start = late.later_bytes == 0 && late.start_bytes + part.text.len() <= START_BYTES_MAX;
        if is_start && self.fits(part, SHARE_OF_STARTS) {
            self.keep(part.clone(), kept);
            late.start_bytes += part.text.len();
            late.is_mid_line = !part.text.ends_with(b"\n");
        } else {
            if late.later_bytes == 0 {
                // The root may die with the end still held.
                self.keep(late.part(late.note("the log is near --log-limit")), kept);
                late.is_mid_line = false;
            }
            let shared_bytes = ATTEMPTS_MAX * END_BYTES_MAX / (self.running.len() + 1);
            let end_bytes_max = shared_bytes.clamp(END_BYTES_MIN, END_BYTES_MAX);
            late.later_bytes += part.text.len() as u64;
            late.end.extend_from_slice(&part.text[part.text.len().saturating_sub(end_bytes_max)..]);
            late.end.drain(..late.end.len().saturating_sub(end_bytes_max));
        }
        self.running.insert(key, late);
    }

    /// An attempt at a command has ended, with all of its steps.
    pub fn end(&mut self, command: &str, attempt: u32, has_failed: bool, kept: &mut Vec<Part>) {
        let names = (attempt, command.to_owned())..(attempt, format!("{command}/{}", char::MAX));
        let logs = Vec::from_iter(self.running.extract_if(names, |(_, name), _| is_log_of(name, command)));
        for (_, late) in logs.into_iter().filter(|(_, late)| late.later_bytes > 0) {
            if has_failed {
                self.keep_end(&late, SHARE_OF_ENDS, END_BYTES_MIN, kept);
                continue;
            }
            self.ended.push_back(late);
            if self.ended.len() > ATTEMPTS_MAX
                && let Some(oldest) = self.ended.pop_front()
            {
                self.keep_end(&oldest, SHARE_OF_STARTS, 0, kept);
            }
        }
    }

    /// Gives what is to be saved when the run has ended.
    pub fn finish(&mut self) -> Vec<Part> {
        let mut kept = Vec::new();
        let held = std::mem::take(&mut self.ended).into_iter().chain(std::mem::take(&mut self.running).into_values());
        held.rev().filter(|late| late.later_bytes > 0).for_each(|it| self.keep_end(&it, SHARE_OF_ENDS, 0, &mut kept));
        kept.reverse();
        kept
    }

    /// Keeps as much of an attempt's end as fits, and at least `length_min`.
    fn keep_end(&mut self, late: &Late, share: u64, length_min: usize, kept: &mut Vec<Part>) {
        let lengths = std::iter::successors(Some(late.end.len()), |length| Some(length / 2));
        let mut endings = lengths.take_while(|&length| length > length_min).map(|length| late.ending(length));
        let ending = endings.find(|ending| self.fits(ending, share));
        // A short end takes less room than the note that would replace it.
        let least = || {
            std::cmp::min_by_key(late.ending(late.end.len()), late.ending(length_min.min(late.end.len())), Part::cost)
        };
        self.keep(ending.unwrap_or_else(least), kept);
    }

    fn fits(&self, part: &Part, share: u64) -> bool {
        self.used + part.cost() <= self.bytes_max / 16 * share
    }

    fn keep(&mut self, part: Part, kept: &mut Vec<Part>) {
        self.used += part.cost();
        kept.push(part);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 4 << 20;

    fn part(name: &str, text: impl Into<Bytes>) -> Part {
        Part { name: name.into(), attempt: 1, text: text.into() }
    }

    fn by_name(kept: &[Part]) -> BTreeMap<&str, String> {
        let mut logs = BTreeMap::<_, String>::new();
        kept.iter().for_each(|part| *logs.entry(&*part.name).or_default() += str::from_utf8(&part.text).unwrap());
        logs
    }

    #[test]
    fn the_limit_holds_and_each_log_keeps_or_counts_every_byte() {
        for seed in 0..40 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut limit, mut kept, mut printed) = (Limit::new(LIMIT, 0), Vec::new(), BTreeMap::new());
            let (commands, length_max) = (1 << random.u32(..10), 1 << random.u32(10..18));
            for _ in 0..600 {
                let (name, length) = (format!("step[{}]", random.u32(..commands)), random.usize(1..length_max));
                limit.admit(&part(&name, vec![b'#'; length]), &mut kept);
                if random.u8(..4) == 0 {
                    limit.end(&name, 1, random.u8(..8) == 0, &mut kept);
                }
                *printed.entry(name).or_insert(0) += length;
            }
            kept.extend(limit.finish());
            assert!(kept.iter().map(Part::cost).sum::<u64>() <= LIMIT, "{seed}");
            let logs = by_name(&kept);
            for (name, printed) in printed {
                let text = &logs[&*name];
                let counts = text.split("[offshoot: ").filter_map(|note| note.split_once(' ')?.0.parse::<usize>().ok());
                assert_eq!(text.matches('#').count() + counts.sum::<usize>(), printed, "{seed} {name}");
            }
        }
    }

    #[test]
    fn a_small_limit_holds_and_leaves_room_for_a_last_short_log() {
        const SMALL_LIMIT: u64 = 1 << 20;
        for seed in 0..40 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut limit, mut kept) = (Limit::new(SMALL_LIMIT, 0), Vec::new());
            let (commands, length_max) = (1 << random.u32(..10), 1 << random.u32(8..17));
            for _ in 0..600 {
                let text = vec![b'#'; random.usize(..length_max)];
                limit.admit(&part(&format!("step[{}]", random.u32(..commands)), text), &mut kept);
            }
            limit.admit(&part("last", "the cause"), &mut kept);
            kept.extend(limit.finish());
            let cost: u64 = kept.iter().filter(|part| !part.text.is_empty()).map(Part::cost).sum();
            assert!(cost <= SMALL_LIMIT, "{seed}: {cost}");
            assert!(by_name(&kept)["last"].ends_with("the cause"), "{seed}");
        }
    }

    #[test]
    fn every_failure_keeps_its_end_however_many_run_and_fail() {
        let (mut limit, mut kept) = (Limit::new(LIMIT, 0), Vec::new());
        let commands = Vec::from_iter((0..3000).map(|shard| format!("tests[{shard}]/steps")));
        for command in &commands {
            limit.admit(&part(&format!("{command}/run"), "#".repeat(50_000) + "the cause"), &mut kept);
        }
        commands.iter().for_each(|command| limit.end(command, 1, true, &mut kept));
        let logs = by_name(&kept);
        assert!(logs.len() == commands.len() && logs.values().all(|log| log.ends_with("the cause")));
        assert!(kept.iter().map(Part::cost).sum::<u64>() <= LIMIT + 3000 * (END_BYTES_MIN as u64 + 500));
    }
}
