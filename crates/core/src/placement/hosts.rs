//! How slow each host is, which work is kept off the slow ones, and which of equals has its input. A wrong figure costs only time.

use super::pools::{Pool, PoolLifetime};
use super::{HandOffId, Placement};
use crate::EngineId;
use std::collections::BTreeMap;
use std::net::IpAddr;

/// What earlier runs have found counts for as much as this many items.
const EARLIER_WEIGHT: f32 = 2.0;
/// No item shows a host to be more than this many times as slow or as fast.
const RATIO_MAX: f32 = 10.0;
/// Work may end this much after the most urgent, since estimates are rough.
pub(super) const SLACK: f32 = 1.05;
/// How far down a queue it looks for work that suits a slow host.
pub(super) const CANDIDATES_MAX: usize = 64;
/// Hosts whose figures are this close count as equal.
pub(super) const EQUAL_SLOWNESS: f32 = 1.1;
/// Estimates are trusted once so many items have shown them to be off by no more than this logarithm, on average.
const PROOFS_MIN: u32 = 3;
const ERROR_MAX: f32 = 0.5;
const ERROR_MEMORY: u32 = 16;

/// In milliseconds on a usual host, in bytes, or in the program's own unit. Neither is negative.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Urgency {
    /// The longest chain of work that begins with the item, or 0 if that is short enough to start in input order.
    pub chain: f32,
    pub own: f32,
    /// Whether the item is a file, which is worth sending ahead even if that gives it the wrong lane.
    pub is_file: bool,
}

impl Urgency {
    /// Higher for a longer chain.
    pub fn rank(self) -> u32 {
        self.chain.to_bits()
    }

    /// From a queue with the longest chain first: the first whose chain would still end in time from a slot that is
    /// `slowness` times as slow as the best. That is by the end of the longest, or of all that is `left`.
    pub fn choose<T>(queue: impl Iterator<Item = (Self, T)>, slowness: f32, left: f32) -> Option<T> {
        let (mut last, mut end) = (None, left);
        for (Self { chain, own, .. }, item) in queue.take(CANDIDATES_MAX) {
            (last, end) = (Some(item), end.max(chain));
            if chain + own * (slowness - 1.0) <= end * SLACK {
                break;
            }
        }
        last
    }
}

#[derive(Debug, Default)]
pub(crate) struct Hosts {
    /// The sum of the logarithms of how much longer than expected a host's items took, and their number.
    logs: BTreeMap<IpAddr, (f32, f32)>,
    /// How many items of this run have been compared with what their hosts' figures foretold, and how far off those were.
    proofs: u32,
    error: f32,
}

fn bounded_log(ratio: f32) -> f32 {
    ratio.clamp(1.0 / RATIO_MAX, RATIO_MAX).ln()
}

impl Hosts {
    pub fn recall(percents: &BTreeMap<IpAddr, u16>) -> Self {
        let sum = |percent: u16| bounded_log(f32::from(percent) / 100.0) * EARLIER_WEIGHT;
        let logs = percents.iter().map(|(&host, &percent)| (host, (sum(percent), EARLIER_WEIGHT))).collect();
        Self { logs, ..Self::default() }
    }

    pub fn observe(&mut self, host: IpAddr, ratio: f32) {
        let (sum, count) = self.logs.entry(host).or_insert((0.0, 1.0));
        self.proofs = self.proofs.saturating_add(1);
        self.error += ((bounded_log(ratio) - *sum / *count).abs() - self.error) / self.proofs.min(ERROR_MEMORY) as f32;
        (*sum, *count) = (*sum + bounded_log(ratio), *count + 1.0);
    }

    pub fn slowness(&self, host: IpAddr) -> Option<f32> {
        self.logs.get(&host).map(|(sum, count)| (sum / count).exp())
    }

    pub(super) fn differ(&self) -> bool {
        self.logs.len() > 1
    }

    pub(super) fn are_predictable(&self) -> bool {
        self.proofs >= PROOFS_MIN && self.error <= ERROR_MAX
    }
}

impl Placement {
    pub(super) fn slowness_of(&self, engine: EngineId) -> f32 {
        self.hosts.slowness(self.children[&engine].peer.address.ip()).unwrap_or(1.0)
    }

    /// Of its fastest member or, while its first engines are coming, of the fastest host that is known.
    pub(super) fn least_slowness(&self, pool: &Pool) -> f32 {
        let is_filling = pool.turn_length.is_none() && !pool.wants.is_empty();
        let known = self.hosts.logs.keys().take_while(|_| is_filling).filter_map(|&host| self.hosts.slowness(host));
        pool.staying().map(|(&engine, _)| self.slowness_of(engine)).chain(known).fold(f32::MAX, f32::min)
    }

