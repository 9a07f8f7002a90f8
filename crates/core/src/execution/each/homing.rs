//! Keeps the [lineage](super::lineage) within its share of the memory, without forgetting what a loss would need.
//!
//! **Each chunk that a reader may ask for is on this engine, is acknowledged, or has a record.** So from half of the share on,
//! the oldest items' chunks are fetched, which makes their records useless. At the full share the join waits for that. A fetch
//! needs no reader, so the wait ends. Records go sooner only if the spool has no room for their chunks.

use super::keeping::lineage_of;
use crate::Time;
use crate::execution::{Execution, NodeId};

/// Records and transcripts get this share of the memory for work.
const MEMORY_SHARE: u64 = 4;
/// Nothing tells a join that waits when other streams fill the spool.
const REVIEW_INTERVAL: Time = Time::from_millis(250);

fn share(execution: &Execution) -> u64 {
    execution.limits.work_bytes / MEMORY_SHARE
}

pub(super) fn is_full(execution: &Execution) -> bool {
    execution.budget.lineage.bytes() > share(execution)
}

/// Whether it is well short of where chunks begin to come home.
pub(super) fn is_far_from_full(execution: &Execution) -> bool {
    execution.budget.lineage.bytes() < share(execution) / 3
}

/// Joins wait only between items, and one item may give any number of chunks. It then gets no transcript.
pub(super) fn is_overrun(execution: &Execution) -> bool {
    execution.budget.lineage.bytes() > share(execution) * 3 / 2
}

/// The other half of the spool is for what must be here.
pub(super) fn has_room(execution: &Execution) -> bool {
    !execution.streams.is_half_full()
}

/// For one `each`.
pub(super) struct Homing<'a> {
    execution: &'a mut Execution,
    id: NodeId,
}

impl<'a> Homing<'a> {
    pub fn of(execution: &'a mut Execution, id: NodeId) -> Self {
        Self { execution, id }
    }

    /// On a crowded shelf later items come as bytes, which are too many to transcribe. So all earlier ones come home.
    pub fn fetch_oldest(&mut self) {
        let execution = &mut *self.execution;
        let excess = match execution.streams.is_shelf_crowded() {
            _ if !has_room(execution) => return,
            true => u64::MAX,
            false => execution.budget.lineage.bytes().saturating_sub(share(execution) / 2),
        };
        if let Some(lineage) = lineage_of(&mut execution.nodes[self.id]) {
            lineage.bring_home(excess, &mut execution.streams);
        }
    }

    /// Whether the next item must wait to be joined. The node is then woken.
    pub fn holds_up_join(&mut self) -> bool {
        let (execution, id) = (&mut *self.execution, self.id);
        let is_short = (is_full(execution) || execution.streams.is_shelf_crowded()) && has_room(execution);
        let (now, lineage) = (execution.now, lineage_of(&mut execution.nodes[id]).expect("it is running"));
        let waits = is_short && lineage.awaits_oldest(&mut execution.streams);
        lineage.holds_up_join = waits;
        if waits && lineage.review_at <= now {
            lineage.review_at = now + REVIEW_INTERVAL;
            execution.set_alarm(now + REVIEW_INTERVAL, id);
        }
        waits
    }
}
