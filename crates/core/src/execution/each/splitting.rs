//! Reads the stream of items, and starts a frame for each.

use super::{Item, Join, Keeper, namesakes, ranking};
use crate::checkpoints::{self, End, Pos};
use crate::execution::Execution;
use crate::execution::Producer;
use crate::execution::hand_offs::pool_owner;
use crate::execution::{Consumer, FrameId, NodeId, Parent, State};
use crate::plan::Contents;
use crate::streams::{Next, Part, ReaderId, Reading, Remaking, StreamId, Streams};
use bytes::Bytes;
use offshoot_graph::{FileHeader, Op, Piece, Shape, Type, Value, file, item};

/// How many items start before other nodes get a turn.
const STARTS_IN_A_ROW: usize = 64;

pub(super) enum Filling {
    Waits,
    GoesOn,
    Ended,
    /// By a failure.
    CutShort,
}

fn starved_items(execution: &Execution, id: NodeId) -> u64 {
    match execution.nodes[id].step().node.op {
        Op::Each { stop_early: None, is_linked: false, .. } => execution.placement.starved_items(pool_owner(id)) as u64,
        _ => 0,
    }
}

/// How many count towards the width. Lost items come before new ones, whose places they are about to take.
pub(super) fn running_items(execution: &mut Execution, id: NodeId) -> u64 {
    let lost = if execution.each(id).stopping { 0 } else { execution.each(id).lineage.lost_count() };
    (execution.placed_items(id) + execution.duplicates_in(id) + lost).saturating_sub(starved_items(execution, id))
}

impl Execution {
    pub(super) fn split_items(&mut self, id: NodeId) {
        for _ in 0..STARTS_IN_A_ROW {
            let progress = match self.each(id).filling {
                Some(body) => {
                    let progress = self.fill_body(id, body);
                    if self.streams.is_settled(self.items_reader(id)) {
                        self.streams.settle_so_far(body);
                    }
                    progress
                }
                None => self.next_item(id),
            };
            if !progress {
                return ranking::release_items(self, id);
            }
        }
        self.wake(id);
    }

    fn has_place(&mut self, id: NodeId) -> bool {
        let may_read_ahead = ranking::may_read_ahead(self, id);
        if may_read_ahead || self.each(id).held_items() > 0 {
            return may_read_ahead;
        }
        let (running, starved) = (running_items(self, id), starved_items(self, id));
        let crowded = !self.has_memory_for_item(id) || self.has_items_to_unpark(id);
        let (crowded, each) = (crowded || self.has_failed_item(id), self.each(id));
        let (items, width, lead) = (each.items.len() as u64, each.width, each.lead);
        let is_narrow = running < width || running.saturating_sub(self.items_kept_to_width(id)) < width;
        items == 0
            || (is_narrow && !crowded && (lead.has_room(items.saturating_sub(starved)) || !self.is_held_back(id)))
    }

    /// An item is begun beyond the width only once the one before it is in the pool, so that they get there in order.
    fn items_kept_to_width(&mut self, id: NodeId) -> u64 {
        let each = self.each(id);
        let is_last_there = each.in_pool.is_some_and(|number| number + 1 == each.head + each.items.len() as u64);
        if is_last_there { each.places_ahead + self.placement.items_kept_to_width(pool_owner(id)) as u64 } else { 0 }
    }

    /// The item has reached a named pool.
    pub(in crate::execution) fn add_places_ahead(&mut self, id: NodeId, number: u64, places: u64) {
        self.each(id).places_ahead = places;
        if places > 0 {
            self.note_item_in_pool(id, number);
            self.wake(id);
        }
    }

    pub(in crate::execution) fn note_item_in_pool(&mut self, id: NodeId, number: u64) {
        let each = self.each(id);
        let last = each.head + each.items.len() as u64 - 1;
        if number == last {
            each.in_pool = Some(number);
        }
    }

    /// Whether a reader downstream is what keeps items from being joined, or chunks that are [coming home](super::homing).
    /// A reader that has yet to start may prove fast.
    pub(super) fn is_held_back(&self, id: NodeId) -> bool {
        let is_full = |&out: &StreamId| self.streams.held_by(out).is_some() && !self.streams.has_unsought(out);
        matches!(&self.nodes[id].state, State::Each(each) if each.lineage.holds_up_join)
            || self.nodes[id].outs.iter().any(is_full)
    }

