//! Keeps the [lineage](super::lineage) within its share of the memory, without forgetting what a loss would need.
//!
//! **Each chunk that a reader may ask for is on this engine, is acknowledged, or has a record.** So near the end of the share,
//! the oldest items' chunks are fetched, which makes their records useless. At the full share the join waits for that. A fetch
//! needs no reader, so the wait ends. Records go sooner only if the spool has no room for their chunks.

use super::keeping::lineage_of;
use crate::Time;
use crate::execution::{Execution, NodeId};

/// Records and transcripts get this share of the memory for work.
const MEMORY_SHARE: u64 = 4;
/// They get as much again of what is beyond this. A record of 2 KB keeps megabytes off this engine's link and disk.
const SMALL_WORK_BYTES: u64 = 32 << 20;
/// Chunks begin to come home at half of the share, or this far from its end. That is thousands of items before the join waits.
const LEAD_BYTES_MAX: u64 = 4 << 20;
/// Nothing tells a join that waits when other streams fill the spool.
const REVIEW_INTERVAL: Time = Time::from_millis(250);

fn share(execution: &Execution) -> u64 {
    let work_bytes = execution.limits.work_bytes;
    work_bytes / MEMORY_SHARE + work_bytes.saturating_sub(SMALL_WORK_BYTES) / MEMORY_SHARE
}

fn excess(execution: &Execution) -> u64 {
    let share = share(execution);
    execution.budget.lineage.bytes().saturating_sub((share / 2).max(share.saturating_sub(LEAD_BYTES_MAX)))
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

/// The other half of the spool, and of its disk, is for what must be here.
pub(super) fn has_room(execution: &Execution) -> bool {
    !execution.streams.is_half_full() && !execution.streams.has_half_of_disk()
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
            false => excess(execution),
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
