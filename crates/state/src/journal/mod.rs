//! The run's record: a journal that compaction replaces, and a ledger that only grows.

pub mod entry;
pub mod frames;
mod log;
pub mod printing;

use crate::encoding::{decode, encode};
use crate::error::{Context, Result, fail, found};
use crate::folder::{Folder, JOURNAL, LEDGER, NEXT_JOURNAL};
use crate::own_folder::Changes;
use crate::sink_state::{Kind, SinkState};
pub use entry::{Entry, Header, OpenSink, Summary};
pub use log::Log;
use parking_lot::RwLock;
use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

/// So many stored streams are kept out of the ledger, since they may soon be removed.
const RECENT_STREAMS_MAX: usize = 4096;

pub struct Journal {
    folder: Arc<Folder>,
    logs: RwLock<Logs>,
}

struct Logs {
    journal: Log,
    /// Made by the first compaction.
    ledger: Option<Log>,
}

impl Journal {
    /// Nothing is durable before the first sync.
    pub fn create(folder: &Arc<Folder>, header: Header) -> Result<Self> {
        let journal = Log::open(folder, JOURNAL, u64::MAX, |_| already_a_run(&folder.path))?;
        journal.append(&encode(&Entry::Begin(header)))?;
        Ok(Self { folder: folder.clone(), logs: RwLock::new(Logs { journal, ledger: None }) })
    }

    /// Gives every entry to `visit`, the ledger's first.
    pub fn open(folder: &Arc<Folder>, visit: impl FnMut(&Entry)) -> Result<(Self, Header, Summary)> {
        Log::save_end_again(folder, JOURNAL)?;
        let (header, summary) = read(&folder.path, visit)?;
        let journal = Log::open(folder, JOURNAL, u64::MAX, |_| Ok(()))?;
        let ledger = (header.ledger_len > 0).then(|| Log::open(folder, LEDGER, header.ledger_len, |_| Ok(())));
        let logs = RwLock::new(Logs { journal, ledger: ledger.transpose()? });
        Ok((Self { folder: folder.clone(), logs }, header, summary))
    }

    pub fn append(&self, entry: &Entry) -> Result<()> {
        append(&self.logs.read().journal, entry)
    }

    /// Appends an [`Entry::Commit`] or an [`Entry::Salvaged`], with no copy of its record or of its states.
    pub fn append_commit(&self, record: &[u8], acks: &[&SinkState], is_salvage: bool) -> Result<()> {
        let bare = match is_salvage {
            false => Entry::Commit { record: &[], acks: Vec::new() },
            true => Entry::Salvaged { record: &[], acks: Vec::new() },
        };
        self.logs.read().journal.append_parts(&[&before_record(&bare, record), record, &encode(&acks)])
    }

    pub fn sync(&self) -> Result<()> {
        self.logs.read().journal.sync()
    }

    pub fn is_displaced(&self) -> bool {
        self.logs.read().journal.is_displaced()
    }

    /// `backup` takes the place of the journal's own changes to that.
    pub fn compact(&self, snapshot: impl IntoIterator<Item: AsRef<[u8]>>, backup: Option<Changes>) -> Result<()> {
        self.compact_and_revise(snapshot, backup, |_| {})
    }

