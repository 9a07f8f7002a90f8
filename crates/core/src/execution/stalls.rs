//! Works out why a stream is full, from what the steps around it wait for. `streams` decides what follows.

use super::{Consumer, Execution, NodeId, Producer, State};
use crate::streams::{Diagnosis, ReaderId, StreamId, Waiting};
use offshoot_treatment::Hidden;

/// A chain of blocked steps longer than this is taken to be stuck, which at worst spools more.
const CHAIN_LENGTH_MAX: u32 = 64;

impl Execution {
    pub(super) fn review_stalls(&mut self) {
        let mut abandoned = Vec::new();
        for stream in self.streams.take_stalled() {
            if self.streams.is_about_to_overflow(stream) && super::each::ranking::forfeit_early_results(self) {
                self.streams.reprieve(stream);
            }
            let slow = self.streams.slow_reader(stream);
            if let Some(slow) = slow.filter(|_| self.streams.held_by(stream) == Some(crate::Wait::Reader)) {
                self.start_lost_item_for(slow);
            }
            let diagnosis = slow.map(|slow| self.diagnose(stream, slow)).unwrap_or_default();
            let diagnosis =
                self.review_withheld(stream).map_or(diagnosis, |starving| Diagnosis { stuck: false, starving });
            if diagnosis.stuck && self.streams.is_download(stream) && self.is_heard_out_by_try(stream) {
                self.streams.excuse(stream);
            }
            self.streams.review_stall(stream, diagnosis);
            self.follow_stalled_input(stream);
            abandoned.extend(slow.filter(|&slow| self.streams.is_abandoned(slow)));
        }
        for reader in abandoned {
            if self.consumers.contains_key(reader) {
                self.give_way_to_parked_item(reader);
            }
        }
    }

    fn diagnose(&self, stream: StreamId, slow: ReaderId) -> Diagnosis {
        if self.item_holding_up(slow).is_some() {
            return Diagnosis { stuck: true, starving: true };
        }
        Diagnosis { stuck: self.is_stuck(slow, 0), starving: self.starves_another(stream) }
    }

    /// Whether a `try` waits for the end of the stream, or for the failures of the step that makes it.
    fn is_heard_out_by_try(&self, id: StreamId) -> bool {
        let outs = if let Producer::Node(node) = self.producers[id] { &self.nodes[node].outs[..] } else { &[] };
        outs.iter().chain([&id]).flat_map(|&out| self.streams.readers_of(out)).any(|reader| {
            match self.consumers.get(reader) {
                Some(&Consumer::Node(node)) => Hidden::of(&self.nodes[node].step().node.op) == Some(Hidden::Failures),
                _ => false,
            }
        })
    }

    fn starves_another(&self, id: StreamId) -> bool {
        let is_for_later_item = |slow| self.result_keepers.contains(&slow) || self.gathered_by(slow).is_some();
        match self.producers[id] {
            _ if self.is_in_the_way(id) => true,
            // The later item may be waiting for the place of the one that makes this.
            _ if self.streams.slow_reader(id).is_some_and(is_for_later_item) => true,
            Producer::Node(node) if !self.streams.is_inbound(id) => {
                self.nodes[node].outs.iter().any(|&out| self.streams.is_awaited(out))
            }
            _ => self.streams.is_awaited(id),
        }
    }

    fn is_stuck(&self, id: ReaderId, depth: u32) -> bool {
        if let Some(stuck) = self.streams.is_consumer_stuck(id) {
            return stuck;
        }
        let Some(&Consumer::Node(node)) = self.consumers.get(id) else { return true };
        let blocked_by_stuck = |&out: &StreamId| {
            self.streams
                .slow_reader(out)
                .is_some_and(|next| depth == CHAIN_LENGTH_MAX || self.is_stuck(next, depth + 1))
        };
        // A file that waits for a pool which is merely busy will move, however full the spool is by then.
        let body = self.body_being_filled(node).filter(|_| self.placement.has_jammed_pool());
        let gathered = self.gathered_by(id);
        self.waits_for_other_input(node, id)
            || self.nodes[node].outs.iter().chain(body).chain(&gathered).any(blocked_by_stuck)
    }

    /// Whether a node leaves `reader` alone until some other input moves.
    fn waits_for_other_input(&self, id: NodeId, reader: ReaderId) -> bool {
        let node = &self.nodes[id];
        let hungry = |&other: &ReaderId| other != reader && self.streams.waiting(other) == Waiting::Data;
        let is_unsettled = |&other: &ReaderId| match other == reader {
            true => !self.streams.is_settled(reader),
            false => !self.streams.is_wholly_settled(self.streams.stream_of(other)),
        };
        match node.state {
            State::Waiting => true,
            _ if self.waiters.is_held_back(id) => true,
            State::Scope(ref scope) => scope.hand_off.is_some_and(|id| self.placement.is_in_full_pool(id)),
            // Its items may wait for their sinks' results, and so for the end of this very input, or of its command.
            State::Each(ref each) if self.plans[&each.body].has_gates && node.readers.iter().any(is_unsettled) => true,
            State::Each(_) => {
                node.inputs()[1..].iter().any(|&outer| self.streams.is_awaited(self.streams.stream_of(outer)))
            }
            _ => node.readers.iter().any(hungry),
        }
    }
}
