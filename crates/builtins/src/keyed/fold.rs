//! `fold_by`. Most streams have few keys, or a few frequent ones, so it folds the first in a table and sorts the rest.

use super::by_key::{Consumer, Partial};
use offshoot_graph::{Arena, Lambda, Value, View, item};
use offshoot_treatment::Fault;
use smallvec::SmallVec;
use std::collections::HashMap;

/// What a key costs in the table besides its data, with the table's spare places.
const ENTRY_BYTES: usize = 256;

pub struct Fold {
    f: Lambda,
    first: Value,
    /// The current key, encoded as an item.
    key: Vec<u8>,
    so_far: Value,
    /// Each key and its value so far, by the key's encoding. A short one lies in the table, which saves a cache miss.
    table: HashMap<SmallVec<[u8; 24]>, [Value; 2]>,
    table_bytes: usize,
    table_bytes_max: usize,
    takes_new_keys: bool,
}

impl Fold {
    pub fn new(f: Lambda, first: Value, memory_bytes_max: usize) -> Self {
        let table_bytes_max = memory_bytes_max / 2;
        let (key, so_far, table) = (Vec::new(), first.clone(), HashMap::new());
        Self { f, first, key, so_far, table, table_bytes: 0, table_bytes_max, takes_new_keys: true }
    }
}

impl Consumer for Fold {
    const GIVES_KEYS: bool = true;

    fn absorb(&mut self, encoded_key: &[u8], key: View<'_>, item: View<'_>, arena: &Arena) -> Result<bool, Fault> {
        let bytes = |value: &Value| View::from(value).footprint();
        let [_, so_far] = match self.table.get_mut(encoded_key) {
            Some(entry) => entry,
            None if !self.takes_new_keys => return Ok(false),
            None => {
                self.table_bytes += ENTRY_BYTES + encoded_key.len() + key.footprint() + bytes(&self.first);
                self.table.entry(encoded_key.into()).or_insert([key.to_value(), self.first.clone()])
            }
        };
        let next = self.f.call(&[(&*so_far).into(), item], arena)?.to_value();
        self.table_bytes = self.table_bytes + bytes(&next) - bytes(so_far);
        *so_far = next;
        // The last quarter is for values to grow into.
        self.takes_new_keys &= self.table_bytes <= self.table_bytes_max / 4 * 3;
        Ok(true)
    }

    fn is_overfull(&self) -> bool {
        self.table_bytes > self.table_bytes_max
    }

    fn take_absorbed(&mut self) -> impl Iterator<Item = Partial> {
        std::mem::take(&mut self.table).into_iter().map(|(encoded_key, [key, value])| Partial {
            encoded_key: encoded_key.into_vec(),
            key,
            value,
        })
    }

    fn resume(&mut self, value: View<'_>) {
        self.so_far = value.to_value();
    }

    fn start_key(&mut self, key: View<'_>) {
        item::put_view(key, &mut self.key);
    }

    fn item(&mut self, _: usize, mut item: &[u8], arena: &Arena, _: &mut Vec<u8>) -> Result<bool, Fault> {
        let item = item::take_view(&mut item, arena);
        self.so_far = self.f.call(&[(&self.so_far).into(), item], arena)?.to_value();
        Ok(true)
    }

    fn end_key(&mut self, out: &mut Vec<u8>) {
        item::put_record_prefix(2, out);
        out.append(&mut self.key);
        item::put(&self.so_far, out);
        self.so_far = self.first.clone();
    }
}
