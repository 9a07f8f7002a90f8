//! Moves a running scope to a fresh engine. The old place works on until the new engine is there, and then the move
//! is a restart from the latest marks like any other.

use super::Purpose;
use crate::message::{Body, Lease, ToRoot};
use crate::plan::Contents;
use crate::run::{Home, NodeId, Site, State};
use crate::{Engine, EngineId, MoveReason, Peer};
use offshoot_graph::{Needs, Op, Place};

/// A move whose engine has arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Move {
    engine: Peer,
    /// The request that the root answers once no `once` command in the scope is running.
    freeze: Option<u64>,
}

impl Engine {
    /// Starts moving the scopes here whose name is, or ends in, `name`. Says whether there are any.
    pub(super) fn move_named(&mut self, name: &str) -> bool {
        let suffix = format!("/{name}");
        let movable = self.nodes.iter().filter(|&(id, node)| {
            let step = &node.step().node;
            let placeable = matches!(&step.op, Op::Scope { place, .. } if *place != Place::Root);
            let running = matches!(node.state, State::Scope(_)) && !node.done;
            placeable && running && !step.label.is_empty() && format!("/{}", self.node_name(id)).ends_with(&suffix)
        });
        let movable: Vec<NodeId> = movable.map(|(id, _)| id).collect();
        for &id in &movable {
            self.scope(id).move_reason = MoveReason::HandOff;
            self.ask_to_move(id);
        }
        !movable.is_empty()
    }

    /// Asks this engine's parent to move everything off it.
    pub(crate) fn leave(&mut self) {
        if self.root.is_none() {
            self.family.leaving = true;
            self.send(self.family.parent, Body::Lease(Lease::Leaving));
        }
    }

    pub(crate) fn report_short_of_disk(&mut self) {
        if self.root.is_none() {
            self.send(self.family.parent, Body::Lease(Lease::ShortOfDisk));
        }
    }

    /// Work that fills every disk it gets would move for ever, and restart its commands each time. So it moves once,
    /// and then makes do with the spool that it has.
    pub(super) fn on_short_of_disk(&mut self, engine: EngineId) {
        let may_move = match self.family.children.get(&engine).map(|child| child.purpose) {
            Some(Purpose::Scope(id)) => !std::mem::replace(&mut self.scope(id).ran_short, true),
            Some(Purpose::Pool(pool)) => self.count_short_member(pool),
            Some(Purpose::Idle) | None => false,
        };
        if may_move {
            self.vacate(engine);
        }
    }

    pub(super) fn vacate(&mut self, engine: EngineId) {
        match self.family.children.get(&engine).map(|child| child.purpose) {
            Some(Purpose::Scope(id)) if self.scope(id).moving.is_none_or(|moving| moving.engine.id != engine) => {
                self.ask_to_move(id);
            }
            Some(Purpose::Pool(pool)) => self.vacate_member(pool, engine),
            Some(Purpose::Idle | Purpose::Scope(_)) => self.lose_child(engine, "it was drained".into(), false),
            None => {}
        }
    }

    fn ask_to_move(&mut self, id: NodeId) {
        let scope = self.scope(id);
        match (&scope.home, scope.site) {
            (_, Site::Nowhere) => {}
            _ if scope.want.is_some() || scope.moving.is_some() => {}
            (&Home::Pool(pool), Site::On { host, .. }) => self.vacate_member(pool, host.id),
            (home, _) => {
                let needs = if let Home::Engine(needs) = home { needs.clone() } else { Needs::default() };
                self.scope(id).want = Some(self.want(id, Purpose::Scope(id), needs, true));
            }
        }
    }

    pub(super) fn begin_move(&mut self, id: NodeId, engine: Peer) {
        let freeze = self.nodes[id].step().contents.has(Contents::ONCE).then(|| self.new_id());
        self.scope(id).moving = Some(Move { engine, freeze });
        match freeze {
            None => self.complete_move(id),
            Some(freeze) => {
                self.family.freezes.insert(freeze, id);
                self.tell_root(ToRoot::Freeze { id: freeze, path: self.node_path(id) });
            }
        }
    }

    pub(super) fn complete_move(&mut self, id: NodeId) {
        let moving = self.scope(id).moving.take().expect("it is moving");
        if self.nodes[id].done {
            return self.abandon_move(moving);
        }
        self.flush_marks();
        self.report_move(id);
        let scope = self.scope(id);
        if let Home::Here = scope.home {
            scope.home = Home::Engine(Needs::default());
        }
        self.unplace(id);
        self.thaw(moving);
        self.start_job(id, moving.engine);
    }

    /// Comes before the scope leaves its place.
    pub(super) fn report_move(&mut self, id: NodeId) {
        let (me, scope) = (self.me.id, self.scope(id));
        let from = if let Site::On { host, .. } = scope.site { host.id } else { me };
        let reason = std::mem::replace(&mut scope.move_reason, MoveReason::Drain);
        self.tell_root(ToRoot::Moved { subgraph: self.node_name(id), from, reason });
    }

    /// The engine that a scope was moving to is lost.
    pub(super) fn restart_move(&mut self, id: NodeId) {
        self.scope(id).moving.take().into_iter().for_each(|moving| self.thaw(moving));
        self.ask_to_move(id);
    }

    pub(super) fn abandon_move(&mut self, moving: Move) {
        self.thaw(moving);
        self.release_child(moving.engine.id);
    }

    fn thaw(&mut self, moving: Move) {
        if let Some(id) = moving.freeze {
            self.family.freezes.remove(&id);
            self.tell_root(ToRoot::Unfreeze { id });
        }
    }
}
