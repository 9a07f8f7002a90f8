//! The owner's side of a second attempt: its inputs, and its leave to race.

use super::agenda::Deferred;
use super::{Consumer, Execution, NodeId, Parent};
use crate::checkpoints::End;
use crate::placement::HandOffId;
use crate::plan::Contents;
use crate::streams::ReaderId;
use crate::wire::ToDelegate;
use offshoot_graph::{Op, Place};

impl Execution {
    /// Whether it has nothing that two attempts could both touch. Any command must say `duplicate`.
    pub(super) fn may_race(&self, id: NodeId) -> bool {
        let step = self.nodes[id].step();
        let nests = |body| self.plans[&body].steps.iter().any(|step| step.contents.has(Contents::HAND_OFF));
        !matches!(step.node.op, Op::Scope { place: Place::Root, .. })
            && ![Contents::EXCLUSIVE, Contents::ONCE, Contents::SINK].into_iter().any(|kind| step.contents.has(kind))
            && !step.acknowledges
            // Looking in the cache ends in a commit. What is handed off after a miss has none of that.
            && (!step.contents.has(Contents::CACHED) || matches!(step.node.op, Op::Scope { place: Place::Deferred, .. }))
            && !crate::plan::bodies(&step.node.op).any(nests)
    }

    /// Whether its inputs pass through this engine and are kept, so that a duplicate can have them at no cost.
    pub(super) fn expects_duplicate(&self, id: NodeId) -> bool {
        self.nodes[id].step().contents.has(Contents::COMMAND) && self.may_race(id) && self.each_around(id).is_some()
    }

    /// The innermost on this engine.
    fn each_around(&self, id: NodeId) -> Option<NodeId> {
        self.ancestry(self.nodes[id].frame).find_map(|frame| match self.frames[frame].parent {
            Parent::Item { node, .. } => Some(node),
            _ => None,
        })
    }

    pub(super) fn add_understudy(&mut self, hand_off: HandOffId) {
        let id = self.hand_offs[hand_off];
        let runs_commands = self.nodes[id].step().contents.has(Contents::COMMAND);
        let is_doubted = self.placement.is_doubted(hand_off);
        let inputs = self.nodes[id].inputs().to_vec();
        let senders: Vec<ReaderId> =
            inputs.into_iter().map(|it| self.streams.add_spare_sender(it, is_doubted)).collect();
        senders.iter().for_each(|&sender| _ = self.consumers.insert(sender, Consumer::Understudy(id)));
        self.scope(id).understudy = senders;
        // For a silent engine it has the first attempt's place. Otherwise it needs one of its own.
        if runs_commands && !is_doubted && !self.placement.is_kept_to_width(hand_off) {
            self.duplicates.extend(self.each_around(id).map(|each| (id, each)));
        }
        self.start_race_if_due(hand_off);
        self.placement.understudy_of(hand_off).into_iter().for_each(|second| self.agenda.defer(Deferred::Ship(second)));
    }

    /// How many of an `each`'s places its items' second attempts have, or wait for.
    pub(super) fn duplicates_in(&self, each: NodeId) -> u64 {
        self.duplicates.values().filter(|&&other| other == each).count() as u64
    }

    fn start_race_if_due(&mut self, hand_off: HandOffId) {
        let has_place = self.duplicates.get(&self.hand_offs[hand_off]).is_none_or(|&each| {
            let others = self.duplicates.iter().filter(|&(_, &other)| other == each);
            let hand_offs = others.filter_map(|(&other, _)| self.hand_off_at(other));
            let racing = hand_offs.filter(|&other| !self.placement.awaits_race(other)).count() as u64;
            self.running_in(each) + racing < self.width_of(each)
        });
        if has_place && self.placement.awaits_race(hand_off) {
            self.placement.start_race(hand_off);
        }
    }

    /// `senders` are those that the scope had for its understudy.
    pub(super) fn remove_understudy(&mut self, id: NodeId, senders: Vec<ReaderId>) {
        senders.into_iter().for_each(|sender| self.remove_reader(sender));
        self.duplicates.remove(&id).into_iter().for_each(|each| self.wake(each));
    }

    /// The understudy's senders become the scope's own.
    pub(super) fn follow_promotion(&mut self, hand_off: HandOffId) {
        let id = self.hand_offs[hand_off];
        let senders = std::mem::take(&mut self.scope(id).understudy);
        self.unplace(id);
        self.scope(id).site = super::scope::Site::Away;
        for &sender in &senders {
            self.consumers.insert(sender, Consumer::Node(id));
            self.streams.make_regular(sender);
        }
        let node = &mut self.nodes[id];
        let blocks = node.step().node.blocks.len();
        let replaced = node.readers.splice(blocks.., senders).collect();
        self.remove_understudy(id, replaced);
        let premises = self.inner_premises(id);
        self.scope(id).premises = premises;
        self.placement.tell_delegate(hand_off, ToDelegate::Premises(premises));
    }

    pub(super) fn announce_to_understudy(&mut self, id: NodeId, sender: ReaderId) {
        let second = self.hand_off_at(id).and_then(|first| self.placement.understudy_of(first));
        let Some(second) = second.filter(|&second| self.placement.is_shipped(second)) else { return };
        let Some(source) = self.new_offer(sender) else { return };
        let port = self.scope(id).understudy.iter().position(|&it| it == sender).expect("it reads it") as u32;
        self.placement.tell_delegate(second, ToDelegate::Input { port, source });
    }

    pub(super) fn watch_hand_offs(&mut self) {
        for hand_off in self.placement.take_watched() {
            let id = self.hand_offs[hand_off];
            let senders = self.scope(id).understudy.clone();
            if senders.into_iter().any(|sender| self.streams.is_stranded(sender)) {
                self.placement.on_stalled(hand_off);
            }
            self.start_race_if_due(hand_off);
            self.placement.judge(hand_off, self.is_hindered(id));
            self.catch_up();
        }
    }

    /// Whether a second attempt would get on no better, as far as this engine can tell.
    fn is_hindered(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let lacks_input = |&sender: &ReaderId| self.streams.has_sent_all(sender) || !self.streams.can_reread(sender);
        let is_held_back = |&out| !node.step().differs_by_attempt() && self.streams.may_be_full(out);
        // A second attempt would stop somewhere else, which takes every reader back.
        let is_stopped = |&out| self.streams.head(out).end == End::Short;
        node.inputs().iter().any(lacks_input)
            || node.outs.iter().any(is_stopped)
            || node.outs.iter().any(is_held_back)
            || self.each_around(id).is_some_and(|each| self.width_of(each) == 1)
    }
}
