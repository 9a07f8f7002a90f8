//! What an isolated run may use.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confinement {
    /// For its sources, sinks and secrets: folders by their absolute paths, `s3://` prefixes, and the origins of web servers
    /// that are otherwise closed to it. None ends in `/`.
    pub places: Vec<String>,
    /// The machine's folders that its commands may read, besides those of its programs.
    pub exposed: Vec<PathBuf>,
    /// The one among `places` that its root has added. It differs from replica to replica.
    #[serde(default)]
    pub own_folder: Option<String>,
}

impl Confinement {
    /// Whether they differ in nothing but the run's own folder.
    pub fn grants_the_same_as(&self, other: &Self) -> bool {
        let granted = |it: &Self| {
            let places = it.places.iter().filter(|&place| Some(place) != it.own_folder.as_ref()).cloned();
            (BTreeSet::from_iter(places), BTreeSet::from_iter(it.exposed.clone()))
        };
        granted(self) == granted(other)
    }

    /// Whether all of its places are in those of `other`.
    pub fn has_places_within(&self, other: &Self) -> bool {
        let is_in = |place: &str, outer: &str| {
            place.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        self.places.iter().all(|place| other.places.iter().any(|outer| is_in(place, outer)))
    }

    pub fn exposes_no_more_than(&self, other: &Self) -> bool {
        self.exposed.iter().all(|folder| other.exposed.iter().any(|outer| folder.starts_with(outer)))
    }
}
