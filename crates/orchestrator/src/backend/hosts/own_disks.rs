//! What engines' own file systems take of a host's disk, beyond the `disk` that the engines asked for.

use crate::backend::Key;
use offshoot_graph::Limits;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct OwnDisks {
    /// Room that the host has and doesn't offer. They take that first.
    pub unoffered_bytes: u64,
    surpluses: BTreeMap<Key, u64>,
    surplus: u64,
}

impl OwnDisks {
    pub fn new(unoffered_bytes: u64) -> Self {
        Self { unoffered_bytes, ..Self::default() }
    }

    /// Whether one more would leave the room that is spared for engines without, if this much of the offer is free.
    pub fn have_room_for(&self, disk: u64, free_bytes: u64) -> bool {
        let free_bytes = free_bytes.saturating_add(self.unoffered_bytes.saturating_sub(self.surplus));
        disk > 0 && Limits::own_disk_bytes(disk).saturating_add(Limits::DISK_SPARED_BYTES) <= free_bytes
    }

    pub fn has(&self, key: Key) -> bool {
        self.surpluses.contains_key(&key)
    }

    /// Gives how much more of the offer they take.
    pub fn add(&mut self, key: Key, disk: u64) -> u64 {
        let (before, surplus) = (self.bytes_of_offer(), Limits::own_disk_bytes(disk) - disk);
        self.surplus = self.surplus.saturating_add(surplus);
        self.surpluses.insert(key, surplus);
        self.bytes_of_offer() - before
    }

    /// Gives how much less of it they take.
    pub fn remove(&mut self, key: Key) -> u64 {
        let before = self.bytes_of_offer();
        self.surplus = self.surplus.saturating_sub(self.surpluses.remove(&key).unwrap_or_default());
        before - self.bytes_of_offer()
    }

    fn bytes_of_offer(&self) -> u64 {
        self.surplus.saturating_sub(self.unoffered_bytes)
    }
}
