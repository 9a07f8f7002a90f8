//! Takes a revoked commit up again, if the objects that seemed lost have turned up after all.
//!
//! That drops the progress that later roots have recorded, so none of it may have counted for anything yet. And they will
//! have staged over the commit's local outputs, so it may have had only uploads.

use crate::remote::completion::Completion;
use crate::root::SinkRoot;
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::footprint::visit;
use offshoot_state::journal::{Entry, Summary};
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_treatment::Fault;
use std::sync::Arc;
use std::time::Duration;

/// Gives what must stay of one of the engine's records if its progress is dropped, or `None` if it can't be.
pub type WithoutProgress<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<u8>>;

/// The journal's last revocation, while nothing has been acknowledged since.
#[derive(Default)]
pub struct Revocation {
    acks: Vec<Arc<SinkState>>,
    /// How many the journal has.
    count: usize,
    /// The last root before it.
    incarnation: u32,
}

impl Revocation {
    /// Call it for each entry. `last_acks` came with the last record before that.
    pub fn recall(&mut self, entry: &Entry, last_acks: &[Arc<SinkState>]) {
        match entry {
            Entry::Begin(_) => self.incarnation = 1,
            Entry::Revoked => (self.acks, self.count) = (last_acks.into(), self.count + 1),
            Entry::Incarnation(incarnation) if self.acks.is_empty() => self.incarnation = *incarnation,
            Entry::Commit { acks, .. } | Entry::Salvaged { acks, .. } if !acks.is_empty() => self.acks.clear(),
            _ => {}
        }
    }

    /// Says whether it has.
    pub fn undo_if_whole(
        &self,
        root: &SinkRoot,
        summary: &mut Summary,
        without_progress: WithoutProgress,
    ) -> Result<bool> {
        if self.acks.is_empty() || self.acks.iter().any(|ack| ack.kind != Kind::Uploads) {
            return Ok(false);
        }
        for incarnation in self.incarnation + 1..root.incarnation {
            if root.identities.lock().is_known(trimming(incarnation))? {
                return Ok(false);
            }
        }
        for ack in &self.acks {
            let Some(sink) = summary.sinks.get(&ack.id).filter(|sink| sink.published.path == ack.path) else {
                return Ok(false);
            };
            match Completion::new(ack)?.check_unfinished(root, &sink.published, ack, Duration::ZERO) {
                Err(Fault::StaleState) => return Ok(false),
                checked => checked?,
            }
        }
        let Some(records) = self.records(root, without_progress)? else { return Ok(false) };
        let acknowledge = |summary: &mut Summary| {
            self.acks.iter().for_each(|ack| summary.apply(&Entry::Acknowledged(SinkState::clone(ack))));
        };
        root.journal.compact_and_revise(records, None, acknowledge)?;
        acknowledge(summary);
        root.journal.sync().map(|()| true)
    }

    /// The engine's records as they would be without this revocation.
    fn records(&self, root: &SinkRoot, without_progress: WithoutProgress) -> Result<Option<Vec<Vec<u8>>>> {
        let (mut records, mut last, mut left) = (Vec::new(), None, self.count);
        visit(root, |entry| {
            match entry {
                Entry::Commit { record: [], .. } => {}
                Entry::Record(record) | Entry::Commit { record, .. } | Entry::Salvaged { record, .. } => {
                    last = if matches!(entry, Entry::Salvaged { .. }) { last } else { Some(records.len()) };
                    records.push(if left > 0 { Some(record.to_vec()) } else { without_progress(record) });
                }
                Entry::Revoked => {
                    left -= 1;
                    last.take().filter(|_| left > 0).map(|last| records.remove(last));
                }
                _ => {}
            }
            Ok(())
        })?;
        records.retain(|record| record.as_ref().is_none_or(|record| !record.is_empty()));
        Ok(records.into_iter().collect())
    }
}

/// Call it before dropping input that earlier records may need.
pub fn note_trim(root: &SinkRoot) -> Result<()> {
    root.identities.lock().first_seen(&root.journal, trimming(root.incarnation), 0).map(drop)
}

fn trimming(incarnation: u32) -> u64 {
    key_of(&("trimmed", incarnation))
}
