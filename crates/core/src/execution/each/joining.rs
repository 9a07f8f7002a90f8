//! Copies the head item's outputs to the node's own, and moves on to the next item.

use super::editions::{Editor, origin_of};
use super::homing::Homing;
use super::lineage::Record;
use super::remaking::Remaker;
use super::{Item, Join, Keeper, Stitcher};
use crate::checkpoints::{Checkpoint, End, Pos, Stamp};
use crate::execution::Execution;
use crate::execution::{NodeId, Parent, State, provenance};
use crate::plan::Contents;
use crate::streams::{Next, Part, ReaderId, Reading};
use offshoot_graph::{Failure, Shape};

/// An item that is taken back further than this many of its own barriers starts its output again.
const INNER_BARRIERS_MAX: usize = 64;
/// A batch of joins has one linked item for this much of the budget, of which it takes a few hundredths.
const WORK_BYTES_A_JOIN: u64 = 256 << 10;
/// What a finished sink takes, here and in the root's store of outputs, with its share of the commit that acknowledges it.
const WAITING_SINK_BYTES: u64 = 2560;

fn has_failures(last: &Checkpoint) -> bool {
    !last.uncaught.is_none() || last.outs.iter().any(|pos| pos.end.is_failure())
}

impl Execution {
    fn head_join(&mut self, id: NodeId, port: usize) -> &mut Join {
        let head = self.each(id).head;
        &mut self.item(id, head).joins[port]
    }

    fn head_item(&self, id: NodeId) -> &Item {
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        each.item(each.head).expect("it is being joined")
    }

    /// Says whether the node is still running afterwards.
    pub(super) fn join_items(&mut self, id: NodeId) -> bool {
        let ports = self.nodes[id].outs.len();
        // Joining a linked item opens it, and it is stowed again only when the node next runs.
        let batch = if self.is_linked(id) { self.limits.work_bytes / WORK_BYTES_A_JOIN + 1 } else { u64::MAX };
        self.each(id).lineage.holds_up_join = false;
        let end_of_batch = self.each(id).head.saturating_add(batch);
        while self.each(id).head < self.each(id).end().min(end_of_batch) && self.may_join_head(id) {
            if Homing::of(self, id).holds_up_join() {
                break;
            }
            let joined = (0..ports).filter(|&port| self.join_output(id, port)).count() == ports;
            let each = self.each(id);
            let is_filling = (each.items.len() == 1 && each.filling.is_some())
                || each.items.front().is_some_and(|it| it.refill.is_some());
            if !joined || is_filling || self.head_item(id).done.is_none() {
                break;
            }
            if !self.is_head_vouched_for(id) {
                break;
            }
            self.note_failures(id);
            self.retire(id);
            if !self.end_search_if_failed(id) {
                return false;
            }
        }
        true
    }

    /// Takes on what failed in the head item, after a last checkpoint before it.
    fn note_failures(&mut self, id: NodeId) {
        let each = self.each(id);
        let checkpoint = each.item(each.head).and_then(|head| head.done.as_ref()).expect("it is done");
        if each.head_failure.is_none() && !each.cut_short && !has_failures(checkpoint) {
            return;
        }
        let checkpoint = checkpoint.clone();
        self.checkpoint_each(id);
        self.take_on_failures(id, &checkpoint);
        self.fail_search(id);
    }

    fn take_on_failures(&mut self, id: NodeId, checkpoint: &Checkpoint) {
        self.each(id).uncaught.add(&checkpoint.uncaught);
        for (port, pos) in checkpoint.outs.iter().enumerate().filter(|(_, pos)| pos.end.is_failure()) {
            self.join_end(id, port, pos.end);
        }
    }

