//! A pool with a name lasts as long as the steps that can use it, in the frame that declares it. Its users may read one
//! another's output, so placement is told how far that has come.

use super::each::has_items_to_start;
use super::fetching_ahead;
use super::hand_offs::pool_owner;
use super::{Execution, FrameId, NodeId, Parent, Producer, State};
use crate::checkpoints::Path;
use crate::placement::{HandOffId, PoolLifetime, Supply};
use crate::plan::{Contents, reads};
use crate::streams::StreamId;
use offshoot_graph::{Expr, Node, Op, Place};
use slotmap::Key;
use std::collections::BTreeSet;

/// The variable that a hand-off's pool is known by, if it has a name.
pub(super) fn pool_name(node: &Node) -> Option<u32> {
    match node.op {
        Op::Scope { place: Place::Pool { named: Some(Expr::Var(variable)), .. }, .. } => Some(variable),
        _ => None,
    }
}

fn lifetime(frame: FrameId, variable: u32) -> PoolLifetime {
    PoolLifetime::Named { frame: frame.data().as_ffi(), variable }
}

fn variable_of(expr: &Expr) -> Option<u32> {
    if let Expr::Var(variable) = expr { Some(*variable) } else { None }
}

/// For a user of a named pool that can run: the nearest `each` around it that has more items to start, and its width.
pub(super) fn claim_of(execution: &Execution, id: NodeId) -> Option<(u64, usize)> {
    pool_name(&execution.nodes[id].step().node).filter(|_| execution.supply_of(id) == Supply::Ended)?;
    execution.ancestry(execution.nodes[id].frame).find_map(|frame| match execution.frames[frame].parent {
        Parent::Item { node, .. } if has_items_to_start(execution, node) => {
            Some((pool_owner(node), execution.width_of(node) as usize))
        }
        _ => None,
    })
}

impl Execution {
    /// Follows a variable back through the arguments that it was passed in.
    pub(super) fn declaration(&self, mut frame: FrameId, mut variable: u32) -> PoolLifetime {
        while let Parent::Scope { node, .. } | Parent::Item { node, .. } = self.frames[frame].parent
            && let Some(outer) = self.nodes[node].step().node.args.get(variable as usize).and_then(variable_of)
        {
            (frame, variable) = (self.nodes[node].frame, outer);
        }
        lifetime(frame, variable)
    }

    /// Lets go of the pools that the node's frame declares, if the node was the last that could use them.
    pub(super) fn release_named_pools(&mut self, id: NodeId) {
        let names = |id: NodeId| {
            let step = self.nodes[id].step();
            let given = step.node.args.iter().filter_map(variable_of).chain(pool_name(&step.node));
            given.filter(move |_| step.contents.has(Contents::POOLED))
        };
        let frame = self.nodes[id].frame;
        let others = self.frames[frame].nodes.iter().filter(|&&it| it != id && self.nodes.contains_key(it));
        let unfinished = others.filter(|&&it| !self.nodes[it].done);
        let unused = names(id).filter(|&name| !unfinished.clone().any(|&it| names(it).any(|own| own == name)));
        for name in Vec::from_iter(unused) {
            self.placement.release_named_pool(lifetime(frame, name));
        }
    }

    /// Whether the hand-off is to a pool whose users come in any order.
    pub(super) fn is_in_unordered_pool(&self, id: NodeId) -> bool {
        let is_deferred = matches!(self.nodes[id].step().node.op, Op::Scope { place: Place::Deferred, .. });
        let placed_like = if is_deferred { self.deferring(id) } else { Some(id) };
        placed_like.is_some_and(|it| match &self.nodes[it].step().node.op {
            Op::Scope { place: Place::Pool { named, .. }, .. } => named.is_some() || self.linked_item_of(id).is_some(),
            _ => false,
        })
    }

