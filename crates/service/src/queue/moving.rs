//! Moves the queue of a data folder, with its runs' files, to the database and the bucket of replicas.
//!
//! Each run's files go before its row, and the old database notes how far the move has got. So a move that is cut short
//! goes on at the next start. Nothing is removed but the old copies of secrets.

use super::database::{Database, Db, Record, from_json, values};
use super::rows::{self, Row};
use super::{Queue, admission, opening, seal};
use crate::model::{RunStatus, Submission};
use crate::packed_outputs::PackedOutputs;
use crate::root::Root;
use crate::{Error, Result, blocking};
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_core::Status;
use offshoot_run::approvals::Approvals;
use offshoot_run::term::Term;
use serde_json::Value;
use std::path::Path;
use std::sync::Arc;

/// A setting of the old database: the number of the last run that has moved. From the first on, it serves no more.
pub const MOVED: &str = "moved";
/// Each may have a submission of some MiB.
const BATCH_RUNS_MAX: usize = 32;

/// A run's rows, in `runs`, `submissions` and `belongings`.
struct Moving {
    row: Row,
    records: [Vec<Record>; 3],
}

const TABLES: [&str; 3] = ["runs", "submissions", "belongings"];

/// `home` is how the name of every replica with this data folder starts.
pub async fn move_queue(queue: &Arc<Queue>, old: Database, home: &str) -> Result {
    let mut moved = old.read(|db| opening::setting(db, MOVED)).await?.as_deref().map(from_json::<i64>).transpose()?;
    if moved.is_none() {
        check_no_roots(queue, &old).await?;
        log!("moving the queue in `{}` to the database", queue.options.data.display());
    }
    loop {
        let after = moved.unwrap_or_default();
        let batch =
            old.write(move |db| opening::set(db, MOVED, &after.to_string()).and_then(|()| read(db, after))).await?;
        let Some(last) = batch.last() else { break };
        moved = Some(last.row.number);
        let batch = stream::iter(batch).map(|run| move_files(queue.clone(), run, home.to_owned()));
        let batch: Vec<_> = batch.buffered(BATCH_RUNS_MAX).try_collect().await?;
        queue.database.write(move |db| batch.into_iter().flatten().try_for_each(|run| insert_run(db, run))).await?;
    }
    let notices = old.read(|db| db.query("SELECT * FROM notices ORDER BY number", &[])).await?;
    queue.database.write(move |db| notices.iter().try_for_each(|notice| insert(db, "notices", notice))).await?;
    for expired in old.read(|db| super::expiry::expired(db, "")).await? {
        super::retention::remove_folder(queue, &expired.id).await;
        super::retention::remove_from_store(queue.clone(), expired).await?;
    }
    let tables = ["notices", "expired", "belongings"];
    old.write(move |db| tables.iter().try_for_each(|table| db.execute(&format!("DELETE FROM {table}"), &[]))).await?;
    old.purge().await;
    Ok(())
}

/// Such a root would go on writing where no other replica looks.
async fn check_no_roots(queue: &Arc<Queue>, old: &Database) -> Result {
    let (running, queue) = (old.read(|db| rows::in_care_of(db, "")).await?, queue.clone());
    blocking(move || {
        let mut live = Vec::new();
        for Row { run, .. } in running {
            if let Some(root) = Root::find(&queue.folder(&run.id))? {
                live.push(root.pid().map_or(run.id.clone(), |pid| format!("{} (process {pid})", run.id)));
            }
        }
        if live.is_empty() {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "the queue can't be moved to --database while these runs have roots: {}. Start without it, and with \
             --concurrency 0, until they have ended. Or stop those processes, and the runs are resumed after the move",
            live.join(", ")
        )))
    })
    .await
}

fn read(db: &dyn Db, after: i64) -> Result<Vec<Moving>> {
    let rows =
        rows::all(db, "SELECT * FROM runs WHERE number > ?1 ORDER BY number LIMIT ?2", values![after, BATCH_RUNS_MAX])?;
    let with_records = |row: Row| {
        let [run, submission, belongings] =
            TABLES.map(|table| db.query(&format!("SELECT * FROM {table} WHERE id = ?1"), values![row.run.id]));
        Ok(Moving { row, records: [run?, submission?, belongings?] })
    };
    rows.into_iter().map(with_records).collect()
}

