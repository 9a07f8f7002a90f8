//! Notes which secrets the run's saved data holds. A later root may be given other values, and must still hide these.

use crate::error::{Result, fail};
use crate::journal::Entry;
use crate::root::Root;
use crate::store::Store;
use aho_corasick::AhoCorasick;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

#[derive(Default)]
pub struct Sightings {
    /// With the text that each pattern gives away.
    search: OnceLock<(AhoCorasick, Vec<Vec<u8>>)>,
    /// What the journal has.
    pub noted: Mutex<BTreeSet<Vec<u8>>>,
}

impl Store {
    /// Takes what to look for, each with the secret text that it gives away, and gives the texts that earlier roots
    /// have found. Call it before any step starts.
    pub fn look_for_secrets(&self, signs: BTreeMap<Vec<u8>, Vec<u8>>) -> Result<BTreeSet<Vec<u8>>> {
        let sightings = &self.root()?.sightings;
        if !signs.is_empty() {
            let search =
                AhoCorasick::new(signs.keys()).or_else(|why| fail(format!("can't look for secrets: {why}")))?;
            _ = sightings.search.set((search, signs.into_values().collect()));
        }
        Ok(sightings.noted.lock().clone())
    }
}

/// Call it before the data is saved, so that the note is durable first.
pub fn look_at(root: &Root, data: &[u8]) -> Result<()> {
    let Some((search, texts)) = root.sightings.search.get() else { return Ok(()) };
    for text in search.find_overlapping_iter(data).map(|found| &texts[found.pattern()]) {
        let mut noted = root.sightings.noted.lock();
        if !noted.contains(text) {
            root.journal.append(&Entry::Sighted(text.clone()))?;
            noted.insert(text.clone());
        }
    }
    Ok(())
}

/// The end of a stream so far, in which a secret may have begun.
#[derive(Default)]
pub struct Tail(Vec<u8>);

impl Tail {
    /// As [`look_at`], for the stream's next bytes.
    pub fn look_at(&mut self, root: &Root, data: &[u8]) -> Result<()> {
        let Some(longest) = root.sightings.search.get().map(|(search, _)| search.max_pattern_len()) else {
            return Ok(());
        };
        let (start, rest) = data.split_at(data.len().min(longest));
        self.0.extend(start);
        look_at(root, &self.0)?;
        self.0.extend(&rest[rest.len().saturating_sub(longest)..]);
        self.0.drain(..self.0.len().saturating_sub(longest));
        if rest.is_empty() { Ok(()) } else { look_at(root, data) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;

    #[test]
    fn a_note_is_made_however_the_data_is_cut_and_lasts_until_the_run_is_concluded() {
        for length in [1, 5, 13, 14, 100] {
            let state = tempfile::tempdir().unwrap();
            let reopen = |store: Arc<Store>| {
                drop(store);
                Store::open(state.path(), Arc::new(drop)).unwrap().0
            };
            let signs = BTreeMap::from([("a sign".into(), "saved".into()), ("no sign".into(), "unsaved".into())]);
            let noted = |store: &Store| Vec::from_iter(store.look_for_secrets(signs.clone()).unwrap());
            let store = Store::create(state.path(), b"", state.path(), Arc::new(drop)).unwrap();
            assert!(noted(&store).is_empty());
            let mut tail = Tail::default();
            for piece in b"0123456789 a sign 0123456789".chunks(length) {
                tail.look_at(store.root().unwrap(), piece).unwrap();
            }
            store.compact(["snapshot"]).unwrap();
            let store = reopen(store);
            assert_eq!(noted(&store), [b"saved"]);
            store.conclude(b"", |_| {}).unwrap();
            assert!(noted(&reopen(store)).is_empty());
        }
    }
}
