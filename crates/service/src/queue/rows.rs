//! The operations on runs. A run's status changes only here.
//!
//! `queued` leads to `running` or `cancelled`, and `running` to any ending. Any ending but `succeeded` may lead back
//! to `queued`. So does `waiting`, to which `running` may lead.
//!
//! A running run is in one replica's care, for a *term* with a random name. Whatever that replica changes is
//! conditional on the term, and can be repeated, since an answer may be lost after its commit.

use super::database::{Db, Record, from_json, values};
use super::groups::{self, IS_FIRST};
use super::watches::{self, Audience};
use super::{labels, shares};
use crate::model::{Labels, Run, RunStatus, Submission};
use crate::{Error, Result, random_hex};
use offshoot_core::Status;
use offshoot_custody::{Change, Claim, Tenure};
use offshoot_graph::{Location, Release};
use offshoot_orchestrator::protocol::VERSION;
use offshoot_run::term::{TAKEN_OVER, Term};
use serde_json::{Value, json};
use std::collections::{HashMap, HashSet};

const TERM_BYTES: usize = 8;
pub const IDS_AT_ONCE_MAX: usize = 64;

#[derive(Clone, Debug)]
pub struct Row {
    /// Its `state` is empty unless that is a URL.
    pub run: Run,
    pub number: i64,
    pub key: Option<Key>,
    /// Its request's, or [`WITHHELD`](super::parameters::WITHHELD).
    pub digest: String,
    /// That which accepted it, or this one if that is later.
    pub edition: Release,
    /// The version that starts its roots.
    pub release: String,
    /// How many times it has left the queue.
    pub terms: u32,
    /// `ID-TERMS-RANDOM`. A database that has lost its last commits can repeat a count, but never a name.
    pub term: String,
    /// That in which it last left the queue.
    pub first_term: String,
    /// What its next root is given for `--again`.
    pub again: Vec<String>,
    /// Its number in its group, if it has one.
    pub group_number: u64,
    /// It came with a queue that was moved, so it is only history. The column is called `home`.
    pub is_moved: bool,
    /// It was open when its queue was found to be a copy, and hasn't ended since.
    pub is_restored: bool,
    /// In the original of that copy.
    pub may_have_begun: bool,
    pub has_run: bool,
    /// Without a root, since it last ended. So it is owed a `finally`.
    pub has_waited: bool,
    pub known_ending: Option<f64>,
    /// If it was last parked for an engine.
    pub turn: Option<super::lines::Turn>,
    /// What [expiry](super::expiry) knows of those in its own folder.
    pub outputs: String,
}

impl Row {
    /// Another service has taken the run over, or it was resumed by hand.
    pub fn has_gone_elsewhere(&self) -> bool {
        self.run.message.as_deref() == Some(TAKEN_OVER)
    }

    /// `None` if the run's state is on this machine.
    pub fn term_in_store(&self) -> Option<Term> {
        let term = || Term { state: self.run.state.clone(), name: self.term.clone() };
        Location::is_object(self.run.state.as_bytes()).then(term)
    }

    pub fn is_resumable(&self) -> bool {
        self.run.status.is_over() && self.run.status != RunStatus::Ended(Status::Succeeded)
    }

    /// `opened_at` is when the service started.
    pub fn claim(&self, opened_at: f64, has_new_id: bool) -> Claim {
        let run = &self.run;
        // An answer or a time-out also queues a run, unasked. So one that has waited counts from when it stopped.
        let asked_at = if self.has_waited { self.known_ending.unwrap_or(run.submitted_at) } else { run.queued_at };
        Claim {
            tenure: self.tenure(),
            is_cancelling: run.cancelling,
            deaths: run.deaths,
            has_run: self.has_run,
            has_waited: self.has_waited,
            known_ending: self.known_ending,
            has_again: !self.again.is_empty(),
            is_restored: self.is_restored,
            has_new_id,
            has_own_state: run.state.ends_with(&run.id),
            was_submitted_earlier: run.submitted_at < opened_at,
            was_asked_for_earlier: asked_at < opened_at,
        }
    }

