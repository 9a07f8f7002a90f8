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
///
/// `unanswered` has the times at which the approvals were asked for that never got an answer.
pub fn critical_path(events: &Path, unanswered: impl IntoIterator<Item = f64>) -> Option<CriticalPath> {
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
            Line::CommandFinished { name, attempt, engine, outcome, input_micros, worked_micros, .. } => {
                timeline.finish_command(
                    time,
                    &(name, attempt, engine),
                    outcome,
                    input_micros.unwrap_or(0),
                    worked_micros,
                );
            }
            Line::EngineRequested { subgraph, .. } => timeline.request_engine(time, &subgraph),
            Line::EngineStarted { engine, subgraph, .. } => timeline.start_engine(time, engine, &subgraph),
            Line::EngineLost { engine, .. } | Line::EngineFinished { engine } => timeline.end_engine(time, engine),
            Line::ApprovalEnded { name, origin } => timeline.end_approval(time, name, origin),
            Line::RunFinished { status, parked_for, .. } => timeline.finish_run(time, status, parked_for),
            _ => timeline.note_time(time),
        }
    }
    unanswered.into_iter().for_each(|asked_at| timeline.note_unanswered(asked_at));
    timeline.critical_path()
}
