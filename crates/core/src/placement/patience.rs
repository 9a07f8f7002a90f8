//! Bounds how long a step waits for a named pool's slot behind commands that may be waiting for it.
//!
//! An unchecked command may be slow, or may be a server that its follower must stop. Only its author knows. So the run
//! says who waits for whom, and takes the holders for endless once that has lasted for the run's deadline.

use super::pools::Pool;
use super::{HandOffId, Placement, PoolId, Supply};
use crate::wire::ToRoot;

/// What a pool has said of such a wait. It says each thing once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Said {
    Nothing,
    Waits,
    Shares,
}

impl Placement {
    /// Whether it has kept another step waiting for as long as the deadline, in its present turn.
    pub(super) fn is_overdue(&self, id: HandOffId) -> bool {
        let holder = &self.hand_offs[id];
        holder.in_way_since.is_some_and(|since| since >= holder.turn_at && self.now - since >= self.deadline)
    }

    pub(super) fn review_patience(&mut self, id: PoolId) {
        let pool = &self.pools[id];
        let (waiter, holders) = (self.kept_waiting(pool), Vec::from_iter(pool.turn_holders()));
        for &it in &holders {
            if !self.is_overdue(it) {
                let holder = &mut self.hand_offs[it];
                let since = holder.in_way_since.filter(|&since| since >= holder.turn_at).unwrap_or(self.now);
                holder.in_way_since = waiter.map(|_| since);
            }
        }
        let likeliest = holders.into_iter().min_by_key(|&it| {
            let holder = &self.hand_offs[it].subgraph;
            (holder.is_endless, self.is_early(it), !holder.is_unending)
        });
        let (Some(waiter), Some(holder)) = (waiter, likeliest) else { return };
        let is_overdue = self.is_held_for_good(&self.pools[id]);
        let said = if is_overdue { Said::Shares } else { Said::Waits };
        if self.pools[id].said < said {
            self.pools[id].said = said;
            let [waiter, holder] = [waiter, holder].map(|it| self.hand_offs[it].subgraph.name.clone());
            self.outbox.tell_root(ToRoot::AwaitsSlot { waiter, holder, is_overdue });
        }
    }

    /// A step that would share a slot by now, if the program said that the holders are endless.
    fn kept_waiting(&self, pool: &Pool) -> Option<HandOffId> {
        let is_settled = self.is_long_ago(pool.placed_at);
        let is_led = self.is_held_by(pool, |it| self.hand_offs[it].subgraph.is_unending);
        if !(is_settled || is_led) || self.is_held_by(pool, |it| self.hand_offs[it].subgraph.is_endless) {
            return None;
        }
        let due = pool.waiting.iter().map(|&(_, it)| it).chain(pool.queued()).map(|it| (it, true));
        let found = due.chain(pool.early.iter().map(|&(_, it)| (it, false))).find(|&(it, is_due)| {
            let user = &self.hand_offs[it];
            let reads = is_settled && user.subgraph.has_unending_supply && user.subgraph.supply == Supply::Flowing;
            let follows = is_led && is_due && !user.subgraph.leaders.is_empty();
            (reads || follows) && self.could_help(pool, it) && pool.free_member(user).is_none()
        });
        found.map(|(it, _)| it)
    }
}
