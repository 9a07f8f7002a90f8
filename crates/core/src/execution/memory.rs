//! Has steps ask the budget, keeps those that it refuses waiting, and makes room for them.

mod spare_copies;

pub(super) use spare_copies::SpareCopies;

use super::node::outcome;
use super::{Execution, FrameId, NodeId, Parent};
use crate::Time;
use crate::budget::Rank;
use crate::plan::Contents;
use crate::wire::Place;
use offshoot_treatment::Fault;
use slotmap::SecondaryMap;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often all that waits is looked at, and what each adds to that. In between, only the first of each queue is.
const REVIEW_INTERVAL: Duration = Duration::from_millis(20);
const REVIEW_INTERVAL_A_WAITER: Duration = Duration::from_micros(50);
/// How long no later work gets memory, while a hand-off waits for a place, before that counts as a jam.
const JAM_PATIENCE: Duration = Duration::from_secs(1);

/// What a job takes however little it does: its thread's stack, and small buffers.
pub(super) const JOB_BYTES: u64 = 128 << 10;
/// What a look-up takes from when it has its key: its threads, and a chunk or a small entry. It also has a descriptor.
pub(super) const LOOK_UP_BYTES: u64 = 384 << 10;
/// An engine is busy with this many jobs, and crowded if streams then get less than this part of a whole chunk.
const BUSY_JOBS: u64 = 8;
const CROWDED_CHUNK_PARTS: u64 = 4;
/// The lengths of items get one of these parts of the memory for work.
const DURATIONS_PARTS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    /// For the memory of one step. Older items go first, so that few are half done at once.
    Steps,
    /// Look-ups of the oldest work, while others that will end by themselves have the room.
    LookUps,
    /// An `each` that would start an item, while those that it has keep the engine busy.
    Items,
    /// Calls of the oldest work, which expand one at a time and depth first, so that recursion takes only its depth.
    Calls,
    /// Later work that would keep more, in the order of its items.
    Later,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct QueuePosition {
    queue: Queue,
    items: Vec<u64>,
    depth: Reverse<u32>,
    ticket: u64,
}

#[derive(Debug, Default)]
pub(super) struct Waiters {
    /// Each with the bytes that it has asked for.
    by_position: BTreeMap<QueuePosition, (NodeId, u64)>,
    by_node: SecondaryMap<NodeId, QueuePosition>,
    /// Built-ins that have something to shed and no job, with the longest idle first.
    idle: BTreeMap<u64, NodeId>,
    tickets: u64,
    /// The node whose turn has come, while it runs.
    admitted: Option<(NodeId, Queue)>,
    /// Later work whose turn came when it had to read from the spool first. Its next request is granted.
    owed: SecondaryMap<NodeId, ()>,
    review_at: Option<Time>,
    later_admitted_at: Time,
    /// Whether a call may expand although the engine is busy.
    is_call_overdue: bool,
    /// Whether the run's events come faster than they can be written.
    pub do_events_lag: bool,
    was_out_of_tables: bool,
    spare_copies: SpareCopies,
}

impl Waiters {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.review_at
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.by_node.contains_key(id)
    }

    /// Whether it waits for memory that only other work can free.
    pub fn is_held_back(&self, id: NodeId) -> bool {
        self.by_node.get(id).is_some_and(|position| position.queue > Queue::Items)
    }

    pub fn remove(&mut self, id: NodeId) {
        if let Some(position) = self.by_node.remove(id) {
            self.by_position.remove(&position);
        }
    }

    /// Gives the ticket that takes it out again.
    pub fn add_idle(&mut self, id: NodeId) -> u64 {
        self.tickets += 1;
        self.idle.insert(self.tickets, id);
        self.tickets
    }

    pub fn remove_idle(&mut self, ticket: u64) {
        self.idle.remove(&ticket);
    }

    fn has_steps(&self) -> bool {
        self.by_position.first_key_value().is_some_and(|(position, _)| position.queue == Queue::Steps)
    }

    fn queue(&self, queue: Queue) -> impl Iterator<Item = (NodeId, u64)> {
        let first = QueuePosition { queue, items: Vec::new(), depth: Reverse(u32::MAX), ticket: 0 };
        self.by_position
            .range(first..)
            .take_while(move |(position, _)| position.queue == queue)
            .map(|(_, &waiter)| waiter)
    }
}

impl Execution {
    fn stream_bytes(&self) -> u64 {
        self.streams.held_bytes().0
    }

    pub fn note_resident(&mut self, bytes: u64) {
        self.budget.note_resident(bytes, self.stream_bytes());
    }

