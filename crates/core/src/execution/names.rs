//! The names and paths of what is running. They are worked out when needed, so that starting an item is cheap.

use super::{FrameId, NodeId, Parent};
use crate::checkpoints::{self, Path};
use crate::execution::Execution;
use crate::execution::Producer;
use crate::plan::Contents;
use crate::streams::StreamId;
use crate::wire::Place;
use offshoot_graph::{Op, Value, eval};

/// How many connections upstream a command is looked for.
const SUSPECTS_MAX: usize = 64;
const LABEL_CHARACTERS_MAX: usize = 200;
/// For what is worked out on the way to a label.
const LABEL_VALUE_BYTES_MAX: usize = 1 << 20;

fn add_label(name: &mut String, label: &str) {
    if !name.is_empty() && !label.is_empty() {
        name.push('/');
    }
    name.push_str(label);
}

/// What the names of the steps inside a node begin with.
fn name_within(execution: &Execution, id: NodeId) -> String {
    let mut name = execution.frame_name(execution.nodes[id].frame);
    add_label(&mut name, &execution.nodes[id].step().node.label);
    name
}

/// A copy that the usual few steps and items can be added to.
fn with_room(path: &[u64]) -> Path {
    let mut copy = Vec::with_capacity(path.len() + 8);
    copy.extend_from_slice(path);
    copy
}

impl Execution {
    /// The frame and those around it on this engine, innermost first.
    pub(super) fn ancestry(&self, id: FrameId) -> impl Iterator<Item = FrameId> {
        std::iter::successors(Some(id), |&frame| match self.frames[frame].parent {
            Parent::Scope { node, .. } | Parent::Item { node, .. } => Some(self.nodes[node].frame),
            Parent::Run(_) | Parent::Guest(_) => None,
        })
    }

    pub(super) fn frame_name(&self, id: FrameId) -> String {
        match &self.frames[id].parent {
            Parent::Run(_) => String::new(),
            Parent::Guest(guest) => guest.place.name.clone(),
            Parent::Scope { node, .. } => name_within(self, *node),
            Parent::Item { node, number, .. } => {
                format!("{}[{}]", self.node_name(*node), self.item_label(id, *node).unwrap_or(number.to_string()))
            }
        }
    }

    /// `None` if the item has none, or it is empty or can't be worked out.
    fn item_label(&self, item: FrameId, each: NodeId) -> Option<String> {
        self.label_for(each, self.frames[item].variables.get(..=self.nodes[each].step().node.args.len())?)
    }

    /// The same, from the arguments of an item's body.
    pub(super) fn label_for(&self, each: NodeId, arguments: &[Value]) -> Option<String> {
        let Op::Each { item_label: Some(label), .. } = &self.nodes[each].step().node.op else { return None };
        let text = self.secrets.masked(eval(label, arguments, LABEL_VALUE_BYTES_MAX).ok()?.to_text());
        // Brackets tell where an item's part of a name ends, and a name is one line.
        let plain = text.chars().take(LABEL_CHARACTERS_MAX).map(|character| match character {
            '[' => '(',
            ']' => ')',
            _ if character.is_control() => ' ',
            _ => character,
        });
        (!text.is_empty()).then(|| plain.collect())
    }

    pub(super) fn node_name(&self, id: NodeId) -> String {
        match (name_within(self, id), &self.nodes[id].step().node.op) {
            // A chain in `main` has no `let` around it, and goes by its first.
            (name, Op::Scope { body, place: offshoot_graph::Place::Pool { .. } }) if name.is_empty() => self.plans
                [body]
                .steps
                .iter()
                .map(|step| step.node.label.clone())
                .find(|it| !it.is_empty())
                .unwrap_or(name),
            (name, _) => name,
        }
    }