    pub fn compact_and_revise(
        &self,
        snapshot: impl IntoIterator<Item: AsRef<[u8]>>,
        backup: Option<Changes>,
        revise: impl FnOnce(&mut Summary),
    ) -> Result<()> {
        let logs = &mut *self.logs.write();
        let ledger = match &logs.ledger {
            Some(ledger) => ledger,
            None => logs.ledger.insert(Log::open(&self.folder, LEDGER, 0, |_| Ok(()))?),
        };
        let (mut summary, mut stored) = (Summary::default(), VecDeque::<SinkState>::new());
        logs.journal.scan(|payload| {
            let entry: Entry = decode(payload)?;
            summary.apply(&entry);
            match entry {
                Entry::Settled(state) if state.kind == Kind::Stored => {
                    let is_full = stored.len() == RECENT_STREAMS_MAX;
                    let oldest = stored.pop_front_if(|_| is_full);
                    stored.push_back(state);
                    oldest.map_or(Ok(()), |oldest| ledger.append(&encode(&Entry::Settled(oldest))))
                }
                Entry::Removed { sink, .. } => {
                    let recent = stored.iter().position(|state| state.id == sink).and_then(|at| stored.remove(at));
                    if recent.is_some() { Ok(()) } else { ledger.append(payload) }
                }
                Entry::BackedUp(_) if backup.is_some() => Ok(()),
                _ if entry.belongs_in_ledger() => ledger.append(payload),
                _ => Ok(()),
            }
        })?;
        ledger.sync()?;
        if let Some(header) = &mut summary.header {
            header.ledger_len = ledger.len();
        }
        revise(&mut summary);
        let next = Log::open(&self.folder, NEXT_JOURNAL, 0, |_| Ok(()))?;
        let incarnation = summary.incarnation;
        summary
            .into_entries()
            .chain(stored.into_iter().map(Entry::Settled))
            .chain(backup.map(Entry::BackedUp))
            .try_for_each(|entry| next.append(&encode(&entry)))?;
        snapshot.into_iter().try_for_each(|record| append(&next, &Entry::Record(record.as_ref())))?;
        logs.journal = next.replace(&logs.journal)?;
        // A frame after the sync is what tells damage to the snapshot from a torn tail.
        logs.journal.append(&encode(&Entry::Incarnation(incarnation)))
    }

    pub fn close(&self) {
        self.logs.read().journal.close();
    }
}

pub fn append(log: &Log, entry: &Entry) -> Result<()> {
    match entry {
        Entry::Record(record) => log.append_parts(&[&before_record(&Entry::Record(&[]), record), record]),
        _ => log.append(&encode(entry)),
    }
}

/// How an entry of this kind starts: with its variant, which takes one byte, and the length of its record.
fn before_record(kind: &Entry, record: &[u8]) -> Vec<u8> {
    [&encode(kind)[..1], &encode(&record.len())].concat()
}

/// Reads a run's record without changing it, so the run may be live.
pub fn read(folder: &Path, visit: impl FnMut(&Entry)) -> Result<(Header, Summary)> {
    read_if_begun(folder, visit)?.map_or_else(|| no_run(folder), Ok)
}

pub fn read_if_begun(folder: &Path, mut visit: impl FnMut(&Entry)) -> Result<Option<(Header, Summary)>> {
    let (path, ledger_path) = (folder.join(JOURNAL), folder.join(LEDGER));
    let mut summary = Summary::default();
    if let Some(file) = found(File::open(&path)).cant("read", &path)? {
        frames::scan(&file, &path, u64::MAX, |payload| {
            let entry = decode(payload)?;
            if let Entry::Begin(Header { ledger_len: len @ 1.., .. }) = entry {
                let ledger = File::open(&ledger_path).cant("read", &ledger_path)?;
                let end = frames::scan(&ledger, &ledger_path, len, |fact| decode(fact).map(|fact| visit(&fact)))?;
                if end < len {
                    return frames::damaged(&ledger_path, end);
                }
            }
            summary.apply(&entry);
            visit(&entry);
            Ok(())
        })?;
    }
    Ok(summary.header.take().map(|header| (header, summary)))
}

pub fn no_run<T>(folder: &Path) -> Result<T> {
    fail(format!("`{}` holds no run. Give the folder that `offshoot run` used for `--state`", folder.display()))
}

pub fn already_a_run<T>(folder: &Path) -> Result<T> {
    let path = folder.display();
    fail(format!("`{path}` already holds a run. Carry on with `offshoot resume {path}`, or choose another folder"))
}
