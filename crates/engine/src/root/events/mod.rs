//! The run's events as JSON Lines: one copy in the state folder, and one where the user asked.

mod file;
mod kinds;
mod line;
mod progress;
mod relay;
pub(super) mod rotation;
mod timing;
mod totals;

pub use file::EventFile;
pub use kinds::{KindTime, OwnTime};
pub use line::Line;
pub use timing::critical_path;
pub use totals::Totals;

use crate::driver::Driver;
use crate::intermittent::idle_time_max;
use offshoot_core::{Input, Outcome};
use parking_lot::{Condvar, Mutex, MutexGuard};
use progress::Progress;
use relay::Relay;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A disk or a reader that falls further behind holds the run back, which then adds only the events of work under way.
const BACKLOG_BYTES_MAX: usize = 4 << 20;
/// The pause after a write, in which a busy run's events gather into the next one.
const GATHER: Duration = Duration::from_millis(2);
/// The same after a write of this much, when commands come by the thousand.
const BUSY_GATHER: Duration = Duration::from_millis(20);
const BUSY_BYTES: usize = 4 << 10;

/// Takes events from any thread, and never waits for a disk.
#[derive(Clone, Default)]
pub struct Events(Arc<Shared>);

#[derive(Default)]
struct Shared {
    backlog: Mutex<Backlog>,
    added: Condvar,
    /// The same for a writer that has given up its thread.
    bell: tokio::sync::Notify,
    /// Ends the pause after a write, so that a flush or the run's end doesn't wait for it.
    hurried: Condvar,
    written: Condvar,
    /// For the writer of the user's copy.
    passed_on: Condvar,
}

