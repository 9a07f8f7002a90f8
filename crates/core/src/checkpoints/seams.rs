//! Seams: which stamp an `each` gave to what it joined of which attempts.
//!
//! An `each` draws its stamps at random, so its successor would give other stamps to the very same attempts, and nothing
//! that had read them would thaw. A seam is a fact, and never needs to be taken back. Losing one costs only thaws.

use super::{Path, Stamp, without_keys};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// The oldest give way. An item has one for each output.
const SEAMS_MAX: usize = 8192;

/// It is stored, so the order of its fields is a format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seam {
    /// The path of the `each`, without keys.
    pub place: Path,
    /// A digest of the attempts that the data rests on.
    pub attempts: u64,
    pub stamp: Stamp,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Seams {
    by_place: BTreeMap<Path, BTreeMap<u64, Stamp>>,
    by_age: VecDeque<(Path, u64)>,
}

impl Seams {
    pub fn is_empty(&self) -> bool {
        self.by_age.is_empty()
    }

    pub fn insert(&mut self, Seam { place, attempts, stamp }: Seam) {
        if self.by_place.entry(place.clone()).or_default().insert(attempts, stamp).is_none() {
            self.by_age.push_back((place, attempts));
        }
        if self.by_age.len() > SEAMS_MAX {
            let (place, attempts) = self.by_age.pop_front().expect("there are many");
            let stamps = self.by_place.get_mut(&place).expect("it has a seam");
            if stamps.remove(&attempts).is_some() && stamps.is_empty() {
                self.by_place.remove(&place);
            }
        }
    }

    pub fn has_any_at(&self, place: &[u64]) -> bool {
        self.by_place.contains_key(place)
    }

    pub fn find(&self, place: &[u64], attempts: u64) -> Option<Stamp> {
        self.by_place.get(place)?.get(&attempts).copied()
    }

    /// Those at the path and inside it.
    pub fn under(&self, path: &[u64]) -> Vec<Seam> {
        let outer = without_keys(path);
        let places = self.by_place.range(outer.clone()..).take_while(|(place, _)| place.starts_with(&outer));
        let seams = places.flat_map(|(place, stamps)| stamps.iter().map(move |it| (place, it)));
        seams.map(|(place, (&attempts, &stamp))| Seam { place: place.clone(), attempts, stamp }).collect()
    }
}

impl Extend<Seam> for Seams {
    fn extend<I: IntoIterator<Item = Seam>>(&mut self, seams: I) {
        seams.into_iter().for_each(|seam| self.insert(seam));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_give_way() {
        let (mut seams, stamp) = (Seams::default(), Stamp::of(&1));
        seams.insert(Seam { place: vec![0], attempts: 0, stamp });
        seams.extend((0..=SEAMS_MAX as u64).map(|attempts| Seam { place: vec![1], attempts, stamp }));
        assert_eq!((seams.has_any_at(&[0]), seams.find(&[1], 0), seams.find(&[1], 1)), (false, None, Some(stamp)));
        assert_eq!(seams.under(&[]).len(), SEAMS_MAX);
    }
}
