//! BLAKE3, with a state that can be saved at any byte.
//!
//! The library's hasher can't be saved, so this keeps the tree itself and has the library hash whole subtrees. The root
//! is hashed differently from other nodes, so nothing that might turn out to be the root is hashed until more arrives.

use super::sha256::emit_digest;
use crate::Entry;
use crate::support::{Stage, drive};
use blake3::hazmat::{ChainingValue, HasherExt, Mode, max_subtree_len, merge_subtrees_non_root, merge_subtrees_root};
use blake3::{CHUNK_LEN, Hasher};
use bytes::Bytes;
use offshoot_treatment::{Cost, Fails, Fault, Output, Reads, Start, Takes};
use serde::{Deserialize, Serialize};

pub const BLAKE3: Entry = Entry {
    signature: "blake3(data: Stream<Byte>) -> Block<String>",
    doc: "The BLAKE3 digest, in hex.",
    cost: Cost::Heavy,
    fails: Fails::Never,
    takes: Takes::Declared,
    reads: Reads::All,
    start: |start| drive(start, Blake3::default()),
};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Blake3 {
    /// The subtrees that cover the first `hashed` bytes, left to right.
    subtrees: Vec<ChainingValue>,
    hashed: u64,
    /// What follows them: one chunk at most.
    tail: Vec<u8>,
}

impl Blake3 {
    fn push_subtree(&mut self, data: &[u8]) {
        while self.subtrees.len() > self.hashed.count_ones() as usize {
            self.merge_last_two();
        }
        self.subtrees.push(Hasher::new().set_input_offset(self.hashed).update(data).finalize_non_root());
        self.hashed += data.len() as u64;
    }

    fn merge_last_two(&mut self) {
        if let [.., left, right] = &mut self.subtrees[..] {
            *left = merge_subtrees_non_root(left, right, Mode::Hash);
            self.subtrees.pop();
        }
    }

    fn push_tail(&mut self) {
        let tail = std::mem::take(&mut self.tail);
        if !tail.is_empty() {
            self.push_subtree(&tail);
        }
    }
}

impl Stage for Blake3 {
    type State = Self;

    fn feed(&mut self, data: &mut Bytes, _: &mut Output) -> Result<(), Fault> {
        let mut rest = &std::mem::take(data)[..];
        if !self.tail.is_empty() {
            let filler;
            (filler, rest) = rest.split_at(rest.len().min(CHUNK_LEN - self.tail.len()));
            self.tail.extend_from_slice(filler);
            if !rest.is_empty() {
                self.push_tail();
            }
        }
        while rest.len() > CHUNK_LEN {
            // The first subtree has no limit from its place, but must leave something after it.
            let length_max = max_subtree_len(self.hashed).unwrap_or(rest.len() as u64 - 1).min(rest.len() as u64);
            let subtree;
            (subtree, rest) = rest.split_at(1 << length_max.ilog2());
            self.push_subtree(subtree);
        }
        self.tail.extend_from_slice(rest);
        Ok(())
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        let digest = if self.hashed == 0 {
            blake3::hash(&self.tail)
        } else {
            self.push_tail();
            while self.subtrees.len() > 2 {
                self.merge_last_two();
            }
            merge_subtrees_root(&self.subtrees[0], &self.subtrees[1], Mode::Hash)
        };
        emit_digest(digest.into(), out);
        Ok(())
    }

    fn save(&self) -> Option<Self> {
        Some(self.clone())
    }

    fn restore(&mut self, saved: Self) {
        *self = saved;
    }

    /// Subtrees are merged late, so there may be more than the length calls for. The first is never the last.
    fn is_sound(&self, _: &Start<'_>) -> bool {
        let parts = self.subtrees.len() + usize::from(!self.tail.is_empty());
        let is_covered = self.subtrees.len() >= self.hashed.count_ones() as usize && parts >= 2;
        let is_whole = self.hashed.is_multiple_of(CHUNK_LEN as u64) && self.tail.len() <= CHUNK_LEN;
        is_whole && if self.hashed == 0 { self.subtrees.is_empty() } else { is_covered }
    }
}
