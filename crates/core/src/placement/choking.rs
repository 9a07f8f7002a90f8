//! Keeps work off a host whose link couldn't keep up with it.
//!
//! An item *passes over* a member on a slow host if it would spend more than half as long on that link as at work, and only
//! while a sound slot should be free sooner than the link would have carried it. The member is *choked* while the item that
//! is next does so. It then takes none, and is replaced once, in case there is room elsewhere. Items that it has are moved
//! if that is sooner than waiting.

use super::hand_offs::HandOff;
use super::members::Member;
use super::pools::Pool;
use super::stragglers::Kind;
use super::{HandOffId, Placement, PoolId, Purpose};
use crate::wire::SlowHost;
use crate::{EngineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// The share of its time at work that an item may spend on a slow link.
pub(crate) const LINK_SHARE_MAX: f64 = 0.5;
/// An item moves if its transfers would take this many times as long as it has run, and a margin more.
const MOVING_FACTOR: f64 = 2.0;
const MOVING_MARGIN_SECONDS: f64 = 1.0;
/// Work is undone only for so long after its host was found slow. So that comes to an end, wherever it runs next.
const UNDOING_TIME: Time = Time::from_secs(60);
const RELIEF_INTERVAL: Time = Time::from_millis(300);
/// How long an item of a kind that has never finished may wait for a sound slot, unless one of its like has such a slot.
const UNKNOWN_WAIT_SECONDS: f64 = 1.0;

/// Sums over the hand-offs of one kind that have finished: on sound hosts, once any has there.
#[derive(Clone, Copy, Debug, Default)]
struct Appetite {
    count: f64,
    received: f64,
    sent: f64,
    worked_seconds: f64,
    is_from_sound_hosts: bool,
}

/// What an item makes of a member on a slow host.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Choice {
    /// As far as is known.
    Suits,
    PassesOver,
    HasNoBetter,
}

#[derive(Debug, Default)]
pub(super) struct Choking {
    /// Each with when that was last news.
    slow: BTreeMap<IpAddr, (SlowHost, Time)>,
    /// The children that are, or were, on those.
    children: Vec<EngineId>,
    /// Those that a pool has had to use for heavy items. What is undone there might only be done there again.
    needed: BTreeSet<IpAddr>,
    appetites: BTreeMap<Kind, Appetite>,
    pub relief_at: Option<Time>,
}

impl Placement {
    pub fn set_slow_hosts(&mut self, hosts: BTreeMap<IpAddr, SlowHost>) {
        let old = std::mem::take(&mut self.choking.slow);
        let since = |host, new: SlowHost| old.get(&host).filter(|(old, _)| *old == new).map_or(self.now, |it| it.1);
        self.choking.slow = hosts.into_iter().map(|(host, it)| (host, (it, since(host, it)))).collect();
        self.choking.needed.retain(|host| self.choking.slow.contains_key(host));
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
        let Some(engine) = self.delegate_of(id).filter(|_| !worked.is_zero()) else { return };
        let is_sound = self.slow_host_of(engine).is_none();
        let it = self.choking.appetites.entry(self.hand_offs[id].subgraph.kind).or_default();
        // On a slow host, its time at work may have been spent waiting for the link.
        if is_sound && !it.is_from_sound_hosts {
            *it = Appetite { is_from_sound_hosts: true, ..Appetite::default() };
        }
        if is_sound == it.is_from_sound_hosts {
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

    /// Those that could do what a choked one doesn't.
    fn sound_members<'a>(&self, pool: &'a Pool) -> impl Iterator<Item = &'a Member> {
        let staying = pool.staying().take_while(|_| !pool.is_mixed());
        staying.filter(|(engine, it)| !it.is_silent && self.slow_host_of(**engine).is_none()).map(|(_, it)| it)
    }

    fn appetite_of(&self, item: &HandOff) -> Option<Appetite> {
        self.choking.appetites.get(&item.subgraph.kind).copied()
    }

    /// Whether another member has a slot, or should have within so many seconds of the item that it runs.
    /// An item is expected to take as long as its like, and then to be as late again as it is.
    fn has_sound_slot_within(&self, pool: &Pool, seconds: impl Fn(&HandOff) -> f64) -> bool {
        let ends_in_time = |holder: &HandOff| {
            let usual = self.appetite_of(holder).map_or(0.0, |it| it.worked_seconds / it.count);
            let left = (usual - (self.now - holder.turn_at).as_secs_f64()).abs();
            !holder.is_queued && !holder.subgraph.is_unending && left < seconds(holder)
        };
        let has_slot = |it: &Member| {
            pool.members.free_slots_of(it) > 0 || it.running.iter().any(|&id| ends_in_time(&self.hand_offs[id]))
        };
        self.sound_members(pool).any(has_slot)
    }

