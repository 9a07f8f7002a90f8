//! Items that wait for one another, as the packages of a build do.
//!
//! Each names earlier items, and starts once their first outputs, their *results*, have ended. Those are to it what
//! blocks are to a step: it is skipped if one fails, it goes back to waiting if one is rolled back, and nothing in it is
//! committed alone until they are settled.
//!
//! Any item may be needed again, so each has a [`Link`] for good, and the node has no checkpoint but its last. When it
//! starts again, each item does from the checkpoints inside it. Only [open](super::opening) items have streams.

use super::Item;
use super::gathering::Gathering;
use super::opening::Open;
use super::ranking::{self, Queue};
use super::stowage::{Stowage, Ticket};
use crate::budget::{Charge, Rank};
use crate::checkpoints::{Checkpoint, End, Pos, Stamp};
use crate::execution::node::outcome;
use crate::execution::{Execution, FrameId, NodeId, Parent, Producer, State};
use crate::streams::{Next, ReaderId, Reading, StreamId};
use crate::wire::Premises;
use bytes::Bytes;
use offshoot_graph::{Failure, Piece, Provenance, Shape, Value, item};
use std::collections::{BTreeMap, BTreeSet};

/// What a link takes with its allocations, and what each item that it names adds.
const LINK_BYTES: usize = size_of::<Link>() + 48;
const NAME_BYTES: usize = 12;

pub(super) struct Links {
    /// By item.
    pub all: Vec<Link>,
    pub charge: Charge,
    pub open: BTreeMap<u64, Box<Open>>,
    pub watchers: BTreeMap<ReaderId, u64>,
    pub spent: BTreeSet<u64>,
    pub spared: BTreeSet<u64>,
    /// From when an item has to run again until no wanted data is known to be missing: the first whose data may be.
    pub recovering_from: Option<u64>,
    pub stowage: Stowage,
    pub stowage_charge: Charge,
    /// Items whose watchers have news, or that may have come to rest.
    pub due: BTreeSet<u64>,
    /// Those that wait only for a place.
    pub ready: Queue,
    /// How many have no frame and aren't done.
    pub unstarted: u64,
    /// Those that are done and still have their frames.
    finished: BTreeSet<u64>,
    pub gathering: BTreeMap<u64, Gathering>,
    /// For one joined item after another, where each of its outputs begins in the node's.
    pub starts: Vec<Pos>,
    /// The joined items that have left failures or sinks in the node.
    pub with_traces: BTreeSet<u64>,
    /// What the items were last told about the stream of items and the node's own premises.
    told: Option<(Premises, u64, bool)>,
}

pub(super) struct Link {
    /// Encoded.
    value: Box<[u8]>,
    /// Where it ends in the stream of items.
    read: Pos,
    /// The items that it names, and those that name it.
    pub after: Box<[u32]>,
    pub followers: Vec<u32>,
    /// How many followers aren't done.
    pub kept_for: u32,
    /// Where it was last stowed, and where its watcher was then.
    pub ticket: Option<Ticket>,
    pub stowed_result: Pos,
    /// Whether that was without all of its data.
    pub is_stowed_bare: bool,
    /// Of the items before it, once it is joined.
    pub before: Provenance,
    pub is_done: bool,
    has_ended: bool,
    is_settled: bool,
    /// Whether it has had to start again after its frame was dropped.
    is_revived: bool,
    /// Of the results that it started with.
    stamp: Stamp,
    /// How many of `after` have yet to end, and to be settled.
    awaited: u32,
    pub unsettled: u32,
}

impl Link {
    pub fn value(&self) -> Bytes {
        Bytes::copy_from_slice(&self.value)
    }

    fn followers(&self) -> Vec<u64> {
        self.followers.iter().map(|&it| it.into()).collect()
    }
}

impl Links {
    pub fn frames(&self) -> impl DoubleEndedIterator<Item = FrameId> {
        self.open.values().filter_map(|open| open.item.frame)
    }

    pub fn note_joined(&mut self, number: u64, starts: Vec<Pos>, before: Provenance, has_left_traces: bool) {
        self.starts.extend(starts);
        self.all[number as usize].before = before;
        self.with_traces.extend(has_left_traces.then_some(number));
        self.due.insert(number);
    }
}