    pub fn tenure(&self) -> Tenure {
        let (run, term, first_term) = (self.run.id.clone(), self.term.clone(), self.first_term.clone());
        Tenure { run, count: self.terms, term, first_term }
    }
}

#[derive(Default)]
pub struct NewRun {
    pub id: String,
    pub key: Option<Key>,
    pub digest: String,
    pub name: String,
    pub owner: Owner,
    pub state_url: Option<String>,
    /// In JSON.
    pub submission: Option<String>,
    /// Encrypted.
    pub secrets: String,
    pub parts: Vec<String>,
    pub priority: i32,
    pub group: Option<String>,
    /// The latest number that its group's note has.
    pub noted_number: u64,
    pub labels: Labels,
    pub rerun_of: Option<String>,
    pub trigger: Option<offshoot_pipelines::Trigger>,
    /// Those that watch it.
    pub audiences: Vec<Audience>,
}

/// An idempotency key, as it is stored.
#[derive(Clone, Debug)]
pub struct Key(String);

impl Key {
    /// No header has a line end, so no two of these are alike.
    pub fn of_team(team: &str, given: &str) -> Self {
        Self(format!("{team}\n{given}"))
    }

    pub(super) fn hash(&self) -> blake3::Hash {
        blake3::hash(self.0.as_bytes())
    }

    pub(super) fn conflict(id: &str) -> Error {
        Error::Conflict(format!("this idempotency key was used for another request: run {id}"))
    }
}

#[derive(Clone, Default)]
pub struct Owner {
    pub token_hash: String,
    pub name: String,
    pub team: String,
}

fn read(record: &Record) -> Result<Row> {
    let (started_at, finished_at): (Option<f64>, Option<f64>) = (record.get("started_at")?, record.get("finished_at")?);
    let known_ending: Option<f64> = record.get("known_ending")?;
    // One from before its last start is an earlier root's.
    let own_ending = known_ending.filter(|&ending| started_at.is_some_and(|start| start <= ending));
    let run = Run {
        id: record.get("id")?,
        name: record.get("name")?,
        owner: record.get("owner")?,
        team: record.get("team")?,
        priority: record.get("priority")?,
        group: record.get("group_name")?,
        rerun_of: record.get("rerun_of")?,
        cancelled_by: record.get("cancelled_by")?,
        labels: from_json(&record.get::<String>("labels")?)?,
        trigger: record.get::<Option<String>>("triggered_by")?.as_deref().map(from_json).transpose()?,
        superseded_by: record.get("superseded_by")?,
        status: record.get("status")?,
        waits_for: record.get("waits_for")?,
        message: record.get("message")?,
        cancelling: record.flag("cancelling"),
        submitted_at: record.get("submitted_at")?,
        queued_at: record.get("queued_at")?,
        started_at,
        finished_at,
        ended_at: finished_at.map(|noted| own_ending.map_or(noted, |ending| ending.min(noted))),
        deaths: record.get("deaths")?,
        state: record.get::<Option<String>>("state_url")?.unwrap_or_default(),
    };
    let group_number =
        record.get::<Option<u64>>("group_number")?.unwrap_or(offshoot_run::group::number_at(run.submitted_at));
    Ok(Row {
        run,
        group_number,
        number: record.get("number")?,
        key: record.get::<Option<String>>("idempotency_key")?.map(Key),
        digest: record.get("digest")?,
        edition: record.get("edition").unwrap_or(Release::CURRENT),
        release: record.get("release")?,
        terms: record.get("turns")?,
        term: record.get("turn")?,
        first_term: record.get("first_turn")?,
        again: from_json(&record.get::<String>("again")?)?,
        is_moved: !record.get::<String>("home")?.is_empty(),
        is_restored: record.flag("is_restored"),
        may_have_begun: record.flag("may_have_begun"),
        has_waited: record.flag("has_waited"),
        has_run: record.flag("has_run"),
        outputs: record.get("outputs")?,
        known_ending,
        turn: super::lines::Turn::read(record)?,
    })
}

pub fn all(db: &dyn Db, sql: &str, values: &[Value]) -> Result<Vec<Row>> {
    db.query(sql, values)?.iter().map(read).collect()
}

