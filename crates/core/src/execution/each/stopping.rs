//! What an `each` does once its readers stop, and which of its items they need.
//!
//! One that holds a command, a sink or a `fail` runs every item. Any other, and one with `stop_early`, drops the items
//! that no reader has come to. With `stop_early` the failures are the last output, and an item is joined only once it has
//! succeeded or is needed, so it is always known whether its failure counts.

use crate::Outcome;
use crate::checkpoints::{Checkpoint, Cut, End, Uncaught};
use crate::execution::demand::Trace;
use crate::execution::recovery::Going;
use crate::execution::{Execution, NodeId, State};
use crate::plan::Contents;
use crate::streams::{ReaderId, StreamId};
use crate::wire::Need;
use bytes::Bytes;
use offshoot_graph::{Failure, OnFailure, Op, Piece, item};

impl super::Each {
    /// Whether a command has failed in one of the items that have ended.
    pub(in crate::execution) fn holds_unfinished(&self) -> bool {
        let mut ended = self.items.iter().filter_map(|item| item.done.as_ref());
        self.uncaught.unfinished || ended.any(Checkpoint::holds_unfinished)
    }
}

impl Execution {
    /// With `stop_early`, what becomes of a failure that counts.
    pub(super) fn search(&self, id: NodeId) -> Option<OnFailure> {
        if let Op::Each { stop_early, .. } = self.nodes[id].step().node.op { stop_early } else { None }
    }

    /// The outputs that the program reads.
    pub(super) fn results(&self, id: NodeId) -> &[StreamId] {
        let outs = &self.nodes[id].outs;
        &outs[..outs.len() - usize::from(self.search(id).is_some())]
    }

    pub(super) fn runs_every_item(&self, id: NodeId) -> bool {
        let has_effects = self.nodes[id].step().contents.has(Contents::EFFECTS);
        self.results(id).is_empty() || self.is_linked(id) || (has_effects && self.search(id).is_none())
    }

    /// Says whether the node is still running afterwards.
    pub(super) fn stop_if_unwanted(&mut self, id: NodeId) -> bool {
        let (results, step) = (self.results(id), self.nodes[id].step());
        let unwanted = !results.is_empty() && results.iter().all(|&out| self.streams.is_unwanted(out));
        let (saves, varies) =
            (step.contents.has(Contents::SINK) || step.contents.has(Contents::ONCE), step.nondeterministic);
        if self.each(id).stopping {
            return unwanted || self.go_on(id);
        }
        if !unwanted || saves || self.is_linked(id) {
            return true;
        }
        self.checkpoint_each(id);
        let each = self.each(id);
        (each.stopping, each.stopped_at) = (true, each.head);
        if !self.runs_every_item(id) {
            if !varies && self.search(id).is_none() {
                self.finish(id, End::Short, Bytes::new(), Cut::new());
                return false;
            }
            let kept = usize::from(self.has_begun_on_head(id));
            self.drop_items_from(id, kept);
        }
        let each = self.each(id);
        (each.head..each.head + each.items.len() as u64).for_each(|number| self.stop_joining(id, number));
        true
    }

    /// A reader that had stopped is back, as after a retry or a loss. Says whether the node is still running afterwards.
    fn go_on(&mut self, id: NodeId) -> bool {
        let waits = |&out: &StreamId| {
            self.streams.live_readers(out).into_iter().flatten().any(|it| self.streams.is_drained(it))
        };
        let is_awaited = self.results(id).iter().any(waits);
        let (has_all_items, reader, each) = (self.runs_every_item(id), self.items_reader(id), self.each(id));
        if each.head == each.stopped_at {
            // The item that is under way goes on, with its count of retries.
            (each.stopping, each.exhausted) = (false, each.exhausted && has_all_items);
            each.dropped_from.take().into_iter().for_each(|start| self.streams.seek(reader, start));
            self.limit_pools(id);
        } else if is_awaited {
            self.go_back(id, Going::ToReplay, |_| true);
            return false;
        }
        true
    }

    /// Whether a reader may have seen some of the head item, which must then end so that what it read is known.
    fn has_begun_on_head(&mut self, id: NodeId) -> bool {
        let heads: Vec<_> = self.nodes[id].outs.iter().map(|&out| self.streams.head(out)).collect();
        let each = self.each(id);
        !each.items.is_empty() && (each.head_is_needed || heads != each.head_outs)
    }

