//! What has become of a run behind its row's back: elsewhere while it waited, or since the backup that the row is from.

use super::{Supervision, sure};
use crate::verdict::Stop;
use crate::{Change, Driver, Heir};
use offshoot_core::{Outcome, Status};

impl<D: Driver> Supervision<D> {
    /// An answer, a time-out or a cancel begins a term, but nobody has asked to take the run back. So that term must be the
    /// heir of the one in which the run began to wait.
    pub(super) async fn has_left_while_waiting(&mut self, is_adopted: bool) -> bool {
        let claim = self.claim();
        if self.lineage.is_none() {
            // A root that died as it began looks like one by hand.
            let has_lost_root = is_adopted && claim.deaths > 0;
            return !has_lost_root && self.driver.is_last_root_by_hand().await;
        }
        match self.keeper().await {
            Some(keeper) if claim.tenure.is_earlier(&keeper) => !self.succeed_terms_from(keeper).await,
            keeper => keeper.is_some_and(|keeper| !claim.tenure.is_recent(&keeper)),
        }
    }

    pub(super) async fn recall_cancel(&mut self) {
        let is_noted = self.driver.is_cancel_noted();
        if !self.claim().has_new_id && self.driver.unless_cancelled(is_noted).await == Some(true) {
            self.driver.change(Change::NoteCancelling).await;
            self.driver.refresh().await;
        }
    }

    /// Without replicas, ends a term that only a backup has as the last. One whose own root has just been replaced is that of
    /// an original whose copy has taken the run, and leaves it there.
    pub(super) async fn catch_up(&mut self, stop: &Stop) {
        let Some(lineage) = self.lineage.clone() else { return };
        if self.has_met_heir || stop.status() == Some(Status::Succeeded) {
            return;
        }
        let tenure = self.claim().tenure;
        let look = async move {
            let keeper = sure(lineage.keeper().await).filter(|keeper| tenure.is_later(keeper));
            let heir = sure(lineage.heir(&tenure.term).await).and_then(Heir::into_term);
            keeper.or(heir.filter(|heir| tenure.is_later(heir)))
        };
        // The next root would need the store, but an ending or a cancel doesn't wait for it.
        let is_ending = stop.ending.is_some() || self.claim().is_cancelling;
        let later = if is_ending { self.driver.glance(look).await } else { self.driver.unless_cancelled(look).await };
        if let Some(later) = later.flatten() {
            self.driver.forget_root();
            self.driver.change(Change::CatchUp(later)).await;
        }
    }

    /// Without replicas, finds an ending or a cancel that only the store knows of. A success is left to the next root,
    /// which brings the run's folder up to date.
    pub(super) async fn recall_ending(&mut self) -> Option<Outcome> {
        let may_have_forgotten = !self.service.has_replicas && self.claim().was_asked_for_earlier;
        let lineage = self.lineage.clone().filter(|_| may_have_forgotten)?;
        let ending = match self.recent_keeper().await? {
            Some(keeper) => sure(self.driver.unless_cancelled(lineage.ending(&keeper)).await?),
            None => None,
        };
        if ending.is_none() {
            self.recall_cancel().await;
        }
        ending.filter(|ending| ending.status != Status::Succeeded)
    }

    /// The names for `--again` come back with a backup, although a root may have been given them since.
    pub(super) async fn forget_spent_again(&mut self) {
        if self.claim().has_again && self.may_have_had_root().await {
            self.driver.change(Change::ForgetAgain).await;
            self.driver.refresh().await;
        }
    }

    /// Since it was last asked for.
    async fn may_have_had_root(&mut self) -> bool {
        if self.lineage.is_none() {
            return self.driver.folder().has_had_root;
        }
        let may_have_forgotten = self.service.has_replicas || self.claim().was_asked_for_earlier;
        may_have_forgotten && self.recent_keeper().await.flatten().is_some()
    }

    /// `None` if the run is cancelled first.
    async fn recent_keeper(&mut self) -> Option<Option<String>> {
        let keeper = self.keeper();
        let keeper = self.driver.unless_cancelled(keeper).await?;
        Some(keeper.filter(|keeper| self.claim().tenure.is_recent(keeper)))
    }
}
