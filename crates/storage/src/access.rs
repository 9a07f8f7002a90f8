//! What the store lends to its sources and sinks.

use crate::store::Store;
use offshoot_sinks::root::{SinkAccess, SinkRoot};
use offshoot_sinks::sink::Sinks;
use offshoot_sources::SourceAccess;
use offshoot_sources::intake::Intake;
use offshoot_sources::snapshot::Snapshots;
use offshoot_state::access::Access;
use offshoot_state::error::Result;
use offshoot_state::remote::questions::{Line, Question};
use offshoot_state::remote::reach::Reach;
use offshoot_state::root::Root;
use std::sync::Arc;

impl Store {
    pub(crate) fn for_any(self: &Arc<Self>) -> Arc<dyn Access> {
        self.clone()
    }

    pub(crate) fn for_sources(self: &Arc<Self>) -> Arc<dyn SourceAccess> {
        self.clone()
    }

    pub(crate) fn for_sinks(self: &Arc<Self>) -> Arc<dyn SinkAccess> {
        self.clone()
    }
}

impl Access for Store {
    fn root(&self) -> Result<&Root> {
        Ok(self.sink_root()?)
    }

    fn line(&self) -> Option<&Line> {
        self.line.get()
    }

    fn reach(&self) -> &Reach {
        &self.reach
    }

    fn reply(self: Arc<Self>, question: Question) -> Result<Vec<u8>> {
        crate::answers::reply(&self, question)
    }
}

impl SourceAccess for Store {
    fn stdin(&self) -> &Arc<Intake> {
        &self.stdin
    }

    fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    fn stored_len(&self, id: u64) -> Result<Option<u64>> {
        self.root()?.sinks.lock().stored_len(id)
    }

    fn stored_so_far(&self, id: u64) -> Result<(u64, bool)> {
        Sinks::stored_so_far(self.root()?, id)
    }
}

impl SinkAccess for Store {
    fn sink_root(&self) -> Result<&SinkRoot> {
        self.root()
    }
}