    /// Takes on how an item's output, or the stream of items, has ended. Of several caught failures a result ends in the
    /// first, since its readers get no further. The stream of failures ends in the outermost, which skips each `try` inside.
    pub(super) fn join_end(&mut self, id: NodeId, port: usize, next: End) {
        let node = &self.nodes[id];
        let shape = &node.plan.wires[node.step().node.outputs[port] as usize].shape;
        let is_result = !matches!(&**shape, Shape::Stream(item) if *item == Failure::ty());
        let end = &mut self.each(id).ends[port];
        if !(is_result && matches!((*end, next), (End::Caught(_), End::Caught(_)))) {
            *end = next.max(*end);
        }
    }

    /// Says whether all of this output of the head item has been joined.
    fn join_output(&mut self, id: NodeId, port: usize) -> bool {
        let (is_result, each) = (port < self.results(id).len(), self.each(id));
        let dropping = each.ends[port].is_failure() || (each.stopping && is_result);
        let head = each.head;
        let Some(&Join { reader, .. }) = self.item(id, head).joins.get(port) else {
            return dropping || Remaker::of(self, id).replay(port);
        };
        let out = self.nodes[id].outs[port];
        if let Some(offset) = self.streams.rollback(reader) {
            self.roll_back_join(id, port, offset);
            // Its readers may want it again, so they have their say before more is passed over.
            if self.each(id).stopping {
                self.wake(id);
                return false;
            }
        }
        if self.each(id).stopping {
            self.head_join(id, port).has_gap |= is_result;
        } else if self.head_join(id, port).has_gap {
            self.roll_back_join(id, port, 0);
        }
        if self.is_let_go(id, port) {
            self.streams.stop(reader);
            return self.streams.finish_reading(reader);
        }
        if !dropping && !Remaker::of(self, id).replay(port) {
            return false;
        }
        loop {
            let (from, room) = (self.streams.pos(reader), if dropping { u64::MAX } else { self.streams.room(out) });
            let next = self.streams.look(reader, room, if is_result { Reading::References } else { Reading::Bytes });
            if matches!(next, Next::Pieces(_) | Next::End) && self.streams.take_news(reader, from) {
                self.streams.freshen(out);
            }
            match next {
                Next::Wait => return false,
                Next::End => return true,
                Next::Barrier => {
                    if self.streams.is_firm_awaited(out) {
                        self.streams.await_firm(self.streams.stream_of(reader));
                    }
                    let is_firm = self.streams.is_firm(reader);
                    self.item(id, head)
                        .transcripts
                        .get_mut(port)
                        .into_iter()
                        .for_each(|it| it.add_barrier(from, is_firm));
                    self.join_barrier(id, port, from, is_firm);
                }
                Next::Pieces(pieces) => {
                    self.streams.advance(reader, pieces[pieces.len() - 1].1);
                    if let (false, Part::Here(piece)) = (is_result, &pieces[0].0) {
                        self.note_needed_failure(id, piece);
                    }
                    if self.streams.is_download(self.streams.stream_of(reader)) {
                        self.streams.note_download(out);
                    }
                    let stamp = self.own_stamp_of_head(id);
                    Keeper::of(self, id).transcribe(port, &pieces, stamp);
                    self.mark_join(id, port, self.streams.pos(reader), stamp);
                    self.streams.forward(out, from, pieces.into_iter().filter(|_| !dropping));
                }
            }
        }
    }

    /// Passes on a barrier that is at `inside` in the head item's output.
    pub(super) fn join_barrier(&mut self, id: NodeId, port: usize, inside: Pos, is_firm: bool) {
        let (out, head) = (self.nodes[id].outs[port], self.each(id).head);
        let joined = self.streams.head(out);
        if let Some(Join { barriers, .. }) = self.item(id, head).joins.get_mut(port) {
            barriers.drain(..barriers.len().saturating_sub(INNER_BARRIERS_MAX));
            barriers.push((inside, joined));
        }
        self.streams.checkpoint_barrier(out, is_firm && self.is_item_firm(id, self.head_item(id)));
    }

    /// Says what the head item's output rests on, which is about to be joined up to `end`.
    pub(super) fn mark_join(&mut self, id: NodeId, port: usize, end: Pos, own: Option<Stamp>) {
        let stamp = own.unwrap_or_else(|| Stitcher::of(self, id).stamp_for(port, end.mark));
        let out = self.nodes[id].outs[port];
        self.streams.mark(out, stamp);
        self.streams.set_provenance(out, self.each_provenance(id, end.waited_for()));
    }