    pub(super) fn pool_of_each(&self, each: u64) -> Option<&Pool> {
        let is_its = |pool: &&Pool| {
            pool.claims.contains_key(&each) || pool.usage.lifetime == PoolLifetime::Each { each, innermost: true }
        };
        self.pools.values().find(is_its)
    }

    /// How many times as slow as the best is the slot that an item of this `each` would get, after `ahead` others.
    pub fn slowness_of_free_slot(&self, each: u64, ahead: usize) -> f32 {
        let Some(pool) = self.pool_of_each(each).filter(|_| self.hosts.differ()) else { return 1.0 };
        let free = pool.members.free().map(|(engine, it)| (self.slowness_of(engine), pool.members.free_slots_of(it)));
        let mut free = Vec::from_iter(free);
        free.sort_by(|one, other| one.0.total_cmp(&other.0));
        let mut slots = free.into_iter().flat_map(|(slowness, slots)| std::iter::repeat_n(slowness, slots));
        slots.nth(ahead + pool.waiting.len()).map_or(1.0, |slowness| slowness / self.least_slowness(pool))
    }

    pub fn set_near(&mut self, id: HandOffId, engine: Option<EngineId>) {
        self.hand_offs[id].near = engine;
    }

    /// Of the free members that are as good as the `chosen` one: that which has the item's input, or else one on its host.
    pub(super) fn nearest_equal(&self, pool: &Pool, id: HandOffId, chosen: EngineId) -> EngineId {
        let item = &self.hand_offs[id];
        let Some(holder) = item.near.and_then(|engine| self.children.get(&engine)).map(|it| it.peer) else {
            return chosen;
        };
        let (busy, slowness) = (pool.members[&chosen].lanes.len(), self.slowness_of(chosen) * EQUAL_SLOWNESS);
        let equals = pool.free_members(item).take(CANDIDATES_MAX).take_while(|it| pool.members[it].lanes.len() <= busy);
        let distance =
            |engine: &EngineId| (*engine != holder.id, self.children[engine].peer.address.ip() != holder.address.ip());
        std::iter::once(chosen)
            .chain(equals.filter(|&it| self.slowness_of(it) <= slowness))
            .min_by_key(distance)
            .unwrap_or(chosen)
    }

    pub(super) fn earliest_if_waiting(&self, pool: &Pool) -> Option<HandOffId> {
        self.first_waiting(pool)
            .filter(|&it| pool.members.lanes().all(|(.., lane)| self.order_in(pool, it) < self.order_in(pool, lane[0])))
    }

    /// The waiting user that no other may pass into a lane.
    pub(super) fn next_to_queue(&self, pool: &Pool) -> Option<HandOffId> {
        match pool.by_urgency() {
            Some(mut queue) => self.earliest_if_waiting(pool).or_else(|| queue.next()),
            None => pool.waiting.iter().map(|&(_, it)| it).find(|&it| !self.awaits_held_item(pool, it)),
        }
    }

    /// The fastest free member, with the most urgent item that suits it. Those with no estimate go first, and so does
    /// the pool's earliest user, since the others may be unable to finish before it.
    pub(super) fn next_by_urgency(&self, pool: &Pool) -> Option<(HandOffId, EngineId)> {
        let earliest = self.earliest_if_waiting(pool);
        let queue = earliest.into_iter().chain(pool.by_urgency()?).map(|id| (id, &self.hand_offs[id]));
        let mut queue = queue.filter(|(_, item)| pool.free_member(item).is_some()).peekable();
        let &(first, item) = queue.peek()?;
        let by_speed = |one: &EngineId, other: &EngineId| self.slowness_of(*one).total_cmp(&self.slowness_of(*other));
        let engine = pool.free_members(item).min_by(by_speed)?;
        if item.subgraph.estimate.is_some() && self.hosts.differ() {
            let suited = queue.filter(|(_, item)| pool.free_members(item).any(|it| it == engine));
            return self.first_to_start(pool, suited, earliest, engine).zip(Some(engine));
        }
        if item.subgraph.urgency.is_none() || earliest.is_some() {
            return Some((first, engine));
        }
        let slowness = self.slowness_of(engine) / self.least_slowness(pool);
        let suited = queue.filter(|(_, item)| pool.free_members(item).any(|it| it == engine));
        Urgency::choose(suited.filter_map(|(id, it)| Some((it.subgraph.urgency?, id))), slowness, 0.0).zip(Some(engine))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_slot_gets_the_most_urgent_work_that_it_would_not_make_late() {
        let queue = [(100, 50), (90, 40), (80, 10), (30, 30)]
            .map(|(chain, own)| (Urgency { chain: chain as f32, own: own as f32, is_file: false }, chain));
        let choose = |slowness, left| Urgency::choose(queue.into_iter(), slowness, left);
        assert_eq!([choose(1.0, 0.0), choose(2.0, 0.0), choose(9.0, 0.0)], [Some(100), Some(80), Some(30)]);
        assert_eq!(choose(2.0, 500.0), Some(100));
    }
}