    fn next_item(&mut self, id: NodeId) -> bool {
        let (runs_all, each) = (self.runs_every_item(id), self.each(id));
        each.exhausted |= each.stopping && !runs_all;
        if each.exhausted {
            return false;
        }
        let (reader, is_linked) = (self.items_reader(id), self.is_linked(id));
        let has_place = is_linked
            || (!self.waits_for_events(id)
                && self.has_place(id)
                && (self.each(id).items.is_empty() || self.ask_to_add_item(id)));
        let start = self.streams.pos(reader);
        let is_opened = self.streams.is_opened(self.streams.stream_of(reader));
        let peek = if is_opened { Streams::peek } else { Streams::peek_headers };
        let (piece, Pos { mark, provenance, .. }) = match peek(&mut self.streams, reader, has_place.into()) {
            Next::Wait => {
                self.each(id).places.note_stop(has_place);
                return false;
            }
            Next::Barrier => {
                if self.streams.is_firm(reader) {
                    self.each(id).firm = start.offset;
                    self.confirm_joined_items(id);
                }
                return true;
            }
            Next::End => {
                self.each(id).exhausted = true;
                // Linked items start only now.
                if is_linked {
                    ranking::rank_links(self, id);
                    self.wake(id);
                }
                return false;
            }
            Next::Pieces(mut pieces) => pieces.swap_remove(0),
        };
        let (value, piece) = match piece {
            Piece::Data(batch) => {
                let mut rest = batch.clone();
                item::take(&mut rest);
                // A copy, so that a waiting item doesn't hold a whole batch in memory.
                let own = Bytes::copy_from_slice(&batch[..batch.len() - rest.len()]);
                (item::take(&mut own.clone()), Piece::Data(own))
            }
            Piece::FileStart(header) => (file::record_of(&header), Piece::FileStart(header)),
            Piece::FileEnd => unreachable!("a file ends only after it starts"),
        };
        let read = start.after(&piece);
        self.streams.advance(reader, Pos { mark, provenance, ..read });
        namesakes::note(self, id, &value);
        match is_linked {
            true => return self.add_linked_item(id, &value, &piece),
            false => self.start_item(id, start, value, &piece),
        }
        true
    }

    /// What stands for the item that ends at `read` in paths, if it could differ between attempts.
    pub(super) fn item_key(&self, id: NodeId, piece: &Piece, read: Pos) -> Option<u64> {
        let items = self.streams.stream_of(self.items_reader(id));
        let digest = || read.mark.mark(Pos::START.after(piece).digest);
        self.streams.is_nondeterministic(items).then(|| checkpoints::key(digest()))
    }

    /// Adds the outputs of an item, and the node's readers of them.
    pub(super) fn add_joins(&mut self, id: NodeId, producer: Producer, eager: bool) -> Vec<Join> {
        let body = self.each(id).body;
        let plan = self.plans[&body].clone();
        let join = |&wire: &u32| {
            let output = self.add_stream(producer, &plan.wires[wire as usize]);
            self.streams.set_eager(output, eager);
            let reader = self.add_reader(output, Consumer::Node(id));
            self.streams.seek(reader, Pos::START);
            Join { reader, barriers: Vec::new(), has_gap: false }
        };
        plan.outputs.iter().map(join).collect()
    }

    pub(super) fn start_item_frame(
        &mut self,
        id: NodeId,
        parent: Parent,
        value: Value,
        body: Option<StreamId>,
        outputs: &[StreamId],
    ) -> FrameId {
        let each = self.each(id);
        let (plan, args) = (each.body, each.args.iter().cloned().chain([value]).collect());
        let inputs: Vec<StreamId> = body.into_iter().chain(super::editions::for_new_item(self, id)).collect();
        let (places, is_linked) = (self.each(id).places, self.is_linked(id));
        let frame = self.start_frame(plan, parent, args, &inputs, outputs);
        places.note_start(&mut self.frames[frame].arrival, is_linked);
        frame
    }

    fn start_item(&mut self, id: NodeId, start: Pos, value: Value, piece: &Piece) {
        let key = self.item_key(id, piece, self.streams.pos(self.items_reader(id)));
        let each = self.each(id);
        let (number, waits) = (each.head + each.items.len() as u64, !each.items.is_empty());
        let eager = number > each.front;
        each.parking.remove(number);
        ranking::hold(self, id, number, &value, piece);
        let read = self.streams.pos(self.items_reader(id));
        let header = if let Piece::FileStart(header) = piece { Some(header) } else { None };
        let (body, parcel) = header.map(|header| self.begin_body(id, number, header, read)).unzip();
        let joins = self.add_joins(id, Producer::Node(id), eager);
        let outputs: Vec<StreamId> = joins.iter().map(|join| self.streams.stream_of(join.reader)).collect();
        let frame = self.start_item_frame(id, Parent::Item { node: id, number, key, read }, value, body, &outputs);
        // Steps that start from checkpoints may each go further back later, when the others have passed the start.
        let is_restored = || !self.checkpoints.is_empty() && self.checkpoints.has_any_under(&self.frame_path(frame));
        if let Some(body) = body.filter(|_| is_restored()) {
            self.streams.set_retained(body, true);
        }
        self.frames[frame].charge.add(piece.size() as u64);
        let (transcripts, parcel) = (Keeper::of(self, id).new_transcripts(), parcel.flatten());
        let header = header.filter(|_| !transcripts.is_empty()).map(|it| Bytes::copy_from_slice(it));
        let each = self.each(id);
        each.items.push_back(Item { frame: Some(frame), body, parcel, transcripts, header, ..Item::new(start, joins) });
        each.running += 1;
        each.lead.cover(each.items.len() as u64);
        each.filling = body;
        if each.stopping {
            self.stop_joining(id, number);
        }
        if !waits {
            self.wake(id);
        }
    }

