//! Moves the history of a data folder to the database and the bucket of replicas: its runs, which have all ended, with their
//! reports and outputs. No state is copied, so none of them can be resumed there.
//!
//! Each run's files go before its row, and the folder is marked as moved last. So after a move that is cut short, the service
//! can try again, or go on without replicas. Nothing is removed but the old copies of secrets.

use super::database::{Database, Db, Record, from_json, values};
use super::rows::{self, Row};
use super::{Queue, groups, labels, opening, tallies};
use crate::model::{Run, RunStatus, Submission};
use crate::outputs::receipt;
use crate::packed_outputs::PackedOutputs;
use crate::{Error, Result, blocking};
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_core::{Outcome, Status};
use offshoot_run::approvals::Approvals;
use offshoot_run::group::{Member, Note};
use offshoot_run::term::Term;
use serde_json::Value;
use std::path::Path;
use std::sync::Arc;

/// A setting of the old database, which then serves no more: the number of the last run that has moved.
pub const MOVED: &str = "moved";
pub const CANNOT_GO_ON: &str =
    "the run is from before its service moved to replicas, and can't be resumed there. Rerun it, or submit it again";
/// Each may have a submission of some MiB.
const BATCH_RUNS_MAX: usize = 32;
const NAMED_RUNS_MAX: u32 = 10;

/// A run's rows, in `runs`, `submissions` and `belongings`, and its tally.
pub(super) struct Moving {
    row: Row,
    records: [Vec<Record>; 3],
    tally: Option<Record>,
}

const TABLES: [&str; 3] = ["runs", "submissions", "belongings"];

pub async fn move_queue(queue: &Arc<Queue>, old: Database) -> Result {
    let moved = old.read(|db| opening::setting(db, MOVED)).await?.as_deref().map(from_json::<i64>).transpose()?;
    let mut last = moved.unwrap_or_default();
    old.read(move |db| check_all_ended(db, last)).await?;
    if moved.is_none() {
        log!("moving the queue in `{}` to the database", queue.options.data.display());
        queue.keep_default_tokens_apart()?;
        queue.take_names_from(&old).await?;
    }
    loop {
        let batch = old.read(move |db| read(db, last)).await?;
        let Some(Moving { row, .. }) = batch.last() else { break };
        last = row.number;
        let batch = stream::iter(batch).map(|run| move_files(queue.clone(), run));
        let batch: Vec<_> = batch.buffered(BATCH_RUNS_MAX).try_collect().await?;
        queue.database.write(move |db| batch.into_iter().flatten().try_for_each(|run| insert_run(db, run))).await?;
    }
    if moved.is_none() {
        let name = old.write(name_for_usage).await?;
        tallies::usage::copy(&old, &queue.database, name).await?;
        copy_whole_tables(&old, &queue.database).await?;
    }
    let notices = old.read(|db| db.query("SELECT * FROM notices ORDER BY number", &[])).await?;
    queue.database.write(move |db| notices.iter().try_for_each(|notice| insert(db, "notices", notice))).await?;
    for expired in old.read(|db| super::expiry::expired(db, "")).await? {
        super::retention::remove_folder(queue, &expired.id).await;
        super::retention::remove_from_store(queue.clone(), expired).await?;
    }
    if moved.is_none() {
        close_groups(queue, &old).await?;
    }
    let finish = move |db: &dyn Db| {
        let tables = ["notices", "expired", "belongings"];
        tables.iter().try_for_each(|table| db.execute(&format!("DELETE FROM {table}"), &[]))?;
        opening::set(db, MOVED, &last.to_string())
    };
    old.write(finish).await?;
    old.purge().await;
    Ok(())
}

/// What pipelines have built, and what forges and the webhook are still owed. A row that is there already stays.
async fn copy_whole_tables(old: &Database, new: &Database) -> Result {
    for (table, rows) in [
        ("heads", "* FROM heads ORDER BY pipeline, name DESC"),
        ("boards", "* FROM boards"),
        ("watches", "id, audience, is_open, progress FROM watches WHERE is_open"),
    ] {
        let mut records = old.read(move |db| db.query(&format!("SELECT {rows}"), &[])).await?.into_iter().peekable();
        while records.peek().is_some() {
            let batch = Vec::from_iter(records.by_ref().take(BATCH_RUNS_MAX));
            new.write(move |db| batch.iter().try_for_each(|it| insert_with(db, table, it, "ON CONFLICT DO NOTHING")))
                .await?;
        }
    }
    Ok(())
}

