//! Once an `each` has [gone back](super::keeping), joins its whole items again, and makes the lost ones again side by side.

use super::keeping::Keeper;
use super::lineage::Seed;
use super::splitting::Filling;
use super::transcript::Step;
use super::{Each, Item, Join};
use crate::checkpoints::Pos;
use crate::execution::{Consumer, Execution, NodeId, Parent, Producer, State};
use crate::plan::Contents;
use crate::streams::Streams;

impl Item {
    /// Has the item's own stream give this output from its start.
    fn join_anew(&mut self, port: usize, streams: &mut Streams) {
        self.transcripts.get_mut(port).into_iter().for_each(|it| it.truncate(0));
        streams.seek(self.joins[port].reader, Pos::START);
    }

    /// Whether it has finished, and some of this output that has yet to be joined is gone.
    fn lacks(&self, port: usize, streams: &Streams) -> bool {
        let is_broken = |join: &Join| streams.pos(join.reader) == Pos::START && !streams.can_reread(join.reader);
        self.done.is_some()
            && self
                .transcripts
                .get(port)
                .is_some_and(|it| it.has_gap(streams) || self.joins.get(port).is_some_and(is_broken))
    }
}

/// For one running `each`.
pub(super) struct Remaker<'a> {
    execution: &'a mut Execution,
    id: NodeId,
}

impl<'a> Remaker<'a> {
    pub fn of(execution: &'a mut Execution, id: NodeId) -> Self {
        Self { execution, id }
    }

    fn parts(&mut self) -> (&mut Each, &mut Streams) {
        let Execution { nodes, streams, .. } = &mut *self.execution;
        let State::Each(each) = &mut nodes[self.id].state else { unreachable!("it is a running each") };
        (each, streams)
    }

    /// Has every item from the head on joined from its start. `may_have_holes` is by output.
    pub fn rewind_items(&mut self, may_have_holes: &[bool]) {
        let (each, streams) = self.parts();
        // Stowed items go back when they are opened.
        let open = each.links.iter_mut().flat_map(|links| links.open.range_mut(each.head..));
        let open = open.map(|(&number, it)| (number, &mut it.item));
        for (number, item) in (each.head..).zip(each.items.iter_mut()).chain(open) {
            item.transcripts.iter_mut().zip(may_have_holes).for_each(|(it, &may)| it.rewind(streams, may));
            for port in 0..item.joins.len() {
                item.joins[port].barriers.clear();
                // Its own stream would ask for what it lacks at once, whatever the width.
                let transcript = item.transcripts.get(port).filter(|it| it.is_owed());
                let may_wait = transcript.is_some_and(|it| item.done.is_some() || !it.has_gap(streams));
                if !may_wait || streams.can_reread(item.joins[port].reader) {
                    item.join_anew(port, streams);
                } else if item.done.is_none() {
                    each.lineage.note_remade(number);
                }
            }
        }
        self.find_lost_items();
    }

    /// A `once` command would fail the run, so its item waits until the join comes to what it lacks.
    pub fn find_lost_items(&mut self) {
        if self.execution.nodes[self.id].step().contents.has(Contents::ONCE) {
            return;
        }
        let (each, streams) = self.parts();
        let is_lost = |item: &Item| (0..item.transcripts.len()).any(|port| item.lacks(port, streams));
        let lost = (each.head..).zip(each.items.iter()).filter(|(_, item)| is_lost(item)).map(|(number, _)| number);
        each.lineage.set_lost(lost.collect());
        self.execution.wake(self.id);
    }

    /// Looks after the items that run again, and starts one more if there is a place.
    pub fn remake_items(&mut self) {
        for number in self.parts().0.lineage.take_remade() {
            if self.look_after(number) {
                self.parts().0.lineage.note_remade(number);
            }
        }
        let (execution, id) = (&mut *self.execution, self.id);
        if execution.each(id).lineage.lost_count() == 0 || execution.each(id).stopping {
            return;
        }
        let has_place = execution.places_taken(id) < execution.each(id).width && !execution.has_items_to_unpark(id);
        if has_place && (execution.placed_items(id) == 0 || execution.has_memory_for_item(id)) {
            let number = execution.each(id).lineage.pop_lost().expect("there is one");
            // It counts as running only once its steps have heard.
            execution.wake(id);
            self.remake(number);
        }
    }

    /// Says whether it has to be looked at again.
    fn look_after(&mut self, number: u64) -> bool {
        let (each, streams) = self.parts();
        let Some(at) = number.checked_sub(each.head) else { return false };
        let Some(item) = each.items.get_mut(at as usize) else { return false };
        // The join sees to the head. Any other would give nothing until it was the head.
        for port in (0..item.joins.len()).filter(|_| at > 0 && !each.stopping) {
            if streams.rollback(item.joins[port].reader).is_some() {
                item.join_anew(port, streams);
            }
        }
        let is_owing = at > 0 && item.done.is_none() && item.transcripts.iter().any(|it| it.is_owed());
        self.refill(number) || is_owing
    }

