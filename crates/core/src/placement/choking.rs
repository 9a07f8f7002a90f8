//! Keeps work off a host whose link couldn't keep up with it.
//!
//! A pool's member on a slow host is *choked* if items of the kind that is next would spend more than half as long on its
//! link as at work. It then takes none, and is replaced once, in case there is room elsewhere. Items that it has are moved
//! if that is sooner than waiting. A pool that gets nowhere without its choked members uses them.

use super::pools::Pool;
use super::stragglers::Kind;
use super::{HandOffId, Placement, PoolId, Purpose};
use crate::wire::SlowHost;
use crate::{EngineId, Time};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// The share of its time at work that an item may spend on a slow link.
pub(crate) const LINK_SHARE_MAX: f64 = 0.5;
/// An item moves if its transfers would take this many times as long as it has run, and a margin more.
const MOVING_FACTOR: f64 = 2.0;
const MOVING_MARGIN_SECONDS: f64 = 1.0;
/// Work is undone only for so long after its host was found slow. So that comes to an end, wherever it runs next.
const UNDOING_TIME: Time = Time::from_secs(60);
const RELIEF_INTERVAL: Time = Time::from_millis(300);

/// Sums over the hand-offs of one kind that have finished on other hosts.
#[derive(Clone, Copy, Debug, Default)]
struct Appetite {
    count: f64,
    received: f64,
    sent: f64,
    worked_seconds: f64,
}

#[derive(Debug, Default)]
pub(super) struct Choking {
    /// Each with when that was last news.
    slow: BTreeMap<IpAddr, (SlowHost, Time)>,
    /// The children that are, or were, on those.
    children: Vec<EngineId>,
    appetites: BTreeMap<Kind, Appetite>,
    pub relief_at: Option<Time>,
}

impl Placement {
    pub fn set_slow_hosts(&mut self, hosts: BTreeMap<IpAddr, SlowHost>) {
        let old = std::mem::take(&mut self.choking.slow);
        let since = |host, new: SlowHost| old.get(&host).filter(|(old, _)| *old == new).map_or(self.now, |it| it.1);
        self.choking.slow = hosts.into_iter().map(|(host, it)| (host, (it, since(host, it)))).collect();
        for engine in std::mem::take(&mut self.choking.children) {
            self.set_choked(engine, false);
        }
        Vec::from_iter(self.children.keys().copied()).into_iter().for_each(|it| self.note_if_slow(it));
        self.choking.relief_at = Some(self.now);
        self.review_choking();
    }

    pub(super) fn note_if_slow(&mut self, engine: EngineId) {
        if self.slow_host_of(engine).is_some() && !self.choking.children.contains(&engine) {
            self.choking.children.push(engine);
        }
    }

    fn slow_host_of(&self, engine: EngineId) -> Option<(SlowHost, Time)> {
        self.choking.slow.get(&self.children.get(&engine)?.peer.address.ip()).copied()
    }

    fn pool_of(&self, engine: EngineId) -> Option<PoolId> {
        let Purpose::Pool(pool) = self.children.get(&engine)?.purpose else { return None };
        self.pools.get(pool)?.members.contains_key(&engine).then_some(pool)
    }

    fn set_choked(&mut self, engine: EngineId, is_choked: bool) {
        if let Some(pool) = self.pool_of(engine).filter(|&it| self.pools[it].members[&engine].is_choked != is_choked) {
            self.pools[pool].members.edit(engine, |member| member.is_choked = is_choked);
            self.review_pool(pool);
        }
    }

    /// The hand-off has finished, with so many bytes of its own.
    pub fn note_appetite(&mut self, id: HandOffId, received: f64, sent: f64, worked: Time) {
        if !worked.is_zero() && self.delegate_of(id).is_some_and(|engine| self.slow_host_of(engine).is_none()) {
            let it = self.choking.appetites.entry(self.hand_offs[id].subgraph.kind).or_default();
            (it.count, it.received, it.sent) = (it.count + 1.0, it.received + received, it.sent + sent);
            it.worked_seconds += worked.as_secs_f64();
        }
    }

    /// Call it with each beat.
    pub(super) fn review_choking(&mut self) {
        self.choking.children.retain(|engine| self.children.contains_key(engine));
        let pools = Vec::from_iter(self.choking.children.iter().filter_map(|&engine| self.pool_of(engine)));
        pools.into_iter().for_each(|pool| self.review_pool(pool));
    }

    /// Whether another member could do what a choked one doesn't.
    fn has_sound_member(&self, pool: &Pool) -> bool {
        !pool.is_mixed() && pool.staying().any(|(&engine, it)| !it.is_silent && self.slow_host_of(engine).is_none())
    }