/// Several folders may move to one database, from the same path on different machines.
fn name_for_usage(db: &dyn Db) -> Result<String> {
    opening::first(db, "usage moves as", &format!("usage from {}", crate::random_hex(super::ID_BYTES)?))
}

pub(super) fn check_all_ended(db: &dyn Db, after: i64) -> Result {
    let sql = "SELECT * FROM runs WHERE finished_at IS NULL AND number > ?1 ORDER BY number LIMIT ?2";
    let open = rows::all(db, sql, values![after, NAMED_RUNS_MAX])?;
    if open.is_empty() {
        return Ok(());
    }
    let named = Vec::from_iter(open.iter().map(|Row { run, .. }| format!("{} ({})", run.id, run.status.name())));
    Err(Error::Invalid(format!(
        "the queue can't be moved to --database while it has open runs, such as {}. Start without that option, and let \
         them end or cancel them",
        named.join(", ")
    )))
}

/// A state that stays in the folder could still be resumed by hand, and its group's note there hears of no later run.
async fn close_groups(queue: &Arc<Queue>, old: &Database) -> Result {
    let (latest, queue) = (old.read(latest_of_groups).await?, queue.clone());
    let close = move |row: &Row| {
        let note = groups::local_note(&queue.options, &row.run.team, row.run.group.as_deref().unwrap_or_default());
        close_group(&note, row)
    };
    blocking(move || latest.iter().try_for_each(close).map_err(Error::cannot_write("close the groups"))).await
}

pub(super) fn latest_of_groups(db: &dyn Db) -> Result<Vec<Row>> {
    rows::all(db, "SELECT * FROM runs WHERE group_name IS NOT NULL AND superseded_by IS NULL", &[])
}

pub(super) fn close_group(note: &Note, latest: &Row) -> std::io::Result<()> {
    note.add(&Member { number: latest.group_number + 1, id: "at-the-replicas".into() })
}

pub(super) fn read(db: &dyn Db, after: i64) -> Result<Vec<Moving>> {
    let rows =
        rows::all(db, "SELECT * FROM runs WHERE number > ?1 ORDER BY number LIMIT ?2", values![after, BATCH_RUNS_MAX])?;
    let with_records = |row: Row| {
        let [run, submission, belongings] =
            TABLES.map(|table| db.query(&format!("SELECT * FROM {table} WHERE id = ?1"), values![row.run.id]));
        let tally = db.query("SELECT * FROM tallies WHERE id = ?1", values![row.run.id])?.pop();
        Ok(Moving { row, records: [run?, submission?, belongings?], tally })
    };
    rows.into_iter().map(with_records).collect()
}

/// `None` if the new database has the run already, and as late an ending.
async fn move_files(queue: Arc<Queue>, Moving { row, mut records, tally }: Moving) -> Result<Option<Moving>> {
    let id = row.run.id.clone();
    if queue.row_if_any(&id).await?.is_some_and(|there| there.terms >= row.terms) {
        // A later run may have come since that try.
        let sql = "UPDATE runs SET superseded_by = coalesce(superseded_by, ?2) WHERE id = ?1";
        if let Some(later) = row.run.superseded_by {
            queue.database.write(move |db| db.execute(sql, values![id, later])).await?;
        }
        return Ok(None);
    }
    let moved = blocking(move || {
        let (row, [run, submission, belongings]) = (queue.located(row), &mut records);
        let own_url = || format!("{}/{}", queue.options.shared_state().unwrap_or_default(), row.run.id);
        let term = row.term_in_store().unwrap_or_else(|| Term { state: own_url(), name: row.term.clone() });
        for belongings in belongings {
            // Other replicas lack this folder's key.
            if let Some(secrets) = queue.keys.decrypt(&row.run.id, &belongings.get::<String>("secrets")?) {
                belongings.set("secrets", queue.keys.encrypt(&row.run.id, &secrets)?);
            }
        }
        for submission in submission {
            let stored = Submission::from_stored(&submission.get::<String>("json")?);
            let parts = Vec::from_iter(stored.iter().flat_map(Submission::parts).cloned());
            queue.uploads.share(&super::uploads::stored_names(row.edition, &row.run.team, &parts)?)?;
            if stored.as_ref().is_ok_and(Submission::has_parameters) {
                run[0].set("digest", super::parameters::WITHHELD.to_owned());
            }
            if let Ok(plain) = stored.and_then(|stored| queue.keys.decrypt_parameters(&row.run.id, stored)) {
                submission.set("json", queue.keys.encrypt_parameters(&row.run.id, plain)?.to_stored());
            }
        }
        if queue.folder(&row.run.id).path.exists() && !has_gone_on(&row, &term)? {
            copy_history(&queue, &row, &term)?;
        }
        if row.term_in_store().is_none() {
            leave_behind(&row, &term, &mut run[0])?;
        }
        run[0].set("home", MOVED);
        run[0].set("state_url", term.state);
        Ok(Some(Moving { row, records, tally }))
    });
    moved.await.map_err(Error::cannot(format!("move run {id} to the database")))
}

