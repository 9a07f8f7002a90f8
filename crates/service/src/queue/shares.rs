//! Shares the queue, and the places of running runs, fairly between teams.

use super::database::{Db, values};
use super::groups::IS_FIRST;
use super::rows::{self, Row};
use crate::model::RunStatus;
use crate::{Error, Result};

/// A team with runs that wait.
struct Team {
    name: String,
    waiting: u32,
    oldest: i64,
    running: u32,
    last_started_at: f64,
}

/// With a `replica`, only the runs that it may claim count.
fn waiting_teams(db: &dyn Db, replica: Option<&str>) -> Result<Vec<Team>> {
    let sql = format!(
        "SELECT team, count(*), min(number),
            (SELECT count(*) FROM runs WHERE status = 'running' AND team = candidate.team),
            (SELECT coalesce(max(started_at), 0.0) FROM runs WHERE team = candidate.team)
        FROM runs AS candidate WHERE status = 'queued' AND instr(coalesce(?1, home), home) = 1
            AND (?1 IS NULL OR {IS_FIRST}) GROUP BY team"
    );
    let read =
        |(name, waiting, oldest, running, last_started_at)| Team { name, waiting, oldest, running, last_started_at };
    Ok(db.tuples(&sql, values![replica])?.into_iter().map(read).collect())
}

/// A full queue still takes runs from a team that has less than an equal share of it.
pub fn check_room(db: &dyn Db, team: &str, queued_max: u32) -> Result {
    let queued = rows::count(db, RunStatus::Queued)?;
    if queued < queued_max {
        return Ok(());
    }
    let teams = waiting_teams(db, None)?;
    match teams.iter().find(|waiting| waiting.name == team) {
        Some(team) if team.waiting >= queued_max / teams.len() as u32 => {
            Err(Error::Busy(format!("the queue is full: {queued} runs are waiting")))
        }
        _ => Ok(()),
    }
}

/// Gives each free place to the team that has fewest, or else to the one that has gone longest without a new one.
pub fn claim(db: &dyn Db, replica: &str, running_max: u32, limit_of: impl Fn(&str) -> u32) -> Result<Vec<Row>> {
    let free = running_max.saturating_sub(rows::count(db, RunStatus::Running)?) as usize;
    let (mut teams, mut claimed) = (if free > 0 { waiting_teams(db, Some(replica))? } else { Vec::new() }, Vec::new());
    while claimed.len() < free {
        teams.retain(|team| team.waiting > 0 && team.running < limit_of(&team.name));
        let rank = |team: &&mut Team| (team.running, (team.last_started_at * 1e6) as i64, team.oldest);
        let Some(team) = teams.iter_mut().min_by_key(rank) else { break };
        let row = rows::claim(db, replica, &team.name)?;
        (team.waiting, team.running) = (team.waiting - 1, team.running + 1);
        team.last_started_at = row.run.started_at.unwrap_or_default();
        claimed.push(row);
    }
    Ok(claimed)
}
