//! The answers that a `try` has had from its URLs, kept for the reads that follow. A URL may be good for only one request.
//!
//! Each is an open connection that no step counts, and whose read may never come. Over HTTP/2 it fills its window
//! meanwhile, so only a few have the window that a fast download needs. The limits are shares of the engine's memory.

use super::web::ANSWER_BYTES_MAX;
use parking_lot::{Condvar, Mutex};
use reqwest::{Response, Url};
use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The window of the others.
pub const NARROW_WINDOW_BYTES: usize = 64 << 10;

static KEPT: Mutex<VecDeque<(Url, Look)>> = Mutex::new(VecDeque::new());
static WIDE_WINDOWS: AtomicUsize = AtomicUsize::new(0);
static TURNS: Mutex<usize> = Mutex::new(0);
static TURN_ENDED: Condvar = Condvar::new();

/// The right to have a request under way. Without it, a slow server would gather a connection from every item.
pub struct Turn(());

impl Turn {
    pub fn wait_within(bytes_max: usize) -> Self {
        let mut turns = TURNS.lock();
        TURN_ENDED.wait_while(&mut turns, |turns| *turns > bytes_max / (4 * NARROW_WINDOW_BYTES));
        *turns += 1;
        Self(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TURNS.lock() -= 1;
        TURN_ENDED.notify_one();
    }
}

pub struct Look {
    pub answer: Response,
    pub _window: Option<WideWindow>,
}

/// The right to one, until a read counts it as its own.
pub struct WideWindow(());

impl WideWindow {
    pub fn within(bytes_max: usize) -> Option<Self> {
        let one_more = |count| (count < bytes_max / ANSWER_BYTES_MAX).then_some(count + 1);
        WIDE_WINDOWS.fetch_update(Relaxed, Relaxed, one_more).ok().map(|_| Self(()))
    }
}

impl Drop for WideWindow {
    fn drop(&mut self) {
        WIDE_WINDOWS.fetch_sub(1, Relaxed);
    }
}

/// It drops the oldest if there are too many.
pub fn keep(url: Url, look: Look, bytes_max: usize) {
    let mut kept = KEPT.lock();
    kept.push_back((url, look));
    let excess = kept.len().saturating_sub(bytes_max / NARROW_WINDOW_BYTES);
    kept.drain(..excess);
}

/// Call it only in a step that has its memory.
pub fn take(url: &Url) -> Option<Look> {
    let mut kept = KEPT.lock();
    let at = kept.iter().position(|(looked_at, _)| looked_at == url)?;
    kept.remove(at).map(|(_, look)| look)
}
