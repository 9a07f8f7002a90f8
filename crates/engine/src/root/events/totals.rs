//! What a run has used under all of its roots, as their events record it.

use super::rotation::Rotation;
use super::{Events, Line, OwnTime};
use crate::driver::Driver;
use crate::root::logs::Numbering;
use bytes::{Buf, BufMut};
use offshoot_core::Outcome;
use offshoot_run::folder::{ATTEMPTS, EVENTS};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::time::{Duration, Instant};

/// A root records its engines' time after this part of its age, within these bounds. That much is lost if it dies.
const RECORDS_PER_AGE: u32 = 20;
const PERIOD_MIN: Duration = Duration::from_secs(1);
const PERIOD_MAX: Duration = Duration::from_secs(600);
/// Each request that the orchestrator refuses adds a few milliseconds, and each record is a write to the store.
const GROWTH_SECONDS_MIN: f64 = 0.1;

/// Kinds of entry in a summary, beside [`Numbering`]'s.
const SECONDS_ENTRY: u8 = 3;
const REDONE_ENTRY: u8 = 4;

/// None of these ever falls, so records may be taken in twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub engine_seconds: f64,
    /// The part of that which a `run_finished` has told.
    ended_seconds: f64,
    pub bytes_redone: u64,
}

impl Totals {
    /// With the events that have been moved aside or summarised.
    pub fn of_state(folder: &Path) -> io::Result<Self> {
        let mut totals = Self::of_file(&folder.join(EVENTS))?;
        let (mut summary, mut entry) = (read_if_present(&folder.join(ATTEMPTS))?, [0; Numbering::ENTRY_BYTES]);
        loop {
            match summary.read_exact(&mut entry) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(totals),
                read => totals = read.map(|()| totals.max(Self::of_entry(&entry)))?,
            }
        }
    }

    pub fn of_file(path: &Path) -> io::Result<Self> {
        Ok(Self::of_lines(read_if_present(path)?)?.max(Rotation::of(path).totals))
    }

    fn of_lines(events: impl BufRead) -> io::Result<Self> {
        Self::default().and_read(events)
    }

    /// With some more whole events.
    pub(in crate::root) fn and_lines(self, events: &[u8]) -> Self {
        self.and_read(events).expect("they are in memory")
    }

    fn and_read(self, events: impl BufRead) -> io::Result<Self> {
        let (mut totals, field) = (self, memchr::memmem::Finder::new("engine_seconds"));
        for line in events.split(b'\n') {
            let line = line?;
            totals = totals.max(match field.find(&line).and_then(|_| serde_json::from_slice(&line).ok()) {
                Some(Line::EngineTime { engine_seconds, .. }) => Self { engine_seconds, ..totals },
                Some(Line::RunFinished { engine_seconds, added_engine_seconds, bytes_redone, .. }) => {
                    // Without that field, the event has one root's seconds.
                    let seconds = engine_seconds + added_engine_seconds.map_or(totals.ended_seconds, |_| 0.0);
                    Self { engine_seconds: seconds, ended_seconds: seconds, bytes_redone }
                }
                _ => continue,
            });
        }
        Ok(totals)
    }

    /// The entries that say as much as these events.
    pub(in crate::root) fn summarize(events: &[u8]) -> Vec<u8> {
        let (totals, mut entries) = (Self::default().and_lines(events), Vec::new());
        entries.put_u8(SECONDS_ENTRY);
        entries.put_f64_le(totals.engine_seconds);
        entries.put_f64_le(totals.ended_seconds);
        entries.put_u8(REDONE_ENTRY);
        entries.put_u128_le(totals.bytes_redone.into());
        entries
    }

    fn of_entry(mut entry: &[u8]) -> Self {
        match entry.get_u8() {
            SECONDS_ENTRY => {
                Self { engine_seconds: entry.get_f64_le(), ended_seconds: entry.get_f64_le(), bytes_redone: 0 }
            }
            REDONE_ENTRY => Self { bytes_redone: entry.get_u64_le(), ..Self::default() },
            _ => Self::default(),
        }
    }

    pub(super) fn max(self, other: Self) -> Self {
        Self {
            engine_seconds: self.engine_seconds.max(other.engine_seconds),
            ended_seconds: self.ended_seconds.max(other.ended_seconds),
            bytes_redone: self.bytes_redone.max(other.bytes_redone),
        }
    }

    /// Adds these, which are the earlier roots', to a root's own. Also gives the seconds that no ending has told before.
    pub(in crate::root) fn complete(self, own: Outcome) -> (Outcome, f64) {
        let engine_seconds = self.engine_seconds + own.engine_seconds;
        let bytes_redone = self.bytes_redone.max(own.bytes_redone);
        (Outcome { engine_seconds, bytes_redone, ..own }, engine_seconds - self.ended_seconds)
    }

    /// Records what this root's engines add to these, until its core ends.
    pub(in crate::root) async fn keep_recording(self, driver: Driver, events: Events) {
        let (began, mut recorded) = (Instant::now(), 0.0);
        loop {
            tokio::time::sleep((began.elapsed() / RECORDS_PER_AGE).clamp(PERIOD_MIN, PERIOD_MAX)).await;
            // The core's lock may be held for long.
            let driver = driver.clone();
            let read = move || driver.with_wiring(|wiring| wiring.core.engine_time_by_kind(offshoot_os::now()));
            let Ok(Some(times)) = tokio::task::spawn_blocking(read).await else { return };
            let OwnTime { seconds: own, kinds } = times.into();
            if own >= recorded + GROWTH_SECONDS_MIN {
                recorded = own;
                events.add(Line::EngineTime { engine_seconds: self.engine_seconds + own, kinds });
            }
        }
    }
}

