//! A hand-off whose commands are all cached runs where it stands, and lends its place to each command that misses.

use super::{Execution, NodeId, Parent, State};
use crate::placement::Home;
use crate::plan::Contents;
use offshoot_graph::{Needs, Op, Place};
use offshoot_treatment::Fault;

impl Execution {
    /// The node and the scopes around it on this engine, innermost first.
    pub(super) fn enclosing(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        let outer = self.ancestry(self.nodes[id].frame).filter_map(|frame| match self.frames[frame].parent {
            Parent::Scope { node, .. } | Parent::Item { node, .. } => Some(node),
            Parent::Run(_) | Parent::Guest(_) => None,
        });
        std::iter::once(id).chain(outer)
    }

    /// The deferred hand-off that the node is, or is in.
    pub(super) fn deferring(&self, id: NodeId) -> Option<NodeId> {
        self.enclosing(id).find(|&node| self.nodes[node].step().contents.has(Contents::DEFERS))
    }

    /// Where a command that has missed runs. The items of an `each` inside `on engine()` share that one engine.
    pub(super) fn deferred_home(&mut self, id: NodeId) -> Result<Option<Home>, Fault> {
        let Some(outer) = self.deferring(id) else { return Ok(None) };
        let between = self.enclosing(id).take_while(|&node| node != outer);
        let widths =
            between.filter(|&node| matches!(self.nodes[node].state, State::Each(_))).map(|it| self.width_of(it));
        let width = widths.reduce(u64::saturating_mul);
        Ok(match (self.home_of(outer, &self.evaluator(outer))?, width) {
            (Some(Home::Engine(needs)), Some(width)) => Some(Home::Pool(self.pool_for(id, needs, 1, width as usize))),
            (home, _) => home,
        })
    }

    /// What the nearest hand-off asks for, if the node holds a command, whose result may depend on that. With one engine,
    /// that counts only if it names an image.
    pub(super) fn needs_around(&self, id: NodeId) -> Option<Needs> {
        if !self.nodes[id].step().contents.has(Contents::COMMAND) {
            return None;
        }
        for node in self.enclosing(id) {
            if let Op::Scope { place: Place::Engine(needs) | Place::Pool { needs, .. }, .. } =
                &self.nodes[node].step().node.op
            {
                let needs = Some(needs).filter(|needs| !self.single || needs.image.is_some())?;
                let needs = self.evaluator(node).needs(needs).expect("they were evaluated when it began");
                return Some(needs.to_ask_for(false)).filter(|needs| !self.single || needs.image.is_some());
            }
        }
        match &self.frames[self.frames[self.nodes[id].frame].top].parent {
            Parent::Guest(guest) => guest.place.needs.clone(),
            _ => None,
        }
    }
}
