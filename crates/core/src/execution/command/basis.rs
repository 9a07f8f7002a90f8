//! Tells a command with `checkpoint_files` all that it rests on, so that it carries on only from an attempt that had the same.

use super::{Execution, Feed, NodeId, State};
use crate::CommandOrder;
use offshoot_graph::{Basis, CommandSpec};

impl Execution {
    /// Of all but its inputs, for a command that has its secrets and its image.
    pub(super) fn begin_basis(&self, id: NodeId, spec: &CommandSpec) -> Option<Box<[u8; 32]>> {
        let given =
            || (basic_options(spec), spec.read, &spec.checkpoint_files, self.node_path(id), self.body_stamp(id));
        (!spec.checkpoint_files.is_empty()).then(|| Box::new(digest(&given())))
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

/// Their digest is stored with each checkpoint, so an option that joins the cache's key after 0.5.0 must stay out too.
fn basic_options(spec: &CommandSpec) -> CommandSpec {
    let (reports, artifacts, cache_folders, dependency_folders) = Default::default();
    CommandSpec { reports, artifacts, cache_folders, dependency_folders, ..spec.keyed() }
}

fn digest(value: &impl serde::Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(value).expect("it is plain data")).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_have_the_digest_that_checkpoint_files_are_saved_with() {
        let [reports, cache_folders, dependency_folders] = ["a", "b", "c"].map(|glob| vec![glob.into()]);
        let spec = CommandSpec {
            artifacts: vec!["d".into()],
            reports,
            cache_folders,
            dependency_folders,
            ..CommandSpec::default()
        };
        assert_eq!(digest(&basic_options(&spec))[..4], [137, 197, 247, 136]);
    }
}
