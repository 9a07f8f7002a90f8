//! `fold_by`. Most streams have few keys, so it folds in a table while that is small, and sorts only what comes later.

use super::driver::{Consumer, Partial};
use offshoot_graph::{Arena, Lambda, Value, View, item};
use offshoot_treatment::Fault;
use std::collections::HashMap;

/// What a key costs in the table besides its data, with the table's spare places.
const ENTRY_BYTES: usize = 256;

pub struct Fold {
    f: Lambda,
    first: Value,
    so_far: Value,
    /// Each key and its value so far, by the key's encoding.
    table: HashMap<Vec<u8>, [Value; 2]>,
    table_bytes: usize,
    table_bytes_max: usize,
}

impl Fold {
    pub fn new(f: Lambda, first: Value, memory_bytes_max: usize) -> Self {
        let table_bytes_max = memory_bytes_max / 2;
        Self { f, so_far: first.clone(), first, table: HashMap::new(), table_bytes: 0, table_bytes_max }
    }
}

impl Consumer for Fold {
    fn absorb(&mut self, encoded_key: &[u8], key: View<'_>, item: View<'_>, arena: &Arena) -> Result<bool, Fault> {
        if self.table_bytes > self.table_bytes_max {
            return Ok(false);
        }
        let bytes = |value: &Value| View::from(value).footprint();
        let [_, so_far] = match self.table.get_mut(encoded_key) {
            Some(entry) => entry,
            None => {
                self.table_bytes += ENTRY_BYTES + encoded_key.len() + key.footprint() + bytes(&self.first);
                self.table.entry(encoded_key.into()).or_insert([key.to_value(), self.first.clone()])
            }
        };
        let next = self.f.call(&[(&*so_far).into(), item], arena)?.to_value();
        self.table_bytes = self.table_bytes + bytes(&next) - bytes(so_far);
        *so_far = next;
        Ok(true)
    }

    fn take_absorbed(&mut self) -> impl Iterator<Item = Partial> {
        std::mem::take(&mut self.table).into_iter().map(|(encoded_key, [key, value])| Partial {
            encoded_key,
            key,
            value,
        })
    }

    fn resume(&mut self, value: View<'_>) {
        self.so_far = value.to_value();
    }

    fn item(&mut self, _: usize, item: View<'_>, arena: &Arena, _: &mut Vec<u8>) -> Result<bool, Fault> {
        self.so_far = self.f.call(&[(&self.so_far).into(), item], arena)?.to_value();
        Ok(true)
    }

    fn end_key(&mut self, key: View<'_>, out: &mut Vec<u8>) {
        item::put_view(View::Record(&[key, (&self.so_far).into()]), out);
        self.so_far = self.first.clone();
    }
}
