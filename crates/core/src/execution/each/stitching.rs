//! Gives what an `each` joins the stamp that an earlier attempt at the node gave it, if it rests on the same attempts, and
//! leaves [seams](crate::checkpoints::Seam) for a later one.

use super::Each;
use crate::Time;
use crate::checkpoints::{Path, Seam, Stamp, digest_of, without_keys};
use crate::execution::{Execution, FrameId, NodeId, State};
use crate::plan::Contents;
use offshoot_graph::Provenance;
use serde::Serialize;

/// An item that has worked this long may have had tokens, and been settled since.
const ITEM_WORK_MIN: Time = Time::from_millis(250);
/// Only an item that is taken back again and again has more.
const STITCHES_MAX: usize = 64;

/// All that a part of an output rests on, besides the node's blocks.
#[derive(Clone, Copy, PartialEq, Serialize)]
struct Attempts {
    head: u64,
    before: Provenance,
    /// `None` for the ends of all outputs.
    port: Option<usize>,
    /// Of the head item's own output, or of the end of the stream of items.
    own: Stamp,
}

#[derive(Default)]
pub(super) struct Stitches {
    /// The node's, if an earlier attempt has left seams.
    place: Option<Path>,
    /// Since the last item was joined.
    recent: Vec<(Attempts, Stamp)>,
}

impl Stitches {
    pub fn of(execution: &Execution, id: NodeId) -> Self {
        let seams = execution.seams_around(id);
        let place = seams.map(|_| without_keys(&execution.node_path(id)));
        Self { place: place.filter(|place| seams.is_some_and(|it| it.has_any_at(place))), recent: Vec::new() }
    }
}

/// For one running `each`.
pub(in crate::execution) struct Stitcher<'a> {
    execution: &'a mut Execution,
    id: NodeId,
}

impl<'a> Stitcher<'a> {
    pub fn of(execution: &'a mut Execution, id: NodeId) -> Self {
        Self { execution, id }
    }

    fn each(&self) -> &Each {
        let State::Each(each) = &self.execution.nodes[self.id].state else { unreachable!("it is a running each") };
        each
    }

    /// Whether nothing that it joins again can have the stamp that it had.
    pub(super) fn stamps_anew(&self) -> bool {
        let step = self.execution.nodes[self.id].step();
        step.varies && step.contents.has(Contents::COMMAND) && self.each().stitches.place.is_none()
    }

    /// For data of the head item that has this stamp in the item's own output.
    pub(super) fn stamp_for(&mut self, port: usize, own: Stamp) -> Stamp {
        let &Each { head, joined, stamp, .. } = self.each();
        if own == Stamp::default() {
            stamp
        } else {
            self.stitch(Attempts { head, before: joined, port: Some(port), own })
        }
    }

    pub fn last_stamp(&mut self) -> Stamp {
        let &Each { head, joined, stamp, stopping, .. } = self.each();
        if stopping || joined == Provenance::NONE {
            return stamp;
        }
        let own = self.execution.streams.pos(self.execution.items_reader(self.id)).rests_on();
        let stamp = self.stitch(Attempts { head, before: joined, port: None, own });
        self.leave_seams(Time::ZERO, &[]);
        stamp
    }

    /// The head item has been joined.
    pub(super) fn end_item(&mut self, frame: Option<FrameId>) {
        if self.execution.tokens_around(self.id).is_some() {
            let worked = frame.map_or(Time::ZERO, |frame| self.execution.worked_in(frame));
            self.leave_seams(worked, &[self.each().head]);
        }
        self.execution.each(self.id).stitches.recent.clear();
    }

    fn digest(&self, attempts: Attempts) -> u64 {
        digest_of(&(attempts, self.execution.body_stamp(self.id)))
    }

    fn stitch(&mut self, attempts: Attempts) -> Stamp {
        let each = self.each();
        if !self.execution.nodes[self.id].step().contents.has(Contents::COMMAND) {
            return each.stamp;
        }
        let seams = each.stitches.place.as_ref().zip(self.execution.seams_around(self.id));
        let stamp = seams.and_then(|(place, seams)| seams.find(place, self.digest(attempts))).unwrap_or(each.stamp);
        let recent = &mut self.execution.each(self.id).stitches.recent;
        if !recent.contains(&(attempts, stamp)) && recent.len() < STITCHES_MAX {
            recent.push((attempts, stamp));
        }
        stamp
    }

    /// Unless what is `inside` the node would run again anyway.
    fn leave_seams(&mut self, worked: Time, inside: &[u64]) {
        let recent = std::mem::take(&mut self.execution.each(self.id).stitches.recent);
        let Some(tokens) = self.execution.tokens_around(self.id) else { return };
        let (place, seams) = (without_keys(&self.execution.node_path(self.id)), self.execution.seams_around(self.id));
        let is_kept = worked >= ITEM_WORK_MIN || tokens.under(&[&place[..], inside].concat()).next().is_some();
        if is_kept || inside.is_empty() && seams.is_some_and(|it| it.has_any_at(&place)) {
            let all =
                recent.into_iter().map(|(it, stamp)| Seam { place: place.clone(), attempts: self.digest(it), stamp });
            let new =
                Vec::from_iter(all.filter(|it| seams.and_then(|old| old.find(&place, it.attempts)) != Some(it.stamp)));
            self.execution.pass_seams(self.id, new);
        }
    }
}