    pub(super) fn frame_path(&self, id: FrameId) -> Path {
        let (mut path, more) = match &self.frames[id].parent {
            Parent::Run(path) => (with_room(path), [None, None]),
            Parent::Guest(guest) => (with_room(&guest.place.path), [None, None]),
            Parent::Scope { node, branch } => (self.body_path(*node), [*branch, None]),
            Parent::Item { node, number, key, .. } => (self.body_path(*node), [Some(*number), *key]),
        };
        path.extend(more.into_iter().flatten());
        path
    }

    pub(super) fn node_path(&self, id: NodeId) -> Path {
        let mut path = self.frame_path(self.nodes[id].frame);
        path.push(self.nodes[id].index as u64);
        path
    }

    /// The path under which the checkpoints of what is inside a running node are kept.
    pub(super) fn body_path(&self, id: NodeId) -> Path {
        let (node, mut path) = (&self.nodes[id], self.node_path(id));
        if node.step().nondeterministic_blocks {
            let ends = node.readers[..node.blocks_ended].iter().map(|&reader| self.streams.pos(reader));
            let digests = ends.map(|end| end.stamp.mark(end.digest));
            path.push(checkpoints::key(digests.fold(0, |all, digest| all.rotate_left(23).wrapping_mul(31) ^ digest)));
        }
        path
    }

    /// The numbers of the items that a node is in, outermost first.
    pub(super) fn item_numbers(&self, id: NodeId) -> Vec<u64> {
        let mut numbers = Vec::new();
        for frame in self.ancestry(self.nodes[id].frame) {
            match &self.frames[frame].parent {
                Parent::Item { number, .. } => numbers.push(*number),
                Parent::Guest(guest) => numbers.extend(guest.place.items.iter().rev()),
                Parent::Run(_) | Parent::Scope { .. } => {}
            }
        }
        numbers.reverse();
        numbers
    }

    pub(super) fn body_place(&self, id: NodeId) -> Place {
        Place {
            path: self.body_path(id),
            name: name_within(self, id),
            items: self.item_numbers(id),
            item_values: self.frames[self.nodes[id].frame].item_values,
            ordinals: super::each::namesakes::ordinals(self, id),
            waits_for: self.dependencies_to_send(id),
            waited: super::delays::waited(self, id),
            needs: super::outgrowing::needs_of(self, id),
            larger_memories: super::outgrowing::sizes_left(self, id),
            stamp: self.body_stamp(id),
            provenance: self.body_provenance(id),
            is_revocable: self.revoker_of(self.nodes[id].frame).is_some(),
        }
    }

    /// A connection is named after its producer.
    pub(super) fn stream_name(&self, id: StreamId) -> String {
        match self.producers[id] {
            Producer::Node(node) => self.node_name(node),
            Producer::Item(node, number) => format!("{}[{number}]", self.node_name(node)),
            Producer::Port(frame, port) => format!("{} (input {port})", self.frame_name(frame)),
        }
    }

    /// The name of the nearest command upstream of a deterministic stream, which is what can make a replay differ.
    pub(super) fn suspect(&self, id: StreamId) -> Option<String> {
        let (mut streams, mut at) = (vec![id], 0);
        while let Some(&stream) = streams.get(at).filter(|_| at < SUSPECTS_MAX) {
            at += 1;
            let node = match self.producers[stream] {
                Producer::Node(node) => node,
                Producer::Item(each, _) => {
                    streams.push(self.streams.stream_of(self.nodes[each].inputs()[0]));
                    continue;
                }
                Producer::Port(frame, port) => match &self.frames[frame].parent {
                    Parent::Guest(guest) if guest.suspects[port as usize].is_some() => {
                        return guest.suspects[port as usize].clone();
                    }
                    _ => continue,
                },
            };
            if self.nodes[node].step().contents.has(Contents::COMMAND) {
                return Some(self.node_name(node));
            }
            for &reader in &self.nodes[node].readers {
                if !streams.contains(&self.streams.stream_of(reader)) {
                    streams.push(self.streams.stream_of(reader));
                }
            }
        }
        None
    }
}
