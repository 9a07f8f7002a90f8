//! Lets a commit wait for the sources and sinks that are being started.
//!
//! Each claims its path as it starts, on a worker. Without this, a small `write` could replace its file before a
//! `read` or a `write` of the same path, which began with it, had got to object.

use parking_lot::Mutex;
use std::convert::Infallible;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// A start may wait for a server, and mustn't hold other outputs back for long.
const WAIT_MAX: Duration = Duration::from_secs(1);

pub struct Openings(Mutex<(Sender<Infallible>, Receiver<Infallible>)>);

impl Default for Openings {
    fn default() -> Self {
        Self(Mutex::new(channel()))
    }
}

impl Openings {
    /// A start lasts until this is dropped.
    pub fn begin(&self) -> Sender<Infallible> {
        self.0.lock().0.clone()
    }

    /// Doesn't wait for those that begin meanwhile.
    pub fn wait(&self) {
        let (own, earlier) = std::mem::replace(&mut *self.0.lock(), channel());
        drop(own);
        _ = earlier.recv_timeout(WAIT_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    #[test]
    fn a_wait_lasts_while_a_start_does_but_not_for_ever() {
        let (openings, began) = (Openings::default(), Instant::now());
        let _stuck = openings.begin();
        openings.wait();
        assert!(began.elapsed() >= WAIT_MAX);
    }
}
