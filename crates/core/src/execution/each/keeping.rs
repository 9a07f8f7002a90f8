//! Keeps the [lineage](super::lineage) of an `each`, while the node runs and after its end, and takes the node back along it.

use super::editions::{Editions, Editor};
use super::homing::{self, Homing};
use super::lineage::{Lineage, Need, Record, Seed};
use super::remaking::Remaker;
use super::transcript::Transcript;
use super::wanting::keeps_all_records;
use super::{Each, Item, Stitcher};
use crate::Time;
use crate::checkpoints::{End, Pos, Stamp};
use crate::execution::node::Node;
use crate::execution::values::own_bytes;
use crate::execution::{Execution, NodeId, Parent, State};
use crate::plan::{Contents, PlanId};
use crate::streams::{Part, StreamId, Streams, Whereabouts};
use crate::wire::ChunkName;
use offshoot_graph::{Provenance, Value};

/// Past this many, the oldest live item is laid to rest.
const LIVE_ITEMS_MAX: u64 = 1024;
/// What isn't by reference in one transcript gets this share. An item that gives more is made again with a lost one before it.
const PIECES_SHARE: u64 = 64;
/// What a resting item takes beside its value and its transcripts, and what the stream of its file takes.
const RECORD_BYTES: u64 = 1024;
const BODY_BYTES: u64 = 1024;
/// The longest that an `each` whose outputs have ended waits for its items. Their reader may be waiting for it in turn.
const LAST_ITEMS_PATIENCE: Time = Time::from_secs(10);

/// What is left of a finished `each` that has a lineage.
pub(in crate::execution) struct Ended {
    lineage: Lineage,
    body: PlanId,
    width: u64,
    args: Vec<Value>,
    head: u64,
    head_outs: Vec<Pos>,
    joined: Provenance,
    acknowledged: u64,
    editions: Editions,
}

impl Ended {
    /// Whether it may yet start an item again that filters an outer stream.
    pub(super) fn may_sift(&self) -> bool {
        !self.editions.is_empty() && self.lineage.len() > 0
    }
}

/// With the head, and where its outputs begin.
pub(super) fn lineage_in(node: &Node) -> Option<(&Lineage, u64, &[Pos])> {
    match &node.state {
        State::Each(each) => Some((&each.lineage, each.head, &each.head_outs)),
        _ => node.ended_each.as_ref().map(|ended| (&ended.lineage, ended.head, &ended.head_outs[..])),
    }
}

pub(super) fn lineage_of(node: &mut Node) -> Option<&mut Lineage> {
    match &mut node.state {
        State::Each(each) => Some(&mut each.lineage),
        _ => node.ended_each.as_mut().map(|ended| &mut ended.lineage),
    }
}

impl Each {
    /// The first item that may still have a frame.
    pub(super) fn first_live(&self) -> u64 {
        if self.links.is_some() { 0 } else { self.head - self.lineage.live_count() }
    }
}

/// For one node.
pub(in crate::execution) struct Keeper<'a> {
    pub(super) execution: &'a mut Execution,
    pub(super) id: NodeId,
}

impl<'a> Keeper<'a> {
    pub fn of(execution: &'a mut Execution, id: NodeId) -> Self {
        Self { execution, id }
    }

    /// Some chunks have been read or fetched, so records may have become useless.
    pub fn review_all(execution: &mut Execution) {
        for id in std::mem::take(&mut execution.keeping_eaches) {
            match execution.nodes[id].ended_each {
                Some(_) => Keeper::of(execution, id).drop_spent(false),
                None => execution.wake(id),
            }
        }
    }

    /// Chunks that a reader had yet to read are lost. Their items run again now, and not one by one as it comes to them.
    pub fn follow_losses(execution: &mut Execution) {
        let names = execution.streams.take_missed();
        let is_each = |node: &Node| node.ended_each.is_some() || matches!(node.state, State::Each(_));
        let eaches =
            execution.nodes.iter().filter(|(_, node)| is_each(node) && !node.step().contents.has(Contents::ONCE));
        for id in Vec::from_iter(eaches.map(|(id, _)| id)) {
            Keeper::of(execution, id).follow_loss(&names);
        }
    }

