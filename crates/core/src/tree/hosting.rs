//! The host's side of a hand-off: running a scope for another engine.

use crate::flow::{PipeId, Port, Producer};
use crate::marks::{Mark, Update};
use crate::message::{Body, Start, ToHost, ToOwner};
use crate::run::{FrameId, Hosted, NodeId, Parent};
use crate::{Engine, EngineId, Peer};
use std::sync::Arc;

impl Engine {
    fn hosted(&mut self, id: FrameId) -> &mut Hosted {
        let Parent::Owner(hosted) = &mut self.frames[id].parent else { unreachable!("it was handed to this engine") };
        hosted
    }

    pub(crate) fn tell_owner(&mut self, id: FrameId, news: ToOwner) {
        let Hosted { owner, job, .. } = *self.hosted(id);
        self.send(owner, Body::ToOwner { job, news });
    }

    pub(crate) fn on_order(&mut self, owner: Peer, job: u64, order: ToHost) {
        match (order, self.family.hosted.get(&(owner.id, job)).copied()) {
            (ToHost::Start(start), _) => self.host(owner, job, *start),
            (ToHost::Input { port, source }, Some(id)) => self.set_source(self.frames[id].pipes[port as usize], source),
            (ToHost::NeedOutput { port }, Some(id)) => {
                let slot = self.hosted(id).slots[port as usize];
                self.on_need(slot);
            }
            (ToHost::Abort, Some(id)) => self.drop_hosted(id),
            (_, None) => {}
        }
    }

    fn host(&mut self, owner: Peer, job: u64, start: Start) {
        let latest = self.family.latest_jobs.entry(owner.id).or_default();
        *latest = job.max(*latest);
        // The root's own floors are the true ones.
        let is_root = self.root.is_some();
        let marks = start.marks.into_iter().filter(|update| !(is_root && matches!(update, Update::Floor { .. })));
        marks.for_each(|update| self.marks.apply(update));
        let plan = self.plans[&start.plan].clone();
        let mut pipe = |wire: u32| self.add_pipe(Producer::Node(NodeId::default()), &plan.wires[wire as usize]);
        let inputs: Vec<PipeId> = (0..plan.inputs).map(&mut pipe).collect();
        let outputs: Vec<PipeId> = plan.outputs.iter().copied().map(pipe).collect();
        let slots: Vec<_> = outputs.iter().map(|&output| self.add_reader(output, None)).collect();
        let hosted = Hosted {
            owner,
            job,
            place: start.place,
            pooled: start.pooled,
            suspects: start.suspects,
            slots: slots.clone(),
        };
        let id = self.start_frame(start.plan, Parent::Owner(Box::new(hosted)), start.args, &inputs, &outputs);
        self.family.hosted.insert((owner.id, job), id);
        for ((port, pipe), source) in (0..).zip(inputs).zip(start.inputs) {
            self.pipes[pipe].producer = Producer::Port(id, port);
            self.set_source(pipe, source);
        }
        (0..).zip(slots).for_each(|(port, slot)| self.open_slot(slot, Port::Output(id, port)));
    }

    pub(crate) fn seal_hosted(&mut self, id: FrameId, mark: Mark) {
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
            self.drop_hosted(id);
        }
    }

    pub(crate) fn drop_hosted(&mut self, id: FrameId) {
        let frame = &self.frames[id];
        let wires = (0..frame.plan.inputs).chain(frame.plan.outputs.iter().copied());
        let pipes: Vec<PipeId> = wires.map(|wire| frame.pipes[wire as usize]).collect();
        let hosted = self.hosted(id);
        let (key, path, slots) = ((hosted.owner.id, hosted.job), hosted.place.path.clone(), hosted.slots.clone());
        self.family.hosted.remove(&key);
        self.drop_frame(id, Producer::Node(NodeId::default()));
        slots.into_iter().for_each(|slot| self.remove_reader(slot));
        pipes.into_iter().for_each(|pipe| self.remove_pipe(pipe));
        if self.root.is_none() && !self.marks.is_empty() {
            self.marks.remove(&path, |_, _| true);
        }
    }

    /// Drops what the root runs for an engine that is gone.
    pub(crate) fn drop_hosted_for(&mut self, owner: EngineId) {
        while let Some((_, &id)) = self.family.hosted.range((owner, 0)..=(owner, u64::MAX)).next() {
            self.drop_hosted(id);
        }
    }
}
