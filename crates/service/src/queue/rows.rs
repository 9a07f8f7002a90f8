//! Every statement on the queue's tables. A run's status changes only here.
//!
//! `queued` leads to `running` or `cancelled`, and `running` to any ending. Any ending but `succeeded` may lead back
//! to `queued`.

use super::{shares, succession};
use crate::model::{Run, RunFilter, RunStatus, Submission};
use crate::{Error, Result, now};
use offshoot_core::Status;
use offshoot_graph::Release;
use offshoot_run::secrets::Sent;
use offshoot_run::turn::Turn;
use rusqlite::{Connection, OptionalExtension, Params, params};
use serde_json::json;
use std::collections::HashSet;

#[derive(Clone, Debug)]
pub struct Row {
    /// Its `state` is empty unless that is a URL.
    pub run: Run,
    pub number: i64,
    pub key: Option<String>,
    pub digest: String,
    pub edition: Release,
    pub turns: u32,
    pub has_run: bool,
    pub known_ending: Option<f64>,
}

pub struct NewRun {
    pub id: String,
    pub key: Option<Key>,
    pub digest: String,
    pub name: String,
    pub owner: Owner,
    pub state_url: Option<String>,
    /// In JSON.
    pub submission: Option<String>,
    pub secrets: Sent,
    pub parts: Vec<String>,
}

/// An idempotency key, as it is stored.
#[derive(Clone)]
pub struct Key(pub String);

