//! The uploads that a sink has staged. Its state holds the newest few, and the rest are in a chain of hidden objects.

use super::leftovers::hidden_name;
use crate::encoding::{decode, encode};
use crate::error::Result;
use crate::prefix::Prefix;
use offshoot_s3::{Metadata, Object, wait};
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};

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
    pub(super) fn shrink(&mut self, folder: &Object, run_id: u64) -> Result<()> {
        let encoded = encode(self);
        if let Some(last) = self.staged.last().filter(|_| encoded.len() > STATE_BYTES_MAX) {
            let place = folder.below(&hidden_name(run_id, fastrand::u64(..)))?;
            wait(place.write([encoded.into()]))?;
            *self = Self { earlier: Some((place.key().into(), last.index)), staged: Vec::new() };
        }
        Ok(())
    }

    /// Gives `visit` the uploads from index `first` on, a batch at a time, newest first, with where the batch is kept.
    /// The state is stale if a batch has been removed.
    pub(super) fn visit(
        &self,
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
            batch = decode(&wait(earlier.read())?.ok_or(Fault::StaleState)?)?;
        }
    }
}
