//! Takes a pool back to input order, once items that passed others have held all of its slots and been unable to finish.
//!
//! One of them has then given way. It would take that slot again between any two earlier items, each of which would wait
//! as long. So from then on an item also waits for the earlier ones that its `each` still holds.

use super::pools::Pool;
use super::{HandOffId, Placement};
use std::collections::BTreeMap;

/// The first item that each `each` holds.
#[derive(Debug, Default)]
pub(super) struct FirstHeld(BTreeMap<u64, u64>);

impl Placement {
    pub fn set_first_held(&mut self, each: u64, number: Option<u64>) {
        let before = match number {
            Some(number) => self.first_held.0.insert(each, number),
            None => self.first_held.0.remove(&each),
        };
        if before != number {
            let pools = self.pools.iter().filter(|(_, pool)| pool.keeps_order()).map(|(id, _)| id);
            Vec::from_iter(pools).into_iter().for_each(|id| self.review_pool(id));
        }
    }

    /// Whether items that passed others have jammed a pool.
    pub fn keeps_order(&self) -> bool {
        self.pools.values().any(Pool::keeps_order)
    }

    /// Whether only items that have passed the first waiting one hold the pool, do nothing, and can give way.
    pub(super) fn is_jammed_by_passers(&self, pool: &Pool) -> bool {
        let Some(first) = self.first_waiting(pool).filter(|_| pool.by_urgency().is_some()) else { return false };
        let has_passed = |it| self.order_in(pool, it) > self.order_in(pool, first) && self.may_restart(it);
        self.stands_still(pool) && pool.running().next().is_some() && pool.running().all(has_passed)
    }

    pub(super) fn awaits_held_item(&self, pool: &Pool, id: HandOffId) -> bool {
        let passes = |&(each, number): &(u64, u64)| self.first_held.0.get(&each).is_some_and(|&first| first < number);
        pool.keeps_order() && self.hand_offs[id].subgraph.ranked_items.iter().any(passes)
    }
}
