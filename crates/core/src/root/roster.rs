//! The run's engines: passes wants to the broker, gives engines to parents, and counts attempts.

use crate::message::FromRoot;
use crate::{Action, Engine, Event, Outcome, Peer, Status};
use offshoot_fleet::{Decision, EngineId, Notice, Order, Want};
use std::collections::BTreeSet;

pub(super) struct Member {
    pub peer: Peer,
    pub pid: u32,
    /// `None` for the root, and until it is given to a parent.
    pub parent: Option<EngineId>,
    pub depth: u32,
    children: BTreeSet<EngineId>,
    /// The last that it took.
    subgraph: Option<String>,
}

impl Member {
    pub fn new(peer: Peer, pid: u32) -> Self {
        Self { peer, pid, parent: None, depth: 0, children: BTreeSet::new(), subgraph: None }
    }
}

/// Counted here by name, so that the budget doesn't multiply with depth.
#[derive(Default)]
pub(super) struct Attempts {
    pub restarts: u32,
    losses: u32,
}

impl Engine {
    fn attempt(&mut self, subgraph: &str) -> u32 {
        1 + self.as_root().attempts.get(subgraph).map_or(0, |attempts| attempts.restarts)
    }

    pub(crate) fn on_notice(&mut self, notice: Notice) {
        let now = self.now;
        self.as_root().broker.notice(now, notice);
    }

    pub(super) fn on_hello(&mut self, peer: Peer, pid: u32) {
        let now = self.now;
        if self.as_root().broker.arrived(now, peer.id) {
            self.as_root().members.insert(peer.id, Member::new(peer, pid));
            self.keep_idle(peer);
        } else {
            self.tell(peer, FromRoot::Shutdown { orphaned: None });
            self.forget(peer.id);
        }
    }

    pub(super) fn on_want(&mut self, want: Want) {
        let (id, now, attempt) = (self.new_id(), self.now, self.attempt(&want.subgraph));
        let event = Event::EngineRequested { subgraph: want.subgraph.clone(), parent: want.parent, attempt };
        self.act(Action::Event(event));
        let root = self.as_root();
        root.wants.insert((want.parent, want.id), id);
        root.wanters.insert(id, (want.parent, want.id, want.subgraph.clone()));
        root.broker.want(now, Want { id, ..want });
    }

    pub(super) fn on_unwant(&mut self, parent: EngineId, want: u64) {
        let now = self.now;
        let root = self.as_root();
        if let Some(id) = root.wants.remove(&(parent, want)) {
            root.wanters.remove(&id);
            root.broker.unwant(now, id);
        }
    }

    /// Carries out one of the broker's decisions, if it has any.
    pub(crate) fn follow_broker(&mut self) -> bool {
        let Some(decision) = self.root.as_mut().and_then(|root| root.broker.poll()) else { return false };
        match decision {
            Decision::Order(order) => {
                if let Order::Release { engine, .. } = order {
                    self.dismiss(engine, None);
                }
                self.act(Action::Order(order));
            }
            Decision::Assign { want, engine } => self.assign(want, engine),
            Decision::Evict { engine } => self.revoke(engine, "it was given back for more urgent work".into(), false),
            Decision::Exited { engine, reason } => self.revoke(engine, reason, true),
            Decision::NoEngine { want, message } => {
                if let Some((_, _, subgraph)) = self.as_root().wanters.remove(&want) {
                    self.end_run(Outcome { subgraph: Some(subgraph), ..Outcome::new(Status::NoEngine, message) });
                }
            }
        }
        true
    }

    fn assign(&mut self, id: u64, engine: EngineId) {
        let root = self.as_root();
        let Some((parent, want, _)) = root.wanters.remove(&id) else { return self.release_engine(engine) };
        root.wants.remove(&(parent, want));
        let owner = root.members.get_mut(&parent).expect("a want goes with its parent");
        let (to, depth) = (owner.peer, owner.depth + 1);
        owner.children.insert(engine);
        let member = root.members.get_mut(&engine).expect("it has arrived");
        (member.parent, member.depth) = (Some(parent), depth);
        let engine = member.peer;
        self.stop_keeping_idle(engine.id);
        self.tell(to, FromRoot::Assigned { want, engine });
    }

    pub(super) fn on_started_on(&mut self, engine: EngineId, subgraph: String) {
        let attempt = self.attempt(&subgraph);
        let Some(member) = self.as_root().members.get_mut(&engine) else { return };
        member.subgraph = Some(subgraph.clone());
        let (parent, depth, pid) = (member.parent.expect("it has a parent"), member.depth, member.pid);
        self.act(Action::Event(Event::EngineStarted { engine, parent, depth, pid, subgraph, attempt }));
    }

