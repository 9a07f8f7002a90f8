//! Expects each waiting user of a pool on one engine, its *berth*, which fetches its files meanwhile.
//!
//! A berth binds nobody. A free slot is never kept for a user, and goes to one from another berth if there is no other.
//! So a wrong guess costs a transfer, and nothing can wait for a berth.

use super::hand_offs::{HandOff, Site, Subgraph};
use super::pools::Pool;
use super::{HandOffId, Home, Placement, PoolId};
use crate::plan::PlanId;
use crate::wire::Loan;
use crate::{EngineId, Peer, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// Files that are there already still come in several batches, so a berth may change for this long.
const SETTLING_TIME: Time = Time::from_millis(300);
/// How many hosts with some of a user's files are looked at, and how many engines of each, or users of one engine.
const HOSTS_MAX: usize = 4;
const NEIGHBOURS_MAX: usize = 32;
/// How many of the other engines are.
const ENGINES_MAX: usize = 128;
/// In a larger pool, a user may miss its berth when all the slots fall free at once.
const FREE_ENGINES_MAX: usize = 1024;
/// One more user for each slot of a berth is worth having this share more of the files there already.
const SHARE_A_ROUND: f32 = 0.25;
/// How many rounds later than another a user may be, and still pass it. It is more than an `each` begins ahead.
const PASSING_ROUNDS_MAX: usize = 4;
/// Users count as equally urgent if the shorter chain is this share of the longer.
const EQUAL_CHAIN_SHARE: f32 = 0.8;
/// The order of chains below this share of the longest hardly changes when the last one ends.
const SHORT_CHAIN_SHARE: f32 = 0.25;
/// A user may end this much later at its berth than the longest one of its step would on the fastest host.
const LATENESS_MAX: f32 = 1.1;

#[derive(Debug)]
struct User {
    /// How many times the pool's slots are filled by earlier users of its step.
    round: usize,
    /// With when it first had one.
    berth: Option<(EngineId, Time)>,
}

#[derive(Debug, Default)]
struct Step {
    users: usize,
    /// Those that still wait.
    waiting: usize,
    longest_chain: f32,
}

#[derive(Debug, Default)]
pub(super) struct Berths {
    users: BTreeMap<HandOffId, (User, (PlanId, u32))>,
    steps: BTreeMap<(PlanId, u32), Step>,
    /// By their rounds.
    at: BTreeMap<EngineId, Vec<(usize, HandOffId)>>,
    /// Some may have left the pool.
    engines: BTreeSet<(IpAddr, EngineId)>,
    /// Where the search among all engines goes on.
    cursor: EngineId,
}

impl Berths {
    fn berth_of(&self, id: HandOffId) -> Option<(EngineId, Time)> {
        self.users.get(&id)?.0.berth
    }

    pub fn engine_of(&self, id: HandOffId) -> Option<EngineId> {
        self.berth_of(id).map(|(engine, _)| engine)
    }

    fn set_berth(&mut self, id: HandOffId, berth: Option<(EngineId, Time)>) {
        let Some((user, _)) = self.users.get_mut(&id) else { return };
        if let Some((old, _)) = std::mem::replace(&mut user.berth, berth) {
            let users = self.at.get_mut(&old).expect("it is a berth");
            users.retain(|&(_, other)| other != id);
            if users.is_empty() {
                self.at.remove(&old);
            }
        }
        if let Some((engine, _)) = berth {
            let users = self.at.entry(engine).or_default();
            users.insert(users.partition_point(|&(round, _)| round <= user.round), (user.round, id));
        }
    }

    /// The user waits no more.
    pub fn leave(&mut self, id: HandOffId) {
        self.set_berth(id, None);
        let Some((_, step)) = self.users.remove(&id) else { return };
        let waiting = &mut self.steps.get_mut(&step).expect("it has a user").waiting;
        *waiting -= 1;
        if *waiting == 0 {
            self.steps.remove(&step);
        }
    }

    fn longest_chain(&self, user: &Subgraph) -> f32 {
        self.steps.get(&user.step).map_or(0.0, |step| step.longest_chain)
    }

    fn users_at(&self, engine: EngineId) -> &[(usize, HandOffId)] {
        self.at.get(&engine).map_or(&[], |users| users)
    }

    fn engines_on(&self, host: IpAddr) -> impl Iterator<Item = EngineId> {
        self.engines.range((host, 0)..=(host, EngineId::MAX)).map(|&(_, engine)| engine).take(NEIGHBOURS_MAX)
    }
}

impl Pool {
    pub(super) fn add_berth(&mut self, engine: Peer) {
        if self.berths.engines.len() > 2 * self.members.len() {
            self.berths.engines.retain(|(_, engine)| self.members.contains_key(engine));
        }
        self.berths.engines.insert((engine.address.ip(), engine.id));
    }

    fn is_free_for(&self, item: &HandOff, engine: EngineId) -> bool {
        self.members.free_slots_of(&self.members[&engine]) > 0
            && self.free_members(item).take(FREE_ENGINES_MAX).any(|free| free == engine)
    }

    fn is_berth(&self, engine: EngineId) -> bool {
        self.members.get(&engine).is_some_and(|it| it.is_staying() && !it.is_barred())
    }
}

fn chain_of(user: &Subgraph) -> Option<f32> {
    user.urgency.map(|urgency| urgency.chain)
}

impl Placement {
    fn host_of(&self, engine: EngineId) -> IpAddr {
        self.children[&engine].peer.address.ip()
    }

    pub fn berth_of(&self, id: HandOffId) -> Option<Peer> {
        let Home::Pool(pool) = self.hand_offs[id].home else { return None };
        let engine = self.pools[pool].berths.engine_of(id).filter(|&it| self.pools[pool].is_berth(it))?;
        Some(self.children[&engine].peer)
    }

    /// The hand-off waits in a pool, and will be given a berth when some of its files are known.
    pub fn expect_berth(&mut self, id: HandOffId) {
        let user = &self.hand_offs[id];
        let (&Home::Pool(pool), Site::Nowhere) = (&user.home, user.site) else { return };
        let Pool { berths, usage, .. } = &mut self.pools[pool];
        berths.leave(id);
        let step = berths.steps.entry(user.subgraph.step).or_default();
        let round = step.users / usage.size.saturating_mul(usage.slots);
        (step.users, step.waiting) = (step.users + 1, step.waiting + 1);
        step.longest_chain = step.longest_chain.max(chain_of(&user.subgraph).unwrap_or(0.0));
        berths.users.insert(id, (User { round, berth: None }, user.subgraph.step));
    }

    /// Whether the user would make its step late there, if an engine that is `slowness` slow is to be had instead.
    fn would_be_late(&self, pool: &Pool, id: HandOffId, engine: EngineId, slowness: f32) -> bool {
        let user = &self.hand_offs[id].subgraph;
        let longest = pool.berths.longest_chain(user);
        chain_of(user).is_some_and(|chain| chain * self.slowness_of(engine) > longest * slowness * LATENESS_MAX)
    }

    /// Weighs how much of its files a host holds against how many users it has. Users that are early will all want a slot
    /// at once, so those of one round are spread evenly first.
    pub fn choose_berth(&mut self, id: HandOffId, chunks: impl Iterator<Item = Loan>) {
        let user = &self.hand_offs[id];
        let Home::Pool(pool_id) = user.home else { return };
        let pool = &self.pools[pool_id];
        let Some((User { round, berth }, _)) = pool.berths.users.get(&id) else { return };
        let old = berth.filter(|&(engine, _)| pool.is_berth(engine));
        let is_settled = old.is_some_and(|(_, since)| self.now >= since + SETTLING_TIME);
        if is_settled || pool.is_mixed() || !user.failed_on.is_empty() || user.awaited.is_some() {
            return;
        }
        let (mut on_host, mut on_engine) = (BTreeMap::<IpAddr, u64>::new(), BTreeMap::<EngineId, u64>::new());
        for Loan { holder, span, .. } in chunks {
            *on_host.entry(holder.address.ip()).or_default() += span.length;
            *on_engine.entry(holder.id).or_default() += span.length;
        }
        let (bytes, mut hosts) = (on_host.values().sum::<u64>().max(1), Vec::from_iter(on_host.keys().copied()));
        hosts.sort_by_key(|host| Reverse(on_host[host]));
        let (after, before) = (pool.members.range(pool.berths.cursor..), pool.members.range(..pool.berths.cursor));
        let others = Vec::from_iter(after.chain(before).map(|(&engine, _)| engine).take(ENGINES_MAX));
        let cursor = others.last().map_or(0, |last| last + 1);
        let fastest = others.iter().map(|&it| self.slowness_of(it)).fold(f32::MAX, f32::min);
        let near = hosts.into_iter().take(HOSTS_MAX).flat_map(|host| pool.berths.engines_on(host));
        let candidates = old.map(|it| it.0).into_iter().chain(on_engine.keys().copied()).chain(near).chain(others);
        let (is_early, slots) = (self.is_early(id) && self.now >= user.turn_at + SETTLING_TIME, pool.usage.slots);
        let best = candidates.filter(|&engine| pool.is_berth(engine)).min_by_key(|&engine| {
            let users =
                pool.berths.users_at(engine).iter().take(NEIGHBOURS_MAX * slots).filter(|(_, other)| *other != id);
            let rivals = if is_early { users.clone().filter(|(own, _)| own == round).count() / slots } else { 0 };
            let missing = 1.0 - on_host.get(&self.host_of(engine)).map_or(0.0, |&held| held as f32 / bytes as f32);
            let cost = missing + SHARE_A_ROUND * users.count() as f32 / slots as f32;
            let is_new = old.is_none_or(|(old, _)| old != engine);
            (
                self.would_be_late(pool, id, engine, fastest),
                rivals,
                cost.to_bits(),
                is_new,
                Reverse(on_engine.get(&engine)),
            )
        });
        let berths = &mut self.pools[pool_id].berths;
        berths.set_berth(id, best.map(|engine| (engine, old.map_or(self.now, |(_, since)| since))));
        berths.cursor = cursor;
    }

    /// Whether `other` may start in the place of `first`, which is due.
    fn may_pass(&self, pool: &Pool, first: HandOffId, other: HandOffId) -> bool {
        let [due, own] = [first, other].map(|it| &self.hand_offs[it].subgraph);
        let round = |it| pool.berths.users.get(&it).map_or(0, |(user, _)| user.round);
        let short = pool.berths.longest_chain(due) * SHORT_CHAIN_SHARE;
        let is_as_urgent = match [due, own].map(chain_of) {
            [Some(due), Some(own)] => due.min(own).max(short) >= due.max(own) * EQUAL_CHAIN_SHARE,
            [due, own] => due == own,
        };
        let is_close = round(other) <= round(first) + PASSING_ROUNDS_MAX;
        is_as_urgent && is_close && due.step == own.step && !due.runs_once && !self.is_early(other) && !pool.is_mixed()
    }

    /// The user that an engine has fetched for, if that may start in the place of `first`. The pool's earliest user is never
    /// passed, since the others may be unable to finish before it.
    fn own_user(&self, pool: &Pool, first: HandOffId, engine: EngineId) -> Option<HandOffId> {
        let mut users = pool.berths.users_at(engine).iter().take(NEIGHBOURS_MAX).map(|&(_, it)| it);
        let own = users.find(|&it| self.may_pass(pool, first, it));
        own.filter(|_| !pool.keeps_order() && self.earliest_if_waiting(pool) != Some(first))
    }

    /// `first` is due, and could have a slot of `engine`. Gives who starts and where: `first` at its berth, or a user whose
    /// files are where the slot is, or on that host.
    pub(super) fn match_berths(&mut self, id: PoolId, first: HandOffId, engine: EngineId) -> (HandOffId, EngineId) {
        let berth = self.berth_of(first).map(|berth| berth.id);
        self.hand_offs[first].near = berth.or(self.hand_offs[first].near);
        let (pool, item) = (&self.pools[id], &self.hand_offs[first]);
        let (fastest, engine) = (self.slowness_of(engine), self.nearest_equal(pool, first, engine));
        let Some(berth) = berth.filter(|&berth| berth != engine) else { return (first, engine) };
        // It is worth a busier or slower engine once that has fetched for it.
        let has_fetched = pool.berths.berth_of(first).is_some_and(|(_, since)| self.now >= since + SETTLING_TIME);
        if has_fetched && pool.is_free_for(item, berth) && !self.would_be_late(pool, first, berth, fastest) {
            return (first, berth);
        }
        let host = Some(self.host_of(engine)).filter(|&host| host != self.host_of(berth));
        let mut engines = std::iter::once(engine).chain(host.into_iter().flat_map(|host| pool.berths.engines_on(host)));
        let own = engines.find_map(|it| self.own_user(pool, first, it));
        (own.filter(|&it| pool.is_free_for(&self.hand_offs[it], engine)).unwrap_or(first), engine)
    }

    /// Those that may be queued in the place of `first`, at the berths with the shortest lanes.
    pub(super) fn users_for_lanes(&self, pool: &Pool, first: HandOffId) -> impl Iterator<Item = HandOffId> {
        let lanes = pool.members.lanes().take(pool.berths.engine_of(first).map_or(0, |_| NEIGHBOURS_MAX));
        lanes.filter_map(move |(engine, ..)| self.own_user(pool, first, engine))
    }
}