    /// For the outputs of a new item. Those that never leave this engine need none.
    pub(super) fn new_transcripts(&self) -> Vec<Transcript> {
        let node = &self.execution.nodes[self.id];
        let outs = if node.step().contents.has(Contents::HAND_OFF) { &node.outs[..] } else { &[] };
        outs.iter().map(|_| Transcript::new(self.execution.budget.lineage.charge(0))).collect()
    }

    /// Notes what is being joined of the head item.
    pub(super) fn transcribe(&mut self, port: usize, parts: &[(Part, Pos)], stamp: Option<Stamp>) {
        let is_short = homing::is_overrun(self.execution);
        let Execution { nodes, streams, limits, .. } = &mut *self.execution;
        let State::Each(each) = &mut nodes[self.id].state else { unreachable!("it is a running each") };
        let Some(item) = each.items.front_mut().filter(|item| !item.transcripts.is_empty()) else { return };
        let transcript = &mut item.transcripts[port];
        if is_short || each.stopping || each.ends[port].is_failure() {
            return transcript.abandon();
        }
        transcript.is_download |= streams.is_download(streams.stream_of(item.joins[port].reader));
        transcript.add(parts, stamp, streams, limits.work_bytes / PIECES_SHARE);
    }

    fn each(&mut self) -> &mut Each {
        self.execution.each(self.id)
    }

    pub(super) fn lineage(&self) -> Option<(&Lineage, u64, &[Pos])> {
        lineage_in(&self.execution.nodes[self.id])
    }

    /// Takes the item that was the head. Going back to it must have nothing to undo but its place in the outputs.
    pub(super) fn keep(&mut self, record: Record) {
        let each = self.each();
        let is_plain = !each.has_failed() && record.item.done.as_ref().is_some_and(|it| it.inner.is_empty());
        each.lineage.push(record);
        self.review(!is_plain);
    }

    /// Lays to rest the oldest items that need no frame, and drops the oldest records that are of no use.
    pub(super) fn review(&mut self, drops_all: bool) {
        let drops_all = drops_all || self.each().stopping;
        while self.each().lineage.live_count() > 0 && (drops_all || !self.needs_oldest_frame()) {
            self.rest_oldest();
        }
        self.drop_spent(drops_all);
    }

    fn needs_oldest_frame(&self) -> bool {
        let (execution, id) = (&*self.execution, self.id);
        let State::Each(each) = &execution.nodes[id].state else { unreachable!("it is a running each") };
        let oldest = each.lineage.live().next().expect("one is live");
        let is_awaited = || {
            execution.nodes[id].step().contents.has(Contents::HAND_OFF)
                && oldest.has_output(Whereabouts::Awaited, &execution.streams)
        };
        oldest.frame.is_some()
            && each.lineage.live_count() <= LIVE_ITEMS_MAX
            && !execution.budget.is_short_of_frames()
            && !homing::is_full(execution)
            && (is_awaited() || execution.awaits_settling(id, each.first_live(), oldest.frame))
    }

    fn rest_oldest(&mut self) {
        let (execution, id) = (&mut *self.execution, self.id);
        let keeps_all = keeps_all_records(execution, id);
        if let Some(item) = (!keeps_all).then(|| execution.each(id).lineage.pop_traceless()).flatten() {
            return self.drop_live(item);
        }
        let is_cheap = execution.streams.is_cheap(execution.streams.stream_of(execution.items_reader(id)));
        let each = execution.each(id);
        let (arguments, item) = (each.args.len(), each.lineage.rest_oldest());
        let Some(frame) = item.frame.take() else { return };
        let (joins, body) = (std::mem::take(&mut item.joins), item.body.take_if(|_| is_cheap));
        let bytes = RECORD_BYTES + if item.body.is_some() { BODY_BYTES } else { 0 };
        let Parent::Item { key, read, .. } = execution.frames[frame].parent else { unreachable!("it is an item's") };
        let value = execution.frames[frame].variables[arguments].clone();
        self.drop_live(Item { frame: Some(frame), body, ..Item::new(Pos::START, joins) });
        let charge = self.execution.budget.lineage.charge(bytes + own_bytes(std::slice::from_ref(&value)));
        self.each().lineage.newest_resting().seed = Some(Box::new(Seed { value, key, read, charge }));
    }

