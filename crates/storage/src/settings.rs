//! What the engine tells the store about a run and its machine.

use crate::store::Store;
use bytes::Bytes;
use offshoot_state::enclosure::{Enclosure, Remark};
use offshoot_state::error::Result;
use offshoot_state::journal::Entry;
use offshoot_state::misses::Dependence;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

impl Store {
    /// Says how the path of each of the program's sources starts. Without this, they may name any object.
    pub fn set_source_starts(&self, starts: Vec<Vec<u8>>) {
        _ = self.root().map(|root| root.source_starts.set(starts));
    }

    /// Gives the root its secrets, by their places.
    pub fn set_secrets(&self, secrets: BTreeMap<Bytes, Bytes>) {
        _ = self.root().map(|root| root.secrets.set(secrets));
    }

    /// The last that an earlier root has given to [`Self::note_secrets`].
    pub fn secrets_note(&self) -> Option<&[u8]> {
        self.root().ok()?.confidential.secrets_note()
    }

    /// Call it before any step starts. It is then durable before anything that could hold those secrets.
    pub fn note_secrets(&self, encrypted: Vec<u8>) -> Result<()> {
        let root = self.root()?;
        if root.keeps_records { root.journal.append(&Entry::Secrets(encrypted)) } else { Ok(()) }
    }

    /// Whether any root of the run has read a URL with a login or a query.
    pub fn has_read_login(&self) -> bool {
        self.root().is_ok_and(|root| root.confidential.has_read_login())
    }

    /// Call it before any step starts.
    pub fn set_dependence(&self, dependence: Dependence) {
        _ = self.root().map(|root| root.misses.set_dependence(dependence));
    }

    /// Call it before `finally` starts.
    pub fn begin_clean_up(&self) {
        self.root().iter().for_each(|root| root.identities.lock().begin_clean_up(&root.folder.path));
    }

    /// Gives the place of a sink of the next commit. Any other is taken to depend on nothing.
    pub fn note_sink(&self, place: &[u64]) {
        self.root().iter().for_each(|root| root.misses.note_sink(place));
    }

    /// From now on, a copy of the state that is older than a shown output can't pass for the state itself.
    pub fn outdate_copies_with_each_output(&self) {
        _ = self.root().map(|root| root.seals_outputs.set(()));
    }

    /// For the names of outputs, as `status` shows them.
    pub fn set_mask(&self, mask: fn(String) -> String) {
        _ = self.root().map(|root| root.confidential.mask.set(mask));
    }

    /// `folder` is to hold an upload.
    pub fn note_remarks(folder: &Path, remarks: &[(Remark, PathBuf)]) -> std::io::Result<()> {
        Enclosure::note_remarks(folder, remarks)
    }

    /// Without this, each scan reads every file.
    pub fn keep_indexes_in(&self, store: offshoot_blobs::Store) {
        self.snapshots.keep_indexes_in(store);
    }

    pub fn check_commits_out_in(&self, scratch: PathBuf) {
        self.snapshots.check_commits_out_in(scratch);
    }
}
