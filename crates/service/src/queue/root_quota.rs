//! Holds a replica to its `--roots` and its processor time, and has the others start at once what it has no room for.

use super::database::Db;
use super::rows::{self, Row};
use super::{Queue, counts, shares};
use crate::Result;
use crate::model::RunStatus;
use offshoot_orchestrator::pace::Pace;
use std::sync::Arc;

/// Announced in place of a run's id.
const HELP_WANTED: &str = "help-wanted";

impl Queue {
    pub(super) fn room_for_roots(&self, db: &dyn Db) -> Result<u32> {
        let Some(roots) = self.options.roots else { return Ok(u32::MAX) };
        Ok(roots.saturating_sub(counts::in_care_of(db, &self.replica)?))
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
        let spare = self.pace.as_ref().map_or(u32::MAX, |pace| pace.left().try_into().unwrap_or(u32::MAX));
        let (options, room) = (&self.options, self.room_for_roots(db)?.min(spare));
        let claimed = shares::claim(db, &self.replica, options.concurrency, room, |team| options.concurrency_of(team))?;
        self.pace.iter().for_each(|pace| pace.take(claimed.len() as u64));
        let is_full = claimed.len() == room as usize && counts::total(db, RunStatus::Running)? < options.concurrency;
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

/// Starts what had to wait for processor time.
pub async fn keep_pace(queue: Arc<Queue>) {
    let Some(mut renewals) = queue.pace.as_ref().map(Pace::renewals) else { return };
    while renewals.changed().await.is_ok() {
        queue.dispatch.notify_one();
    }
}
