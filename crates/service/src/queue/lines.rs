//! Runs that wait for an engine without a root. The orchestrator hears of them, and calls each when its turn is near.
//!
//! Such a run is [waiting](super::waiting), and also joins the queue again when its `--deadline` or `--timeout` is up. So
//! only a root ever ends it. Time in which the service is down doesn't count toward the deadline, since nobody asks then.

use super::database::{Db, Record, from_json, values};
use super::opening::{set, setting};
use super::rows::Row;
use super::{Queue, log_failure, waiting};
use crate::Result;
use offshoot_core::{Comeback, Parked};
use offshoot_graph::Needs;
use offshoot_orchestrator::parked::{Call, ParkedClient, ParkedLine};
use offshoot_run::KeptTurn;
use serde_json::json;
use std::io::ErrorKind::PermissionDenied;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const REPORT_PERIOD: Duration = Duration::from_millis(200);
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// Counting the lines takes no more than one part in this many of the time.
const COUNTING_SHARE: u32 = 10;
/// The last time that any replica looked after the lines. After a longer gap than this, the service has been down.
const TENDED_AT: &str = "lines tended at";
const GAP_SECONDS_MAX: f64 = 5.0;
const IS_IN_LINE: &str = "lacks = ?1 AND team = ?2 AND priority = ?3 AND status = 'waiting'";

/// What a run that was parked for an engine keeps. Times are Unix seconds.
#[derive(Clone, Debug)]
pub struct Turn {
    needs: Needs,
    subgraph: String,
    deadline_at: f64,
    timeout_at: Option<f64>,
}

impl Turn {
    pub fn read(record: &Record) -> Result<Option<Self>> {
        // An earlier release's queue is read without these columns.
        let Some(needs) = record.get::<Option<String>>("lacks").ok().flatten() else { return Ok(None) };
        Ok(Some(Self {
            needs: from_json(&needs)?,
            subgraph: record.get("lacking_subgraph")?,
            deadline_at: record.get("deadline_at")?,
            timeout_at: record.get("timeout_at")?,
        }))
    }
}

/// For the root that follows a parked one. After a root's death, the times count afresh.
pub fn kept_turn(row: &Row, now: f64) -> Option<KeptTurn> {
    let Turn { needs, subgraph, deadline_at, timeout_at } =
        row.turn.clone().filter(|_| row.has_waited && row.run.deaths == 0)?;
    let between = |from: f64, to: f64| Duration::try_from_secs_f64((to - from).max(0.0)).unwrap_or(Duration::MAX);
    Some(KeptTurn {
        comeback: Comeback { subgraph, needs, deadline_left: between(now, deadline_at) },
        age: between(row.run.submitted_at, now),
        timeout_left: timeout_at.map(|at| between(now, at)),
    })
}

/// What the run waits for in words, and until when at most, with any approvals that it also waits for.
pub fn describe(parked: Option<&Parked>, approvals: (String, f64), now: f64) -> (String, f64) {
    let Some(Parked { shortfall: Some(lack), timeout_left, .. }) = parked else { return approvals };
    let timeout_at = timeout_left.map_or(f64::MAX, |left| now + left.as_secs_f64());
    match approvals {
        // A change in these words tells of an answer.
        (waits_for, until) if !waits_for.is_empty() => (waits_for, until.min(timeout_at)),
        _ => (format!("{}: {}", lack.needs, lack.reason).replace('\0', ""), timeout_at),
    }
}

/// What the orchestrator had said as the run was parked may no longer hold.
pub fn drop_last_reason(Row { run, turn, .. }: &mut Row) {
    let Some(lacked) = turn.as_ref().map(|turn| format!("{}: ", turn.needs)) else { return };
    if let Some(words) = run.waits_for.as_mut().filter(|words| words.starts_with(&lacked)) {
        *words = lacked + "the orchestrator doesn't answer";
    }
}

pub fn has_any(db: &dyn Db) -> Result<bool> {
    Ok(!db
        .query("SELECT id FROM runs WHERE lacks IS NOT NULL AND status IN ('waiting', 'queued') LIMIT 1", &[])?
        .is_empty())
}

/// Call it each second while there are any, and before their deadlines are gone by.
pub fn tend(db: &dyn Db) -> Result {
    let now = db.now()?;
    let gap = setting(db, TENDED_AT)?.and_then(|at| at.parse().ok()).map_or(0.0, |at: f64| now - at);
    if gap > GAP_SECONDS_MAX {
        let sql = "UPDATE runs SET deadline_at = deadline_at + ?1 WHERE lacks IS NOT NULL AND status IN ('waiting', 'queued')";
        db.execute(sql, values![gap - GAP_SECONDS_MAX])?;
    }
    set(db, TENDED_AT, &now.to_string())
}

