//! Adds up each run's events, for the history of its pipeline, the usage of its team and `/metrics`.
//!
//! A run is *due* from the transaction that ends or parks it. Its events are then read from where the last reading stopped.
//! One transaction moves that offset and adds the usage, unless the offset has moved meanwhile. So each second counts once,
//! whichever roots and replicas the run has had. No run ever waits for this.

pub mod history;
mod meter;
mod steps;
mod test_results;
pub mod usage;

use super::database::{Db, from_json, values};
use super::rows::{self, Row};
use super::watches::Events;
use super::{Queue, log_failure};
use crate::Result;
use crate::model::Run;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, timeout};

/// Of one transaction.
const BATCH_RUNS_MAX: usize = rows::IDS_AT_ONCE_MAX;
const READS_AT_ONCE_MAX: usize = 16;
/// A run with more events takes turns with the others.
const READ_BYTES_MAX: u64 = 4 << 20;
/// Runs that end within this share a transaction.
const GATHERING_TIME: Duration = Duration::from_millis(100);
/// For what another replica has left, and what couldn't be read.
const LOOK_PERIOD: Duration = Duration::from_secs(5);
const PRUNING_PERIOD: Duration = Duration::from_mins(1);
/// An answer waits this long for the runs that have just ended.
const CATCHING_UP_TIME_MAX: Duration = Duration::from_secs(1);
/// It is part of the keys of indexes, which PostgreSQL limits.
const PIPELINE_BYTES_MAX: usize = 255;

#[derive(Default)]
pub struct Tallies {
    /// Raised once a run is due.
    pub news: Notify,
    turn: Mutex<()>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Tally {
    meter: meter::Meter,
    steps: steps::Steps,
    /// The last event isn't an ending.
    is_open: bool,
}

/// A run that is due, and how far its events have been read.
struct Reading {
    id: String,
    due_at: f64,
    began_at_offset: u64,
    offset: u64,
    tally: Tally,
    charges: usage::Charges,
    /// Unless all have been read, when to go on.
    pause: Option<Duration>,
}

/// A run that no pipeline has started goes by its name.
fn pipeline_of(run: &Run) -> &str {
    shortened(run.trigger.as_ref().map_or(&run.name, |trigger| &trigger.pipeline))
}

fn shortened(pipeline: &str) -> &str {
    &pipeline[..pipeline.floor_char_boundary(PIPELINE_BYTES_MAX)]
}

/// It belongs in the transaction that ends or parks the run.
pub fn note_due(db: &dyn Db, replica: &str, Row { run, number, .. }: &Row) -> Result {
    let sql = "INSERT INTO tallies (id, run_number, team, pipeline, replica, due_at) VALUES (?1, ?2, ?3, ?4, ?5, ?6)
        ON CONFLICT (id) DO UPDATE SET run_number = ?2, replica = ?5, due_at = ?6";
    db.execute(sql, values![run.id, number, run.team, pipeline_of(run), replica, db.now()?])
}

/// Its usage stays.
pub fn forget(db: &dyn Db, id: &str) -> Result {
    db.execute("DELETE FROM tallies WHERE id = ?1", values![id])
}

pub async fn keep_up(queue: Arc<Queue>) {
    let mut pruning_at = Instant::now() + PRUNING_PERIOD;
    loop {
        while queue.tally_some().await.inspect_err(log_failure).unwrap_or(false) {}
        if pruning_at <= Instant::now() {
            pruning_at = Instant::now() + PRUNING_PERIOD;
            while queue.database.write(usage::prune).await.inspect_err(log_failure).unwrap_or(false) {}
        }
        _ = timeout(LOOK_PERIOD, queue.tallies.news.notified()).await;
        sleep(GATHERING_TIME).await;
    }
}

impl Queue {
    /// Returns once the runs that have just ended here are counted, or soon anyway.
    pub(super) async fn catch_up_with_tallies(self: &Arc<Self>) {
        let queue = self.clone();
        // A request that hangs up mustn't part a commit from its metric.
        let task = tokio::spawn(async move {
            let Ok(turn) = timeout(CATCHING_UP_TIME_MAX, queue.tallies.turn.lock()).await else { return };
            _ = queue.tally_in_turn().await;
            drop(turn);
        });
        _ = timeout(CATCHING_UP_TIME_MAX, task).await;
    }

    async fn tally_some(&self) -> Result<bool> {
        let _turn = self.tallies.turn.lock().await;
        self.tally_in_turn().await
    }

