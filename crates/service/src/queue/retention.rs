//! Removes runs that ended long ago.

use super::{Queue, rows};
use crate::{Result, blocking, now};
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
async fn expire_some(queue: &Queue) -> Result<usize> {
    let (ended_before, kept_max) = (now() - queue.options.keep_for.as_secs_f64(), queue.options.keep_runs);
    let ids = queue.database.run(move |db| rows::expire(db, ended_before, kept_max, BATCH_RUNS_MAX)).await?;
    for id in &ids {
        let folder = queue.folder(id);
        let remove = move || {
            let discarded = offshoot_storage::discard_staging(&folder.local_state).map_err(std::io::Error::other);
            Ok(offshoot_filetree::remove_tree(&folder.path).and(discarded))
        };
        if let Err(error) = blocking(remove).await? {
            log!("cannot remove the folder of run {id}: {error}");
        }
    }
    if !ids.is_empty() {
        queue.database.run(rows::clear_expired).await?;
        queue.database.purge().await;
        queue.metrics.expired.inc_by(ids.len() as u64);
    }
    Ok(ids.len())
}
