//! The waits of a run that no command tells of, since none came after them.

use super::Spent;
use crate::EngineId;
use offshoot_fleet::blank_items;
use std::collections::BTreeMap;

pub(super) struct Lack {
    pub what: Spent,
    pub start: f64,
    pub end: f64,
}

/// A place in the program lacks an engine from when it asks for one while it has none. No event says that a request for a
/// further one was withdrawn.
#[derive(Default)]
pub(super) struct Lacks {
    /// In the order of their ends.
    pub ended: Vec<Lack>,
    places: BTreeMap<String, Place>,
    places_of_engines: BTreeMap<EngineId, String>,
}

#[derive(Default)]
struct Place {
    engines: usize,
    lacking_since: Option<f64>,
}

impl Lacks {
    pub fn request_engine(&mut self, now: f64, subgraph: &str) {
        let place = self.places.entry(blank_items(subgraph)).or_default();
        if place.engines == 0 {
            place.lacking_since.get_or_insert(now);
        }
    }

    /// An engine of a pool takes many subgraphs.
    pub fn start_engine(&mut self, now: f64, engine: EngineId, subgraph: &str) {
        self.end_engine(engine);
        let name = blank_items(subgraph);
        let place = self.places.entry(name.clone()).or_default();
        place.engines += 1;
        self.ended.extend(place.lacking_since.take().map(|start| Lack { what: Spent::Engine, start, end: now }));
        self.places_of_engines.insert(engine, name);
    }

    pub fn end_engine(&mut self, engine: EngineId) {
        if let Some(place) = self.places_of_engines.remove(&engine).and_then(|name| self.places.get_mut(&name)) {
            place.engines -= 1;
        }
    }

    /// A run that has succeeded didn't need the engines that it still lacked.
    pub fn end_root(&mut self, now: f64, has_succeeded: bool) {
        self.places_of_engines.clear();
        let starts = std::mem::take(&mut self.places).into_values().filter_map(|place| place.lacking_since);
        self.ended.extend(starts.filter(|_| !has_succeeded).map(|start| Lack { what: Spent::Engine, start, end: now }));
    }
}
