//! Runs a scope for another engine.

use super::frame::Guest;
use super::{Consumer, Execution, FrameId, NodeId, Parent, Producer, delays};
use crate::checkpoints::{Checkpoint, End, Update};
use crate::placement::Remnant;
use crate::streams::StreamId;
use crate::wire::{Start, ToDelegate, ToOwner};
use crate::{EngineId, Peer};
use std::sync::Arc;

impl Execution {
    pub(super) fn guest(&mut self, id: FrameId) -> &mut Guest {
        let Parent::Guest(guest) = &mut self.frames[id].parent else { unreachable!("it was handed to this engine") };
        guest
    }

    pub(super) fn tell_owner(&mut self, id: FrameId, news: ToOwner) {
        let guest = self.guest(id).id;
        self.keep_back(id, news).into_iter().for_each(|news| self.placement.tell_owner(guest, news));
    }

    pub fn on_order(&mut self, owner: Peer, attempt: u64, order: ToDelegate) {
        match (order, self.placement.guest(owner.id, attempt).map(|guest| self.guests[guest])) {
            (ToDelegate::Start(start), _) if start.instalments > 0 => self.await_instalments(owner, attempt, start),
            (ToDelegate::Start(start), _) => self.delegate(owner, attempt, *start),
            (ToDelegate::Input { port, source }, Some(id)) => {
                self.streams.set_source(self.frames[id].streams[port as usize], source)
            }
            (ToDelegate::NeedOutput { port }, Some(id)) => {
                let sender = self.guest(id).senders[port as usize];
                self.streams.on_need(sender);
            }
            (ToDelegate::Premises(premises), Some(id)) => {
                self.guest(id).premises = premises;
                self.follow_premises(id);
            }
            (ToDelegate::Acknowledged(heads), Some(id)) => self.acknowledge_items_in(id, &heads),
            (ToDelegate::Floors(floors), Some(id)) => self.take_floors(id, &floors),
            (ToDelegate::Abort, id) => {
                let path = id.map(|id| self.guest(id).place.path.clone());
                id.into_iter().for_each(|id| self.drop_guest(id));
                self.placement.on_aborted(owner, attempt, path);
            }
            (ToDelegate::Hold, Some(id)) => {
                let (guest, path) = (self.guest(id).id, self.guest(id).place.path.clone());
                self.placement.add_remnant(Remnant::Above(guest), &path);
            }
            (ToDelegate::Proceed, Some(id)) => {
                let guest = self.guest(id).id;
                self.placement.remove_remnant(Remnant::Above(guest));
            }
            (ToDelegate::Recall, Some(id)) => self.on_recall(id),
            (ToDelegate::Unshare(name), _) => self.unshare(name),
            (ToDelegate::Race, Some(id)) => self.on_race(id),
            (ToDelegate::Promote(role), Some(id)) => self.on_promoted(id, role),
            (_, None) => {}
        }
    }

    fn delegate(&mut self, owner: Peer, attempt: u64, mut start: Start) {
        let contest = self.new_contest(&start);
        let (args, kept_bytes) = self.receive_arguments(owner.id, &mut start);
        self.durations.add_earlier(std::mem::take(&mut start.lengths));
        let guest_id = self.placement.admit_guest(owner, attempt);
        if start.is_held {
            self.placement.add_remnant(Remnant::Above(guest_id), &start.place.path);
        }
        // The root's own committed checkpoints are the true ones.
        let is_root = self.outbox.is_root();
        let checkpoints = start
            .checkpoints
            .filter(|update| !(is_root && matches!(update, Update::Committed { .. } | Update::Settled { .. })));
        checkpoints.for_each(|update| self.checkpoints.apply(update));
        let plan = self.plans[&start.plan].clone();
        let mut stream = |wire: u32| self.add_stream(Producer::Node(NodeId::default()), &plan.wires[wire as usize]);
        let inputs: Vec<StreamId> = (0..plan.inputs).map(&mut stream).collect();
        let outputs: Vec<StreamId> = plan.outputs.iter().copied().map(stream).collect();
        self.receive_names(&inputs, start.shared);
        if start.pooled {
            self.streams.expect_items();
        }
        let senders: Vec<_> = outputs.iter().map(|&output| self.streams.add_reader(output)).collect();
        let tokens = start.keepsakes.into_iter().collect();
        self.expect_thaws(&tokens, start.plan, &start.place.path);
        let guest = Guest {
            id: guest_id,
            place: start.place,
            pooled: start.pooled,
            turn: None,
            contest,
            failures: start.failures,
            earlier_failures: start.earlier_failures.into_iter().collect(),
            tokens,
            premises: start.premises,
            suspects: start.suspects,
            senders: senders.clone(),
        };
        let id = self.start_frame(start.plan, Parent::Guest(Box::new(guest)), args, &inputs, &outputs);
        self.frames[id].charge.add(kept_bytes);
        self.guests.insert(guest_id, id);
        for ((port, stream), source) in (0..).zip(inputs).zip(start.inputs) {
            self.producers[stream] = Producer::Port(id, port);
            self.streams.set_source(stream, source);
        }
        for (port, sender) in (0..).zip(senders) {
            self.consumers.insert(sender, Consumer::Output(id, port));
            self.streams.open_sender(sender);
        }
        self.follow_role(id);
        if start.pooled && start.lane.is_none() {
            delays::note_slot_taken(self, id);
        }
        start.lane.into_iter().for_each(|lane| self.enter_lane(id, lane));
    }

