//! Starts the longest chain of an `each` first, going by how long its items took in earlier runs.
//!
//! The order of starts changes no path, key or byte, so it isn't journalled. The first unfinished item always has a place:
//! outputs begin as early as in input order, and later items can't keep out the one that their output waits for. Starts
//! go back to input order while results pile up.
//!
//! Linked items are all read first anyway. Others are read ahead and *held*: they have a frame, in which no step begins.

use super::Each;
use super::splitting::running_items;
use crate::Time;
use crate::execution::durations::{Estimates, ITEMS_MAX, Sample};
use crate::execution::hand_offs::pool_owner;
use crate::execution::{Execution, FrameId, NodeId, Parent, State};
use crate::placement::Urgency;
use crate::plan::Contents;
use offshoot_graph::{Op, Shape, Type, Value, item};
use offshoot_treatment::Hidden;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

const HELD_MAX: usize = 4096;
const GATHERING_TIME: Time = Time::from_millis(50);
/// The time of a shorter item says more about its start than about its host.
const TELLING_MILLISECONDS_MIN: u32 = 50;

/// Items that wait only for a place.
#[derive(Default)]
pub(super) struct Queue {
    numbers: BTreeSet<u64>,
    /// Of the items that have yet to start for the first time, ready or not, and the sum of their own parts.
    urgencies: BTreeMap<u64, Urgency>,
    work_left: u64,
    by_chain: BTreeSet<(Reverse<u32>, u64)>,
}

impl Queue {
    pub fn first(&self) -> Option<&u64> {
        self.numbers.first()
    }

    pub fn extend(&mut self, number: Option<u64>) {
        self.numbers.extend(number);
        self.by_chain.extend(number.and_then(|number| Some((Reverse(self.urgencies.get(&number)?.chain), number))));
    }

    pub fn remove(&mut self, number: &u64) {
        self.numbers.remove(number);
        self.urgencies.get(number).inspect(|it| _ = self.by_chain.remove(&(Reverse(it.chain), *number)));
    }

    fn rank(&mut self, number: u64, urgency: Urgency) {
        self.work_left += u64::from(urgency.own);
        self.urgencies.insert(number, urgency);
        self.extend(self.numbers.get(&number).copied());
    }

    fn take(&mut self, number: u64) -> Option<Urgency> {
        self.remove(&number);
        self.urgencies.remove(&number).inspect(|urgency| self.work_left -= u64::from(urgency.own))
    }

    /// None while an item that has to run again waits.
    fn most_urgent(&self, slowness: f32, width: u64) -> Option<u64> {
        let queue = self.by_chain.iter().map(|&(_, number)| (self.urgencies[&number], number));
        Urgency::choose(queue, slowness, self.work_left as f32 / width as f32)
            .filter(|_| self.by_chain.len() == self.numbers.len())
    }
}

/// Of an `each` whose items may start in any order.
pub(super) struct Ranking {
    name: String,
    /// Unless input order is as good.
    estimates: Option<Estimates>,
    /// Whether it has met an item that has an estimate.
    is_on: bool,
    held: Queue,
    gathers_until: Option<Time>,
    /// Of running items.
    urgencies: BTreeMap<u64, Urgency>,
    /// Those of them that have yet to reach a pool.
    on_the_way: BTreeSet<u64>,
    /// Where each has worked longest.
    hosts: BTreeMap<u64, (Time, IpAddr)>,
}

impl Ranking {
    pub fn of(execution: &Execution, id: NodeId, width: u64) -> Option<Box<Self>> {
        let step = execution.nodes[id].step();
        let Op::Each { body, stop_early: None, is_linked, .. } = step.node.op else { return None };
        if width == 1 || !step.contents.has(Contents::COMMAND) || !execution.outbox.is_root() {
            return None;
        }
        let items = &execution.nodes[id].plan.wires[step.node.inputs[0] as usize];
        let mut steps = execution.plans.values().flat_map(|plan| &plan.steps);
        let shows_order = step.contents.has(Contents::ONCE.with(Contents::LIVE_SINK, true))
            || step.contents.has(Contents::LOOKS_OUTSIDE)
                && steps.any(|step| Hidden::of(&step.node.op) == Some(Hidden::Approval));
        // Files would all have to be spooled, and parked items have their own claim to places.
        let may_hold = *items.shape != Shape::Stream(Type::File)
            && !items.risks.has(Contents::ENDLESS)
            && !execution.plans[&body].has_gates;
        if shows_order || !(is_linked || may_hold) || !execution.item_numbers(id).is_empty() {
            return None;
        }
        let (name, durations) = (execution.node_name(id), &execution.durations);
        let estimates = durations.estimates(&name).filter(|_| is_linked || durations.does_order_matter(&name, width));
        let (is_on, held, gathers_until, urgencies, on_the_way, hosts) = Default::default();
        Some(Box::new(Self { name, estimates, is_on, held, gathers_until, urgencies, on_the_way, hosts }))
    }