    /// The inputs of such a hand-off whose producers may have to wait for a slot.
    pub(super) fn pooled_inputs(&self, id: NodeId) -> Vec<StreamId> {
        self.pooled_inputs_with_risks(id).map(|(stream, _)| stream).collect()
    }

    fn pooled_inputs_with_risks(&self, id: NodeId) -> impl Iterator<Item = (StreamId, Contents)> {
        let (node, is_unordered) = (&self.nodes[id], self.is_in_unordered_pool(id));
        let wires = node.step().node.inputs.iter().map(|&wire| &node.plan.wires[wire as usize]);
        let pooled = wires.zip(node.inputs()).filter(move |(wire, _)| is_unordered && wire.risks.has(Contents::POOLED));
        pooled.map(|(wire, &reader)| (self.streams.stream_of(reader), wire.risks))
    }

    pub(super) fn has_unending_supply(&self, id: NodeId) -> bool {
        self.pooled_inputs_with_risks(id)
            .any(|(_, risks)| risks.has(Contents::UNCHECKED) || risks.has(Contents::ENDLESS))
    }

    /// Whether the step may keep a slot of a named pool until another step does something about it.
    pub(super) fn is_unending_user(&self, id: NodeId) -> bool {
        self.is_user_with(id, Contents::UNCHECKED.with(Contents::ENDLESS, true))
    }

    /// Whether the program says so.
    pub(super) fn is_endless_user(&self, id: NodeId) -> bool {
        self.is_user_with(id, Contents::ENDLESS)
    }

    fn is_user_with(&self, id: NodeId, may_not_end: Contents) -> bool {
        let (node, step) = (&self.nodes[id], self.nodes[id].step());
        let reads_unending = step.node.inputs.iter().any(|&wire| node.plan.wires[wire as usize].risks.has(may_not_end));
        let is_unending = reads_unending || step.contents.has(may_not_end.with(Contents::LIVE, true));
        !node.done && step.contents.has(Contents::POOLED) && is_unending
    }

    /// The steps like that which are upstream of this one, or of the items and branches that it is in.
    pub(super) fn leaders_of(&self, id: NodeId) -> Vec<Path> {
        // Without this, each step of a chain would go over all those before it.
        let top = &self.frames[self.top_of(id)].plan;
        let inputs = top.wires[..top.inputs as usize].iter().map(|wire| wire.risks);
        let mut all = top.steps.iter().map(|step| step.contents).chain(inputs);
        let may_not_end = Contents::UNCHECKED.with(Contents::ENDLESS, true).with(Contents::LIVE, true);
        if !self.nodes[id].step().contents.has(Contents::POOLED) || !all.any(|it| it.has(may_not_end)) {
            return Vec::new();
        }
        let (mut pending, mut seen, mut leaders) = (vec![id], BTreeSet::new(), BTreeSet::new());
        while let Some(reader) = pending.pop() {
            if !seen.insert(reader) {
                continue;
            }
            let (node, frame) = (&self.nodes[reader], &self.frames[self.nodes[reader].frame]);
            if let Parent::Scope { node, .. } | Parent::Item { node, .. } = frame.parent {
                pending.push(node);
            }
            let is_pooled = |wire: &u32| node.plan.wires[*wire as usize].risks.has(Contents::POOLED);
            for wire in reads(&node.step().node).filter(is_pooled) {
                if let Some(&Producer::Node(producer)) = self.producers.get(frame.streams[wire as usize])
                    && self.nodes.contains_key(producer)
                {
                    leaders.extend(self.is_unending_user(producer).then_some(producer));
                    pending.push(producer);
                }
            }
        }
        leaders.into_iter().map(|leader| self.node_path(leader)).collect()
    }

    pub(super) fn supply_of(&self, id: NodeId) -> Supply {
        let supply = |stream| match self.streams.head(stream) {
            head if head.ended() => Supply::Ended,
            head if head.offset > 0 => Supply::Flowing,
            _ => Supply::Dry,
        };
        self.pooled_inputs(id).into_iter().map(supply).min().unwrap_or(Supply::Ended)
    }