fn one(db: &dyn Db, sql: &str, values: &[Value]) -> Result<Row> {
    all(db, sql, values)?.pop().ok_or(Error::NotFound)
}

pub fn get(db: &dyn Db, id: &str) -> Result<Row> {
    one(db, "SELECT * FROM runs WHERE id = ?1", values![id])
}

/// As [`get`], in one query.
pub fn get_each(db: &dyn Db, ids: &[&str]) -> Vec<Result<Row>> {
    // Each length is a statement that stays prepared.
    let values = Vec::from_iter(ids.iter().cycle().take(ids.len().next_power_of_two()).map(|id| json!(id)));
    let marks = Vec::from_iter((1..=values.len()).map(|number| format!("?{number}"))).join(", ");
    let records = db.query(&format!("SELECT * FROM runs WHERE id IN ({marks})"), &values);
    let named = |record: Record| Ok((record.get("id")?, read(&record)));
    let found: Result<HashMap<String, _>> = records.and_then(|records| records.into_iter().map(named).collect());
    let row = |id: &&str| found.as_ref().map_err(Error::clone)?.get(*id).cloned().ok_or(Error::NotFound)?;
    ids.iter().map(row).collect()
}

/// Without its secrets, and with its parameters as they are stored.
pub fn submission(db: &dyn Db, id: &str) -> Result<Option<Submission>> {
    let json = db.column::<String>("SELECT json FROM submissions WHERE id = ?1", values![id])?.pop();
    json.as_deref().map(Submission::from_stored).transpose()
}

/// Encrypted. A run that has succeeded has none.
pub fn secrets(db: &dyn Db, id: &str) -> Result<String> {
    Ok(db.column("SELECT secrets FROM belongings WHERE id = ?1", values![id])?.pop().unwrap_or_default())
}

/// Both of those, in one query.
pub fn submission_and_secrets(db: &dyn Db, id: &str) -> Result<(Option<Submission>, String)> {
    let sql = "SELECT (SELECT json FROM submissions WHERE id = ?1), (SELECT secrets FROM belongings WHERE id = ?1)";
    let (json, secrets): (Option<String>, Option<String>) = db.tuples(sql, values![id])?.remove(0);
    Ok((json.as_deref().map(Submission::from_stored).transpose()?, secrets.unwrap_or_default()))
}

/// Says whether there were secrets among them.
pub fn forget_belongings(db: &dyn Db, id: &str) -> Result<bool> {
    let secrets = db.column::<String>("DELETE FROM belongings WHERE id = ?1 RETURNING secrets", values![id])?;
    Ok(secrets.iter().any(|secrets| !secrets.is_empty()))
}

/// The parts of uploads that a run may still need.
pub fn used_parts(db: &dyn Db) -> Result<HashSet<String>> {
    let mut used = HashSet::new();
    for parts in db.column::<String>("SELECT parts FROM belongings WHERE parts != '[]'", &[])? {
        used.extend(from_json::<Vec<String>>(&parts)?);
    }
    Ok(used)
}

pub fn in_care_of(db: &dyn Db, replica: &str) -> Result<Vec<Row>> {
    all(db, "SELECT * FROM runs WHERE status = 'running' AND replica = ?1 ORDER BY number", values![replica])
}

pub fn ids_in_care_of(db: &dyn Db, replica: &str) -> Result<Vec<String>> {
    db.column("SELECT id FROM runs WHERE status = 'running' AND replica = ?1", values![replica])
}

pub fn if_in_care_of(db: &dyn Db, replica: &str, id: &str) -> Result<Option<Row>> {
    Ok(all(db, "SELECT * FROM runs WHERE id = ?2 AND replica = ?1", values![replica, id])?
        .pop()
        .filter(|row| row.run.status == RunStatus::Running))
}

pub fn count(db: &dyn Db, status: RunStatus) -> Result<u32> {
    Ok(db.column(&format!("SELECT count(*) FROM runs WHERE status = '{}'", status.name()), &[])?[0])
}

