//! A command can't start before its `files` have ended. So in a named pool it waits for them without a slot, and the engine
//! that is [expected to run it](crate::placement) fetches them meanwhile.

use super::agenda::{Deferred, Task};
use super::builtin::sifter_of;
use super::queueing::has_input;
use super::sifting::Sifter;
use super::{Execution, NodeId, Producer, State};
use crate::Time;
use crate::placement::{HandOffId, Supply};
use crate::plan::Contents;
use crate::streams::{Errand, ReaderId, StreamId, Streams};
use offshoot_graph::{Command, CommandOption, Node, Op};
use std::collections::{BTreeMap, BTreeSet};

/// Laying out more takes over a second, which is worth a slot that nobody else wants.
const LATE_LAYOUT_BYTES_MAX: u64 = 512 << 20;
/// How many chunks decide where a hand-off is expected.
const SURVEYED_CHUNKS_MAX: usize = 1024;
/// How many items wait for each slot, if their files are on the pool's engines. With only one, most machines would have
/// none whose files they hold.
const ROUNDS_AHEAD: usize = 2;
const GATHERING_TIME: Time = Time::from_secs(1);

#[derive(Default)]
pub(super) struct FetchingAhead {
    readers: BTreeMap<HandOffId, Reader>,
    /// By their `each`.
    gatherings: BTreeMap<NodeId, Gathering>,
}

/// The files of many items end at once, but their filters finish in any order. Those that were begun beyond the width wait
/// a moment for the others, whose slots they would take.
#[derive(Default)]
struct Gathering {
    awaited: BTreeSet<HandOffId>,
    held: BTreeSet<HandOffId>,
    until: Option<Time>,
}

/// A hand-off that waits for a slot, and takes files from its pool.
struct Reader {
    files: StreamId,
    /// For its errands. Those that were handed off first will start first.
    number: u64,
    errand: Option<Errand>,
    /// The `each` that has all of an item's commands in it.
    each: Option<NodeId>,
    /// Whether it was begun beyond that one's width, and has yet to be let go on.
    may_be_held: bool,
}

/// The step of a scope that is its only command.
fn only_command(execution: &Execution, id: NodeId) -> Option<(&Node, &Command)> {
    let Op::Scope { body, .. } = execution.nodes[id].step().node.op else { return None };
    let mut commands = execution.plans[&body].steps.iter().filter(|step| step.contents.has(Contents::COMMAND));
    let (Some(only), None) = (commands.next(), commands.next()) else { return None };
    if let Op::Command(command) = &only.node.op { Some((&only.node, command)) } else { None }
}

/// The `files` of a scope's only command, if they come from a pool that it may be in itself.
fn files_of(execution: &Execution, id: NodeId) -> Option<StreamId> {
    let (node, step) = (&execution.nodes[id], execution.nodes[id].step());
    let (only, command) = only_command(execution, id)?;
    let (&port, _) = only.inputs.iter().zip(command.inputs()).find(|(_, it)| *it == CommandOption::Files)?;
    let (&wire, &reader) = step.node.inputs.get(port as usize).zip(node.inputs().get(port as usize))?;
    let is_pooled = node.plan.wires[wire as usize].risks.has(Contents::POOLED) && execution.is_in_unordered_pool(id);
    // A worker takes them only once.
    (is_pooled && !command.has(CommandOption::Worker)).then(|| execution.streams.stream_of(reader))
}

/// Whether a slot would be of no use to the scope yet. It is of use if its files can't wait here, or would be slow to lay out.
pub(super) fn only_awaits_files(execution: &Execution, id: NodeId) -> bool {
    let (streams, limits) = (&execution.streams, &execution.limits);
    files_of(execution, id).is_some_and(|files| {
        let bytes_max = match streams.has_references(files) {
            true => LATE_LAYOUT_BYTES_MAX.min(limits.spool_bytes / 8),
            false => limits.chunk_bytes_max,
        };
        let head = streams.head(files);
        !head.ended() && head.offset <= bytes_max && !streams.is_out_of_room(files)
    })
}

/// Whether the scope waits for a slot, and its command will read all that this reader gives it. No engine can say so yet.
pub(super) fn awaits_as_input(execution: &Execution, id: NodeId, reader: ReaderId) -> bool {
    let is_waiting = execution.hand_off_at(id).is_some_and(|it| execution.placement.delegate_of(it).is_none());
    let is_its_reader = |&port: &u32| execution.nodes[id].inputs().get(port as usize) == Some(&reader);
    is_waiting
        && execution.is_in_unordered_pool(id)
        && only_command(execution, id).is_some_and(|(only, _)| only.inputs.iter().any(is_its_reader))
}

