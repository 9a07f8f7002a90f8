//! Copies the head item's outputs to the node's own, and moves on to the next item.

use super::{Item, Join};
use crate::checkpoints::Pos;
use crate::execution::Execution;
use crate::execution::NodeId;
use crate::execution::recovery::Going;
use crate::streams::{Next, ReaderId};

/// An item that is taken back further than this many of its own boundaries starts its output again.
const INNER_BOUNDARIES_MAX: usize = 64;

impl Execution {
    fn head_join(&mut self, id: NodeId, port: usize) -> &mut Join {
        &mut self.each(id).items[0].joins[port]
    }

    /// Says whether the node is still running afterwards.
    pub(super) fn join_items(&mut self, id: NodeId) -> bool {
        let ports = self.nodes[id].outs.len();
        while !self.each(id).items.is_empty() {
            let joined = (0..ports).filter(|&port| self.join_output(id, port)).count() == ports;
            let each = self.each(id);
            if !joined || each.items[0].done.is_none() || (each.items.len() == 1 && each.filling.is_some()) {
                break;
            }
            self.note_failures(id);
            let item = self.each(id).items.pop_front().expect("there is a head");
            if !self.retire(id, item) {
                self.go_back(id, Going::ToRetract, |_| false);
                return false;
            }
        }
        true
    }

    /// Takes on what failed in the head item, after a last mark before it.
    fn note_failures(&mut self, id: NodeId) {
        let each = self.each(id);
        let mark = each.items[0].done.as_ref().expect("it is done");
        if mark.trouble.is_none() && !each.cut_short && !mark.outs.iter().any(|pos| pos.end.is_failure()) {
            return;
        }
        let (trouble, outs) = (mark.trouble.clone(), mark.outs.clone());
        self.mark_each(id);
        let each = self.each(id);
        each.trouble.add(&trouble);
        for (end, pos) in each.ends.iter_mut().zip(outs).filter(|(_, pos)| pos.end.is_failure()) {
            *end = pos.end.max(*end);
        }
    }

    /// Says whether all of this output of the head item has been joined.
    fn join_output(&mut self, id: NodeId, port: usize) -> bool {
        let (reader, out) = (self.head_join(id, port).reader, self.nodes[id].outs[port]);
        if let Some(offset) = self.streams.retraction(reader) {
            self.retract_join(id, port, offset);
        }
        if self.each(id).stopping {
            self.streams.stop(reader);
            return self.streams.finish_reading(reader);
        }
        let dropping = self.each(id).ends[port].is_failure();
        loop {
            let (from, room) = (self.streams.pos(reader), if dropping { u64::MAX } else { self.streams.room(out) });
            let next = self.streams.peek(reader, room);
            if matches!(next, Next::Pieces(_) | Next::End) && self.streams.take_news(reader, from) {
                self.streams.freshen(out);
            }
            match next {
                Next::Wait => return false,
                Next::End => return true,
                Next::Boundary => {
                    let joined = self.streams.head(out);
                    let boundaries = &mut self.head_join(id, port).boundaries;
                    boundaries.drain(..boundaries.len().saturating_sub(INNER_BOUNDARIES_MAX));
                    boundaries.push((from, joined));
                    self.streams.mark_boundary(out);
                }
                Next::Pieces(pieces) => {
                    self.streams.advance(reader, pieces[pieces.len() - 1].1);
                    self.streams.produce(out, pieces.into_iter().map(|(piece, _)| piece).filter(|_| !dropping));
                }
            }
        }
    }

    /// The head item took back some of what was joined.
    fn retract_join(&mut self, id: NodeId, port: usize, offset: u64) {
        let item_start = (Pos::START, self.each(id).head_outs[port]);
        let join = self.head_join(id, port);
        join.boundaries.retain(|(inside, _)| inside.offset <= offset);
        let (reader, (inside, joined)) = (join.reader, join.boundaries.last().copied().unwrap_or(item_start));
        self.streams.seek(reader, inside);
        self.streams.retract(self.nodes[id].outs[port], joined);
    }

    pub(super) fn stop_joining(&mut self, id: NodeId) {
        let joins = self.each(id).items.iter().flat_map(|item| &item.joins);
        let readers: Vec<ReaderId> = joins.map(|join| join.reader).collect();
        readers.into_iter().for_each(|reader| self.streams.stop(reader));
    }

    /// Drops a joined item. Says whether it saw the same outer connections as those before it.
    fn retire(&mut self, id: NodeId, mut item: Item) -> bool {
        let mark = item.done.take().expect("it is done");
        let outer = &mark.ins[usize::from(item.body.is_some())..];
        let agrees = outer.iter().enumerate().all(|(at, &seen)| self.witness(self.nodes[id].inputs()[1 + at], seen));
        self.drop_item(id, item);
        let head_outs: Vec<Pos> = self.nodes[id].outs.iter().map(|&out| self.streams.head(out)).collect();
        let each = self.each(id);
        (each.head, each.head_outs, each.rereads) = (each.head + 1, head_outs, 0);
        each.sinks.extend(mark.inner);
        if !each.stopping {
            (0..self.nodes[id].outs.len()).for_each(|port| self.streams.mark_boundary(self.nodes[id].outs[port]));
        }
        let (start, node) = (self.head_start(id), &self.nodes[id]);
        let moved = start.offset + node.outs.iter().map(|&out| self.streams.head(out).offset).sum::<u64>();
        let marked = node.marks.last().map_or(0, |mark| mark.progress() / 2);
        if node.step().tainted || moved >= marked + self.limits.mark_every_bytes {
            self.mark_each(id);
        }
        self.note_dirty(id);
        self.check_remembered_items(id);
        agrees
    }

    /// Records how a tainted outer connection ended for an item, so that the node hears if that is retracted.
    fn witness(&mut self, reader: ReaderId, seen: Pos) -> bool {
        if self.streams.is_tainted(self.streams.pipe_of(reader)) {
            if !self.streams.is_idle(reader) {
                return self.streams.pos(reader) == seen;
            }
            self.streams.stop_at(reader, seen);
        }
        true
    }
}
