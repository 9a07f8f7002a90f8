//! An item that reads an outer stream only through filters rests only on the items whose files it takes.
//!
//! When such a stream has ended and is about to be taken back, the node keeps an *edition* of it: a copy that never changes.
//! Its items go on with that, and new ones start on it, so nothing inside them hears of the loss. One that needs what is lost is
//! *stranded*: it has the makers of its files run again, and goes back to the start of the stream itself.
//!
//! Once the stream has ended again, the two are compared. An item is *stale*, and goes back too, if a filter of its own takes an old
//! or a new file of a maker that has run again. Any other would have read just the same from the stream as it now is.
//!
//! **Until that is done the node has no checkpoint and doesn't finish.** From then on its witness stands at the stream's new end.
//! So nothing is acknowledged on the strength of an edition, and whatever can't be told takes every item back.

use super::keeping::Keeper;
use super::sifts::{Reach, Sift, is_only_sifted};
use super::{Each, Item};
use crate::budget::Charge;
use crate::checkpoints::{Checkpoint, Pos, digest_of};
use crate::execution::{Consumer, Execution, FrameId, NodeId, Parent, Producer, State, provenance};
use crate::plan::{Contents, PlanId};
use crate::streams::{Changes, Listing, Origin, ReaderId, StreamId};
use offshoot_graph::{Op, Shape, Type};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What a node remembers of its joined items' filters gets this share of the memory for work.
const MEMORY_SHARE: u64 = 32;
const JOINED_BYTES: u64 = 96;
/// Each copy takes memory, and an `each` inside many items is as many nodes.
const EDITIONS_A_ROLLBACK_MAX: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::execution) enum Lack {
    /// It has come to a gap.
    Sure,
    /// Its output has one.
    Likely,
}

struct Edition {
    stream: StreamId,
    /// How the next differs from it, once that has ended.
    changes: Option<Changes>,
}

/// An item whose filter will have to give its files again. Their loss may be known only after that of their reader.
struct Doubt {
    number: u64,
    frame: FrameId,
    origins: Vec<Origin>,
}

/// What a joined item has read.
struct Joined {
    generation: u32,
    sifts: Option<Vec<Sift>>,
}

/// One outer stream.
struct Outer {
    /// Among the node's inputs.
    input: usize,
    /// How many editions there have been, which is the number of the stream as it now is.
    generation: u32,
    /// The latest of those, oldest first.
    editions: VecDeque<Edition>,
    /// It follows the stream to its end, while the last edition has yet to be compared.
    scout: Option<ReaderId>,
    joined: BTreeMap<u64, Joined>,
    /// Whether `joined` leaves some out.
    has_forgotten: bool,
    /// Joined items that have yet to be taken back.
    stale: BTreeSet<u64>,
    /// Whether some have been sent back since the node last ran. They count as done until their steps have heard.
    has_sent_back: bool,
    /// By the filter, until its new reader has begun.
    doubts: BTreeMap<NodeId, Doubt>,
    charge: Charge,
}

impl Outer {
    fn is_compared(&self) -> bool {
        self.scout.is_none() && self.stale.is_empty() && !self.has_sent_back
    }

    /// Of the edition that this is, or of the stream itself.
    fn generation_of(&self, stream: StreamId) -> u32 {
        self.generation - self.editions.iter().rev().position(|it| it.stream == stream).map_or(0, |at| at as u32 + 1)
    }

    /// Whether any of the changes since that generation bears on these filters.
    fn is_stale(&mut self, generation: u32, sifts: Option<&[Sift]>, value_bytes_max: usize) -> bool {
        let since = self.editions.iter_mut().rev().take((self.generation - generation) as usize);
        since.filter_map(|it| it.changes.as_mut()).any(|changes| bear_on(changes, sifts, value_bytes_max))
    }

    fn forget(&mut self, number: u64) {
        let bytes = self.joined.remove(&number).as_ref().map_or(0, Joined::bytes);
        self.charge.set(self.charge.bytes() - bytes);
    }
}

impl Joined {
    fn bytes(&self) -> u64 {
        JOINED_BYTES + self.sifts.iter().flatten().map(Sift::bytes).sum::<u64>()
    }
}

fn bear_on(changes: &mut Changes, sifts: Option<&[Sift]>, value_bytes_max: usize) -> bool {
    let takes_any = |sift: &Sift, changes: &mut Changes| changes.has_any_for(&mut sift.sieve(value_bytes_max));
    !changes.is_empty() && sifts.is_none_or(|sifts| sifts.iter().any(|sift| takes_any(sift, changes)))
}