    /// Indexes grow without asking, so the run ends once they have taken all that there is.
    pub(super) fn review_tables(&mut self) {
        self.durations.keep_within(self.limits.work_bytes / DURATIONS_PARTS);
        self.budget.other_indexes.set(self.streams.index_bytes() + self.durations.bytes());
        let is_out = self.budget.is_out_of_tables();
        if !std::mem::replace(&mut self.waiters.was_out_of_tables, is_out) && is_out {
            let message = format!(
                "an engine's tables of items, checkpoints and spooled data take more than the {} bytes that they may: \
                 raise --memory",
                self.limits.held_bytes_max
            );
            self.fail(outcome("", Fault::OverLimit(message)));
        }
    }

    /// Whether the streams hold more than they are meant to, as they do with large values.
    pub(super) fn are_streams_overfull(&self) -> bool {
        self.stream_bytes() > self.limits.buffer_bytes
    }

    /// With how many first items it is in.
    fn rank_of(&self, id: FrameId) -> (Rank, u32) {
        let (mut is_oldest, mut firsts) = (true, 0);
        for frame in self.ancestry(id) {
            let is_first = match &self.frames[frame].parent {
                &Parent::Item { node, number, .. } => self.is_first_item(node, number),
                Parent::Guest(guest) if !guest.place.items.is_empty() => !self.has_guest_before(&guest.place),
                _ => continue,
            };
            (is_oldest, firsts) = if is_first { (is_oldest, firsts + 1) } else { (false, 0) };
        }
        (if is_oldest { Rank::Oldest } else { Rank::Later { firsts } }, firsts)
    }

    /// An item of a later `each` isn't older, whatever its number: it may be waiting for this one.
    fn has_guest_before(&self, place: &Place) -> bool {
        self.guests.values().any(|&frame| match &self.frames[frame].parent {
            Parent::Guest(other) if other.place.path < place.path => {
                other.place.items.iter().zip(&place.items).find(|(a, b)| a != b).is_some_and(|(a, b)| a < b)
            }
            _ => false,
        })
    }

    pub(super) fn note_lag_of_events(&mut self, do_lag: bool) {
        self.waiters.do_events_lag = do_lag;
        let eaches = self.nodes.iter().filter(|(_, node)| matches!(node.state, super::State::Each(_)));
        Vec::from_iter(eaches.map(|(id, _)| id)).into_iter().for_each(|id| self.wake(id));
    }

    /// Whether an `each` may start no item for now, not even its first.
    pub(super) fn waits_for_events(&self, id: NodeId) -> bool {
        let has = |contents| self.nodes[id].step().contents.has(contents);
        self.waiters.do_events_lag && [Contents::COMMAND, Contents::HAND_OFF, Contents::SINK].into_iter().any(has)
    }

    /// Whether an `each` that has items may start another.
    pub(super) fn has_memory_for_item(&self, id: NodeId) -> bool {
        let may_add = |rank| self.budget.may_add_item(rank, self.stream_bytes());
        may_add(Rank::LAST) || may_add(Rank::Later { firsts: self.rank_of(self.nodes[id].frame).1 })
    }

    /// Whether an `each` that has items should start another now. If not, it runs again when it should. More items
    /// wouldn't make a busy engine faster: they would take smaller steps, and push one another out to disk.
    pub(super) fn ask_to_add_item(&mut self, id: NodeId) -> bool {
        if self.is_swamped(id) {
            return false;
        }
        let must_wait = self.is_too_busy_for_item(id);
        if must_wait {
            self.wait_in(Queue::Items, id, 0);
        }
        !must_wait
    }

    fn is_too_busy_for_item(&self, id: NodeId) -> bool {
        let is_busy = self.budget.working.bytes() >= BUSY_JOBS * JOB_BYTES;
        let is_crowded = is_busy && self.streams.share() < self.limits.chunk_bytes_max / CROWDED_CHUNK_PARTS;
        (is_crowded || self.waiters.has_steps()) && !matches!(self.rank_of(self.nodes[id].frame), (Rank::Oldest, 1..))
    }

    /// Whether the node may keep `bytes` more. If not, it runs again when it may.
    pub(super) fn ask_to_keep(&mut self, id: NodeId, bytes: u64) -> Result<bool, Fault> {
        self.ask(id, bytes, false)
    }

    /// The same for a call or a branch, which is about to start a frame.
    pub(super) fn ask_to_expand(&mut self, id: NodeId, bytes: u64) -> Result<bool, Fault> {
        self.ask(id, bytes, true)
    }

