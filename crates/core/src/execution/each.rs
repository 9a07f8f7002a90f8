//! `each`: splits a stream into items, runs a frame for each, and joins their outputs in order.
//!
//! Only the oldest item, the *head*, is joined. Items that wait for a slower one run ahead into the spool, but those
//! that wait only for a slow reader downstream are held back. The node checkpoints between items and puts a barrier in
//! its outputs there, so that redoing one item takes nothing downstream further back.

mod editions;
mod gathering;
mod homing;
mod joining;
mod keeping;
mod lead;
mod lineage;
mod linking;
pub(super) mod namesakes;
pub(super) mod nearness;
mod opening;
mod parking;
pub(super) mod ranking;
pub(super) mod relief;
mod remaking;
mod settling;
mod sifts;
mod splitting;
mod stitching;
mod stopping;
mod stowage;
mod transcript;
mod unread;
mod wanting;

pub(super) use editions::{Editor, Lack};
pub(super) use keeping::{Ended, Keeper};
pub(super) use stitching::Stitcher;

use super::provenance::as_state;
use super::{FrameId, NodeId, State};
use crate::checkpoints::{Checkpoint, Cut, End, Pos, Stamp, Uncaught, Update};
use crate::execution::Execution;
use crate::execution::Producer;
use crate::plan::{Contents, PlanId, bodies};
use crate::streams::{ReaderId, StreamId, Whereabouts};
use crate::{Outcome, Status};
use bytes::Bytes;
use offshoot_fleet::Counted;
use offshoot_graph::{Failure, Provenance, Value};
use remaking::Remaker;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// Faults seldom cause this many in a row. An item that can't finish in the spool's quota would go on for ever.
const REREADS_MAX: u32 = 20;

pub(crate) struct Each {
    pub body: PlanId,
    width: u64,
    args: Vec<Value>,
    /// The number of the first item that isn't joined.
    head: u64,
    /// Those from the head on, unless they are linked.
    items: Counted<VecDeque<Item>, 2>,
    lineage: lineage::Lineage,
    /// The items before this one are known to be acknowledged.
    acknowledged: u64,
    /// If its outputs have ended, how long it waits for those.
    ended_until: Option<crate::Time>,
    /// How many of `items` aren't done.
    running: u64,
    parking: parking::Parking,
    lead: lead::Lead,
    places: super::delays::Places,
    /// If its items may start in any order.
    ranking: Option<Box<ranking::Ranking>>,
    namesakes: Option<Box<namesakes::Namesakes>>,
    /// The latest item to have reached a pool that keeps the commands to `width` itself.
    in_pool: Option<u64>,
    /// How many items it may begin beyond its width, if that pool has a name.
    places_ahead: u64,
    /// The number of the first item that isn't done. Those after it run ahead.
    front: u64,
    /// The body of the last item, until all of it has been read.
    filling: Option<StreamId>,
    /// Whether no more items will start.
    exhausted: bool,
    /// Whether every reader has stopped, so that it only lets the items that count end.
    stopping: bool,
    /// The head when it began to stop. The outputs hold nothing of later items.
    stopped_at: u64,
    /// Where the items that it dropped then begin.
    dropped_from: Option<Pos>,
    /// Where the head item's outputs begin.
    head_outs: Vec<Pos>,
    /// Readers that keep the outer connections whole for items that have yet to start.
    keepers: Vec<ReaderId>,
    editions: editions::Editions,
    /// The sinks of joined items, which are acknowledged with the node's own group.
    sinks: Cut,
    /// The head at the last checkpoint.
    checkpointed: u64,
    /// How often an item's body has been read again since an item was last joined.
    rereads: u32,
    /// How each output will end. Once a joined item's has failed, those of later items are dropped.
    ends: Vec<End>,
    /// Of joined items.
    uncaught: Uncaught,
    /// Whether the stream of items failed inside the last item's body.
    cut_short: bool,
    /// With `stop_early`: whether a reader needs the head item, and how that has failed.
    head_is_needed: bool,
    head_failure: Option<Failure>,
    /// For its outputs. It is new whenever an item has to run again, or to be joined again.
    stamp: Stamp,
    stitches: stitching::Stitches,
    /// Of the items before the head.
    joined: Provenance,
    /// The last firm barrier that it has passed in the stream of items. No retry upstream takes back what is before it.
    firm: u64,
    /// An item whose failure ends the run, unless it is taken back.
    failed_item: Option<(u64, Box<Outcome>)>,
    /// If its items wait for one another.
    links: Option<Box<linking::Links>>,
}

