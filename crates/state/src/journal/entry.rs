//! What the journal and the ledger hold. The order of fields and variants is part of the format.

use super::printing::{Piping, PrintedFile};
use crate::footprint::{self, Paths};
use crate::seal::Seal;
use crate::sink_state::SinkState;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
pub enum Entry<'a> {
    /// The journal's first entry.
    Begin(Header),
    Incarnation(u32),
    /// The engine's own.
    Record(&'a [u8]),
    Commit {
        record: &'a [u8],
        acks: Vec<Arc<SinkState>>,
    },
    /// A sink has started to stage here.
    Opened {
        state: SinkState,
        staging: Vec<u8>,
    },
    /// An acknowledged state, without the engine's record, as compaction keeps it.
    Acknowledged(SinkState),
    /// Everything up to an acknowledged state is visible and durable.
    Published(SinkState),
    /// A sink is complete and published, and has nothing more staged. Kept in the ledger.
    Settled(SinkState),
    /// This much has been written to standard output.
    Printed(u64),
    /// A source's identity when it was first read. Kept in the ledger.
    Source {
        key: u64,
        identity: u64,
    },
    /// The identities of a glob's matches from `first` on. Kept in the ledger.
    Listed {
        key: u64,
        first: u64,
        identities: Vec<u32>,
    },
    /// The run may stage in this folder. Kept in the ledger.
    Area(&'a [u8]),
    /// Files that the run has begun to read. Kept in the ledger.
    Read(Paths<footprint::Read>),
    /// Files that the run has published. Kept in the ledger.
    Written(Paths<footprint::Written>),
    /// About object storage or the web. Kept in the ledger.
    Remote(crate::remote::facts::Fact),
    /// Standard output is a file.
    PrintingTo(PrintedFile),
    /// The engine's last record doesn't count, and nor does any state that isn't published. The store lost an upload of
    /// that commit before it was completed, so the commit was never reported.
    Revoked,
    /// Folders that `write_files` was given by themselves or read-only, with their modes. Kept in the ledger.
    Folders(Paths<u32>),
    /// The run reads whatever this could match on the disk. Kept in the ledger.
    Glob(crate::reads::globs::NotedGlob),
    /// Where a link that a glob went through led. Kept in the ledger.
    GlobBase {
        given: &'a [u8],
        canonical: &'a [u8],
    },
    /// The working directory, by its canonical path, holds what was uploaded for the run. Kept in the ledger.
    Uploaded(&'a [u8]),
    /// The change time that a file had before the run replaced one of its names. Kept in the ledger.
    Relinked {
        file: u64,
        changed_ns: i64,
    },
    /// The last commit has uploads, and nothing of it is reported before the journal durably says that it is published.
    Completing,
    /// What tells this state from a copy of it.
    Sealed(Seal),
    /// Where a `write_files` or a `publish` has begun to show files, if a link led it there. Kept in the ledger.
    Placed {
        sink: u64,
        dir: &'a [u8],
    },
    /// The earliest change time among the files of the next [`Entry::Written`]. Kept in the ledger.
    WrittenSince(i64),
    /// What has changed in the run's own folder. Kept in the ledger, unless a compaction gives the whole backup instead.
    BackedUp(crate::own_folder::Changes),
    /// The run has succeeded, so the sinks that have nothing acknowledged belonged to attempts that were given up.
    Succeeded,
    /// At least this much has been written to standard output, and how far that count can be trusted.
    Piped(u64, Piping),
    /// A `try` has found a source missing. Kept in the ledger.
    Missed(crate::misses::Miss),
    /// Whether a sink that has nothing acknowledged belongs to an attempt that was given up.
    Abandoned {
        sink: u64,
        is_abandoned: bool,
    },
    /// Kept in the ledger.
    Added(crate::misses::Addition),
    /// A source has given a snapshot. Kept in the ledger.
    Snapshot(crate::reads::call::SnapshotCall),
    /// A stored stream of this length has been removed.
    Removed {
        sink: u64,
        bytes: u64,
    },
    /// A rolling sink replaces a file from before the run here. Kept in the ledger.
    Replaced {
        sink: u64,
        path: &'a [u8],
    },
    /// A commit of stored streams after one that failed. [`Entry::Revoked`] takes that one back, and leaves this.
    Salvaged {
        record: &'a [u8],
        acks: Vec<Arc<SinkState>>,
    },
    /// Every value that the run's secrets have had, encrypted. It replaces any earlier one. 0.4.0 noted other things here.
    Secrets(Vec<u8>),
    /// The run has read something by this name, in which the folders at these levels above it were links. Kept in the ledger.
    Way {
        path: &'a [u8],
        links: Vec<usize>,
    },
    /// How the engine says that `main` has ended. It replaces any earlier one, and no commit can take it back.
    Ending(Option<Vec<u8>>),
    /// The path of an output, or of its staged bytes, holds a secret. Kept in the ledger.
    Masked {
        path: &'a [u8],
        shown: &'a str,
    },
}

impl Entry<'_> {
    pub fn belongs_in_ledger(&self) -> bool {
        matches!(
            self,
            Self::Settled(_)
                | Self::Source { .. }
                | Self::Listed { .. }
                | Self::Area(_)
                | Self::Read(_)
                | Self::Written(_)
                | Self::WrittenSince(_)
                | Self::Remote(_)
                | Self::Folders(_)
                | Self::Glob(_)
                | Self::Missed(_)
                | Self::Added(_)
                | Self::Snapshot(_)
                | Self::GlobBase { .. }
                | Self::Uploaded(_)
                | Self::BackedUp(_)
                | Self::Placed { .. }
                | Self::Replaced { .. }
                | Self::Relinked { .. }
                | Self::Way { .. }
                | Self::Masked { .. }
        )
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Header {
    /// Random, and shared by every copy of the state folder.
    pub run_id: u64,
    /// Nanoseconds since 1970.
    pub created_ns: i64,
    pub base: Vec<u8>,
    pub run: Vec<u8>,
    /// How much of the ledger belongs to this journal. More is from a compaction that didn't finish.
    pub ledger_len: u64,
}

/// What a journal's entries add up to, apart from records and the ledger's facts.
#[derive(Default)]
pub struct Summary {
    pub header: Option<Header>,
    pub incarnation: u32,
    /// Whether [`Entry::Completing`] follows the last commit that has a record.
    pub is_completing: bool,
    /// The sinks of each [`Entry::Salvaged`] since that commit.
    salvaged: BTreeSet<u64>,
    pub has_succeeded: bool,
    pub printed: u64,
    pub piping: Option<Piping>,
    pub printed_file: Option<PrintedFile>,
    pub seal: Option<Seal>,
    pub secrets: Option<Vec<u8>>,
    pub ending: Option<Vec<u8>>,
    pub sinks: BTreeMap<u64, OpenSink>,
}

/// A sink that hasn't settled.
pub struct OpenSink {
    pub staging: Vec<u8>,
    pub acknowledged: Arc<SinkState>,
    pub published: Arc<SinkState>,
    /// Whether its last attempt was given up, or was an earlier root's.
    pub is_abandoned: bool,
}

impl OpenSink {
    fn new(staging: Vec<u8>, state: SinkState) -> Self {
        let state = Arc::new(state);
        Self { staging, acknowledged: state.clone(), published: state, is_abandoned: false }
    }

    pub fn is_published(&self) -> bool {
        self.published.position() == self.acknowledged.position()
    }
}

impl Summary {
    pub fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Begin(header) => (self.header, self.incarnation) = (Some(header.clone()), 1),
            Entry::Incarnation(incarnation) => {
                if std::mem::replace(&mut self.incarnation, *incarnation) < *incarnation {
                    self.sinks.values_mut().for_each(|sink| sink.is_abandoned = true);
                }
            }
            Entry::Abandoned { sink, is_abandoned } => {
                self.sinks.get_mut(sink).into_iter().for_each(|sink| sink.is_abandoned = *is_abandoned);
            }
            Entry::Commit { record, acks } => {
                self.is_completing &= record.is_empty();
                self.salvaged.retain(|_| record.is_empty());
                acks.iter().for_each(|ack| self.sink(ack).acknowledged = ack.clone());
            }
            Entry::Salvaged { acks, .. } => {
                self.salvaged.extend(acks.iter().map(|ack| ack.id));
                acks.iter().for_each(|ack| self.sink(ack).acknowledged = ack.clone());
            }
            Entry::Completing => self.is_completing = true,
            Entry::Succeeded => self.has_succeeded = true,
            Entry::Opened { state, staging } => {
                let sink = OpenSink::new(staging.clone(), state.clone());
                self.sinks.insert(state.id, sink);
            }
            Entry::Acknowledged(state) => self.sink(state).acknowledged = self.shared(state),
            Entry::Published(state) => self.sink(state).published = self.shared(state),
            Entry::Settled(state) => drop(self.sinks.remove(&state.id)),
            Entry::PrintingTo(file) => self.printed_file = Some(*file),
            Entry::Sealed(seal) => self.seal = Some(*seal),
            Entry::Secrets(note) => self.secrets = Some(note.clone()),
            Entry::Ending(note) => self.ending.clone_from(note),
            Entry::Printed(offset) => self.printed = *offset,
            Entry::Piped(offset, piping) => (self.printed, self.piping) = (self.printed.max(*offset), Some(*piping)),
            Entry::Revoked => {
                let revoked = self.sinks.iter_mut().filter(|(id, _)| !self.salvaged.contains(id));
                revoked.for_each(|(_, sink)| sink.acknowledged = sink.published.clone());
            }
            Entry::Record(_)
            | Entry::Removed { .. }
            | Entry::Replaced { .. }
            | Entry::Source { .. }
            | Entry::Listed { .. }
            | Entry::Way { .. }
            | Entry::Masked { .. }
            | Entry::Folders(_) => {}
            Entry::WrittenSince(_) | Entry::BackedUp(_) | Entry::Missed(_) | Entry::Added(_) | Entry::Snapshot(_) => {}
            Entry::Glob(_) | Entry::GlobBase { .. } | Entry::Uploaded(_) | Entry::Relinked { .. } => {}
            Entry::Area(_) | Entry::Read(_) | Entry::Written(_) | Entry::Remote(_) | Entry::Placed { .. } => {}
        }
    }

    /// Most sinks have one state for both.
    fn shared(&self, state: &SinkState) -> Arc<SinkState> {
        let known = self.sinks.get(&state.id).map(|sink| &sink.acknowledged).filter(|known| ***known == *state);
        known.cloned().unwrap_or_else(|| state.clone().into())
    }

    fn sink(&mut self, state: &SinkState) -> &mut OpenSink {
        let empty = || OpenSink::new(Vec::new(), state.first());
        self.sinks.entry(state.id).or_insert_with(empty)
    }

    /// Entries that add up to the same.
    pub fn into_entries(self) -> impl Iterator<Item = Entry<'static>> {
        let sinks = self.sinks.into_values().flat_map(|OpenSink { staging, acknowledged, published, is_abandoned }| {
            let abandoned = is_abandoned.then_some(Entry::Abandoned { sink: acknowledged.id, is_abandoned });
            let opened = Entry::Opened { state: acknowledged.first(), staging };
            let [acknowledged, published] = [acknowledged, published].map(Arc::unwrap_or_clone);
            [opened, Entry::Acknowledged(acknowledged), Entry::Published(published)].into_iter().chain(abandoned)
        });
        let totals = [Entry::Incarnation(self.incarnation), Entry::Printed(self.printed)];
        self.header
            .map(Entry::Begin)
            .into_iter()
            .chain(totals)
            .chain(self.printed_file.map(Entry::PrintingTo))
            .chain(self.piping.map(|piping| Entry::Piped(0, piping)))
            .chain(self.seal.map(Entry::Sealed))
            .chain(self.secrets.map(Entry::Secrets))
            .chain(self.ending.map(Some).map(Entry::Ending))
            .chain(sinks)
            .chain(self.has_succeeded.then_some(Entry::Succeeded))
    }
}
