//! An engine takes its room on a host whichever of the host's agents started it.

use super::{Host, Table};
use crate::backend::Key;
use offshoot_graph::Needs;
use std::collections::BTreeSet;

/// The engines of a host's other agents.
pub(super) struct Others {
    pub reported: Vec<(Key, Needs)>,
    /// Those that are in its machine's sums.
    counted: BTreeSet<Key>,
}

impl From<Vec<(Key, Needs)>> for Others {
    fn from(reported: Vec<(Key, Needs)>) -> Self {
        Self { reported, counted: BTreeSet::new() }
    }
}

impl Host {
    pub(super) fn own_engines(&self) -> impl Iterator<Item = Key> {
        self.machine.engines().filter(|key| !self.others.counted.contains(key))
    }
}

impl Table {
    pub(super) fn hosts_that_see(&self, key: Key) -> Vec<u64> {
        self.hosts.iter().filter(|(_, host)| host.others.counted.contains(&key)).map(|(&id, _)| id).collect()
    }

    /// An agent that still takes engines is a host of its own, with which the operator has shared the machine.
    pub(super) fn count_others(&mut self) {
        let open = BTreeSet::from_iter(self.hosts.iter().filter(|(_, host)| !host.leaving).map(|(&id, _)| id));
        for Host { machine, others, .. } in self.hosts.values_mut() {
            std::mem::take(&mut others.counted).into_iter().for_each(|key| machine.remove(key));
            for (key, needs) in &others.reported {
                if !machine.has(*key) && self.locations.get(key).is_none_or(|id| !open.contains(id)) {
                    machine.add(*key, needs.clone(), &[]);
                    machine.offer_own_disk(*key);
                    others.counted.insert(*key);
                }
            }
        }
    }
}