impl Each {
    /// The number after that of the last item so far.
    fn end(&self) -> u64 {
        self.links.as_ref().map_or(self.head + self.items.len() as u64, |links| links.all.len() as u64)
    }

    /// Of its items so far.
    pub(super) fn unacknowledged_share(&self) -> f64 {
        self.end().saturating_sub(self.acknowledged) as f64 / self.end().max(1) as f64
    }

    /// One that isn't joined, or a linked one that is open.
    fn item(&self, number: u64) -> Option<&Item> {
        match &self.links {
            Some(links) => links.open.get(&number).map(|open| &open.item),
            None => self.items.get(number.checked_sub(self.head)? as usize),
        }
    }

    /// Those that it holds, joined or not, from the last that begins before this rank of their stream.
    fn items_from(&self, rank: u64) -> impl Iterator<Item = &Item> + Clone {
        let before = self.items.partition_point(|item| item.start.rank() < rank);
        let joined = (before == 0).then(|| self.lineage.items_from(rank));
        joined.into_iter().flatten().chain(self.items.range(before.saturating_sub(1)..))
    }

    /// Whether a joined item met a failure. Checkpoints don't record that, so there are none from then on.
    fn has_failed(&self) -> bool {
        let failed = self.ends.iter().any(|end| end.is_failure()) || !self.uncaught.is_none();
        failed || (self.cut_short && self.items.is_empty())
    }
}

/// The first item that an `each` had not joined at a checkpoint.
fn head_of(checkpoint: &Checkpoint) -> u64 {
    checkpoint.joined_items().expect("it is of a running each").0
}

struct Item {
    /// Where it begins in the stream of items, unless it is linked.
    start: Pos,
    /// A linked item may have none. So has a resting one, which has a `seed` and no `joins`.
    frame: Option<FrameId>,
    /// Its file, or the results of the items that it names.
    body: Option<StreamId>,
    /// If it is a parcel: how many of its files have ended, with the one that stands for it, and how many follow that.
    parcel: Option<(u64, u64)>,
    joins: Vec<Join>,
    done: Option<Checkpoint>,
    /// One for each output, if it could be lost with another engine. It then also keeps the start of its file.
    transcripts: Vec<transcript::Transcript>,
    header: Option<Bytes>,
    seed: Option<Box<lineage::Seed>>,
    /// What reads its file again from the stream of items.
    refill: Option<ReaderId>,
}

impl Item {
    fn new(start: Pos, joins: Vec<Join>) -> Self {
        let (frame, body, parcel, done, transcripts, header, seed, refill) = Default::default();
        Self { start, frame, body, parcel, joins, done, transcripts, header, seed, refill }
    }
}

struct Join {
    reader: ReaderId,
    /// Barriers inside the item: the position in its output, and in the joined output.
    barriers: Vec<(Pos, Pos)>,
    /// Whether some of it was passed over while the node was stopping.
    has_gap: bool,
}

/// Whether an `each` may yet start an item, or start a lost one again.
pub(super) fn has_items_to_start(execution: &Execution, id: NodeId) -> bool {
    let has_lost = matches!(&execution.nodes[id].state, State::Each(it) if !it.stopping && it.lineage.lost_count() > 0);
    has_lost || execution.last_items(id).is_none()
}

impl Execution {
    fn each(&mut self, id: NodeId) -> &mut Each {
        let State::Each(each) = &mut self.nodes[id].state else { unreachable!("it is a running each") };
        each
    }

    /// One that isn't joined, or any linked one.
    fn item(&mut self, id: NodeId, number: u64) -> &mut Item {
        if self.is_linked(id) {
            return &mut self.open(id, number).item;
        }
        let each = self.each(id);
        &mut each.items[(number - each.head) as usize]
    }

    pub(super) fn items_reader(&self, id: NodeId) -> ReaderId {
        self.nodes[id].inputs()[0]
    }

    pub(super) fn begin_each(&mut self, id: NodeId, body: PlanId, width: u64, args: Vec<Value>) {
        self.seek_inputs(id);
        // The node's own reader of an outer connection only witnesses what its items saw.
        self.nodes[id].inputs()[1..].iter().for_each(|&witness| self.streams.idle(witness));
        self.nodes[id].state = State::Each(Box::new(self.new_each(id, body, width, args)));
        self.run_each(id);
    }