/// How many items an `each` may begin beyond its `width`, when all of their commands are in this hand-off to a named pool.
/// The pool's `slots` then keep the commands to that width.
pub(super) fn places_ahead(execution: &Execution, id: NodeId, width: u64, slots: usize) -> u64 {
    let is_hidden = width > 1 && slots as u64 <= width && !execution.nodes[id].step().contents.has(Contents::ONCE);
    let rounds = match files_of(execution, id) {
        _ if !is_hidden || !has_input(execution, id) || execution.is_unending_user(id) => 0,
        Some(files) if execution.streams.is_direct() && is_filtered(execution, files) => ROUNDS_AHEAD,
        // Other inputs may have to wait here as bytes, and would keep those of earlier items from ending.
        _ => usize::from(execution.supply_of(id) == Supply::Ended && execution.streams.has_room_to_read_ahead()),
    };
    slots.saturating_mul(rounds) as u64
}

fn is_filtered(execution: &Execution, files: StreamId) -> bool {
    let Producer::Node(step) = execution.producers[files] else { return false };
    let op = execution.nodes.get(step).map(|node| &node.step().node.op);
    matches!(op, Some(Op::Builtin { name, .. }) if &**name == "filter")
}

/// The hand-off waits for a slot, and more of its files may have come.
pub(super) fn follow_files(execution: &mut Execution, hand_off: HandOffId) {
    let id = execution.hand_offs[hand_off];
    let Some(files) = files_of(execution, id) else { return };
    if !execution.fetching_ahead.readers.contains_key(&hand_off) {
        add_reader(execution, hand_off, files);
    }
    if execution.streams.head(files).ended() {
        stop_awaiting(execution, hand_off);
    }
    if !execution.streams.has_references(files) {
        return;
    }
    if execution.fetching_ahead.readers[&hand_off].each.is_some() {
        execution.streams.note_excerpt(files);
    }
    execution.placement.choose_berth(hand_off, execution.streams.far_chunks(files, 0).take(SURVEYED_CHUNKS_MAX));
    // By then it has a slot, if one is free.
    execution.agenda.defer(Deferred::FetchAhead(hand_off));
}

fn add_reader(execution: &mut Execution, hand_off: HandOffId, files: StreamId) {
    let each = execution.item_with_all_commands_in(execution.hand_offs[hand_off]).map(|(each, _)| each);
    let may_be_held = each.is_some_and(|it| !execution.is_within_width(it));
    let reader = Reader { files, number: execution.outbox.new_id(), errand: None, each, may_be_held };
    execution.fetching_ahead.readers.insert(hand_off, reader);
    execution.placement.expect_berth(hand_off);
    if let Some(each) = each.filter(|_| !may_be_held) {
        execution.fetching_ahead.gatherings.entry(each).or_default().awaited.insert(hand_off);
    }
}

/// The hand-off could start. Says whether it is to wait for others first.
pub(super) fn hold_for_others(execution: &mut Execution, hand_off: HandOffId) -> bool {
    let FetchingAhead { readers, gatherings } = &mut execution.fetching_ahead;
    let Some(reader) = readers.get_mut(&hand_off).filter(|reader| reader.may_be_held) else { return false };
    let gathering = reader.each.and_then(|each| gatherings.get_mut(&each));
    reader.may_be_held = gathering.is_some();
    let Some(gathering) = gathering else { return false };
    let until = *gathering.until.get_or_insert(execution.now + GATHERING_TIME);
    if gathering.held.insert(hand_off) {
        execution.set_alarm(until, execution.hand_offs[hand_off]);
    }
    true
}

fn stop_awaiting(execution: &mut Execution, hand_off: HandOffId) {
    let FetchingAhead { readers, gatherings } = &mut execution.fetching_ahead;
    let Some(each) = readers.get(&hand_off).and_then(|reader| reader.each) else { return };
    let Some(Gathering { awaited, held, until }) = gatherings.get_mut(&each) else { return };
    awaited.remove(&hand_off);
    if awaited.is_empty() || until.is_some_and(|until| until <= execution.now) {
        let held = Vec::from_iter(held.iter().filter_map(|it| Some(readers.get(it)?.files)));
        gatherings.remove(&each);
        held.into_iter().for_each(|files| execution.agenda.push(Task::Stream(files)));
    }
}

