//! The uploads that a sink has staged. Its state holds the newest few, and the rest are in a chain of files in the state
//! folder.

use super::questions::{Question, ask};
use crate::access::Access;
use crate::encoding::{decode, encode, key_of};
use crate::error::{Context, Result, found};
use crate::folder::DATA;
use crate::prefix::Prefix;
use crate::root::Root;
use crate::sink_state::SinkState;
use crate::syncs::folder_of;
use offshoot_os::{create_private_dir, replace_private_file, sync_dir};
use offshoot_s3::{Metadata, Object, wait};
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::sync::Arc;

/// A batch that is larger than this moves out of the state.
const STATE_BYTES_MAX: usize = 2048;
/// How the name of a batch starts. Up to 0.2.0 it was the key of an object, which may be in the bucket.
const KEPT_BY_ROOT: &str = ".offshoot-batch-";
/// For an empty file, on a store that refuses an empty part. Its upload only stands for the right to put it.
pub const NO_PARTS: &str = "no parts";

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
    /// The ETags of an upload's parts, or a folder's metadata as `NAME=VALUE`. Or [`NO_PARTS`], and such metadata.
    pub parts: Vec<String>,
    pub content: Prefix,
}

impl Staged {
    /// `None` for a folder.
    pub fn upload(&self, bucket: &Object) -> Result<Option<offshoot_s3::Upload>> {
        let object = bucket.with_key(&self.key)?;
        Ok((!self.id.is_empty()).then(|| offshoot_s3::Upload { object, id: self.id.clone() }))
    }

    pub fn etags(&self) -> &[String] {
        if self.parts.first().is_some_and(|first| first == NO_PARTS) { &[] } else { &self.parts }
    }

    pub fn set_metadata(&mut self, metadata: &Metadata) {
        self.parts = metadata.iter().map(|(name, value)| format!("{name}={value}")).collect();
    }

    pub fn metadata(&self) -> Metadata {
        let pairs = self.parts.iter().filter_map(|pair| pair.split_once('='));
        pairs.map(|(name, value)| (name.into(), value.into())).collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub staged: Vec<Staged>,
    /// The name of the batch before, and the index of its last upload.
    pub earlier: Option<(String, u64)>,
}

impl Batch {
    /// Keeps the state small. It drops what `sink` has published, and if need be hands the rest to the root.
    pub fn shrink(&mut self, store: &Arc<dyn Access>, bucket: &Object, sink: SinkState) -> Result<()> {
        if encode(self).len() <= STATE_BYTES_MAX {
            return Ok(());
        }
        let published = wait(ask(store.clone(), Question::Published(sink.into())))?;
        self.staged.retain(|staged| staged.index >= published);
        let content = encode(self);
        if let Some(last) = self.staged.last().filter(|_| content.len() > STATE_BYTES_MAX) {
            let name = format!("{KEPT_BY_ROOT}{:016x}", offshoot_os::random_id());
            wait(ask(store.clone(), Question::Batch { place: bucket.with_key(&name)?.to_string(), content }))?;
            *self = Self { earlier: Some((name, last.index)), staged: Vec::new() };
        }
        Ok(())
    }

    /// Gives `visit` the uploads from index `first` on, a batch at a time, newest first. The state is stale if a batch
    /// has been removed.
    pub fn visit(
        &self,
        read: impl Fn(Object) -> Result<Option<Self>>,
        bucket: &Object,
        first: u64,
        mut visit: impl FnMut(&[Staged]) -> Result<()>,
    ) -> Result<()> {
        let mut batch = self.clone();
        loop {
            batch.staged.retain(|staged| staged.index >= first);
            visit(&batch.staged)?;
            let Some((name, _)) = batch.earlier.filter(|(_, last)| *last >= first) else { return Ok(()) };
            batch = read(bucket.with_key(&name)?)?.ok_or(Fault::StaleState)?;
        }
    }
}

pub fn keep(root: &Root, place: &Object, content: &[u8]) -> Result<()> {
    // A question may be asked twice.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_turn, path, folder) = (ONE_AT_A_TIME.lock(), kept_at(root, place), &root.folder);
    let save = || {
        create_private_dir(folder_of(&path))?;
        replace_private_file(&path, content).and_then(|()| sync_dir(&folder.path))
    };
    save().cant("write", &path)?;
    folder.mirror(&path, 0..content.len() as u64)
}

fn kept_at(root: &Root, place: &Object) -> PathBuf {
    root.folder.path.join(DATA).join(format!("uploads-{:016x}", key_of(&place.to_string())))
}

pub fn read(root: &Root, place: &Object) -> Result<Option<Batch>> {
    let path = kept_at(root, place);
    let content = match found(std::fs::read(&path)).cant("read", &path)? {
        None if !place.key().starts_with(KEPT_BY_ROOT) => wait(place.read())?.map(Vec::from),
        content => content,
    };
    content.map(|content| decode(&content)).transpose()
}