/// Call it as the run is parked.
pub fn join(db: &dyn Db, id: &str, parked: Option<&Parked>) -> Result {
    let (lack, now) = (parked.and_then(|it| it.shortfall.as_ref()), db.now()?);
    let timeout_at = parked.filter(|_| lack.is_some()).and_then(|it| it.timeout_left).map(|it| now + it.as_secs_f64());
    lack.map_or(Ok(()), |_| tend(db))?;
    let sql = "UPDATE runs SET lacks = ?2, lacked_engines = ?3, lacking_subgraph = ?4, deadline = ?5, deadline_at = ?6,
        timeout_at = ?7 WHERE id = ?1";
    db.execute(
        sql,
        values![
            id,
            lack.map(|it| json!(it.needs).to_string()),
            lack.map(|it| it.engines),
            lack.map(|it| it.subgraph.replace('\0', "")),
            lack.map(|it| it.deadline.as_secs_f64()),
            lack.map(|it| now + it.deadline_left.as_secs_f64()),
            timeout_at
        ],
    )
}

/// With its kind as it is stored.
pub(super) struct Line(pub ParkedLine, String);

pub(super) fn count(db: &dyn Db) -> Result<Vec<Line>> {
    let sql = "SELECT lacks, team, priority, count(*) FILTER (WHERE status = 'waiting') AS runs,
            count(*) FILTER (WHERE status = 'queued') AS called, CAST(sum(lacked_engines) AS BIGINT) AS engines,
            min(submitted_at) FILTER (WHERE status = 'waiting') AS oldest
        FROM runs WHERE lacks IS NOT NULL AND status IN ('waiting', 'queued') GROUP BY team, priority, lacks";
    let now = db.now()?;
    let read = |record: &Record| {
        let lacks: String = record.get("lacks")?;
        let line = ParkedLine {
            team: record.get("team")?,
            priority: record.get("priority")?,
            needs: from_json(&lacks)?,
            runs: record.get("runs")?,
            oldest_age_ms: ((now - record.get::<Option<f64>>("oldest")?.unwrap_or(now)) * 1e3) as u64,
            called: record.get("called")?,
            engines: record.get("engines")?,
        };
        Ok(Line(line, lacks))
    };
    db.query(sql, &[])?.iter().map(read).collect()
}

/// Gives the runs that have joined the queue.
pub(super) fn follow(db: &dyn Db, Line(line, lacks): &Line, call: Call) -> Result<Vec<String>> {
    let (team, priority) = (&line.team, line.priority);
    let first = format!("SELECT id FROM runs WHERE {IS_IN_LINE} ORDER BY number LIMIT ?4");
    let called = db.column::<String>(&first, values![lacks, team, priority, call.runs])?;
    called.iter().try_for_each(|id| waiting::wake(db, id)).map(|()| called)
}

pub async fn keep_reporting(queue: Arc<Queue>, mut client: ParkedClient) {
    let service = queue.options.shared_state().map_or_else(|| format!("{:x}", fastrand::u64(..)), str::to_owned);
    let mut has_reported_any = false;
    loop {
        let began = Instant::now();
        let lines = queue.database.read(count).await.unwrap_or_default();
        let pause = if lines.is_empty() { IDLE_PERIOD } else { REPORT_PERIOD.max(began.elapsed() * COUNTING_SHARE) };
        if std::mem::replace(&mut has_reported_any, !lines.is_empty()) || !lines.is_empty() {
            let answer = client.report(service.clone(), lines.iter().map(|it| it.0.clone()).collect()).await;
            queue.are_lines_unheard.store(answer.is_err() && !lines.is_empty(), Ordering::Relaxed);
            let calls = match answer {
                Ok(calls) => calls,
                // Their roots can queue there, or fail by name.
                Err(error) if error.kind() == PermissionDenied => {
                    lines.iter().map(|line| Call::of(line.0.runs)).collect()
                }
                Err(_) => Vec::new(),
            };
            queue.follow_calls(lines.into_iter().zip(calls).filter(|(_, call)| call.runs > 0).collect()).await;
        }
        sleep(pause.min(IDLE_PERIOD * 5)).await;
    }
}

impl Queue {
    async fn follow_calls(&self, calls: Vec<(Line, Call)>) {
        if calls.is_empty() {
            return;
        }
        let job = move |db: &dyn Db| calls.iter().map(|(line, call)| follow(db, line, *call)).collect();
        let called: Vec<Vec<String>> = self.database.write(job).await.inspect_err(log_failure).unwrap_or_default();
        called.iter().flatten().for_each(|id| self.changes.raise(id));
        self.dispatch.notify_one();
    }
}
