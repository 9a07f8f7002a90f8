//! Waits for descriptors, processes or memory, when the engine has none for another command.
//!
//! The commands that are running give theirs back when they end. But they may be waiting, through the rest of the
//! program, for the very one that can't start. So the wait is endless only while some command is sure not to be.

use offshoot_graph::CommandOutcome;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// With no command running, only another program can make room.
const IDLE_PATIENCE: Duration = Duration::from_secs(5);
/// With commands running that may all be waiting, and none that ends.
const STALLED_PATIENCE: Duration = Duration::from_secs(60);

/// What an engine's commands are doing.
#[derive(Default)]
pub struct Activity {
    pub running: Count,
    /// Inputs that haven't ended, and outputs that wait for their reader.
    pub waiting: Count,
}

#[derive(Default)]
pub struct Count {
    begun: AtomicUsize,
    ended: AtomicUsize,
}

pub struct Counted<'c>(&'c Count);

impl Count {
    /// Counts one until the result is dropped.
    pub fn one(&self) -> Counted<'_> {
        self.begun.fetch_add(1, Relaxed);
        Counted(self)
    }

    fn now(&self) -> usize {
        self.begun.load(Relaxed).saturating_sub(self.ended.load(Relaxed))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.ended.fetch_add(1, Relaxed);
    }
}

pub struct Shortage<'a> {
    activity: &'a Activity,
    /// How many commands had ended at the last look.
    ended: usize,
    hopeful_at: Instant,
    pause: Duration,
}

impl<'a> Shortage<'a> {
    pub fn new(activity: &'a Activity) -> Self {
        Self { activity, ended: activity.running.ended.load(Relaxed), hopeful_at: Instant::now(), pause: PAUSE_MIN }
    }

    /// Returns when it is worth trying again.
    pub async fn wait(&mut self, cause: &io::Error) -> Result<(), CommandOutcome> {
        let Activity { running, waiting } = self.activity;
        let ended = running.ended.load(Relaxed);
        if std::mem::replace(&mut self.ended, ended) != ended || running.now() > waiting.now() {
            self.hopeful_at = Instant::now();
        }
        if self.hopeful_at.elapsed() > if running.now() == 0 { IDLE_PATIENCE } else { STALLED_PATIENCE } {
            return Err(CommandOutcome::OverLimit(format!(
                "its engine has no room to start it beside {} other commands: {cause}. Raise the limit on open files \
                 (`ulimit -n`), processes (`ulimit -u`) or memory",
                running.now()
            )));
        }
        tokio::time::sleep(self.pause).await;
        self.pause = (self.pause * 2).min(PAUSE_MAX);
        Ok(())
    }
}