    /// How often a command has failed, if its owner is to retry it.
    pub(super) fn failures_at_owner(&self, id: NodeId) -> Option<i64> {
        let Parent::Guest(guest) = &self.frames[self.frames[self.nodes[id].frame].top].parent else { return None };
        guest.failures
    }

    /// Hands a failed command's subgraph back, since the fault may be this machine's.
    pub(super) fn hand_back(&mut self, id: NodeId) {
        let top = self.frames[self.nodes[id].frame].top;
        self.tell_owner(top, ToOwner::Retry);
        self.drop_guest(top);
    }

    pub(super) fn checkpoint_guest(&mut self, id: FrameId, checkpoint: Checkpoint) {
        let done = checkpoint.done;
        if !done && self.keeps_checkpoints(id) {
            return;
        }
        // An input that was stopped may yet be rolled back by a retry, and the scope then starts again.
        let mut inputs = checkpoint.ins.iter().zip(&self.frames[id].plan.wires);
        let may_reopen = inputs.any(|(pos, wire)| pos.end == End::Short || (wire.nondeterministic && !pos.ended()));
        if done && !self.flush.has_void() && !may_reopen && !self.may_run_again_in_part(id) {
            self.pass_updates(id, false);
            self.report_redone();
        } else {
            // The owner must never restart the scope from checkpoints older than a cut that it has passed on. Nor from
            // those that this attempt found void, which would mislead every later attempt in the same way.
            self.flush_checkpoints();
            self.pass_updates(id, false);
        }
        if done {
            self.pass_turn_if_done(id);
            let seen = if self.outbox.is_root() { None } else { self.durations.take_seen() };
            seen.into_iter().for_each(|seen| self.tell_owner(id, ToOwner::Lengths(seen)));
        }
        let may_hold = self.streams.is_needed() || self.placement.has_holders();
        self.tell_owner(
            id,
            ToOwner::Aligned { checkpoint: Arc::new(checkpoint), worked: self.worked_in(id), may_hold },
        );
        if done {
            self.drop_guest(id);
        }
    }

    /// Whether a finished frame may be asked again for one output, after its other work has been acknowledged.
    pub(super) fn may_run_again_in_part(&self, id: FrameId) -> bool {
        let frame = &self.frames[id];
        let is_settled = |&wire: &u32| self.streams.settled_rank(frame.streams[wire as usize]) > 0;
        frame.plan.own_steps().any(|step| step.nondeterministic) && frame.plan.outputs.iter().any(is_settled)
    }

    pub(super) fn drop_guest(&mut self, id: FrameId) {
        if self.guest(id).pooled && self.guest(id).turn.is_none() {
            delays::note_slot_left(self, id);
        }
        self.leave_lane(id);
        let frame = &self.frames[id];
        let wires = (0..frame.plan.inputs).chain(frame.plan.outputs.iter().copied());
        let streams: Vec<StreamId> = wires.map(|wire| frame.streams[wire as usize]).collect();
        let guest = self.guest(id);
        let (guest, path, senders) = (guest.id, guest.place.path.clone(), guest.senders.clone());
        self.guests.remove(guest);
        self.drop_frame(id, Producer::Node(NodeId::default()));
        // Only now, or the hand-offs that were held in it would be told to proceed.
        self.placement.remove_guest(guest);
        senders.into_iter().for_each(|sender| self.remove_reader(sender));
        streams.into_iter().for_each(|stream| self.remove_stream(stream));
        if !self.outbox.is_root() && !self.checkpoints.is_empty() {
            self.checkpoints.clear(&path);
        }
        self.assert_no_leftovers();
    }

    /// Drops what the root runs for an engine that is gone.
    pub fn drop_guests_of(&mut self, owner: EngineId) {
        while let Some(guest) = self.placement.any_guest_of(owner) {
            self.drop_guest(self.guests[guest]);
        }
    }
}
