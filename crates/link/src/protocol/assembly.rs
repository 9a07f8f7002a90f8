//! Joins a message's fragments, over however many connections they come.

use bytes::Bytes;

use super::frame::{Portion, Violation};
use crate::MESSAGE_BYTES_MAX;

#[derive(Default)]
pub struct Assembly {
    /// Empty unless it has every fragment so far, from the first.
    fragments: Vec<Bytes>,
    bytes: usize,
}

impl Assembly {
    /// Gives the message that this completes. The rest of one whose start was dropped is dropped too.
    pub fn add(&mut self, portion: Portion, bytes: Bytes) -> Result<Option<Bytes>, Violation> {
        match portion {
            Portion::Whole | Portion::First => *self = Self::default(),
            Portion::Middle | Portion::Last if self.fragments.is_empty() => return Ok(None),
            Portion::Middle | Portion::Last => {}
        }
        if portion == Portion::Whole {
            return Ok(Some(bytes));
        }
        self.bytes += bytes.len();
        if bytes.is_empty() || self.bytes > MESSAGE_BYTES_MAX {
            return Err(Violation);
        }
        self.fragments.push(bytes);
        Ok((portion == Portion::Last).then(|| std::mem::take(self).fragments.concat().into()))
    }
}
