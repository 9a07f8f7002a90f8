//! Compares a `repeatable` command that runs again with its finished attempt. Readers check only what they have read,
//! but steps that went by its status rest on all that it gave. So the last checkpoint of an attempt has digests along its
//! output, and a later one passes each stretch on only after it has been compared.

use super::STREAMS;
use crate::Outcome;
use crate::checkpoints::{End, Pos, Update};
use crate::execution::{Execution, NodeId};
use crate::streams::StreamId;
use bytes::Bytes;
use offshoot_graph::{CommandOutput, Node, Op};

const STRETCHES_MAX: usize = 256;
/// For all of a command's `output_pipes`, so that its state fits in a checkpoint.
const PIPE_STRETCHES_MAX: usize = 2048;

/// The offset and digest at the end of each stretch of one output.
type Ends = Vec<(u64, u64)>;

/// The state in an attempt's last checkpoint.
#[derive(Default)]
pub(super) struct Stretches {
    ends: [Ends; STREAMS.len()],
    /// They follow in the state, if there are any.
    pipes: Vec<Ends>,
}

/// A stretch has at least `bytes_min`. They are joined as the output grows, and stay about equal.
fn note(ends: &mut Ends, count_max: usize, head: Pos, bytes_min: u64) {
    let length = bytes_min.max(head.offset / count_max as u64 + 1).next_power_of_two();
    if head.offset / length > ends.last().map_or(0, |&(offset, _)| offset / length) {
        ends.push((head.offset, head.digest));
        ends.dedup_by_key(|&mut (offset, _)| offset / length);
        ends.retain(|&(offset, _)| offset >= length);
    }
}

impl Stretches {
    pub fn note(&mut self, output: CommandOutput, head: Pos, bytes_min: u64) {
        note(&mut self.ends[output as usize], STRETCHES_MAX, head, bytes_min);
    }

    pub fn note_pipe(&mut self, pipe: usize, count: usize, head: Pos, bytes_min: u64) {
        self.pipes.resize(count, Ends::new());
        note(&mut self.pipes[pipe], STRETCHES_MAX.min(PIPE_STRETCHES_MAX / count), head, bytes_min);
    }

    pub fn to_state(&self) -> Bytes {
        let state = match [&self.ends[..], &self.pipes].map(|all| all.iter().all(Vec::is_empty)) {
            [true, true] => Ok(Vec::new()),
            [false, true] => postcard::to_extend(&self.ends, Vec::new()),
            [_, false] => postcard::to_extend(&(&self.ends, &self.pipes), Vec::new()),
        };
        state.expect("it always encodes").into()
    }

    fn from_state(state: &[u8]) -> Self {
        let (ends, rest) = postcard::take_from_bytes(state).unwrap_or_default();
        Self { ends, pipes: postcard::from_bytes(rest).unwrap_or_default() }
    }
}

/// Those of a command that its runner gives.
fn stream_ports(node: &Node) -> impl Iterator<Item = usize> + use<> {
    (0..STREAMS.len()).chain(CommandOutput::Status as usize + 1..node.port_of(CommandOutput::Failures))
}

impl Execution {
    /// Passes a command's last checkpoint up ahead of its status and its ends. A finished hand-off or item would drop it.
    pub(in crate::execution) fn record_finished_attempt(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let may_be_remade = |port: usize| self.streams.whole(node.outs[port]).is_none();
        let is_repeatable = matches!(node.step().node.op, Op::Command(_)) && !node.step().nondeterministic;
        if is_repeatable && (node.plan.keeps_attempts || stream_ports(&node.step().node).any(may_be_remade)) {
            self.flush_at_once(id);
        }
    }

    /// Commits the last checkpoint of a command that is about to run again, so that it outlasts this engine and root.
    pub(in crate::execution) fn keep_finished_attempt(&mut self, id: NodeId) {
        let (node, path) = (&self.nodes[id], self.node_path(id));
        if node.step().nondeterministic {
            return;
        }
        let finished = node.checkpoints.iter().cloned().chain(self.checkpoints.checkpoints(&path)).find(|it| it.done);
        if let Some(checkpoint) = finished.filter(|it| it.outs[CommandOutput::Status as usize].offset > 0) {
            self.take_updates(node.frame, [Update::Committed { path, checkpoint }], true);
        }
    }

    /// The command's streams, each with the ends of the stretches that its finished attempt gave, and with its own end.
    fn earlier_ends(&self, id: NodeId) -> Vec<(StreamId, Ends, Pos)> {
        let node = &self.nodes[id];
        let finished = (!node.step().nondeterministic).then(|| self.checkpoints.committed(&self.node_path(id)));
        let Some(finished) = finished.flatten() else { return Vec::new() };
        let Stretches { ends, pipes } = Stretches::from_state(&finished.state);
        let ends =
            stream_ports(&node.step().node).zip(ends.into_iter().chain(pipes).chain(std::iter::repeat(Ends::new())));
        let ends = ends.map(|(port, ends)| (node.outs[port], ends, finished.outs[port]));
        ends.filter(|(.., last)| last.end == End::Full).collect()
    }

    pub(super) fn withhold_if_repeated(&mut self, id: NodeId) {
        for (out, ends, last) in self.earlier_ends(id) {
            let ends = ends.into_iter().map(|(offset, digest)| Pos::at(offset, digest));
            self.streams.withhold(out, ends.chain([last.bare()]).collect());
        }
    }

    pub(in crate::execution) fn on_no_room_to_compare(&mut self, out: StreamId) {
        if self.streams.is_known_to_differ(out) {
            return self.diverge(out);
        }
        let message = format!(
            "it ran again, and the spool ({} bytes) can't hold the next stretch of its output until that has been compared \
             with what it gave before: raise --spool",
            self.streams.spool_quota()
        );
        self.fail(Outcome::of_full_spool(&self.stream_name(out), &message));
    }

    /// For an attempt that has given all of its output.
    pub(super) fn output_that_differs(&self, id: NodeId) -> Option<StreamId> {
        let differs = |head: Pos, earlier| !head.ended() && head.with_end(End::Full) != earlier;
        self.earlier_ends(id).into_iter().find(|&(out, _, end)| differs(self.streams.head(out), end)).map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_stay_few_and_short() {
        let mut stretches = Stretches::default();
        for offset in (1..20_000).map(|piece| piece * 700) {
            stretches.note(CommandOutput::Stdout, Pos::at(offset, 0), 1000);
            let ends = Vec::from_iter(stretches.ends[0].iter().map(|it| it.0));
            let (starts, longest) = ([0].iter().chain(&ends), 700 + (offset / 120).max(2048));
            assert!(ends.len() < STRETCHES_MAX, "{} at {offset}", ends.len());
            assert!(starts.zip(ends.iter().chain([&offset])).all(|(start, end)| end - start <= longest), "at {offset}");
        }
    }

    #[test]
    fn those_of_the_most_pipes_fit_in_a_checkpoint() {
        let (mut stretches, count) = (Stretches::default(), offshoot_graph::PIPES_MAX);
        for head in (1..4096).map(|piece| Pos::at(piece << 40, u64::MAX)) {
            STREAMS.into_iter().for_each(|output| stretches.note(output, head, 1));
            (0..count).for_each(|pipe| stretches.note_pipe(pipe, count, head, 1));
        }
        let state = stretches.to_state();
        assert!(state.len() <= crate::checkpoints::STATE_BYTES_MAX);
        assert_eq!(Stretches::from_state(&state).pipes, stretches.pipes);
    }
}
