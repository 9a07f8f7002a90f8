//! Validates what owners, hosts and the root say about the subgraphs and steps here.

use super::{Execution, State};
use crate::Peer;
use crate::checkpoints::{Keepsake, Territory, Update, validate_ending};
use crate::plan::PlanId;
use crate::streams::StreamId;
use crate::validation::{Validity, require};
use crate::wire::{FromRoot, Role, Source, Start, ToDelegate, ToOwner};
use offshoot_graph::{Op, Shape};
use std::collections::BTreeSet;

const NO_SUCH_PORT: &str = "a connection that the subgraph doesn't have";

fn validate_source(from: Peer, shape: &Shape, source: &Source) -> Validity {
    match source {
        Source::Unknown => Ok(()),
        Source::At { engine, sender, token } => {
            let is_passed_on = token.len() > 2 || (token.len() == 2 && engine.id == from.id);
            require(is_passed_on && token[0] == *sender, "an address that nobody gave")
        }
        Source::Ended { ending, .. } => validate_ending(shape, ending.pos, ending.pieces.as_deref()),
    }
}

impl Execution {
    fn validate_source_of(&self, from: Peer, stream: Option<&StreamId>, source: &Source) -> Validity {
        validate_source(from, self.streams.shape(*stream.ok_or(NO_SUCH_PORT)?), source)
    }

    pub fn validate_order(&mut self, from: Peer, attempt: u64, order: &ToDelegate) -> Validity {
        self.placement.validate_order(from, attempt, order)?;
        let frame = self.placement.guest(from.id, attempt).map(|guest| &self.frames[self.guests[guest]]);
        match (order, frame) {
            (ToDelegate::Start(start), _) => self.validate_start(from, attempt, start),
            (ToDelegate::Input { port, source }, Some(frame)) => {
                self.validate_source_of(from, frame.streams[..frame.plan.inputs as usize].get(*port as usize), source)
            }
            (ToDelegate::Promote(Role::Understudy { .. }), _) => Err("a promotion that isn't one"),
            (ToDelegate::NeedOutput { port }, Some(frame)) => {
                require(frame.plan.outputs.len() > *port as usize, NO_SUCH_PORT)
            }
            (ToDelegate::Floors(floors), Some(frame)) => {
                let super::Parent::Guest(guest) = &frame.parent else { unreachable!("it is a guest") };
                let territory = Territory::new(&self.plans, frame.plan_id, &guest.place.path);
                require(floors.updates.is_empty() || !self.outbox.is_root(), "what only the root decides")?;
                floors.updates.iter().try_for_each(|update| territory.validate_update(update))
            }
            (ToDelegate::Premises(_) | ToDelegate::Acknowledged(_) | ToDelegate::Abort | ToDelegate::Recall, _)
            | (ToDelegate::Unshare(_) | ToDelegate::Hold | ToDelegate::Proceed, _)
            | (ToDelegate::Race | ToDelegate::Promote(Role::Sole | Role::Contender), _)
            | (_, None) => Ok(()),
        }
    }

    /// It keeps the plans, if they are sound.
    fn validate_start(&mut self, from: Peer, attempt: u64, start: &Start) -> Validity {
        let intact = start.plans.iter().all(|(id, plan)| plan.digest == plan.compute_digest(*id));
        require(intact && start.digest == start.compute_digest(attempt), "a subgraph that doesn't match its digest")?;
        let sent: BTreeSet<PlanId> = start.plans.iter().map(|(id, _)| *id).collect();
        let mut needed = start.plans.iter().flat_map(|(_, plan)| plan.bodies()).chain([start.plan]);
        require(needed.all(|id| sent.contains(&id) || self.plans.contains_key(&id)), "a subgraph that lacks a part")?;
        require(self.arguments.has_all(from.id, start.plan, &start.args), "a subgraph that lacks an argument")?;
        self.secrets.learn(&start.secrets);
        self.plans.extend(start.plans.iter().cloned());
        let plan = &self.plans[&start.plan];
        require(
            [start.inputs.len(), start.suspects.len(), start.shared.len()] == [plan.inputs as usize; 3],
            NO_SUCH_PORT,
        )?;
        start
            .inputs
            .iter()
            .zip(&plan.wires)
            .try_for_each(|(source, wire)| validate_source(from, &wire.shape, source))?;
        let territory = Territory::new(&self.plans, start.plan, &start.place.path);
        let mut checkpoints = start.checkpoints.clone();
        checkpoints.try_for_each(|update| territory.validate_update(&update))?;
        require(checkpoints.bytes().is_empty(), "a checkpoint that can't be read")
    }