impl Key {
    /// No header has a line end, so no two of these are alike, nor is any like a key that the service makes.
    pub fn of_team(team: &str, given: &str) -> Self {
        Self(format!("{team}\n{given}"))
    }
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Owner {
    pub name: String,
    pub team: String,
}

fn read(row: &rusqlite::Row<'_>) -> rusqlite::Result<Row> {
    let run = Run {
        id: row.get("id")?,
        name: row.get("name")?,
        owner: row.get("owner")?,
        team: row.get("team")?,
        status: named(row, "status")?,
        message: row.get("message")?,
        cancelling: row.get("cancelling")?,
        submitted_at: row.get("submitted_at")?,
        queued_at: row.get("queued_at")?,
        started_at: row.get("started_at")?,
        finished_at: row.get("finished_at")?,
        deaths: row.get("deaths")?,
        state: row.get::<_, Option<String>>("state_url")?.unwrap_or_default(),
    };
    Ok(Row {
        run,
        number: row.get("number")?,
        key: row.get("idempotency_key")?,
        digest: row.get("digest")?,
        edition: named(row, "edition")?,
        turns: row.get("turns")?,
        has_run: row.get("has_run")?,
        known_ending: row.get("known_ending")?,
    })
}

fn named<T: serde::de::DeserializeOwned>(row: &rusqlite::Row<'_>, column: &str) -> rusqlite::Result<T> {
    let value = serde_json::from_value(row.get::<_, String>(column)?.into());
    Ok(value.map_err(|error| rusqlite::types::FromSqlError::Other(error.into()))?)
}

fn all(db: &Connection, sql: &str, values: impl Params) -> Result<Vec<Row>> {
    Ok(db.prepare_cached(sql)?.query_map(values, read)?.collect::<Result<_, _>>()?)
}

fn one(db: &Connection, sql: &str, values: impl Params) -> Result<Row> {
    all(db, sql, values)?.pop().ok_or(Error::NotFound)
}

pub fn get(db: &Connection, id: &str) -> Result<Row> {
    one(db, "SELECT * FROM runs WHERE id = ?", [id])
}

/// With its secrets, unless the run has succeeded.
pub fn submission(db: &Connection, id: &str) -> Result<Option<Submission>> {
    let mut statement = db.prepare_cached(
        "SELECT json_set(json, '$.secrets', json(coalesce(secrets, '{}')))
        FROM submissions LEFT JOIN belongings USING (id) WHERE id = ?",
    )?;
    let json: Option<String> = statement.query_row([id], |row| row.get(0)).optional()?;
    json.map(|json| serde_json::from_str(&json)).transpose().map_err(Error::cannot("read the run's submission"))
}

/// Says whether there were secrets among them.
pub fn forget_belongings(db: &Connection, id: &str) -> Result<bool> {
    let mut statement = db.prepare_cached("DELETE FROM belongings WHERE id = ? RETURNING secrets != '{}'")?;
    Ok(statement.query_row([id], |row| row.get(0)).optional()?.unwrap_or(false))
}

/// The parts of uploads that a run may still need.
pub fn used_parts(db: &Connection) -> Result<HashSet<String>> {
    let mut statement = db.prepare_cached("SELECT part.value FROM belongings, json_each(parts) AS part")?;
    Ok(statement.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
}

/// Newest first.
pub fn list(db: &Connection, filter: &RunFilter, before: i64, limit: u32) -> Result<Vec<Row>> {
    // Only a single status gains from the index: with several, all their runs would be sorted.
    let status = if filter.status.is_some() { "status = ?5" } else { "?5 IS NULL" };
    let query = format!(
        "SELECT * FROM runs WHERE {status} AND number < ?1 AND +status IN (SELECT value FROM json_each(?2))
         AND instr(lower(concat_ws(char(10), name, id, owner, team, message)), lower(?3))
         ORDER BY number DESC LIMIT ?4"
    );
    let statuses = json!(filter.statuses()).to_string();
    all(db, &query, params![before, statuses, filter.search, limit, filter.status.map(RunStatus::name)])
}

pub fn running(db: &Connection) -> Result<Vec<Row>> {
    all(db, "SELECT * FROM runs WHERE status = 'running' ORDER BY number DESC", [])
}

/// Those that have, or may have, saved something in object storage, and are still to end.
pub fn inheritable(db: &Connection) -> Result<Vec<Row>> {
    let sql = "SELECT * FROM runs WHERE status IN ('queued', 'running') AND state_url IS NOT NULL AND NOT cancelling
        AND (turns > 0 OR id NOT IN (SELECT id FROM submissions)) ORDER BY number DESC";
    all(db, sql, [])
}

pub fn count(db: &Connection, status: RunStatus) -> Result<u32> {
    let mut statement = db.prepare_cached("SELECT count(*) FROM runs WHERE status = ?")?;
    Ok(statement.query_row([status.name()], |row| row.get(0))?)
}

/// The run that an earlier request with this key made.
pub fn repeat(db: &Connection, key: Option<&Key>, digest: &str) -> Result<Option<Row>> {
    let Some(Key(key)) = key else { return Ok(None) };
    // Before version 3, a key was stored without its team, and a digest covered the upload.
    let (team, given) = key.split_once('\n').unzip();
    let sql = "SELECT * FROM runs WHERE idempotency_key = ? OR idempotency_key = ? AND team IN (?, '')";
    let Some(row) = all(db, sql, params![key, given, team])?.pop() else { return Ok(None) };
    if row.digest != digest && submission(db, &row.run.id)?.is_none_or(|earlier| earlier.digest() != digest) {
        return Err(Error::Conflict(format!("this idempotency key was used for another request: run {}", row.run.id)));
    }
    Ok(Some(row))
}

/// Also says whether the run is new.
pub fn insert(db: &Connection, new: NewRun, queued_max: u32) -> Result<(Row, bool)> {
    let NewRun { id, key, digest, name, owner, state_url, submission, secrets, parts } = new;
    if let Some(earlier) = repeat(db, key.as_ref(), &digest)? {
        return Ok((earlier, false));
    }
    shares::check_room(db, &owner.team, queued_max)?;
    if let (Some(url), None) = (&state_url, &submission) {
        check_unused(db, url)?;
    }
    let sql =
        "INSERT INTO runs (id, idempotency_key, digest, name, state_url, submitted_at, queued_at, owner, team, edition)
        VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?6, ?7, ?8, ?9) RETURNING *";
    let (key, edition) = (key.map(|Key(key)| key), json!(Release::CURRENT));
    let row = one(db, sql, params![id, key, digest, name, state_url, now(), owner.name, owner.team, edition.as_str()])?;
    if !secrets.is_empty() || !parts.is_empty() {
        let values = params![id, json!(secrets).to_string(), json!(parts).to_string()];
        db.prepare_cached("INSERT INTO belongings VALUES (?, ?, ?)")?.execute(values)?;
    }
    if let Some(json) = submission {
        db.prepare_cached("INSERT INTO submissions VALUES (?, ?)")?.execute([id, json])?;
    }
    Ok((row, true))
}

pub fn with_state(db: &Connection, state_url: &str) -> Result<Vec<Row>> {
    all(db, "SELECT * FROM runs WHERE state_url = ?", [state_url])
}

/// The run with this state that is still to end.
pub fn using(db: &Connection, state_url: &str) -> Result<Option<Row>> {
    Ok(all(db, "SELECT * FROM runs WHERE status IN ('queued', 'running') AND state_url = ?", [state_url])?.pop())
}

/// Two roots of one run would fence each other.
fn check_unused(db: &Connection, state_url: &str) -> Result {
    match using(db, state_url)? {
        Some(other) => Err(Error::Conflict(format!("run {} is using `{state_url}`", other.run.id))),
        None => Ok(()),
    }
}

/// Gives a place to the oldest of a team's runs that wait.
pub fn claim(db: &Connection, team: &str) -> Result<Row> {
    let sql = "UPDATE runs SET status = 'running', started_at = ?, turns = turns + 1
        WHERE number = (SELECT min(number) FROM runs WHERE status = 'queued' AND team = ?) RETURNING *";
    one(db, sql, params![now(), team])
}

pub fn count_death(db: &Connection, id: &str, ending: Option<f64>) -> Result<Row> {
    let sql = "UPDATE runs SET deaths = deaths + 1, known_ending = coalesce(?, known_ending) WHERE id = ? RETURNING *";
    one(db, sql, params![ending, id])
}

pub fn finish(db: &Connection, id: &str, status: Status, message: &str, ending: Option<f64>) -> Result<Row> {
    let sql = "UPDATE runs SET status = ?1, message = ?2, finished_at = ?3, cancelling = 0,
        known_ending = coalesce(?4, known_ending), has_run = has_run OR (?4 IS NOT NULL AND ?1 != 'invalid')
        WHERE id = ?5 RETURNING *";
    one(db, sql, params![status.name(), message, now(), ending, id])
}

/// What a cancel has done.
#[derive(PartialEq)]
pub enum Cancel {
    Ended,
    /// The run has left the queue without a place, only to be wound up. It needs a supervisor.
    Dequeued,
    Noted,
}

/// A run `may_have_begun` although its row, which is from a backup, says otherwise.
pub fn cancel(db: &Connection, id: &str, may_have_begun: bool) -> Result<(Row, Cancel)> {
    let row = get(db, id)?;
    Ok(match row.run.status {
        // Its earlier root may still run, and is owed a `finally`.
        RunStatus::Queued if may_have_begun || row.turns == 0 && submission(db, id)?.is_none() => {
            let sql = "UPDATE runs SET status = 'running', cancelling = 1, started_at = ?, turns = turns + 1
                WHERE id = ? RETURNING *";
            (one(db, sql, params![now(), id])?, Cancel::Dequeued)
        }
        RunStatus::Queued => {
            // The turn that it was listed with ends here.
            db.prepare_cached("UPDATE runs SET turns = turns + 1 WHERE id = ? AND turns > 0")?.execute([id])?;
            (finish(db, id, Status::Cancelled, "it was cancelled in the queue", None)?, Cancel::Ended)
        }
        RunStatus::Running => {
            (one(db, "UPDATE runs SET cancelling = 1 WHERE id = ? RETURNING *", [id])?, Cancel::Noted)
        }
        _ => (row, Cancel::Noted),
    })
}

/// A run that is under way is left as it is, so that the request can be repeated.
pub fn resume(db: &Connection, id: &str, queued_max: u32) -> Result<Row> {
    let row = get(db, id)?;
    match row.run.status {
        RunStatus::Ended(Status::Succeeded) => return Err(Error::Conflict("the run has already succeeded".into())),
        _ if row.run.cancelling => return Err(Error::Conflict("the run is still being cancelled".into())),
        status if !status.is_over() => return Ok(row),
        _ => shares::check_room(db, &row.run.team, queued_max).and_then(|()| check_unused(db, &row.run.state))?,
    }
    let sql = "UPDATE runs SET status = 'queued', queued_at = ?, message = NULL, started_at = NULL, finished_at = NULL,
        deaths = 0 WHERE id = ? RETURNING *";
    one(db, sql, params![now(), id])
}

/// Forgets up to `limit` runs that ended before a time or beyond the newest `kept_max`. Gives runs whose folders are
/// to be removed.
pub fn expire(
    db: &Connection,
    ended_before: f64,
    kept_max: u32,
    limit: u32,
    is_live: impl Fn(&str) -> bool,
) -> Result<Vec<(String, Option<Turn>)>> {
    let sql = "SELECT * FROM runs WHERE finished_at <= max(?1, coalesce(
        (SELECT finished_at FROM runs WHERE finished_at IS NOT NULL ORDER BY finished_at DESC LIMIT 1 OFFSET ?2), 0))
        LIMIT ?3";
    for row in all(db, sql, params![ended_before, kept_max, limit])?.into_iter().filter(|row| !is_live(&row.run.id)) {
        let turn = succession::turn_of(&row).filter(|_| row.run.status != RunStatus::Ended(Status::Succeeded));
        db.prepare_cached("INSERT INTO expired VALUES (?, ?)")?
            .execute(params![row.run.id, turn.map(|it| json!(it).to_string())])?;
    }
    db.prepare_cached("DELETE FROM runs WHERE id IN (SELECT id FROM expired)")?.execute([])?;
    let read = |(id, turn): (String, Option<String>)| (id, turn.and_then(|turn| serde_json::from_str(&turn).ok()));
    let mut statement = db.prepare_cached("SELECT id, turn FROM expired")?;
    Ok(statement.query_map([], |row| row.try_into().map(read))?.collect::<Result<_, _>>()?)
}

/// Whether any run that is kept could still carry on from this state.
pub fn is_state_kept(db: &Connection, state_url: &str) -> Result<bool> {
    Ok(db.prepare_cached("SELECT 1 FROM runs WHERE state_url = ?")?.exists([state_url])?)
}

pub fn clear_expired(db: &Connection, ids: &[String]) -> Result {
    let mut statement = db.prepare_cached("DELETE FROM expired WHERE id IN (SELECT value FROM json_each(?))")?;
    Ok(statement.execute([json!(ids).to_string()]).map(drop)?)
}
