//! The owner's side of a hand-off: getting a host, shipping the scope, hearing from it, and replacing it.

use super::Purpose;
use crate::agenda::Errand;
use crate::flow::{PipeId, Port};
use crate::marks::Mark;
use crate::message::{Body, Lease, Source, Start, ToHost, ToOwner, ToRoot};
use crate::plan::{Contents, Plan, PlanId};
use crate::run::{Home, NodeId, Scope, Site, State};
use crate::{Engine, EngineId, Peer};
use offshoot_fleet::Want;
use offshoot_graph::Needs;
use std::sync::Arc;

impl Engine {
    /// Looks for an engine for a scope that runs nowhere.
    pub(crate) fn find_host(&mut self, id: NodeId) {
        self.unplace(id);
        match self.scope(id).home.clone() {
            Home::Root => self.start_job(id, self.family.root),
            Home::Pool(pool) => self.wait_in_pool(pool, id),
            Home::Engine(needs) => self.scope(id).want = Some(self.want(id, Purpose::Scope(id), needs, false)),
            Home::Here => unreachable!("it would be running"),
        }
    }

    /// Stops whatever attempt there is. What its consumers have received stays good until it is contradicted.
    pub(super) fn unplace(&mut self, id: NodeId) {
        self.set_done(id, false);
        let site = std::mem::replace(&mut self.scope(id).site, Site::Nowhere);
        self.leave_site(id, site);
        self.nodes[id].marks.clear();
        (0..self.nodes[id].outs.len()).for_each(|port| self.set_source(self.nodes[id].outs[port], Source::Unknown));
    }

    /// Asks the root for an engine, in the name of a scope.
    pub(super) fn want(&mut self, scope: NodeId, purpose: Purpose, needs: Needs, optional: bool) -> u64 {
        let id = self.new_id();
        self.family.wants.insert(id, purpose);
        let body = self.scope(scope).body;
        let nests = self.plans[&body].steps.iter().any(|step| step.contents.has(Contents::HAND_OFF));
        let (subgraph, items) = (self.node_name(scope), self.item_numbers(scope));
        let moves = optional && purpose == Purpose::Scope(scope);
        self.tell_root(ToRoot::Want(Want { id, parent: self.me.id, subgraph, items, needs, optional, moves, nests }));
        id
    }

    pub(super) fn unwant(&mut self, want: u64) {
        if self.family.wants.remove(&want).is_some() {
            self.tell_root(ToRoot::Unwant { want });
        }
    }

    /// Gives up all that a scope has asked for and isn't using.
    pub(crate) fn withdraw(&mut self, id: NodeId, scope: &Scope) {
        scope.want.into_iter().for_each(|want| self.unwant(want));
        scope.moving.into_iter().for_each(|moving| self.abandon_move(moving));
        if let (Home::Pool(pool), Site::Nowhere) = (&scope.home, scope.site) {
            self.stop_waiting_in_pool(*pool, id);
        }
    }

    pub(super) fn on_assigned(&mut self, want: u64, engine: Peer) {
        let Some(purpose) = self.family.wants.remove(&want) else {
            return self.tell_root(ToRoot::Release { engine: engine.id });
        };
        self.add_child(engine, purpose);
        self.send(engine, Body::Lease(Lease::Adopt));
        match purpose {
            Purpose::Pool(pool) => self.join_pool(pool, want, engine.id),
            Purpose::Scope(id) => {
                let scope = self.scope(id);
                scope.want = None;
                if matches!(scope.site, Site::Nowhere) {
                    self.start_job(id, engine)
                } else {
                    self.begin_move(id, engine)
                }
            }
            Purpose::Idle => unreachable!("nobody wants an idle engine"),
        }
    }

    pub(super) fn start_job(&mut self, id: NodeId, host: Peer) {
        let job = self.new_id();
        self.family.jobs.insert(job, id);
        self.scope(id).site = Site::On { host, job, shipped: false };
        for port in 0..self.nodes[id].inputs().len() {
            self.open_slot(self.nodes[id].inputs()[port], Port::Input(id, port as u32));
        }
        if host != self.family.root {
            self.tell_root(ToRoot::Started {
                engine: host.id,
                subgraph: self.node_name(id),
                items: self.item_numbers(self.oldest_on(host.id).unwrap_or(id)),
            });
        }
        self.agenda.defer(Errand::Ship(id));
    }

    fn site(&self, id: NodeId) -> Option<Site> {
        let State::Scope(scope) = &self.nodes.get(id)?.state else { return None };
        Some(scope.site)
    }

    pub(crate) fn is_shipped(&self, id: NodeId) -> bool {
        matches!(self.site(id), Some(Site::On { shipped: true, .. }))
    }