    /// At the node's last checkpoint.
    fn new_each(&mut self, id: NodeId, body: PlanId, width: u64, args: Vec<Value>) -> Each {
        let keepers = (1..self.nodes[id].inputs().len()).map(|at| {
            let witness = self.nodes[id].inputs()[at];
            let keeper = self.streams.add_reader(self.streams.stream_of(witness));
            self.streams.seek(keeper, Pos::START);
            self.streams.set_shared(self.streams.stream_of(keeper));
            keeper
        });
        let keepers = keepers.collect();
        let stamp = self.new_stamp(id);
        let links = self.nodes[id].step().node.output_for_items().map(|_| self.new_links());
        let node = &self.nodes[id];
        let (head, joined) = node.checkpoints.last().and_then(|last| last.joined_items()).unwrap_or_default();
        Each {
            body,
            width,
            args,
            head,
            items: Counted::default(),
            lineage: Default::default(),
            acknowledged: 0,
            ended_until: None,
            running: 0,
            parking: Default::default(),
            lead: lead::Lead::new(width, node.step().contents),
            ranking: ranking::Ranking::of(self, id, width),
            namesakes: namesakes::Namesakes::of(self, id, head),
            places: Default::default(),
            in_pool: None,
            places_ahead: 0,
            front: head,
            filling: None,
            exhausted: false,
            stopping: false,
            stopped_at: head,
            dropped_from: None,
            head_outs: node.outs.iter().map(|&out| self.streams.head(out)).collect(),
            keepers,
            editions: editions::Editions::of(self, id, body),
            sinks: Cut::new(),
            checkpointed: head,
            rereads: 0,
            ends: vec![End::Full; node.outs.len()],
            uncaught: Uncaught::default(),
            cut_short: false,
            head_is_needed: false,
            head_failure: None,
            stamp,
            stitches: stitching::Stitches::of(self, id),
            joined,
            firm: 0,
            failed_item: None,
            links,
        }
    }

    pub(super) fn halt_each(&mut self, id: NodeId, mut each: Each) {
        self.keeping_eaches.remove(&id);
        each.links.into_iter().for_each(|links| self.drop_links(id, *links));
        // The last first, or a queued item would get the turn of the one before it.
        let items = each.lineage.into_items().chain(each.items.0);
        items.rev().for_each(|item| self.drop_item(id, item));
        each.editions.close(self, id);
        each.keepers.into_iter().for_each(|keeper| self.remove_reader(keeper));
        self.end_freeze(id);
    }

    fn drop_item(&mut self, id: NodeId, item: Item) {
        item.frame.into_iter().for_each(|frame| self.drop_frame(frame, Producer::Node(id)));
        for join in item.joins {
            let stream = self.streams.stream_of(join.reader);
            self.remove_reader(join.reader);
            self.remove_stream(stream);
        }
        item.refill.into_iter().for_each(|reader| self.remove_reader(reader));
        item.body.into_iter().for_each(|body| self.remove_stream(body));
    }

    /// For the item whose value ends at `read`.
    pub(super) fn is_item_revocable(&self, id: NodeId, read: Pos) -> bool {
        let (State::Each(each), reader) = (&self.nodes[id].state, self.items_reader(id)) else { return false };
        self.is_revocable(id, 0)
            && read.offset > each.firm
            && !self.streams.pos(reader).ended()
            && !self.streams.is_settled_at(reader, read)
    }

    pub(super) fn note_failed_item(&mut self, id: NodeId, number: u64, outcome: Outcome) {
        let failed = &mut self.each(id).failed_item;
        if failed.as_ref().is_none_or(|(first, _)| number < *first) {
            *failed = Some((number, outcome.into()));
        }
        self.wake(id);
    }