/// For the outer streams of one node that its items only filter.
#[derive(Default)]
pub(super) struct Editions(Vec<Outer>);

impl Editions {
    /// A gate in an item waits for its input to be settled, which an edition never is.
    pub fn of(execution: &Execution, id: NodeId, body: PlanId) -> Self {
        let (node, plan) = (&execution.nodes[id], &execution.plans[&body]);
        let inputs = &node.step().node.inputs;
        let is_plain = matches!(node.step().node.op, Op::Each { stop_early: None, is_linked: false, .. })
            && !node.step().contents.has(Contents::ONCE)
            && !plan.has_gates;
        let stream = |input: usize| execution.streams.stream_of(node.inputs()[input]);
        let may_have_editions = |&input: &usize| {
            let wire = &node.plan.wires[inputs[input] as usize];
            wire.nondeterministic
                && *wire.shape == Shape::Stream(Type::File)
                && !wire.risks.has(Contents::SEARCH.with(Contents::ENDLESS, true))
                && (0..inputs.len()).all(|other| other == input || stream(other) != stream(input))
                && is_only_sifted(&execution.plans, plan, plan.inputs - (inputs.len() - input) as u32)
        };
        let outer = |input| {
            let (generation, editions, scout, joined, has_forgotten, stale, has_sent_back, doubts) = Default::default();
            let charge = execution.budget.lineage.charge(0);
            Outer { input, generation, editions, scout, joined, has_forgotten, stale, has_sent_back, doubts, charge }
        };
        Self((1..inputs.len()).filter(|_| is_plain).filter(may_have_editions).map(outer).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether every joined item is known to hold for the streams as they now are.
    pub fn are_compared(&self) -> bool {
        self.0.iter().all(Outer::is_compared)
    }

    /// Whether a joined item may yet turn out to be stale.
    pub fn may_take_back(&self) -> bool {
        self.0.iter().any(|outer| !outer.joined.is_empty())
    }

    /// The editions go with the frames that read them. What rests on one that has yet to be compared is taken back.
    pub fn close(&mut self, execution: &mut Execution, id: NodeId) {
        for outer in &mut self.0 {
            if !outer.is_compared() {
                execution.streams.send_back(execution.nodes[id].inputs()[outer.input]);
            }
            outer.scout.take().into_iter().for_each(|scout| execution.remove_reader(scout));
            outer.editions.drain(..).for_each(|edition| execution.remove_stream(edition.stream));
        }
    }
}

fn each_of(execution: &Execution, id: NodeId) -> Option<&Each> {
    if let State::Each(each) = &execution.nodes[id].state { Some(each) } else { None }
}

/// The outer streams, with the last edition in the place of any that is being made again.
pub(super) fn for_new_item(execution: &Execution, id: NodeId) -> impl Iterator<Item = StreamId> {
    let outers = &each_of(execution, id).expect("it is running").editions.0;
    execution.nodes[id].inputs().iter().enumerate().skip(1).map(|(input, &witness)| {
        let edition =
            outers.iter().find(|it| it.input == input && it.scout.is_some()).and_then(|it| it.editions.back());
        edition.map_or(execution.streams.stream_of(witness), |it| it.stream)
    })
}

/// `last` is the item's last checkpoint. Its stamps and provenance tell attempts apart that gave the same bytes.
pub(super) fn origin_of(item: u64, last: &Checkpoint, port: usize) -> Origin {
    Origin { item, attempt: digest_of(&(last.outs[port], provenance::of_item(last))) }
}

/// For one outer stream of a running `each`.
pub(in crate::execution) struct Editor<'a> {
    execution: &'a mut Execution,
    id: NodeId,
    at: usize,
}

impl<'a> Editor<'a> {
    /// Takes back what has turned out to be stale. Says whether the node may go on.
    pub(super) fn review_all(execution: &mut Execution, id: NodeId) -> bool {
        execution.each(id).editions.0.iter_mut().for_each(|outer| outer.has_sent_back = false);
        (0..execution.each(id).editions.0.len()).for_each(|at| Editor { execution, id, at }.review_doubts());
        (0..execution.each(id).editions.0.len()).all(|at| Editor { execution, id, at }.review())
            && !execution.each(id).editions.0.iter().any(|outer| outer.has_sent_back)
    }

