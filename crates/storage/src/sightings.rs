//! Notes which secrets the run's saved data holds. A later root may be given other values, and must still hide these.

use crate::error::{Result, fail};
use crate::journal::Entry;
use crate::root::Root;
use crate::store::Store;
use aho_corasick::{AhoCorasick, MatchKind};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};
use std::sync::OnceLock;

/// A searcher's memory grows with its patterns, so it gets only this much of each sign.
const HEAD_BYTES_MAX: usize = 16;

#[derive(Default)]
pub struct Sightings {
    search: OnceLock<Search>,
    /// What the journal has.
    pub noted: Mutex<BTreeSet<Vec<u8>>>,
}

struct Search {
    /// Of those that start at one place it finds the shortest, since they are sorted.
    heads: AhoCorasick,
    signs: BTreeMap<Vec<u8>, Vec<u8>>,
    longest: usize,
}

impl Store {
    /// Takes what to look for, each with the note to make of it, and gives the notes that earlier roots have made.
    /// Call it before any step starts.
    pub fn look_for_secrets(&self, signs: BTreeMap<Vec<u8>, Vec<u8>>) -> Result<BTreeSet<Vec<u8>>> {
        let sightings = &self.root()?.sightings;
        if let Some(longest) = signs.keys().map(Vec::len).max() {
            let heads = BTreeSet::from_iter(signs.keys().map(|sign| &sign[..sign.len().min(HEAD_BYTES_MAX)]));
            let heads = AhoCorasick::builder().match_kind(MatchKind::LeftmostFirst).build(heads);
            let heads = heads.or_else(|why| fail(format!("can't look for secrets: {why}")))?;
            _ = sightings.search.set(Search { heads, signs, longest });
        }
        Ok(sightings.noted.lock().clone())
    }
}

/// Call it before the data is saved, so that the note is durable first.
pub fn look_at(root: &Root, mut data: &[u8]) -> Result<()> {
    let Some(Search { heads, signs, .. }) = root.sightings.search.get() else { return Ok(()) };
    while let Some(found) = heads.find(data) {
        let (head, rest) = (&data[found.range()], &data[found.start()..]);
        let alike = signs.range::<[u8], _>((Included(head), Unbounded)).take_while(|(sign, _)| sign.starts_with(head));
        for (_, note) in alike.filter(|(sign, _)| rest.starts_with(sign)) {
            let mut noted = root.sightings.noted.lock();
            if !noted.contains(note) {
                root.journal.append(&Entry::Sighted(note.clone()))?;
                noted.insert(note.clone());
            }
        }
        data = &rest[1..];
    }
    Ok(())
}

/// The end of a stream so far, in which a secret may have begun.
#[derive(Default)]
pub struct Tail(Vec<u8>);

impl Tail {
    /// As [`look_at`], for the stream's next bytes.
    pub fn look_at(&mut self, root: &Root, data: &[u8]) -> Result<()> {
        let Some(longest) = root.sightings.search.get().map(|search| search.longest) else {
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
            let signs = BTreeMap::from([
                ("3456789 a sign 01234".into(), "saved".into()),
                ("3456789 a sign 01235".into(), "unsaved".into()),
            ]);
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

    #[test]
    fn a_long_secret_needs_no_large_searcher() {
        let state = tempfile::tempdir().unwrap();
        let store = Store::create(state.path(), b"", state.path(), Arc::new(drop)).unwrap();
        let sign = Vec::from_iter((b'0'..b'z').cycle().take(1 << 16));
        store.look_for_secrets([(sign, Vec::new())].into()).unwrap();
        assert!(store.root().unwrap().sightings.search.get().unwrap().heads.memory_usage() < 1 << 16);
    }
}
