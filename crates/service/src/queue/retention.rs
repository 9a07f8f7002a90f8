//! Removes runs that ended long ago.

use super::{Queue, rows, seal};
use crate::{Error, Result, blocking, now};
use offshoot_run::turn::Turn;
use std::sync::Arc;
use std::time::Duration;

const PERIOD_MIN: Duration = Duration::from_millis(100);
const PERIOD_MAX: Duration = Duration::from_secs(10);
/// Keeps each transaction short.
const BATCH_RUNS_MAX: u32 = 200;

pub async fn keep_expiring(queue: Arc<Queue>) {
    loop {
        match expire_some(&queue).await {
            Ok(0) => {}
            Ok(_) => continue,
            Err(error) => log!("{error}"),
        }
        tokio::time::sleep(queue.options.keep_for.clamp(PERIOD_MIN, PERIOD_MAX)).await;
    }
}

/// A run is forgotten before its folder goes, so that it can't be resumed from half a folder.
async fn expire_some(queue: &Arc<Queue>) -> Result<usize> {
    let (ended_before, kept_max) = (now() - queue.options.keep_for.as_secs_f64(), queue.options.keep_runs);
    let expire = |limit| {
        let owner = queue.clone();
        // Someone may have resumed it by hand.
        let is_live = move |id: &str| offshoot_engine::is_live(&owner.folder(id).local_state).unwrap_or(false);
        queue.database.run(move |db| rows::expire(db, ended_before, kept_max, limit, is_live))
    };
    // On a full disk, the database has room for only so much.
    let expired = match expire(BATCH_RUNS_MAX).await {
        Ok(expired) => expired,
        Err(_) => expire(1).await?,
    };
    for (id, _) in &expired {
        let (folder, seal) = (queue.folder(id), seal::path(&queue.options.data, id));
        let remove = move || {
            _ = std::fs::remove_file(seal);
            let discarded = offshoot_storage::discard_staging(&folder.local_state).map_err(std::io::Error::other);
            Ok(offshoot_filetree::remove_tree(&folder.path).and(discarded))
        };
        if let Err(error) = blocking(remove).await? {
            log!("cannot remove the folder of run {id}: {error}");
        }
    }
    let (mut cleared, mut is_store_down) = (Vec::new(), false);
    for (id, turn) in expired {
        match turn {
            Some(_) if is_store_down => {}
            Some(turn) => match discard_remote(queue, turn).await {
                Ok(()) => cleared.push(id),
                Err(error) => {
                    log!("run {id}: {error}");
                    is_store_down = true;
                }
            },
            None => cleared.push(id),
        }
    }
    let count = cleared.len();
    if count > 0 {
        queue.database.run(move |db| rows::clear_expired(db, &cleared)).await?;
        queue.database.purge().await;
        queue.metrics.expired.inc_by(count as u64);
    }
    Ok(count)
}

/// Removes what a run with its state in object storage has staged, unless it has gone on elsewhere. An error means that
/// it is worth trying again.
async fn discard_remote(queue: &Queue, turn: Turn) -> Result {
    let state = turn.state.clone();
    if queue.database.run(move |db| rows::is_state_kept(db, &state)).await? {
        return Ok(());
    }
    blocking(move || {
        let is_ours = || {
            Ok(!turn.has_heir()?
                && !turn.is_queued_elsewhere()?
                && Turn::last(&turn.state)?.is_some_and(|last| last == turn))
        };
        if is_ours().map_err(Error::cannot::<offshoot_s3::Error>("look for the run's heir"))?
            && let Err(error) = offshoot_storage::discard_staging(turn.state.as_ref())
        {
            log!("cannot remove what `{}` has staged: {error}", turn.state);
        }
        Ok(())
    })
    .await
}
