//! The checkpoints of an order. An `each` may have very many, so they stay encoded, and are decoded one at a time.

use crate::checkpoints::Update;
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedUpdates(Bytes);

impl PackedUpdates {
    /// Of the updates that `give` passes to its argument.
    pub fn pack(give: impl FnOnce(&mut dyn FnMut(Update))) -> Self {
        let mut bytes = Vec::new();
        give(&mut |update| {
            bytes = postcard::to_extend(&update, std::mem::take(&mut bytes)).expect("an update always encodes");
        });
        Self(bytes.into_boxed_slice().into())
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
