//! Expects each waiting user of a pool on one engine, its *berth*, which fetches its files meanwhile.
//!
//! A berth binds nobody. A free slot is never kept for a user, and goes to one from another berth if there is no other.
//! So a wrong guess costs a transfer, and nothing can wait for a berth.

use super::hand_offs::Site;
use super::pools::Pool;
use super::{HandOffId, Home, Placement, PoolId};
use crate::{EngineId, Peer, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// Files that are there already still come in several batches, so a berth may change for this long.
const SETTLING_TIME: Time = Time::from_millis(300);
/// How many hosts with some of a user's files are looked at, and how many engines of each, and of the rest.
const HOSTS_MAX: usize = 4;
const ENGINES_MAX: usize = 32;
/// By how many items for each slot one may pass another. It is more than an `each` begins ahead.
const PASSING_ROUNDS_MAX: u64 = 4;
/// Users count as equally urgent if the shorter chain is this share of the longer.
const EQUAL_CHAIN_SHARE: f32 = 0.8;

#[derive(Debug, Default)]
pub(super) struct Berths {
    /// With when it first had one.
    of: BTreeMap<HandOffId, (EngineId, Time)>,
    /// Oldest first.
    at: BTreeMap<EngineId, Vec<HandOffId>>,
    /// Some may have left the pool.
    engines: BTreeSet<(IpAddr, EngineId)>,
    /// Where the search among all engines goes on.
    cursor: EngineId,
}

impl Berths {
    pub fn engine_of(&self, id: HandOffId) -> Option<EngineId> {
        self.of.get(&id).map(|&(engine, _)| engine)
    }

    pub fn leave(&mut self, id: HandOffId) -> Option<(EngineId, Time)> {
        let (engine, since) = self.of.remove(&id)?;
        let users = self.at.get_mut(&engine).expect("it is a berth");
        users.retain(|&other| other != id);
        if users.is_empty() {
            self.at.remove(&engine);
        }
        Some((engine, since))
    }

    fn users_at(&self, engine: EngineId) -> &[HandOffId] {
        self.at.get(&engine).map_or(&[], |users| users)
    }

    fn engines_on(&self, host: IpAddr) -> impl Iterator<Item = EngineId> {
        self.engines.range((host, 0)..=(host, EngineId::MAX)).map(|&(_, engine)| engine).take(ENGINES_MAX)
    }
}

impl Pool {
    pub(super) fn add_berth(&mut self, engine: Peer) {
        if self.berths.engines.len() > 2 * self.members.len() {
            self.berths.engines.retain(|(_, engine)| self.members.contains_key(engine));
        }
        self.berths.engines.insert((engine.address.ip(), engine.id));
    }

    fn is_berth(&self, engine: EngineId) -> bool {
        self.members.get(&engine).is_some_and(|it| it.is_staying() && it.accuser.is_none() && !it.is_silent)
    }
}

impl Placement {
    fn host_of(&self, engine: EngineId) -> Option<IpAddr> {
        self.children.get(&engine).map(|child| child.peer.address.ip())
    }

    pub fn berth_of(&self, id: HandOffId) -> Option<Peer> {
        let Home::Pool(pool) = self.hand_offs[id].home else { return None };
        let engine = self.pools[pool].berths.engine_of(id).filter(|&it| self.pools[pool].is_berth(it))?;
        Some(self.children[&engine].peer)
    }

    /// On the host that holds most of its files, among those that have no more than their share of the users.
    pub fn choose_berth(&mut self, id: HandOffId, chunks: impl Iterator<Item = (Peer, u64)>) {
        let user = &self.hand_offs[id];
        let (&Home::Pool(pool), Site::Nowhere) = (&user.home, user.site) else { return };
        if self.pools[pool].is_mixed() || !user.failed_on.is_empty() || user.awaited.is_some() {
            return;
        }
        let is_early = self.is_early(id);
        let pool = &mut self.pools[pool];
        let old = pool.berths.of.get(&id).copied().filter(|&(engine, _)| pool.is_berth(engine));
        if let Some((engine, _)) = old.filter(|&(_, since)| self.now >= since + SETTLING_TIME) {
            self.hand_offs[id].near = Some(engine);
            return;
        }
        pool.berths.leave(id);
        let (mut on_host, mut on_engine) = (BTreeMap::<IpAddr, u64>::new(), BTreeMap::<EngineId, u64>::new());
        for (holder, bytes) in chunks {
            *on_host.entry(holder.address.ip()).or_default() += bytes;
            *on_engine.entry(holder.id).or_default() += bytes;
        }
        let mut hosts = Vec::from_iter(on_host.keys().copied());
        hosts.sort_by_key(|host| Reverse(on_host[host]));
        let (after, before) = (pool.members.range(pool.berths.cursor..), pool.members.range(..pool.berths.cursor));
        let others = Vec::from_iter(after.chain(before).map(|(&engine, _)| engine).take(ENGINES_MAX));
        pool.berths.cursor = others.last().map_or(0, |last| last + 1);
        // Users that all become ready at once need a slot each. Those that come one by one can wait for a better one.
        let (users, engines) = (pool.waiting.len() + pool.early.len(), pool.members.totals().staying.max(1));
        let share = users.div_ceil(engines) + if is_early { 0 } else { pool.usage.slots };
        let near = hosts.into_iter().take(HOSTS_MAX).flat_map(|host| pool.berths.engines_on(host));
        let candidates = near.chain(on_engine.keys().copied()).chain(old.map(|it| it.0)).chain(others);
        let best = candidates.filter(|&engine| pool.is_berth(engine)).min_by_key(|engine| {
            let (load, host) = (pool.berths.users_at(*engine).len(), self.children[engine].peer.address.ip());
            let is_new = old.is_none_or(|(old, _)| old != *engine);
            (share.max(load + 1), Reverse(on_host.get(&host)), is_new, load, Reverse(on_engine.get(engine)))
        });
        if let Some(engine) = best {
            pool.berths.of.insert(id, (engine, old.map_or(self.now, |(_, since)| since)));
            pool.berths.at.entry(engine).or_default().push(id);
            self.hand_offs[id].near = Some(engine);
        }
    }

    /// Whether `other` may start in the place of `first`, which is due.
    fn may_pass(&self, pool: &Pool, first: HandOffId, other: HandOffId) -> bool {
        let [due, own] = [first, other].map(|it| &self.hand_offs[it].subgraph);
        let slots = pool.members.totals().staying.saturating_mul(pool.usage.slots) as u64;
        let is_close = || match due.items.split_last().zip(own.items.split_last()) {
            Some(((due, outer), (own, others))) if outer == others => {
                own.saturating_sub(*due) / PASSING_ROUNDS_MAX < slots
            }
            _ => false,
        };
        let is_as_urgent = match [due, own].map(|it| it.urgency.map(|urgency| urgency.chain)) {
            [Some(due), Some(own)] if due != own => due.min(own) >= due.max(own) * EQUAL_CHAIN_SHARE,
            [due, own] => due == own && is_close(),
        };
        is_as_urgent && due.step == own.step && !due.runs_once && !self.is_early(other) && !pool.is_mixed()
    }

    /// The user that an engine has fetched for, if that may start in the place of `first`. The pool's earliest user is never
    /// passed, since the others may be unable to finish before it.
    fn own_user(&self, pool: &Pool, first: HandOffId, engine: EngineId) -> Option<HandOffId> {
        let own =
            pool.berths.users_at(engine).iter().take(ENGINES_MAX).copied().find(|&it| self.may_pass(pool, first, it));
        own.filter(|_| !pool.keeps_order() && self.earliest_if_waiting(pool) != Some(first))
    }

    /// The user to whom a free slot goes, when `first` is due: one whose files are on its engine, or else on its host.
    pub(super) fn user_for_slot(&self, id: PoolId, first: HandOffId, engine: EngineId) -> HandOffId {
        let pool = &self.pools[id];
        let Some(berth) = self.berth_of(first).filter(|berth| berth.id != engine) else { return first };
        let host = self.host_of(engine).filter(|&host| host != berth.address.ip());
        let mut neighbours = host.into_iter().flat_map(|host| pool.berths.engines_on(host));
        let found =
            self.own_user(pool, first, engine).or_else(|| neighbours.find_map(|it| self.own_user(pool, first, it)));
        found.filter(|&it| pool.members[&engine].suits(&self.hand_offs[it])).unwrap_or(first)
    }

    /// Those that may be queued in the place of `first`, at the berths with the shortest lanes.
    pub(super) fn users_for_lanes(&self, pool: &Pool, first: HandOffId) -> impl Iterator<Item = HandOffId> {
        let lanes = pool.members.lanes().take(pool.berths.engine_of(first).map_or(0, |_| ENGINES_MAX));
        lanes.filter_map(move |(engine, ..)| self.own_user(pool, first, engine))
    }
}
