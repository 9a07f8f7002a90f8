//! `_store`: keeps any stream in the state folder, for `_stored` to replay.

use crate::root::SinkRoot;
use crate::{Publisher, Stager, not_staged};
use offshoot_graph::Piece;
use offshoot_state::error::Result;
use offshoot_state::journal::Entry;
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::staging::Segmented;
use offshoot_state::stored_stream::write_piece;
use offshoot_state::syncs::Syncs;
use std::path::Path;

/// Does nothing for a sink of another kind.
pub fn remove(root: &SinkRoot, state: &SinkState) -> Result<()> {
    if state.kind != Kind::Stored || !root.keeps_records {
        return Ok(());
    }
    root.journal.append(&Entry::Removed { sink: state.id, bytes: state.log.len })?;
    root.sinks.lock().forget(state.id);
    root.folder.quota.note_removed(state.id, state.log.len);
    Segmented::new(root, state.id).discard();
    Ok(())
}

pub struct Stored {
    segmented: Segmented,
}

impl Stored {
    pub fn new(root: &SinkRoot, state: &SinkState) -> Self {
        Self { segmented: Segmented::new(root, state.id) }
    }
}

impl Stager for Stored {
    fn rewind(&mut self, _root: &SinkRoot, acknowledged: &SinkState, to: &SinkState) -> Result<bool> {
        self.segmented.rewind(acknowledged.log, to.log)
    }

    fn stage(&mut self, _root: &SinkRoot, state: &mut SinkState, piece: &Piece) -> Result<()> {
        write_piece(&mut self.segmented, &mut state.log, piece)
    }

    fn remember(&mut self, state: &SinkState, was_saved: bool) {
        self.segmented.remember(state.log, was_saved);
    }

    fn pause(&mut self) {
        self.segmented.close();
    }
}

impl Publisher for Stored {
    fn staging(&self) -> &Path {
        &self.segmented.segments.path
    }

    fn stager(&mut self) -> Option<&mut dyn Stager> {
        Some(self)
    }

    fn prepare(&mut self, _root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()> {
        if self.segmented.prepare(from.log, to.log, syncs)? { Ok(()) } else { not_staged(to, self.staging()) }
    }

    fn publish(&mut self, _root: &SinkRoot, _from: &SinkState, _to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        Ok(())
    }

    fn discard(&mut self, _root: &SinkRoot) {
        self.segmented.discard();
    }
}