pub fn is_any_queued_before(db: &dyn Db, time: f64) -> Result<bool> {
    let sql =
        format!("SELECT id FROM runs AS candidate WHERE status = 'queued' AND queued_at < ?1 AND {IS_FIRST} LIMIT 1");
    Ok(!db.query(&sql, values![time])?.is_empty())
}

/// The run that an earlier request with this key made.
pub fn with_key(db: &dyn Db, key: Option<&Key>) -> Result<Option<Row>> {
    let Some(Key(key)) = key else { return Ok(None) };
    // Before version 3, a key was stored without its team.
    let (team, given) = key.split_once('\n').unzip();
    let sql = "SELECT * FROM runs WHERE idempotency_key = ?1 OR idempotency_key = ?2 AND team IN (?3, '')";
    Ok(all(db, sql, values![key, given, team])?.pop())
}

/// Also says whether the run is new.
pub fn insert(db: &dyn Db, new: NewRun, queued_max: u32) -> Result<(Row, bool)> {
    let NewRun { id, key, digest, name, owner, state_url, submission, secrets, parts, priority, group, .. } = new;
    let (noted_number, labels) = (new.noted_number, json!(new.labels).to_string());
    let trigger = new.trigger.map(|trigger| json!(trigger).to_string());
    if let Some(earlier) = with_key(db, key.as_ref())? {
        return Ok((earlier, false));
    }
    shares::check_room(db, &owner.team, queued_max)?;
    if let (Some(url), None) = (&state_url, &submission) {
        check_unused(db, url)?;
        groups::check_take_over(db, url)?;
    }
    let sql =
        "INSERT INTO runs (id, idempotency_key, digest, name, state_url, submitted_at, queued_at, owner, team, edition,
        priority, group_name, release, group_number, labels, triggered_by, rerun_of)
        VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?6, ?7, ?8, ?9, ?10, ?11, ?12, ?13, ?14, ?15, ?16) RETURNING *";
    let (key, now, edition) = (key.map(|Key(key)| key), db.now()?, Release::CURRENT);
    let number = group.as_ref().map(|it| groups::next_number(db, &owner.team, it, noted_number, now)).transpose()?;
    let row = one(
        db,
        sql,
        values![
            id,
            key,
            digest,
            name,
            state_url,
            now,
            owner.name,
            owner.team,
            edition,
            priority,
            group,
            VERSION,
            number,
            labels,
            trigger,
            new.rerun_of
        ],
    )?;
    labels::index(db, &row)?;
    new.audiences.iter().try_for_each(|&audience| watches::open(db, &id, audience))?;
    if !secrets.is_empty() || !parts.is_empty() {
        db.execute("INSERT INTO belongings VALUES (?1, ?2, ?3)", values![id, secrets, json!(parts).to_string()])?;
    }
    if let Some(json) = submission {
        db.execute("INSERT INTO submissions VALUES (?1, ?2)", values![id, json])?;
    }
    Ok((row, true))
}

/// Ends a run that has just been inserted.
pub fn refuse(db: &dyn Db, id: &str, why: &str) -> Result<Row> {
    let sql = "UPDATE runs SET status = 'invalid', message = ?2, finished_at = ?3 WHERE id = ?1 RETURNING *";
    one(db, sql, values![id, why.replace('\0', "\u{fffd}"), db.now()?])
}

/// Two roots of one run would fence each other.
fn check_unused(db: &dyn Db, state_url: &str) -> Result {
    let sql = "SELECT id FROM runs WHERE finished_at IS NULL AND state_url = ?1";
    match db.column::<String>(sql, values![state_url])?.pop() {
        Some(other) => Err(Error::Conflict(format!("run {other} is using `{state_url}`"))),
        None => Ok(()),
    }
}

