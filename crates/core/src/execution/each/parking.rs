//! An item that waits only for its sink's result gives up its place. That result may wait for the end of the command that
//! makes the items, so otherwise the `each` would stop after `width` of them.
//!
//! Such an item is *parked*. It needs a place again before it starts a command or a hand-off. Later
//! items may have every place by then, and their output can't be joined before its own. So the first of them gets the
//! whole spool, and gives way if that is not enough.
//!
//! A finished item that has to run again, because its output is lost, is parked in the same way while there is no place.
//! Later items didn't expect to wait for it, and may do so in other ways. So the last of them also gives way if they all stand
//! still, and in a search, where they may never end. An item with a `once` command can't, so there the lost one starts beside it.

use crate::Time;
use crate::execution::hand_offs::pool_owner;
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
    /// Those of them that had finished, and so have no `once` command left to start.
    lost: BTreeSet<u64>,
    /// Once a lost item has been parked, when it next looks whether those that have the places get on.
    review_at: Option<Time>,
}

impl Parking {
    /// The item has finished, or starts afresh.
    pub fn remove(&mut self, number: u64) {
        self.parked.remove(&number);
        self.waiting.remove(&number);
        self.lost.remove(&number);
    }
}

impl super::Each {
    /// Whether the first unfinished item waits for a place, and this is the first that has one. It must then get memory
    /// as that item would, or neither could go on.
    pub(super) fn holds_up_front(&self, number: u64) -> bool {
        self.parking.waiting.contains_key(&self.front)
            && self.has_place(number)
            && !(self.front..number).rev().any(|it| self.has_place(it))
    }

    fn has_place(&self, number: u64) -> bool {
        !self.parking.parked.contains(&number) && self.item(number).is_some_and(|it| it.done.is_none())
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
        let has_parked = |node| matches!(&self.nodes[node].state, State::Each(it) if !it.parking.parked.is_empty());
        let item = |frame: FrameId| match self.frames[frame].parent {
            Parent::Item { node, number, .. } if self.frames[frame].plan.has_gates || has_parked(node) => {
                Some((node, number, frame))
            }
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

    /// The item had finished, and now counts as running. An item with a `live` command might never free its place.
    pub(super) fn park_if_placeless(&mut self, id: NodeId, number: u64) {
        let may_wait = !self.is_linked(id) && !self.nodes[id].step().contents.has(Contents::LIVE);
        if may_wait && self.places_taken(id) > self.each(id).width {
            self.each(id).parking.parked.insert(number);
            self.each(id).parking.lost.insert(number);
            self.review_places_later(id);
        }
    }

    fn review_places_later(&mut self, id: NodeId) {
        let due = self.now + self.placement.standstill_time();
        if *self.each(id).parking.review_at.get_or_insert(due) == due {
            self.set_alarm(due, id);
        }
    }

    fn review_places(&mut self, id: NodeId) {
        let now = self.now;
        let each = self.each(id);
        if each.parking.review_at.take_if(|due| *due <= now).is_none() || each.parking.parked.is_empty() {
            return;
        }
        let (front, is_stopping) = (each.front, each.stopping);
        let last = (front..each.end()).rfind(|&number| each.has_place(number));
        let (waits, is_lost) = (each.parking.waiting.contains_key(&front), each.parking.lost.contains(&front));
        let is_due = waits && (is_lost && self.search(id).is_some() || self.stands_still(id));
        self.review_places_later(id);
        match last.filter(|_| !is_stopping && !self.nodes[id].step().contents.has(Contents::ONCE)) {
            _ if !is_due => {}
            Some(last) => self.redo_items(id, last),
            // They are taken to have freed a place, since they do nothing with it.
            None => self.unpark(id, front),
        }
    }

    /// Whether nothing inside the node has worked for long.
    fn stands_still(&self, id: NodeId) -> bool {
        let is_its = |frame| matches!(self.frames[frame].parent, Parent::Item { node, .. } if node == id);
        let is_inside = |node: NodeId| self.ancestry(self.nodes[node].frame).any(is_its);
        !self.commands.nodes().any(is_inside)
            && !self.hand_offs.iter().any(|(it, &node)| self.placement.has_worked_lately(it) && is_inside(node))
    }

    /// Of the width, but for the items of a pool that keeps to it by itself.
    pub(super) fn places_taken(&mut self, id: NodeId) -> u64 {
        let in_pool = self.placement.items_in_narrow_pool(pool_owner(id)) as u64;
        (self.placed_items(id) + self.duplicates_in(id)).saturating_sub(in_pool)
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
        self.review_places(id);
        while !self.each(id).parking.parked.is_empty()
            && self.places_taken(id) < self.each(id).width
            && let Some(number) = self.next_to_unpark(id)
        {
            self.unpark(id, number);
        }
    }

    fn unpark(&mut self, id: NodeId, number: u64) {
        let nodes = self.each(id).parking.waiting.remove(&number).unwrap_or_default();
        self.each(id).parking.remove(number);
        nodes.into_iter().for_each(|node| self.wake(node));
    }

    /// A settled item's result is about to come. If later items got all the places first, their output could fill the
    /// spool while it waited for one of them to end.
    fn next_to_unpark(&mut self, id: NodeId) -> Option<u64> {
        let (first, front) = (*self.each(id).parking.parked.first()?, self.each(id).front);
        // That one starts whether or not there is a place.
        if self.each(id).item(front).and_then(|item| item.frame).is_some_and(|it| super::ranking::is_held(self, it)) {
            return None;
        }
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

    /// This reader holds its stream's producer back. If it waits for a lost item that waits for that producer's place, and
    /// `once` rules out giving way, the lost item starts.
    pub(in crate::execution) fn start_lost_item_for(&mut self, reader: ReaderId) {
        let Some((id, _)) = self.item_holding_up(reader) else { return };
        let (runs_once, each) = (self.nodes[id].step().contents.has(Contents::ONCE), self.each(id));
        let front = each.front;
        if runs_once && each.parking.lost.contains(&front) {
            self.unpark(id, front);
        }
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
