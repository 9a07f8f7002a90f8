//! A `filter` in each of many items, over one stream of files, pays nothing for a file that it drops.
//!
//! It moves along the stream's catalogue. Nor does it checkpoint at each barrier: while it gives nothing, those checkpoints
//! differ only in how much it would pass over again. So it takes the first after any output, and then one in each interval.
//! A loss may then take it further back than the lost item, so its input is retained.

use super::{Execution, NodeId, Parent};
use crate::Time;
use crate::sieve::Sieve;
use crate::streams::{ReaderId, StreamId, Streams};
use offshoot_graph::{Op, Value};

pub(super) struct Sifter {
    sieve: Sieve,
    input: ReaderId,
    output: StreamId,
    /// How much it had given at the last firm barrier that it took.
    given: u64,
    took_barrier_at: Time,
    /// The offset of a barrier that it has put off.
    owed: Option<u64>,
}

impl Sifter {
    pub fn of(execution: &mut Execution, id: NodeId, args: &[Value]) -> Option<Box<Self>> {
        let (node, streams) = (&execution.nodes[id], &execution.streams);
        let Op::Builtin { name, lambdas } = &node.step().node.op else { return None };
        let is_item = |frame| matches!(execution.frames[frame].parent, Parent::Item { .. });
        let is_one_of_many = &**name == "filter"
            && streams.is_worth_a_catalogue(streams.stream_of(node.inputs()[0]))
            && execution.ancestry(node.frame).any(is_item);
        let sieve = is_one_of_many.then(|| Sieve::new(&lambdas[0], args, execution.limits.value_bytes_max as usize))?;
        let (input, output) = (node.inputs()[0], node.outs[0]);
        execution.streams.set_rereads_from(input, Some(0));
        Some(Box::new(Self { sieve, input, output, given: 0, took_barrier_at: execution.now, owed: None }))
    }

    pub fn sieve(&mut self) -> &mut Sieve {
        &mut self.sieve
    }

    /// Says whether it moved, and how many headers it tried.
    pub fn pass_dropped_files(&mut self, streams: &mut Streams) -> (bool, u64) {
        let passes_barriers = self.may_pass_barriers(streams);
        (streams.pass_dropped_files(self.input, &mut self.sieve, passes_barriers), self.sieve.take_tried())
    }

    fn may_pass_barriers(&self, streams: &Streams) -> bool {
        streams.head(self.output).offset == self.given && !streams.is_firm_awaited(self.output)
    }

    /// At a barrier: until when its checkpoint may wait, if it may.
    pub fn put_off_barrier(&mut self, streams: &Streams, now: Time, interval: Time) -> Option<Time> {
        let due = Some(self.took_barrier_at + interval).filter(|&due| now < due && self.may_pass_barriers(streams));
        self.owed = due.map(|_| streams.pos(self.input).offset);
        due
    }

    /// Whether it still stands at the barrier that it put off.
    pub fn owes_barrier(&self, streams: &Streams) -> bool {
        self.owed == Some(streams.pos(self.input).offset) && !streams.pos(self.input).ended()
    }

    pub fn note_barrier(&mut self, streams: &Streams, now: Time) {
        (self.took_barrier_at, self.owed) = (now, None);
        if streams.is_firm(self.input) {
            self.given = streams.head(self.output).offset;
        }
    }
}