    /// The head item is being joined. Gives the inputs on which its positions are those of an edition.
    pub(super) fn note_joined(execution: &mut Execution, id: NodeId) -> Vec<usize> {
        (0..execution.each(id).editions.0.len()).filter_map(|at| Editor { execution, id, at }.note_head()).collect()
    }

    /// The stream is about to be taken back. Says whether all of its readers will pass over a lost file that they don't take.
    pub fn keep_editions(execution: &mut Execution, stream: StreamId) -> bool {
        if !execution.streams.has_origins(stream) {
            return false;
        }
        let (mut readers, mut editors) = (execution.streams.readers_of(stream), Vec::new());
        for (id, at) in Vec::from_iter(readers.iter().filter_map(|&it| Self::witnessed_by(execution, it))) {
            // Taking back one node's stale items may have dropped another.
            let is_running = execution.nodes.contains_key(id) && each_of(execution, id).is_some();
            if is_running && editors.len() < EDITIONS_A_ROLLBACK_MAX && (Editor { execution, id, at }).keep_edition() {
                editors.push((id, at));
            }
        }
        readers = execution.streams.readers_of(stream);
        for (id, at) in editors {
            let own = BTreeSet::from_iter(Editor { execution, id, at }.readers());
            readers.retain(|reader| !own.contains(reader));
        }
        readers.into_iter().all(|reader| execution.streams.is_idle(reader))
    }

    /// The node lacks some of its input or output. That matters if it is a filter in an item that may read editions.
    pub fn strand(execution: &mut Execution, filter: NodeId, lack: Lack) {
        let Some(inputs) = execution.nodes.get(filter).map(|node| node.inputs()) else { return };
        let streams = Vec::from_iter(inputs.iter().map(|&it| execution.streams.stream_of(it)));
        // If it makes the stream, the nodes that filter that may have doubts.
        let readers = execution.nodes[filter].outs.iter().flat_map(|&out| execution.streams.first_readers(out));
        Vec::from_iter(readers.filter_map(|it| Self::witnessed_by(execution, it)))
            .into_iter()
            .for_each(|it| execution.wake(it.0));
        let item = execution.ancestry(execution.nodes[filter].frame).find_map(|it| match execution.frames[it].parent {
            Parent::Item { node, number, .. } => Some((node, number, it)),
            _ => None,
        });
        let Some((id, number, frame)) = item else { return };
        for at in 0..each_of(execution, id).map_or(0, |each| each.editions.0.len()) {
            let mut editor = Editor { execution, id, at };
            if streams.contains(&editor.stream_of(frame)) {
                return editor.strand_item(filter, number, frame, lack);
            }
        }
    }

    fn witnessed_by(execution: &Execution, reader: ReaderId) -> Option<(NodeId, usize)> {
        let &Consumer::Node(id) = execution.consumers.get(reader)? else { return None };
        let mut outers = each_of(execution, id)?.editions.0.iter();
        Some((id, outers.position(|outer| execution.nodes[id].inputs()[outer.input] == reader)?))
    }

    fn each(&self) -> &Each {
        each_of(self.execution, self.id).expect("it is a running each")
    }

    fn outer(&self) -> &Outer {
        &self.each().editions.0[self.at]
    }

    fn outer_mut(&mut self) -> &mut Outer {
        &mut self.execution.each(self.id).editions.0[self.at]
    }

    fn witness(&self) -> ReaderId {
        self.execution.nodes[self.id].inputs()[self.outer().input]
    }

    fn stream(&self) -> StreamId {
        self.execution.streams.stream_of(self.witness())
    }

    /// The stream, or the edition, that an item reads.
    fn stream_of(&self, item: FrameId) -> StreamId {
        let (frame, after) = (&self.execution.frames[item], self.execution.nodes[self.id].inputs().len());
        frame.streams[frame.plan.inputs as usize - (after - self.outer().input)]
    }

    fn value_bytes_max(&self) -> usize {
        self.execution.limits.value_bytes_max as usize
    }

    /// Those that may have frames, with their numbers.
    fn items(&self) -> impl Iterator<Item = (u64, &Item)> {
        let each = self.each();
        (each.first_live()..).zip(each.lineage.live().chain(each.items.iter()))
    }

    /// Of all the items that read the stream itself.
    fn reach(&self) -> Reach {
        let (stream, mut reach) = (self.stream(), Reach::default());
        let frames = self.items().filter_map(|(_, item)| item.frame).filter(|&it| self.stream_of(it) == stream);
        frames.for_each(|frame| reach.add(self.execution, frame, stream));
        reach
    }

