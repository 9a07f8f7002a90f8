//! Screens what parents, children and the root say about hand-offs and leases.

use super::Purpose;
use crate::flow::PipeId;
use crate::marks::{Territory, screen_ending};
use crate::message::{FromRoot, Lease, Source, Start, ToHost, ToOwner};
use crate::plan::PlanId;
use crate::run::{Site, State};
use crate::screening::{Sense, require};
use crate::{Engine, Peer};
use offshoot_graph::Shape;
use std::collections::BTreeSet;

const NO_SUCH_PORT: &str = "a connection that the subgraph doesn't have";

fn screen_source(from: Peer, shape: &Shape, source: &Source) -> Sense {
    match source {
        Source::Unknown => Ok(()),
        Source::At { engine, slot, ticket } => {
            let is_passed_on = ticket.len() > 2 || (ticket.len() == 2 && engine.id == from.id);
            require(is_passed_on && ticket[0] == *slot, "an address that nobody gave")
        }
        Source::Ended(ending) => screen_ending(shape, ending.pos, ending.pieces.as_deref()),
    }
}

impl Engine {
    fn screen_source_of(&self, from: Peer, pipe: Option<&PipeId>, source: &Source) -> Sense {
        screen_source(from, self.shape_of(*pipe.ok_or(NO_SUCH_PORT)?), source)
    }

    pub(crate) fn screen_order(&mut self, from: Peer, job: u64, order: &ToHost) -> Sense {
        require(self.root.is_some() || from.id == self.family.parent.id, "an order to another engine's child")?;
        let frame = self.family.hosted.get(&(from.id, job)).map(|&id| &self.frames[id]);
        match (order, frame) {
            (ToHost::Start(start), None) => self.screen_start(from, job, start),
            (ToHost::Start(_), Some(_)) => Err("a second start of one subgraph"),
            (ToHost::Input { port, source }, Some(frame)) => {
                self.screen_source_of(from, frame.pipes[..frame.plan.inputs as usize].get(*port as usize), source)
            }
            (ToHost::NeedOutput { port }, Some(frame)) => {
                require(frame.plan.outputs.len() > *port as usize, NO_SUCH_PORT)
            }
            (ToHost::Abort, Some(_)) => Ok(()),
            (_, None) => {
                let latest = self.family.latest_jobs.get(&from.id);
                require(latest.is_some_and(|&latest| job <= latest), "an order for a subgraph that never started")
            }
        }
    }

    /// It keeps the plans, if they are sound.
    fn screen_start(&mut self, from: Peer, job: u64, start: &Start) -> Sense {
        let intact = start.plans.iter().all(|(id, plan)| plan.digest == plan.compute_digest(*id));
        require(intact && start.digest == start.compute_digest(job), "a subgraph that doesn't match its digest")?;
        let sent: BTreeSet<PlanId> = start.plans.iter().map(|(id, _)| *id).collect();
        let mut needed = start.plans.iter().flat_map(|(_, plan)| plan.bodies()).chain([start.plan]);
        require(needed.all(|id| sent.contains(&id) || self.plans.contains_key(&id)), "a subgraph that lacks a part")?;
        self.plans.extend(start.plans.iter().cloned());
        let plan = &self.plans[&start.plan];
        require([start.inputs.len(), start.suspects.len()] == [plan.inputs as usize; 2], NO_SUCH_PORT)?;
        start.inputs.iter().zip(&plan.wires).try_for_each(|(source, wire)| screen_source(from, &wire.shape, source))?;
        let territory = Territory::new(&self.plans, start.plan, &start.place.path);
        start.marks.iter().try_for_each(|update| territory.screen_update(update))
    }

    pub(crate) fn screen_host_news(&self, from: Peer, job: u64, news: &ToOwner) -> Sense {
        const NOT_ITS_OWN: &str = "news of a subgraph that it doesn't run";
        let Some(&id) = self.family.jobs.get(&job) else {
            // Outside a pool, a child goes with its one job.
            let purpose = self.family.children.get(&from.id).map(|child| child.purpose);
            return require(!matches!(purpose, Some(Purpose::Scope(_) | Purpose::Idle)), NOT_ITS_OWN)
                .and(self.screen_id(job));
        };
        let node = &self.nodes[id];
        let State::Scope(scope) = &node.state else { unreachable!("a job is a running scope") };
        let is_host = matches!(scope.site, Site::On { host, shipped: true, .. } if host.id == from.id);
        require(is_host, NOT_ITS_OWN)?;
        let territory = || Territory::new(&self.plans, scope.body, &self.node_path(id));
        match news {
            ToOwner::Output { port, source } => self.screen_source_of(from, node.outs.get(*port as usize), source),
            ToOwner::NeedInput { port } => require(node.inputs().len() > *port as usize, NO_SUCH_PORT),
            ToOwner::Marks { updates, .. } => {
                let territory = territory();
                updates.iter().try_for_each(|update| territory.screen_update(update))
            }
            // Each item of a pool ends with one, and few hold paths.
            ToOwner::Sealed(mark) if mark.inner.is_empty() => {
                Territory::new(&self.plans, scope.body, &[]).screen_seal(mark)
            }
            ToOwner::Sealed(mark) => territory().screen_seal(mark),
            ToOwner::Commit { cut, .. } => territory().screen_cut(cut),
            ToOwner::Displaced => require(from.id == self.family.root.id, "what only the root may say"),
        }
    }

    pub(crate) fn screen_lease(&self, message: &Lease) -> Sense {
        match message {
            Lease::Adopt => {
                let is_free = self.family.parent.id == self.family.root.id && self.family.latest_jobs.is_empty();
                require(is_free && self.root.is_none(), "the adoption of an engine that has a parent")
            }
            Lease::Grant { length, .. } => require(*length <= self.settings.lease, "a lease that is too long"),
            Lease::Ask { .. } | Lease::Leaving | Lease::ShortOfDisk => Ok(()),
        }
    }

    pub(crate) fn screen_root_message(&self, from: Peer, message: &FromRoot) -> Sense {
        let family = &self.family;
        require(from.id == family.root.id, "what only the root may say")?;
        match message {
            FromRoot::Assigned { want, engine } => {
                let is_kin = [self.me.id, family.parent.id, family.root.id].contains(&engine.id);
                require(!is_kin && !family.children.contains_key(&engine.id), "a new engine that isn't new")?;
                self.screen_id(*want)
            }
            FromRoot::Granted { id }
            | FromRoot::Secrets { id, .. }
            | FromRoot::ClaimAgain { id }
            | FromRoot::Committed { id, .. } => self.screen_id(*id),
            FromRoot::Gone(engines) => require(!engines.contains(&from.id), "word that the root is gone"),
            FromRoot::Revoked { .. }
            | FromRoot::Vacate { .. }
            | FromRoot::Report { .. }
            | FromRoot::Move { .. }
            | FromRoot::Shutdown { .. }
            | FromRoot::Part
            | FromRoot::Shed => Ok(()),
        }
    }
}
