//! A group's runs run one at a time, in the order of their submission. Each team has its own groups.
//!
//! Only the oldest open run of a group may start. As it does, every older one is marked as superseded, and can never be
//! open again. So no run of a group starts after a later one has. That holds without the database too, through
//! the group's [note](offshoot_run::group).

use super::database::{Db, values};
use super::rows::{self, Cancel, Row};
use crate::model::Run;
use crate::{Error, Result, ServeOptions, blocking};
use offshoot_run::group::{Member, Note, Place, doubt, number_at};

/// A condition on the row `candidate`.
pub const IS_FIRST: &str = "(candidate.group_name IS NULL OR NOT EXISTS (SELECT 1 FROM runs WHERE team = candidate.team
    AND group_name = candidate.group_name AND finished_at IS NULL AND number < candidate.number))";
const IS_OLDER: &str = "team = ?1 AND group_name = ?2 AND number < ?3";

/// It rises even if the clock goes back. `noted` is the latest in the group's note.
pub fn next_number(db: &dyn Db, team: &str, group: &str, noted: u64, now: f64) -> Result<u64> {
    let sql = "SELECT * FROM runs WHERE team = ?1 AND group_name = ?2 AND superseded_by IS NULL
        ORDER BY number DESC LIMIT 1";
    let last = rows::all(db, sql, values![team, group])?.pop().map_or(0, |row| row.group_number);
    Ok(number_at(now).max(last.max(noted) + 1))
}

fn hash(team: &str, group: &str) -> blake3::Hash {
    blake3::hash(format!("{team}\n{group}").as_bytes())
}

/// It lies beside the states.
pub fn note(options: &ServeOptions, team: &str, group: &str) -> Note {
    let in_bucket = |prefix| Note(format!("{prefix}/.offshoot/groups-2/{}", hash(team, group)));
    options.state.as_ref().map_or_else(|| local_note(options, team, group), in_bucket)
}

pub fn local_note(options: &ServeOptions, team: &str, group: &str) -> Note {
    Note(options.data.join("groups").join(hash(team, group).to_string()).to_string_lossy().into())
}

pub fn place(options: &ServeOptions, Row { run, group_number, may_have_begun, .. }: &Row) -> Option<Place> {
    let (group, member) = (run.group.clone()?, Member { number: *group_number, id: run.id.clone() });
    let earlier = |prefix| format!("{prefix}/.offshoot/groups/{}", hash(&run.team, &group));
    let earlier_note = options.shared_state().map(earlier);
    Some(Place { note: note(options, &run.team, &group), group, member, earlier_note, is_in_doubt: *may_have_begun })
}

pub async fn with_note<T: Send + 'static>(
    note: &Note,
    call: impl FnOnce(&Note) -> std::io::Result<T> + Send + 'static,
) -> Result<T> {
    let note = note.clone();
    let unavailable = |error| Error::Unavailable(format!("cannot use the note of a run's group: {error}"));
    blocking(move || call(&note).map_err(unavailable)).await
}

/// The id of the group's oldest open run.
pub fn first(db: &dyn Db, team: &str, group: &str) -> Result<Option<String>> {
    let sql = "SELECT id FROM runs WHERE team = ?1 AND group_name = ?2 AND finished_at IS NULL ORDER BY number LIMIT 1";
    Ok(db.column(sql, values![team, group])?.pop())
}

/// The run that has its group's turn, or had it last.
pub fn holder(db: &dyn Db, Row { run, .. }: &Row) -> Result<Option<Row>> {
    let sql =
        "SELECT * FROM runs WHERE team = ?1 AND group_name = ?2 AND superseded_by IS NULL ORDER BY number LIMIT 1";
    Ok(rows::all(db, sql, values![run.team, run.group])?.pop())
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
        SELECT * FROM runs WHERE status = 'queued' AND has_waited = TRUE AND cancelling AND superseded_by = ?1 UNION ALL
        SELECT * FROM runs WHERE finished_at >= ?2 AND outputs != 'unfetched' AND superseded_by = ?1";
    rows::all(db, sql, values![run.id, run.submitted_at])
}

pub fn check_not_superseded(Row { run, may_have_begun, .. }: &Row, again: &[String]) -> Result {
    let Some(group) = &run.group else { return Ok(()) };
    let Some(later) = &run.superseded_by else {
        return doubt(group, again).filter(|_| *may_have_begun).map_or(Ok(()), |why| Err(Error::Conflict(why)));
    };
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

/// Cancels a run that finds a later one in its group's note.
pub fn yield_to(db: &dyn Db, row: &Row, later: &str) -> Result {
    let sql = "UPDATE runs SET cancelling = TRUE, superseded_by = coalesce(superseded_by, ?2)
        WHERE id = ?1 AND status = 'running'";
    db.execute(sql, values![row.run.id, later])
}