    /// The same for a look-up in the cache. That of the oldest work is never refused for good.
    pub(super) fn ask_to_look_up(&mut self, id: NodeId) -> bool {
        if self.rank_of(self.nodes[id].frame).0 != Rank::Oldest {
            return self.ask_to_keep(id, LOOK_UP_BYTES) == Ok(true);
        }
        if self.admitted_from(id).is_some() || self.is_oldest_look_up_due(LOOK_UP_BYTES) {
            self.waiters.remove(id);
            return true;
        }
        self.wait_in(Queue::LookUps, id, LOOK_UP_BYTES);
        false
    }

    /// Those that wait for their readers may be waiting for this one.
    fn is_oldest_look_up_due(&self, bytes: u64) -> bool {
        self.may_keep(bytes, Rank::InTheWay) || !self.commands.nodes().any(|id| self.is_look_up_moving(id))
    }

    fn ask(&mut self, id: NodeId, bytes: u64, is_call: bool) -> Result<bool, Fault> {
        if self.may_keep(bytes, Rank::LAST) && self.waiters.by_position.is_empty() {
            return Ok(true);
        }
        let (rank, _) = self.rank_of(self.nodes[id].frame);
        let (admitted, is_owed) = (self.admitted_from(id), self.waiters.owed.remove(id).is_some());
        let queue = match rank {
            Rank::Oldest if is_call && admitted.is_none() && self.must_calls_queue(bytes) => Queue::Calls,
            _ if self.may_keep(bytes, rank) => return Ok(self.stop_waiting_to_keep(id)),
            Rank::Oldest if self.values.drop_unused() => return self.ask(id, bytes, is_call),
            Rank::Oldest => return Err(self.lack_of_memory()),
            _ if is_owed || admitted == Some(Queue::Later) => return Ok(self.stop_waiting_to_keep(id)),
            _ => Queue::Later,
        };
        self.wait_in(queue, id, bytes);
        Ok(false)
    }

    fn admitted_from(&self, id: NodeId) -> Option<Queue> {
        self.waiters.admitted.filter(|&(admitted, _)| admitted == id).map(|(_, queue)| queue)
    }

    fn stop_waiting_to_keep(&mut self, id: NodeId) -> bool {
        if self.waiters.is_held_back(id) {
            self.waiters.remove(id);
        }
        true
    }

    fn may_keep(&self, bytes: u64, rank: Rank) -> bool {
        self.budget.may_keep(bytes, rank, self.stream_bytes())
    }

    fn must_calls_queue(&self, bytes: u64) -> bool {
        !self.budget.may_keep(bytes, Rank::LAST, 0) || self.waiters.queue(Queue::Calls).next().is_some()
    }

    pub(super) fn lack_of_memory(&self) -> Fault {
        Fault::OverLimit(format!(
            "it needs more memory while the calls, values and built-ins that can't wait take {} of the {} bytes that \
             they may: raise --memory",
            self.budget.kept_bytes(),
            self.limits.held_bytes_max
        ))
    }

    /// Whether the node may take a step that needs `bytes`. If not, it runs again when it may.
    pub(super) fn ask_to_step(&mut self, id: NodeId, bytes: u64) -> bool {
        let is_free = !self.waiters.has_steps();
        if self.admitted_from(id).is_some() || is_free && self.budget.may_step(bytes, self.stream_bytes()) {
            return true;
        }
        self.wait_in(Queue::Steps, id, bytes);
        false
    }

    /// A node that asks again keeps its position.
    fn wait_in(&mut self, queue: Queue, id: NodeId, bytes: u64) {
        let position =
            self.waiters.by_node.get(id).filter(|position| position.queue == queue).cloned().unwrap_or_else(|| {
                self.waiters.remove(id);
                self.waiters.tickets += 1;
                let items = if queue == Queue::Calls { Vec::new() } else { self.item_numbers(id) };
                let depth = if queue == Queue::Steps { 0 } else { self.frames[self.nodes[id].frame].depth };
                QueuePosition { queue, items, depth: Reverse(depth), ticket: self.waiters.tickets }
            });
        if queue == Queue::Later && self.waiters.queue(queue).next().is_none() {
            self.waiters.later_admitted_at = self.now;
        }
        self.waiters.by_node.insert(id, position.clone());
        self.waiters.by_position.insert(position, (id, bytes));
        self.waiters.review_at.get_or_insert(self.now + REVIEW_INTERVAL);
    }

