//! The chunks of an endless stream would fill the cache, though no later item wants them.

use super::Shelf;
use super::storing::Rank;
use crate::Time;
use crate::wire::ChunkName;
use std::collections::BTreeMap;

const CACHED_TIME: Time = Time::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Expiry {
    /// When each last came, or was lent.
    used_at: BTreeMap<ChunkName, Time>,
    swept_at: Time,
}

impl Shelf {
    pub fn let_expire(&mut self, name: ChunkName) {
        self.storage.expiry.used_at.insert(name, self.now);
    }

    pub fn drop_expired(&mut self) {
        let (now, expiry) = (self.now, &mut self.storage.expiry);
        if now < expiry.swept_at + CACHED_TIME {
            return;
        }
        expiry.swept_at = now;
        expiry.used_at.retain(|name, _| self.entries.contains_key(name));
        let old = expiry.used_at.iter().filter(|(_, used_at)| **used_at + CACHED_TIME <= now).map(|(&name, _)| name);
        let expired = Vec::from_iter(old.filter(|name| matches!(self.entries[name].rank, Rank::Cached(_))));
        expired.into_iter().for_each(|name| self.lose_unless_wanted(name));
    }
}
