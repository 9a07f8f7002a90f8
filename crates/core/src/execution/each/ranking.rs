//! Starts the longest chain of an `each` first, going by its `weight`, by earlier runs, or by its files' sizes.
//!
//! The order of starts changes no path, key or byte, so it isn't journalled. The first unfinished item always has a place:
//! outputs begin as early as in input order, and later items can't keep out the one that their output waits for. Starts
//! go back to input order while results pile up, and early results are dropped before the spool would overflow.
//!
//! Linked items are all read first anyway. Others are read ahead and *held*: they have a frame, in which no step begins.

use super::Each;
use super::splitting::running_items;
use crate::Time;
use crate::execution::durations::{Estimates, ITEMS_MAX, Sample};
use crate::execution::hand_offs::pool_owner;
use crate::execution::{Execution, FrameId, NodeId, Parent, State};
use crate::placement::{Estimate, Urgency};
use crate::plan::Contents;
use offshoot_fleet::blank_items;
use offshoot_graph::{FileHeader, Op, Piece, Shape, Type, Value, eval, item};
use offshoot_treatment::Hidden;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

const HELD_MAX: usize = 4096;
const GATHERING_TIME: Time = Time::from_millis(50);
/// The time of a shorter item says more about its start than about its host.
const TELLING_MILLISECONDS_MIN: u32 = 50;
/// A listing comes faster than other items, and the first of its files cost little if they are the wrong ones.
const LISTING_TIME: Time = Time::from_millis(10);
/// Among smaller files, a size says little about the work, and holding them costs more than it saves.
const TELLING_BYTES_MIN: u64 = 256 << 10;
/// A file passes earlier ones once it is this share of the work that each place has left. Until then input order costs
/// nothing, gives results as they are wanted, and lets a pool send files ahead.
const PASSING_SHARE: f32 = 0.25;
/// No sum of this many weights is infinite.
const WEIGHT_MAX: f64 = 1e30;
const WEIGHT_VALUE_BYTES_MAX: usize = 1 << 20;
/// Items that run again may fill the spool again.
const FORFEITS_MAX: u8 = 4;

/// Items that wait only for a place.
#[derive(Default)]
pub(super) struct Queue {
    numbers: BTreeSet<u64>,
    /// Of the items that have yet to start for the first time, ready or not, and the sum of their own parts.
    urgencies: BTreeMap<u64, Urgency>,
    work_left: f64,
    by_chain: BTreeSet<(Reverse<u32>, u64)>,
}

impl Queue {
    pub fn first(&self) -> Option<&u64> {
        self.numbers.first()
    }

    pub fn extend(&mut self, number: Option<u64>) {
        self.numbers.extend(number);
        self.by_chain.extend(number.and_then(|number| Some((Reverse(self.urgencies.get(&number)?.rank()), number))));
    }

    pub fn remove(&mut self, number: &u64) {
        self.numbers.remove(number);
        self.urgencies.get(number).inspect(|it| _ = self.by_chain.remove(&(Reverse(it.rank()), *number)));
    }

    fn rank(&mut self, number: u64, urgency: Urgency) {
        self.work_left += f64::from(urgency.own);
        self.urgencies.insert(number, urgency);
        self.extend(self.numbers.get(&number).copied());
    }

    fn take(&mut self, number: u64) -> Option<Urgency> {
        self.remove(&number);
        self.urgencies.remove(&number).inspect(|urgency| self.work_left -= f64::from(urgency.own))
    }

    /// None while an item that has to run again waits, and if no file needs to pass the first.
    fn most_urgent(&self, slowness: f32, width: u64, end: Option<f32>) -> Option<u64> {
        let left = self.work_left as f32 / width as f32;
        let queue = self.by_chain.iter().map(|&(_, number)| (self.urgencies[&number], number));
        let queue = queue.take_while(|(it, _)| !it.is_file || it.chain >= left * PASSING_SHARE);
        Urgency::choose(queue, slowness, left.max(end.unwrap_or(0.0)))
            .filter(|_| self.by_chain.len() == self.numbers.len())
    }
}

/// What an `each` goes by.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Measure {
    Weight,
    Length,
    Size,
}