    /// If what the head item gives rests on the item alone, a replay has the same stamp.
    fn own_stamp_of_head(&self, id: NodeId) -> Option<Stamp> {
        let node = &self.nodes[id];
        let State::Each(each) = &node.state else { unreachable!("it is a running each") };
        let varies = |&outer: &ReaderId| self.streams.is_nondeterministic(self.streams.stream_of(outer));
        let is_plain = !node.step().contents.has(Contents::COMMAND)
            && each.links.is_none()
            && !node.inputs()[1..].iter().any(varies)
            && each.items[0].body.is_none_or(|body| self.streams.marks(body).is_uniform());
        self.head_item(id).frame.filter(|_| is_plain).map(|frame| self.frame_stamp(frame))
    }

    /// The head item took back some of what was joined.
    pub(super) fn roll_back_join(&mut self, id: NodeId, port: usize, offset: u64) {
        let item_start = (Pos::START, self.each(id).head_outs[port]);
        let join = self.head_join(id, port);
        join.has_gap = false;
        join.barriers.retain(|(inside, _)| inside.offset <= offset);
        let (reader, (inside, joined)) = (join.reader, join.barriers.last().copied().unwrap_or(item_start));
        self.streams.seek(reader, inside);
        let head = self.each(id).head;
        self.item(id, head).transcripts.get_mut(port).into_iter().for_each(|it| it.truncate(inside.offset));
        self.renew_stamp(id);
        if port == self.results(id).len() {
            self.each(id).head_failure = None;
        }
        self.streams.roll_back(self.nodes[id].outs[port], joined);
    }

    /// Whether no retry upstream can take the item back. The stream of items may show that well ahead of its reader.
    fn is_item_firm(&self, id: NodeId, item: &Item) -> bool {
        let read = match (item.frame.map(|frame| &self.frames[frame].parent), &item.seed) {
            (Some(&Parent::Item { read, .. }), _) => read,
            (_, Some(seed)) => seed.read,
            _ => return true,
        };
        let items = self.streams.stream_of(self.items_reader(id));
        !self.is_item_revocable(id, read)
            || self.streams.head(items).ended()
            || read.offset <= self.streams.firm_offset(items)
    }

    fn put_barriers(&mut self, id: NodeId, is_firm: bool) {
        if !is_firm {
            self.hurry_if_awaited(id, self.items_reader(id));
        }
        let has_ended = |&outer: &ReaderId| self.streams.head(self.streams.stream_of(outer)).ended();
        let mut outer = self.nodes[id].inputs().iter().enumerate().skip(1);
        let is_firm = is_firm && outer.all(|(input, reader)| !self.is_revocable(id, input) || has_ended(reader));
        if !self.each(id).stopping {
            self.nodes[id].outs.iter().for_each(|&out| self.streams.checkpoint_barrier(out, is_firm));
        }
    }

    /// All the items so far have turned out to be firm. If some have yet to be joined, their barriers will say that.
    pub(super) fn confirm_joined_items(&mut self, id: NodeId) {
        if self.each(id).items.is_empty() && !self.is_linked(id) && self.is_revocable(id, 0) {
            self.put_barriers(id, true);
        }
    }

