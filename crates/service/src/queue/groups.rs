//! A group's runs run one at a time, in the order of their submission. Each team has its own groups.
//!
//! Only the oldest open run of a group may start. As it does, every older one is marked as superseded, and can never be
//! open again. So no run of a group starts after a later one has.

use super::database::{Db, values};
use super::rows::{self, Cancel, Row};
use crate::model::Run;
use crate::{Error, Result};

/// A condition on the row `candidate`.
pub const IS_FIRST: &str = "(candidate.group_name IS NULL OR NOT EXISTS (SELECT 1 FROM runs WHERE team = candidate.team
    AND group_name = candidate.group_name AND finished_at IS NULL AND number < candidate.number))";
const IS_OLDER: &str = "team = ?1 AND group_name = ?2 AND number < ?3";

/// The id of the group's oldest open run.
pub fn first(db: &dyn Db, team: &str, group: &str) -> Result<Option<String>> {
    let sql = "SELECT id FROM runs WHERE team = ?1 AND group_name = ?2 AND finished_at IS NULL ORDER BY number LIMIT 1";
    Ok(db.column(sql, values![team, group])?.pop())
}

pub fn supersede_older(db: &dyn Db, Row { run, number, .. }: &Row) -> Result {
    let Some(group) = &run.group else { return Ok(()) };
    let sql = format!("UPDATE runs SET superseded_by = ?4 WHERE {IS_OLDER} AND superseded_by IS NULL");
    db.execute(&sql, values![run.team, group, number, run.id])
}

/// Gives those that were open, each with what has become of it.
pub fn cancel_older(db: &dyn Db, replica: &str, row: &Row) -> Result<Vec<(Row, Cancel)>> {
    supersede_older(db, row)?;
    let sql = format!("SELECT id FROM runs WHERE {IS_OLDER} AND finished_at IS NULL");
    let open = db.column::<String>(&sql, values![row.run.team, row.run.group, row.number])?;
    // A transaction can't wait for the store, so a supervisor finds out whether a queued one has begun.
    open.iter().map(|id| db.announce(id).and_then(|()| rows::cancel(db, replica, id, true))).collect()
}

/// Those of its group that a run has cancelled.
pub fn cancelled_by(db: &dyn Db, run: &Run) -> Result<Vec<Row>> {
    let sql = "SELECT * FROM runs WHERE status = 'running' AND cancelling AND superseded_by = ?1 UNION ALL
        SELECT * FROM runs WHERE finished_at >= ?2 AND outputs != 'unfetched' AND superseded_by = ?1";
    rows::all(db, sql, values![run.id, run.submitted_at])
}

/// Gives a run that has come back after a restore a supervisor at once, if a later one of its group is now ahead of it. Any
/// root that it has may finish, since the later one waits for that. Then comes [`cancel_if_overtaken`].
pub fn dequeue_if_overtaken(db: &dyn Db, replica: &str, row: &Row) -> Result<Option<(Row, Cancel)>> {
    let Row { run, number, .. } = row;
    let sql = format!(
        "SELECT id FROM runs WHERE {IS_OLDER} AND submitted_at > ?4 AND (turns > 0 OR finished_at IS NULL) LIMIT 1"
    );
    let Some(later) = db.column::<String>(&sql, values![run.team, run.group, number, run.submitted_at])?.pop() else {
        return Ok(None);
    };
    db.execute("UPDATE runs SET superseded_by = ?2 WHERE id = ?1", values![run.id, later])?;
    rows::dequeue(db, replica, row, false).map(Some)
}

pub fn cancel_if_overtaken(db: &dyn Db, row: &Row) -> Result {
    let sql = "UPDATE runs SET cancelling = TRUE WHERE id = ?1 AND status = 'running'
        AND EXISTS (SELECT 1 FROM runs AS other WHERE other.id = runs.superseded_by AND other.number < runs.number)";
    db.execute(sql, values![row.run.id])
}

pub fn check_not_superseded(run: &Run) -> Result {
    let Some((later, group)) = run.superseded_by.as_ref().zip(run.group.as_ref()) else { return Ok(()) };
    Err(Error::Conflict(format!(
        "run {later} of the group `{group}` has superseded it, and this one could undo that. Submit it again instead"
    )))
}

/// Under a new id, a run would leave its group.
pub fn check_take_over(db: &dyn Db, state_url: &str) -> Result {
    let sql = "SELECT id FROM runs WHERE state_url = ?1 AND group_name IS NOT NULL";
    db.column::<String>(sql, values![state_url])?.pop().map_or(Ok(()), |id| {
        Err(Error::Conflict(format!("that is run {id} of this service, which is in a group. Resume it by its id")))
    })
}

/// Cancels a run that finds that a later one has started, unless only a change of the database's clock makes that look later.
pub fn yield_to(db: &dyn Db, row: &Row, later: &str) -> Result {
    let sql = "UPDATE runs SET cancelling = TRUE, superseded_by = ?2 WHERE id = ?1 AND status = 'running'
        AND NOT EXISTS (SELECT 1 FROM runs AS other WHERE other.id = ?2 AND other.number < runs.number)";
    db.execute(sql, values![row.run.id, later])
}
