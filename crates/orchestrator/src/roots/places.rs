//! Counts each host's places for roots, and chooses among them.

use crate::Releases;
use serde::{Deserialize, Serialize};

/// A host sends this when it has joined, and whenever a root has ended.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RootOffer {
    pub places: u64,
    /// The tickets that it has had on this connection, and its free places. So those on their way count too.
    pub tickets_max: u64,
    pub isolates: bool,
    /// The same as `tickets_max`, by the processor time that it can spare.
    #[serde(default)]
    pub paced_tickets_max: Option<u64>,
}

#[derive(Default)]
pub(crate) struct RootPlaces {
    pub offer: RootOffer,
    pub tickets: u64,
}

impl RootPlaces {
    pub fn free(&self) -> u64 {
        self.offer.tickets_max.saturating_sub(self.tickets).min(self.offer.places).min(u32::MAX.into())
    }

    /// Those of its free places that may be filled now.
    pub fn open(&self) -> u64 {
        if self.offer.paced_tickets_max.is_some_and(|most| most <= self.tickets) { 0 } else { self.free() }
    }

    /// A root that isn't isolated would open a host that isolates, and an agent might drop what a later release tells it.
    pub fn suit(&self, is_isolated: bool, version: &str, agent_version: &str) -> bool {
        self.offer.places > 0 && self.offer.isolates == is_isolated && !Releases::is_after(version, agent_version)
    }
}

/// Draws one of all free places. So hosts fill evenly, and one that fails every start doesn't get every try.
pub(crate) fn choose(free: &[u64]) -> Option<usize> {
    let mut left = fastrand::u64(..Some(free.iter().sum::<u64>()).filter(|all| *all > 0)?);
    free.iter().position(|&free| left.checked_sub(free).map(|rest| left = rest).is_none())
}
