//! Removes runs that ended long ago. Any number of replicas may do so at once.

use super::database::Db;
use super::expiry::{self, Expired, Limits};
use super::key_notes::KeyNote;
use super::rows::Row;
use super::run_notes::RunNote;
use super::{Queue, log_failure, seal};
use crate::folder::RunFolder;
use crate::model::RunStatus;
use crate::outputs::{Outputs, has_any_beside_own_folder, receipt};
use crate::root::Root;
use crate::{Error, Result, blocking};
use futures::{StreamExt, stream};
use offshoot_core::Status;
use offshoot_run::term::Term;
use std::sync::Arc;
use std::time::Duration;

const PERIOD_MIN: Duration = Duration::from_millis(100);
const PERIOD_MAX: Duration = Duration::from_secs(10);
const SWEEP_PERIOD_MAX: Duration = Duration::from_mins(10);
/// Keeps each transaction short.
const BATCH_RUNS_MAX: u32 = 200;
/// Each may wait for the store.
const RUNS_AT_ONCE_MAX: usize = 8;

pub async fn keep_expiring(queue: Arc<Queue>) {
    let mut passed_over = 0;
    loop {
        match expire_some(&queue, &mut passed_over).await {
            Ok(0) => passed_over = 0,
            Ok(_) => continue,
            Err(error) => log_failure(&error),
        }
        tokio::time::sleep(queue.options.keep_for.clamp(PERIOD_MIN, PERIOD_MAX)).await;
    }
}

/// A run is forgotten before its files go, so that it can't be resumed from half a folder. Gives how many runs it has
/// looked at. Those that are `passed_over` are left for the next round.
async fn expire_some(queue: &Arc<Queue>, passed_over: &mut usize) -> Result<usize> {
    let options = &queue.options;
    let limits = Limits { age: options.keep_for, runs: options.keep_runs, unfetched_age: options.keep_unfetched_for };
    let skipped = *passed_over;
    let due = queue.database.search(move |db| expiry::due(db, limits, BATCH_RUNS_MAX, skipped)).await?;
    let due_count = due.len();
    if due_count > 0 {
        queue.catch_up_with_tallies().await;
    }
    let fates = stream::iter(due).map(|row| fate(queue.clone(), row));
    let fates = Arc::<[_]>::from_iter(fates.buffered(RUNS_AT_ONCE_MAX).collect::<Vec<_>>().await.into_iter().flatten());
    *passed_over += due_count - fates.len();
    let settle = |count| {
        let (fates, replica) = (fates.clone(), queue.replica.clone());
        queue.database.write(move |db| fates.iter().take(count).try_for_each(|fate| fate.settle(db, &replica)))
    };
    // On a full disk, the database has room for only so much.
    if !fates.is_empty() && settle(fates.len()).await.is_err() {
        settle(1).await?;
    }

    let replica = queue.replica.clone();
    let mut expired = queue.database.read(move |db| expiry::expired(db, &replica)).await?;
    for Expired { id, .. } in &expired {
        remove_folder(queue, id).await;
    }
    // Those that the store refuses mustn't always come first.
    fastrand::shuffle(&mut expired);
    let removals = stream::iter(expired).map(|expired| remove_from_store(queue.clone(), expired));
    let (mut removals, mut cleared) = (removals.buffer_unordered(RUNS_AT_ONCE_MAX), Vec::new());
    // After so many failures in a row, the store is probably down.
    let mut failures = 0;
    while failures < RUNS_AT_ONCE_MAX
        && let Some(removed) = removals.next().await
    {
        failures = if removed.is_ok() { 0 } else { failures + 1 };
        cleared.extend(removed.inspect_err(log_failure));
    }
    let count = cleared.len();
    if count > 0 {
        let own = queue.database.write(move |db| expiry::clear(db, &cleared)).await?;
        queue.database.purge().await;
        queue.metrics.expired.inc_by(own as u64);
    }
    Ok(count + due_count)
}