impl Execution {
    pub(super) fn new_links(&self) -> Box<Links> {
        Box::new(Links {
            all: Vec::new(),
            charge: self.budget.tables.charge(0),
            open: BTreeMap::new(),
            watchers: BTreeMap::new(),
            spent: BTreeSet::new(),
            spared: BTreeSet::new(),
            recovering_from: None,
            stowage: Stowage::new(&self.limits, self.checkpoints.archive()),
            stowage_charge: self.budget.tables.charge(0),
            due: BTreeSet::new(),
            ready: Queue::default(),
            unstarted: 0,
            finished: BTreeSet::new(),
            gathering: BTreeMap::new(),
            starts: Vec::new(),
            with_traces: BTreeSet::new(),
            told: None,
        })
    }

    pub(super) fn links(&mut self, id: NodeId) -> &mut Links {
        self.each(id).links.as_mut().expect("its items are linked")
    }

    pub(super) fn link(&mut self, id: NodeId, number: u64) -> &mut Link {
        &mut self.links(id).all[number as usize]
    }

    fn links_of(&self, id: NodeId) -> Option<&Links> {
        let State::Each(each) = &self.nodes[id].state else { return None };
        each.links.as_deref()
    }

    pub(in crate::execution) fn is_linked(&self, id: NodeId) -> bool {
        self.links_of(id).is_some()
    }

    /// The numbers and labels of the items that this one waits for.
    pub(in crate::execution) fn items_named_by(&self, id: NodeId, number: u64) -> impl Iterator<Item = (u64, String)> {
        let State::Each(each) = &self.nodes[id].state else { unreachable!("it is a running each") };
        let all = each.links.as_ref().map_or(&[][..], |links| &links.all);
        all.get(number as usize).into_iter().flat_map(|link| &link.after).map(move |&earlier| {
            let value = item::take(&mut all[earlier as usize].value());
            let arguments = Vec::from_iter(each.args.iter().cloned().chain([value]));
            (earlier.into(), self.label_for(id, &arguments).unwrap_or(earlier.to_string()))
        })
    }

    /// Says whether there was memory for it. If not, the run ends.
    pub(super) fn add_linked_item(&mut self, id: NodeId, value: &Value, piece: &Piece) -> bool {
        let after: Box<[u32]> = value.as_slice()[0].as_slice().iter().map(|it| it.as_int() as u32).collect();
        let bytes = LINK_BYTES + piece.size() + self.nodes[id].outs.len() * size_of::<Pos>() + after.len() * NAME_BYTES;
        self.links(id).charge.add(bytes as u64);
        let number = u32::try_from(self.links(id).all.len()).ok();
        let Some(number) = number.filter(|_| self.budget.may_keep(0, Rank::Oldest, 0)) else {
            self.fail(outcome(&self.node_name(id), self.lack_of_memory()));
            return false;
        };
        let (mut awaited, mut unsettled) = (0, 0);
        for earlier in after.iter().map(|&it| u64::from(it)) {
            self.keep_result(id, earlier, true);
            let links = self.links(id);
            let link = &mut links.all[earlier as usize];
            link.followers.push(number);
            (awaited, unsettled) = (awaited + u32::from(!link.has_ended), unsettled + u32::from(!link.is_settled));
            if let (2.., Some(watcher)) = (link.followers.len(), links.open.get(&earlier).map(|it| it.watcher)) {
                self.streams.set_shared(self.streams.stream_of(watcher));
            }
        }
        let read = self.streams.pos(self.items_reader(id));
        self.each(id).running += 1;
        let (links, (followers, kept_for, is_done, has_ended, is_settled, is_revived)) =
            (self.links(id), Default::default());
        links.all.push(Link {
            value: piece.parts().1[..].into(),
            read,
            after,
            followers,
            kept_for,
            ticket: None,
            stowed_result: Pos::START,
            is_stowed_bare: false,
            before: Provenance::NONE,
            is_done,
            has_ended,
            is_settled,
            is_revived,
            stamp: Stamp::default(),
            awaited,
            unsettled,
        });
        links.unstarted += 1;
        links.ready.extend((awaited == 0).then_some(u64::from(number)));
        true
    }