    fn drop_live(&mut self, item: Item) {
        // Work that is settled gives no cause to copy the node's whole output as well.
        let settled = item.frame.map_or(Time::ZERO, |frame| self.execution.settled_work_in(frame));
        let node = &mut self.execution.nodes[self.id];
        node.worked = node.worked.saturating_sub(settled);
        self.execution.drop_item(self.id, item);
    }

    fn drop_spent(&mut self, drops_all: bool) {
        let (execution, id) = (&mut *self.execution, self.id);
        let is_acknowledged = execution.nodes[id].step().group.is_some() && execution.is_group_closed(id);
        loop {
            let is_full = homing::is_full(execution);
            let must_go = drops_all || is_acknowledged || is_full && !homing::has_room(execution);
            let node = &execution.nodes[id];
            let (lineage, head, head_outs, acknowledged) = match (&node.state, &node.ended_each) {
                (State::Each(it), _) => (&it.lineage, it.head, &it.head_outs, it.acknowledged),
                (_, Some(it)) => (&it.lineage, it.head, &it.head_outs, it.acknowledged),
                _ => return,
            };
            let must_go = must_go || head - lineage.len() < acknowledged;
            let Some(need) = lineage.need_of_oldest(&execution.streams, &node.outs, head_outs) else { break };
            // What is lost can't come home. Its record would hold up all the later ones.
            let may_remake = !node.step().contents.has(Contents::ONCE);
            match need {
                _ if must_go => {}
                Need::None if keeps_all_records(execution, id) => break,
                Need::None => {}
                Need::Unread { port, offset } if is_full && may_remake => {
                    execution.streams.ask_again_from(node.outs[port], offset);
                    // A hole would be joined again as one, and be in the way as before.
                    Keeper::of(execution, id).want_where(|_| true);
                    break;
                }
                Need::Unread { .. } | Need::Read if is_full => {}
                Need::Unread { .. } | Need::Read | Need::Elsewhere => break,
            }
            let item = lineage_of(&mut execution.nodes[id]).expect("it has records").pop_oldest();
            execution.drop_item(id, item);
        }
        Homing::of(execution, id).fetch_oldest();
        // One that has ended inside an item goes with that item's frame.
        let (node, is_item) = (&execution.nodes[id], |it| matches!(execution.frames[it].parent, Parent::Item { .. }));
        let is_nested = node.ended_each.is_some() && execution.ancestry(node.frame).any(is_item);
        if execution.is_linked(id) || !is_nested && self.lineage().is_some_and(|(lineage, ..)| lineage.len() > 0) {
            self.execution.keeping_eaches.insert(id);
        }
    }

