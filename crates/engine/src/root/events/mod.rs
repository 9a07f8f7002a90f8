//! The run's events as JSON Lines: one copy in the state folder, and one where the user asked.

mod file;
mod line;
mod progress;

pub use file::EventFile;
pub use line::Line;

use offshoot_core::Outcome;
use parking_lot::{Condvar, Mutex};
use progress::Progress;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Seconds of the fastest run's events. A disk that falls further behind ends the run.
const BACKLOG_BYTES_MAX: usize = 16 << 20;
/// The pause after a write, in which a busy run's events gather into the next one.
const GATHER: Duration = Duration::from_millis(2);

/// Takes events from any thread, and never waits for a disk.
#[derive(Clone, Default)]
pub struct Events(Arc<(Mutex<Backlog>, Condvar)>);

#[derive(Default)]
struct Backlog {
    lines: Vec<u8>,
    progress: Progress,
    overflowed: bool,
    closed: bool,
}

impl Backlog {
    /// First adds the reports of progress that have come due.
    fn has_lines(&mut self) -> bool {
        while !self.closed
            && let Some((path, bytes)) = self.progress.poll(Instant::now())
        {
            Line::OutputProgress { path, bytes }.encode(&mut self.lines);
        }
        !self.lines.is_empty()
    }
}

impl Events {
    pub fn add(&self, line: Line) {
        let mut backlog = self.0.0.lock();
        match &line {
            Line::OutputProgress { path, bytes } if !backlog.progress.admit(Instant::now(), path, *bytes) => return,
            Line::OutputAcknowledged { path, complete: true, .. } => backlog.progress.complete(path),
            _ => {}
        }
        backlog.overflowed |= backlog.lines.len() > BACKLOG_BYTES_MAX;
        if !backlog.overflowed && !backlog.closed {
            line.encode(&mut backlog.lines);
        }
        self.0.1.notify_one();
    }

    /// Adds the last event.
    pub fn close(&self, outcome: Outcome) {
        let mut backlog = self.0.0.lock();
        Line::from(outcome).encode(&mut backlog.lines);
        backlog.closed = true;
        self.0.1.notify_one();
    }

    /// Writes events until the last. After a failure it carries on, so that the other files learn how the run ended.
    pub fn write_to(&self, mut files: Vec<EventFile>, failed: impl Fn(io::Error)) {
        let mut lines = Vec::new();
        loop {
            let mut backlog = self.0.0.lock();
            while !backlog.has_lines() {
                match backlog.progress.next_due() {
                    Some(due) => _ = self.0.1.wait_until(&mut backlog, due),
                    None => self.0.1.wait(&mut backlog),
                }
            }
            std::mem::swap(&mut lines, &mut backlog.lines);
            let (overflowed, closed) = (backlog.overflowed, backlog.closed);
            drop(backlog);
            if overflowed {
                failed(io::Error::new(io::ErrorKind::QuotaExceeded, "they come faster than they can be written"));
            }
            files.retain_mut(|file| file.write(&lines, closed).map_err(&failed).is_ok());
            if closed {
                return;
            }
            lines.clear();
            std::thread::sleep(GATHER);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_core::{Event, Status};
    use serde_json::{Value, json};

    #[test]
    fn a_program_is_never_emptied() {
        let program = tempfile::NamedTempFile::with_suffix(".flow").unwrap();
        std::fs::write(&program, "treatment main() {}").unwrap();
        assert!(EventFile::open(program.path(), false).is_err());
        assert_eq!(std::fs::read_to_string(&program).unwrap(), "treatment main() {}");
    }

    #[test]
    fn a_resumed_run_appends_whole_lines_and_a_second_writer_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "{\"event\":\"earlier\",\"time\":1.5}\n{\"to\0\0\0rn\":1}\n{\"to").unwrap();
        let (opened, events) = (EventFile::open(file.path(), true).unwrap(), Events::default());
        assert!(EventFile::open(file.path(), false).is_err());
        events.add(Event::EngineLost { engine: 1_000_000_001, reason: "a \"b\"\n".into() }.into());
        events.close(Outcome::new(Status::NoEngine, "none"));
        events.add(Event::EngineFinished { engine: 1 }.into());
        events.write_to(vec![opened], |error| panic!("{error}"));

        let text = std::fs::read_to_string(&file).unwrap();
        let mut lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(lines.iter_mut().all(|line| line.as_object_mut().unwrap().remove("time").unwrap().is_f64()));
        let expected = [
            json!({"event": "earlier"}),
            json!({"event": "engine_lost", "engine": 1_000_000_001, "reason": "a \"b\"\n"}),
            json!({"event": "run_finished", "status": "no_engine", "message": "none", "engine_seconds": 0.0,
                "bytes_redone": 0}),
        ];
        assert_eq!(lines, expected);
    }
}
