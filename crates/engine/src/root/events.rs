//! The run's events as JSON Lines: one copy in the state folder, and one where the user asked.

use super::progress::Progress;
use offshoot_core::{EngineId, Event, MoveReason, Outcome, Status};
use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use std::fs::{File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

pub const FILE_NAME: &str = "events.jsonl";
/// Seconds of the fastest run's events. A disk that falls further behind ends the run.
const BACKLOG_BYTES_MAX: usize = 16 << 20;
/// The pause after a write, in which a busy run's events gather into the next one.
const GATHER: Duration = Duration::from_millis(2);
/// How far from a file's end its last line is looked for.
const LINE_BYTES_MAX: u64 = 1 << 20;

/// An event's fields, as users see them.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Line {
    EngineRequested {
        subgraph: String,
        parent: EngineId,
        attempt: u32,
    },
    EngineStarted {
        engine: EngineId,
        parent: EngineId,
        depth: u32,
        pid: u32,
        subgraph: String,
        attempt: u32,
    },
    EngineLost {
        engine: EngineId,
        reason: String,
    },
    EngineFinished {
        engine: EngineId,
    },
    SubgraphMoved {
        subgraph: String,
        engine: EngineId,
        reason: MoveReason,
    },
    OutputProgress {
        path: String,
        bytes: u64,
    },
    OutputAcknowledged {
        path: String,
        bytes: u64,
        complete: bool,
    },
    RunFinished {
        status: Status,
        message: String,
        engine_seconds: f64,
        bytes_redone: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        subgraph: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        exit_code: Option<i64>,
    },
}

impl From<Event> for Line {
    fn from(event: Event) -> Self {
        match event {
            Event::EngineRequested { subgraph, parent, attempt } => Self::EngineRequested { subgraph, parent, attempt },
            Event::EngineStarted { engine, parent, depth, pid, subgraph, attempt } => {
                Self::EngineStarted { engine, parent, depth, pid, subgraph, attempt }
            }
            Event::EngineLost { engine, reason } => Self::EngineLost { engine, reason },
            Event::EngineFinished { engine } => Self::EngineFinished { engine },
            Event::SubgraphMoved { subgraph, engine, reason } => Self::SubgraphMoved { subgraph, engine, reason },
        }
    }
}

impl From<Outcome> for Line {
    fn from(Outcome { status, message, subgraph, exit_code, engine_seconds, bytes_redone }: Outcome) -> Self {
        Self::RunFinished { status, message, engine_seconds, bytes_redone, subgraph, exit_code }
    }
}

impl Line {
    fn encode(&self, out: &mut Vec<u8>) {
        #[derive(Serialize)]
        struct Timed<'a> {
            time: f64,
            #[serde(flatten)]
            line: &'a Line,
        }
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as f64 / 1e6;
        serde_json::to_writer(&mut *out, &Timed { time, line: self }).expect("an event is plain data");
        out.push(b'\n');
    }
}

/// A file that events are written to. One run at a time may hold it.
pub struct EventFile(File);

impl EventFile {
    /// With `append`, a line that a crash left unfinished is removed. Without, the file is emptied.
    pub fn open(path: &Path, append: bool) -> io::Result<Self> {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        let file = File::options().append(true).create(true).open(path)?;
        if file.metadata()?.is_file() {
            file.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => io::Error::other("another run is writing to it"),
                TryLockError::Error(error) => error,
            })?;
            let kept = if append { whole_lines_bytes(path)? } else { 0 };
            if kept < file.metadata()?.len() {
                file.set_len(kept)?;
            }
            // An exclusive lock would keep readers out on Windows.
            file.unlock()?;
            file.lock_shared()?;
        }
        Ok(Self(file))
    }

    /// Records a run that ended before it began.
    pub fn finish(mut self, outcome: Outcome) -> io::Result<()> {
        let mut line = Vec::new();
        Line::from(outcome).encode(&mut line);
        self.0.write_all(&line)
    }
}

/// The length of a file up to its last newline.
fn whole_lines_bytes(path: &Path) -> io::Result<u64> {
    let mut file = File::open(path)?;
    let start = file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LINE_BYTES_MAX)))?;
    let mut tail = Vec::new();
    file.take(LINE_BYTES_MAX).read_to_end(&mut tail)?;
    Ok(start + tail.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last as u64 + 1))
}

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
            files.retain_mut(|file| file.0.write_all(&lines).map_err(&failed).is_ok());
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
    use serde_json::{Value, json};

    #[test]
    fn a_resumed_run_appends_whole_lines_and_a_second_writer_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "{\"event\":\"earlier\",\"time\":1.5}\n{\"to").unwrap();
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