    fn drop_items_from(&mut self, id: NodeId, kept: usize) {
        let each = self.each(id);
        let dropped = each.items.split_off(kept);
        each.running -= dropped.iter().filter(|item| item.done.is_none()).count() as u64;
        each.front = each.front.min(each.head + kept as u64);
        if let Some(first) = dropped.front() {
            (each.filling, each.cut_short, each.dropped_from) = (None, false, Some(first.start));
        }
        dropped.into_iter().rev().for_each(|item| self.drop_item(id, item));
    }

    /// Whether this output of the items is no longer read. Where every failure counts, one that could fail still is.
    pub(super) fn is_let_go(&mut self, id: NodeId, port: usize) -> bool {
        if self.is_linked(id) {
            return self.streams.live_readers(self.nodes[id].outs[port]).is_none();
        }
        let each = self.each(id);
        let (stopping, body) = (each.stopping, each.body);
        let could_fail =
            |plan: &crate::plan::Plan| plan.wires[plan.outputs[port] as usize].risks.has(Contents::REJECTS);
        stopping && port < self.results(id).len() && !(self.runs_every_item(id) && could_fail(&self.plans[&body]))
    }

    pub(super) fn stop_joining(&mut self, id: NodeId, number: u64) {
        for port in 0..self.item(id, number).joins.len() {
            let each = self.each(id);
            let at = (number - each.head) as usize;
            if self.is_let_go(id, port) {
                let join = &mut self.each(id).items[at].joins[port];
                join.has_gap = true;
                let reader = join.reader;
                self.streams.stop(reader);
            }
        }
    }

    /// Whether it has `stop_early` and an item that has failed, which no reader can get past.
    pub(super) fn has_failed_item(&self, id: NodeId) -> bool {
        let (State::Each(each), Some(_)) = (&self.nodes[id].state, self.search(id)) else { return false };
        let has_failure = |done: &Checkpoint| {
            done.outs.last().is_some_and(|failures| failures.offset > 0) || done.uncaught.first().is_some()
        };
        each.items.iter().filter_map(|item| item.done.as_ref()).any(has_failure)
    }

    pub(super) fn may_join_head(&mut self, id: NodeId) -> bool {
        if self.search(id).is_none() || self.each(id).head_is_needed || self.each(id).items[0].seed.is_some() {
            return true;
        }
        let head = &self.each(id).items[0];
        let (is_done, failures) = (head.done.is_some(), head.joins.last().expect("it gives its failures").reader);
        let has_passed = head.done.as_ref().is_some_and(|done| done.uncaught.first().is_none());
        let failures = self.streams.head(self.streams.stream_of(failures));
        if has_passed && failures.ended() && failures.offset == 0 {
            return true;
        }
        let outputs: Vec<_> = self.each(id).items[0].joins.iter().map(|join| join.reader).collect();
        let is_blocked = outputs.into_iter().any(|join| self.streams.held_by(self.streams.stream_of(join)).is_some());
        let (results, trace) = (self.results(id).to_vec(), &mut Trace::new(is_done || is_blocked));
        let need = match results.is_empty() {
            true => self.need_of_frame(self.nodes[id].frame, trace),
            false => self.need_of_any(&results, trace),
        };
        self.each(id).head_is_needed = need.is_sure();
        if need.is_sure() {
            self.ask_sooner()
        } else {
            self.ask_again(id)
        }
        need.is_sure()
    }

    /// `piece` is of the head item's failures.
    pub(super) fn note_needed_failure(&mut self, id: NodeId, piece: &Piece) {
        let failure = Failure::from_value(&item::take(&mut piece.parts().1.clone()));
        self.end_run_for_item(id, &failure);
        self.each(id).head_failure.get_or_insert(failure);
    }

    fn end_run_for_item(&mut self, id: NodeId, failure: &Failure) {
        if self.search(id) == Some(OnFailure::EndRun) {
            self.fail(Outcome::of_failure(failure));
        }
    }

