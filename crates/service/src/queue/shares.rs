//! Shares the queue, and the places of running runs, fairly between teams.

use super::database::{Db, values};
use super::groups::IS_FIRST;
use super::rows::{self, Row};
use super::{counts, endings};
use crate::model::RunStatus;
use crate::{Error, Result};
use std::collections::HashMap;

/// A team with runs that may start.
struct Team {
    name: String,
    startable: u32,
    running: u32,
    /// When it was last given a place: the turn within this claim, or else the time in microseconds, and its oldest run.
    last_served: (u32, i64, i64),
    given: u32,
}

/// It counts no more than `free` runs of each.
fn waiting_teams(db: &dyn Db, free: u32, running: &HashMap<String, u32>) -> Result<Vec<Team>> {
    let startable = format!(
        "SELECT number FROM runs AS candidate WHERE status = 'queued' AND team = counts.team AND {IS_FIRST} ORDER BY number"
    );
    let sql = format!(
        "SELECT team, (SELECT count(*) FROM ({startable} LIMIT ?1) AS startable), ({startable} LIMIT 1),
            (SELECT coalesce(max(started_at), 0.0) FROM runs WHERE team = counts.team)
        FROM run_counts AS counts WHERE status = 'queued' AND runs > 0 GROUP BY team"
    );
    let team = |(name, startable, oldest, started_at): (String, _, Option<i64>, f64)| Team {
        running: running.get(&name).copied().unwrap_or(0),
        name,
        startable,
        last_served: (0, (started_at * 1e6) as i64, oldest.unwrap_or_default()),
        given: 0,
    };
    Ok(db.tuples(&sql, values![free])?.into_iter().map(team).collect())
}

/// A full queue still takes runs from a team that has less than an equal share of it.
pub fn check_room(db: &dyn Db, team: &str, queued_max: u32) -> Result {
    let teams = counts::by_team(db, RunStatus::Queued)?;
    let queued: u32 = teams.values().sum();
    match teams.get(team) {
        Some(&own) if queued >= queued_max && own >= queued_max / teams.len() as u32 => {
            Err(Error::Busy(format!("the queue is full: {queued} runs are waiting")))
        }
        _ => Ok(()),
    }
}

/// Gives each free place to the team that has fewest, or else to the one that has gone longest without a new one. It gives no
/// more than `room`, and each team's in one statement. The [`endings`] go first.
pub fn claim(
    db: &dyn Db,
    replica: &str,
    running_max: u32,
    room: u32,
    limit_of: impl Fn(&str) -> u32,
) -> Result<Vec<Row>> {
    let mut running = counts::by_team(db, RunStatus::Running)?;
    let first = endings::claim(db, replica, running_max, room, &limit_of, &mut running)?;
    let free = running_max.saturating_sub(running.values().sum()).min(room - first.len() as u32);
    let mut teams = if free > 0 { waiting_teams(db, free, &running)? } else { Vec::new() };
    for turn in 1..=free {
        let open = teams.iter_mut().filter(|it| it.given < it.startable && it.running + it.given < limit_of(&it.name));
        let Some(team) = open.min_by_key(|it| (it.running + it.given, it.last_served)) else { break };
        (team.given, team.last_served.0) = (team.given + 1, turn);
    }
    // So that their runs' times say the same to the next claim.
    teams.sort_by_key(|team| team.last_served);
    let sets = teams.iter().filter(|team| team.given > 0).map(|team| rows::claim(db, replica, &team.name, team.given));
    Ok([Ok(first)].into_iter().chain(sets).collect::<Result<Vec<_>>>()?.concat())
}
