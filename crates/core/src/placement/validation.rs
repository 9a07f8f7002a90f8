//! Screens what parents, children and the root say about hand-offs and leases.

use super::hand_offs::{Site, Stage};
use super::{Placement, Purpose};
use crate::Peer;
use crate::validation::{Sense, require};
use crate::wire::{FromRoot, Lease, ToHost, ToOwner};

impl Placement {
    pub fn screen_order(&self, from: Peer, job: u64, order: &ToHost) -> Sense {
        require(self.outbox.is_root() || from.id == self.parent.id, "an order to another engine's child")?;
        match (order, self.guest(from.id, job)) {
            (ToHost::Start(_), guest) => require(guest.is_none(), "a second start of one subgraph"),
            (_, Some(_)) => Ok(()),
            (_, None) => {
                let latest = self.latest_jobs.get(&from.id);
                require(latest.is_some_and(|&latest| job <= latest), "an order for a subgraph that never started")
            }
        }
    }

    pub fn screen_host_news(&self, from: Peer, job: u64, news: &ToOwner) -> Sense {
        const NOT_ITS_OWN: &str = "news of a subgraph that it doesn't run";
        let Some(id) = self.hand_off_of(job) else {
            // Outside a pool, a child goes with its one job.
            let purpose = self.children.get(&from.id).map(|child| child.purpose);
            return require(!matches!(purpose, Some(Purpose::HandOff(_) | Purpose::Idle)), NOT_ITS_OWN)
                .and(self.outbox.screen_id(job));
        };
        let site = self.hand_offs[id].site;
        require(matches!(site, Site::On { host, stage: Stage::Running, .. } if host.id == from.id), NOT_ITS_OWN)?;
        require(!matches!(news, ToOwner::Displaced) || from.id == self.outbox.root.id, "what only the root may say")
    }

    pub fn screen_lease(&self, message: &Lease) -> Sense {
        match message {
            Lease::Adopt => {
                let is_free = self.parent.id == self.outbox.root.id && self.latest_jobs.is_empty();
                require(is_free && !self.outbox.is_root(), "the adoption of an engine that has a parent")
            }
            Lease::Grant { length, .. } => require(*length <= self.lease_length, "a lease that is too long"),
            Lease::Ask { .. } | Lease::Leaving | Lease::ShortOfDisk => Ok(()),
        }
    }

    pub fn screen_root_message(&self, from: Peer, message: &FromRoot) -> Sense {
        require(from.id == self.outbox.root.id, "what only the root may say")?;
        match message {
            FromRoot::Assigned { want, engine } => {
                let is_kin = [self.outbox.me.id, self.parent.id, self.outbox.root.id].contains(&engine.id);
                require(!is_kin && !self.children.contains_key(&engine.id), "a new engine that isn't new")?;
                self.outbox.screen_id(*want)
            }
            FromRoot::Frozen { id } => self.outbox.screen_id(*id),
            FromRoot::Gone(engines) => require(!engines.contains(&from.id), "word that the root is gone"),
            _ => Ok(()),
        }
    }
}