    pub(super) fn run_each(&mut self, id: NodeId) {
        if let Some((_, outcome)) = self.each(id).failed_item.take() {
            return self.hold_for_item(id, *outcome);
        }
        if !Editor::review_all(self, id) {
            return;
        }
        if self.is_linked(id) {
            self.split_items(id);
            self.run_links(id);
        }
        if self.each(id).ended_until.is_some() {
            return self.finish_each(id);
        }
        self.unpark_items(id);
        Keeper::of(self, id).review(false);
        if !self.stop_if_unwanted(id) || !self.join_items(id) {
            return;
        }
        if self.each(id).lineage.lost_count() > 0 {
            // The first unfinished item must get its place before a later one that is lost.
            ranking::release_items(self, id);
        }
        Remaker::of(self, id).remake_items();
        self.split_items(id);
        let each = self.each(id);
        if each.exhausted && each.head == each.end() {
            self.finish_each(id);
        } else if each.exhausted && each.held_items() == 0 {
            self.limit_pools(id);
        }
    }

    fn finish_each(&mut self, id: NodeId) {
        if !self.each(id).editions.are_compared() || Keeper::of(self, id).stays_for_last_items() {
            return;
        }
        let read = self.streams.pos(self.items_reader(id)).end;
        (0..self.nodes[id].outs.len()).for_each(|port| self.join_end(id, port, read));
        let ended = Keeper::of(self, id).take_for_end();
        let each = self.each(id);
        let (stopped, ends, sinks) = (each.stopping, std::mem::take(&mut each.ends), std::mem::take(&mut each.sinks));
        self.nodes[id].uncaught = std::mem::take(&mut each.uncaught);
        let results = self.results(id).len();
        let end = |port: usize| if stopped && port < results { End::Short } else { ends[port] };
        let state = as_state(self.each(id).joined);
        self.finish_ports(id, end, state, sinks);
        ended.into_iter().for_each(|ended| Keeper::of(self, id).keep_after_end(ended));
    }

    pub(super) fn set_item_done(&mut self, id: NodeId, number: u64, done: Option<Checkpoint>) {
        if number < self.each(id).head {
            Keeper::of(self, id).rejoin(number);
        }
        if done.is_none() {
            self.renew_stamp(id);
            self.each(id).lineage.note_remade(number);
        }
        let runs_once = self.nodes[id].step().contents.has(Contents::ONCE);
        let (runs, item) = (done.is_none(), self.item(id, number));
        let (ran, body) = (std::mem::replace(&mut item.done, done).is_none(), item.body);
        let (now, each) = (self.now, self.each(id));
        if ran && !runs {
            each.places.note_left(now, number);
        }
        each.running = each.running + u64::from(runs) - u64::from(ran);
        each.parking.remove(number);
        if runs && !ran {
            self.park_if_placeless(id, number);
        }
        if self.is_linked(id) {
            self.note_linked_item_done(id, number);
        }
        let each = self.each(id);
        // What a finished item read needn't be kept any longer.
        let body = body.filter(|_| !runs && !runs_once && each.rereads == 0);
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        let is_safe = |item: &Item| !item.has_output(Whereabouts::Elsewhere, &self.streams);
        if let Some(body) = body.filter(|_| each.item(number).is_some_and(is_safe)) {
            self.streams.set_retained(body, false);
        }
        self.move_front(id, number);
        self.wake(id);
        if ran && !runs && number > self.each(id).front {
            let joins = Vec::from_iter(self.item(id, number).joins.iter().map(|join| join.reader));
            super::fetching_ahead::preview(self, id, &joins);
        }
    }

    /// For what the node gives, of which the part from its head item has this.
    pub(super) fn each_provenance(&self, id: NodeId, of_head: Provenance) -> Provenance {
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        self.provenance_of(self.body_provenance(id), &[self.items_reader(id)]).and(each.joined.and(of_head))
    }

    fn renew_stamp(&mut self, id: NodeId) {
        self.each(id).stamp = self.new_stamp(id);
    }

    /// Finds the first item that isn't done, after a change to this one.
    fn move_front(&mut self, id: NodeId, changed: u64) {
        let each = self.each(id);
        let (before, from) = (each.front, each.front.min(changed).max(each.head));
        let done = match &each.links {
            Some(links) => links.all[from as usize..].iter().take_while(|link| link.is_done).count(),
            None => each.items.range((from - each.head) as usize..).take_while(|item| item.done.is_some()).count(),
        };
        let front = from + done as u64;
        each.front = front;
        if front != before && each.links.is_none() {
            self.set_eager(id, before, before > front);
            self.set_eager(id, front, false);
        }
    }

    fn set_eager(&mut self, id: NodeId, number: u64, eager: bool) {
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        let item = number.checked_sub(each.head).and_then(|at| each.items.get(at as usize));
        for join in item.into_iter().flat_map(|item| &item.joins) {
            self.streams.set_eager(self.streams.stream_of(join.reader), eager);
        }
    }

