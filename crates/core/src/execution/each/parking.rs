//! An item that waits only for its sink's result gives up its place. That result may wait for the end of the command that
//! makes the items, so otherwise the `each` would stop after `width` of them.
//!
//! Such an item is *parked*. It needs a place again before it starts a command or a hand-off. Later
//! items may have every place by then, and their output can't be joined before its own. So the first of them gets the
//! whole spool, and gives way if that is not enough.

use crate::execution::scope::Site;
use crate::execution::{Execution, FrameId, NodeId, Parent, Producer, State};
use crate::plan::{Contents, Duty};
use crate::streams::ReaderId;
use offshoot_graph::{Op, Place};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Parking {
    parked: BTreeSet<u64>,
    /// Those of them that need a place, with the nodes that wait for it.
    waiting: BTreeMap<u64, Vec<NodeId>>,
}

impl Parking {
    /// The item has finished, or starts afresh.
    pub fn remove(&mut self, number: u64) {
        self.parked.remove(&number);
        self.waiting.remove(&number);
    }
}

impl super::Each {
    /// Whether the first unfinished item waits for a place, and this is the first that has one. It must then get memory
    /// as that item would, or neither could go on.
    pub(super) fn holds_up_front(&self, number: u64) -> bool {
        let has_place = |it| !self.parking.parked.contains(&it) && self.item(it).is_some_and(|it| it.done.is_none());
        self.parking.waiting.contains_key(&self.front)
            && has_place(number)
            && !(self.front..number).rev().any(has_place)
    }
}

/// What a frame's unfinished steps are doing. The greatest of them counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    Nothing,
    AwaitingResult,
    Working,
}

fn needs_place(op: &Op) -> bool {
    matches!(op, Op::Command(_) | Op::Scope { .. }) && !matches!(op, Op::Scope { place: Place::Here | Place::Root, .. })
}

impl Execution {
    /// The `each`, the number and the frame of every item around a node on this engine, if it may be parked.
    fn items_around(&self, id: NodeId) -> Vec<(NodeId, u64, FrameId)> {
        let item = |frame: FrameId| match self.frames[frame].parent {
            Parent::Item { node, number, .. } if self.frames[frame].plan.has_gates => Some((node, number, frame)),
            _ => None,
        };
        self.ancestry(self.nodes[id].frame).filter_map(item).collect()
    }

    fn activity(&self, frame: FrameId) -> Activity {
        let of_node = |&id: &NodeId| {
            let node = &self.nodes[id];
            match &node.state {
                _ if node.done => Activity::Nothing,
                State::Waiting if node.step().duty == Duty::Gate && node.blocks_ended > 0 => Activity::AwaitingResult,
                State::Scope(scope) if let Site::Here(inner) = scope.site => self.activity(inner),
                State::Command(_) | State::Scope(_) if needs_place(&node.step().node.op) => Activity::Working,
                State::Each(each) if each.running > each.parking.parked.len() as u64 => Activity::Working,
                State::Each(each) if each.running > 0 => Activity::AwaitingResult,
                _ => Activity::Nothing,
            }
        };
        self.frames[frame].nodes.iter().map(of_node).max().unwrap_or(Activity::Nothing)
    }

    /// The node has finished, or has begun to wait for a sink's result.
    pub(in crate::execution) fn park_if_idle(&mut self, id: NodeId) {
        for (each, number, frame) in self.items_around(id) {
            let is_running = matches!(self.nodes[each].state, State::Each(_)) && !self.is_linked(each);
            if is_running
                && !self.premises(frame).settled
                && self.activity(frame) == Activity::AwaitingResult
                && self.each(each).parking.parked.insert(number)
            {
                self.wake(each);
            }
        }
    }

    /// Whether the node may begin. If not, it is woken when its item has a place.
    pub(in crate::execution) fn has_its_place(&mut self, id: NodeId) -> bool {
        if super::ranking::is_held(self, self.nodes[id].frame) {
            return false;
        }
        if !needs_place(&self.nodes[id].step().node.op) {
            return true;
        }
        let is_parked = |&(each, number, _): &(NodeId, u64, FrameId)| matches!(&self.nodes[each].state, State::Each(each) if each.parking.parked.contains(&number));
        let Some((each, number, _)) = self.items_around(id).into_iter().rfind(is_parked) else { return true };
        let waiting = self.each(each).parking.waiting.entry(number).or_default();
        if !waiting.contains(&id) {
            waiting.push(id);
            self.wake(each);
        }
        false
    }

    /// How many items have a place.
    pub(super) fn placed_items(&mut self, id: NodeId) -> u64 {
        let each = self.each(id);
        let end = each.head + each.items.len() as u64;
        while let Some(&dropped) = each.parking.parked.last().filter(|&&last| last >= end) {
            each.parking.remove(dropped);
        }
        each.running.saturating_sub(each.parking.parked.len() as u64 + each.held_items())
    }

    /// Parked items come before new ones, the earliest first.
    pub(super) fn unpark_items(&mut self, id: NodeId) {
        while !self.each(id).parking.parked.is_empty()
            && self.placed_items(id) + self.duplicates_in(id) < self.each(id).width
            && let Some(number) = self.next_to_unpark(id)
        {
            let nodes = self.each(id).parking.waiting.remove(&number).unwrap_or_default();
            self.each(id).parking.remove(number);
            nodes.into_iter().for_each(|node| self.wake(node));
        }
    }

    /// A settled item's result is about to come. If later items got all the places first, their output could fill the
    /// spool while it waited for one of them to end.
    fn next_to_unpark(&mut self, id: NodeId) -> Option<u64> {
        let first = *self.each(id).parking.parked.first()?;
        let frame = self.each(id).item(first).and_then(|item| item.frame);
        if frame.is_some_and(|frame| self.premises(frame).settled) {
            return Some(first);
        }
        self.each(id).parking.waiting.keys().next().copied()
    }

    /// The `each` and the item whose output this reader is to join, if it can't begin until that item frees its place.
    pub(in crate::execution) fn item_holding_up(&self, reader: ReaderId) -> Option<(NodeId, u64)> {
        let Producer::Node(producer) = self.producers[self.streams.stream_of(reader)] else { return None };
        self.items_around(producer).into_iter().find_map(|(id, number, _)| {
            let State::Each(each) = &self.nodes[id].state else { return None };
            let is_join = each.item(number)?.joins.iter().any(|join| join.reader == reader);
            // A slow reader has yet to take what earlier items have in the spool.
            (is_join && each.holds_up_front(number) && !self.is_held_back(id)).then_some((id, number))
        })
    }

    /// The spool can't keep an item's output for this reader, so the items start again from that one, behind the one
    /// that it holds up. A `once` command can't, so its output overflows like any other stream.
    pub(in crate::execution) fn give_way_to_parked_item(&mut self, reader: ReaderId) {
        if let Some((id, number)) = self.item_holding_up(reader)
            && !self.nodes[id].step().contents.has(Contents::ONCE)
        {
            self.redo_items(id, number);
        }
    }

    pub(super) fn has_items_to_unpark(&mut self, id: NodeId) -> bool {
        !self.each(id).parking.waiting.is_empty()
    }
}
