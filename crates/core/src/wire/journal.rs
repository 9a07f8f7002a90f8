//! The core's records in the run's journal. A record is a run of postcard [`Entry`]s. Replayed in order they give the
//! root's store of checkpoints. The order of fields and variants is the stored format.

use crate::checkpoints::{Path, Seam, Token, Update};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    /// A digest of the shape of the plans, which paths refer to.
    Layout(u64),
    Update(Update),
    /// A `once` command was about to start.
    Claim(Path),
    /// The name of a claimed command, for advice, until its outputs are stored.
    Unfinished(Path, Option<String>),
    /// How long the commands of other engines may outlive the root, if there may be any.
    Orphans(Option<crate::Time>),
    /// An image's name in the program, and the same with its digest.
    Image {
        name: String,
        pinned: String,
    },
    /// An attempt may be thawed, until this is spent.
    Token(Token),
    Spent(crate::TokenId),
    /// The run goes on for this [request](crate::Settings::request). What failed before it is tried again.
    Request(Option<u64>),
    /// As that incarnation saw it, only these roots could have commands at work. It says nothing after another has begun.
    Suspects {
        incarnation: u32,
        roots: Vec<offshoot_fleet::RootName>,
    },
    /// That incarnation had outwaited all earlier ones, and [kept to the pulses](crate::Succession::machine) of this machine.
    Machine {
        incarnation: u32,
        machine: u64,
    },
    Seams(Vec<Seam>),
    /// That root's own commands may outlive its fence by this long, unless an `Orphans(None)` follows.
    OwnCommands {
        root: crate::EngineId,
        lease: crate::Time,
    },
    /// The command of that claim never started.
    Unclaim(Path),
}

/// Whether the record of a commit lets a `once` or `live` command start.
pub fn is_claim(record: &[u8]) -> bool {
    matches!(decode(record).next(), Some(Ok(Entry::Claim(_))))
}

/// Whether the record of a commit spends the tokens of dormant attempts.
pub fn is_spending(record: &[u8]) -> bool {
    matches!(decode(record).next(), Some(Ok(Entry::Spent(_))))
}

/// Whether a record only says how long the run's engines may outlive its root, and so covers no work.
pub fn is_lease(record: &[u8]) -> bool {
    !record.is_empty()
        && decode(record).all(|entry| {
            matches!(
                entry,
                Ok(Entry::Orphans(_) | Entry::OwnCommands { .. } | Entry::Suspects { .. } | Entry::Machine { .. })
            )
        })
}

/// What must stay of a record if the run goes back to before it. `None` if it can't, since a claimed command may have run.
pub fn without_progress(record: &[u8]) -> Option<Vec<u8>> {
    let mut kept = Vec::new();
    for entry in decode(record) {
        match entry.ok()? {
            Entry::Claim(_) | Entry::Unclaim(_) | Entry::Unfinished(..) => return None,
            Entry::Layout(_)
            | Entry::Update(_)
            | Entry::Token(_)
            | Entry::Seams(_)
            | Entry::Suspects { .. }
            | Entry::Machine { .. } => {}
            lasting @ (Entry::Orphans(_)
            | Entry::OwnCommands { .. }
            | Entry::Image { .. }
            | Entry::Spent(_)
            | Entry::Request(_)) => kept.push(lasting),
        }
    }
    Some(encode(kept))
}

pub(crate) fn encode(entries: impl IntoIterator<Item = Entry>) -> Vec<u8> {
    let add = |record, entry| postcard::to_extend(&entry, record).expect("an entry always encodes");
    entries.into_iter().fold(Vec::new(), add)
}

pub(crate) fn decode(mut record: &[u8]) -> impl Iterator<Item = Result<Entry, postcard::Error>> {
    std::iter::from_fn(move || {
        let bytes = Some(std::mem::take(&mut record)).filter(|bytes| !bytes.is_empty())?;
        Some(postcard::take_from_bytes(bytes).map(|(entry, rest)| {
            record = rest;
            entry
        }))
    })
}
