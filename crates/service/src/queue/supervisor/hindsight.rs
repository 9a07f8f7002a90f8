//! What has become of a run behind its row's back: elsewhere while it waited, or since the backup that the row is from.

use super::inheritance::ending_of;
use super::{Stop, Supervisor};
use crate::blocking;
use crate::queue::rows;
use offshoot_core::{Outcome, Status};
use offshoot_run::residence::is_last_root_by_hand;

const RESTORED: &str = "its queue is a copy or a restored backup, and can't know what the run has done or been told since. \
    Resume it if it is still to run";

impl Supervisor {
    /// A copy does nothing unasked, and the original may have run even its `finally`.
    pub(super) async fn end_as_restored(self, last: &Stop) {
        if last.ending.is_none() && !last.is_untried {
            self.outwait_commands_for_group().await;
        }
        let status = if self.row.run.cancelling { Status::Cancelled } else { Status::Failed };
        let message = if self.row.run.cancelling { "it was cancelled" } else { RESTORED };
        self.finish(status, message.into(), last.ending.as_ref().map(|ending| ending.time)).await;
    }

    /// An answer, a time-out or a cancel begins a term, but nobody has asked to take the run back. So that term must be the
    /// heir of the one in which the run began to wait.
    pub(super) async fn has_left_while_waiting(&mut self, is_adopted: bool) -> bool {
        let Some(own) = self.row.term_in_store() else {
            // A root that died as it began looks like one by hand.
            let (state, has_lost_root) = (self.folder.local_state.clone(), is_adopted && self.row.run.deaths > 0);
            return !has_lost_root && blocking(move || Ok(is_last_root_by_hand(&state))).await.unwrap_or(false);
        };
        match self.keeper().await {
            Some(keeper) if self.row.is_earlier(&keeper) => !self.succeed_terms_from(keeper, &own).await,
            keeper => keeper.is_some_and(|keeper| !self.row.is_recent(&keeper)),
        }
    }

    /// Without replicas, finds an ending or a cancel that only the store knows of. A success is left to the next root,
    /// which brings the run's folder up to date.
    pub(super) async fn recall_ending(&mut self) -> Option<Outcome> {
        if self.queue.is_shared() || self.row.term_in_store().is_none() || self.asked_at() >= self.queue.opened_at {
            return None;
        }
        let keeper = self.unless_cancelled(self.keeper()).await?;
        let ending = match keeper.filter(|keeper| self.row.is_recent(keeper)) {
            Some(keeper) => self.unless_cancelled(ending_of(&keeper)).await?,
            None => None,
        };
        if ending.is_none() {
            self.recall_cancel().await;
        }
        ending.filter(|ending| ending.status != Status::Succeeded)
    }

    /// The names for `--again` come back with a backup, although a root may have been given them since.
    pub(super) async fn forget_spent_again(&mut self) {
        if !self.row.again.is_empty() && self.may_have_had_root().await {
            self.change(rows::forget_again).await;
            self.refresh().await;
        }
    }

    /// Since it was last asked for.
    async fn may_have_had_root(&mut self) -> bool {
        if self.row.term_in_store().is_none() {
            return self.folder.has_had_root();
        }
        if !self.queue.is_shared() && self.asked_at() >= self.queue.opened_at {
            return false;
        }
        self.unless_cancelled(self.keeper()).await.flatten().is_some_and(|keeper| self.row.is_recent(&keeper))
    }

    /// An answer or a time-out also queues a run, unasked. So one that has waited counts from when it stopped.
    fn asked_at(&self) -> f64 {
        let run = &self.row.run;
        if self.row.has_waited { self.row.known_ending.unwrap_or(run.submitted_at) } else { run.queued_at }
    }
}
