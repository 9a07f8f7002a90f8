//! Hands engines of pools to other runs between items, so that no work is lost.
//!
//! Nobody knows which item will end first. So nothing is queued on any engine that is asked for, and those go that first
//! have a free slot. A pool always keeps one.

use super::{Placement, PoolId, Purpose};
use crate::EngineId;
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(super) struct GivingWay {
    /// The children that may go, until only `keep` of them stay.
    asked: BTreeSet<EngineId>,
    keep: usize,
    /// Those that are chosen, and finish what they have.
    going: BTreeSet<EngineId>,
}

impl GivingWay {
    pub fn is_asked_for(&self, engine: EngineId) -> bool {
        self.asked.contains(&engine)
    }

    /// Says whether the engine was chosen.
    pub fn note_released(&mut self, engine: EngineId) -> bool {
        self.going.remove(&engine)
    }
}

impl Placement {
    /// Replaces the root's last such word.
    pub fn on_give_way(&mut self, engines: BTreeSet<EngineId>, keep: usize) {
        (self.giving_way.asked, self.giving_way.keep) = (engines, keep);
        self.giving_way.going.retain(|engine| self.children.contains_key(engine));
        Vec::from_iter(self.pools.keys()).into_iter().for_each(|pool| self.review_pool(pool));
    }

    /// Call it before the pool fills its free slots.
    pub(super) fn give_way(&mut self, id: PoolId) {
        let GivingWay { asked, keep, going } = &mut self.giving_way;
        asked.retain(|engine| match self.children.get(engine).map(|child| child.purpose) {
            Some(Purpose::Pool(pool)) => self.pools[pool].members[engine].is_staying(),
            _ => false,
        });
        let members = &mut self.pools[id].members;
        let count = asked.len().saturating_sub(*keep).min(members.totals().staying.saturating_sub(1));
        let free = members.free().map(|(engine, _)| engine).filter(|engine| asked.contains(engine));
        for engine in Vec::from_iter(free.take(count)) {
            members.edit(engine, |member| member.is_retiring = true);
            asked.remove(&engine);
            going.insert(engine);
        }
        if asked.len() <= *keep {
            return asked.clear();
        }
        // The last first, so that the turn can't pass over one.
        let queued = Vec::from_iter(asked.iter().filter_map(|it| members.get(it)).flat_map(|member| member.queued()));
        queued.into_iter().rev().for_each(|hand_off| self.consider_recall(hand_off));
    }
}