    /// Gives the stream for an item's file, whose header ends at `read`, and its count if it is a parcel.
    pub(super) fn begin_body(
        &mut self,
        id: NodeId,
        number: u64,
        header: &Bytes,
        read: Pos,
    ) -> (StreamId, Option<(u64, u64)>) {
        // Reading a body again starts its item again, which a `once` command wouldn't survive.
        let (contents, each) = (self.nodes[id].step().contents, self.each(id));
        let (restarts, plan) =
            (contents.has(Contents::RESTARTS) || contents.has(Contents::ONCE) || each.rereads > 0, each.body);
        let plan = self.plans[&plan].clone();
        let parcel = FileHeader::decode(header).layout.parcel.map(|parcel| (0, parcel.files));
        let body = self.add_stream(Producer::Item(id, number), &plan.wires[0]);
        self.streams.set_retained(body, restarts || plan.wires[0].is_reread);
        self.streams.set_remaking(body, Remaking::Restarting);
        self.mark_body(body, read);
        if parcel.is_none() {
            self.produce_file_edge(body, Piece::FileStart(header.clone()));
        }
        (body, parcel)
    }

    /// `read` is in the stream of items.
    fn mark_body(&mut self, body: StreamId, read: Pos) {
        self.streams.mark(body, read.mark);
        self.streams.set_provenance(body, read.waited_for());
    }

    /// An item gets its file's start and end, unless it takes only the bytes.
    fn produce_file_edge(&mut self, body: StreamId, piece: Piece) {
        if *self.streams.shape(body) == Shape::Stream(Type::File) {
            self.streams.produce(body, [piece]);
        }
    }

    /// Moves the last item's body to its own stream. While there is a place for another item that stream runs ahead, or
    /// the next item would wait behind this one's body.
    fn fill_body(&mut self, id: NodeId, body: StreamId) -> bool {
        let reader = self.items_reader(id);
        let eager = self.has_place(id) && (!self.each(id).stopping || self.runs_every_item(id));
        self.streams.set_eager(body, eager);
        let last = self.each(id).end() - 1;
        match self.copy_body(id, last, reader, body) {
            Filling::Waits => return false,
            Filling::GoesOn => return true,
            Filling::Ended => self.each(id).filling = None,
            Filling::CutShort => (self.each(id).filling, self.each(id).cut_short) = (None, true),
        }
        true
    }

    pub(super) fn copy_body(&mut self, id: NodeId, number: u64, reader: ReaderId, body: StreamId) -> Filling {
        let (from, room) = (self.streams.pos(reader), self.streams.room(body));
        let room = self.streams.rest_of_file(reader, room);
        let mut next = self.streams.look(reader, room, self.streams.passing(reader, body));
        // The ends of files are counted, so those that travel together are opened.
        if matches!(&next, Next::Pieces(parts) if parts[0].0.is_parcel()) {
            next = self.streams.look(reader, room, Reading::Bytes);
        }
        let pieces = match next {
            Next::Wait => return Filling::Waits,
            Next::Barrier => return Filling::GoesOn,
            // Only a failure ends a stream inside a file.
            Next::End => {
                self.streams.end_stream(body, self.streams.pos(reader).end);
                self.wake(id);
                return Filling::CutShort;
            }
            Next::Pieces(pieces) => pieces,
        };
        if self.streams.take_news(reader, from) {
            self.streams.freshen(body);
        }
        for (part, pos) in pieces.into_iter().take_while(|(part, _)| !part.is_parcel()) {
            let from = self.streams.pos(reader);
            self.streams.advance(reader, pos);
            self.mark_body(body, pos);
            if matches!(part, Part::Here(Piece::FileEnd)) {
                let parcel = self.item(id, number).parcel.as_mut();
                let (ended, files) =
                    parcel.map_or((1, 1), |(ended, files)| (std::mem::replace(ended, *ended + 1), *files));
                if ended > 0 {
                    self.produce_file_edge(body, Piece::FileEnd);
                }
                if ended < files {
                    continue;
                }
                self.streams.end_stream(body, End::Full);
                self.wake(id);
                return Filling::Ended;
            }
            self.streams.forward(body, from, [(part, pos)]);
        }
        Filling::GoesOn
    }
}
