//! Whoever ends a run closes its reports: its events end with `run_finished`, and no root that was only paused adds to any.
//!
//! A series is closed to a root by a later author's segment. The closer writes as the run's next root would, so that one
//! passes over it. Every call blocks.

use super::outbox::wait_for_all;
use super::{Report, Totals};
use crate::root::events::{EventFile, Line};
use crate::root::logs::LogEntry;
use offshoot_core::{Outcome, Status};
use offshoot_storage::series::{Author, Segment, Series};
use std::fs::File;
use std::io;
use std::path::Path;

/// The end of a file of events is read as far back as each of these, until it has a whole line.
const TAIL_BYTES: [u64; 2] = [16 << 10, 16 << 20];

/// What the last whole line of a file of events says, if that is an ending.
pub fn last_status(events: &Path) -> Option<Status> {
    let file = File::open(events).ok()?;
    let length = file.metadata().ok()?.len();
    let tails = TAIL_BYTES.into_iter().map(|bytes| bytes.min(length));
    let mut tails = tails.filter_map(|bytes| offshoot_os::read_at(&file, length - bytes, bytes as usize).ok());
    let is_enough = |tail: &Vec<u8>| tail.len() as u64 == length || memchr::memchr_iter(b'\n', tail).nth(1).is_some();
    status_at_end(&tails.find(is_enough)?)
}

fn status_at_end(events: &[u8]) -> Option<Status> {
    let line = events.strip_suffix(b"\n")?.rsplit(|&byte| byte == b'\n').next()?;
    if let Ok(Line::RunFinished { status, .. }) = serde_json::from_slice(line) { Some(status) } else { None }
}

/// A service may put a root's failure in other words, but a success follows no earlier root's failure.
pub fn tells_ending(last: Option<Status>, run: Status) -> bool {
    last.is_some_and(|last| run != Status::Succeeded || last == run)
}

/// For a file of events that no root writes any more. One that no root has written stays as it is.
pub fn close_file(events: &Path, outcome: &Outcome) -> io::Result<()> {
    if !events.metadata().is_ok_and(|file| file.len() > 0) || tells_ending(last_status(events), outcome.status) {
        return Ok(());
    }
    EventFile::open(events, true)?.write(&last_event(outcome, Totals::of_file(events)?), true)
}

/// The `outcome` has the run's totals if its root has saved it, and else none.
fn last_event(outcome: &Outcome, recorded: Totals) -> Vec<u8> {
    let unrecorded = (outcome.engine_seconds - recorded.engine_seconds).max(0.0);
    let (outcome, added_seconds) = recorded.complete(Outcome { engine_seconds: unrecorded, ..outcome.clone() });
    let mut line = Vec::new();
    Line::run_finished(outcome, added_seconds, None).encode(&mut line);
    line
}

/// A run's last root.
#[derive(Clone, Copy)]
pub struct LastRoot {
    pub incarnation: u32,
    /// It is known to have exited, and what it left has been sent.
    pub is_gone: bool,
}

/// For a run that nobody has taken since `root` was looked up.
pub fn close_series(state: &str, root: LastRoot, outcome: &Outcome) -> io::Result<()> {
    let reports = [Report::Events, Report::Log, Report::Stderr, Report::Manifest];
    wait_for_all(reports.map(|report| close(report, state, root, outcome))).map(drop)
}

async fn close(report: Report, state: &str, root: LastRoot, outcome: &Outcome) -> io::Result<()> {
    let series = Series::at(&report.url(state)).map_err(io::Error::other)?;
    let author = Author { incarnation: root.incarnation + 1, id: offshoot_os::random_id() };
    // No later one than this may be alive.
    let sleeper = root.incarnation.saturating_sub(root.is_gone.into());
    if sleeper == 0 && report != Report::Events {
        return Ok(());
    }
    let index = series.index().await.map_err(io::Error::other)?;
    let (mut end, mut assurance, length) = (index.end, index.assurance, index.end - index.start);
    let mut reader = series.clone().reader(index, length.saturating_sub(1));
    let mut last = if length > 0 { reader.read_sections().await.map_err(io::Error::other)?.pop() } else { None };
    loop {
        let latest = last.as_ref().map_or(0, |segment| segment.author.incarnation);
        let data = match report {
            Report::Events => {
                let has_ending = tells_ending(last.as_ref().and_then(|it| status_at_end(&it.data)), outcome.status);
                // A root adds no event to its own ending.
                if has_ending && (root.is_gone || latest >= root.incarnation) || latest >= author.incarnation {
                    return Ok(());
                }
                last_event(outcome, totals(&series).await.map_err(io::Error::other)?)
            }
            _ if latest > sleeper => return Ok(()),
            Report::Log => LogEntry::encoded_clock(),
            Report::Stderr => last_words(outcome),
            Report::Manifest | Report::Stdout => b"\n".into(),
        };
        let there = series.put(end, Segment { author, data: data.into() }, &mut assurance).await;
        let there = there.map_err(io::Error::other)?;
        (end, last) = (end + there.data.len() as u64, Some(there));
    }
}

fn last_words(outcome: &Outcome) -> Vec<u8> {
    let reason = if outcome.message.is_empty() { String::new() } else { format!(": {}", outcome.message) };
    format!("the run has ended{reason}\n").into()
}

async fn totals(series: &Series) -> offshoot_s3::Result<Totals> {
    let (mut reader, mut totals) = (series.clone().reader(series.index().await?, 0), Totals::default());
    while let lines @ [_, ..] = &reader.read().await?[..] {
        totals = totals.and_lines(lines);
    }
    Ok(totals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_events_gets_one_ending_with_its_totals() {
        let events = tempfile::NamedTempFile::new().unwrap();
        let earlier =
            r#"{"event":"run_finished","status":"failed","message":"","engine_seconds":2.0,"bytes_redone":7}"#;
        for rest in ["", "{\"event\":\"root_started\",\"engine\":1}\n{\"to"] {
            std::fs::write(&events, format!("{earlier}\n{rest}")).unwrap();
            let success = Outcome { engine_seconds: 5.0, ..Outcome::new(Status::Succeeded, "") };
            (0..2).for_each(|_| close_file(events.path(), &success).unwrap());
            let text = std::fs::read_to_string(&events).unwrap();
            assert_eq!(
                (text.matches("run_finished").count(), last_status(events.path())),
                (2, Some(Status::Succeeded))
            );
            assert!(text.contains(r#""engine_seconds":5.0,"added_engine_seconds":3.0,"bytes_redone":7"#), "{text}");
        }
    }
}
