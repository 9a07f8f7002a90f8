//! Root only: lets the state folder drop the old part of `stdin()`, and of what `live` commands have given.

use super::{Execution, NodeId, Parent, State};
use crate::Trim;
use crate::checkpoints::{Checkpoint, Frontier, Pos, Update};
use crate::plan::{Contents, PlanId, bodies};
use bytes::Bytes;
use offshoot_graph::Op;
use std::collections::BTreeMap;

/// The share of the spool that such sources keep although it isn't needed. Other engines don't know their steps' floors,
/// and may go back a little further.
const SPARE_SHARE: u64 = 4;

impl Execution {
    /// A built-in is about to start.
    pub(super) fn note_if_stored_source(&mut self, id: NodeId) {
        if self.nodes[id].step().contents.has(Contents::ENDLESS) {
            self.stored_sources.insert(id);
        }
    }

    /// Whether such a source is upstream, and keeps all that follows the node's last checkpoint.
    pub(super) fn holds_source_back(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        node.step().node.inputs.iter().any(|&wire| node.plan.wires[wire as usize].risks.has(Contents::ENDLESS))
    }

    /// An `each` is about to checkpoint at `read`. Now and then that is committed, even if its items have given nothing.
    pub(super) fn commit_for_source(&mut self, id: NodeId, read: Pos) {
        let (node, every) = (&self.nodes[id], self.limits.checkpoint_every_bytes);
        let before = node.checkpoints.last().map_or(0, |last| last.ins[node.blocks_ended].offset);
        if read.offset / every > before / every && self.holds_source_back(id) {
            self.commit_soon(id);
        }
    }

    /// The same for a cut of a scope, which such an `each` may be in.
    pub(super) fn commit_cut_for_source(&mut self, id: NodeId, cut: &Checkpoint) {
        let (node, every) = (&self.nodes[id], self.limits.checkpoint_every_bytes);
        let read = |cut: &Checkpoint| {
            let ins = cut.inner.iter().filter(|(_, inner)| !inner.done).flat_map(|(_, inner)| &inner.ins);
            ins.map(|pos| pos.offset).max().unwrap_or(0) / every
        };
        let is_endless =
            node.step().contents.has(Contents::ENDLESS.with(Contents::LIVE, true)) || self.holds_source_back(id);
        if is_endless && read(cut) > node.checkpoints.last().map_or(0, |last| read(last)) {
            self.commit_soon(id);
        }
    }

    /// What may be dropped, once the updates are durable.
    pub fn trim_sources(&mut self) -> (Vec<Update>, Vec<Trim>) {
        let is_running = |id: &NodeId| self.nodes.get(*id).is_some_and(|node| matches!(node.state, State::Builtin(_)));
        self.stored_sources.retain(is_running);
        let Some(main) = self.frames.get(self.main).filter(|_| !self.stored_sources.is_empty()) else {
            return Default::default();
        };
        let Parent::Run(start) = &main.parent else { unreachable!("it is the outermost frame") };
        let spare = self.limits.spool_bytes / SPARE_SHARE / self.stored_sources.len() as u64;
        let (mut frontier, mut trims) = (Frontier::new(&self.plans, &self.checkpoints), Vec::new());
        // Every call of `stdin()` reads the same data, which has no key.
        let mut readers: BTreeMap<Option<Bytes>, Vec<NodeId>> = BTreeMap::new();
        for &id in &self.stored_sources {
            let key = self.frames[self.nodes[id].frame].variables.first().map(|key| key.as_bytes().clone());
            readers.entry(key).or_default().push(id);
        }
        for (key, ids) in readers {
            let trimmed =
                |&id: &NodeId| self.checkpoints.committed(&self.node_path(id)).map_or(0, |it| it.outs[0].offset);
            let trimmed = ids.iter().map(trimmed).min().unwrap_or(0);
            let is_due =
                ids.iter().all(|&id| self.streams.head(self.nodes[id].outs[0]).offset > trimmed + spare + spare / 4);
            if !is_due
                || (key.is_none() && self.stdin_calls(self.frames[self.main].plan_id, &mut Vec::new()) > ids.len())
            {
                continue;
            }
            let floors = ids.iter().map(|&id| frontier.of_source(&main.plan, start, &self.node_path(id), spare));
            let floors: Option<Vec<_>> = floors.collect();
            let floor = floors.into_iter().flatten().min_by_key(|floor| floor.outs[0].offset);
            if let Some(floor) = floor.filter(|floor| !floor.done && floor.outs[0].offset > trimmed) {
                trims.push(Trim { key, state: floor.state.clone() });
            }
        }
        let updates = if trims.is_empty() { Vec::new() } else { frontier.updates };
        updates.iter().for_each(|update| self.checkpoints.apply(update.clone()));
        (updates, trims)
    }

    /// The most calls of `stdin()` that a plan may make. `callers` are the plans that it runs in.
    fn stdin_calls(&self, plan: PlanId, callers: &mut Vec<PlanId>) -> usize {
        if callers.contains(&plan) {
            return usize::MAX;
        }
        callers.push(plan);
        let steps = self.plans[&plan].own_steps().filter(|step| step.contents.has(Contents::ENDLESS));
        let calls = steps.fold(0, |sum: usize, step| {
            if sum == usize::MAX {
                return sum;
            }
            let inside = bodies(&step.node.op).map(|body| self.stdin_calls(body, callers)).max().unwrap_or(0);
            sum.saturating_add(match &step.node.op {
                Op::Builtin { name, .. } => usize::from(name == "stdin"),
                Op::Each { .. } => inside.saturating_mul(usize::MAX),
                _ => inside,
            })
        });
        callers.pop();
        calls
    }
}