    /// Passes on that more of what they rest on is settled, to the items that touch these ranks of their stream.
    pub(super) fn follow_settled_items(&mut self, id: NodeId, ranks: RangeInclusive<u64>) {
        if self.is_linked(id) {
            return self.follow_settled_links(id);
        }
        self.checkpoint_each(id);
        let read = self.streams.pos(self.items_reader(id));
        let each = self.each(id);
        let items = each.items_from(*ranks.start());
        let ends = items.clone().skip(1).map(|item| item.start).chain([read]);
        let items = items.take_while(|item| item.start.rank() <= *ranks.end());
        let items: Vec<_> = items.zip(ends).map(|(item, end)| (item.frame, item.body, end)).collect();
        for (frame, body, end) in items {
            if let Some(body) = body.filter(|_| self.streams.is_settled_at(self.items_reader(id), end)) {
                self.streams.settle_so_far(body);
            }
            if let Some(frame) = frame.filter(|&frame| self.frames[frame].plan.rests_on_premises()) {
                self.follow_premises(frame);
            }
        }
    }

    /// The stream that an `each` is copying a file's body to.
    pub(super) fn body_being_filled(&self, id: NodeId) -> Option<&StreamId> {
        let State::Each(each) = &self.nodes[id].state else { return None };
        each.filling.as_ref()
    }

    /// The stream that an item reads its file's body from.
    pub(super) fn body_of(&self, id: NodeId, number: u64) -> Option<StreamId> {
        let State::Each(each) = &self.nodes[id].state else { return None };
        each.item(number).filter(|_| number >= each.head)?.body
    }

    /// Whether no item before this one is unfinished, or those that are wait for it.
    pub(super) fn is_first_item(&self, id: NodeId, number: u64) -> bool {
        matches!(&self.nodes[id].state, State::Each(each) if number <= each.front || each.holds_up_front(number))
    }

    pub(super) fn width_of(&self, id: NodeId) -> u64 {
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        each.width
    }

    /// Whether it has begun no more items than its width.
    pub(super) fn is_within_width(&self, id: NodeId) -> bool {
        matches!(&self.nodes[id].state, State::Each(each) if each.running.saturating_sub(each.held_items()) <= each.width)
    }

    pub(super) fn running_in(&self, id: NodeId) -> u64 {
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        each.running
    }

    /// If no more items will start, how many are running.
    pub(super) fn last_items(&self, id: NodeId) -> Option<u64> {
        let State::Each(each) = &self.nodes[id].state else { return None };
        (each.exhausted && each.held_items() == 0 && each.links.as_ref().is_none_or(|links| links.unstarted == 0))
            .then(|| each.running + each.lineage.lost_count())
    }

    /// Where the head item begins in the stream of items.
    fn head_start(&mut self, id: NodeId) -> Pos {
        let read = self.streams.pos(self.items_reader(id)).with_end(End::NotYet);
        self.each(id).items.front().map_or(read, |item| item.start)
    }

    /// Checkpoints a running `each` before its head item, if it can start there.
    pub(super) fn checkpoint_each(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let State::Each(each) = &node.state else { return };
        let is_outer_settled = node.inputs()[1..].iter().all(|&witness| self.streams.is_settled(witness));
        if each.checkpointed == each.head
            || each.stopping
            || each.links.is_some()
            || !is_outer_settled
            || !each.editions.are_compared()
            || !each.sinks.is_empty()
            || each.has_failed()
        {
            return;
        }
        let state = Bytes::from([&each.head.to_le_bytes()[..], &as_state(each.joined)].concat());
        let outs = each.head_outs.clone();
        let (mut checkpoint, items) = (
            Checkpoint { outs, aligned: node.step().nondeterministic, ..self.checkpoint_here(id, state) },
            node.blocks_ended,
        );
        checkpoint.ins[items] = self.head_start(id);
        checkpoint.ins[items + 1..].fill(Pos::START);
        let progress = checkpoint
            .progress()
            .saturating_sub(self.nodes[id].checkpoints.last().map_or(0, |checkpoint| checkpoint.progress()));
        let each = self.each(id);
        each.checkpointed = each.head;
        self.commit_for_source(id, checkpoint.ins[items]);
        self.add_checkpoint(id, checkpoint);
        self.note_progress(progress / 2);
    }