    /// Counts one follower more, or one fewer, that may yet read a result.
    fn keep_result(&mut self, id: NodeId, number: u64, is_wanted: bool) {
        let link = self.link(id, number);
        link.kept_for = if is_wanted { link.kept_for + 1 } else { link.kept_for - 1 };
        if link.kept_for <= 1 {
            self.update_keeper(id, number);
        }
    }

    pub(super) fn update_keeper(&mut self, id: NodeId, number: u64) {
        let links = self.links(id);
        let Some(keeper) = links.open.get(&number).map(|open| open.keeper) else { return };
        if links.all[number as usize].kept_for > 0 {
            return self.streams.unseek(keeper);
        }
        links.due.insert(number);
        self.streams.idle(keeper);
    }

    /// An item is about to read the result at this place among those that it names. If a full spool has dropped that,
    /// making it again starts the item's gathering again too, so it must then be kept until the item is back.
    pub(super) fn keep_result_again(&mut self, id: NodeId, number: u64, place: usize) {
        let named = self.link(id, number).after[place];
        let keeper = self.open(id, named.into()).keeper;
        self.streams.hold_for(keeper);
    }

    pub(super) fn drop_links(&mut self, id: NodeId, links: Links) {
        links.gathering.into_values().filter_map(|gathering| gathering.reader).for_each(|it| self.remove_reader(it));
        // The last first, or a queued item would get the turn of the one before it.
        links.open.into_values().rev().for_each(|open| self.drop_open_item(id, *open));
    }

    /// Something has happened to one of the node's readers. Says whether that is a watcher.
    pub(in crate::execution) fn stir_link(&mut self, id: NodeId, reader: ReaderId) -> bool {
        let number = self.links_of(id).and_then(|links| links.watchers.get(&reader).copied());
        if let Some(number) = number {
            self.links(id).due.insert(number);
            self.wake(id);
        }
        number.is_some()
    }

    /// Passes on what has become of results, and starts the items that can.
    pub(super) fn run_links(&mut self, id: NodeId) {
        loop {
            while let Some(number) = self.links(id).due.pop_first() {
                self.watch_result(id, number);
                if !self.links(id).due.contains(&number) {
                    self.stow_if_at_rest(id, number);
                }
            }
            self.stow_spent_items(id);
            self.shed_frames(id);
            if !self.start_next(id) {
                return self.gather_all(id);
            }
        }
    }

    fn watch_result(&mut self, id: NodeId, number: u64) {
        let watcher = self.open(id, number).watcher;
        self.links(id).due.remove(&number);
        if self.streams.rollback(watcher).is_some() {
            self.take_result_back(id, number);
        }
        if !self.link(id, number).has_ended && self.skim_result(watcher) {
            self.link(id, number).has_ended = true;
            for follower in self.link(id, number).followers() {
                let link = self.link(id, follower);
                link.awaited -= 1;
                let is_ready = link.awaited == 0;
                self.links(id).ready.extend(is_ready.then_some(follower));
            }
        }
        let is_settled = self.streams.is_settled(watcher);
        let link = self.link(id, number);
        if is_settled && link.has_ended && !std::mem::replace(&mut link.is_settled, true) {
            link.followers().into_iter().for_each(|follower| self.note_settled_result(id, follower));
        }
    }

    /// Says whether the watcher is at the end. It reads nothing of a result that an earlier attempt had ended.
    fn skim_result(&mut self, watcher: ReaderId) -> bool {
        loop {
            let head = self.streams.head(self.streams.stream_of(watcher));
            if head.end.is_final() && self.streams.is_confirmed(self.streams.stream_of(watcher)) {
                self.streams.stop_at(watcher, head);
                return true;
            }
            match self.streams.look(watcher, u64::MAX, Reading::References) {
                Next::Wait => return false,
                Next::Barrier | Next::End => {}
                Next::Pieces(parts) => self.streams.advance(watcher, parts[parts.len() - 1].1),
            }
        }
    }

