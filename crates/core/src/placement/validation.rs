//! Validates what parents, children and the root say about hand-offs and leases.

use super::hand_offs::{Site, Stage};
use super::{Placement, Purpose};
use crate::Peer;
use crate::validation::{Validity, require};
use crate::wire::{FromRoot, Lease, ToDelegate, ToOwner};

impl Placement {
    pub fn validate_order(&self, from: Peer, attempt: u64, order: &ToDelegate) -> Validity {
        require(self.outbox.is_root() || from.id == self.parent.id, "an order to another engine's child")?;
        match (order, self.guest(from.id, attempt)) {
            (ToDelegate::Start(_), guest) => require(guest.is_none(), "a second start of one subgraph"),
            // An engine that has been let go may get an abort whose start was dropped.
            (ToDelegate::Unshare(_) | ToDelegate::Abort, _) | (_, Some(_)) => Ok(()),
            (_, None) => {
                let latest = self.latest_attempts.get(&from.id);
                require(latest.is_some_and(|&latest| attempt <= latest), "an order for a subgraph that never started")
            }
        }
    }

    pub fn validate_delegate_news(&self, from: Peer, attempt: u64, news: &ToOwner) -> Validity {
        const NOT_ITS_OWN: &str = "news of a subgraph that it doesn't run";
        require(
            !matches!(news, ToOwner::Stopped) || self.hand_off_of(attempt).is_none(),
            "a stop that nobody ordered",
        )?;
        let Some(id) = self.hand_off_of(attempt) else {
            // Outside a pool, a child goes with its one attempt.
            let purpose = self.children.get(&from.id).map(|child| child.purpose);
            return require(!matches!(purpose, Some(Purpose::HandOff(_) | Purpose::Idle)), NOT_ITS_OWN)
                .and(self.outbox.validate_id(attempt));
        };
        let site = self.hand_offs[id].site;
        require(
            matches!(site, Site::On { delegate, stage: Stage::Running, .. } if delegate.id == from.id),
            NOT_ITS_OWN,
        )?;
        let is_verdict = matches!(news, ToOwner::Succeeded | ToOwner::Stalled | ToOwner::Withdrawn);
        require(is_verdict || self.first_of(id) == id, "news from an attempt that must keep it back")?;
        let is_racing = self.hand_offs[id].understudy.is_none_or(|understudy| understudy.is_racing);
        require(!matches!(news, ToOwner::Succeeded) || is_racing, "a win without a race")?;
        require(!matches!(news, ToOwner::Retry) || self.is_pooled(id), "a retry outside a pool")?;
        let concerns_turn = matches!(news, ToOwner::TurnOver { .. } | ToOwner::GivenBack);
        require(!concerns_turn || self.is_pooled(id), "word of a turn, outside a pool")?;
        require(!matches!(news, ToOwner::Displaced) || from.id == self.outbox.root.id, "what only the root may say")
    }

    pub fn validate_lease(&self, from: Peer, message: &Lease) -> Validity {
        match message {
            Lease::Adopt { length, .. } => {
                require(*length <= self.lease_length, "a lease that is too long")?;
                let is_free = self.parent.id == self.outbox.root.id && self.latest_attempts.is_empty();
                require(is_free && !self.outbox.is_root(), "the adoption of an engine that has a parent")
            }
            Lease::Grant { length, .. } => require(*length <= self.lease_length, "a lease that is too long"),
            Lease::Vouch { .. } => require(self.outbox.is_root(), "what only the root may hear"),
            Lease::Dismiss { .. } => {
                let is_idle = self.guests.is_empty() && !self.outbox.is_root();
                require(from.id == self.parent.id && is_idle, "the dismissal of an engine that is at work")
            }
            Lease::Recall | Lease::Empty | Lease::Ask { .. } | Lease::Leaving | Lease::ShortOfDisk => Ok(()),
            Lease::Retiring | Lease::OutOfTime => Ok(()),
        }
    }

    pub fn validate_root_message(&self, from: Peer, message: &FromRoot) -> Validity {
        require(from.id == self.outbox.root.id, "what only the root may say")?;
        match message {
            FromRoot::Assigned { want, engine, .. } => {
                let is_kin = [self.outbox.me.id, self.parent.id, self.outbox.root.id].contains(&engine.id);
                require(!is_kin && !self.children.contains_key(&engine.id), "a new engine that isn't new")?;
                self.outbox.validate_id(*want)
            }
            FromRoot::Frozen { id } => self.outbox.validate_id(*id),
            FromRoot::Gone(engines) => require(!engines.contains(&from.id), "word that the root is gone"),
            _ => Ok(()),
        }
    }
}
