//! Keeps a joined item for as long as its output is only on the engine that made it. If that engine is lost, this item
//! alone runs again, from the input that it has kept. A costly item also stays until it is [settled](super::settling).

use super::Item;
use crate::Time;
use crate::checkpoints::{End, Pos};
use crate::execution::{Execution, NodeId, State};
use crate::plan::Contents;
use crate::streams::StreamId;
use offshoot_graph::Provenance;

/// Past this many the oldest is dropped, and losing its engine would take the whole `each` back to it.
const LINGERING_MAX: usize = 1024;
/// The longest that an `each` whose outputs have ended waits for its items. Their reader may be waiting for it in turn.
const LAST_ITEMS_PATIENCE: Time = Time::from_secs(10);

pub(super) struct Joined {
    pub item: Item,
    /// Where its outputs begin in the node's.
    pub starts: Vec<Pos>,
    /// Of the items before it.
    pub before: Provenance,
}

impl super::Each {
    /// The first item that it could go back to.
    pub(super) fn first_kept(&self) -> u64 {
        if self.links.is_some() { 0 } else { self.head - self.lingering.len() as u64 }
    }
}

impl Execution {
    pub(super) fn is_item_at_risk(&self, item: &Item) -> bool {
        item.joins.iter().any(|join| self.streams.is_at_risk(self.streams.stream_of(join.reader)))
    }

    /// Takes the item that was the head. Going back to it must have nothing to undo but its place in the outputs.
    pub(super) fn keep_or_drop(&mut self, id: NodeId, joined: Joined) {
        let may_be_lost = self.nodes[id].step().contents.has(Contents::HAND_OFF) && self.is_item_at_risk(&joined.item);
        let number = self.each(id).head - 1;
        let may_be_lost = may_be_lost || self.awaits_settling(id, number, joined.item.frame);
        let each = self.each(id);
        let is_plain =
            !each.stopping && !each.has_failed() && joined.item.done.as_ref().is_some_and(|it| it.inner.is_empty());
        let keeps = is_plain && (may_be_lost || !each.lingering.is_empty());
        each.lingering.push_back(joined);
        self.drop_lingering(id, if keeps { LINGERING_MAX } else { 0 });
    }

    /// Drops the oldest items that are safe, and as many more as leaves `most`.
    pub(super) fn drop_lingering(&mut self, id: NodeId, most: usize) {
        if self.is_linked(id) {
            self.lingering_eaches.insert(id);
            return;
        }
        while let Some(oldest) = self.each(id).lingering.pop_front() {
            let each = self.each(id);
            let (number, has_room) = (each.head - 1 - each.lingering.len() as u64, each.lingering.len() < most);
            if has_room && (self.is_item_at_risk(&oldest.item) || self.awaits_settling(id, number, oldest.item.frame)) {
                self.each(id).lingering.push_front(oldest);
                self.lingering_eaches.insert(id);
                return;
            }
            // Work that is settled gives no cause to copy the node's whole output as well.
            let worked = self.nodes[id]
                .worked
                .saturating_sub(oldest.item.frame.map_or(Time::ZERO, |it| self.settled_work_in(it)));
            self.nodes[id].worked = worked;
            self.drop_item(id, oldest.item);
        }
    }

    pub(in crate::execution) fn wake_lingering(&mut self) {
        std::mem::take(&mut self.lingering_eaches).into_iter().for_each(|id| self.wake(id));
    }

