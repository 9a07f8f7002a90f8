//! The start and end of a `stdout` that isn't logged. If the command fails, its readers drop what they got, and this
//! may be the only word of why.

use super::Attempt;
use super::output::LOG_BYTES_MAX;
use super::spill::Spill;
use crate::mask::Mask;
use crate::resources::Resources;
use bytes::{Buf, Bytes};
use std::collections::VecDeque;
use std::time::Instant;

/// Every running command may hold this much on the scratch disk, and this much in memory.
const START_BYTES_MAX: usize = 256 << 10;
/// It may hold this much on the disk while its engine's [`Allowance`] lasts.
const LONG_START_BYTES_MAX: usize = 4 << 20;
const END_BYTES_MAX: usize = 16 << 10;

/// What an engine writes of long starts. It is enough for tests' logs, and keeps commands that print data from paying.
#[derive(Default)]
pub struct Allowance {
    /// How much of it was spent, and as of when.
    spent: std::sync::Mutex<Option<(usize, Instant)>>,
}

impl Allowance {
    const BYTES_MAX: usize = 16 << 20;
    const BYTES_A_MICROSECOND: usize = 4;

    /// Gives how much of it there is.
    fn take(&self, wanted: usize) -> usize {
        let (mut spent, now) = (self.spent.lock().expect("nothing panics with it"), Instant::now());
        let regained = |since: Instant| ((now - since).as_micros() as usize).saturating_mul(Self::BYTES_A_MICROSECOND);
        let before = spent.map_or(0, |(bytes, since)| bytes.saturating_sub(regained(since)));
        let taken = wanted.min(Self::BYTES_MAX - before);
        *spent = Some((before + taken, now));
        taken
    }
}

#[derive(Default)]
pub struct Tail {
    /// What came before `end`, for as long as it was text and there was room.
    start: Spill,
    has_gap: bool,
    end: VecDeque<u8>,
    /// After a gap, only the mask sees this much of `end`. So it knows a secret's base64 that began some lines earlier.
    lead_bytes: usize,
    keeps_nothing: bool,
}

impl Tail {
    pub fn new(secrets: &[Bytes]) -> Self {
        Self { lead_bytes: 2 * secrets.iter().map(Bytes::len).max().unwrap_or(0), ..Self::default() }
    }

    /// For an output that is never logged.
    pub fn of_nothing() -> Self {
        Self { keeps_nothing: true, ..Self::default() }
    }

    pub async fn add(&mut self, resources: &Resources, data: &Bytes) {
        if self.keeps_nothing {
            return;
        }
        let excess = (self.end.len() + data.len()).saturating_sub(self.lead_bytes + END_BYTES_MAX);
        // Nothing is logged until a zero byte has left the end, so what is before one needn't stay in it.
        let staying = excess.saturating_sub(self.end.len());
        let excess = memchr::memrchr(0, &data[staying..]).map_or(excess, |at| self.end.len() + staying + at);
        let older = self.end.copy_to_bytes(excess.min(self.end.len()));
        let newer = data.slice(..excess - older.len());
        self.end.extend(&data[newer.len()..]);
        for piece in [older, newer] {
            let fitting = |bytes_max: usize| piece.len().min(bytes_max.saturating_sub(self.start.len()));
            let room = match (fitting(START_BYTES_MAX), fitting(LONG_START_BYTES_MAX)) {
                _ if self.has_gap => 0,
                (sure, most) if sure == most => sure,
                (sure, most) => sure + resources.long_starts.take(most - sure),
            };
            let kept = piece.slice(..room);
            if kept.contains(&0) || self.start.append(resources, kept.clone()).await.is_err() {
                (self.start, self.has_gap) = (Spill::default(), true);
            }
            self.has_gap |= kept.len() < piece.len();
        }
    }

    /// It logs nothing that isn't text.
    pub async fn log(self, attempt: &Attempt) {
        let log = async |text: Bytes| {
            for piece in text.chunks(LOG_BYTES_MAX) {
                attempt.turn_to_log().await;
                attempt.log(text.slice_ref(piece));
            }
        };
        let (mut end, mut mask) = (Bytes::from(Vec::from(self.end)), Mask::new(attempt.secrets.clone()));
        if end.is_empty() || end.contains(&0) {
            return;
        }
        let (mut heading, mut logged, mut unended_line) = ("Its stdout:\n", 0, Vec::new());
        while logged < self.start.len()
            && let Ok(piece) = self.start.read(&attempt.resources, logged, LOG_BYTES_MAX).await
        {
            logged += piece.len();
            let mut lines = [std::mem::take(&mut heading).as_bytes(), &unended_line, &mask.pass(piece)].concat();
            unended_line = lines.split_off(lines.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1));
            log(lines.into()).await;
        }
        if self.has_gap || logged < self.start.len() {
            // A line that the gap cuts may have a part of a secret that is too short to be recognised.
            unended_line.clear();
            mask = Mask::new(attempt.secrets.clone());
            mask.pass(end.split_to(end.len().saturating_sub(END_BYTES_MAX)));
            end = [mask.pass(end), mask.flush()].concat().into();
            _ = end.split_to(end.iter().position(|&byte| byte == b'\n').map_or(end.len(), |at| at + 1));
            heading = match logged {
                0 if end.is_empty() => "",
                0 => "The end of its stdout:\n",
                _ => "[offshoot: the middle of its stdout is left out. With `log: true`, all of it is logged]\n",
            };
        } else {
            end = [mask.pass(end), mask.flush()].concat().into();
        }
        log([heading.as_bytes(), &unended_line, &end].concat().into()).await;
    }
}
