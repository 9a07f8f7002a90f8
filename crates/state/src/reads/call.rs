//! A call of a source that has given a snapshot, as the journal has it.

use crate::encoding::key_of;
use offshoot_graph::Value;
use serde::{Deserialize, Serialize};

/// The order of its fields is part of the journal's format.
#[derive(Clone, Serialize, Deserialize)]
pub struct SnapshotCall {
    pub args: Vec<Value>,
    pub value_bytes_max: usize,
    pub is_of_commit: bool,
}

impl SnapshotCall {
    pub fn id(&self) -> u64 {
        key_of(&self.args)
    }
}