    pub(super) fn choke_members(&mut self, id: PoolId) {
        let members = Vec::from_iter(self.choking.children.iter().copied().filter(|&it| self.pool_of(it) == Some(id)));
        if members.is_empty() {
            return;
        }
        let pool = &self.pools[id];
        let patience = self.standstill_time().max(pool.turn_length.unwrap_or_default().saturating_mul(2));
        let is_stuck = !pool.waiting.is_empty() && self.now >= pool.placed_at.saturating_add(patience);
        let may_choke = self.has_sound_member(pool) && !is_stuck;
        let next = self.next_to_queue(pool).or(pool.early.first().map(|&(_, it)| it));
        let hosts = Vec::from_iter(members.iter().map(|engine| self.children[engine].peer.address.ip()));
        for (at, &engine) in members.iter().enumerate() {
            let (host, since) = self.choking.slow[&hosts[at]];
            let next = next.or(self.pools[id].members[&engine].running.last().copied());
            let appetite = next.and_then(|it| self.choking.appetites.get(&self.hand_offs[it].subgraph.kind).copied());
            let count = |hosts_so_far: &[IpAddr]| hosts_so_far.iter().filter(|&&it| it == hosts[at]).count() as f64;
            // The link is shared with the members before it, and in proportion with other pools' engines.
            let sharers = count(&hosts[..=at]) * (f64::from(host.engines) / count(&hosts)).max(1.0);
            let sharers = sharers * self.pools[id].usage.slots as f64;
            let is_too_much =
                |it: Appetite| host.seconds_for(it.received, it.sent) * sharers > it.worked_seconds * LINK_SHARE_MAX;
            self.set_choked(engine, may_choke && appetite.is_none_or(is_too_much));
            let member = &self.pools[id].members[&engine];
            if member.is_choked && appetite.is_some() && member.is_staying() && member.joined_at < since {
                self.pools[id].members.edit(engine, |member| member.is_retiring = true);
            }
        }
    }

    /// The hosts whose work may be undone, if it is time to look at that.
    pub fn take_hosts_to_relieve(&mut self) -> Vec<(IpAddr, SlowHost)> {
        if self.choking.relief_at.take_if(|due| *due <= self.now).is_none() {
            return Vec::new();
        }
        let has_children = !self.children.is_empty();
        let is_due = |(_, (host, since)): &(_, &(SlowHost, Time))| {
            host.may_undo && has_children && self.now < *since + UNDOING_TIME
        };
        let hosts = Vec::from_iter(self.choking.slow.iter().filter(is_due).map(|(&address, &(host, since))| {
            let sent_since = host.sends.unwrap_or(0) as f64 * (self.now - since).as_secs_f64();
            (address, SlowHost { backlog: host.backlog.saturating_sub(sent_since as u64), ..host })
        }));
        self.choking.relief_at = (!hosts.is_empty()).then_some(self.now + RELIEF_INTERVAL);
        hosts
    }

    /// The items that were running on this host when it was found slow, and that their pools could run elsewhere.
    pub fn items_caught_on(&self, host: IpAddr) -> Vec<HandOffId> {
        let is_there = |engine: &&EngineId| self.children.get(engine).is_some_and(|it| it.peer.address.ip() == host);
        let has_way_out =
            |it: &&EngineId| self.pool_of(**it).is_some_and(|pool| self.has_sound_member(&self.pools[pool]));
        let engines = self.choking.children.iter().filter(is_there).filter(has_way_out);
        let is_caught = |&id: &HandOffId| {
            let item = &self.hand_offs[id];
            let is_plain = !item.is_queued && !item.subgraph.nests && !item.subgraph.is_unending;
            is_plain && item.turn_at <= self.choking.slow[&host].1 && self.is_shipped(id) && self.may_restart(id)
        };
        engines.flat_map(|&engine| self.hand_offs_on(engine)).filter(is_caught).collect()
    }

    /// Starts one of those again elsewhere, if that is sooner. It has `input` bytes of its own to receive.
    pub fn move_if_sooner(&mut self, id: HandOffId, input: f64) {
        let Some((engine, pool)) = self.delegate_of(id).and_then(|it| Some((it, self.pool_of(it)?))) else { return };
        let (Some((host, _)), item) = (self.slow_host_of(engine), &self.hand_offs[id]) else { return };
        let appetite = self.choking.appetites.get(&item.subgraph.kind);
        let (received, sent) = appetite.map_or((0.0, 0.0), |it| (it.received / it.count, it.sent / it.count));
        let sharers = f64::from(host.engines) * self.pools[pool].usage.slots as f64;
        let wait = host.seconds_for(if input > 0.0 { input } else { received }, sent) * sharers;
        let usual = appetite.map_or(0.0, |it| it.worked_seconds / it.count);
        let lost = (self.now - item.turn_at).as_secs_f64();
        // A queued item would get its turn. Those are being asked back.
        let is_alone = self.pools[pool].members[&engine].queued().next().is_none();
        if is_alone && wait > (lost * MOVING_FACTOR).max(usual * LINK_SHARE_MAX) + MOVING_MARGIN_SECONDS {
            self.set_choked(engine, true);
            self.hand_offs[id].move_reason = crate::MoveReason::Straggler;
            self.requeue(id);
        }
    }
}
