//! Plans: a program's graphs, each specialised for the place that it runs in and annotated for recovery.
//!
//! A connection is *nondeterministic* if it could differ between attempts, because an unrepeatable command is upstream
//! of it by data or by control. Steps joined by nondeterministic connections form a *group*, which is acknowledged as
//! one. A group that reaches outside its graph is *open*: there the whole graph counts as one member of a larger group.

mod caching;
mod contents;
mod cutoffs;
mod dependence;
mod doubt;
mod endless;
mod groups;
mod opening;
mod perishing;
mod realigning;
mod rewrite;
mod risks;
mod setbacks;
mod settling;
mod specialise;

pub(crate) use contents::Contents;
pub use dependence::Dependence;
pub(crate) use rewrite::is_remote_path;
pub(crate) use specialise::plan;

use crate::checkpoints::digest_of;
use offshoot_graph::{Expr, Node, Op, Place, Shape, WireId};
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
    /// How many of the steps start with the frame. The rest are copies and replays.
    pub standing: usize,
    /// Whether its arguments, or the decision to run it, are nondeterministic.
    pub blanket: bool,
    /// Whether a sink's result waits for a commit, in it or at any depth below.
    pub has_gates: bool,
    /// Whether it is the body of a copy or a replay.
    pub is_copier: bool,
    pub groups: Vec<Group>,
    /// One reader of each input.
    pub input_readers: Vec<Terminal>,
    /// The producer of each output.
    pub output_producers: Vec<Terminal>,
    /// Whether it is inside an item that its `each` may stop once nobody needs it.
    pub is_optional: bool,
    /// Whether it is inside an item that may run again for one reader, after another has acted on its output. The ends of its
    /// `repeatable` commands are then kept, to be compared with.
    pub keeps_attempts: bool,
    /// Of its number and all the rest. Only the root makes plans, so one that matches needs no other check.
    pub digest: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Wire {
    pub shape: Arc<Shape>,
    /// Whether anything reads it.
    pub read: bool,
    pub nondeterministic: bool,
    /// Whether it is nondeterministic only by the items of an `each`, so that its last part may be rolled back alone.
    pub itemised: bool,
    /// Whether making it again means running a command again.
    pub costly: bool,
    /// Whether an `each` with commands reads it, so that their work can't be settled before it is.
    pub is_dealt_out: bool,
    /// Whether a `once` or `live` command may act on what comes of it.
    pub feeds_once: bool,
    /// Whether to keep what has been read, because it is costly and its reader may be lost.
    pub retained: bool,
    /// Whether it needn't be retained if it comes fast. Its one reader would start from the beginning anyway, and its producer
    /// can do so too without taking any other step back.
    pub may_be_fleeting: bool,
    /// Whether a retry may have it read again.
    pub is_reread: bool,
    /// Whether it may go round this engine when both of its ends are elsewhere.
    pub direct: bool,
    /// The kinds of step upstream that bear on how it may fail.
    pub risks: Contents,
    /// Whether a step on the engine that runs the plan reads its bytes, and does not only pass them on.
    pub opened: bool,
    /// Whether a step on any engine looks at its files' headers, and may not want their bodies.
    pub sifted: bool,
    /// If it is nondeterministic, and produced in this plan.
    pub copying: Option<Copying>,
}

/// The steps that produce a wire, copy it to the run's state, and replay it from there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Copying {
    pub producer: u32,
    pub copy: u32,
    pub replay: u32,
    pub need: Need,
}

/// Whether a gate waits for a wire to be kept, and how it is then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Need {
    None,
    /// It always fits in its producer's last checkpoint.
    Inline,
    Copy,
}

/// Why a step is in a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Duty {
    /// It is part of the graph. These come first.
    Own,
    /// It passes a sink's result on once that is settled, which is when the output is acknowledged.
    Gate,
    /// See [`cutoffs`].
    Cutoff,
    Copy(WireId),
    Replay(WireId),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    /// An `Op::Value` with no arguments gives its own path, and one with no output only stops its input.
    pub node: Node,
    pub duty: Duty,
    /// Of the step and everything inside it.
    pub contents: Contents,
    /// Whether it holds a sink, or a command whose outputs the root stores.
    pub acknowledges: bool,
    pub nondeterministic: bool,
    /// Whether it could really give something else another time, and isn't only taken to by the graph around it.
    pub varies: bool,
    /// Whether the planner has put it around a command that is stored or looked up. It adds nothing to a provenance.
    pub is_relay: bool,
    /// Whether the values that it starts with could differ between attempts.
    pub nondeterministic_blocks: bool,
    pub group: Option<u32>,
    /// It waits until the group of this step is acknowledged.
    pub after: Option<u32>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Group {
    pub members: Vec<u32>,
    pub connections: Vec<Connection>,
    /// Whether a member holds a sink.
    pub has_sink: bool,
    pub open: bool,
    /// Whether somebody watches one of its sinks grow.
    pub live: bool,
}

/// A nondeterministic wire, with its ends in the plan.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Connection {
    pub wire: WireId,
    /// `None` for one of the plan's inputs.
    pub producer: Option<Terminal>,
    pub readers: Vec<Terminal>,
    /// Whether it is one of the plan's outputs.
    pub leaves: bool,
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
    /// Whether it is a `live` command that may start again unasked.
    pub fn restarts(&self) -> bool {
        matches!(&self.node.op, Op::Command(command) if command.has(offshoot_graph::CommandOption::Restart))
    }

    pub fn is_sink(&self) -> bool {
        matches!(self.node.op, Op::Builtin { .. }) && self.contents.has(Contents::SINK)
    }

    /// Whether its readers can tell two attempts at it apart, by their bytes or their stamps.
    pub fn differs_by_attempt(&self) -> bool {
        self.contents.has(Contents::UNREPEATABLE) || (self.varies && self.contents.has(Contents::COMMAND))
    }

    /// Whether it is the scope in which the planner has wrapped a sink.
    pub fn is_root_sink(&self) -> bool {
        matches!(self.node.op, Op::Scope { place: Place::Root, .. }) && self.contents.has(Contents::SINK)
    }
}

impl Plan {
    pub fn compute_digest(&self, id: PlanId) -> u64 {
        let Self { values, wires, inputs, outputs, steps, groups, input_readers, output_producers, .. } = self;
        let flags = [self.blanket, self.has_gates, self.is_copier, self.is_optional, self.keeps_attempts];
        let traits = (self.standing, flags);
        digest_of(&(id, values, wires, inputs, outputs, steps, traits, groups, input_readers, output_producers))
    }

    /// The steps of its graph, without those that planning has put after them.
    pub fn own_steps(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().take_while(|step| step.duty == Duty::Own)
    }

    pub fn copyings(&self) -> impl Iterator<Item = (WireId, Copying)> {
        (0..).zip(&self.wires).filter_map(|(number, wire)| Some((number, wire.copying?)))
    }

    /// Whether it must hear when what is around it is settled, or never will be.
    pub fn rests_on_premises(&self) -> bool {
        self.blanket || self.has_gates
    }

    /// The plans that its steps run.
    pub fn bodies(&self) -> impl Iterator<Item = PlanId> {
        self.steps.iter().flat_map(|step| bodies(&step.node.op))
    }
}

pub(crate) fn bodies(op: &Op) -> impl Iterator<Item = u32> + use<> {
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
