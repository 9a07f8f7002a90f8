//! A standard error whose reader can't keep this process from ending.

use crate::Patient;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Each write of this much counts as progress.
const PIECE_BYTES: usize = 4096;
/// A reader has stalled once it has let this many waits pass. They are counted, so that a pause of this process
/// doesn't pass for one of the reader.
const WAITS_MAX: u32 = 20;
const WAIT: Duration = Duration::from_millis(100);
/// The thread ends after this long with nothing to write.
const IDLE_MAX: Duration = Duration::from_secs(1);
/// Beyond this, what a stalled reader isn't waited for is dropped.
const BACKLOG_BYTES_MAX: usize = 64 << 10;

static STATE: Mutex<State> = Mutex::new(State {
    is_detached: false,
    has_thread: false,
    backlog: VecDeque::new(),
    written_bytes: 0,
    idle_waits: 0,
    patience_ends_at: None,
});
static CHANGED: Condvar = Condvar::new();

struct State {
    is_detached: bool,
    has_thread: bool,
    /// A piece stays in it until it has been written.
    backlog: VecDeque<u8>,
    written_bytes: u64,
    idle_waits: u32,
    patience_ends_at: Option<Instant>,
}

/// It never fails, since a standard error that has gone away is no reason to stop.
pub struct Stderr;

impl Stderr {
    /// From now on a thread of its own does the writing, so that it can be given up.
    pub fn detach() {
        lock().is_detached = true;
    }

    /// From this time on, a reader that has stalled isn't waited for.
    pub fn end_patience_at(time: Instant) {
        let end = &mut lock().patience_ends_at;
        *end = Some(end.map_or(time, |end| end.min(time)));
    }

    pub fn is_out_of_patience() -> bool {
        lock().is_out_of_patience()
    }

    /// For a caller that must never wait for a stalled reader.
    pub fn notify(text: &[u8]) {
        write(text, |_| true);
    }
}

impl Write for Stderr {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        write(text, State::is_out_of_patience);
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl State {
    fn is_out_of_patience(&self) -> bool {
        self.patience_ends_at.is_some_and(|end| end <= Instant::now())
    }
}

fn lock() -> MutexGuard<'static, State> {
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write(text: &[u8], may_give_up: impl Fn(&State) -> bool) {
    let mut state = lock();
    if state.is_detached && !state.has_thread {
        state.has_thread = std::thread::Builder::new().name("stderr".into()).spawn(keep_writing).is_ok();
    }
    if !state.has_thread {
        drop(state);
        _ = Patient(io::stderr()).write_all(text);
        return;
    }
    let gives_up = |state: &State| state.idle_waits >= WAITS_MAX && may_give_up(state);
    if gives_up(&state) && state.backlog.len() > BACKLOG_BYTES_MAX {
        return;
    }
    state.backlog.extend(text);
    CHANGED.notify_all();
    // Not for what others add meanwhile.
    let end = state.written_bytes + state.backlog.len() as u64;
    while state.written_bytes < end && !gives_up(&state) {
        let waited;
        (state, waited) = CHANGED.wait_timeout(state, WAIT).unwrap_or_else(PoisonError::into_inner);
        state.idle_waits += u32::from(waited.timed_out() && !state.backlog.is_empty());
    }
}

fn keep_writing() {
    loop {
        let waited = CHANGED.wait_timeout_while(lock(), IDLE_MAX, |state| state.backlog.is_empty());
        let (mut state, _) = waited.unwrap_or_else(PoisonError::into_inner);
        if state.backlog.is_empty() {
            return state.has_thread = false;
        }
        let piece = Vec::from_iter(state.backlog.iter().take(PIECE_BYTES).copied());
        drop(state);
        _ = Patient(io::stderr()).write_all(&piece);
        let mut state = lock();
        state.backlog.drain(..piece.len());
        (state.written_bytes, state.idle_waits) = (state.written_bytes + piece.len() as u64, 0);
        CHANGED.notify_all();
    }
}
