//! What a replica finds out before it starts a root in a new term.
//!
//! The database says who should run, but it may have lost its last commits, and knows nothing of what a root did after
//! its replica fell silent. So the run's state alone says whether the run has begun or ended.

use super::{Supervision, sure};
use crate::{Change, Driver, Outlasted, TAKEN_OVER};
use offshoot_core::{Outcome, Status};
use std::collections::BTreeSet;

impl<D: Driver> Supervision<D> {
    /// Returns once no earlier term can start a root, and none has one that answers. Gives the run's ending if it has
    /// one by then.
    pub(super) async fn inherit(&mut self) -> Option<Outcome> {
        let (claim, claimed) = (self.claim(), self.driver.now());
        if self.lineage.is_none() || self.is_first && claim.has_new_id && claim.has_own_state {
            return None;
        }
        let (mut keeper, tenure) = (self.keeper().await, claim.tenure);
        if let Some(keeper) = keeper.clone().filter(|keeper| tenure.is_take_over() && tenure.is_later(keeper)) {
            self.driver.change(Change::CatchUp(keeper)).await;
            self.driver.refresh().await;
        }
        // Nobody has asked to take it back, though a restored row may not know that it has begun.
        if tenure.count == 1 && claim.has_own_state && keeper.as_ref().is_some_and(|it| !tenure.is_recent(it)) {
            return Some(Outcome::new(Status::Failed, TAKEN_OVER));
        }
        if let Some(ending) = self.outlast(keeper.as_deref(), claimed).await {
            return Some(ending);
        }
        if tenure.is_take_over() {
            if !self.succeed_terms_from(tenure.first_term.clone()).await {
                self.has_met_heir = true;
                return Some(Outcome::new(Status::Failed, TAKEN_OVER));
            }
            // A root may have begun just before its term ended.
            let earlier = std::mem::replace(&mut keeper, self.keeper().await);
            let later = keeper.as_deref().filter(|_| keeper != earlier);
            if let Some(ending) = self.outlast(later, self.driver.now()).await {
                return Some(ending);
            }
        }
        // Another machine may have had a root since the last one here.
        if keeper.map_or(tenure.is_take_over(), |keeper| self.driver.folder().term != Some(keeper)) {
            self.driver.discard_folder().await;
        }
        None
    }

    /// To replace a root that works would fail its `once` commands, and its replica may only be restarting.
    async fn outlast(&mut self, keeper: Option<&str>, since: D::Instant) -> Option<Outcome> {
        let keeper = keeper.filter(|keeper| self.claim().tenure.is_recent(keeper))?;
        let Outlasted { ending, holds_run, parking } = self.driver.outlast(keeper, since).await;
        (self.has_root_elsewhere, self.parking) = (holds_run, parking);
        ending
    }

    /// Makes this term the heir of the last one before it. False if a stranger has the run instead.
    pub(super) async fn succeed_terms_from(&mut self, term: String) -> bool {
        let (Some(lineage), own) = (self.lineage.clone(), self.claim().tenure.term) else { return true };
        let (mut next, mut seen) = (Some(term), BTreeSet::from([own.clone()]));
        while let Some(term) = next.filter(|term| seen.insert(term.clone())) {
            // A term is in the database before it is in the store. So if `term` is a later one, this finds out.
            self.driver.refresh().await;
            match sure(lineage.propose_heir(&term, &own).await) {
                Some(heir) if self.is_stranger(&heir) => return false,
                heir => next = heir.and_then(crate::Heir::into_term),
            }
        }
        true
    }
}
