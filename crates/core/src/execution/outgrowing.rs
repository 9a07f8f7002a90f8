//! A hand-off whose `memory` has several sizes starts again with the next when one of its commands passes its own.
//!
//! The delegate only says so. Its owner ends the attempt as it would for a move, so all that was in it goes back to its
//! checkpoints. Only the owner's node knows how many sizes it has passed: a new owner finds that out again.

use super::{Execution, FrameId, NodeId, Parent};
use crate::placement::HandOffId;
use crate::plan::Contents;
use crate::wire::{ToOwner, ToRoot};
use offshoot_graph::{Needs, Op, Place};
use offshoot_treatment::Fault;

/// All but the first of the nearest hand-off's sizes or, for what was handed to this engine, those that are left.
fn larger_sizes(execution: &Execution, id: NodeId) -> Vec<u64> {
    for node in execution.enclosing(id) {
        if let Op::Scope { place: Place::Engine(needs) | Place::Pool { needs, .. }, .. } =
            &execution.nodes[node].step().node.op
        {
            let sizes = needs.memory.as_ref().map(|_| execution.evaluator(node).larger_memories(needs));
            return sizes.transpose().expect("they were evaluated when it began").unwrap_or_default();
        }
    }
    left_to_guest(execution, execution.top_of(id)).into()
}

fn left_to_guest(execution: &Execution, top: FrameId) -> &[u64] {
    if let Parent::Guest(guest) = &execution.frames[top].parent { &guest.place.larger_memories } else { &[] }
}

/// The size that a scope has come to, unless that is its first.
pub(super) fn enlarged_memory(execution: &Execution, id: NodeId) -> Option<u64> {
    let place = execution.nodes[id].sizes_passed.checked_sub(1)?;
    let sizes = larger_sizes(execution, id);
    // Its blocks may have changed since.
    sizes.get(usize::from(place)).or(sizes.last()).copied()
}

/// What a scope's delegate is to hold its commands to.
pub(super) fn needs_of(execution: &Execution, id: NodeId) -> Option<Needs> {
    let needs = execution.needs_around(id)?;
    Some(Needs { memory: enlarged_memory(execution, id).or(needs.memory), ..needs })
}

pub(super) fn sizes_left(execution: &Execution, id: NodeId) -> Vec<u64> {
    larger_sizes(execution, id).into_iter().skip(execution.nodes[id].sizes_passed.into()).collect()
}

/// For a scope that is about to begin. The compiler refuses those whose sizes it knows.
pub(super) fn refuse_once(execution: &Execution, id: NodeId, place: &Place) -> Result<(), Fault> {
    if let Place::Engine(needs) | Place::Pool { needs, .. } = place
        && execution.nodes[id].step().contents.has(Contents::ONCE)
        && !execution.evaluator(id).larger_memories(needs)?.is_empty()
    {
        let why = "with several sizes in `memory`, it can't hold a `once` or `live` command. Give it one size";
        return Err(Fault::Failed(why.into()));
    }
    Ok(())
}

/// Whether a command that has passed its `memory` will run again.
pub(super) fn has_larger_size(execution: &Execution, id: NodeId) -> bool {
    !left_to_guest(execution, execution.top_of(id)).is_empty()
}

/// The command then does nothing more until its guest is dropped.
pub(super) fn report(execution: &mut Execution, id: NodeId) {
    execution.flush_checkpoints();
    execution.tell_owner(execution.top_of(id), ToOwner::Outgrown);
}

pub(super) fn enlarge(execution: &mut Execution, id: NodeId, hand_off: HandOffId) {
    execution.nodes[id].sizes_passed += 1;
    let (subgraph, path, sizes) = (execution.node_name(id), execution.node_path(id), execution.nodes[id].sizes_passed);
    execution.outbox.tell_root(ToRoot::Outgrown { subgraph, path, sizes });
    let memory = enlarged_memory(execution, id).expect("it had a size left");
    execution.placement.enlarge(hand_off, memory);
}