    /// Moves on from a joined item.
    fn retire(&mut self, id: NodeId) {
        let is_firm = self.is_item_firm(id, self.head_item(id));
        let checkpoint = self.head_item(id).done.clone().expect("it is done");
        let on_editions = Editor::note_joined(self, id);
        self.witness_outer_but(id, &checkpoint, &on_editions);
        self.note_origins(id, &checkpoint);
        let frame = self.head_item(id).frame;
        Stitcher::of(self, id).end_item(frame);
        let head_outs: Vec<Pos> = self.nodes[id].outs.iter().map(|&out| self.streams.head(out)).collect();
        let each = self.each(id);
        let starts = std::mem::replace(&mut each.head_outs, head_outs);
        (each.head, each.rereads, each.head_is_needed) = (each.head + 1, 0, false);
        let before = each.joined;
        each.joined = before.and(provenance::of_item(&checkpoint));
        let waiting_bytes = checkpoint.inner.len() as u64 * WAITING_SINK_BYTES;
        if let Some(links) = &mut each.links {
            links.note_joined(each.head - 1, starts, before, waiting_bytes > 0 || has_failures(&checkpoint));
            links.charge.add(waiting_bytes);
            self.wake(id);
        } else {
            let item = each.items.pop_front().expect("there is a head");
            self.review_lead(id, &item);
            Keeper::of(self, id).keep(Record { item, starts, before });
            self.nodes[id].charge.add(waiting_bytes);
        }
        self.each(id).sinks.extend(checkpoint.inner);
        self.put_barriers(id, is_firm);
        let (start, node) = (self.head_start(id), &self.nodes[id]);
        let moved = start.offset + node.outs.iter().map(|&out| self.streams.head(out).offset).sum::<u64>();
        let checkpointed = node.checkpoints.last().map_or(0, |checkpoint| checkpoint.progress() / 2);
        if node.step().nondeterministic || moved >= checkpointed + self.limits.checkpoint_every_bytes {
            self.checkpoint_each(id);
        }
        self.note_dirty(id);
    }

    /// `checkpoint` is an item's last. One that was skipped has read nothing.
    pub(super) fn witness_outer(&mut self, id: NodeId, checkpoint: &Checkpoint) {
        self.witness_outer_but(id, checkpoint, &[]);
    }

    fn witness_outer_but(&mut self, id: NodeId, checkpoint: &Checkpoint, left_out: &[usize]) {
        let seen = (1..self.nodes[id].inputs().len()).rev().zip(checkpoint.ins.iter().rev());
        for (input, &seen) in seen.filter(|(input, _)| !left_out.contains(input)) {
            self.witness(self.nodes[id].inputs()[input], seen);
        }
    }

    /// Tells the outputs which attempt at the head item they have just been given, for their [editions](super::editions).
    fn note_origins(&mut self, id: NodeId, last: &Checkpoint) {
        let (contents, is_linked) = (self.nodes[id].step().contents, self.is_linked(id));
        if !contents.has(Contents::HAND_OFF) || contents.has(Contents::ONCE) || is_linked {
            return;
        }
        for port in 0..self.nodes[id].outs.len() {
            let (out, each) = (self.nodes[id].outs[port], self.each(id));
            let (head, start) = (each.head, each.head_outs[port].offset);
            if last.outs[port].end == End::Full && start + last.outs[port].offset == self.streams.head(out).offset {
                self.streams.note_origin(out, start, || origin_of(head, last, port));
            }
        }
    }

    /// Works out anew what the joined linked items have left in the node, once some are no longer joined.
    pub(super) fn recount_joined(&mut self, id: NodeId) {
        let each = self.each(id);
        (each.uncaught, each.sinks) = Default::default();
        each.ends.fill(End::Full);
        let head = each.head;
        self.links(id).with_traces.split_off(&head);
        for number in self.links(id).with_traces.clone() {
            let checkpoint = self.last_checkpoint_of(id, number).expect("it is joined");
            self.take_on_failures(id, &checkpoint);
            self.each(id).sinks.extend(checkpoint.inner);
        }
    }

    /// Records the furthest that any item has read of an outer connection, so that the node hears if that is rolled back.
    /// Of a search, it also says which items count.
    fn witness(&mut self, reader: ReaderId, seen: Pos) {
        let stream = self.streams.stream_of(reader);
        let is_further = seen.rank() > self.streams.pos(reader).rank();
        let is_news = match self.streams.is_nondeterministic(stream) {
            true => is_further || self.streams.is_idle(reader),
            false => is_further && self.streams.is_from_search(stream),
        };
        if is_news {
            self.streams.stop_at(reader, seen);
        }
    }
}
