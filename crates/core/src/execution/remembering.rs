//! Tells the root what each finished command read and gave, for a later run with `--reuse`.
//!
//! Nothing is hashed or copied for it but small outputs. A larger one is found again by its extent, if it was settled.

use super::{Execution, NodeId};
use crate::checkpoints::End;
use crate::{Extent, Finished};
use bytes::Bytes;
use offshoot_graph::{CacheTask, CommandSpec, Needs, Op, Piece};

/// An output up to this size goes with the word that its command has finished.
const SMALL_BYTES_MAX: u64 = 64 << 10;
/// What an engine may send so at first, and for each second that a command works. A flood of quick ones sends no more.
pub(super) const FIRST_ALLOWANCE_BYTES: u64 = 2 << 20;
const ALLOWANCE_BYTES_A_SECOND: f64 = 65536.0;
/// About what the rest of a record takes.
const RECORD_BYTES: u64 = 200;

/// What is gathered while a command runs.
pub(super) struct Memento {
    identity: [u8; 32],
    small: [Option<Vec<Piece>>; 3],
    secrets: Vec<Bytes>,
}

/// Of all that the program gives a command but its inputs.
fn identity(spec: &CommandSpec, needs: &Option<Needs>) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(&(spec.keyed(), spec.read, needs)).expect("it is plain data")).into()
}

impl Memento {
    /// Nothing is written down for a later run's sake that has a secret in it.
    fn shows_secret(&self, pieces: &[Piece]) -> bool {
        self.secrets.iter().filter(|secret| !secret.is_empty()).any(|secret| {
            let bytes: Vec<u8> = pieces.iter().flat_map(|piece| piece.parts().1.iter().copied()).collect();
            bytes.windows(secret.len()).any(|window| window == secret)
        })
    }

    /// `offset` is where the pieces start. They are copied, so that they keep no larger buffer alive.
    pub fn add(&mut self, output: usize, offset: u64, pieces: &[Piece]) {
        let small = &mut self.small[output];
        small.take_if(|_| offset + pieces.iter().map(|it| it.size() as u64).sum::<u64>() > SMALL_BYTES_MAX);
        let copy = |piece: &Piece| match piece {
            Piece::Data(data) => Piece::Data(Bytes::copy_from_slice(data)),
            other => other.clone(),
        };
        small.iter_mut().for_each(|small| small.extend(pieces.iter().map(copy)));
    }
}

impl Execution {
    /// For a command that has its secrets. An errand for `--reuse` is told what to look for, and any other command that
    /// could be reused gets what is to be gathered.
    pub(super) fn identify(&self, id: NodeId, spec: &mut CommandSpec) -> Option<Box<Memento>> {
        let Op::Command(command) = &self.nodes[id].step().node.op else { unreachable!("it is a command") };
        let looks_back = spec.errand.as_ref().is_some_and(|errand| errand.task == CacheTask::Reuse);
        let identity = (looks_back || command.may_be_reused()).then(|| identity(spec, &self.needs_around(id)))?;
        spec.errand.iter_mut().for_each(|errand| errand.identity = identity);
        let (small, secrets) = ([(); 3].map(|()| Some(Vec::new())), spec.secrets.clone());
        (!looks_back).then(|| Box::new(Memento { identity, small, secrets }))
    }

    /// For a command that has just exited with 0. `None` unless all of its inputs have come, read or not.
    pub(super) fn remember(&mut self, id: NodeId, memento: Memento) -> Option<Box<Finished>> {
        let node = &self.nodes[id];
        let ends = node.inputs().iter().map(|&reader| self.streams.head(self.streams.stream_of(reader)));
        let inputs =
            ends.map(|end| (end.end == End::Full).then(|| Extent::at(end).as_input())).collect::<Option<_>>()?;
        if memento.small.iter().flatten().any(|pieces| memento.shows_secret(pieces)) {
            return None;
        }
        let mut heads = node.outs.iter().map(|&out| self.streams.head(out));
        let mut bytes = RECORD_BYTES;
        let outputs = memento.small.map(|small| {
            let head = heads.next().expect("a command has these outputs");
            bytes += if small.is_some() { head.offset } else { 0 };
            (Extent::at(head), small)
        });
        self.allowance_bytes += (node.worked.as_secs_f64() * ALLOWANCE_BYTES_A_SECOND) as u64;
        self.allowance_bytes = self.allowance_bytes.checked_sub(bytes)?;
        Some(Box::new(Finished { identity: memento.identity, inputs, outputs }))
    }
}