    /// Has the results end in the head item's failure, if it has one.
    pub(super) fn fail_search(&mut self, id: NodeId) {
        let (results, is_caught) = (self.results(id).len(), self.search(id) == Some(OnFailure::Catch));
        // A command's failure comes with the item's last checkpoint, so that nothing acknowledges it.
        let is_search = self.search(id).is_some();
        let each = self.each(id);
        if let Some(failure) = each.uncaught.first().filter(|_| is_search).cloned() {
            each.ends.fill(End::Failed);
            return self.end_run_for_item(id, &failure);
        }
        let Some(failure) = &each.head_failure else { return };
        if !is_caught {
            each.uncaught.add(&Uncaught::new(failure.clone(), true));
        }
        let failed = if is_caught { End::Caught(0) } else { End::Failed };
        each.ends[..results].iter_mut().for_each(|end| *end = failed.max(*end));
    }

    /// No reader can get past a failure, so no later item is needed. Says whether the node is still running afterwards.
    pub(super) fn end_search_if_failed(&mut self, id: NodeId) -> bool {
        let results = self.search(id).map_or(0, |_| self.results(id).len());
        let is_search = self.search(id).is_some();
        let each = self.each(id);
        let has_failed = each.head_failure.is_some()
            || (is_search && each.uncaught.first().is_some())
            || (results > 0 && each.ends[..results].iter().all(|end| end.is_failure()));
        if has_failed {
            self.finish_each(id);
        }
        !has_failed
    }

    /// What the node needs of its items, or of an item's output.
    pub(in crate::execution) fn need_of_each(&mut self, id: NodeId, reader: ReaderId, trace: &mut Trace) -> Need {
        // An item that has yet to start will ask for itself.
        if self.each(id).keepers.contains(&reader) {
            return Need::Unsure;
        }
        if self.runs_every_item(id) {
            return self.need_of_frame(self.nodes[id].frame, trace);
        }
        if !self.streams.is_drained(reader) {
            self.clear_the_way(&self.nodes[id].outs.clone(), trace);
            return Need::Unsure;
        }
        let (results, is_items) = (self.results(id).to_vec(), reader == self.items_reader(id));
        let each = self.each(id);
        let joins: Vec<_> = each.items.iter().take(1).flat_map(|head| &head.joins).map(|join| join.reader).collect();
        let need = match (each.filling, joins.iter().position(|&join| join == reader)) {
            (Some(body), _) if is_items => {
                // No later item can start until the body has passed.
                // A step that has stopped reading it may not finish until then either.
                let (is_alone, has_finished) = (each.items.len() == 1, each.running == 0);
                let is_last_left =
                    is_alone && (has_finished || joins.iter().all(|&join| self.streams.pos(join).ended()));
                let own = self.need_of(body, trace);
                if is_last_left { own.max(self.need_of_any(&results, trace)) } else { own }
            }
            (None, _) if is_items && joins.is_empty() => self.need_of_any(&results, trace),
            (_, Some(_)) if each.head_is_needed => Need::Next,
            // A reader that has had all of its own part waits for the whole item to end.
            (_, Some(port)) => {
                let waits = |(at, &join): (usize, &ReaderId)| at == port || self.streams.pos(join).ended();
                let waiting = results.iter().zip(joins.iter().enumerate().map(waits)).filter(|(_, waits)| *waits);
                self.need_of_any(&waiting.map(|(&out, _)| out).collect::<Vec<_>>(), trace)
            }
            _ => Need::Unsure,
        };
        need.at_most_next()
    }

    /// Whether an item counts, whatever it gives.
    pub(in crate::execution) fn need_of_item(&mut self, id: NodeId, number: u64, trace: &mut Trace) -> Need {
        if self.runs_every_item(id) {
            return self.need_of_frame(self.nodes[id].frame, trace);
        }
        let results = self.results(id).to_vec();
        let each = self.each(id);
        if number != each.head || each.items.is_empty() {
            return Need::Unsure;
        }
        if each.head_is_needed || each.stopping {
            return Need::All;
        }
        let joins: Vec<_> = each.items[0].joins.iter().map(|join| join.reader).collect();
        // A search joins nothing of an item until that is needed. Nor is anything joined for a reader that an earlier attempt
        // gave more.
        let waits = |&(&out, join): &(&StreamId, _)| {
            self.search(id).is_some() || self.streams.is_drained(join) || self.streams.has_reader_ahead(out)
        };
        let waiting = results.iter().zip(joins).filter(waits).map(|(&out, _)| out);
        self.need_of_any(&waiting.collect::<Vec<_>>(), trace).at_most_next()
    }
}