/// The scope has been woken, and its gathering may be over.
pub(super) fn review_gathering(execution: &mut Execution, id: NodeId) {
    let FetchingAhead { readers, gatherings } = &execution.fetching_ahead;
    let is_held = |it: &HandOffId| {
        readers.get(it).and_then(|own| gatherings.get(&own.each?)).is_some_and(|all| all.held.contains(it))
    };
    execution.hand_off_at(id).filter(is_held).into_iter().for_each(|hand_off| stop_awaiting(execution, hand_off));
}

/// Ends an errand that is out of date, and gives the one for the hand-off's berth.
fn errand_of(execution: &mut Execution, hand_off: HandOffId) -> Option<(&mut Errand, StreamId, &mut Streams)> {
    let Execution { fetching_ahead, streams, placement, .. } = execution;
    let Reader { files, number, errand, .. } = fetching_ahead.readers.get_mut(&hand_off)?;
    let berth = placement.berth_of(hand_off)?;
    let stale = errand.take_if(|it| it.engine != berth || streams.is_outdated(it, *files));
    stale.filter(|it| placement.is_child(it.engine.id)).into_iter().for_each(|it| streams.end_errand(it, None));
    Some((errand.get_or_insert_with(|| Errand::new(*number, berth)), *files, streams))
}

pub(super) fn tell_berth(execution: &mut Execution, hand_off: HandOffId) {
    errand_of(execution, hand_off)
        .into_iter()
        .for_each(|(errand, files, streams)| streams.follow_errand(errand, files));
}

/// The hand-off has been placed, or is about to be withdrawn.
pub(super) fn end_errand(execution: &mut Execution, hand_off: HandOffId) {
    stop_awaiting(execution, hand_off);
    let errand = execution.fetching_ahead.readers.remove(&hand_off).and_then(|reader| reader.errand);
    if let Some(errand) = errand.filter(|it| execution.placement.is_child(it.engine.id)) {
        execution.streams.end_errand(errand, execution.placement.peer_of(hand_off));
    }
}

/// An item of this `each` has finished before an earlier one, so no filter sees its files yet. With the longest first, that
/// is so for most items until the last has ended. The filters' conditions tell all the same who will want each file.
pub(super) fn preview(execution: &mut Execution, each: NodeId, outputs: &[ReaderId]) {
    // Trying a header must cost far less than fetching its file.
    let bytes_min = execution.fetching_ahead.readers.len() as u64 * execution.limits.lend_bytes_min;
    for (port, &output) in outputs.iter().enumerate().filter(|_| bytes_min > 0) {
        let files = execution.streams.far_files(execution.streams.stream_of(output), bytes_min);
        let filters =
            if files.is_empty() { Vec::new() } else { filters_of(execution, execution.nodes[each].outs[port]) };
        for file in files {
            for hand_off in takers_of(execution, &filters, &file.record) {
                if execution.placement.berth_of(hand_off).is_none() {
                    execution.placement.choose_berth(hand_off, file.chunks.iter().cloned());
                }
                errand_of(execution, hand_off)
                    .into_iter()
                    .for_each(|(it, _, streams)| streams.add_to_errand(it, &file.chunks));
            }
        }
    }
}

/// The waiting hand-offs whose files one step takes from this stream, each with that step.
fn filters_of(execution: &Execution, source: StreamId) -> Vec<(HandOffId, NodeId)> {
    let filter = |(&hand_off, reader): (&HandOffId, &Reader)| {
        let &Producer::Node(step) = execution.producers.get(reader.files)? else { return None };
        let node = execution.nodes.get(step).filter(|node| matches!(node.state, State::Builtin(_)))?;
        (execution.streams.stream_of(*node.inputs().first()?) == source).then_some((hand_off, step))
    };
    execution.fetching_ahead.readers.iter().filter_map(filter).collect()
}

/// Most filters compare one expression of the file with a key of their own, and that is evaluated once.
fn takers_of(execution: &mut Execution, filters: &[(HandOffId, NodeId)], record: &[u8]) -> Vec<HandOffId> {
    let mut known = None;
    let takes = |&&(_, step): &&(HandOffId, NodeId)| {
        let Some(sieve) = sifter_of(&mut execution.nodes[step]).map(Sifter::sieve) else { return false };
        if known.is_none() {
            known = sieve.hash_of(record).and_then(|hash| Some((sieve.key()?.0.clone(), hash)));
        }
        let is_other = sieve.key().zip(known.as_ref()).is_some_and(|(own, (key, hash))| own.1 != *hash && own.0 == key);
        !is_other && !sieve.drops(record)
    };
    filters.iter().filter(takes).map(|&(hand_off, _)| hand_off).collect()
}
