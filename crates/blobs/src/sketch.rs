//! A small sample of a tree, by which it is compared with others.

use crate::entry::Entry;
use crate::{short_hash, shortened};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const SAMPLES: usize = 128;

/// The smallest hashes of its chunks and of its folders' paths.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sketch(BTreeSet<u64>);

impl Sketch {
    pub fn add(&mut self, entry: &Entry) {
        let hash = entry.chunk().map_or_else(|| short_hash(&entry.path), |chunk| shortened(&chunk.hash));
        if (self.0.len() < SAMPLES || self.0.last() > Some(&hash)) && self.0.insert(hash) && self.0.len() > SAMPLES {
            self.0.pop_last();
        }
    }

    /// About what percentage of all that either has is in both.
    pub fn likeness(&self, other: &Self) -> usize {
        let sample = Vec::from_iter(self.0.union(&other.0).take(SAMPLES));
        let common = sample.iter().filter(|hash| self.0.contains(hash) && other.0.contains(hash)).count();
        (100 * common).div_ceil(sample.len().max(1))
    }
}
