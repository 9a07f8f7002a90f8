//! Reads a run's critical path from its events.

use super::Line;
use offshoot_core::{CriticalPath, Timeline};
use serde::Deserialize;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

#[derive(Deserialize)]
struct Timed {
    time: f64,
    #[serde(flatten)]
    line: Line,
}

/// `None` also unless the file begins with the first root's start. Earlier releases recorded neither that nor any wait.
pub fn critical_path(events: &Path) -> Option<CriticalPath> {
    let lines = BufReader::new(File::open(events).ok()?).split(b'\n').map_while(Result::ok);
    let mut events = lines.filter_map(|line| serde_json::from_slice(&line).ok()).peekable();
    events.peek().filter(|first| matches!(first, Timed { line: Line::RootStarted { engine: 0 }, .. }))?;
    let mut timeline = Timeline::default();
    while let Some(Timed { time, line }) = events.next().filter(|_| !timeline.is_full()) {
        match line {
            Line::RootStarted { .. } => timeline.start_root(time),
            Line::CommandStarted { name, attempt, engine, origin, waited, .. } => {
                timeline.start_command(time, (name, attempt, engine), origin?, waited);
            }
            Line::CommandFinished { name, attempt, engine, outcome, input_micros, .. } => {
                timeline.finish_command(time, &(name, attempt, engine), outcome, input_micros.unwrap_or(0));
            }
            Line::ApprovalEnded { name, origin } => timeline.end_approval(time, name, origin),
            Line::RunFinished { status, .. } => timeline.finish_run(time, status),
            _ => timeline.note_time(time),
        }
    }
    timeline.critical_path()
}