    /// The item has finished, or starts afresh.
    fn forget(&mut self, number: u64) -> Option<IpAddr> {
        self.held.take(number);
        self.urgencies.remove(&number);
        self.on_the_way.remove(&number);
        self.hosts.remove(&number).map(|(_, host)| host)
    }
}

impl Each {
    /// Some may have been dropped since they were held.
    pub(super) fn held_items(&self) -> u64 {
        let count = |held: &BTreeSet<u64>| held.len() - held.range(self.end()..).count();
        self.ranking.as_ref().map_or(0, |ranking| count(&ranking.held.numbers) as u64)
    }
}

fn each_of(execution: &Execution, id: NodeId) -> Option<&Each> {
    if let State::Each(each) = &execution.nodes[id].state { Some(each) } else { None }
}

fn key_of(execution: &Execution, id: NodeId, value: &Value) -> u32 {
    let args = &each_of(execution, id).expect("it is running").args;
    let label = execution.label_for(id, &Vec::from_iter(args.iter().chain([value]).cloned()));
    let text = label.map_or_else(|| execution.secrets.masked_bytes(item::to_bytes(value)), Into::into);
    crc_fast::crc64_nvme(&text) as u32
}

/// `None` until one of the items is known.
fn estimate(execution: &mut Execution, id: NodeId, value: &Value) -> Option<u32> {
    let estimates = each_of(execution, id)?.ranking.as_ref()?.estimates.as_ref()?;
    let (known, mean) = (estimates.get(key_of(execution, id, value)), estimates.mean);
    let ranking = execution.each(id).ranking.as_mut()?;
    ranking.is_on |= known.is_some();
    ranking.is_on.then_some(known.unwrap_or(mean))
}

/// Holds an item that has just been given its frame, if it may have to wait for longer ones.
pub(super) fn hold(execution: &mut Execution, id: NodeId, number: u64, value: &Value) {
    let own = estimate(execution, id, value);
    let Some(ranking) = &mut execution.each(id).ranking else { return };
    ranking.forget(number);
    if let Some(own) = own {
        ranking.held.rank(number, Urgency { chain: own, own });
        ranking.held.extend(Some(number));
    }
}

pub(in crate::execution) fn is_held(execution: &Execution, frame: FrameId) -> bool {
    let Parent::Item { node, number, .. } = execution.frames[frame].parent else { return false };
    each_of(execution, node).and_then(|each| each.ranking.as_ref()).is_some_and(|it| it.held.numbers.contains(&number))
}

/// Whether it may read an item that it has no place for.
pub(super) fn may_read_ahead(execution: &Execution, id: NodeId) -> bool {
    let each = each_of(execution, id).expect("it is running");
    each.ranking.as_ref().is_some_and(|ranking| ranking.is_on)
        && each.held_items() < HELD_MAX as u64
        && !execution.budget.is_short_of_frames()
        && execution.has_memory_for_item(id)
        && !execution.is_held_back(id)
}

/// Items that are known at once may still come in several batches, so the first places wait a moment for the rest.
fn awaits_more_items(execution: &mut Execution, id: NodeId) -> bool {
    if execution.each(id).exhausted || !may_read_ahead(execution, id) {
        return false;
    }
    let (now, ranking) = (execution.now, execution.each(id).ranking.as_mut().expect("it reads ahead"));
    let (is_new, until) = (ranking.gathers_until.is_none(), *ranking.gathers_until.get_or_insert(now + GATHERING_TIME));
    if is_new {
        execution.set_alarm(until, id);
    }
    now < until
}

/// Gives the free places to held items.
pub(super) fn release_items(execution: &mut Execution, id: NodeId) {
    while execution.each(id).held_items() > 0 && !execution.waits_for_events(id) {
        let returning = execution.placement.returning_items(pool_owner(id)) as u64;
        let (running, is_held_back) = (running_items(execution, id), execution.is_held_back(id));
        let each = execution.each(id);
        let (end, held) = (each.end(), &mut each.ranking.as_mut().expect("it holds items").held);
        Vec::from_iter(held.numbers.range(end..).copied()).into_iter().for_each(|dropped| _ = held.take(dropped));
        let first = *held.first().expect("it holds items");
        let has_place = running.saturating_sub(returning) < each.width
            && (!is_held_back || each.lead.could_reach(first - each.head));
        // An earlier item that is lost will be the first unfinished one.
        let is_due = first == each.front && (each.stopping || !each.lineage.has_lost_before(first));
        if !(is_due || has_place && !awaits_more_items(execution, id) && execution.ask_to_add_item(id)) {
            return;
        }
        let number = take_next(execution, id, first);
        let frame = execution.item(id, number).frame.expect("it is held");
        execution.frames[frame].nodes.clone().into_iter().for_each(|node| execution.wake(node));
        execution.wake(id);
    }
}

