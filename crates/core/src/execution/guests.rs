//! Runs a scope for another engine.

use super::frame::Guest;
use super::{Consumer, Execution, FrameId, NodeId, Parent, Producer};
use crate::checkpoints::{Mark, Update};
use crate::streams::PipeId;
use crate::wire::{Start, ToHost, ToOwner};
use crate::{EngineId, Peer};
use std::sync::Arc;

impl Execution {
    fn guest(&mut self, id: FrameId) -> &mut Guest {
        let Parent::Guest(guest) = &mut self.frames[id].parent else { unreachable!("it was handed to this engine") };
        guest
    }

    pub(super) fn tell_owner(&mut self, id: FrameId, news: ToOwner) {
        let guest = self.guest(id).id;
        self.placement.tell_owner(guest, news);
    }

    pub fn on_order(&mut self, owner: Peer, job: u64, order: ToHost) {
        match (order, self.placement.guest(owner.id, job).map(|guest| self.guests[guest])) {
            (ToHost::Start(start), _) => self.host(owner, job, *start),
            (ToHost::Input { port, source }, Some(id)) => {
                self.streams.set_source(self.frames[id].pipes[port as usize], source)
            }
            (ToHost::NeedOutput { port }, Some(id)) => {
                let slot = self.guest(id).slots[port as usize];
                self.streams.on_need(slot);
            }
            (ToHost::Abort, Some(id)) => self.drop_guest(id),
            (_, None) => {}
        }
    }

    fn host(&mut self, owner: Peer, job: u64, start: Start) {
        let guest_id = self.placement.admit_guest(owner, job);
        // The root's own floors are the true ones.
        let is_root = self.outbox.is_root();
        let marks = start.marks.into_iter().filter(|update| !(is_root && matches!(update, Update::Floor { .. })));
        marks.for_each(|update| self.marks.apply(update));
        let plan = self.plans[&start.plan].clone();
        let mut pipe = |wire: u32| self.add_pipe(Producer::Node(NodeId::default()), &plan.wires[wire as usize]);
        let inputs: Vec<PipeId> = (0..plan.inputs).map(&mut pipe).collect();
        let outputs: Vec<PipeId> = plan.outputs.iter().copied().map(pipe).collect();
        let slots: Vec<_> = outputs.iter().map(|&output| self.streams.add_reader(output)).collect();
        let guest = Guest {
            id: guest_id,
            place: start.place,
            pooled: start.pooled,
            suspects: start.suspects,
            slots: slots.clone(),
        };
        let id = self.start_frame(start.plan, Parent::Guest(Box::new(guest)), start.args, &inputs, &outputs);
        self.guests.insert(guest_id, id);
        for ((port, pipe), source) in (0..).zip(inputs).zip(start.inputs) {
            self.producers[pipe] = Producer::Port(id, port);
            self.streams.set_source(pipe, source);
        }
        for (port, slot) in (0..).zip(slots) {
            self.consumers.insert(slot, Consumer::Output(id, port));
            self.streams.open_slot(slot);
        }
    }

    pub(super) fn seal_guest(&mut self, id: FrameId, mark: Mark) {
        let done = mark.done;
        if done {
            self.pass_updates(id, false);
            self.report_redone();
        } else {
            // The owner must never restart the scope from marks older than a cut that it has passed on.
            self.flush_marks();
        }
        self.tell_owner(id, ToOwner::Sealed(Arc::new(mark)));
        if done {
            self.drop_guest(id);
        }
    }

    pub(super) fn drop_guest(&mut self, id: FrameId) {
        let frame = &self.frames[id];
        let wires = (0..frame.plan.inputs).chain(frame.plan.outputs.iter().copied());
        let pipes: Vec<PipeId> = wires.map(|wire| frame.pipes[wire as usize]).collect();
        let guest = self.guest(id);
        let (guest, path, slots) = (guest.id, guest.place.path.clone(), guest.slots.clone());
        self.guests.remove(guest);
        self.placement.remove_guest(guest);
        self.drop_frame(id, Producer::Node(NodeId::default()));
        slots.into_iter().for_each(|slot| self.remove_reader(slot));
        pipes.into_iter().for_each(|pipe| self.remove_pipe(pipe));
        if !self.outbox.is_root() && !self.marks.is_empty() {
            self.marks.remove(&path, |_, _| true);
        }
    }

    /// Drops what the root runs for an engine that is gone.
    pub fn drop_guests_of(&mut self, owner: EngineId) {
        while let Some(guest) = self.placement.any_guest_of(owner) {
            self.drop_guest(self.guests[guest]);
        }
    }
}