fn read_if_present(path: &Path) -> io::Result<Box<dyn BufRead>> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Box::new(io::empty())),
        opened => {
            let file = opened?;
            let length = file.metadata()?.len();
            Ok(Box::new(BufReader::new(file.take(length))))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two roots of an earlier release have ended, one more has ended, and the last has died.
    const EVENTS_OF_FOUR_ROOTS: &str = r#"
{"event":"run_finished","status":"failed","message":"","engine_seconds":2.0,"bytes_redone":7}
{"event":"run_finished","status":"failed","message":"","engine_seconds":3.0,"bytes_redone":0}
{"event":"engine_time","engine_seconds":6.0}
{"event":"run_finished","status":"failed","message":"","engine_seconds":8.0,"added_engine_seconds":3.0,"bytes_redone":7}
{"event":"engine_time","engine_seconds":9.5}
{"event":"engine_time","engine_seconds":1"#;
    const TOTALS: Totals = Totals { engine_seconds: 9.5, ended_seconds: 8.0, bytes_redone: 7 };

    #[test]
    fn each_root_counts_once() {
        assert_eq!(Totals::of_lines(EVENTS_OF_FOUR_ROOTS.as_bytes()).unwrap(), TOTALS);
        let (older, _) = EVENTS_OF_FOUR_ROOTS.split_once(r#"{"event":"engine_time""#).unwrap();
        assert_eq!(Totals::of_lines(older.as_bytes()).unwrap().engine_seconds, 5.0);
        let own = Outcome { engine_seconds: 4.0, ..Outcome::new(offshoot_core::Status::Succeeded, "") };
        let (whole, added) = TOTALS.complete(own);
        assert_eq!((whole.engine_seconds, added, whole.bytes_redone), (13.5, 5.5, 7));
    }

    #[test]
    fn they_outlast_their_events() {
        let [rotated, summarized] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let events = rotated.path().join(EVENTS);
        std::fs::write(&events, EVENTS_OF_FOUR_ROOTS).unwrap();
        (0..3).for_each(|_| super::super::rotation::rotate(&events).unwrap());
        std::fs::write(summarized.path().join(ATTEMPTS), Totals::summarize(EVENTS_OF_FOUR_ROOTS.as_bytes())).unwrap();
        assert_eq!([rotated, summarized].map(|state| Totals::of_state(state.path()).unwrap()), [TOTALS; 2]);
    }
}
