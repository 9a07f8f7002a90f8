//! Keeps the [spare copies](crate::execution::copies) that are being written to a share of the memory. The rest wait.

use super::JOB_BYTES;
use crate::execution::{Execution, NodeId};

const WORK_PARTS: u64 = 4;

/// The node that stores each, and what it takes.
#[derive(Debug, Default)]
pub(in crate::execution) struct SpareCopies(Vec<(NodeId, u64)>);

impl SpareCopies {
    /// One may always be under way.
    pub fn have_room(execution: &mut Execution) -> bool {
        let (nodes, Self(copies)) = (&execution.nodes, &mut execution.waiters.spare_copies);
        copies.retain(|&(store, _)| nodes.get(store).is_some_and(|node| !node.done));
        copies.iter().map(|&(_, bytes)| bytes).sum::<u64>() <= execution.limits.work_bytes / WORK_PARTS
    }

    /// A long one has only a few chunks in memory at a time.
    pub fn add(execution: &mut Execution, store: NodeId, length: u64) {
        let bytes = JOB_BYTES + length.min(execution.limits.page_bytes);
        execution.waiters.spare_copies.0.push((store, bytes));
    }
}