    /// Drops the checkpoints inside joined items, unless they record acknowledged work and the items may be gone over
    /// again.
    pub(super) fn forget_items(&self, id: NodeId) -> Option<Update> {
        let State::Each(each) = &self.nodes[id].state else { return None };
        let first_live = each.first_live();
        let below = if each.has_failed() { each.checkpointed.min(first_live) } else { first_live };
        (below > 0 && !self.remembers_items(id)).then(|| Update::ForgetItems { each: self.body_path(id), below })
    }

    fn remembers_items(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        // What they have stored is found by their checkpoints when they are retired.
        let will_retire = node.step().contents.has(Contents::ONCE) && self.holds_source_back(id);
        let keeps_attempts = bodies(&node.step().node.op).any(|body| self.plans[&body].keeps_attempts);
        (keeps_attempts && !node.outs.is_empty())
            || node.step().acknowledges && (!node.outs.is_empty() || node.step().nondeterministic || will_retire)
    }

    /// Whether a rollback of the stream of items leaves those that were joined alone.
    pub(super) fn spares_joined_items(&self, id: NodeId, offset: u64) -> bool {
        let State::Each(each) = &self.nodes[id].state else { return false };
        let read = self.streams.pos(self.items_reader(id)).with_end(End::NotYet);
        let joined_cut = each.cut_short && each.items.is_empty();
        each.links.is_none() && !joined_cut && !each.items.front().map_or(read, |item| item.start).is_past(offset)
    }

    /// Starts again the items that were read from `offset` on.
    pub(super) fn roll_back_items(&mut self, id: NodeId, offset: u64) {
        let read = self.streams.pos(self.items_reader(id)).with_end(End::NotYet);
        let each = self.each(id);
        let ends = each.items.iter().skip(1).map(|item| item.start).chain([read]);
        let whole = each.items.len() - usize::from(each.filling.is_some() || each.cut_short);
        let spared = ends.take_while(|end| !end.is_past(offset)).count().min(whole);
        let number = each.head + spared as u64;
        self.redo_items(id, number);
    }

    /// An item needs its body again, which the spool no longer holds.
    pub(super) fn reread_item(&mut self, id: NodeId, number: u64) {
        if number < self.each(id).head {
            Keeper::of(self, id).rejoin(number);
        }
        // Starting items again may cut a `once` command short. If the quota is to blame, it is better to say so.
        let hopeless = self.nodes[id].step().contents.has(Contents::ONCE) && self.streams.is_at_quota();
        let each = self.each(id);
        each.rereads += 1;
        if each.rereads <= REREADS_MAX && !hopeless {
            return self.redo_items(id, number);
        }
        let message = "this item needs its file again, which the spool couldn't keep";
        self.fail(Outcome::of(&format!("{}[{number}]", self.node_name(id)), Status::OverLimit, message));
    }

    /// Drops the items from this one on, to read and run them again.
    fn redo_items(&mut self, id: NodeId, number: u64) {
        self.abandon_sinks_in(id, number);
        self.renew_stamp(id);
        self.flush_checkpoints();
        let reader = self.items_reader(id);
        let read = self.streams.pos(reader).with_end(End::NotYet);
        let each = self.each(id);
        let dropped = each.items.split_off((number - each.head) as usize);
        each.failed_item.take_if(|(failed, _)| *failed >= number);
        each.firm = each.firm.min(dropped.front().map_or(read, |item| item.start).offset);
        each.running -= dropped.iter().filter(|item| item.done.is_none()).count() as u64;
        (each.exhausted, each.ended_until, each.front) = (false, None, each.front.min(number));
        if !dropped.is_empty() {
            (each.filling, each.cut_short, each.dropped_from) = (None, false, None);
        }
        if number == each.head {
            (each.head_is_needed, each.head_failure) = (false, None);
        }
        let head_outs = if number == each.head { each.head_outs.clone() } else { Vec::new() };
        self.streams.seek(reader, dropped.front().map_or(read, |item| item.start));
        dropped.into_iter().rev().for_each(|item| self.drop_item(id, item));
        for (port, pos) in head_outs.into_iter().enumerate() {
            self.streams.roll_back(self.nodes[id].outs[port], pos);
        }
        self.limit_pools(id);
        self.wake(id);
    }
}
