//! Tells the observer how much a sink has received.

use super::SinkState;
use crate::root::Root;
use crate::store::OutputEvent;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(100);

/// When a sink last reported.
#[derive(Default)]
pub struct Progress(Option<Instant>);

impl Progress {
    /// If it is, the next interval starts.
    pub fn is_due(&mut self) -> bool {
        let is_due = self.0.is_none_or(|time| time.elapsed() >= INTERVAL);
        if is_due {
            self.0 = Some(Instant::now());
        }
        is_due
    }

    pub fn report(root: &Root, state: &SinkState) {
        if let Some(path) = state.shown_path() {
            (root.observer)(OutputEvent::Progress { path, bytes: state.received.len });
        }
    }
}