    pub(super) fn supply_while_waiting(&self, id: NodeId) -> Supply {
        match self.supply_of(id) {
            Supply::Flowing if !self.has_unending_supply(id) && fetching_ahead::only_awaits_files(self, id) => {
                Supply::Dry
            }
            supply => supply,
        }
    }

    fn supplied_bytes(&self, id: NodeId) -> u64 {
        self.pooled_inputs_with_risks(id).map(|(input, _)| self.streams.head(input).offset).sum()
    }

    /// Has those inputs come although their reader has no engine.
    pub(super) fn await_pooled_inputs(&mut self, id: NodeId, hand_off: HandOffId) {
        for stream in self.pooled_inputs(id) {
            self.streams.await_whole(stream);
            self.pooled_readers.entry(stream).or_default().insert(hand_off);
        }
    }

    pub(super) fn forget_pooled_inputs(&mut self, id: NodeId, hand_off: HandOffId) {
        fetching_ahead::end_errand(self, hand_off);
        for &reader in self.nodes[id].inputs() {
            let stream = self.streams.stream_of(reader);
            if self.pooled_readers.get_mut(&stream).is_some_and(|all| all.remove(&hand_off) && all.is_empty()) {
                self.pooled_readers.remove(&stream);
            }
        }
    }

    /// The stream may have begun or ended, or be made again.
    pub(super) fn follow_pooled_input(&mut self, stream: StreamId) {
        let Some(readers) = self.pooled_readers.get(&stream) else { return };
        for hand_off in Vec::from_iter(readers.iter().copied()) {
            let (id, is_waiting) = (self.hand_offs[hand_off], self.placement.delegate_of(hand_off).is_none());
            if is_waiting && self.streams.head(stream).ended() {
                self.placement.set_near(hand_off, super::each::nearness::holder_of_inputs(self, id));
            }
            let supply = if is_waiting { self.supply_while_waiting(id) } else { self.supply_of(id) };
            let is_held = is_waiting && supply == Supply::Ended && fetching_ahead::hold_for_others(self, hand_off);
            self.placement.set_supply(hand_off, if is_held { Supply::Dry } else { supply }, self.supplied_bytes(id));
            if is_waiting {
                fetching_ahead::follow_files(self, hand_off);
            }
        }
    }

    /// Other streams may have taken the room in which this one was to wait, so that it now needs its reader.
    pub(super) fn follow_stalled_input(&mut self, stream: StreamId) {
        let Some(readers) = self.pooled_readers.get(&stream).filter(|_| self.streams.is_out_of_room(stream)) else {
            return;
        };
        for hand_off in Vec::from_iter(readers.iter().copied()) {
            let id = self.hand_offs[hand_off];
            if self.placement.delegate_of(hand_off).is_none() && self.supply_while_waiting(id) == Supply::Flowing {
                self.placement.set_supply(hand_off, Supply::Flowing, self.supplied_bytes(id));
                if !self.may_need_slot_upstream(id) {
                    self.placement.admit(hand_off);
                }
            }
        }
    }

    /// Whether the rest of a hand-off's input may have to come from a pool's user. Built-ins here need no slot.
    fn may_need_slot_upstream(&self, id: NodeId) -> bool {
        let (mut pending, mut seen) = (self.pooled_inputs(id), BTreeSet::new());
        while let Some(stream) = pending.pop() {
            if self.streams.head(stream).ended() || !seen.insert(stream) {
                continue;
            }
            let node =
                if let Some(&Producer::Node(it)) = self.producers.get(stream) { self.nodes.get(it) } else { None };
            let Some(node) = node.filter(|it| matches!(it.state, State::Builtin(_))) else { return true };
            pending.extend(node.inputs().iter().map(|&reader| self.streams.stream_of(reader)));
        }
        false
    }
}