    /// Of the stream itself: all that are the node's, or its items'.
    fn readers(&self) -> impl Iterator<Item = ReaderId> {
        let own = [self.witness(), self.each().keepers[self.outer().input - 1]];
        self.reach().readers.into_iter().chain(own).chain(self.outer().scout)
    }

    /// Says whether the node's items have an edition to read.
    fn keep_edition(&mut self) -> bool {
        if self.execution.streams.rollback(self.witness()).is_some() || !self.review() {
            return false;
        }
        if self.outer().scout.is_some() {
            return true;
        }
        let (id, stream, witness, reach) = (self.id, self.stream(), self.witness(), self.reach());
        let has_forgotten = self.outer().has_forgotten;
        let streams = &mut self.execution.streams;
        let agrees = streams.is_idle(witness) || streams.pos(witness) == streams.head(stream);
        let may_move = !reach.readers.iter().any(|&reader| streams.is_sender(reader));
        let is_sound = (agrees || streams.has_stopped(witness)) && may_move && !has_forgotten;
        let Some(edition) = is_sound.then(|| streams.add_edition(stream)).flatten() else { return false };
        streams.idle(witness);
        self.execution.producers.insert(edition, Producer::Item(id, 0));
        reach.redirect(self.execution, stream, edition);
        let scout = self.execution.add_reader(stream, Consumer::Node(id));
        self.execution.streams.seek(scout, Pos::START);
        self.execution.wake(id);
        let outer = self.outer_mut();
        outer.editions.push_back(Edition { stream: edition, changes: None });
        (outer.generation, outer.scout) = (outer.generation + 1, Some(scout));
        true
    }

    fn note_head(&mut self) -> Option<usize> {
        let (head, frame, input) = (self.each().head, self.each().items[0].frame, self.outer().input);
        // One that rests was noted, and witnessed, when it was first joined.
        let Some(frame) = frame else { return (self.outer().generation > 0).then_some(input) };
        let (stream, own, value_bytes_max) = (self.stream(), self.stream_of(frame), self.value_bytes_max());
        let streams = &self.execution.streams;
        let has_room = self.outer().charge.bytes() < self.execution.limits.work_bytes / MEMORY_SHARE;
        let is_at_risk = own != stream || (streams.has_origins(stream) && streams.settled_rank(stream) == 0);
        let sifts = is_at_risk.then(|| Reach::of(self.execution, frame, own).sifts(self.execution, own)).flatten();
        let outer = self.outer_mut();
        let joined = Joined { generation: outer.generation_of(own), sifts };
        if outer.is_stale(joined.generation, joined.sifts.as_deref(), value_bytes_max) {
            outer.stale.insert(head);
        }
        outer.forget(head);
        outer.has_forgotten |= !(has_room && is_at_risk);
        if !outer.has_forgotten {
            outer.charge.add(joined.bytes());
            outer.joined.insert(head, joined);
        }
        if !outer.stale.is_empty() {
            self.execution.wake(self.id);
        }
        (own != stream).then_some(input)
    }

    /// Says whether the node may go on.
    fn review(&mut self) -> bool {
        let may_go_on = match self.outer().scout.map(|scout| (scout, self.execution.streams.list_to_end(scout))) {
            None | Some((_, Listing::UnderWay)) => true,
            Some((scout, Listing::Whole)) => self.compare(scout),
            Some((_, Listing::Impossible)) => false,
        };
        if !(may_go_on && self.take_back_joined()) {
            self.execution.streams.send_back(self.witness());
            return false;
        }
        let is_unread = |it: &Edition, execution: &Execution| execution.streams.is_unread_edition(it.stream);
        while self.outer().editions.front().is_some_and(|it| it.changes.is_some() && is_unread(it, self.execution)) {
            let edition = self.outer_mut().editions.pop_front().expect("there is one");
            self.execution.remove_stream(edition.stream);
        }
        true
    }