    pub fn validate_delegate_news(&self, from: Peer, attempt: u64, news: &ToOwner) -> Validity {
        self.placement.validate_delegate_news(from, attempt, news)?;
        let Some(id) =
            self.placement.hand_off_of(attempt).map(|hand_off| self.hand_offs[self.placement.first_of(hand_off)])
        else {
            return Ok(());
        };
        let node = &self.nodes[id];
        let State::Scope(scope) = &node.state else { unreachable!("an attempt is a running scope") };
        let territory = || Territory::new(&self.plans, scope.body, &self.node_path(id));
        match news {
            ToOwner::Output { port, source } => self.validate_source_of(from, node.outs.get(*port as usize), source),
            ToOwner::NeedInput { port } => require(node.inputs().len() > *port as usize, NO_SUCH_PORT),
            ToOwner::Checkpoints { updates, .. } => {
                let territory = territory();
                require(
                    !updates.iter().any(|it| matches!(it, Update::RetireItems { .. })),
                    "what only the root decides",
                )?;
                updates.iter().try_for_each(|update| territory.validate_update(update))
            }
            // Each item of a pool ends with one, and few hold paths.
            ToOwner::Aligned { checkpoint, .. } if checkpoint.inner.is_empty() => {
                Territory::new(&self.plans, scope.body, &[]).validate_frame_checkpoint(checkpoint)
            }
            ToOwner::Aligned { checkpoint, .. } => territory().validate_frame_checkpoint(checkpoint),
            ToOwner::Commit(commit) => {
                let territory = territory();
                commit.updates().try_for_each(|update| territory.validate_update(&update))
            }
            ToOwner::Failures { path, count } => {
                territory().step(path).and(require((0..i64::MAX).contains(count), "an impossible count"))
            }
            ToOwner::Keepsake(Keepsake::Seams(seams)) => {
                seams.iter().try_for_each(|it| territory().step(&it.place).map(drop))
            }
            ToOwner::Keepsake(Keepsake::Token(token, _)) => {
                let (_, step) = territory().step(&token.place)?;
                require(matches!(step.node.op, Op::Command(_)), "a token of a step that is no command")
            }
            ToOwner::Lengths(_) => Ok(()),
            ToOwner::Outgrown => {
                require(!super::outgrowing::sizes_left(self, id).is_empty(), "a call for memory that it may not have")
            }
            ToOwner::Failed(outcome) => require(outcome.status == crate::Status::Failed, "a failure that isn't one"),
            ToOwner::Displaced | ToOwner::Retry | ToOwner::TurnOver { .. } | ToOwner::GivenBack => Ok(()),
            ToOwner::Succeeded | ToOwner::Stalled | ToOwner::Withdrawn | ToOwner::Stopped => Ok(()),
        }
    }

    pub fn validate_root_message(&self, from: Peer, message: &FromRoot) -> Validity {
        if !matches!(message, &FromRoot::Frozen { id } if super::freezing::is_for_rewind(id)) {
            self.placement.validate_root_message(from, message)?;
        }
        match message {
            FromRoot::Claimed { id }
            | FromRoot::Logged { id, .. }
            | FromRoot::LogMended { id, .. }
            | FromRoot::Secrets { id, .. }
            | FromRoot::Image { id, .. }
            | FromRoot::ClaimAgain { id }
            | FromRoot::ClaimLater { id }
            | FromRoot::Spent { id, .. }
            | FromRoot::Committed { id, .. } => self.outbox.validate_id(*id),
            _ => Ok(()),
        }
    }
}
