//! The checkpoints of an order. An `each` may have very many, so they stay encoded, and are decoded one at a time.

use crate::checkpoints::Update;
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedUpdates(Bytes);

impl From<Vec<u8>> for PackedUpdates {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into_boxed_slice().into())
    }
}

impl PackedUpdates {
    pub fn add(bytes: &mut Vec<u8>, update: &Update) {
        *bytes = postcard::to_extend(update, std::mem::take(bytes)).expect("an update always encodes");
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }
}

/// It stops before one that is malformed, which leaves bytes over.
impl Iterator for PackedUpdates {
    type Item = Update;

    fn next(&mut self) -> Option<Update> {
        let (update, rest) = super::shallow::take(&self.0).ok()?;
        self.0.advance(self.0.len() - rest.len());
        Some(update)
    }
}
