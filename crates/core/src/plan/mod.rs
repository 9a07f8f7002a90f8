//! Plans: a program's graphs, each specialised for the place that it runs in and annotated for recovery.
//!
//! A connection is *nondeterministic* if it could differ between attempts, because an unrepeatable command is upstream
//! of it by data or by control. Steps joined by nondeterministic connections form a *group*, which is acknowledged as
//! one. A group that reaches outside its graph is *open*: there the whole graph counts as one member of a larger group.

mod contents;
mod groups;
mod rewrite;
mod specialise;

pub(crate) use contents::Contents;
pub(crate) use rewrite::is_remote_path;
pub(crate) use specialise::plan;

use crate::checkpoints::digest_of;
use offshoot_graph::{Expr, Node, Op, Shape, WireId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) type PlanId = u32;

/// Like an [`offshoot_graph::Graph`], but the graphs that its steps name are plans. Each output has a producer of
/// its own and no reader inside, and each input has a reader.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub values: Vec<Expr>,
    pub wires: Vec<Wire>,
    pub inputs: u32,
    pub outputs: Vec<WireId>,
    pub steps: Vec<Step>,
    pub groups: Vec<Group>,
    /// One reader of each input.
    pub input_readers: Vec<Terminal>,
    /// The producer of each output.
    pub output_producers: Vec<Terminal>,
    /// Of its number and all the rest. Only the root makes plans, so one that matches needs no other check.
    pub digest: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Wire {
    pub shape: Arc<Shape>,
    /// Which digests its files have.
    pub file_form: offshoot_graph::FileForm,
    /// Whether anything reads it.
    pub read: bool,
    pub nondeterministic: bool,
    /// Whether it is nondeterministic only by the items of an `each`, so that its last part may be rolled back alone.
    pub itemised: bool,
    /// Whether making it again means running a command again.
    pub costly: bool,
    /// Whether to keep what has been read, because it is costly and its reader may be lost.
    pub retained: bool,
    /// Whether it may go round this engine when both of its ends are elsewhere.
    pub direct: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    /// An `Op::Value` with no arguments gives its own path, and one with no output only stops its input.
    pub node: Node,
    /// Of the step and everything inside it.
    pub contents: Contents,
    /// Whether it holds a sink, or a command whose outputs the root stores.
    pub acknowledges: bool,
    pub nondeterministic: bool,
    /// Whether the values that it starts with could differ between attempts.
    pub nondeterministic_blocks: bool,
    pub group: Option<u32>,
    /// It waits until the group of this step is acknowledged.
    pub after: Option<u32>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Group {
    pub members: Vec<u32>,
    /// Pairs that must be at the same position for a set of checkpoints to be consistent.
    pub edges: Vec<[Terminal; 2]>,
    pub open: bool,
    /// Whether somebody watches one of its sinks grow.
    pub live: bool,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Terminal {
    pub step: u32,
    pub output: bool,
    /// Among the step's outputs, or among its blocks followed by its inputs.
    pub port: u32,
}

impl Step {
    pub fn is_sink(&self) -> bool {
        matches!(self.node.op, Op::Builtin { .. }) && self.contents.has(Contents::SINK)
    }
}

impl Plan {
    pub fn compute_digest(&self, id: PlanId) -> u64 {
        let Self { values, wires, inputs, outputs, steps, groups, input_readers, output_producers, digest: _ } = self;
        digest_of(&(id, values, wires, inputs, outputs, steps, groups, input_readers, output_producers))
    }

    /// The plans that its steps run.
    pub fn bodies(&self) -> impl Iterator<Item = PlanId> {
        self.steps.iter().flat_map(|step| bodies(&step.node.op))
    }
}

fn bodies(op: &Op) -> impl Iterator<Item = u32> + use<> {
    match *op {
        Op::Scope { body, .. } | Op::Each { body, .. } => [Some(body), None],
        Op::If { then, otherwise, .. } => [Some(then), Some(otherwise)],
        Op::Value | Op::Builtin { .. } | Op::Command(_) => [None, None],
    }
    .into_iter()
    .flatten()
}

/// The wires that a node reads: its blocks, and then its inputs.
pub(crate) fn reads(node: &Node) -> impl Iterator<Item = WireId> {
    node.blocks.iter().chain(&node.inputs).copied()
}