/// Gives places to the oldest of a team's runs with the highest priority, among those that may start.
pub fn claim(db: &dyn Db, replica: &str, team: &str, places: u32) -> Result<Vec<Row>> {
    let sql = format!(
        "UPDATE runs SET status = 'running', started_at = ?1, replica = ?2, turns = turns + 1, wake_at = NULL,
        turn = id || '-' || (turns + 1) || '-' || ?3, first_turn = id || '-' || (turns + 1) || '-' || ?3
        WHERE number IN (SELECT number FROM runs AS candidate WHERE status = 'queued' AND team = ?4
            AND {IS_FIRST} ORDER BY priority DESC, number LIMIT ?5)
        RETURNING *"
    );
    let mut rows = all(db, &sql, values![db.now()?, replica, random_hex(TERM_BYTES)?, team, places])?;
    rows.sort_by_key(|row| (std::cmp::Reverse(row.run.priority), row.number));
    rows.iter().try_for_each(|row| groups::supersede_older(db, row)).map(|()| rows)
}

/// It is in no living replica's care, and the replica `?1` may take it. One that can start its release goes first.
const IS_ORPHAN: &str = "status = 'running' AND CASE WHEN replica IN (SELECT id FROM replicas) THEN FALSE
    ELSE (SELECT coalesce(max(CASE id WHEN ?1 THEN 1 ELSE 0 END), 1) FROM replicas
        WHERE instr(releases, ',' || runs.release || ',') > 0) = 1 END";

pub fn count_orphans(db: &dyn Db, replica: &str) -> Result<u32> {
    if !super::counts::has_orphans(db)? {
        return Ok(0);
    }
    Ok(db.column(&format!("SELECT count(*) FROM runs WHERE {IS_ORPHAN}"), values![replica])?[0])
}

/// Begins a term for each of the oldest orphans. They keep their places.
pub fn take_orphans(db: &dyn Db, replica: &str, limit: u32) -> Result<Vec<Row>> {
    let sql = format!(
        "UPDATE runs SET replica = ?1, turn = id || '-' || turns || '-' || ?2
        WHERE number IN (SELECT number FROM runs WHERE {IS_ORPHAN} ORDER BY number LIMIT ?3) RETURNING *"
    );
    all(db, &sql, values![replica, random_hex(TERM_BYTES)?, limit])
}

/// Sets columns to values from `?3` on, unless the row's term has ended.
fn set_in_term(db: &dyn Db, row: &Row, columns: &str, values: &[Value]) -> Result<Option<Row>> {
    let sql = format!("UPDATE runs SET {columns} WHERE id = ?1 AND turn = ?2 AND status = 'running' RETURNING *");
    Ok(all(db, &sql, &[values![row.run.id, row.term], values].concat())?.pop())
}

/// Ends the term, and leaves the run to whichever replica takes it.
pub fn abandon(db: &dyn Db, row: &Row) -> Result<Option<Row>> {
    set_in_term(db, row, "replica = NULL, turn = ''", &[])
}

pub fn change(db: &dyn Db, row: &Row, change: &Change) -> Result<Option<Row>> {
    match change {
        Change::NoteCancelling => note_cancelling(db, row),
        Change::ForgetAgain => forget_again(db, row),
        Change::Abandon => abandon(db, row),
        Change::CatchUp(term) => {
            // Without replicas nobody takes an orphan, so the service goes on in that very term.
            let columns = "turn = CASE replica WHEN '' THEN ?4 ELSE '' END, replica = CASE replica WHEN '' THEN '' END,
                turns = ?3, first_turn = ?4";
            set_in_term(db, row, columns, values![row.tenure().count_at(term), term])
        }
    }
}

pub fn set_release(db: &dyn Db, row: &Row, release: &str) -> Result<Option<Row>> {
    set_in_term(db, row, "release = ?3", values![release])
}

pub fn set_waits_for(db: &dyn Db, row: &Row, words: Option<&str>) -> Result<Option<Row>> {
    set_in_term(db, row, "waits_for = ?3", values![words.map(|words| words.replace('\0', ""))])
}

pub fn note_cancelling(db: &dyn Db, row: &Row) -> Result<Option<Row>> {
    set_in_term(db, row, "cancelling = TRUE", &[])
}

pub fn forget_again(db: &dyn Db, row: &Row) -> Result<Option<Row>> {
    set_in_term(db, row, "again = '[]'", &[])
}

pub fn restore_again(db: &dyn Db, row: &Row, names: &[String]) -> Result<Option<Row>> {
    set_in_term(db, row, "again = ?3", values![json!(names).to_string()])
}