enum Fate {
    Forget(Row),
    /// Its own folder has the only copy of an acknowledged output.
    KeepUntilFetched(Row),
}

impl Fate {
    fn settle(&self, db: &dyn Db, replica: &str) -> Result {
        match self {
            Self::Forget(row) => expiry::forget(db, replica, row),
            Self::KeepUntilFetched(row) => expiry::keep_until_fetched(db, row),
        }
    }
}

/// `None` if it is to be looked at again.
async fn fate(queue: Arc<Queue>, row: Row) -> Option<Fate> {
    let has_own_folder = queue.submission(&row.run.id).await.ok()?.is_none_or(|it| it.directory.is_none());
    let (row, folder) = (queue.located(row.clone()), queue.folder(&row.run.id));
    let key_note = KeyNote::of(&queue.options, row.key.as_ref());
    let is_shared = queue.is_shared();
    let look = move || {
        if is_resumed_by_hand(&row, &folder)? {
            return Ok(None);
        }
        if !row.is_kept_until_fetched() && has_own_folder && may_have_unfetched_outputs(&row, &folder, is_shared)? {
            return Ok(Some(Fate::KeepUntilFetched(row)));
        }
        // Before the row goes, or else its key would pass for that of a run which a restore has forgotten.
        key_note.map_or(Ok(()), |note| note.remove(&row.run.id))?;
        Ok(Some(Fate::Forget(row)))
    };
    let fate = blocking(look).await.inspect_err(log_failure).ok()??;
    if let Fate::Forget(row) = &fate {
        // The note of a cancel stays, since a backup may still have the run as queued.
        for note in [RunNote::Parts].into_iter().chain(row.run.group.is_some().then_some(RunNote::Place)) {
            queue.remove_note(note, &row.run.id).await.inspect_err(log_failure).ok()?;
        }
    }
    Some(fate)
}

/// A root that is on another machine, or was, counts until it has noted its end.
fn is_resumed_by_hand(row: &Row, folder: &RunFolder) -> Result<bool> {
    let is_at_url = row.term_in_store().map(|term| offshoot_run::term::is_held_by_hand(&term.state)).transpose()?;
    Ok(is_at_url == Some(true) || offshoot_engine::is_live(&folder.local_state).unwrap_or(false))
}

/// If they aren't known although the store answers, it may. If the queue `is_shared`, another replica may have its folder.
fn may_have_unfetched_outputs(row: &Row, folder: &RunFolder, is_shared: bool) -> Result<bool> {
    let look = || -> Result<_> {
        let is_fetched = row.receipt().is_some() && row.receipt() == Some(&receipt(&row.run)?);
        Ok(!is_fetched && !Outputs::find(&row.run, row.has_run, folder)?.is_empty()
            || (is_shared || folder.path.exists()) && has_any_beside_own_folder(&row.run)?)
    };
    look().or_else(|_| {
        let answer = row.term_in_store().map(|term| Term::last(&term.state)).transpose();
        answer.map(|_| true).map_err(Error::cannot("look for a run's outputs"))
    })
}

pub async fn remove_folder(queue: &Queue, id: &str) {
    let (folder, data, run) = (queue.folder(id), queue.options.data.clone(), id.to_owned());
    let remove = move || {
        seal::remove_that_of_run(&data, &run);
        let discarded = offshoot_storage::discard_staging(&folder.local_state).map_err(std::io::Error::other);
        Ok(offshoot_filetree::remove_tree(&folder.path).and(discarded))
    };
    if let Ok(Err(error)) = blocking(remove).await {
        log!("cannot remove the folder of run {id}: {error}");
    }
}