    /// Once every item is joined: whether the node stays for its live items, with its outputs ended. Inside another
    /// item it doesn't, since that would hold up a place.
    pub(super) fn stays_for_last_items(&mut self) -> bool {
        self.review(false);
        let (execution, id) = (&mut *self.execution, self.id);
        let (now, read) = (execution.now, execution.streams.pos(execution.items_reader(id)).end);
        let State::Each(each) = &execution.nodes[id].state else { unreachable!("it is a running each") };
        let is_at_risk = || match each.links {
            // Linked items keep their results whatever has been read.
            Some(_) => execution.nodes[id].outs.iter().any(|&out| execution.streams.is_at_risk(out)),
            // A guest that finishes is dropped, with its lineage.
            None => {
                matches!(execution.frames[execution.top_of(id)].parent, Parent::Guest(_))
                    && each.lineage.live().any(|item| item.has_unjoined_output_at_risk(&execution.streams))
            }
        };
        // It is asked as each item is settled, and the latest ones are the likeliest to be left.
        let linked = || each.links.iter().flat_map(|links| links.frames());
        let frames = || each.lineage.live().filter_map(|item| item.frame).chain(linked()).rev();
        let is_settling = frames().any(|it| execution.is_being_settled(it)) && execution.is_outlasted(id);
        if !(is_settling || is_at_risk()) || read != End::Full || each.stopping {
            return false;
        }
        if let Some(until) = each.ended_until {
            return now < until;
        }
        if !execution.item_numbers(id).is_empty() {
            return false;
        }
        execution.each(id).ended_until = Some(now + LAST_ITEMS_PATIENCE);
        execution.set_alarm(now + LAST_ITEMS_PATIENCE, id);
        let (ends, stamp) = (execution.each(id).ends.clone(), execution.last_stamp(id));
        execution.give_provenance(id);
        ends.into_iter().enumerate().for_each(|(port, end)| execution.end_output(id, port, end, stamp));
        execution.release_pools(id);
        true
    }

    /// Takes the lineage out of a node that is about to finish.
    pub(super) fn take_for_end(&mut self) -> Option<Box<Ended>> {
        while self.each().lineage.live_count() > 0 {
            self.rest_oldest();
        }
        let has_read_all = self.execution.streams.pos(self.execution.items_reader(self.id)).end == End::Full;
        let each = self.each();
        let is_plain = has_read_all && each.items.is_empty() && each.sinks.is_empty() && !each.has_failed();
        if !is_plain {
            self.review(true);
            return None;
        }
        let mut editions = std::mem::take(&mut self.each().editions);
        editions.close(self.execution, self.id);
        self.review(false);
        let each = self.each();
        let Each { body, width, head, joined, acknowledged, .. } = *each;
        (each.lineage.len() > 0).then(|| {
            let (lineage, args) = (std::mem::take(&mut each.lineage), each.args.clone());
            Box::new(Ended {
                lineage,
                body,
                width,
                args,
                head,
                head_outs: each.head_outs.clone(),
                joined,
                acknowledged,
                editions,
            })
        })
    }

    pub(super) fn keep_after_end(&mut self, ended: Box<Ended>) {
        self.execution.nodes[self.id].ended_each = Some(ended);
        self.drop_spent(false);
    }

    pub fn forget_end(&mut self) {
        if let Some(ended) = self.execution.nodes[self.id].ended_each.take() {
            self.execution.keeping_eaches.remove(&self.id);
            ended.lineage.into_items().for_each(|item| self.execution.drop_item(self.id, item));
        }
    }

    /// Has a finished node run again, with all of its items joined.
    fn revive(&mut self) {
        let Some(ended) = self.execution.nodes[self.id].ended_each.take() else { return };
        let Ended { lineage, body, width, args, head, head_outs, joined, acknowledged, editions } = *ended;
        self.execution.set_done(self.id, false);
        self.execution.nodes[self.id].charge.set(own_bytes(&args));
        let each = self.execution.new_each(self.id, body, width, args);
        let each =
            Each { lineage, head, front: head, head_outs, joined, acknowledged, editions, exhausted: true, ..each };
        self.execution.nodes[self.id].state = State::Each(Box::new(each));
    }

    /// As far as this engine knows, with a commit that is under way.
    pub(super) fn committed_items(&self) -> u64 {
        let committed = self.execution.checkpoints.committed(&self.execution.node_path(self.id));
        committed.and_then(|it| it.joined_items()).map_or(0, |(head, _)| head)
    }