    /// Says whether more may be due.
    async fn tally_in_turn(&self) -> Result<bool> {
        let replica = self.replica.clone();
        let due = self.database.search(move |db| due(db, &replica)).await?;
        if due.is_empty() {
            return Ok(false);
        }
        let readings = stream::iter(due).map(async |(mut reading, row)| {
            if let Some(row) = row
                && let Err(error) = reading.read(self, self.located(row)).await
            {
                log!("run {} isn't in the history and the usage yet: {error}", reading.id);
                reading.pause = Some(LOOK_PERIOD * 2);
            }
            reading
        });
        let readings: Vec<_> = readings.buffer_unordered(READS_AT_ONCE_MAX).collect().await;
        let has_more = readings.len() == BATCH_RUNS_MAX || readings.iter().any(|it| it.pause == Some(Duration::ZERO));
        self.metrics.add_used_seconds(self.database.write(move |db| save(db, readings)).await?.max(0.0));
        Ok(has_more)
    }
}

/// This replica's, and those of any that is gone. A run that an earlier release has removed has no row.
fn due(db: &dyn Db, replica: &str) -> Result<Vec<(Reading, Option<Row>)>> {
    let sql = format!(
        "SELECT id, due_at, events_offset, json FROM tallies WHERE due_at <= ?2
        AND (replica = ?1 OR replica NOT IN (SELECT id FROM replicas)) ORDER BY due_at LIMIT {BATCH_RUNS_MAX}"
    );
    let due = db.tuples::<(String, f64, u64, String)>(&sql, values![replica, db.now()?])?;
    if due.is_empty() {
        return Ok(Vec::new());
    }
    let rows = rows::get_each(db, &Vec::from_iter(due.iter().map(|(id, ..)| &**id)));
    let pair = |((id, due_at, offset, json), row): ((_, _, _, String), Result<Row>)| {
        let (tally, charges) = (from_json(&json)?, Default::default());
        let reading = Reading { id, due_at, began_at_offset: offset, offset, tally, charges, pause: None };
        match row {
            Err(crate::Error::NotFound) => Ok((reading, None)),
            row => Ok((reading, Some(row?))),
        }
    };
    due.into_iter().zip(rows).map(pair).collect()
}

impl Reading {
    async fn read(&mut self, queue: &Queue, row: Row) -> Result {
        // The state of a run that was taken over has endings that were another run's.
        let is_taken_over = row.term_in_store().is_some() && !row.run.state.ends_with(&row.run.id);
        let (run, mut events) = (&row.run, Events::from(self.offset));
        let (mut is_inherited, mut added, mut may_close) = (false, Vec::new(), true);
        let outcome = loop {
            if self.offset > self.began_at_offset + READ_BYTES_MAX && !is_inherited {
                self.pause = Some(Duration::ZERO);
                break Ok(());
            }
            let next = if row.terms == 0 && !is_taken_over { Ok(Vec::new()) } else { events.next(queue, run).await };
            let next = match next {
                Ok(next) if !next.is_empty() => next,
                // A run stays due until it has been read, so this is tried until the store is back.
                Ok(_) if self.tally.is_open && std::mem::take(&mut may_close) => {
                    match queue.close_reports_late(&row).await {
                        Ok(()) => continue,
                        failed => break failed,
                    }
                }
                other => break other.map(drop),
            };
            for (offset, event) in next {
                let time = event["time"].as_f64().unwrap_or(run.submitted_at);
                (self.offset, is_inherited) = (offset, is_taken_over && time < run.submitted_at);
                self.tally.is_open = event["event"] != "run_finished";
                self.tally.steps.note(&event);
                added.extend(self.tally.meter.note(&event).into_iter().map(|(needs, seconds)| (time, needs, seconds)));
                if is_inherited && event["event"] == "run_finished" {
                    added.clear();
                }
            }
        };
        // The service that has taken it counts all since its last ending.
        if row.has_gone_elsewhere() {
            added.clear();
        }
        self.charges = usage::Charges::of(&run.team, pipeline_of(run), added);
        outcome
    }
}

/// Gives the engine seconds that it has added. A run that has ended again meanwhile stays due.
fn save(db: &dyn Db, readings: Vec<Reading>) -> Result<f64> {
    let sql = "UPDATE tallies SET events_offset = ?3, json = ?4, due_at = CASE WHEN due_at = ?5 THEN ?6 ELSE due_at END
        WHERE id = ?1 AND events_offset = ?2 RETURNING id";
    let (now, mut all) = (db.now()?, usage::Charges::default());
    for Reading { id, due_at, began_at_offset, offset, tally, charges, pause } in readings {
        let (json, next) = (json!(tally).to_string(), pause.map(|pause| now + pause.as_secs_f64()));
        if !db.query(sql, values![id, began_at_offset, offset, json, due_at, next])?.is_empty() {
            all.extend(charges);
        }
    }
    all.save(db)
}

/// For a run whose queue moves to another database. What the old one hasn't read stays due.
pub fn insert_moved(db: &dyn Db, row: &Row, mut record: super::database::Record) -> Result {
    record.set("run_number", row.number);
    forget(db, &row.run.id).and_then(|()| super::moving::insert(db, "tallies", &record))
}
