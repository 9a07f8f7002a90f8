//! Shares the queue, and the places of running runs, fairly between teams.

use super::database::Db;
use super::groups::IS_FIRST;
use super::rows::{self, Row};
use crate::model::RunStatus;
use crate::{Error, Result};
use std::collections::HashMap;

/// A team with runs that wait.
struct Team {
    name: String,
    waiting: u32,
    oldest: i64,
    last_started_at: f64,
}

fn waiting_teams(db: &dyn Db, counts_only_startable: bool) -> Result<Vec<Team>> {
    let condition = if counts_only_startable { IS_FIRST } else { "TRUE" };
    let sql = format!(
        "SELECT team, count(*), min(number),
            (SELECT coalesce(max(started_at), 0.0) FROM runs WHERE team = candidate.team)
        FROM runs AS candidate WHERE status = 'queued' AND {condition} GROUP BY team"
    );
    let read = |(name, waiting, oldest, last_started_at)| Team { name, waiting, oldest, last_started_at };
    Ok(db.tuples(&sql, &[])?.into_iter().map(read).collect())
}

/// It takes a pass over all running runs, so it is empty unless some run waits.
fn running_by_team(db: &dyn Db) -> Result<HashMap<String, u32>> {
    let sql = "SELECT team, count(*) FROM runs
        WHERE status = 'running' AND (SELECT min(team) FROM runs WHERE status = 'queued') IS NOT NULL GROUP BY team";
    Ok(db.tuples(sql, &[])?.into_iter().collect())
}

/// A full queue still takes runs from a team that has less than an equal share of it.
pub fn check_room(db: &dyn Db, team: &str, queued_max: u32) -> Result {
    let queued = rows::count(db, RunStatus::Queued)?;
    if queued < queued_max {
        return Ok(());
    }
    let teams = waiting_teams(db, false)?;
    match teams.iter().find(|waiting| waiting.name == team) {
        Some(team) if team.waiting >= queued_max / teams.len() as u32 => {
            Err(Error::Busy(format!("the queue is full: {queued} runs are waiting")))
        }
        _ => Ok(()),
    }
}

/// Gives each free place to the team that has fewest, or else to the one that has gone longest without a new one.
pub fn claim(db: &dyn Db, replica: &str, running_max: u32, limit_of: impl Fn(&str) -> u32) -> Result<Vec<Row>> {
    let (running, mut claimed) = (running_by_team(db)?, Vec::new());
    let free = running_max.saturating_sub(running.values().sum()) as usize;
    let teams = if free > 0 { waiting_teams(db, true)? } else { Vec::new() };
    let mut teams = Vec::from_iter(teams.into_iter().map(|it| (running.get(&it.name).copied().unwrap_or(0), it)));
    while claimed.len() < free {
        teams.retain(|(running, team)| team.waiting > 0 && *running < limit_of(&team.name));
        let rank = |(running, team): &&mut (u32, Team)| (*running, (team.last_started_at * 1e6) as i64, team.oldest);
        let Some((running, team)) = teams.iter_mut().min_by_key(rank) else { break };
        let row = rows::claim(db, replica, &team.name)?;
        (team.waiting, *running) = (team.waiting - 1, *running + 1);
        team.last_started_at = row.run.started_at.unwrap_or_default();
        claimed.push(row);
    }
    Ok(claimed)
}