    fn note_settled_result(&mut self, id: NodeId, follower: u64) {
        self.link(id, follower).unsettled -= 1;
        if self.link(id, follower).unsettled == 0
            && let Some(&Item { frame, body, .. }) = self.each(id).item(follower)
        {
            body.into_iter().for_each(|body| self.streams.settle_so_far(body));
            frame.into_iter().for_each(|frame| self.follow_premises(frame));
        }
    }

    /// The result will be another, so the items that name it wait again.
    fn take_result_back(&mut self, id: NodeId, number: u64) {
        let link = self.link(id, number);
        let (had_ended, was_settled) = (std::mem::take(&mut link.has_ended), std::mem::take(&mut link.is_settled));
        let (followers, watcher) = (link.followers(), self.open(id, number).watcher);
        self.streams.seek(watcher, Pos::START);
        self.links(id).due.insert(number);
        for follower in followers.into_iter().filter(|_| had_ended) {
            let link = self.link(id, follower);
            (link.awaited, link.unsettled) = (link.awaited + 1, link.unsettled + u32::from(was_settled));
            if link.awaited == 1 {
                self.unstart(id, follower);
                self.links(id).ready.remove(&follower);
                self.outputs_of(id, follower).into_iter().for_each(|out| self.streams.roll_back(out, Pos::START));
                self.links(id).due.insert(follower);
                self.stow_if_at_rest(id, follower);
            }
        }
    }

    pub(super) fn outputs_of(&mut self, id: NodeId, number: u64) -> Vec<StreamId> {
        let readers: Vec<_> = self.item(id, number).joins.iter().map(|join| join.reader).collect();
        readers.into_iter().map(|reader| self.streams.stream_of(reader)).collect()
    }

    /// Leaves the item with no frame, and not done.
    fn unstart(&mut self, id: NodeId, number: u64) {
        let item = self.item(id, number);
        if item.frame.is_some() || item.done.is_some() {
            self.set_item_done(id, number, None);
            self.drop_linked_frame(id, number);
            self.links(id).unstarted += 1;
            self.links(id).recovering_from = Some(0);
        }
    }

    /// Its outputs keep their data.
    fn drop_linked_frame(&mut self, id: NodeId, number: u64) {
        self.flush_checkpoints();
        self.stop_gathering(id, number);
        let item = self.item(id, number);
        let (frame, body) = (item.frame.take(), item.body.take());
        frame.into_iter().for_each(|frame| self.drop_frame(frame, Producer::Item(id, number)));
        body.into_iter().for_each(|body| self.remove_stream(body));
        self.outputs_of(id, number).into_iter().for_each(|out| self.streams.make_local(out));
    }

    pub(super) fn note_linked_item_done(&mut self, id: NodeId, number: u64) {
        let item = self.item(id, number);
        let (is_done, has_finished) = (item.done.is_some(), item.done.is_some() && item.frame.is_some());
        if std::mem::replace(&mut self.link(id, number).is_done, is_done) != is_done {
            self.link(id, number)
                .after
                .clone()
                .into_iter()
                .for_each(|named| self.keep_result(id, named.into(), !is_done));
        }
        let finished = &mut self.links(id).finished;
        _ = if has_finished { finished.insert(number) } else { finished.remove(&number) };
    }

    /// Drops the frames of finished items while memory is short. Where a sink's result waits for commits, only a frame
    /// can settle its item's result.
    fn shed_frames(&mut self, id: NodeId) {
        let body = self.each(id).body;
        let (has_gates, mut from) = (self.plans[&body].has_gates, 0);
        while self.budget.is_short_of_frames()
            && let Some(&number) = self.links(id).finished.range(from..).next()
        {
            from = number + 1;
            let link = self.link(id, number);
            let (may_go, is_revived) = (link.has_ended && (link.is_settled || !has_gates), link.is_revived);
            let watcher = self.open(id, number).watcher;
            // A finished frame may still be replaying an output from the run's state.
            let outputs = self.outputs_of(id, number);
            let is_whole =
                |&out: &StreamId| if is_revived { self.streams.holds_all(out) } else { self.streams.head(out).ended() };
            if !may_go || !outputs.iter().all(is_whole) || !self.streams.finish_reading(watcher) {
                continue;
            }
            let done = self.item(id, number).done.clone().expect("it has finished");
            self.witness_outer(id, &done);
            let mut settled = outputs;
            settled.retain(|&out| self.streams.is_wholly_settled(out));
            self.drop_linked_frame(id, number);
            settled.into_iter().for_each(|out| self.streams.settle_so_far(out));
            self.links(id).finished.remove(&number);
            self.stir_link(id, watcher);
        }
    }

