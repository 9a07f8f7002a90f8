//! Holds a replica to its `--roots`, and has the others start at once what it has no room for.

use super::database::{Db, values};
use super::rows::{self, Row};
use super::{Queue, shares};
use crate::Result;
use crate::model::RunStatus;
use std::sync::Arc;

/// Announced in place of a run's id.
const HELP_WANTED: &str = "help-wanted";

impl Queue {
    pub(super) fn room_for_roots(&self, db: &dyn Db) -> Result<u32> {
        let Some(roots) = self.options.roots else { return Ok(u32::MAX) };
        let sql = "SELECT count(*) FROM runs WHERE status = 'running' AND replica = ?1";
        Ok(roots.saturating_sub(db.column(sql, values![self.replica])?[0]))
    }

    /// Without asking the database.
    pub(super) fn may_have_room(&self) -> bool {
        self.options.roots.is_none_or(|roots| self.supervisors.lock().len() < roots as usize)
    }

    pub(super) fn claim_or_ask_for_help(&self, db: &dyn Db) -> Result<Vec<Row>> {
        let (claimed, is_full) = self.claim_within_quota(db)?;
        if is_full && rows::is_any_queued_before(db, f64::MAX)? {
            db.announce(HELP_WANTED)?;
        }
        Ok(claimed)
    }

    /// Also says whether only its own quota stopped it.
    fn claim_within_quota(&self, db: &dyn Db) -> Result<(Vec<Row>, bool)> {
        let (options, room) = (&self.options, self.room_for_roots(db)?);
        let running = if options.roots.is_some() { rows::count(db, RunStatus::Running)? } else { 0 };
        let running_max = options.concurrency.min(running.saturating_add(room));
        let claimed = shares::claim(db, &self.replica, running_max, |team| options.concurrency_of(team))?;
        let is_full = claimed.len() == room as usize && running_max < options.concurrency;
        Ok((claimed, is_full))
    }
}

pub async fn keep_helping(queue: Arc<Queue>) {
    let mut calls = queue.changes.listen(HELP_WANTED.into());
    loop {
        calls.next().await;
        if queue.may_have_room() && !queue.room.is_full().await {
            let claimed = queue.claim(|db, queue| Ok(queue.claim_within_quota(db)?.0)).await;
            queue.note_waits(&claimed);
        }
    }
}
