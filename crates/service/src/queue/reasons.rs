//! Says why a queued run hasn't started.

use super::database::Db;
use super::rows::Row;
use super::{counts, groups};
use crate::model::RunStatus;
use crate::{Result, ServeOptions};
use std::collections::HashMap;

/// Fills in `waits_for`.
pub fn explain(db: &dyn Db, rows: &mut [Row], options: &ServeOptions, is_disk_full: bool) -> Result {
    let mut queued = rows.iter_mut().map(|row| &mut row.run).filter(|run| run.status == RunStatus::Queued).peekable();
    if queued.peek().is_none() {
        return Ok(());
    }
    let by_team = counts::by_team(db, RunStatus::Running)?;
    let (running, mut firsts) = (by_team.values().sum::<u32>(), HashMap::new());
    for run in queued {
        let key = (run.team.clone(), run.group.clone());
        if let Some(group) = run.group.as_ref().filter(|_| !firsts.contains_key(&key)) {
            firsts.extend(groups::first(db, &run.team, group)?.map(|first| (key.clone(), first)));
        }
        let (team, places, team_places) = (&run.team, options.concurrency, options.concurrency_of(&run.team));
        run.waits_for = Some(match firsts.get(&key).zip(run.group.as_ref()) {
            Some((first, group)) if *first != run.id => {
                format!("run {first}, which is ahead of it in the group `{group}`")
            }
            _ if running >= places => format!("a place: the service is at its --concurrency of {places}"),
            _ if by_team.get(team).unwrap_or(&0) >= &team_places => {
                format!("a place: the team `{team}` is at its --team-concurrency of {team_places}")
            }
            _ if is_disk_full => "room on the service's disk".into(),
            _ => "the service to start it".into(),
        });
    }
    Ok(())
}