    /// A reader needs data that an item's input, or the output of one with no frame, no longer holds.
    pub(in crate::execution) fn remake_for_link(&mut self, id: NodeId, number: u64, stream: StreamId) {
        if self.item(id, number).body == Some(stream) {
            self.streams.truncate(stream, Pos::START);
            self.begin_gathering(id, number);
        } else {
            self.unstart(id, number);
            self.streams.restart_at(stream, Pos::START);
            self.link(id, number).is_revived = true;
            let is_ready = self.link(id, number).awaited == 0;
            self.links(id).ready.extend(is_ready.then_some(number));
        }
        self.wake(id);
    }

    /// Starts or skips an item that is ready, and says whether it did. The first unfinished one always finds a
    /// place, since later ones may be unable to finish before it.
    fn start_next(&mut self, id: NodeId) -> bool {
        let (has_memory, is_held) = (self.has_memory_for_item(id), self.waits_for_events(id));
        let each = self.each(id);
        let links = each.links.as_ref().expect("its items are linked");
        let Some(&number) = links.ready.first().filter(|_| each.exhausted && !is_held) else { return false };
        let (front, started) = (each.front, each.running - links.unstarted);
        let is_kept_free = number != front && each.item(front).is_none_or(|it| it.frame.is_none());
        let has_place = started + u64::from(is_kept_free) < each.width;
        if (number != front || started == 0) && self.must_wait_for_joins(id, number) {
            return false;
        }
        if number != front && !(has_place && has_memory && self.ask_to_add_item(id)) {
            return false;
        }
        let number = ranking::take_next(self, id, number);
        let links = self.links(id);
        links.unstarted -= 1;
        links.due.insert(number);
        let stamp = self.ends_of_named_results(id, number).fold(Stamp::default(), |all, end| all.and(end.rests_on()));
        self.link(id, number).stamp = stamp;
        match self.ends_of_named_results(id, number).map(|pos| pos.end).max().filter(|end| end.is_failure()) {
            Some(end) => self.skip_item(id, number, end),
            None => self.start_linked_item(id, number),
        }
        true
    }

    /// Whether results that wait to be joined are so many that an item far from the head shouldn't add to them. A reader
    /// that has yet to start may be waiting for the node to end, so it never holds the first unfinished item back.
    fn must_wait_for_joins(&mut self, id: NodeId, number: u64) -> bool {
        let each = self.each(id);
        let (is_near, is_front) = (each.lead.could_reach(number.saturating_sub(each.head)), number == each.front);
        !is_near
            && self.budget.is_crowded_with_results()
            && !(is_front && self.nodes[id].outs.iter().any(|&out| self.streams.has_unsought(out)))
    }

    fn start_linked_item(&mut self, id: NodeId, number: u64) {
        let (plan_id, outputs) = (self.each(id).body, self.outputs_of(id, number));
        let gathered = self.add_stream(Producer::Item(id, number), &self.plans[&plan_id].clone().wires[0]);
        let link = self.link(id, number);
        let (read, stamp, encoded) = (link.read, link.stamp, link.value());
        let (value, key) = (item::take(&mut encoded.clone()), self.item_key(id, &Piece::Data(encoded), read));
        let key =
            if stamp == Stamp::default() { key } else { Some(crate::checkpoints::key(stamp.mark(key.unwrap_or(0)))) };
        let frame =
            self.start_item_frame(id, Parent::Item { node: id, number, key, read }, value, Some(gathered), &outputs);
        let item = self.item(id, number);
        (item.frame, item.body) = (Some(frame), Some(gathered));
        self.begin_gathering(id, number);
    }

