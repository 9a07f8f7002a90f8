//! What an item takes of an outer stream of files, if only filters read that.

use crate::execution::scope::Site;
use crate::execution::values::own_bytes;
use crate::execution::{Execution, FrameId, Plans, State};
use crate::plan::{Plan, Step, bodies};
use crate::sieve::Sieve;
use crate::streams::{ReaderId, StreamId};
use offshoot_graph::{Op, Place, Value, WireId};
use std::sync::Arc;

/// A graph may call itself.
const SCOPES_FOLLOWED_MAX: u32 = 8;

/// A filter, as one item has it.
pub(super) struct Sift {
    plan: Arc<Plan>,
    step: usize,
    args: Vec<Value>,
}

impl Sift {
    pub fn sieve(&self, value_bytes_max: usize) -> Sieve {
        let Op::Builtin { lambdas, .. } = &self.plan.steps[self.step].node.op else { unreachable!("it is a filter") };
        Sieve::new(&lambdas[0], &self.args, value_bytes_max)
    }

    pub fn bytes(&self) -> u64 {
        (size_of::<Self>() + size_of_val(&self.args[..])) as u64 + own_bytes(&self.args)
    }
}

/// Whether its condition follows from its frame alone, and so can be had after its end too.
fn is_plain_filter(step: &Step) -> bool {
    matches!(&step.node.op, Op::Builtin { name, .. } if &**name == "filter") && step.node.blocks.is_empty()
}

/// Whether only such filters read an input of a plan, and on the plan's own engine.
pub(super) fn is_only_sifted(plans: &Plans, plan: &Plan, input: WireId) -> bool {
    is_only_sifted_within(plans, plan, input, SCOPES_FOLLOWED_MAX)
}

fn is_only_sifted_within(plans: &Plans, plan: &Plan, input: WireId, depth: u32) -> bool {
    let sifts = |step: &Step, port| match step.node.op {
        Op::Scope { place: Place::Here, .. } | Op::If { .. } => {
            depth > 0 && bodies(&step.node.op).all(|body| is_only_sifted_within(plans, &plans[&body], port, depth - 1))
        }
        _ => is_plain_filter(step),
    };
    let only_sifts = |step: &Step| (0..).zip(&step.node.inputs).all(|(port, &wire)| wire != input || sifts(step, port));
    plan.steps[..plan.standing].iter().all(only_sifts)
}

/// The frames and readers of one item that have to do with one stream.
#[derive(Default)]
pub(super) struct Reach {
    pub frames: Vec<FrameId>,
    pub readers: Vec<ReaderId>,
}

impl Reach {
    pub fn add(&mut self, execution: &Execution, frame: FrameId, stream: StreamId) {
        self.frames.push(frame);
        for node in execution.frames[frame].nodes.iter().map(|&id| &execution.nodes[id]) {
            let before = self.readers.len();
            self.readers.extend(node.inputs().iter().filter(|&&it| execution.streams.stream_of(it) == stream));
            if let State::Scope(scope) = &node.state
                && let Site::Here(inner) = scope.site
                && self.readers.len() > before
            {
                self.add(execution, inner, stream);
            }
        }
    }

    pub fn of(execution: &Execution, frame: FrameId, stream: StreamId) -> Self {
        let mut reach = Self::default();
        reach.add(execution, frame, stream);
        reach
    }

    /// Has them all read `to` in the place of `from`, each from where it is.
    pub fn redirect(&self, execution: &mut Execution, from: StreamId, to: StreamId) {
        for &frame in &self.frames {
            execution.frames[frame].streams.iter_mut().filter(|it| **it == from).for_each(|it| *it = to);
        }
        execution.streams.move_readers(&self.readers, from, to);
    }

    /// Its filters so far. `None` if some have run out of sight: on another engine, or in an earlier attempt.
    pub fn sifts(&self, execution: &Execution, stream: StreamId) -> Option<Vec<Sift>> {
        let mut sifts = Vec::new();
        for frame in self.frames.iter().map(|&it| &execution.frames[it]) {
            for &id in &frame.nodes {
                let node = &execution.nodes[id];
                match &node.state {
                    _ if node.inputs().iter().all(|&it| execution.streams.stream_of(it) != stream) => {}
                    _ if frame.failed.is_some() => return None,
                    _ if !node.is_scope() => {
                        let args = execution.evaluator(id).all(&node.step().node.args).ok()?;
                        sifts.push(Sift { plan: node.plan.clone(), step: node.index, args });
                    }
                    State::Scope(scope) if matches!(scope.site, Site::Here(_)) => {}
                    State::Waiting => {}
                    _ => return None,
                }
            }
        }
        Some(sifts)
    }
}
