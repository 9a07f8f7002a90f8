//! Removes the pieces that a join has made readable, and was cut off before it removed. No later root needs them.

use super::leftovers::hidden_start;
use crate::root::SinkRoot;
use futures::TryStreamExt;
use offshoot_s3::{Listed, Object};
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::journal::{self, Entry};
use offshoot_state::remote::facts::Fact;
use offshoot_state::remote::wait;
use std::collections::{BTreeSet, HashSet};
use std::future::ready;
use std::path::Path;

/// Sets the facts that name pieces apart. Their names alone don't tell them from copies of replaced objects.
const PIECE: u64 = u64::from_le_bytes(*b"a piece.");

/// Call it before the upload to `key` is completed.
pub fn note_if_piece(root: &SinkRoot, key: &str) -> Result<()> {
    if key.contains(&hidden_start(root.run_id)) {
        root.identities.lock().first_seen(&root.journal, fact(key), PIECE)?;
        root.journal.sync()?;
    }
    Ok(())
}

fn fact(key: &str) -> u64 {
    key_of(&("exposed piece", key))
}

/// `may_remove` is asked only if the run has begun to join any.
pub fn remove_pieces_if(state_folder: &Path, may_remove: impl FnOnce() -> bool) -> Result<()> {
    let (mut folders, mut pieces) = (BTreeSet::new(), HashSet::new());
    let read = journal::read_if_begun(state_folder, |entry| match entry {
        Entry::Remote(Fact::Folder(folder)) => _ = folders.insert(folder.to_string()),
        Entry::Source { key, identity: PIECE } => _ = pieces.insert(*key),
        _ => {}
    })?;
    let Some((header, _)) = read.filter(|_| !pieces.is_empty() && may_remove()) else { return Ok(()) };
    wait(async {
        for folder in folders {
            let folder = Object::parse(folder)?;
            let hidden = folder.list_tree(&hidden_start(header.run_id)).map_ok(Listed::into_object);
            let left: Vec<_> = hidden.try_filter(|it| ready(pieces.contains(&fact(it.key())))).try_collect().await?;
            folder.remove_all(left).await;
        }
        Ok(())
    })
}
