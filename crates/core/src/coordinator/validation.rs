//! Validates what engines tell the root.

use super::Coordinator;
use crate::validation::{Validity, require};
use crate::wire::ToRoot;
use crate::{EngineId, Peer, Status};
use offshoot_fleet::Backlog;
use offshoot_graph::Op;

impl Coordinator {
    pub fn validate_engine_message(&self, from: Peer, message: &ToRoot) -> Validity {
        let is_own_or_gone = |engine: &EngineId| self.members.get(engine).is_none_or(|it| it.parent == Some(from.id));
        match message {
            ToRoot::Hello(_) => require(!self.members.contains_key(&from.id), "a second greeting"),
            ToRoot::Want(want) => {
                let is_new = want.parent == from.id && !self.wants.contains_key(&(from.id, want.id));
                let may_ask = self.members[&from.id].parent.is_some() && !want.needs.is_too_long();
                require(is_new && may_ask && (want.optional || !want.moves), "an impossible request for an engine")
            }
            ToRoot::Backlog { needs, backlog } => {
                require(!needs.is_too_long() && backlog.items <= Backlog::ITEMS_MAX, "an impossible backlog")
            }
            ToRoot::Started { engine, .. }
            | ToRoot::Advanced { engine, .. }
            | ToRoot::Deserted { engine, .. }
            | ToRoot::Silence { engine, .. }
            | ToRoot::Release { engine, .. }
            | ToRoot::Lost { engine, .. } => require(is_own_or_gone(engine), "word of another engine's child"),
            ToRoot::CommandsStopped => require(!self.members.contains_key(&from.id), "a stop that nobody ordered"),
            ToRoot::Faulty { engine, .. } => require(*engine != self.outbox.me.id, "a request to give up the root"),
            ToRoot::Claim { path, .. } => {
                let (_, step) = self.territory_of(path).step(path)?;
                require(
                    matches!(step.node.op, Op::Command(_)) && step.contents.has(crate::plan::Contents::ONCE),
                    "a claim that needs none",
                )
            }
            ToRoot::Freeze { path, .. } => self.territory_of(path).step(path).map(drop),
            ToRoot::Fail(outcome) => {
                let is_failure = matches!(outcome.status, Status::Failed | Status::Diverged | Status::OverLimit);
                require(is_failure, "an ending that only the root decides")
            }
            ToRoot::Unwant { .. }
            | ToRoot::Moved { .. }
            | ToRoot::Caught { .. }
            | ToRoot::Outgrown { .. }
            | ToRoot::Working(_)
            | ToRoot::Reached { .. }
            | ToRoot::Unfreeze { .. }
            | ToRoot::Spend { .. }
            | ToRoot::Unclaim { .. }
            | ToRoot::Withdraw(_)
            | ToRoot::SinksAbandoned { .. }
            | ToRoot::Secrets { .. }
            | ToRoot::Image { .. }
            | ToRoot::CommandStarted { .. }
            | ToRoot::CommandFinished { .. }
            | ToRoot::Log { .. }
            | ToRoot::Attach { .. }
            | ToRoot::MendLog { .. }
            | ToRoot::Saved { .. }
            | ToRoot::LiveStopped { .. }
            | ToRoot::AwaitsSlot { .. }
            | ToRoot::Leaving
            | ToRoot::Lapsed
            | ToRoot::Stopping { .. }
            | ToRoot::SpoolFull(_)
            | ToRoot::Redone(_)
            | ToRoot::WhoIsGone(_)
            | ToRoot::Report { .. }
            | ToRoot::Moving { .. } => Ok(()),
        }
    }
}
