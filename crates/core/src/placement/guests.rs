//! The host's side of a hand-off: whose subgraphs this engine runs.

use super::{GuestId, Placement};
use crate::wire::{Body, ToOwner};
use crate::{EngineId, Peer};

impl Placement {
    pub fn admit_guest(&mut self, owner: Peer, job: u64) -> GuestId {
        let latest = self.latest_jobs.entry(owner.id).or_default();
        *latest = job.max(*latest);
        let id = self.guests.insert((owner, job));
        self.guests_by_job.insert((owner.id, job), id);
        id
    }

    pub fn remove_guest(&mut self, id: GuestId) {
        let (owner, job) = self.guests.remove(id).expect("the guest exists");
        self.guests_by_job.remove(&(owner.id, job));
    }

    pub fn guest(&self, owner: EngineId, job: u64) -> Option<GuestId> {
        self.guests_by_job.get(&(owner, job)).copied()
    }

    pub fn any_guest_of(&self, owner: EngineId) -> Option<GuestId> {
        self.guests_by_job.range((owner, 0)..=(owner, u64::MAX)).next().map(|(_, &id)| id)
    }

    pub fn tell_owner(&mut self, id: GuestId, news: ToOwner) {
        let (owner, job) = self.guests[id];
        self.outbox.send(owner, Body::ToOwner { job, news });
    }
}