/// `None` if the run is in the new database already, where it may have gone on.
async fn move_files(queue: Arc<Queue>, Moving { row, mut records }: Moving, home: String) -> Result<Option<Moving>> {
    let id = row.run.id.clone();
    if queue.row_if_any(&id).await?.is_some() {
        return Ok(None);
    }
    let moved = blocking(move || {
        let (row, [run, submission, belongings]) = (queue.located(row), &mut records);
        let own_url = || format!("{}/{}", queue.options.shared_state().unwrap_or_default(), row.run.id);
        let term = row.term_in_store().unwrap_or_else(|| Term { state: own_url(), name: row.term.clone() });
        let folder = queue.folder(&row.run.id);
        for belongings in belongings {
            queue.uploads.share(&from_json::<Vec<String>>(&belongings.get::<String>("parts")?)?)?;
            // Other replicas lack this folder's key.
            if let Some(secrets) = queue.keys.decrypt(&row.run.id, &belongings.get::<String>("secrets")?) {
                belongings.set("secrets", queue.keys.encrypt(&row.run.id, &secrets)?);
            }
        }
        let has_gone_on = has_gone_on(&row, &term)?;
        if !has_gone_on && term.state != row.run.state {
            move_state(&row, &term)?;
        }
        if !has_gone_on && folder.path.exists() {
            crate::reports::import(&folder, &term.state)?;
            crate::reuse::save_notes(&folder, &term.state, false)
                .map_err(Error::cannot("copy its finished commands"))?;
            PackedOutputs::save(&row.run, &folder, &term.state)?;
            folder.note_term(&term.name)?;
        }
        // What a run has staged is on this machine too.
        let submission =
            submission.first().map(|it| Submission::from_stored(&it.get::<String>("json")?)).transpose()?;
        // Only this folder shows that it is a copy.
        let needs_care = |it: &Submission| {
            let has_effects =
                || admission::compile(it, row.edition, &queue.registry).is_ok_and(|it| admission::has_effects(&it));
            queue.is_copied_since(&row.run.id, row.run.submitted_at) && (it.group.is_some() || has_effects())
        };
        let is_suspect = row.run.status != RunStatus::Ended(Status::Succeeded)
            && !has_gone_on
            && term.state != row.run.state
            && submission.as_ref().is_some_and(needs_care);
        let seal = seal::path(&queue.options.data, &row.run.id);
        if is_suspect && !seal.exists() {
            seal::make(&seal).map_err(Error::cannot_write("seal the run"))?;
        }
        let stays = row.run.status != RunStatus::Ended(Status::Succeeded)
            && (row.terms > 0
                || is_suspect
                || submission.is_some_and(|it| admission::needs_this_machine(&it, row.edition, &queue)));
        run[0].set("home", if stays { home } else { String::new() });
        run[0].set("state_url", term.state);
        run[0].set("replica", Value::Null);
        Ok(Some(Moving { row, records }))
    });
    moved.await.map_err(Error::cannot(format!("move run {id} to the database")))
}

/// Whether the bucket knows more of the run than this folder, which is then a backup from before an earlier move.
fn has_gone_on(row: &Row, term: &Term) -> Result<bool> {
    let keeper = Term::last(&term.state).map_err(Error::cannot("look for its state in the bucket"))?;
    match keeper.filter(|keeper| keeper != term) {
        Some(keeper) if !row.is_earlier(&keeper) => Ok(true),
        Some(_) if term.state != row.run.state => Err(Error::Invalid(format!(
            "it has gone on in this data folder since it was moved to `{}`. To keep this folder's, remove that prefix",
            term.state
        ))),
        _ => Ok(false),
    }
}

/// Leaves the bucket as if the run had always had its state there.
fn move_state(row: &Row, term: &Term) -> Result {
    let (local, url) = (Path::new(&row.run.state), Path::new(&term.state));
    let record = match offshoot_run::Record::read(local) {
        Ok(Some(record)) => record,
        Ok(None) => return Ok(()),
        // It couldn't be resumed before either, and mustn't hold up the others. Its row says that it has run.
        Err(error) if row.has_run => {
            log!("the state of run {} stays behind: {error}", row.run.id);
            return Ok(());
        }
        Err(error) => return Err(error.into()),
    };
    offshoot_storage::copy_to_store(local, url).map_err(Error::cannot("copy its state"))?;
    record.save_options(url, &record.latest_options(local)?).map_err(Error::cannot("copy its options"))?;
    Approvals::of(local).copy_to(&Approvals::of(url)).map_err(Error::cannot("copy its approvals"))?;
    let ending = offshoot_run::Ending::last(local).filter(|it| it.cause.is_none() && !it.owes_finally);
    let note = || {
        term.begin()?;
        let Some(ending) = &ending else { return Ok(()) };
        if ending.outcome.status == Status::Succeeded {
            offshoot_run::success::note(url, &record.id, None, &ending.outcome)?;
        }
        // Releases before 0.2.0 called a shutdown a cancel.
        let is_shutdown = ending.outcome.status == Status::Cancelled && !row.run.cancelling;
        if row.known_ending == Some(ending.time) || is_shutdown { Ok(()) } else { term.end(&ending.outcome) }
    };
    note().map_err(Error::cannot("copy its ending"))
}

fn insert_run(db: &dyn Db, Moving { row, mut records }: Moving) -> Result {
    // Two services that become replicas may each have been given the key.
    let key = records[0][0].get::<Value>("idempotency_key")?;
    if let Some(other) = db.column::<String>("SELECT id FROM runs WHERE idempotency_key = ?1", &[key])?.pop() {
        log!("run {} had the same --key as run {other}, which keeps it", row.run.id);
        records[0][0].set("idempotency_key", Value::Null);
    }
    TABLES.iter().zip(&records).try_for_each(|(table, records)| records.iter().try_for_each(|it| insert(db, table, it)))
}

/// The new database gives its own numbers.
fn insert(db: &dyn Db, table: &str, record: &Record) -> Result {
    let cells = record.columns.iter().map(String::as_str).zip(record.values.iter().cloned());
    let (columns, values): (Vec<_>, Vec<_>) = cells.filter(|(column, _)| *column != "number").unzip();
    let places = Vec::from_iter((1..=values.len()).map(|place| format!("?{place}")));
    db.execute(&format!("INSERT INTO {table} ({}) VALUES ({})", columns.join(", "), places.join(", ")), &values)
}
