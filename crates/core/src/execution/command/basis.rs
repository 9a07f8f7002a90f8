//! Tells a command with `checkpoint` all that it rests on, so that it carries on only from an attempt that had the same.

use super::{Execution, Feed, NodeId, State};
use crate::CommandOrder;
use offshoot_graph::{Basis, CommandSpec};

impl Execution {
    /// Of all but its inputs, for a command that has its secrets and its image.
    pub(super) fn begin_basis(&self, id: NodeId, spec: &CommandSpec) -> Option<Box<[u8; 32]>> {
        let given = || (spec.keyed(), spec.read, &spec.checkpoint, self.node_path(id), self.body_stamp(id));
        (!spec.checkpoint.is_empty()).then(|| Box::new(digest(&given())))
    }

    /// The end of an input stands for its bytes, and for the attempts that made them.
    pub(super) fn give_basis_if_fed(&mut self, id: NodeId) {
        let State::Command(run) = &mut self.nodes[id].state else { return };
        let Some(given) = run.basis.take_if(|_| run.feeds.iter().all(|&feed| feed == Feed::Over)) else { return };
        let ends = self.nodes[id].inputs().iter().map(|&reader| self.streams.pos(reader));
        let ends = Vec::from_iter(ends.map(|end| (end.offset, end.digest, end.end, end.rests_on())));
        self.order(id, CommandOrder::Basis(Basis { step: self.step_id(id), digest: digest(&(given, ends)) }));
    }
}

fn digest(value: &impl serde::Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(value).expect("it is plain data")).into()
}
