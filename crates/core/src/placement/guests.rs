//! The delegate's side of a hand-off: whose subgraphs this engine runs.

use super::{GuestId, Placement, Remnant};
use crate::wire::{Body, ToOwner};
use crate::{EngineId, Peer};

impl Placement {
    pub fn admit_guest(&mut self, owner: Peer, attempt: u64) -> GuestId {
        let latest = self.latest_attempts.entry(owner.id).or_default();
        *latest = attempt.max(*latest);
        let id = self.guests.insert((owner, attempt));
        self.guests_by_attempt.insert((owner.id, attempt), id);
        id
    }

    pub fn remove_guest(&mut self, id: GuestId) {
        let (owner, attempt) = self.guests.remove(id).expect("the guest exists");
        self.guests_by_attempt.remove(&(owner.id, attempt));
        self.remove_remnant(Remnant::Above(id));
    }

    pub fn guest(&self, owner: EngineId, attempt: u64) -> Option<GuestId> {
        self.guests_by_attempt.get(&(owner, attempt)).copied()
    }

    pub fn any_guest_of(&self, owner: EngineId) -> Option<GuestId> {
        self.guests_by_attempt.range((owner, 0)..=(owner, u64::MAX)).next().map(|(_, &id)| id)
    }

    pub fn tell_owner(&mut self, id: GuestId, news: ToOwner) {
        let (owner, attempt) = self.guests[id];
        self.outbox.send(owner, Body::ToOwner { attempt, news });
    }
}