    /// The `try` that catches the failure has heard of it from the item that had it.
    fn skip_item(&mut self, id: NodeId, number: u64, end: End) {
        let mut outs = Vec::new();
        for out in self.outputs_of(id, number) {
            let is_heard = end == End::Caught(0) && *self.streams.shape(out) == Shape::Stream(Failure::ty());
            self.streams.truncate(out, Pos::START);
            self.streams.end_stream(out, if is_heard { End::Full } else { end });
            if self.link(id, number).unsettled == 0 {
                self.streams.settle_so_far(out);
            }
            outs.push(self.streams.head(out));
        }
        self.set_item_done(id, number, Some(Checkpoint { outs, done: true, ..Checkpoint::default() }));
    }

    /// Whether the head item's result is known to be the one that later items started with.
    pub(super) fn is_head_vouched_for(&mut self, id: NodeId) -> bool {
        let each = self.each(id);
        let Some(links) = &each.links else { return true };
        let (has_ended, watcher) = (links.all[each.head as usize].has_ended, links.open[&each.head].watcher);
        has_ended && self.streams.finish_reading(watcher)
    }

    /// Where the watchers of the results that an item names are.
    pub(super) fn ends_of_named_results(&self, id: NodeId, number: u64) -> impl Iterator<Item = Pos> {
        self.links_of(id).into_iter().flat_map(move |links| {
            links.all[number as usize].after.iter().map(move |&named| match links.open.get(&named.into()) {
                Some(open) => self.streams.pos(open.watcher),
                None => links.all[named as usize].stowed_result,
            })
        })
    }

    pub(in crate::execution) fn stamp_of_named_results(&self, id: NodeId, number: u64) -> Stamp {
        self.links_of(id).map_or(Stamp::default(), |links| links.all[number as usize].stamp)
    }

    pub(in crate::execution) fn provenance_of_named_results(&self, id: NodeId, number: u64) -> Provenance {
        self.ends_of_named_results(id, number).fold(Provenance::NONE, |all, end| all.and(end.waited_for()))
    }

    /// Whether the results that an item started with are settled.
    pub(in crate::execution) fn follows_settled_results(&self, id: NodeId, number: u64) -> bool {
        self.links_of(id).is_none_or(|links| links.all[number as usize].unsettled == 0)
    }

    /// Passes on to every item that more of the stream of items, or of what the node rests on, is settled.
    pub(super) fn follow_settled_links(&mut self, id: NodeId) {
        let items = self.items_reader(id);
        let rank = self.streams.settled_rank(self.streams.stream_of(items));
        let news = Some((self.inner_premises(id), rank, self.streams.is_settled(items)));
        if std::mem::replace(&mut self.links(id).told, news) != news {
            let frames = Vec::from_iter(self.links(id).frames());
            frames.into_iter().for_each(|frame| self.follow_premises(frame));
        }
    }

    /// The innermost linked item on this engine that a node is in, after its `each`.
    pub(in crate::execution) fn linked_item_of(&self, id: NodeId) -> Option<(NodeId, u64)> {
        self.ancestry(self.nodes[id].frame).find_map(|frame| match self.frames[frame].parent {
            Parent::Item { node, number, .. } if self.is_linked(node) => Some((node, number)),
            _ => None,
        })
    }

    /// For a hand-off in a linked item: how many other items will want an engine like it, up to `most` and the width.
    /// Those are all that have yet to start or, if it is for a miss in the cache, those that rest on this one.
    pub(in crate::execution) fn items_foreseen(&self, id: NodeId, most: usize) -> Option<usize> {
        let (each, number) = self.linked_item_of(id)?;
        let links = self.links_of(each)?;
        let most = most.min(self.width_of(each) as usize);
        if self.deferring(id).is_none() {
            return Some(most.min(links.unstarted as usize));
        }
        let (mut seen, mut pending) = (BTreeSet::new(), vec![number]);
        while let Some(number) = pending.pop().filter(|_| seen.len() < most) {
            pending.extend(
                links.all[number as usize]
                    .followers
                    .iter()
                    .take(most)
                    .map(|&it| u64::from(it))
                    .filter(|&it| seen.insert(it)),
            );
        }
        Some(most.min(seen.len()))
    }
}