    pub(crate) fn shed_if_short(&mut self) {
        let root = self.as_root();
        if root.broker.is_blocked() {
            let parents = root.members.values().filter(|member| !member.children.is_empty());
            parents
                .map(|member| member.peer)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|to| self.tell(to, FromRoot::Shed));
        }
    }

    /// The engine, and then all below it.
    fn subtree(&mut self, engine: EngineId) -> Vec<EngineId> {
        let members = &self.as_root().members;
        let (mut engines, mut at) = (Vec::from_iter(members.contains_key(&engine).then_some(engine)), 0);
        while let Some(next) = engines.get(at) {
            engines.extend(&members[next].children);
            at += 1;
        }
        engines
    }

    pub(super) fn release_engine(&mut self, engine: EngineId) {
        let now = self.now;
        for engine in self.subtree(engine).into_iter().rev() {
            self.dismiss(engine, None);
            self.as_root().broker.finished(now, engine);
        }
    }

    /// Gives an engine up on the word of anyone but its parent, and tells its parent.
    pub(super) fn revoke(&mut self, engine: EngineId, reason: String, charged: bool) {
        let members = &self.as_root().members;
        let parent = members.get(&engine).and_then(|member| member.parent).map(|parent| members[&parent].peer);
        self.give_up(engine, &reason);
        parent.into_iter().for_each(|to| self.tell(to, FromRoot::Revoked { engine, reason: reason.clone(), charged }));
    }

    fn give_up(&mut self, engine: EngineId, reason: &str) {
        let (engines, now) = (self.subtree(engine), self.now);
        for &lost in &engines {
            let root = self.as_root();
            if let Some(subgraph) = root.members[&lost].subgraph.clone().filter(|_| lost != engine) {
                root.attempts.entry(subgraph).or_default().restarts += 1;
            }
            self.dismiss(
                lost,
                Some(if lost == engine { reason.into() } else { format!("engine {engine} above it was lost") }),
            );
        }
        if !engines.is_empty() {
            self.as_root().broker.lost(now, &engines);
        }
    }

    pub(super) fn on_lost(&mut self, engine: EngineId, reason: &str, subgraphs: Vec<String>, charged: bool) {
        self.give_up(engine, reason);
        for subgraph in subgraphs {
            let most = self.settings.attempts;
            let attempts = self.as_root().attempts.entry(subgraph.clone()).or_default();
            attempts.restarts += 1;
            attempts.losses += u32::from(charged);
            if attempts.losses >= most {
                let message =
                    format!("it lost {most} engines, which is all that --attempts allows; the last: {reason}");
                return self.end_run(Outcome::of(&subgraph, Status::Failed, &message));
            }
        }
    }

    /// Drops what the root runs for one engine, and sends it away. With a reason, it is lost.
    fn dismiss(&mut self, engine: EngineId, lost: Option<String>) {
        self.drop_hosted_for(engine);
        self.send_away(engine, lost);
    }

    /// Takes an engine off the roster and tells it to stop.
    fn send_away(&mut self, engine: EngineId, lost: Option<String>) {
        let root = self.as_root();
        let Some(member) = root.members.remove(&engine) else { return };
        member.parent.and_then(|parent| root.members.get_mut(&parent)).map(|parent| parent.children.remove(&engine));
        let wants: Vec<u64> = root.wants.range((engine, 0)..=(engine, u64::MAX)).map(|(&(_, want), _)| want).collect();
        wants.into_iter().for_each(|want| self.on_unwant(engine, want));
        self.stop_keeping_idle(engine);
        self.unfreeze(|owner, _| owner == engine);
        if member.subgraph.is_some() || (lost.is_some() && member.parent.is_some()) {
            self.act(Action::Event(match lost.clone() {
                Some(reason) => Event::EngineLost { engine, reason },
                None => Event::EngineFinished { engine },
            }));
        }
        if self.parting.awaits(engine) {
            return self.tell(member.peer, FromRoot::Part);
        }
        self.tell(member.peer, FromRoot::Shutdown { orphaned: lost });
        self.forget(engine);
    }

    /// What the root runs for them stays, since the call that ends the run may still be using it.
    pub(super) fn dismiss_all(&mut self) {
        let (me, now) = (self.me.id, self.now);
        let others: Vec<EngineId> = self.as_root().members.keys().copied().filter(|&engine| engine != me).collect();
        others.into_iter().rev().for_each(|engine| self.send_away(engine, None));
        self.as_root().broker.release_all(now);
        while let Some(decision) = self.as_root().broker.poll() {
            if let Decision::Order(order @ Order::Release { .. }) = decision {
                self.act(Action::Order(order));
            }
        }
    }
}
