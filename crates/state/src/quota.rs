//! Limits the stream data that the state folder holds.
//!
//! Writers ask before they write, so each may pass the limit by what it writes before it asks again.

use crate::error::Result;
use offshoot_treatment::Fault;
use parking_lot::{Condvar, Mutex};
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// How long a full quota may stand still, with nothing being acknowledged or printed, before the run fails.
const STALL_MAX: Duration = Duration::from_secs(2);
/// How long a reader may stand still before a `live` command no longer waits for it.
const FOLLOWER_PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub enum Writing {
    Stdin,
    /// A command's output. It leaves room for the sinks that it feeds.
    Stored,
    Output,
}

pub struct Quota {
    state: Mutex<State>,
    freed: Condvar,
}

#[derive(Default)]
struct State {
    bytes_max: u64,
    stored_bytes: u64,
    /// For each sink, the published bytes that share a segment with others and so can't be removed yet. For a
    /// spare copy, or a stream that is stored whole, all of it.
    excused: HashMap<u64, u64>,
    excused_bytes: u64,
    /// For the streams that earlier roots stored whole.
    allowance: u64,
    /// For each stored stream that is read while it grows, how far that has got, and when.
    followers: HashMap<u64, (u64, Instant)>,
    /// Whether `stdin` is being saved.
    has_stdin: bool,
    /// Whether the run or a `live` command is ending. Readers may have stopped, and output that isn't stored is lost.
    is_ending: bool,
    /// What is left of the bytes by which stored output has passed the limit. Only the sinks can work that off.
    excess: u64,
    /// In place of [`STALL_MAX`].
    patience: Option<Duration>,
    /// Commits and prints under way.
    freeing: usize,
}

impl State {
    fn counted_bytes(&self) -> u64 {
        self.stored_bytes.saturating_sub(self.excused_bytes.saturating_add(self.allowance))
    }
}

impl Quota {
    pub fn new(stored_bytes: u64) -> Self {
        Self {
            state: Mutex::new(State { bytes_max: u64::MAX, stored_bytes, ..State::default() }),
            freed: Condvar::new(),
        }
    }

    pub fn set_limit(&self, bytes: u64) {
        let mut state = self.state.lock();
        (state.bytes_max, state.excess) = (bytes, state.counted_bytes().saturating_sub(bytes));
    }

    /// `bytes`, or less if that would be much of the limit.
    pub fn small_share(&self, bytes: u64) -> u64 {
        bytes.min(self.state.lock().bytes_max / 16).max(1 << 20)
    }

    pub fn set_patience(&self, length: Duration) {
        let mut state = self.state.lock();
        if state.patience.replace(length) != Some(length) {
            self.freed.notify_all();
        }
    }

    pub fn set_allowance(&self, bytes: u64) {
        let mut state = self.state.lock();
        state.allowance = state.allowance.max(bytes);
        self.freed.notify_all();
    }

    /// This much of a command's output has been stored.
    pub fn note_stored(&self, bytes: u64) {
        let mut state = self.state.lock();
        state.excess = (state.excess + bytes).min(state.counted_bytes().saturating_sub(state.bytes_max));
    }

    pub fn set_ending(&self, is_ending: bool) {
        self.state.lock().is_ending = is_ending;
        self.freed.notify_all();
    }

    pub fn note_stdin(&self) {
        self.state.lock().has_stdin = true;
    }

    /// Waits until the data is within the limit. `purpose` names what is to be written. A source that fills the quota is
    /// trimmed only once its sinks get on, so other writers may then pass the limit.
    pub fn wait_for_room(
        &self,
        writing: Writing,
        purpose: impl FnOnce() -> String,
        still_wanted: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let mut stalled = Duration::ZERO;
        loop {
            let mut state = self.state.lock();
            let extra = match writing {
                Writing::Stored if state.is_ending => return Ok(()),
                Writing::Output if !state.followers.is_empty() => state.bytes_max / 4 + state.excess,
                Writing::Output if state.has_stdin => state.bytes_max / 4,
                // What is stored whole then stops counting, and the sinks may be waiting for it with their share full.
                Writing::Stored if state.has_stdin && state.followers.is_empty() => state.bytes_max / 2,
                Writing::Stored if state.has_stdin => state.bytes_max / 8,
                _ => 0,
            };
            if state.counted_bytes() <= state.bytes_max.saturating_add(extra) {
                return Ok(());
            }
            if stalled >= state.patience.unwrap_or(STALL_MAX) {
                return Err(Fault::OverLimit(format!(
                    "{} must be kept in the state folder, and doesn't fit in the spool's {} bytes. Raise `--spool`",
                    purpose(),
                    state.bytes_max
                )));
            }
            if !self.freed.wait_for(&mut state, POLL_INTERVAL).timed_out() {
                stalled = Duration::ZERO;
            } else if state.freeing == 0 {
                stalled += POLL_INTERVAL;
            }
            drop(state);
            still_wanted()?;
        }
    }

