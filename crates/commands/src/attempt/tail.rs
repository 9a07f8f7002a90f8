//! The end of a `stdout` that isn't logged. If the command fails, its readers drop what they got, and this may be the
//! only word of why.

use crate::mask::{SecretForms, masked};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;

/// Every running command may hold this much.
const BYTES_MAX: usize = 16 << 10;

#[derive(Default)]
pub struct Tail {
    bytes: VecDeque<u8>,
    is_cut: bool,
}

impl Tail {
    pub fn add(&mut self, data: &[u8]) {
        let excess = (self.bytes.len() + data.len()).saturating_sub(BYTES_MAX);
        self.is_cut |= excess > 0;
        self.bytes.drain(..excess.min(self.bytes.len()));
        self.bytes.extend(&data[data.len().saturating_sub(BYTES_MAX)..]);
    }

    /// Empty if it isn't text.
    pub fn into_log(self, secrets: &Arc<SecretForms>) -> Bytes {
        let mut text = Bytes::from(Vec::from(self.bytes));
        if self.is_cut {
            // A part of a line may be a part of a secret, which wouldn't be recognised.
            _ = text.split_to(text.iter().position(|&byte| byte == b'\n').map_or(text.len(), |end| end + 1));
        }
        if text.is_empty() || text.contains(&0) {
            return Bytes::new();
        }
        let heading = if self.is_cut { "The end of its stdout:\n" } else { "Its stdout:\n" };
        [heading.as_bytes(), &masked(text, secrets)].concat().into()
    }
}