/// Gives the run's id. An error means that it is worth trying again.
pub async fn remove_from_store(queue: Arc<Queue>, Expired { id, state_url, term }: Expired) -> Result<String> {
    let Some(state) = state_url.or(term.as_ref().map(|term| term.state.clone())) else { return Ok(id) };
    let url = state.clone();
    if queue.database.read(move |db| expiry::is_state_kept(db, &url)).await? {
        return Ok(id);
    }
    blocking(move || {
        let is_ours = term.as_ref().map(|term| has_stayed(&id, term)).transpose();
        if is_ours.map_err(Error::cannot(format!("look for the heir of run {id}")))? == Some(true) {
            if let Err(error) = offshoot_storage::discard_staging(state.as_ref()) {
                log!("cannot remove what `{state}` has staged: {error}");
            }
            let may_have_succeeded = super::shows_success(term.as_ref(), &queue.folder(&id)).unwrap_or(true);
            crate::reports::remove(&state, may_have_succeeded)?;
        }
        Ok(id)
    })
    .await
}

/// Whether a run has neither gone on nor been queued elsewhere since its last term.
fn has_stayed(id: &str, term: &Term) -> offshoot_s3::Result<bool> {
    // A term that has only found the run's ending started no root.
    let Some(keeper) = Term::last(&term.state)?.filter(|it| it == term || it.name.starts_with(id)) else {
        return Ok(false);
    };
    Ok(!term.has_heir()? && !keeper.is_queued_elsewhere()?)
}

/// Removes this replica's folders of the runs that others have forgotten, and what it keeps of their failures after a success.
pub async fn keep_sweeping_folders(queue: Arc<Queue>) {
    _ = remove_plain_failures(&queue).await.inspect_err(log_failure);
    loop {
        tokio::time::sleep(queue.options.keep_for.clamp(PERIOD_MIN, SWEEP_PERIOD_MAX)).await;
        _ = sweep_folders(&queue).await.inspect_err(log_failure);
        _ = remove_plain_failures(&queue).await.inspect_err(log_failure);
    }
}

async fn ids_of_folders(queue: &Queue, is_wanted: fn(&RunFolder) -> bool) -> Result<Vec<String>> {
    let data = queue.options.data.clone();
    blocking(move || {
        let entries = data.join("runs").read_dir().map_err(Error::cannot("list the runs' folders"))?;
        let ids = entries.flatten().filter_map(|entry| entry.file_name().into_string().ok());
        Ok(ids.filter(|id| is_wanted(&RunFolder::in_service(&data, id))).collect())
    })
    .await
}

/// They have their commands' arguments, and a root that succeeds on another machine can't remove them.
async fn remove_plain_failures(queue: &Queue) -> Result {
    for id in ids_of_folders(queue, |folder| offshoot_engine::Remains::is_any_plain(&folder.local_state)).await? {
        let row = queue.row_if_any(&id).await?.filter(|row| row.term_in_store().is_some());
        if row.is_some_and(|row| row.run.status == RunStatus::Ended(Status::Succeeded))
            && queue.submission(&id).await?.is_none_or(|submission| submission.has_parameters())
        {
            let path = queue.folder(&id).local_state.join(offshoot_run::folder::FAILED);
            let remove =
                move || offshoot_filetree::remove_tree(&path).map_err(Error::cannot("remove a run's failures"));
            _ = blocking(remove).await.inspect_err(log_failure);
        }
    }
    Ok(())
}

async fn sweep_folders(queue: &Arc<Queue>) -> Result {
    let mut ids = ids_of_folders(queue, |_| true).await?;
    ids.sort_unstable();
    for ids in ids.chunks(BATCH_RUNS_MAX as usize) {
        let (first, last) = (ids[0].clone(), ids[ids.len() - 1].clone());
        let kept = queue.database.search(move |db| expiry::ids_between(db, &first, &last)).await?;
        for id in ids.iter().filter(|id| kept.binary_search(id).is_err()) {
            let folder = queue.folder(id);
            // A folder without a term is from before the move to this database, and may have the only copy of
            // something.
            if blocking(move || Ok(folder.has_term() && Root::find(&folder)?.is_none())).await? {
                remove_folder(queue, id).await;
            }
        }
    }
    Ok(())
}
