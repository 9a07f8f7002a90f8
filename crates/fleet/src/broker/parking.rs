//! A wait for an engine that outlasts its root.

use super::Broker;
use super::stock::{Kind, Stage};
use crate::Shortfall;
use offshoot_graph::Needs;
use std::time::Duration;

/// A root that is started at the deadline has this long to hear whether there is room after all.
const LAST_CHANCE: Duration = Duration::from_secs(2);

impl Kind {
    /// The orchestrator's reason, if it has said that the run's turn is far off.
    fn why_far(&self) -> Option<&String> {
        match &self.shortage {
            Some(shortage) if shortage.is_far => Some(&shortage.reason),
            _ => self.trouble.as_ref().filter(|_| self.is_turned_away),
        }
    }
}

impl Broker {
    /// Whether the orchestrator has said that some request's turn is far off.
    pub fn is_far_back(&self) -> bool {
        self.stock.kinds.values().any(|kind| kind.why_far().is_some())
    }

    /// What the run lacks, if it has no engine, and all its wants stand behind one request whose turn is far off.
    pub fn shortfall(&self) -> Option<Shortfall> {
        let placed = [Stage::Starting, Stage::Overdue, Stage::Idle, Stage::Working, Stage::Leaving];
        if self.stock.kinds.values().any(|kind| kind.count(&placed) > 0) || self.waking.held_wants().next().is_some() {
            return None;
        }
        let is_in_front = |needs: &&Needs| self.stock.kinds.get(needs).is_none_or(|kind| kind.behind.is_none());
        let [needs] = Vec::from_iter(self.allocations.queued_kinds().filter(is_in_front))[..] else { return None };
        let (reason, queue) = (self.stock.kinds.get(needs)?.why_far()?, self.allocations.queue(needs));
        let (due, _) = self.allocations.queued_kinds().filter_map(|needs| self.first_due(needs)).min()?;
        Some(Shortfall {
            subgraph: self.allocations[queue.essential.first()?.1].want.subgraph.clone(),
            needs: needs.to_ask_for(false),
            engines: queue.order.len() as u32,
            reason: reason.clone(),
            deadline: self.policy.deadline,
            deadline_left: due.saturating_sub(self.now),
        })
    }

    /// The first wait for this kind began under an earlier root, and has only this long left.
    pub fn carry_wait_over(&mut self, needs: Needs, deadline_left: Duration) {
        self.carried_wait = Some((needs, deadline_left.min(self.policy.deadline)));
    }

    pub(super) fn end_carried_wait(&mut self, needs: &Needs) {
        self.carried_wait.take_if(|(carried, _)| *carried == needs.to_ask_for(false));
    }

    /// How long an essential want of this kind may wait.
    pub(super) fn deadline_for(&self, needs: &Needs) -> Duration {
        let carried = self.carried_wait.as_ref().filter(|(carried, _)| *carried == needs.to_ask_for(false));
        let (Some(&(_, left)), Some(kind)) = (carried, self.stock.kinds.get(needs)) else {
            return self.policy.deadline;
        };
        if left >= LAST_CHANCE || kind.shortage.is_some() {
            left
        } else if kind.count(&[Stage::Starting, Stage::Overdue]) > 0 {
            // The run has lacked only a root to ask with.
            self.policy.deadline
        } else {
            LAST_CHANCE.min(self.policy.deadline)
        }
    }

    /// The subgraphs that get engines only when their inputs are about to come.
    pub fn held_back(&self) -> impl Iterator<Item = &str> {
        self.schedule.later.values().flat_map(|later| later.held.values()).map(|want| &*want.subgraph)
    }
}