/// A local state goes no further. Its download is the packed one from now on, which has a receipt of its own.
fn leave_behind(row: &Row, term: &Term, record: &mut Record) -> Result {
    let is_fetched = row.receipt().is_some() && receipt(&row.run).ok().as_deref() == row.receipt();
    if is_fetched {
        record.set("outputs", format!("fetched {}", receipt(&Run { state: term.state.clone(), ..row.run.clone() })?));
    } else if row.receipt().is_some() {
        record.set("outputs", "unknown");
    }
    let state = Path::new(&row.run.state);
    if row.is_resumable() && state.exists() {
        let mark = offshoot_os::replace_private_file(&state.join(offshoot_run::folder::MOVED), b"");
        mark.map_err(Error::cannot_write("mark its state"))?;
    }
    Ok(())
}

/// Whether the bucket knows more of the run than this folder, which is then a backup.
fn has_gone_on(row: &Row, term: &Term) -> Result<bool> {
    let keeper = Term::last(&term.state).map_err(Error::cannot("look for it in the bucket"))?;
    Ok(keeper.is_some_and(|keeper| keeper != *term && !row.tenure().is_earlier(&keeper.name)))
}

fn copy_history(queue: &Queue, row: &Row, term: &Term) -> Result {
    let (run, folder) = (&row.run, queue.folder(&row.run.id));
    let has_local_state = term.state != run.state;
    crate::reports::import(&folder, &term.state, has_local_state)?;
    PackedOutputs::save(run, row.has_run, &folder, &term.state)?;
    if has_local_state {
        let (local, url) = (run.state.as_ref(), term.state.as_ref());
        Approvals::of(local).copy_to(&Approvals::of(url)).map_err(Error::cannot("copy its approvals"))?;
        // A download needs this proof of a success.
        let has_succeeded = run.status == RunStatus::Ended(Status::Succeeded)
            && (super::shows_success(None, &folder)? || row.edition < offshoot_graph::Release::V0_2);
        let end = || if has_succeeded { term.end(&Outcome::new(Status::Succeeded, "")) } else { Ok(()) };
        term.note_as_keeper().and_then(|()| end()).map_err(Error::cannot("copy its ending"))?;
    }
    folder.note_term(&term.name)
}

pub(super) fn insert_run(db: &dyn Db, Moving { row, mut records, tally }: Moving) -> Result {
    // It may have been resumed since an earlier try.
    db.execute("DELETE FROM runs WHERE id = ?1", values![row.run.id])?;
    // Two services that become replicas may each have been given the key.
    let key = records[0][0].get::<Value>("idempotency_key")?;
    if let Some(other) = db.column::<String>("SELECT id FROM runs WHERE idempotency_key = ?1", &[key])?.pop() {
        log!("run {} had the same --key as run {other}, which keeps it", row.run.id);
        records[0][0].set("idempotency_key", Value::Null);
    }
    TABLES
        .iter()
        .zip(&records)
        .try_for_each(|(table, records)| records.iter().try_for_each(|it| insert(db, table, it)))?;
    let row = rows::get(db, &row.run.id)?;
    tally.into_iter().try_for_each(|tally| tallies::insert_moved(db, &row, tally))?;
    labels::index(db, &row)
}

/// The new database gives its own numbers.
pub(super) fn insert(db: &dyn Db, table: &str, record: &Record) -> Result {
    insert_with(db, table, record, "")
}

fn insert_with(db: &dyn Db, table: &str, record: &Record, clause: &str) -> Result {
    let cells = record.columns.iter().map(String::as_str).zip(record.values.iter().cloned());
    let (columns, values): (Vec<_>, Vec<_>) = cells.filter(|(column, _)| *column != "number").unzip();
    let places = Vec::from_iter((1..=values.len()).map(|place| format!("?{place}")));
    db.execute(
        &format!("INSERT INTO {table} ({}) VALUES ({}) {clause}", columns.join(", "), places.join(", ")),
        &values,
    )
}
