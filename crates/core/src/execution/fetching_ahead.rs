//! A command can't start before its `files` have ended. So in a named pool it waits for them without a slot, and the engine
//! that is [expected to run it](crate::placement) fetches them meanwhile.

use super::agenda::Deferred;
use super::queueing::has_input;
use super::{Execution, NodeId};
use crate::placement::HandOffId;
use crate::plan::Contents;
use crate::streams::{Errand, StreamId};
use offshoot_graph::{CommandOption, Op};
use std::collections::BTreeMap;

/// Laying out more takes over a second, which is worth a slot that nobody else wants.
const LATE_LAYOUT_BYTES_MAX: u64 = 512 << 20;
/// How many chunks decide where a hand-off is expected.
const SURVEYED_CHUNKS_MAX: usize = 1024;
/// How many items wait for each slot, if their files are on the pool's engines. With only one, most machines would have
/// none whose files they hold.
const ROUNDS_AHEAD: usize = 2;

/// Off until the simulator has been through it.
pub(crate) static OFF: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("OFF").unwrap_or_default());

#[derive(Default)]
pub(super) struct FetchingAhead(BTreeMap<HandOffId, Errand>);

/// The `files` of a scope's only command, if they come from a pool that it may be in itself.
fn files_of(execution: &Execution, id: NodeId) -> Option<StreamId> {
    let (node, step) = (&execution.nodes[id], execution.nodes[id].step());
    let Op::Scope { body, .. } = step.node.op else { return None };
    let mut commands = execution.plans[&body].steps.iter().filter(|step| step.contents.has(Contents::COMMAND));
    let (Some(only), None) = (commands.next(), commands.next()) else { return None };
    let Op::Command(command) = &only.node.op else { return None };
    let (&port, _) = only.node.inputs.iter().zip(command.inputs()).find(|(_, it)| *it == CommandOption::Files)?;
    let (&wire, &reader) = step.node.inputs.get(port as usize).zip(node.inputs().get(port as usize))?;
    let is_pooled = node.plan.wires[wire as usize].risks.has(Contents::POOLED) && execution.is_in_unordered_pool(id);
    // A worker takes them only once.
    (!OFF.contains('f') && is_pooled && !command.has(CommandOption::Worker)).then(|| execution.streams.stream_of(reader))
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

/// How many items an `each` may begin beyond its `width`, when all of their commands are in this hand-off to a named pool.
/// The pool's `slots` then keep the commands to that width.
pub(super) fn places_ahead(execution: &Execution, id: NodeId, width: u64, slots: usize) -> u64 {
    let is_hidden = width > 1 && slots as u64 <= width && !execution.nodes[id].step().contents.has(Contents::ONCE);
    match !OFF.contains('p') && is_hidden && has_input(execution, id) && !execution.is_unending_user(id) {
        true => slots.saturating_mul(files_of(execution, id).map_or(1, |_| ROUNDS_AHEAD)) as u64,
        false => 0,
    }
}

/// The hand-off waits for a slot, and more of its files may have come.
pub(super) fn follow_files(execution: &mut Execution, hand_off: HandOffId) {
    let id = execution.hand_offs[hand_off];
    let Some(files) = files_of(execution, id).filter(|&it| execution.streams.has_references(it)) else { return };
    if execution.item_with_all_commands_in(id).is_some() {
        execution.streams.note_excerpt(files);
    }
    execution.placement.choose_berth(hand_off, execution.streams.holders(files).take(SURVEYED_CHUNKS_MAX));
    // By then it has a slot, if one is free.
    execution.agenda.defer(Deferred::FetchAhead(hand_off));
}

pub(super) fn tell_berth(execution: &mut Execution, hand_off: HandOffId) {
    let Some(&id) = execution.hand_offs.get(hand_off) else { return };
    let Some((berth, files)) = execution.placement.berth_of(hand_off).zip(files_of(execution, id)) else { return };
    let is_stale = |errand: &Errand| errand.engine != berth || execution.streams.is_outdated(errand);
    if execution.fetching_ahead.0.get(&hand_off).is_some_and(is_stale) {
        end_errand(execution, hand_off);
    }
    let Execution { fetching_ahead, streams, .. } = execution;
    let errand = fetching_ahead.0.entry(hand_off).or_insert_with(|| streams.new_errand(berth));
    streams.extend_errand(errand, files, !streams.head(files).ended());
}

/// The hand-off has been placed, is about to be withdrawn, or is expected elsewhere.
pub(super) fn end_errand(execution: &mut Execution, hand_off: HandOffId) {
    let errand = execution.fetching_ahead.0.remove(&hand_off);
    if let Some(errand) = errand.filter(|it| execution.placement.is_child(it.engine.id)) {
        execution.streams.end_errand(errand, execution.placement.peer_of(hand_off));
    }
}