pub fn count_death(db: &dyn Db, row: &Row, ending: Option<f64>) -> Result<Option<Row>> {
    set_in_term(db, row, "deaths = ?3, known_ending = coalesce(?4, known_ending)", values![row.run.deaths + 1, ending])
}

pub fn finish(db: &dyn Db, row: &Row, status: Status, message: &str, ending: Option<f64>) -> Result<Option<Row>> {
    let columns = "status = ?3, message = ?4, finished_at = ?5, cancelling = FALSE, replica = NULL, has_waited = FALSE,
        lacks = NULL, waits_for = NULL, is_restored = FALSE, known_ending = coalesce(?6, known_ending), has_run = has_run OR ?7";
    let message = match row.run.superseded_by.as_ref().filter(|_| status == Status::Cancelled) {
        Some(later) => format!("run {later} superseded it: {message}"),
        None => message.into(),
    };
    // Neither database can search text with a zero byte.
    let message = message.replace('\0', "\u{fffd}");
    let has_run = ending.is_some() && status != Status::Invalid;
    set_in_term(db, row, columns, values![status.name(), message, db.now()?, ending, has_run])
}

/// Frees the run's place while it [waits](super::waiting), unless it is being cancelled.
pub fn park(db: &dyn Db, row: &Row, waits_for: &str, until: f64, ending: Option<f64>) -> Result<Option<Row>> {
    if get(db, &row.run.id)?.run.cancelling {
        return Ok(None);
    }
    let columns = "status = 'waiting', waits_for = ?3, wake_at = coalesce(wake_at, ?4), replica = NULL,
        known_ending = ?5, has_run = TRUE, has_waited = TRUE";
    set_in_term(db, row, columns, values![waits_for, until, ending])
}

/// What a cancel has done.
#[derive(Debug, PartialEq)]
pub enum Cancel {
    Ended,
    /// The run has left the queue without a place, only to be wound up. It needs a supervisor.
    Dequeued,
    Noted,
}

/// A run `may_have_begun` although its row, which is from a backup, says otherwise.
pub fn cancel(db: &dyn Db, replica: &str, id: &str, may_have_begun: bool) -> Result<(Row, Cancel)> {
    let row = get(db, id)?;
    Ok(match row.run.status {
        // It has no root, and is owed a `finally`.
        RunStatus::Queued | RunStatus::Waiting if row.has_waited => {
            let sql = "UPDATE runs SET status = 'queued', cancelling = TRUE, started_at = NULL, waits_for = NULL, lacks = NULL,
                queued_at = CASE status WHEN 'waiting' THEN ?1 ELSE queued_at END WHERE id = ?2 RETURNING *";
            (one(db, sql, values![db.now()?, id])?, Cancel::Noted)
        }
        // Its earlier root may still run.
        RunStatus::Queued | RunStatus::Waiting if may_have_begun || row.terms == 0 && submission(db, id)?.is_none() => {
            (dequeue(db, replica, &row, true)?, Cancel::Dequeued)
        }
        RunStatus::Queued => {
            let sql =
                "UPDATE runs SET status = 'cancelled', message = 'it was cancelled in the queue', finished_at = ?1
                WHERE id = ?2 RETURNING *";
            (one(db, sql, values![db.now()?, id])?, Cancel::Ended)
        }
        RunStatus::Running => {
            (one(db, "UPDATE runs SET cancelling = TRUE WHERE id = ?1 RETURNING *", values![id])?, Cancel::Noted)
        }
        _ => (row, Cancel::Noted),
    })
}

pub fn note_canceller(db: &dyn Db, id: &str, name: &str) -> Result {
    let sql = "UPDATE runs SET cancelled_by = ?1 WHERE id = ?2 AND finished_at IS NULL AND NOT cancelling";
    db.execute(sql, values![name, id])
}