    /// Runs one node that waits, or makes room for one. Says whether it did.
    pub(super) fn serve_waiters(&mut self) -> bool {
        if self.waiters.by_position.is_empty() {
            return false;
        }
        let first = |queue| self.waiters.queue(queue).next();
        let [step, each, call, later] = [Queue::Steps, Queue::Items, Queue::Calls, Queue::Later].map(first);
        let look_up = first(Queue::LookUps);
        let is_calm = self.budget.working.bytes() == 0;
        if let Some((id, bytes)) = step {
            let fits = self.budget.may_step(bytes, self.stream_bytes());
            let idle = self.waiters.idle.values().copied().find(|&idle| idle != id);
            match idle.filter(|_| !fits && self.budget.is_worth_shedding()) {
                Some(idle) => {
                    self.shed(idle);
                    return true;
                }
                // One step can always be taken.
                None if fits || is_calm => return self.admit(id, Queue::Steps),
                None => {}
            }
        }
        if let Some((id, _)) = look_up.filter(|&(_, bytes)| self.is_oldest_look_up_due(bytes)) {
            return self.admit(id, Queue::LookUps);
        }
        if let Some((id, _)) = later.filter(|&(id, bytes)| self.is_due(id, bytes)) {
            self.waiters.later_admitted_at = self.now;
            return self.ask_anew(id);
        }
        if let Some((id, _)) = each.filter(|&(id, _)| !self.is_too_busy_for_item(id)) {
            return self.ask_anew(id);
        }
        match call {
            Some((id, _)) if (is_calm && self.agenda.is_empty()) || self.waiters.is_call_overdue => {
                self.admit(id, Queue::Calls)
            }
            _ => later.is_some() && self.values.drop_unused(),
        }
    }

    fn is_due(&self, id: NodeId, bytes: u64) -> bool {
        let (rank, _) = self.rank_of(self.nodes[id].frame);
        rank == Rank::Oldest || self.may_keep(bytes, rank)
    }

    fn ask_anew(&mut self, id: NodeId) -> bool {
        self.waiters.remove(id);
        self.run_node(id);
        true
    }

    /// Runs a node, which gets what it asks for although that may not fit.
    fn admit(&mut self, id: NodeId, queue: Queue) -> bool {
        match queue {
            Queue::Steps | Queue::LookUps | Queue::Items => {}
            Queue::Calls => self.waiters.is_call_overdue = false,
            Queue::Later => self.waiters.later_admitted_at = self.now,
        }
        self.waiters.remove(id);
        self.waiters.admitted = Some((id, queue));
        self.run_node(id);
        self.waiters.admitted = None;
        true
    }

    pub(super) fn review_waiters(&mut self) {
        if self.waiters.review_at.take_if(|&mut due| due <= self.now).is_none() || self.waiters.by_position.is_empty() {
            return;
        }
        let interval = REVIEW_INTERVAL + REVIEW_INTERVAL_A_WAITER * self.waiters.by_position.len() as u32;
        self.waiters.review_at = Some(self.now + interval);
        self.waiters.is_call_overdue = true;
        let due: Vec<_> = self.waiters.queue(Queue::Later).filter(|&(id, bytes)| self.is_due(id, bytes)).collect();
        due.into_iter().for_each(|(id, _)| self.wake(id));
        if self.now >= self.waiters.later_admitted_at + JAM_PATIENCE {
            self.break_jam();
        }
    }

    /// Older work may wait for an engine or a slot that later work has. That then gets some of the reserve, so that it
    /// can finish and give its place up.
    fn break_jam(&mut self) {
        let is_unplaced = |hand_off| self.placement.delegate_of(hand_off).is_none();
        if !self.hand_offs.keys().any(is_unplaced) && self.guests.is_empty() {
            return;
        }
        let placed = self.hand_offs.iter().filter(|&(hand_off, _)| self.placement.delegate_of(hand_off).is_some());
        let around = placed.flat_map(|(_, &node)| self.ancestry(self.nodes[node].frame));
        let has_place: BTreeSet<FrameId> = around.chain(self.guests.values().copied()).collect();
        let is_in_the_way = |&(id, bytes): &(NodeId, u64)| {
            let is_item =
                |&frame: &FrameId| !matches!(self.frames[frame].parent, Parent::Scope { .. } | Parent::Run(_));
            let mut items = self.ancestry(self.nodes[id].frame).filter(is_item);
            self.may_keep(bytes, Rank::InTheWay) && items.any(|item| has_place.contains(&item))
        };
        let found = self.waiters.queue(Queue::Later).find(is_in_the_way);
        if let Some((id, _)) = found {
            self.waiters.owed.insert(id, ());
            self.admit(id, Queue::Later);
        }
    }
}
