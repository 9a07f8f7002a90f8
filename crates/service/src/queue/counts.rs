//! How many runs are queued and running. Triggers keep the counts, so that no claim passes over all runs under the lock.

use super::database::{Db, values};
use super::{Queue, log_failure};
use crate::Result;
use crate::model::RunStatus;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

const REVIEW_PERIOD: Duration = Duration::from_secs(60);
const SUM: &str = "CAST(coalesce(sum(runs), 0) AS BIGINT)";
const TRUE_COUNTS: &str = "SELECT status, team, coalesce(replica, ''), count(*) FROM runs
    WHERE status IN ('queued', 'running') GROUP BY 1, 2, 3";

/// Only for those two statuses. A team with none is left out.
pub fn by_team(db: &dyn Db, status: RunStatus) -> Result<HashMap<String, u32>> {
    let sql = format!("SELECT team, {SUM} FROM run_counts WHERE status = ?1 AND runs > 0 GROUP BY team");
    Ok(db.tuples(&sql, values![status.name()])?.into_iter().collect())
}

pub fn total(db: &dyn Db, status: RunStatus) -> Result<u32> {
    Ok(by_team(db, status)?.values().sum())
}

pub fn in_care_of(db: &dyn Db, replica: &str) -> Result<u32> {
    let sql = format!("SELECT {SUM} FROM run_counts WHERE status = 'running' AND replica = ?1 AND runs > 0");
    Ok(db.column(&sql, values![replica])?[0])
}

/// Whether a running run is in no living replica's care.
pub fn has_orphans(db: &dyn Db) -> Result<bool> {
    let sql = "SELECT team FROM run_counts WHERE status = 'running' AND runs > 0
        AND replica NOT IN (SELECT id FROM replicas) LIMIT 1";
    Ok(!db.query(sql, &[])?.is_empty())
}

/// They may be wrong after a restore of only some tables. Those of a replica that has gone are of no more use.
pub fn need_recount(db: &dyn Db) -> Result<bool> {
    let kept = "SELECT status, team, replica, runs FROM run_counts
        WHERE runs != 0 OR replica != '' AND replica NOT IN (SELECT id FROM replicas)";
    let sql = format!(
        "SELECT status FROM ({kept} UNION ALL {TRUE_COUNTS}) AS twice GROUP BY status, team, replica, runs HAVING count(*) = 1"
    );
    Ok(!db.query(&sql, &[])?.is_empty())
}

pub fn recount(db: &dyn Db) -> Result {
    db.execute("DELETE FROM run_counts", &[])?;
    db.execute(&format!("INSERT INTO run_counts {TRUE_COUNTS}"), &[])
}

pub async fn keep_right(queue: Arc<Queue>) {
    loop {
        if queue.database.search(need_recount).await.unwrap_or(false) {
            _ = queue.database.write(recount).await.inspect_err(log_failure);
            queue.dispatch.notify_one();
        }
        tokio::time::sleep(REVIEW_PERIOD).await;
    }
}