/// Begins a term, whether or not there is a place.
pub fn dequeue(db: &dyn Db, replica: &str, row: &Row, is_cancelling: bool) -> Result<Row> {
    let id = &row.run.id;
    let sql = "UPDATE runs SET status = 'running', cancelling = ?5, started_at = ?1,
        queued_at = CASE status WHEN 'waiting' THEN ?1 ELSE queued_at END, replica = ?2,
        turns = turns + 1, turn = ?3, first_turn = ?3, waits_for = NULL, wake_at = NULL WHERE id = ?4 RETURNING *";
    let term = format!("{id}-{}-{}", row.terms + 1, random_hex(TERM_BYTES)?);
    one(db, sql, values![db.now()?, replica, term, id, is_cancelling])
}

#[derive(Clone, Copy)]
pub enum States {
    Local,
    InBucket,
}

/// For runs that were submitted by `time`, and whose states have been copied along with the queue. Each open one gets a
/// supervisor, which sees out any root that it has, and starts none. Gives those.
pub fn mark_restored(db: &dyn Db, states: States, time: f64) -> Result<Vec<Row>> {
    let is_copied = match states {
        States::Local => "state_url IS NULL AND submitted_at <= ?1",
        States::InBucket => "state_url IS NOT NULL AND submitted_at <= ?1",
    };
    let sql = format!("UPDATE runs SET may_have_begun = TRUE WHERE {is_copied} AND status != 'succeeded'");
    db.execute(&sql, values![time])?;
    let sql = format!("UPDATE runs SET is_restored = TRUE WHERE {is_copied} AND finished_at IS NULL RETURNING *");
    let open = all(db, &sql, values![time])?;
    let mut unsupervised = open.iter().filter(|row| row.run.status != RunStatus::Running);
    unsupervised.try_for_each(|row| dequeue(db, "", row, row.run.cancelling).map(drop)).map(|()| open)
}

pub fn mark_as_maybe_begun(db: &dyn Db, id: &str) -> Result {
    db.execute("UPDATE runs SET may_have_begun = TRUE WHERE id = ?1 AND state_url IS NULL", values![id])
}

/// An ended row from a backup learns of a later term, unless it has changed since it was read.
pub fn learn_of_term(db: &dyn Db, row: &Row, keeper: &Term, has_run: bool) -> Result {
    let sql = "UPDATE runs SET turns = ?3, turn = ?4, first_turn = ?4, has_run = has_run OR ?5
        WHERE id = ?1 AND turn = ?2 AND finished_at IS NOT NULL";
    db.execute(sql, values![row.run.id, row.term, row.tenure().count_at(&keeper.name), keeper.name, has_run])
}

/// Such a row is queued again if that term hasn't ended. Cancel it in the same transaction, since it may be superseded.
pub fn reopen(db: &dyn Db, row: &Row) -> Result {
    let current = get(db, &row.run.id)?;
    if current.term == row.term && current.run.status.is_over() {
        queue_again(db, &row.run.id, &[])?;
    }
    Ok(())
}

/// A run that is under way is left as it is, so that the request can be repeated.
pub fn resume(db: &dyn Db, id: &str, again: &[String], queued_max: u32) -> Result<Row> {
    let row = get(db, id)?;
    match row.run.status {
        RunStatus::Ended(Status::Succeeded) => return Err(Error::Conflict("the run has already succeeded".into())),
        _ if row.run.cancelling => return Err(Error::Conflict("the run is still being cancelled".into())),
        RunStatus::Waiting => return super::waiting::wake(db, id).and_then(|()| get(db, id)),
        status if !status.is_over() => return Ok(row),
        _ if row.is_moved => return Err(Error::Conflict(super::moving::CANNOT_GO_ON.into())),
        _ => groups::check_not_superseded(&row, again)?,
    }
    shares::check_room(db, &row.run.team, queued_max)?;
    check_unused(db, &row.run.state)?;
    queue_again(db, id, again)
}

fn queue_again(db: &dyn Db, id: &str, again: &[String]) -> Result<Row> {
    watches::reopen(db, id)?;
    let sql =
        "UPDATE runs SET status = 'queued', queued_at = ?1, message = NULL, started_at = NULL, finished_at = NULL,
        deaths = 0, cancelled_by = NULL, again = ?2, outputs = 'unknown' WHERE id = ?3 RETURNING *";
    one(db, sql, values![db.now()?, json!(again).to_string(), id])
}