/// All of the linked items have been read.
pub(super) fn rank_links(execution: &mut Execution, id: NodeId) {
    let count = execution.links(id).all.len() as u64;
    let has_estimates = execution.each(id).ranking.as_ref().is_some_and(|it| it.estimates.is_some());
    if !has_estimates || count > ITEMS_MAX as u64 {
        return;
    }
    let own = Vec::from_iter((0..count).map(|number| {
        let value = item::take(&mut execution.link(id, number).value());
        estimate(execution, id, &value)
    }));
    let ranking = execution.each(id).ranking.as_ref().expect("it has estimates");
    let Some(mean) = ranking.estimates.as_ref().map(|it| it.mean).filter(|_| ranking.is_on) else { return };
    let (links, mut chains) = (execution.links(id), vec![0; own.len()]);
    for (number, own) in own.into_iter().map(|own| own.unwrap_or(mean)).enumerate().rev() {
        let after = links.all[number].followers.iter().map(|&follower| chains[follower as usize]).max();
        chains[number] = own.saturating_add(after.unwrap_or(0));
        links.ready.rank(number as u64, Urgency { chain: chains[number], own });
    }
}

/// The `first` of the items that wait may start. Takes that, or a more urgent one, from their queue.
pub(super) fn take_next(execution: &mut Execution, id: NodeId, first: u64) -> u64 {
    let each = each_of(execution, id).expect("it is running");
    let ranking = each.ranking.as_ref().filter(|ranking| ranking.is_on && first != each.front);
    let is_piling_up =
        || execution.streams.is_half_full() || execution.budget.is_crowded_with_results() || execution.is_held_back(id);
    let chosen = ranking.filter(|_| !is_piling_up()).and_then(|ranking| {
        let slowness = execution.placement.slowness_of_free_slot(pool_owner(id), ranking.on_the_way.len());
        each.links.as_ref().map_or(&ranking.held, |links| &links.ready).most_urgent(slowness, each.width)
    });
    let (number, Each { links, ranking, .. }) = (chosen.unwrap_or(first), execution.each(id));
    let queue = links.as_mut().map(|links| &mut links.ready).or(ranking.as_mut().map(|ranking| &mut ranking.held));
    let urgency = queue.expect("it has a queue").take(number);
    if let Some((ranking, urgency)) = ranking.as_mut().zip(urgency) {
        ranking.urgencies.extend(chosen.map(|_| (number, urgency)));
        ranking.on_the_way.insert(number);
    }
    number
}

/// That of the outermost item around a node, with the item's number.
fn ranking_around(execution: &mut Execution, id: NodeId) -> Option<(&mut Ranking, u64)> {
    let items =
        execution.ancestry(execution.nodes[id].frame).filter_map(|frame| match execution.frames[frame].parent {
            Parent::Item { node, number, .. } => Some((node, number)),
            _ => None,
        });
    let (each, number) = items.last()?;
    let State::Each(each) = &mut execution.nodes[each].state else { return None };
    Some((each.ranking.as_mut()?, number))
}

/// For a scope that is being handed off. None comes before any other.
pub(in crate::execution) fn urgency_of(execution: &mut Execution, id: NodeId) -> Option<Urgency> {
    let (ranking, number) = ranking_around(execution, id)?;
    ranking.on_the_way.remove(&number);
    ranking.urgencies.get(&number).copied()
}

/// A hand-off has finished on this host.
pub(in crate::execution) fn note_host(execution: &mut Execution, id: NodeId, host: IpAddr) {
    let work = (execution.nodes[id].worked, host);
    if let Some((ranking, number)) = ranking_around(execution, id).filter(|_| !work.0.is_zero()) {
        ranking.hosts.entry(number).and_modify(|longest| *longest = work.max(*longest)).or_insert(work);
    }
}

/// An item has finished, and its commands have `worked` this long.
pub(in crate::execution) fn learn(execution: &mut Execution, frame: FrameId, worked: Time) {
    let Parent::Item { node: id, number, .. } = execution.frames[frame].parent else { return };
    let State::Each(each) = &mut execution.nodes[id].state else { return };
    let (place, Some(ranking)) = (each.args.len(), &mut each.ranking) else { return };
    let (host, name) = (ranking.forget(number), ranking.name.clone());
    let Some(value) = execution.frames[frame].variables.get(place).filter(|_| number < ITEMS_MAX as u64) else {
        return;
    };
    let key = key_of(execution, id, value);
    let milliseconds = (!worked.is_zero()).then(|| u32::try_from(worked.as_millis()).unwrap_or(u32::MAX).max(1));
    execution.durations.note(&name, number, Sample { key, milliseconds, host: milliseconds.and(host) });
    let expected = execution.each(id).ranking.as_ref().and_then(|ranking| ranking.estimates.as_ref()?.get(key));
    if let (Some(host), Some(took), Some(expected @ TELLING_MILLISECONDS_MIN..)) = (host, milliseconds, expected) {
        execution.placement.hosts.observe(host, took as f32 / expected as f32);
    }
}
