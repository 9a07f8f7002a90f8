//! Takes work off hosts that have been found slow: items that they run, and output that they have yet to hand on.

use super::unread::{self, Cost, Unread};
use crate::checkpoints::Checkpoint;
use crate::execution::{Execution, NodeId, Producer};
use crate::placement::{HandOffId, LINK_SHARE_MAX};
use crate::wire::SlowHost;
use offshoot_graph::Op;

/// An output is made again if it would come this many times as late as a new one, and a margin more.
const REMAKING_FACTOR: f64 = 1.1;
const REMAKING_MARGIN_SECONDS: f64 = 0.5;
/// How many built-ins are followed back from an input.
const DEPTH_MAX: u8 = 4;

/// Whether the step could start again, with no command run for its inputs.
pub(super) fn has_its_inputs(execution: &Execution, id: NodeId) -> bool {
    has_inputs_within(execution, id, DEPTH_MAX)
}

fn has_inputs_within(execution: &Execution, id: NodeId, depth: u8) -> bool {
    execution.nodes[id].inputs().iter().map(|&it| execution.streams.stream_of(it)).all(|stream| {
        let is_derived = |node: NodeId| {
            matches!(execution.nodes[node].step().node.op, Op::Builtin { .. })
                && has_inputs_within(execution, node, depth - 1)
        };
        // A filter needs only its own files. Any of those that are lost have to be made again anyway.
        (depth < DEPTH_MAX && execution.streams.has_references(stream))
            || execution.streams.is_cheap(stream)
            || execution.streams.is_unbroken(stream)
            || matches!(execution.producers[stream], Producer::Node(node) if depth > 0 && is_derived(node))
    })
}

/// What a hand-off receives for itself alone. An engine fetches a shared stream once for all its items.
fn own_input_bytes(execution: &Execution, id: NodeId) -> f64 {
    let streams = execution.nodes[id].inputs().iter().map(|&it| execution.streams.stream_of(it));
    streams.filter(|&it| !execution.streams.is_shared(it)).map(|it| execution.streams.head(it).offset as f64).sum()
}

pub(in crate::execution) fn note_finished(
    execution: &mut Execution,
    hand_off: HandOffId,
    id: NodeId,
    checkpoint: &Checkpoint,
) {
    let sent = checkpoint.outs.iter().map(|it| it.offset as f64).sum();
    execution.placement.note_appetite(hand_off, own_input_bytes(execution, id), sent, execution.nodes[id].worked);
}

/// Those that are quicker to make again than to wait for. The link's time goes first to those with most work for each byte.
fn not_worth_waiting_for(mut outputs: Vec<Unread>, host: SlowHost) -> Vec<Unread> {
    let work_a_byte = |it: &Unread| it.cost.map_or(f64::INFINITY, |cost| cost.work.as_secs_f64() / it.bytes as f64);
    outputs.sort_by(|one, other| work_a_byte(other).total_cmp(&work_a_byte(one)));
    let mut queued = host.seconds_for(0.0, host.backlog as f64);
    outputs.retain(|output| {
        let transfer = host.seconds_for(0.0, output.bytes as f64);
        let is_remade = output.cost.is_some_and(|Cost { work, built_on }| {
            let again = work.as_secs_f64() * REMAKING_FACTOR + built_on.as_secs_f64() + REMAKING_MARGIN_SECONDS;
            // Otherwise the link keeps up with such work, and its host goes on getting more.
            let outruns_link = transfer * f64::from(host.engines) > work.as_secs_f64() * LINK_SHARE_MAX;
            outruns_link && queued + transfer > again
        });
        queued += if is_remade { 0.0 } else { transfer };
        is_remade
    });
    outputs
}

pub(in crate::execution) fn review(execution: &mut Execution) {
    for (address, host) in execution.placement.take_hosts_to_relieve() {
        for hand_off in execution.placement.items_caught_on(address) {
            let id = execution.hand_offs[hand_off];
            if has_its_inputs(execution, id) {
                execution.placement.move_if_sooner(hand_off, own_input_bytes(execution, id));
            }
        }
        if host.sends.is_some() {
            let remade = not_worth_waiting_for(unread::on_host(execution, address), host);
            execution.streams.abandon(remade.into_iter().flat_map(|it| it.chunks));
        }
    }
}
