//! The uploads that a sink has staged. Its state holds the newest few, and the rest are in a chain of hidden objects.

use super::bucket::Location;
use super::wait;
use crate::encoding::{decode, encode};
use crate::error::{Result, fail};
use crate::prefix::Prefix;
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

/// A batch that is larger than this moves out of the state.
const STATE_BYTES_MAX: usize = 2048;
/// The metadata of an object that holds its upload's `stamp`.
pub const STAMP: &str = "offshoot-upload";

/// A multipart upload that has all its parts and is not completed, so that nobody can see it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Its place in the stream of files.
    pub index: u64,
    pub key: String,
    pub id: String,
    /// When it began, in nanoseconds since 1970, then `-` and a random number.
    pub stamp: String,
    pub etags: Vec<String>,
    pub content: Prefix,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub uploads: Vec<Upload>,
    /// The key of the batch before, and the index of its last upload.
    pub earlier: Option<(String, u64)>,
}

impl Batch {
    /// Keeps the state small, by moving the batch to a new object in `folder` if need be.
    pub(super) fn shrink(&mut self, folder: &Location) -> Result<()> {
        let encoded = encode(self);
        if let Some(last) = self.uploads.last().filter(|_| encoded.len() > STATE_BYTES_MAX) {
            let place = folder.below(&format!(".offshoot-{:016x}-{:016x}", fastrand::u64(..), last.index))?;
            wait(async {
                place.client().put(&place.key, encoded.into()).await.map_err(|error| place.cant("write", &error))
            })?;
            *self = Self { earlier: Some((place.key.into(), last.index)), uploads: Vec::new() };
        }
        Ok(())
    }

    /// Gives `visit` the uploads from index `first` on, a batch at a time, newest first, with where the batch is kept.
    pub(super) fn visit(
        &self,
        bucket: &Location,
        first: u64,
        mut visit: impl FnMut(&[Upload], Option<&Location>) -> Result<()>,
    ) -> Result<()> {
        let (mut batch, mut place) = (self.clone(), None);
        loop {
            batch.uploads.retain(|upload| upload.index >= first);
            visit(&batch.uploads, place.as_ref())?;
            let Some((key, _)) = batch.earlier.filter(|(_, last)| *last >= first) else { return Ok(()) };
            let earlier = place.insert(bucket.with_key(&key)?);
            let Some(encoded) = wait(earlier.content(Default::default()))? else {
                return fail(format!("`{earlier}`, which lists staged uploads, has been removed"));
            };
            batch = decode(&encoded)?;
        }
    }
}