    fn weigh(&self, pool: &Pool, id: HandOffId, host: SlowHost, sharers: f64) -> Choice {
        let item = &self.hand_offs[id];
        let Some(it) = self.appetite_of(item) else {
            // One of its like is about to tell.
            let patience = |holder: &HandOff| match holder.subgraph.kind == item.subgraph.kind {
                true => self.standstill_time().as_secs_f64(),
                false => UNKNOWN_WAIT_SECONDS,
            };
            return if self.has_sound_slot_within(pool, patience) { Choice::PassesOver } else { Choice::Suits };
        };
        let on_link = host.seconds_for(it.received, it.sent) * sharers;
        if on_link <= it.worked_seconds * LINK_SHARE_MAX {
            Choice::Suits
        } else if self.has_sound_slot_within(pool, |_| on_link / it.count) {
            Choice::PassesOver
        } else {
            Choice::HasNoBetter
        }
    }

    pub(super) fn choke_members(&mut self, id: PoolId) {
        let members = Vec::from_iter(self.choking.children.iter().copied().filter(|&it| self.pool_of(it) == Some(id)));
        if members.is_empty() {
            return;
        }
        let pool = &self.pools[id];
        let has_sound_member = self.sound_members(pool).next().is_some();
        // A free slot has the one that is furthest from its turn asked back.
        let queued = || pool.members.lanes().next_back().and_then(|(.., lane)| lane[1..].last().copied());
        let unstarted = self.next_to_queue(pool).or_else(queued);
        let next = unstarted.or(pool.early.first().map(|&(_, it)| it));
        let hosts = Vec::from_iter(members.iter().map(|engine| self.children[engine].peer.address.ip()));
        for (at, &engine) in members.iter().enumerate() {
            let (pool, (host, since)) = (&self.pools[id], self.choking.slow[&hosts[at]]);
            let count = |hosts_so_far: &[IpAddr]| hosts_so_far.iter().filter(|&&it| it == hosts[at]).count() as f64;
            // The link is shared with the members before it, and in proportion with other pools' engines.
            let sharers = count(&hosts[..=at]) * (f64::from(host.engines) / count(&hosts)).max(1.0);
            let weigh = |it| self.weigh(pool, it, host, sharers * pool.usage.slots as f64);
            let member = &pool.members[&engine];
            let misplaced = Vec::from_iter(member.queued().filter(|&it| weigh(it) == Choice::PassesOver));
            let next = next.or(member.running.last().copied());
            let choice = next.map(weigh);
            // With nothing to do, it is no berth.
            let is_choked = choice.map_or(has_sound_member, |it| it == Choice::PassesOver);
            let is_known =
                next.and_then(|it| self.appetite_of(&self.hand_offs[it])).is_some_and(|it| it.is_from_sound_hosts);
            if is_choked && is_known && member.is_staying() && member.joined_at < since {
                self.pools[id].members.edit(engine, |member| member.is_retiring = true);
            }
            self.set_choked(engine, is_choked);
            // An item is asked back only once. Otherwise it might go to and fro for ever, as what is next changes with it.
            for hand_off in misplaced.into_iter().rev() {
                self.hand_offs[hand_off].was_overtaken = true;
                self.consider_recall(hand_off);
            }
            let Some(item) = unstarted.map(|it| &mut self.hand_offs[it]) else { continue };
            if is_choked {
                item.was_overtaken |= item.was_sent_ahead && !item.is_queued;
                self.choking.relief_at.get_or_insert(self.now + RELIEF_INTERVAL);
            } else if has_sound_member && choice == Some(Choice::HasNoBetter) {
                self.choking.needed.insert(hosts[at]);
            }
        }
    }

    /// The hosts whose work may be undone, if it is time to look at that.
    pub fn take_hosts_to_relieve(&mut self) -> Vec<(IpAddr, SlowHost)> {
        if self.choking.relief_at.take_if(|due| *due <= self.now).is_none() {
            return Vec::new();
        }
        self.review_choking();
        let has_children = !self.children.is_empty();
        let is_due = |(address, (host, since)): &(&IpAddr, &(SlowHost, Time))| {
            host.may_undo && has_children && !self.choking.needed.contains(address) && self.now < *since + UNDOING_TIME
        };
        let hosts = Vec::from_iter(self.choking.slow.iter().filter(is_due).map(|(&address, &(host, since))| {
            let sent_since = host.sends.unwrap_or(0) as f64 * (self.now - since).as_secs_f64();
            (address, SlowHost { backlog: host.backlog.saturating_sub(sent_since as u64), ..host })
        }));
        self.choking.relief_at = (!hosts.is_empty()).then_some(self.now + RELIEF_INTERVAL);
        hosts
    }

    /// The items that were running on this host when it was found slow.
    pub fn items_caught_on(&self, host: IpAddr) -> Vec<HandOffId> {
        let is_there = |engine: &&EngineId| self.children.get(engine).is_some_and(|it| it.peer.address.ip() == host);
        let engines = self.choking.children.iter().filter(is_there).filter(|&&it| self.pool_of(it).is_some());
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
        let gain = wait - (lost * MOVING_FACTOR).max(usual * LINK_SHARE_MAX) - MOVING_MARGIN_SECONDS;
        if is_alone && gain > 0.0 && self.has_sound_slot_within(&self.pools[pool], |_| wait - lost) {
            self.set_choked(engine, true);
            self.hand_offs[id].move_reason = crate::MoveReason::Straggler;
            self.requeue(id);
        }
    }
}
