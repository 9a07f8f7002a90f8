//! The operations by which runs that ended long ago are forgotten.

use super::database::{Db, from_json, values};
use super::rows::{self, Row};
use super::{labels, tallies, watches};
use crate::Result;
use crate::model::Run;
use offshoot_run::term::Term;
use serde_json::json;
use std::time::Duration;

/// How long ended runs are kept.
#[derive(Clone, Copy)]
pub struct Limits {
    pub age: Duration,
    pub runs: u32,
    /// The only one for runs with outputs that nobody has fetched.
    pub unfetched_age: Option<Duration>,
}

/// A run that is forgotten, and whose files are still to be removed.
pub struct Expired {
    pub id: String,
    pub state_url: Option<String>,
    /// Its last, if its state is in object storage.
    pub term: Option<Term>,
}

/// Gives the oldest runs that are past a limit, but for the first few.
pub fn due(db: &dyn Db, limits: Limits, count_max: u32, skipped: usize) -> Result<Vec<Row>> {
    let (now, surplus) = (db.now()?, last_surplus_ending(db, limits.runs)?.unwrap_or(0.0));
    let count = count_max as usize + skipped;
    let sql = "SELECT * FROM runs WHERE finished_at <= ?1 AND outputs != 'unfetched' ORDER BY finished_at LIMIT ?2";
    let mut due = rows::all(db, sql, values![(now - limits.age.as_secs_f64()).max(surplus), count])?;
    if let Some(age) = limits.unfetched_age {
        let sql = "SELECT * FROM runs WHERE finished_at <= ?1 AND outputs = 'unfetched' ORDER BY finished_at LIMIT ?2";
        due.extend(rows::all(db, sql, values![now - age.as_secs_f64(), count])?);
    }
    due.sort_by(|a, b| a.run.finished_at.unwrap_or_default().total_cmp(&b.run.finished_at.unwrap_or_default()));
    Ok(due.into_iter().take(count).skip(skipped).collect())
}

impl Row {
    pub fn is_kept_until_fetched(&self) -> bool {
        self.outputs == "unfetched"
    }

    /// That of the last download which a client has stored. Release 0.3.0 noted only that one was sent.
    pub fn receipt(&self) -> Option<&str> {
        self.outputs.strip_prefix("fetched ")
    }
}

/// When the latest run ended of those that are too many.
fn last_surplus_ending(db: &dyn Db, runs_max: u32) -> Result<Option<f64>> {
    // Counting millions takes a while, and their numbers mostly show that there is no need.
    let sql =
        "SELECT (SELECT max(number) FROM runs) - number FROM runs WHERE outputs != 'unfetched' ORDER BY number LIMIT 1";
    if db.column::<i64>(sql, &[])?.pop() < Some(runs_max.into()) {
        return Ok(None);
    }
    let sql = "SELECT finished_at FROM runs WHERE finished_at IS NOT NULL AND outputs != 'unfetched'
        ORDER BY finished_at DESC LIMIT 1 OFFSET ?1";
    Ok(db.column(sql, values![runs_max])?.pop())
}

/// Like the next two, it does nothing to a run that has been resumed since.
pub fn keep_until_fetched(db: &dyn Db, Row { run: ended, outputs, .. }: &Row) -> Result {
    let sql = "UPDATE runs SET outputs = 'unfetched' WHERE id = ?1 AND finished_at = ?2 AND outputs = ?3";
    db.execute(sql, values![ended.id, ended.finished_at, outputs])
}

pub fn note_fetched(db: &dyn Db, ended: &Run, receipt: &str) -> Result {
    let sql = "UPDATE runs SET outputs = ?3 WHERE id = ?1 AND finished_at = ?2";
    db.execute(sql, values![ended.id, ended.finished_at, format!("fetched {receipt}")])
}

/// Of several replicas that try, the first is given the run's files to remove.
pub fn forget(db: &dyn Db, replica: &str, row: &Row) -> Result {
    let sql = "DELETE FROM runs WHERE id = ?1 AND finished_at = ?2 RETURNING state_url";
    let term = row.term_in_store().map(|term| json!(term).to_string());
    db.column::<Option<String>>(sql, values![row.run.id, row.run.finished_at])?.iter().try_for_each(|state_url| {
        labels::forget(db, row).and_then(|()| watches::forget(db, &row.run.id))?;
        tallies::forget(db, &row.run.id)?;
        super::pipelines::note_expiry(db, &row.run)?;
        db.execute("INSERT INTO expired VALUES (?1, ?2, ?3, ?4)", values![row.run.id, term, replica, state_url])
    })
}

/// Those that this replica has forgotten, or one that is gone.
pub fn expired(db: &dyn Db, replica: &str) -> Result<Vec<Expired>> {
    let sql = "SELECT id, state_url, turn FROM expired WHERE replica = ?1 OR replica NOT IN (SELECT id FROM replicas)";
    let read = |(id, state_url, term): (_, _, Option<String>)| {
        Ok(Expired { id, state_url, term: term.as_deref().map(from_json).transpose()? })
    };
    db.tuples(sql, values![replica])?.into_iter().map(read).collect()
}

/// Gives how many were still there.
pub fn clear(db: &dyn Db, ids: &[String]) -> Result<usize> {
    ids.iter().map(|id| Ok(db.query("DELETE FROM expired WHERE id = ?1 RETURNING id", values![id])?.len())).sum()
}

pub fn count_unfetched(db: &dyn Db) -> Result<u32> {
    Ok(db.column("SELECT count(*) FROM runs WHERE outputs = 'unfetched'", &[])?[0])
}

/// Whether any run that is kept could still carry on from this state.
pub fn is_state_kept(db: &dyn Db, state_url: &str) -> Result<bool> {
    Ok(!db.query("SELECT id FROM runs WHERE state_url = ?1", values![state_url])?.is_empty())
}

/// The ids of the runs that are kept, in a range.
pub fn ids_between(db: &dyn Db, first: &str, last: &str) -> Result<Vec<String>> {
    db.column("SELECT id FROM runs WHERE id BETWEEN ?1 AND ?2 ORDER BY id", values![first, last])
}
