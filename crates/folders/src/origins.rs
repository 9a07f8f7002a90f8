//! Which caches a machine has copies of, and where those are, so that it can look for a `cache drop` while it is idle.

use offshoot_blobs::{Drops, Store};
use std::collections::BTreeMap;

/// Comes before a copy is made. `origin` says where the cache is, in words that only the cache reads.
pub fn note_origin(store: &Store, drops: Drops, origin: &[u8]) {
    if !origin.is_empty() && store.note_origin(drops.cache, origin) {
        let marks = oldest_marks(store);
        store.forget_origins(|cache| !marks.contains_key(&cache));
    }
}

/// For each such cache, the mark of its oldest copy and its origin.
pub fn origins_of_copies(store: &Store) -> Vec<(Drops, Vec<u8>)> {
    oldest_marks(store).into_values().filter_map(|drops| Some((drops, store.origin(drops.cache)?))).collect()
}

fn oldest_marks(store: &Store) -> BTreeMap<u64, Drops> {
    let mut marks = store.marks();
    marks.extend(crate::slot::marked_slots(store, &[]).filter_map(|(_, drops)| drops));
    marks.sort_by_key(|drops| std::cmp::Reverse(drops.number));
    marks.into_iter().map(|drops| (drops.cache, drops)).collect()
}