    fn remake(&mut self, number: u64) {
        let (each, streams) = self.parts();
        let Some(item) = each.item(number) else { return };
        let lacking = Vec::from_iter((0..item.transcripts.len()).filter(|&port| item.lacks(port, streams)));
        let is_head = number == each.head;
        if item.frame.is_none() && !lacking.is_empty() {
            return self.restart(number);
        }
        for port in lacking {
            if is_head {
                self.execution.roll_back_join(self.id, port, 0);
            }
            let (each, streams) = self.parts();
            let item = &mut each.items[(number - each.head) as usize];
            item.join_anew(port, streams);
            streams.ask_for_all(item.joins[port].reader);
        }
    }

    /// Gives a resting item a new frame.
    fn restart(&mut self, number: u64) {
        let (execution, id) = (&mut *self.execution, self.id);
        execution.flush_checkpoints();
        let each = execution.each(id);
        let (head_outs, eager) =
            (if number == each.head { each.head_outs.clone() } else { Vec::new() }, number > each.front);
        head_outs
            .into_iter()
            .zip(&execution.nodes[id].outs)
            .for_each(|(pos, &out)| execution.streams.roll_back(out, pos));
        let Seed { value, key, read, .. } = *execution.item(id, number).seed.take().expect("it rests");
        self.provide_body(number, read);
        let execution = &mut *self.execution;
        let (joins, transcripts) =
            (execution.add_joins(id, Producer::Node(id), eager), Keeper::of(execution, id).new_transcripts());
        let outputs = Vec::from_iter(joins.iter().map(|join| execution.streams.stream_of(join.reader)));
        let body = execution.item(id, number).body;
        let frame = execution.start_item_frame(id, Parent::Item { node: id, number, key, read }, value, body, &outputs);
        let item = execution.item(id, number);
        (item.frame, item.joins, item.transcripts) = (Some(frame), joins, transcripts);
        execution.set_item_done(id, number, None);
    }

    /// If the item's file is gone, it is read again from `read` on by a reader of its own. But data that could differ between
    /// attempts is only read again with all the items that follow.
    fn provide_body(&mut self, number: u64, read: Pos) {
        let (execution, id) = (&mut *self.execution, self.id);
        let items = execution.streams.stream_of(execution.items_reader(id));
        let Item { header, body, .. } = execution.item(id, number);
        let (Some(header), body) = (header.clone(), *body) else { return };
        let may_differ = execution.streams.is_nondeterministic(items) || execution.streams.is_from_search(items);
        if let Some(body) = body.filter(|&body| may_differ || execution.streams.is_unbroken(body)) {
            return execution.streams.set_retained(body, true);
        }
        body.into_iter().for_each(|body| execution.remove_stream(body));
        let (body, parcel) = execution.begin_body(id, number, &header, read);
        execution.streams.set_eager(body, true);
        let reader = execution.add_reader(items, Consumer::Node(id));
        execution.streams.seek(reader, read);
        let item = execution.item(id, number);
        (item.body, item.parcel, item.refill) = (Some(body), parcel, Some(reader));
    }

    /// Says whether there is more of the item's file to read.
    fn refill(&mut self, number: u64) -> bool {
        let (execution, id) = (&mut *self.execution, self.id);
        let &mut Item { refill: Some(reader), body: Some(body), .. } = execution.item(id, number) else { return false };
        match execution.copy_body(id, number, reader, body) {
            Filling::Waits => return true,
            Filling::GoesOn => {
                execution.wake(id);
                return true;
            }
            Filling::Ended | Filling::CutShort => {}
        }
        let read = execution.streams.pos(execution.items_reader(id));
        let end = execution.each(id).item(number + 1).map_or(read, |next| next.start);
        if execution.streams.pos(reader).bare() != end.bare() {
            execution.diverge(execution.streams.stream_of(reader));
        }
        execution.item(id, number).refill = None;
        execution.remove_reader(reader);
        false
    }

    /// Joins what the head item's transcript owes of an output. Says whether that is all.
    pub fn replay(&mut self, port: usize) -> bool {
        let (id, out) = (self.id, self.execution.nodes[self.id].outs[port]);
        loop {
            let (each, streams) = self.parts();
            let head = each.head;
            let transcript = each.items.front_mut().and_then(|item| item.transcripts.get_mut(port));
            let Some(transcript) = transcript.filter(|it| it.is_owed()) else { return true };
            if streams.room(out) == 0 {
                return false;
            }
            if transcript.is_download {
                streams.note_download(out);
            }
            match transcript.next(streams) {
                Step::Barrier { at, is_firm } => self.execution.join_barrier(id, port, at, is_firm),
                Step::Part { from, part, end, stamp } => {
                    self.execution.mark_join(id, port, end, stamp);
                    self.execution.streams.forward(out, from, [(part, end)]);
                }
                Step::Hole { from, end, stamp } => {
                    self.execution.mark_join(id, port, end, stamp);
                    self.execution.streams.forward_hole(out, from, end);
                }
                Step::Gap => {
                    match each.items[0].frame {
                        Some(_) => self.execution.roll_back_join(id, port, 0),
                        None => self.restart(head),
                    }
                    self.execution.wake(id);
                    return false;
                }
            }
        }
    }
}
