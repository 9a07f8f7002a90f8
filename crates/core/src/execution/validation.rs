//! Screens what owners, hosts and the root say about the subgraphs and steps here.

use super::{Execution, State};
use crate::Peer;
use crate::checkpoints::{Territory, screen_ending};
use crate::plan::PlanId;
use crate::streams::PipeId;
use crate::validation::{Sense, require};
use crate::wire::{FromRoot, Source, Start, ToHost, ToOwner};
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

impl Execution {
    fn screen_source_of(&self, from: Peer, pipe: Option<&PipeId>, source: &Source) -> Sense {
        screen_source(from, self.streams.shape(*pipe.ok_or(NO_SUCH_PORT)?), source)
    }

    pub fn screen_order(&mut self, from: Peer, job: u64, order: &ToHost) -> Sense {
        self.placement.screen_order(from, job, order)?;
        let frame = self.placement.guest(from.id, job).map(|guest| &self.frames[self.guests[guest]]);
        match (order, frame) {
            (ToHost::Start(start), _) => self.screen_start(from, job, start),
            (ToHost::Input { port, source }, Some(frame)) => {
                self.screen_source_of(from, frame.pipes[..frame.plan.inputs as usize].get(*port as usize), source)
            }
            (ToHost::NeedOutput { port }, Some(frame)) => {
                require(frame.plan.outputs.len() > *port as usize, NO_SUCH_PORT)
            }
            (ToHost::Abort, _) | (_, None) => Ok(()),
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

    pub fn screen_host_news(&self, from: Peer, job: u64, news: &ToOwner) -> Sense {
        self.placement.screen_host_news(from, job, news)?;
        let Some(id) = self.placement.hand_off_of(job).map(|hand_off| self.hand_offs[hand_off]) else { return Ok(()) };
        let node = &self.nodes[id];
        let State::Scope(scope) = &node.state else { unreachable!("a job is a running scope") };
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
            ToOwner::Displaced => Ok(()),
        }
    }

    pub fn screen_root_message(&self, from: Peer, message: &FromRoot) -> Sense {
        self.placement.screen_root_message(from, message)?;
        match message {
            FromRoot::Claimed { id }
            | FromRoot::Logged { id }
            | FromRoot::Secrets { id, .. }
            | FromRoot::ClaimAgain { id }
            | FromRoot::Committed { id, .. } => self.outbox.screen_id(*id),
            _ => Ok(()),
        }
    }
}
