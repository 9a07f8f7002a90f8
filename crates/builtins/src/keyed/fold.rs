//! `fold_by`. Most streams have few keys, or a few frequent ones, so it folds the first in a table and sorts the rest.

use super::by_key::{Consumer, Partial};
use crate::support::decoded_bytes;
use offshoot_graph::{Arena, EvalError, Folded, Folding, Value, View, item};
use offshoot_treatment::{Fault, Memory};
use smallvec::SmallVec;
use std::collections::HashMap;
use std::path::Path;

/// What a key costs in the table besides its data, with the table's spare places.
const ENTRY_BYTES: usize = 256;

pub struct Fold {
    f: Folding,
    first: Value,
    /// The current key, encoded as an item.
    key: Vec<u8>,
    so_far: Folded,
    /// Each key and its value so far, by the key's encoding. A short one lies in the table, which saves a cache miss.
    table: HashMap<SmallVec<[u8; 24]>, Tally>,
    table_bytes: usize,
    table_bytes_max: usize,
    takes_new_keys: bool,
}

struct Tally {
    key: Value,
    so_far: Folded,
    /// Whether the lambda failed. That item is sorted, and fails in its turn, so that the table's size doesn't decide when.
    failed: bool,
}

impl Fold {
    pub fn new(f: Folding, first: Value, memory_bytes_max: usize) -> Self {
        let table_bytes_max = memory_bytes_max / 2;
        let (key, so_far, table) = (Vec::new(), f.begin(first.clone()), HashMap::new());
        Self { f, first, key, so_far, table, table_bytes: 0, table_bytes_max, takes_new_keys: true }
    }
}

impl Consumer for Fold {
    const GIVES_KEYS: bool = true;

    fn absorb(&mut self, encoded_key: &[u8], key: View<'_>, item: View<'_>, arena: &Arena) -> Result<bool, Fault> {
        let tally = match self.table.get_mut(encoded_key) {
            Some(Tally { failed: true, .. }) => return Ok(false),
            Some(tally) => tally,
            None if !self.takes_new_keys => return Ok(false),
            None => {
                let tally = Tally { key: key.to_value(), so_far: self.f.begin(self.first.clone()), failed: false };
                self.table_bytes += ENTRY_BYTES + encoded_key.len() + key.footprint() + tally.so_far.footprint();
                self.table.entry(encoded_key.into()).or_insert(tally)
            }
        };
        let before = tally.so_far.footprint();
        match self.f.add(&mut tally.so_far, item, arena) {
            Err(EvalError::Failed(_)) => tally.failed = true,
            added => added?,
        }
        self.table_bytes = self.table_bytes + tally.so_far.footprint() - before;
        // The last quarter is for values to grow into.
        self.takes_new_keys &= self.table_bytes <= self.table_bytes_max / 4 * 3;
        Ok(!tally.failed)
    }

    fn is_overfull(&self) -> bool {
        self.table_bytes > self.table_bytes_max
    }

    fn take_absorbed(&mut self) -> impl Iterator<Item = Partial> {
        std::mem::take(&mut self.table).into_iter().map(|(encoded_key, Tally { key, so_far, .. })| Partial {
            encoded_key: encoded_key.into_vec(),
            key,
            value: so_far.to_value(),
        })
    }

    fn resume(&mut self, value: View<'_>) {
        self.so_far = self.f.begin(value.to_value());
    }

    fn start_key(&mut self, key: View<'_>) {
        item::put_view(key, &mut self.key);
    }

    fn item(&mut self, _: usize, mut item: &[u8], arena: &Arena, _: &mut Vec<u8>) -> Result<bool, Fault> {
        let item = item::take_view(&mut item, arena);
        self.f.add(&mut self.so_far, item, arena)?;
        Ok(true)
    }

    fn end_key(&mut self, out: &mut Vec<u8>) -> Result<bool, Fault> {
        item::put_record_prefix(2, out);
        out.append(&mut self.key);
        item::put(&self.so_far.to_value(), out);
        self.so_far = self.f.begin(self.first.clone());
        Ok(true)
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let room = if self.takes_new_keys { self.table_bytes_max.saturating_sub(self.table_bytes) } else { 0 };
        let (held, working) = (self.so_far.footprint(), room.min(2 * decoded_bytes(input_bytes)));
        Memory { held, sheddable: if self.table.is_empty() { 0 } else { self.table_bytes }, growth: 0, working }
    }

    fn shed(&mut self, _: &Path) -> Result<(), Fault> {
        self.takes_new_keys = false;
        Ok(())
    }
}