    pub(crate) fn ship(&mut self, id: NodeId) {
        let Some(Site::On { host, job, shipped: false }) = self.site(id) else { return };
        let scope = self.scope(id);
        scope.site = Site::On { host, job, shipped: true };
        let (plan, args, pooled) = (scope.body, scope.args.clone(), matches!(scope.home, Home::Pool(_)));
        let inputs = self.nodes[id].inputs().to_vec().into_iter().map(|slot| self.new_offer(slot).unwrap_or_default());
        let inputs = inputs.collect();
        let suspects = self.nodes[id].inputs().iter().map(|&slot| self.suspect(self.readers[slot].pipe)).collect();
        let place = self.body_place(id);
        let mut marks = self.marks.export(&place.path);
        marks.retain(|update| update.path().len() > place.path.len());
        let plans = self.unsent_plans(host.id, plan);
        let mut start = Start { plans, plan, place, args, digest: 0, inputs, suspects, marks, pooled };
        start.digest = start.compute_digest(job);
        self.tell_host(id, ToHost::Start(Box::new(start)));
    }

    /// The plan and all that it runs, less what the host has. The root has everything.
    fn unsent_plans(&mut self, host: EngineId, plan: PlanId) -> Vec<(PlanId, Arc<Plan>)> {
        let Some(child) = self.family.children.get_mut(&host) else { return Vec::new() };
        let (mut unsent, mut needed) = (Vec::new(), vec![plan]);
        while let Some(id) = needed.pop() {
            if child.plans.insert(id) {
                needed.extend(self.plans[&id].bodies());
                unsent.push((id, self.plans[&id].clone()));
            }
        }
        unsent
    }

    pub(crate) fn tell_host(&mut self, id: NodeId, order: ToHost) {
        if let Some(Site::On { host, job, shipped: true }) = self.site(id) {
            self.send(host, Body::ToHost { job, order });
        }
    }

    /// Ends an attempt on another engine, and lets that engine go if it has nothing else to do.
    pub(crate) fn end_job(&mut self, id: NodeId, host: Peer, job: u64, running: bool) {
        self.family.jobs.remove(&job);
        (0..self.nodes[id].outs.len()).for_each(|port| self.lose_source(self.nodes[id].outs[port]));
        match self.family.children.get(&host.id).map(|child| child.purpose) {
            Some(Purpose::Scope(_)) => return self.release_child(host.id),
            Some(Purpose::Pool(pool)) => self.free_pool_slot(pool, host.id, id),
            _ if host != self.family.root => return,
            _ => {}
        }
        if running {
            self.send(host, Body::ToHost { job, order: ToHost::Abort });
        }
    }

    pub(super) fn release_child(&mut self, engine: EngineId) {
        if self.family.children.remove(&engine).is_some() {
            self.tell_root(ToRoot::Release { engine });
        }
    }

    /// Gives a child up, and finds another for whatever it ran.
    pub(crate) fn lose_child(&mut self, engine: EngineId, reason: String, charged: bool) {
        let Some(child) = self.family.children.remove(&engine) else { return };
        let scopes = match child.purpose {
            Purpose::Idle => Vec::new(),
            Purpose::Pool(pool) => self.leave_pool(pool, engine),
            Purpose::Scope(id) if matches!(self.site(id), Some(Site::On { host, .. }) if host.id == engine) => vec![id],
            Purpose::Scope(id) => {
                self.restart_move(id);
                Vec::new()
            }
        };
        let subgraphs = scopes.iter().map(|&id| self.node_name(id)).collect();
        self.tell_root(ToRoot::Lost { engine, reason, subgraphs, charged });
        for id in scopes {
            let scope = self.scope(id);
            let (want, moving) = (scope.want.take(), scope.moving.take());
            self.find_host(id);
            want.into_iter().for_each(|want| self.unwant(want));
            moving.into_iter().for_each(|moving| self.abandon_move(moving));
        }
    }

    /// A consumer needs an output whose producer had finished.
    pub(crate) fn need_output(&mut self, id: NodeId, out: PipeId) {
        if matches!(self.nodes[id].state, State::Finished { .. }) {
            return self.reset(id);
        }
        let port = self.nodes[id].port_of(out) as u32;
        self.tell_host(id, ToHost::NeedOutput { port });
    }

    pub(crate) fn on_host_news(&mut self, job: u64, news: ToOwner) {
        let Some(&id) = self.family.jobs.get(&job) else { return };
        let frame = self.nodes[id].frame;
        match news {
            ToOwner::Output { port, source } => self.set_source(self.nodes[id].outs[port as usize], source),
            ToOwner::NeedInput { port } => self.on_need(self.nodes[id].inputs()[port as usize]),
            ToOwner::Marks { updates, urgent } => self.take_updates(frame, updates, urgent),
            ToOwner::Sealed(mark) if mark.done => self.on_job_finished(id, Arc::unwrap_or_clone(mark)),
            ToOwner::Sealed(mark) => self.seal_scope(id, Arc::unwrap_or_clone(mark)),
            ToOwner::Commit { origin, id, cut } => self.pass_commit(frame, origin, id, cut),
            ToOwner::Displaced => self.find_host(id),
        }
    }

    fn on_job_finished(&mut self, id: NodeId, mark: Mark) {
        let mark = self.with_blocks(id, mark);
        if let Site::On { shipped, .. } = &mut self.scope(id).site {
            // The host has dropped it already.
            *shipped = false;
        }
        self.halt(id);
        for port in 0..mark.outs.len() {
            self.set_source(self.nodes[id].outs[port], Source::Ended(mark.ending(port)));
        }
        self.stand_in(id, &mark);
    }
}