/// Of an `each` whose items may start in any order.
pub(super) struct Ranking {
    /// As it is in all of the items around it, and a hash of the rest.
    name: String,
    around: u32,
    estimates: Option<Arc<Estimates>>,
    /// Whether it may hold items by those, and by their sizes.
    may_use_lengths: bool,
    may_use_sizes: bool,
    has_files: bool,
    /// From the first item that has one.
    measure: Option<Measure>,
    held: Queue,
    gathers_until: Option<Time>,
    /// Of running items.
    urgencies: BTreeMap<u64, Urgency>,
    /// Those of them that have yet to reach a pool.
    on_the_way: BTreeSet<u64>,
    /// Of running items, if it goes by their lengths.
    lengths: BTreeMap<u64, Estimate>,
    /// Where each has worked longest.
    hosts: BTreeMap<u64, (Time, IpAddr)>,
    /// The items that have passed others, and aren't joined.
    early: BTreeSet<u64>,
    /// How often their results have been dropped. From the first time on, starts are in input order.
    forfeits: u8,
}

impl Ranking {
    pub fn of(execution: &Execution, id: NodeId, width: u64) -> Option<Box<Self>> {
        let step = execution.nodes[id].step();
        let Op::Each { body, stop_early: None, is_linked, has_locators, weight, .. } = &step.node.op else {
            return None;
        };
        if width == 1 || !(step.contents.has(Contents::COMMAND) || weight.is_some()) {
            return None;
        }
        let items = &execution.nodes[id].plan.wires[step.node.inputs[0] as usize];
        let mut steps = execution.plans.values().flat_map(|plan| &plan.steps);
        let shows_order = step.contents.has(Contents::ONCE.with(Contents::LIVE_SINK, true))
            || step.contents.has(Contents::LOOKS_OUTSIDE)
                && steps.any(|step| Hidden::of(&step.node.op) == Some(Hidden::Approval));
        // Whole files would have to be spooled, and parked items have their own claim to places.
        let has_files = *items.shape == Shape::Stream(Type::File);
        let may_hold = (!has_files || *has_locators || weight.is_some())
            && !items.risks.has(Contents::ENDLESS)
            && !execution.plans[body].has_gates;
        if shows_order || !(*is_linked || may_hold) {
            return None;
        }
        let own_name = execution.node_name(id);
        let name = blank_items(&own_name);
        let (estimates, is_nested) = (execution.durations.estimates(&name), name != own_name);
        let matter =
            |it: &Arc<Estimates>| *is_linked || if is_nested { it.are_uneven() } else { it.does_order_matter(width) };
        let (held, gathers_until, urgencies, on_the_way, hosts, early, forfeits) = Default::default();
        Some(Box::new(Self {
            name,
            around: if is_nested { crc_fast::crc64_nvme(own_name.as_bytes()) as u32 } else { 0 },
            may_use_lengths: estimates.as_ref().is_some_and(matter),
            may_use_sizes: *has_locators,
            has_files,
            measure: weight.as_ref().map(|_| Measure::Weight),
            estimates,
            held,
            gathers_until,
            urgencies,
            on_the_way,
            lengths: BTreeMap::new(),
            hosts,
            early,
            forfeits,
        }))
    }

