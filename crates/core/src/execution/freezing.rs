//! An `each` that goes back for a reader stops its items. So it first waits, as a move does, until the root says that no
//! `once` command is running in any of them, and holds back those that would start.

use super::{Execution, NodeId, State};
use crate::plan::Contents;
use crate::streams::StreamId;
use crate::wire::ToRoot;

/// Sets the numbers of these freezes apart from those of moves.
const FREEZE_BIT: u64 = 1 << 63;

pub(super) struct Freeze {
    id: u64,
    /// Each output that is needed again, and from where.
    wanted: Vec<(StreamId, u64)>,
}

pub(super) fn is_for_rewind(freeze: u64) -> bool {
    freeze & FREEZE_BIT != 0
}

impl Execution {
    /// Says whether the node goes back only later. A `live` command might never let it.
    pub(super) fn freezes_first(&mut self, id: NodeId, out: StreamId, offset: u64) -> bool {
        let contents = self.nodes[id].step().contents;
        let is_running = matches!(self.nodes[id].state, State::Each(_));
        if !is_running || !contents.has(Contents::ONCE) || contents.has(Contents::LIVE) {
            return false;
        }
        if !self.freezes.contains_key(&id) {
            let freeze = self.outbox.new_id() | FREEZE_BIT;
            self.outbox.tell_root(ToRoot::Freeze { id: freeze, path: self.node_path(id) });
            self.freezes.insert(id, Freeze { id: freeze, wanted: Vec::new() });
        }
        self.freezes.entry(id).and_modify(|freeze| freeze.wanted.push((out, offset)));
        self.streams.set_rewind_due(out, true);
        true
    }

    pub(super) fn on_frozen(&mut self, number: u64) {
        let Some((&id, freeze)) = self.freezes.iter().find(|(_, freeze)| freeze.id == number) else { return };
        let (out, offset) = freeze.wanted[0];
        self.go_back_for_reader(id, out, offset);
    }

    /// The `each` has stopped. Readers that still lack something ask again.
    pub(super) fn end_freeze(&mut self, id: NodeId) {
        let Some(freeze) = self.freezes.remove(&id) else { return };
        self.outbox.tell_root(ToRoot::Unfreeze { id: freeze.id });
        freeze.wanted.into_iter().for_each(|(out, _)| self.streams.set_rewind_due(out, false));
    }
}
