//! How many items an `each` holds for a slow reader, counting those that are running.
//!
//! That is twice its width at most. But large files that are done long before they are read only fill memory and disks.
//! So without commands the lead starts short. It grows when the reader runs out, which lets more items start, and
//! shrinks for each large file that is done before its turn. Commands keep the whole lead, since the next may take far
//! longer than the last.
//!
//! Items that are queued in a pool, return their results or wait to be joined have no place in the width. They are bounded
//! by their bytes, since more of them only make one another's windows smaller.

use super::{Item, splitting};
use crate::execution::{Execution, NodeId, State};
use crate::plan::Contents;
use crate::streams::Waiting;

const WIDTHS_MAX: u64 = 2;
/// One that is being read, and one that is being made.
const ITEMS_MIN: u64 = 2;

#[derive(Clone, Copy)]
pub(super) struct Lead {
    items: u64,
    items_min: u64,
    items_max: u64,
}

impl Lead {
    pub fn new(width: u64, contents: Contents) -> Self {
        let items_max = width.saturating_mul(WIDTHS_MAX);
        let items_min = if contents.has(Contents::COMMAND) { items_max } else { ITEMS_MIN };
        Self { items: items_min, items_min, items_max }
    }

    pub fn has_room(self, items: u64) -> bool {
        items < self.items
    }

    /// Whether it holds an item this far behind the head when it is at its longest.
    pub fn could_reach(self, distance: u64) -> bool {
        distance < self.items_max
    }

    /// This many items have been needed at once.
    pub fn cover(&mut self, items: u64) {
        self.items = items.clamp(self.items, self.items_max);
    }
}

impl Execution {
    /// Whether the `each` has so many results under way that it should start no item. Their moving on wakes it.
    pub(in crate::execution) fn is_swamped(&mut self, id: NodeId) -> bool {
        let running = splitting::running_items(self, id);
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        let Some(head) = each.items.front() else { return false };
        let usual_bytes = each.head_outs.iter().map(|pos| pos.offset).sum::<u64>() / each.head.max(1);
        let fitting = self.streams.flowing_bytes_max() / usual_bytes.max(1);
        // Those that are done cost little while they wait for a slower one, but not while the join itself is what is slow.
        let is_join_slow = head.joins.iter().any(|join| self.streams.waiting(join.reader) == Waiting::Disk);
        let done = if is_join_slow { each.items.len() as u64 - each.running } else { 0 };
        (running + done).saturating_sub(each.width) >= fitting.max(each.lead.items_max)
    }

    /// An item has been joined.
    pub(super) fn review_lead(&mut self, id: NodeId, joined: &Item) {
        let is_large = joined.body.is_some_and(|body| self.streams.head(body).offset > self.limits.page_bytes);
        let each = self.each(id);
        if is_large && each.items.front().is_some_and(|next| next.done.is_some()) {
            each.lead.items = (each.lead.items - 1).max(each.lead.items_min);
        }
    }
}
