//! `stdout`: stages in the state folder, and lets the printer have what is acknowledged.

use crate::root::SinkRoot;
use crate::{Publisher, Stager, bytes_of, not_staged};
use offshoot_graph::Piece;
use offshoot_state::claims::STDOUT;
use offshoot_state::error::Result;
use offshoot_state::journal::Entry;
use offshoot_state::journal::printing::Piping;
use offshoot_state::sink_state::SinkState;
use offshoot_state::staging::Segmented;
use offshoot_state::syncs::Syncs;
use std::path::Path;

pub struct Stdout {
    segmented: Segmented,
}

impl Stdout {
    pub fn new(root: &SinkRoot, state: &SinkState) -> Self {
        Self { segmented: Segmented::new(root, state.id) }
    }
}

impl Stager for Stdout {
    fn rewind(&mut self, _root: &SinkRoot, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        self.segmented.rewind(acknowledged.received, to.received)
    }

    fn stage(&mut self, _root: &SinkRoot, state: &mut SinkState, piece: &Piece) -> Result<()> {
        self.segmented.write(state.received.len, bytes_of(piece)?)
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        self.segmented.remember(state.received, was_saved);
    }

    fn pause(&mut self) {
        self.segmented.close();
    }
}

impl Publisher for Stdout {
    fn staging(&self) -> &Path {
        &self.segmented.segments.path
    }

    fn target(&self) -> Option<&Path> {
        Some(Path::new(STDOUT))
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn prepare(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        root.stdout.check()?;
        if from.is_first() {
            // This sets the run apart from those of releases that didn't say whether they printed to a pipe.
            root.journal.append(&Entry::Piped(0, Piping::Resting))?;
        }
        if self.segmented.prepare(from.received, to.received, syncs)? { Ok(()) } else { not_staged(to, self.staging()) }
    }

    fn publish(&mut self, root: &SinkRoot, _from: &SinkState, to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        root.stdout.allow(root, to.id, to.received)
    }

    fn discard(&mut self, _root: &SinkRoot) {
        self.segmented.discard();
    }
}