    fn follow_loss(&mut self, names: &[ChunkName]) {
        let Some((lineage, head, _)) = self.lineage() else { return };
        // Word that a chunk has been read may come after the commit of what was made of it.
        let first = head - lineage.len();
        let committed = self.committed_items().saturating_sub(first);
        let joined = lineage.count_before_maker(names, committed).map(|count| first + count);
        self.want_where(|transcript| transcript.has_any_of(names));
        match (joined, &self.execution.nodes[self.id].state) {
            (Some(number), _) => self.rejoin(number),
            (None, State::Each(each)) if each.links.is_none() && !each.stopping => {
                if each.items.front().is_some_and(|it| it.done.is_some() && it.gave_any_of(names)) && !each.has_failed()
                {
                    self.rejoin(head);
                } else {
                    Remaker::of(self.execution, self.id).find_lost_items();
                }
            }
            _ => {}
        }
    }

    /// A reader needs an output again from `offset`. Says whether the items that are kept can give it.
    pub fn rejoin_from(&mut self, out: StreamId, offset: u64) -> bool {
        let node = &self.execution.nodes[self.id];
        let Some((lineage, head, head_outs)) = self.lineage() else { return false };
        let port = node.port_of(out);
        let each = if let State::Each(each) = &node.state { Some(each) } else { None };
        let (first, kept) = match each.and_then(|each| each.links.as_ref()) {
            Some(links) => {
                let starts = links.starts.chunks(head_outs.len());
                (0, starts.take_while(|starts| starts[port].offset <= offset).count() as u64)
            }
            None if each.is_some_and(|each| each.stopping || each.has_failed()) => return false,
            None if !node.outs.iter().any(|&out| self.execution.streams.has_references(out)) => return false,
            None => (head - lineage.len(), lineage.count_up_to(port, offset)),
        };
        let before = kept + u64::from(head_outs[port].offset <= offset);
        // Only inside an item can there be a hole.
        let is_inside = head_outs[port].offset != offset && !lineage.has_start_at(port, offset);
        if before > 0 {
            let item = self.kept_item(first + before - 1).filter(|_| is_inside);
            item.and_then(|it| it.transcripts.get_mut(port)).into_iter().for_each(Transcript::want);
            self.rejoin(first + before - 1);
        }
        before > 0
    }

    /// Makes this item the head, with nothing of it joined.
    pub(super) fn rejoin(&mut self, number: u64) {
        self.revive();
        let (execution, id) = (&mut *self.execution, self.id);
        let outs = execution.nodes[id].outs.clone().into_iter();
        let may_have_holes = Vec::from_iter(outs.map(|out| Editor::keep_editions(execution, out)));
        execution.renew_stamp(id);
        let each = execution.each(id);
        if let Some(links) = each.links.as_mut().filter(|_| number < each.head) {
            let ports = each.head_outs.len();
            each.head_outs = links.starts.drain(number as usize * ports..).take(ports).collect();
            (each.head, each.joined) = (number, links.all[number as usize].before);
        }
        while each.head > number {
            let Record { item, starts, before } = each.lineage.pop_newest().expect("it is kept");
            each.items.push_front(item);
            (each.head, each.head_outs, each.joined) = (each.head - 1, starts, before);
        }
        (each.ended_until, each.checkpointed) = (None, each.checkpointed.min(number));
        (each.head_is_needed, each.head_failure) = (false, None);
        let starts = each.head_outs.clone();
        let node = &mut execution.nodes[id];
        while node.checkpoints.pop_if(|checkpoint| super::head_of(checkpoint) > number).is_some() {}
        let kept = node.checkpoints.last().map_or(0, |checkpoint| checkpoint.progress());
        if kept < node.flushed {
            node.flushed = kept;
            execution.flush.note_void();
        }
        // A reader that found out only when the join came to it again would have let go of all that it then needs.
        let is_new = Stitcher::of(execution, id).stamps_anew();
        let go_back = if is_new { Streams::roll_back } else { Streams::truncate };
        let outs = execution.nodes[id].outs.iter();
        outs.zip(starts).for_each(|(&out, start)| go_back(&mut execution.streams, out, start));
        Remaker::of(execution, id).rewind_items(&may_have_holes);
        if execution.is_linked(id) {
            execution.recount_joined(id);
        }
        execution.note_dirty(id);
        execution.wake(id);
    }
}