    /// Once every item is joined: whether the node stays for those that linger, with its outputs ended. Inside another
    /// item it doesn't, since that would hold up a place, and that item lingers itself.
    pub(super) fn stays_for_last_items(&mut self, id: NodeId) -> bool {
        let (now, read) = (self.now, self.streams.pos(self.items_reader(id)).end);
        self.drop_lingering(id, LINGERING_MAX);
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        let items = || each.lingering.iter().map(|joined| &joined.item);
        let is_at_risk = || match each.links {
            // Linked items keep their results whatever has been read.
            Some(_) => self.nodes[id].outs.iter().any(|&out| self.streams.is_at_risk(out)),
            None => items().any(|item| self.is_item_at_risk(item)),
        };
        // It is asked as each item is settled, and the latest ones are the likeliest to be left.
        let linked = || each.links.iter().flat_map(|links| links.frames());
        let frames = || items().filter_map(|item| item.frame).chain(linked()).rev();
        let has_cause = (frames().any(|it| self.is_being_settled(it)) && self.is_outlasted(id)) || is_at_risk();
        if !has_cause || read != End::Full || each.stopping {
            return false;
        }
        if let Some(until) = each.ended_until {
            return now < until;
        }
        if !self.item_numbers(id).is_empty() {
            return false;
        }
        self.each(id).ended_until = Some(now + LAST_ITEMS_PATIENCE);
        self.set_alarm(now + LAST_ITEMS_PATIENCE, id);
        let (ends, stamp) = (self.each(id).ends.clone(), self.last_stamp(id));
        self.give_provenance(id);
        ends.into_iter().enumerate().for_each(|(port, end)| self.end_output(id, port, end, stamp));
        self.release_pools(id);
        true
    }

    /// A reader needs an output again from `offset`. Says whether the items that linger can give it.
    pub(in crate::execution) fn rejoin_from(&mut self, id: NodeId, out: StreamId, offset: u64) -> bool {
        let port = self.nodes[id].port_of(out);
        let State::Each(each) = &self.nodes[id].state else { return false };
        let linked = each.links.iter().flat_map(|links| links.starts.chunks(each.head_outs.len()));
        let starts = each.lingering.iter().map(|joined| &joined.starts[..]).chain(linked).chain([&each.head_outs[..]]);
        let before = starts.take_while(|starts| starts[port].offset <= offset).count() as u64;
        let is_plain = !each.stopping && !each.has_failed() && self.streams.has_references(out);
        let may_rejoin = before > 0 && (is_plain || each.links.is_some());
        if may_rejoin {
            self.rejoin(id, each.first_kept() + before - 1);
        }
        may_rejoin
    }

    /// Makes this item the head, with nothing of it joined.
    pub(super) fn rejoin(&mut self, id: NodeId, number: u64) {
        self.renew_stamp(id);
        let each = self.each(id);
        if let Some(links) = each.links.as_mut().filter(|_| number < each.head) {
            let ports = each.head_outs.len();
            each.head_outs = links.starts.drain(number as usize * ports..).take(ports).collect();
            (each.head, each.joined) = (number, links.all[number as usize].before);
        }
        while each.head > number {
            let Joined { item, starts, before } = each.lingering.pop_back().expect("it lingers");
            each.items.push_front(item);
            (each.head, each.head_outs, each.joined) = (each.head - 1, starts, before);
        }
        (each.ended_until, each.checkpointed) = (None, each.checkpointed.min(number));
        (each.head_is_needed, each.head_failure) = (false, None);
        // Stowed items go back when they are opened.
        let open = each.links.iter_mut().flat_map(|links| links.open.range_mut(number..)).map(|(_, it)| &mut it.item);
        let mut readers = Vec::new();
        for join in each.items.iter_mut().chain(open).flat_map(|item| &mut item.joins) {
            join.barriers.clear();
            readers.push(join.reader);
        }
        let starts = each.head_outs.clone();
        let node = &mut self.nodes[id];
        while node.checkpoints.pop_if(|checkpoint| super::head_of(checkpoint) > number).is_some() {}
        node.flushed = node.flushed.min(node.checkpoints.last().map_or(0, |checkpoint| checkpoint.progress()));
        node.outs.iter().zip(starts).for_each(|(&out, start)| self.streams.truncate(out, start));
        readers.into_iter().for_each(|reader| self.streams.seek(reader, Pos::START));
        if self.is_linked(id) {
            self.recount_joined(id);
        }
        self.note_dirty(id);
        self.wake(id);
    }
}