#[derive(Default)]
struct Backlog {
    lines: Vec<u8>,
    /// Those that only the user's copy lacks, and whether they are the last.
    for_copy: Option<(Vec<u8>, bool)>,
    progress: Progress,
    is_writing: bool,
    /// Whether a flush waits for `lines`.
    is_awaited: bool,
    /// If the user's copy goes to a pipe.
    relay: Option<Relay>,
    lags: bool,
    /// It hears of changes to that, until the run has ended.
    driver: Option<Driver>,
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
        let mut backlog = self.0.backlog.lock();
        match &line {
            Line::OutputProgress { path, bytes } if !backlog.progress.admit(Instant::now(), path, *bytes) => return,
            Line::OutputAcknowledged { path, complete: true, .. } => backlog.progress.complete(path),
            _ => {}
        }
        if !backlog.closed {
            line.encode(&mut backlog.lines);
            self.review_lag(&mut backlog);
        }
        self.wake_writer(backlog);
    }

    /// Has the run wait whenever its events lag.
    pub(super) fn hold_back(&self, driver: Driver) {
        let mut backlog = self.0.backlog.lock();
        backlog.driver = (!backlog.closed).then_some(driver);
    }

    fn review_lag(&self, backlog: &mut Backlog) {
        let lags = backlog.lines.len() + backlog.for_copy.as_ref().map_or(0, |it| it.0.len()) > BACKLOG_BYTES_MAX;
        if let Some(driver) = &backlog.driver
            && std::mem::replace(&mut backlog.lags, lags) != lags
        {
            // It is read under the core's lock, so the last word is right in whatever order they come.
            let events = self.clone();
            let news = std::iter::once_with(move || Input::EventsLag(events.0.backlog.lock().lags));
            driver.in_background(|driver| driver.hand_in(news));
        }
    }

    fn wake_writer(&self, backlog: MutexGuard<'_, Backlog>) {
        self.0.added.notify_one();
        drop(backlog);
        self.0.bell.notify_one();
    }

    /// Adds the last event.
    pub fn close(&self, outcome: Option<Outcome>, added_engine_seconds: f64, kinds: Vec<KindTime>) {
        let mut backlog = self.0.backlog.lock();
        if let Some(outcome) = outcome {
            Line::run_finished(outcome, added_engine_seconds, Some(kinds)).encode(&mut backlog.lines);
        }
        (backlog.closed, backlog.driver) = (true, None);
        self.0.hurried.notify_one();
        self.wake_writer(backlog);
        self.stop_waiting_for_reader();
    }

    /// Readies `copy` for [`Self::write_copy`]. If it is a pipe, the run can stop waiting for its reader, and what that hasn't
    /// taken is then kept in `folder`.
    pub(super) fn add_copy(&self, mut copy: EventFile, folder: &Path) -> io::Result<EventFile> {
        let mut backlog = self.0.backlog.lock();
        (backlog.relay, backlog.for_copy) = (copy.relay_if_pipe(folder)?, Some(Default::default()));
        Ok(copy)
    }

    /// A run may be cancelled just because its events aren't read, and must still clean up and record its end.
    pub(super) fn stop_waiting_for_reader(&self) {
        let relay = self.0.backlog.lock().relay.take();
        relay.inspect(Relay::release);
    }

    /// Returns once the state's file has the events so far. It must have a writer.
    pub fn flush(&self) {
        let mut backlog = self.0.backlog.lock();
        backlog.is_awaited = !backlog.lines.is_empty();
        self.0.hurried.notify_one();
        for _ in 0..usize::from(backlog.is_writing) + usize::from(!backlog.lines.is_empty()) {
            if backlog.is_writing || !backlog.lines.is_empty() {
                self.0.written.wait(&mut backlog);
            }
        }
    }

    /// Waits for lines, and swaps them for these. Says whether the backlog has closed, unless none came.
    fn take(&self, lines: &mut Vec<u8>) -> Option<bool> {
        let mut backlog = self.0.backlog.lock();
        while !backlog.has_lines() && !backlog.closed {
            match backlog.progress.next_due() {
                Some(due) => _ = self.0.added.wait_until(&mut backlog, due),
                None if self.0.added.wait_for(&mut backlog, idle_time_max()).timed_out() => return None,
                None => {}
            }
        }
        std::mem::swap(lines, &mut backlog.lines);
        (backlog.is_writing, backlog.is_awaited) = (true, false);
        self.review_lag(&mut backlog);
        Some(backlog.closed)
    }

    /// Writes events until the last. After a failure it carries on, so that the copy learns how the run ended.
    pub async fn write_to(&self, file: EventFile, failed: impl Fn(io::Error)) {
        let (mut file, mut lines) = (Some(file), Vec::new());
        loop {
            let Some(closed) = self.take(&mut lines) else {
                self.0.bell.notified().await;
                continue;
            };
            file.take_if(|file| file.write(&lines, closed).map_err(&failed).is_err());
            self.pass_on(&lines, closed);
            self.0.written.notify_all();
            super::reporting::note_write();
            if closed {
                return;
            }
            let pause = if lines.len() >= BUSY_BYTES { BUSY_GATHER } else { GATHER };
            lines.clear();
            self.0.hurried.wait_while_for(&mut self.0.backlog.lock(), |it| !it.closed && !it.is_awaited, pause);
        }
    }

    fn pass_on(&self, lines: &[u8], closed: bool) {
        let mut backlog = self.0.backlog.lock();
        backlog.is_writing = false;
        if let Some((unwritten, are_last)) = &mut backlog.for_copy {
            unwritten.extend(lines);
            *are_last = closed;
            self.review_lag(&mut backlog);
            self.0.passed_on.notify_one();
        }
    }

    /// It has a thread of its own, since a commit waits for the state's file and must not wait for a reader of this.
    pub fn write_copy(&self, copy: EventFile, failed: impl Fn(io::Error)) {
        let mut copy = Some(copy);
        loop {
            let mut backlog = self.0.backlog.lock();
            self.0.passed_on.wait_while(&mut backlog, |it| it.for_copy == Some(Default::default()));
            let (lines, are_last) = backlog.for_copy.replace(Default::default()).expect("the copy has been added");
            self.review_lag(&mut backlog);
            drop(backlog);
            copy.take_if(|copy| copy.write(&lines, are_last).map_err(&failed).is_err());
            if are_last {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use offshoot_core::{Event, Status};
    use serde_json::{Value, json};

    #[test]
    fn a_program_is_never_emptied() {
        let program = tempfile::NamedTempFile::with_suffix(".flow").unwrap();
        std::fs::write(&program, "treatment main() {}").unwrap();
        assert!(EventFile::open_copy(program.path(), false).is_err());
        assert_eq!(std::fs::read_to_string(&program).unwrap(), "treatment main() {}");
    }

    #[test]
    fn only_events_are_emptied_or_added_to() {
        let event = "{\"time\":1.5,\"event\":\"engine_finished\",\"engine\":1}\n";
        // Each with whether `run` takes it, and whether `resume` does.
        let cases = [
            ("", true, true),
            (event, true, true),
            (&event[..4], false, true),
            (&event[..20], false, true),
            ("\0\0\0\0", false, true),
            (&format!("\0\0\0:1}}\n{event}"), false, true),
            ("a,b\n1,2\n", false, false),
            ("no line end", false, false),
            ("\n\nnotes\n", false, false),
            ("{\"time\":1.5,\"event\":\"click\"}\n", false, false),
            ("{\"time\":1.5,\"event\":\"click\"}", false, false),
            ("\0\0\0\x18ftypmp42", false, false),
            ("\0\0\0\x18ftyp\nmp42", false, false),
        ];
        for (content, by_run, by_resume) in cases {
            for (append, is_taken) in [(false, by_run), (true, by_resume)] {
                let file = tempfile::NamedTempFile::new().unwrap();
                std::fs::write(&file, content).unwrap();
                assert_eq!(EventFile::open_copy(file.path(), append).is_ok(), is_taken, "{content:?}, {append}");
                assert!(is_taken || std::fs::read_to_string(&file).unwrap() == content, "{content:?}");
            }
        }
    }

    #[test]
    #[cfg(unix)]
    fn a_log_behind_a_descriptor_is_added_to() {
        let log = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&log, "earlier\n").unwrap();
        let path = format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&log));
        EventFile::open_copy(path.as_ref(), false).unwrap().finish(Outcome::new(Status::NoEngine, "")).unwrap();
        assert!(std::fs::read_to_string(&log).unwrap().starts_with("earlier\n{\"time\":"));
    }

    #[test]
    fn a_flush_waits_for_the_states_file_and_not_for_the_copy() {
        let (folder, events) = (tempfile::tempdir().unwrap(), Events::default());
        let [own, copy] = ["own", "copy"].map(|name| folder.path().join(name));
        let unwritten = events.add_copy(EventFile::open_copy(&copy, false).unwrap(), folder.path()).unwrap();
        let (file, failed) = (EventFile::open(&own, false).unwrap(), |error| panic!("{error}"));
        let flushed = std::thread::scope(|scope| {
            scope.spawn(|| futures::executor::block_on(events.write_to(file, failed)));
            events.add(Event::EngineFinished { engine: 1 }.into());
            events.flush();
            let flushed = std::fs::read_to_string(&own);
            events.close(Some(Outcome::new(Status::NoEngine, "none")), 0.0, Vec::new());
            flushed
        });
        assert!(flushed.unwrap().contains("engine_finished"));
        events.write_copy(unwritten, failed);
        assert_eq!(std::fs::read_to_string(copy).unwrap(), std::fs::read_to_string(own).unwrap());
    }

    #[test]
    fn a_resumed_run_appends_whole_lines_and_a_second_writer_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "{\"event\":\"earlier\",\"time\":1.5}\n{\"to\0\0\0rn\":1}\n{\"to").unwrap();
        let (opened, events) = (EventFile::open(file.path(), true).unwrap(), Events::default());
        assert!(EventFile::open(file.path(), false).is_err());
        events.add(Event::EngineLost { engine: 1_000_000_001, reason: "a \"b\"\n".into() }.into());
        events.close(Some(Outcome::new(Status::NoEngine, "none")), 0.0, Vec::new());
        events.add(Event::EngineFinished { engine: 1 }.into());
        events.write_to(opened, |error| panic!("{error}")).now_or_never().unwrap();

        let text = std::fs::read_to_string(&file).unwrap();
        let mut lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(lines.iter_mut().all(|line| line.as_object_mut().unwrap().remove("time").unwrap().is_f64()));
        let expected = [
            json!({"event": "earlier"}),
            json!({"event": "engine_lost", "engine": 1_000_000_001, "reason": "a \"b\"\n"}),
            json!({"event": "run_finished", "status": "no_engine", "message": "none", "engine_seconds": 0.0,
                "added_engine_seconds": 0.0, "bytes_redone": 0, "kinds": []}),
        ];
        assert_eq!(lines, expected);
    }
}
