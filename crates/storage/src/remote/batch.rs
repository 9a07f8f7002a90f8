//! The uploads that a sink has staged. Its state holds the newest few, and the rest are in a chain of hidden objects.
//!
//! If the keys can't write those or read them back, the root keeps them in the state folder under the same names.

use super::leftovers::hidden_name;
use super::registrar::{Question, ask};
use crate::encoding::{decode, encode, key_of};
use crate::error::{Context, Result, found};
use crate::folder::DATA;
use crate::prefix::Prefix;
use crate::root::Root;
use crate::store::Store;
use crate::syncs::folder_of;
use bytes::Bytes;
use offshoot_os::{create_private_dir, replace_private_file, sync_dir};
use offshoot_s3::{ErrorKind, Metadata, Object, wait};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::sync::Arc;

/// A batch that is larger than this moves out of the state.
const STATE_BYTES_MAX: usize = 2048;

/// A multipart upload that has all its parts and is not completed, so that nobody can see it. Or an empty folder, for
/// which nothing needs staging.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    /// Its place in the stream of files.
    pub index: u64,
    pub key: String,
    /// Empty for a folder.
    pub id: String,
    /// What its metadata holds, by which the object can be told from any other.
    pub stamp: String,
    /// The ETags of an upload's parts, or a folder's metadata as `NAME=VALUE`.
    pub parts: Vec<String>,
    pub content: Prefix,
}

impl Staged {
    /// `None` for a folder.
    pub fn upload(&self, bucket: &Object) -> Result<Option<offshoot_s3::Upload>> {
        let object = bucket.with_key(&self.key)?;
        Ok((!self.id.is_empty()).then(|| offshoot_s3::Upload { object, id: self.id.clone() }))
    }

    pub fn set_folder_metadata(&mut self, metadata: &Metadata) {
        self.parts = metadata.iter().map(|(name, value)| format!("{name}={value}")).collect();
    }

    pub fn folder_metadata(&self) -> Metadata {
        let pairs = self.parts.iter().filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.into(), value.into())).collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub staged: Vec<Staged>,
    /// The key of the batch before, and the index of its last upload.
    pub earlier: Option<(String, u64)>,
}

impl Batch {
    /// Keeps the state small, by moving the batch to a new object in `folder` if need be.
    pub(super) fn shrink(&mut self, store: &Arc<Store>, folder: &Object, run_id: u64) -> Result<()> {
        let encoded = encode(self);
        if let Some(last) = self.staged.last().filter(|_| encoded.len() > STATE_BYTES_MAX) {
            let place = folder.below(&hidden_name(run_id, fastrand::u64(..)))?;
            let offer = |is_refused| {
                let question = Question::Batch { place: place.to_string(), content: encoded.clone(), is_refused };
                wait(ask(store.clone(), question)).map(|is_kept| is_kept == 1)
            };
            if !offer(false)? {
                match wait(place.write([encoded.clone().into()])) {
                    Err(error) if error.kind == ErrorKind::Denied => offer(true).map(drop)?,
                    written => written?,
                }
            }
            *self = Self { earlier: Some((place.key().into(), last.index)), staged: Vec::new() };
        }
        Ok(())
    }

    /// Gives `visit` the uploads from index `first` on, a batch at a time, newest first, with where the batch is kept.
    /// The state is stale if a batch has been removed. Without a `root`, a batch that isn't at hand is left to that.
    pub(super) fn visit(
        &self,
        root: Option<&Root>,
        bucket: &Object,
        first: u64,
        mut visit: impl FnMut(&[Staged], Option<&Object>) -> Result<()>,
    ) -> Result<()> {
        let (mut batch, mut place) = (self.clone(), None);
        loop {
            batch.staged.retain(|staged| staged.index >= first);
            visit(&batch.staged, place.as_ref())?;
            let Some((key, _)) = batch.earlier.filter(|(_, last)| *last >= first) else { return Ok(()) };
            let earlier = place.insert(bucket.with_key(&key)?);
            batch = decode(&read(root, earlier)?)?;
        }
    }
}

/// Keeps a batch if the store has refused it, or won't give it back. Says whether it does.
pub(super) fn keep_if_need_be(root: &Root, place: &Object, content: &[u8], is_refused: bool) -> Result<bool> {
    if !is_refused && !wait(place.head()).is_err_and(|error| error.kind == ErrorKind::Denied) {
        return Ok(false);
    }
    // A question may be asked twice.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_turn, path, folder) = (ONE_AT_A_TIME.lock(), kept_at(root, place), &root.folder);
    let save = || {
        create_private_dir(folder_of(&path))?;
        replace_private_file(&path, content).and_then(|()| sync_dir(&folder.path))
    };
    save().cant("write", &path)?;
    folder.mirror(&path, 0..content.len() as u64).map(|()| true)
}

fn kept_at(root: &Root, place: &Object) -> PathBuf {
    root.folder.path.join(DATA).join(format!("uploads-{:016x}", key_of(&place.to_string())))
}

fn read(root: Option<&Root>, place: &Object) -> Result<Bytes> {
    let Some(root) = root else { return wait(place.read()).ok().flatten().ok_or(Fault::OnlyOnRoot) };
    let path = kept_at(root, place);
    match found(std::fs::read(&path)).cant("read", &path)? {
        Some(content) => Ok(content.into()),
        None => wait(place.read())?.ok_or(Fault::StaleState),
    }
}