    /// The item has finished, or starts afresh.
    fn forget(&mut self, number: u64) -> Option<IpAddr> {
        self.held.take(number);
        self.urgencies.remove(&number);
        self.on_the_way.remove(&number);
        self.lengths.remove(&number);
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

fn ranking_of(execution: &Execution, id: NodeId) -> Option<&Ranking> {
    each_of(execution, id)?.ranking.as_deref()
}

fn arguments_for(execution: &Execution, id: NodeId, value: &Value) -> Vec<Value> {
    each_of(execution, id).expect("it is running").args.iter().chain([value]).cloned().collect()
}

fn key_of(execution: &Execution, id: NodeId, value: &Value) -> u32 {
    let label = execution.label_for(id, &arguments_for(execution, id, value));
    let text = label.map_or_else(|| execution.secrets.masked_bytes(item::to_bytes(value)), Into::into);
    crc_fast::crc64_nvme(&text) as u32 ^ ranking_of(execution, id).map_or(0, |ranking| ranking.around)
}

/// One that fails, is negative or is no number counts as 0, since a weight never changes how a run ends.
fn weight_of(execution: &Execution, id: NodeId, value: &Value) -> f32 {
    let Op::Each { weight: Some(weight), .. } = &execution.nodes[id].step().node.op else { unreachable!("it has one") };
    let weight = match eval(weight, &arguments_for(execution, id, value), WEIGHT_VALUE_BYTES_MAX) {
        Ok(Value::Float(weight)) => weight,
        Ok(Value::Int(weight)) => weight as f64,
        _ => 0.0,
    };
    if weight > 0.0 { weight.min(WEIGHT_MAX) as f32 } else { 0.0 }
}

/// `None` until one of the items is known, or is a large file.
fn estimate(execution: &mut Execution, id: NodeId, value: &Value, size: u64) -> Option<f32> {
    let ranking = ranking_of(execution, id)?;
    let estimates = ranking.estimates.as_ref().filter(|_| ranking.may_use_lengths || ranking.may_use_sizes);
    let known = estimates.and_then(|it| it.get(key_of(execution, id, value)));
    let measure = ranking.measure.or(match known {
        Some(_) => ranking.may_use_lengths.then_some(Measure::Length),
        None => (ranking.may_use_sizes && size >= TELLING_BYTES_MIN).then_some(Measure::Size),
    })?;
    let own = match measure {
        Measure::Weight => weight_of(execution, id, value),
        Measure::Length => known.or(estimates.map(|it| it.mean))? as f32,
        Measure::Size => size as f32,
    };
    execution.each(id).ranking.as_mut()?.measure = Some(measure);
    Some(own)
}

/// Holds an item that has just been given its frame, if it may have to wait for longer ones. `piece` begins it.
pub(super) fn hold(execution: &mut Execution, id: NodeId, number: u64, value: &Value, piece: &Piece) {
    let size = match piece {
        Piece::FileStart(header) if ranking_of(execution, id).is_some() => FileHeader::decode(header).size(),
        _ => None,
    };
    let own = estimate(execution, id, value, size.unwrap_or(0));
    let Some(ranking) = &mut execution.each(id).ranking else { return };
    ranking.forget(number);
    if let Some(own) = own {
        ranking.held.rank(number, Urgency { chain: own, own, is_file: ranking.has_files });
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
    let has_room = |ranking: &Ranking| !ranking.has_files || execution.streams.has_room_to_read_ahead();
    each.ranking.as_ref().is_some_and(|ranking| ranking.measure.is_some() && has_room(ranking))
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
    let wait = if ranking.measure == Some(Measure::Size) { LISTING_TIME } else { GATHERING_TIME };
    let (is_new, until) = (ranking.gathers_until.is_none(), *ranking.gathers_until.get_or_insert(now + wait));
    if is_new {
        execution.set_alarm(until, id);
    }
    now < until
}

/// Gives the free places to held items.
pub(super) fn release_items(execution: &mut Execution, id: NodeId) {
    fill_places(execution, id);
    let each = execution.each(id);
    if let Some(ranking) = &each.ranking {
        let first = ranking.held.first().copied().filter(|&first| first < each.end());
        execution.placement.set_first_held(pool_owner(id), first);
    }
}

fn fill_places(execution: &mut Execution, id: NodeId) {
    while execution.each(id).held_items() > 0 && !execution.waits_for_events(id) {
        let mut beyond_width = execution.placement.returning_items(pool_owner(id)) as u64;
        if ranking_of(execution, id).is_some_and(|it| it.has_files && it.on_the_way.is_empty()) {
            beyond_width = beyond_width.max(execution.placement.items_kept_to_width(pool_owner(id)) as u64);
        }
        if ranking_of(execution, id).is_some_and(|it| it.on_the_way.is_empty()) {
            beyond_width += execution.each(id).places_ahead;
        }
        let (running, is_held_back) = (running_items(execution, id), execution.is_held_back(id));
        let each = execution.each(id);
        let (end, held) = (each.end(), &mut each.ranking.as_mut().expect("it holds items").held);
        Vec::from_iter(held.numbers.range(end..).copied()).into_iter().for_each(|dropped| _ = held.take(dropped));
        let first = *held.first().expect("it holds items");
        let has_place = running.saturating_sub(beyond_width) < each.width
            && (!is_held_back || each.lead.could_reach(first - each.head));
        // An earlier item that is lost will be the first unfinished one.
        let is_due = first == each.front && (each.stopping || !each.lineage.has_lost_before(first));
        if !(is_due || has_place && !awaits_more_items(execution, id) && execution.ask_to_add_item(id)) {
            return;
        }
        let number = take_next(execution, id, first);
        let frame = execution.item(id, number).frame.expect("it is held");
        let places = execution.each(id).places;
        places.note_release(&mut execution.frames[frame].arrival, execution.now);
        execution.frames[frame].nodes.clone().into_iter().for_each(|node| execution.wake(node));
        execution.wake(id);
    }
}

/// All of the linked items have been read.
pub(super) fn rank_links(execution: &mut Execution, id: NodeId) {
    let count = execution.links(id).all.len() as u64;
    let may_rank = ranking_of(execution, id).is_some_and(|it| it.may_use_lengths || it.measure.is_some());
    if !may_rank || count > ITEMS_MAX as u64 {
        return;
    }
    let own = Vec::from_iter((0..count).map(|number| {
        let value = item::take(&mut execution.link(id, number).value());
        estimate(execution, id, &value, 0)
    }));
    let Some(ranking) = ranking_of(execution, id).filter(|it| it.measure.is_some()) else { return };
    let mean = ranking.estimates.as_ref().map_or(0.0, |it| it.mean as f32);
    let (links, mut chains) = (execution.links(id), vec![0.0; own.len()]);
    for (number, own) in own.into_iter().map(|own| own.unwrap_or(mean)).enumerate().rev() {
        chains[number] = own + links.all[number].followers.iter().map(|&it| chains[it as usize]).fold(0.0, f32::max);
        links.ready.rank(number as u64, Urgency { chain: chains[number], own, is_file: false });
    }
}

/// The `first` of the items that wait may start. Takes that, or a more urgent one, from their queue.
pub(super) fn take_next(execution: &mut Execution, id: NodeId, first: u64) -> u64 {
    let each = each_of(execution, id).expect("it is running");
    let ranking = each
        .ranking
        .as_ref()
        .filter(|ranking| ranking.measure.is_some() && ranking.forfeits == 0 && first != each.front)
        .filter(|_| !execution.placement.keeps_order());
    let is_piling_up =
        || execution.streams.is_half_full() || execution.budget.is_crowded_with_results() || execution.is_held_back(id);
    let chosen = ranking.filter(|_| !is_piling_up()).and_then(|ranking| {
        let slowness = execution.placement.slowness_of_free_slot(pool_owner(id), ranking.on_the_way.len());
        let queue = each.links.as_ref().map_or(&ranking.held, |links| &links.ready);
        let is_timed = ranking.measure == Some(Measure::Length) && slowness > 1.0;
        let end = is_timed.then(|| execution.placement.soonest_end(pool_owner(id), queue.work_left as f32));
        queue.most_urgent(slowness, each.width, end.flatten())
    });
    let (number, Each { links, ranking, head, .. }) = (chosen.unwrap_or(first), execution.each(id));
    let queue = links.as_mut().map(|links| &mut links.ready).or(ranking.as_mut().map(|ranking| &mut ranking.held));
    let queue = queue.expect("it has a queue");
    let (urgency, left) = (queue.take(number), queue.work_left as f32);
    if let Some((ranking, urgency)) = ranking.as_mut().zip(urgency) {
        if ranking.measure == Some(Measure::Length) && !urgency.is_file {
            ranking.lengths.insert(number, Estimate { own: urgency.own, tail: urgency.chain - urgency.own, left });
        }
        // In a pool, an item with none goes first. A file that keeps its place must not pass those that are urgent.
        let in_order = urgency.is_file.then_some(Urgency { chain: 0.0, own: 0.0, ..urgency });
        ranking.urgencies.extend(chosen.map(|_| urgency).or(in_order).map(|urgency| (number, urgency)));
        ranking.on_the_way.insert(number);
        ranking.early.extend((number != first).then_some(number));
        while ranking.early.first().is_some_and(|early| early < head) {
            ranking.early.pop_first();
        }
    }
    number
}

/// The spool is about to overflow, which it might not in input order. So the results of items that started early are
/// dropped, to be made again as lost ones are. Says whether there were any.
pub(in crate::execution) fn forfeit_early_results(execution: &mut Execution) -> bool {
    let has_early =
        |&id: &NodeId| ranking_of(execution, id).is_some_and(|it| !it.early.is_empty() && it.forfeits < FORFEITS_MAX);
    let mut has_dropped = false;
    for id in Vec::from_iter(execution.nodes.keys().filter(has_early)) {
        let each = each_of(execution, id).expect("it has a ranking");
        let early = each.ranking.iter().flat_map(|it| it.early.range(each.front + 1..)).filter_map(|&it| each.item(it));
        let results = Vec::from_iter(early.flat_map(|it| &it.joins).map(|it| execution.streams.stream_of(it.reader)));
        if results.into_iter().filter(|&result| execution.streams.forfeit(result)).count() > 0 {
            execution.each(id).ranking.iter_mut().for_each(|ranking| ranking.forfeits += 1);
            has_dropped = true;
        }
    }
    has_dropped
}

/// The `each` steps around a node that have a ranking, innermost first, with the numbers of its items.
fn rankings_around(execution: &Execution, id: NodeId) -> Vec<(NodeId, u64)> {
    let items =
        execution.ancestry(execution.nodes[id].frame).filter_map(|frame| match execution.frames[frame].parent {
            Parent::Item { node, number, .. } => Some((node, number)),
            _ => None,
        });
    items.filter(|&(each, _)| ranking_of(execution, each).is_some()).collect()
}

pub(in crate::execution) fn ranked_items(execution: &Execution, id: NodeId) -> Vec<(u64, u64)> {
    rankings_around(execution, id).into_iter().map(|(each, number)| (pool_owner(each), number)).collect()
}

/// For a scope that is being handed off: that of the outermost item which has one. None comes before any other.
pub(in crate::execution) fn urgency_of(execution: &mut Execution, id: NodeId) -> Option<Urgency> {
    rankings_around(execution, id).into_iter().fold(None, |inner, (each, number)| {
        let ranking = execution.each(each).ranking.as_mut()?;
        ranking.on_the_way.remove(&number);
        ranking.urgencies.get(&number).copied().or(inner)
    })
}

/// For a scope that is being handed off: that of the innermost item around it.
pub(in crate::execution) fn estimate_of(execution: &Execution, id: NodeId) -> Option<Estimate> {
    execution
        .ancestry(execution.nodes[id].frame)
        .find_map(|frame| match execution.frames[frame].parent {
            Parent::Item { node, number, .. } => {
                Some(ranking_of(execution, node).and_then(|it| it.lengths.get(&number)))
            }
            _ => None,
        })?
        .copied()
}

/// A hand-off has finished on this host.
pub(in crate::execution) fn note_host(execution: &mut Execution, id: NodeId, host: IpAddr) {
    let work = (execution.nodes[id].worked, host);
    for (each, number) in rankings_around(execution, id).into_iter().filter(|_| !work.0.is_zero()) {
        let hosts = &mut execution.each(each).ranking.as_mut().expect("it has one").hosts;
        hosts.entry(number).and_modify(|longest| *longest = work.max(*longest)).or_insert(work);
    }
}

/// An item has finished, and its commands have `worked` this long.
pub(in crate::execution) fn learn(execution: &mut Execution, frame: FrameId, worked: Time) {
    let Parent::Item { node: id, number, .. } = execution.frames[frame].parent else { return };
    let State::Each(each) = &mut execution.nodes[id].state else { return };
    let (place, Some(ranking)) = (each.args.len(), &mut each.ranking) else { return };
    let (host, name) = (ranking.forget(number), ranking.name.clone());
    let Some(value) = execution.frames[frame].variables.get(place).filter(|_| execution.durations.has_room_for(&name))
    else {
        return;
    };
    let (key, numbers) = (key_of(execution, id, value), [execution.item_numbers(id), vec![number]].concat());
    let milliseconds = (!worked.is_zero()).then(|| u32::try_from(worked.as_millis()).unwrap_or(u32::MAX).max(1));
    execution.durations.note(&name, numbers, Sample { key, milliseconds, host: milliseconds.and(host) });
    execution.durations.note_finish(&name, execution.now);
    let expected =
        ranking_of(execution, id).filter(|it| it.may_use_lengths).and_then(|it| it.estimates.as_ref()?.get(key));
    if let (Some(host), Some(took), Some(expected @ TELLING_MILLISECONDS_MIN..)) = (host, milliseconds, expected) {
        execution.placement.hosts.observe(host, took as f32 / expected as f32);
    }
}
