//! The broker's time, which leaves out pauses of its process.
//!
//! A root that is stopped or suspended asks for nothing and hears nothing. That is no wait for an engine.

use std::time::Duration;

/// A call that comes this much after it was due follows a pause.
const LATENESS_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Clock {
    paused: Duration,
}

impl Clock {
    /// `due` is when the broker was to be called at the latest, in its own time.
    pub fn read(&mut self, outer: Duration, due: Option<Duration>) -> Duration {
        self.paused +=
            due.map_or(Duration::ZERO, |due| self.inner(outer).saturating_sub(due.saturating_add(LATENESS_MAX)));
        self.inner(outer)
    }

    pub fn inner(&self, outer: Duration) -> Duration {
        outer.saturating_sub(self.paused)
    }

    pub fn outer(&self, inner: Duration) -> Duration {
        inner.saturating_add(self.paused)
    }
}