    pub fn note_followed(&self, sink: u64, offset: u64) {
        self.state.lock().followers.insert(sink, (offset, Instant::now()));
        self.freed.notify_all();
    }

    /// Keeps a burst from taking the room that its readers need to get through it. `len` is how much is stored.
    /// They can't get beyond `published`, which moves only if the sink does.
    pub fn wait_for_follower(
        &self,
        sink: u64,
        (published, len): (u64, u64),
        still_wanted: impl Fn() -> Result<()>,
    ) -> Result<()> {
        loop {
            let mut state = self.state.lock();
            let is_behind = |&(offset, moved): &(u64, Instant)| {
                offset < published
                    && len.saturating_sub(offset) > state.bytes_max / 8
                    && moved.elapsed() < FOLLOWER_PATIENCE
            };
            if state.is_ending
                || state.counted_bytes() <= state.bytes_max / 2
                || !state.followers.get(&sink).is_some_and(is_behind)
            {
                return Ok(());
            }
            self.freed.wait_for(&mut state, POLL_INTERVAL);
            drop(state);
            still_wanted()?;
        }
    }

    /// Runs work that may lead to room being freed, and that writers therefore wait for.
    pub fn while_freeing<T>(&self, work: impl FnOnce() -> T) -> T {
        self.state.lock().freeing += 1;
        let outcome = work();
        self.state.lock().freeing -= 1;
        outcome
    }

    pub fn add(&self, bytes: u64) {
        self.state.lock().stored_bytes += bytes;
    }

    pub fn release(&self, bytes: u64) {
        let mut state = self.state.lock();
        state.stored_bytes = state.stored_bytes.saturating_sub(bytes);
        state.excess = state.excess.min(state.counted_bytes().saturating_sub(state.bytes_max));
        self.freed.notify_all();
    }

    /// A stream is stored whole. Unless it is trimmed as it is followed, no waiting would ever free its room.
    pub fn note_whole(&self, sink: u64, bytes: u64) {
        if !self.state.lock().followers.contains_key(&sink) {
            self.excuse(sink, bytes);
        }
    }

    /// A stream that was stored whole is about to be removed. An earlier root's was part of the allowance.
    pub fn note_removed(&self, sink: u64, bytes: u64) {
        let mut state = self.state.lock();
        if !state.excused.contains_key(&sink) {
            state.allowance = state.allowance.saturating_sub(bytes);
        }
    }

    /// Sets how much of what a sink staged is still stored though it has been published. Bytes must lose their excuse
    /// before they are released, or they would be taken off `excess` twice.
    pub fn excuse(&self, sink: u64, bytes: u64) {
        let mut state = self.state.lock();
        let before = if bytes == 0 { state.excused.remove(&sink) } else { state.excused.insert(sink, bytes) };
        state.excused_bytes = state.excused_bytes - before.unwrap_or(0) + bytes;
        self.freed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_live_output_leaves_the_sinks_their_share() {
        let quota = Quota::new(900);
        quota.set_limit(1000);
        quota.set_patience(Duration::ZERO);
        quota.note_followed(1, 0);
        quota.add(500);
        quota.note_stored(500);
        let has_room = || quota.wait_for_room(Writing::Output, String::new, || Ok(())).is_ok();
        assert!(has_room());
        quota.add(300);
        assert!(!has_room());
    }

    #[test]
    fn stored_output_finds_room_when_the_input_and_the_sinks_have_filled_theirs() {
        let quota = Quota::new(1300);
        quota.set_limit(1000);
        quota.set_patience(Duration::ZERO);
        quota.note_stdin();
        let has_room = |writing| quota.wait_for_room(writing, String::new, || Ok(())).is_ok();
        assert_eq!([Writing::Stdin, Writing::Output, Writing::Stored].map(has_room), [false, false, true]);
    }
}
