//! Runs that have waited without a root, and now need one in order to end.
//!
//! They go before all others. So that long runs can't hold them up, they also have *spare* places: while none is free, up to a
//! quarter of the limit may be running for the same reason.

use super::database::{Db, values};
use super::rows::{self, Row};
use crate::Result;
use std::collections::HashMap;

const PLACES_PER_SPARE: u32 = 4;

struct Reason {
    /// As of when the run was started, or else of `?1`.
    condition: &'static str,
    spares_min: u32,
}

/// They are counted apart, since a run that is due may yet get its engine, and keep its place.
const REASONS: [Reason; 2] = [
    Reason { condition: "(cancelling OR timeout_at <= coalesce(started_at, ?1))", spares_min: 1 },
    Reason { condition: "NOT cancelling AND deadline_at <= coalesce(started_at, ?1)", spares_min: 0 },
];

impl Reason {
    fn runs(&self, status: &str) -> String {
        format!("runs WHERE status = '{status}' AND has_waited = TRUE AND {}", self.condition)
    }

    fn by_team(&self, db: &dyn Db, status: &str, now: f64) -> Result<HashMap<String, u32>> {
        let sql = format!("SELECT team, count(*) FROM {} GROUP BY team", self.runs(status));
        Ok(db.tuples(&sql, values![now])?.into_iter().collect())
    }

    /// Of the `running` ones, `alike` were started for this reason.
    fn places(&self, limit: u32, running: u32, alike: u32) -> u32 {
        let spares = limit.div_ceil(PLACES_PER_SPARE).max(self.spares_min);
        limit.saturating_sub(running).max(spares.saturating_sub(alike))
    }
}

pub fn is_any_queued(db: &dyn Db) -> Result<bool> {
    let all = REASONS.map(|reason| format!("SELECT id FROM {}", reason.runs("queued"))).join(" UNION ALL ");
    Ok(!db.query(&format!("{all} LIMIT 1"), values![db.now()?])?.is_empty())
}

/// As [`super::shares::claim`]. It adds them to each team's `running` runs.
pub fn claim(
    db: &dyn Db,
    replica: &str,
    running_max: u32,
    room: u32,
    limit_of: impl Fn(&str) -> u32,
    running: &mut HashMap<String, u32>,
) -> Result<Vec<Row>> {
    let mut claimed = Vec::new();
    if room == 0 || !is_any_queued(db)? {
        return Ok(claimed);
    }
    let now = db.now()?;
    for reason in REASONS {
        let (mut alike, mut queued) = (reason.by_team(db, "running", now)?, reason.by_team(db, "queued", now)?);
        let places = reason.places(running_max, running.values().sum(), alike.values().sum());
        for _ in 0..places.min(room - claimed.len() as u32) {
            let of = |counts: &HashMap<String, u32>, team: &str| counts.get(team).copied().unwrap_or(0);
            let open = queued.iter_mut().filter(|(team, left)| {
                **left > 0 && reason.places(limit_of(team), of(running, team), of(&alike, team)) > 0
            });
            let Some((team, left)) = open.min_by_key(|(team, _)| (of(&alike, team), *team)) else { break };
            let oldest = format!("SELECT * FROM {} AND team = ?2 ORDER BY number LIMIT 1", reason.runs("queued"));
            for row in rows::all(db, &oldest, values![now, team])? {
                claimed.push(rows::dequeue(db, replica, &row, row.run.cancelling)?);
            }
            *left -= 1;
            [&mut alike, &mut *running].into_iter().for_each(|counts| *counts.entry(team.clone()).or_default() += 1);
        }
    }
    Ok(claimed)
}
