//! Root only: lets the state folder drop the old part of `stdin()`, and of what `live` commands have given.

use super::{Execution, NodeId, Parent, State};
use crate::Trim;
use crate::checkpoints::{Frontier, Pos, Update};
use crate::plan::Contents;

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
        for &id in &self.stored_sources {
            let (node, path) = (&self.nodes[id], self.node_path(id));
            let trimmed = self.checkpoints.committed(&path).map_or(0, |floor| floor.outs[0].offset);
            if self.streams.head(node.outs[0]).offset > trimmed + spare + spare / 4
                && let Some(floor) = frontier.of_source(&main.plan, start, &path, spare)
                && !floor.done
                && floor.outs[0].offset > trimmed
            {
                let key = self.frames[node.frame].variables.first().map(|key| key.as_bytes().clone());
                trims.push(Trim { key, state: floor.state.clone() });
            }
        }
        let updates = if trims.is_empty() { Vec::new() } else { frontier.updates };
        updates.iter().for_each(|update| self.checkpoints.apply(update.clone()));
        (updates, trims)
    }
}