    /// The stream has ended again. Says whether it can tell which items are stale.
    fn compare(&mut self, scout: ReaderId) -> bool {
        let (stream, witness, value_bytes_max) = (self.stream(), self.witness(), self.value_bytes_max());
        let edition = self.outer().editions.back().expect("it has a scout").stream;
        let Some(mut changes) = self.execution.streams.changes_between(edition, stream) else { return false };
        if self.outer().has_forgotten && !changes.is_empty() {
            return false;
        }
        let outer = self.outer_mut();
        let earlier = outer.joined.iter().filter(|(_, it)| it.generation < outer.generation);
        let stale = earlier.filter(|(_, it)| bear_on(&mut changes, it.sifts.as_deref(), value_bytes_max));
        outer.stale.extend(stale.map(|(&number, _)| number));
        (outer.editions.back_mut().expect("it has a scout").changes, outer.scout) = (Some(changes), None);
        self.execution.remove_reader(scout);
        let head = self.each().head;
        let unjoined = self.items().filter_map(|(number, item)| Some((number, item.frame?))).filter(|it| it.0 >= head);
        for (number, frame) in Vec::from_iter(unjoined) {
            self.outer_mut().stale.remove(&number);
            let own = self.stream_of(frame);
            let (reach, generation) = (Reach::of(self.execution, frame, own), self.outer().generation_of(own));
            let has_begun = reach.readers.iter().any(|&reader| self.execution.streams.pos(reader).is_past(0));
            let sifts = has_begun.then(|| reach.sifts(self.execution, own)).flatten();
            if !has_begun || self.outer_mut().is_stale(generation, sifts.as_deref(), value_bytes_max) {
                self.start_on_stream(number, frame);
            }
        }
        let streams = &mut self.execution.streams;
        streams.stop_at(witness, streams.head(stream));
        streams.retire_edition(edition);
        true
    }

    /// Says whether it could, with the other items left as they are.
    fn take_back_joined(&mut self) -> bool {
        if self.outer().stale.is_empty() {
            return true;
        }
        let (frames, mut resting) = (BTreeMap::from_iter(self.items().map(|(at, it)| (at, it.frame))), Vec::new());
        let end = self.each().end();
        for number in self.outer().stale.clone().into_iter().filter(|&number| number < end) {
            match frames.get(&number) {
                Some(&Some(frame)) => self.start_on_stream(number, frame),
                _ => resting.push(number),
            }
        }
        let could = Keeper::of(self.execution, self.id).redo_resting(&resting);
        if could {
            resting.into_iter().for_each(|number| self.outer_mut().forget(number));
            self.outer_mut().stale.clear();
        }
        could
    }

    /// Takes an item off its edition, and back to the start of the stream itself.
    fn start_on_stream(&mut self, number: u64, frame: FrameId) {
        let (own, stream) = (self.stream_of(frame), self.stream());
        if own != stream {
            let reach = Reach::of(self.execution, frame, own);
            reach.redirect(self.execution, own, stream);
            reach.readers.iter().for_each(|&reader| self.execution.streams.send_back_if_begun(reader));
            self.outer_mut().forget(number);
            self.outer_mut().has_sent_back = true;
            self.execution.wake(self.id);
        }
    }

    /// All of its makers start now. The item would otherwise come to them one by one.
    fn strand_item(&mut self, filter: NodeId, number: u64, frame: FrameId, lack: Lack) {
        let (own, value_bytes_max) = (self.stream_of(frame), self.value_bytes_max());
        let sifts = Reach::of(self.execution, frame, own).sifts(self.execution, own).unwrap_or_default();
        let streams = &mut self.execution.streams;
        let origins = sifts.iter().flat_map(|sift| streams.origins_taken(own, &mut sift.sieve(value_bytes_max)));
        let doubt = Doubt { number, frame, origins: origins.collect() };
        match lack {
            _ if self.strand_if_lost(&doubt) => {}
            Lack::Sure => self.start_on_stream(number, frame),
            Lack::Likely => _ = self.outer_mut().doubts.insert(filter, doubt),
        }
    }

    /// Says whether any of its files is.
    fn strand_if_lost(&mut self, Doubt { number, frame, origins }: &Doubt) -> bool {
        let stream = self.stream();
        let Producer::Node(maker) = self.execution.producers[stream] else { return false };
        let is_any_lost = !origins.is_empty() && Keeper::of(self.execution, maker).remake_wanted(stream, origins);
        if is_any_lost && self.execution.frames.contains_key(*frame) {
            self.start_on_stream(*number, *frame);
        }
        is_any_lost
    }

    fn review_doubts(&mut self) {
        for (filter, doubt) in std::mem::take(&mut self.outer_mut().doubts) {
            let mut outs = self.execution.nodes.get(filter).into_iter().flat_map(|node| &node.outs);
            if outs.any(|&out| self.execution.streams.has_unsought(out)) && !self.strand_if_lost(&doubt) {
                self.outer_mut().doubts.insert(filter, doubt);
            }
        }
    }
}
