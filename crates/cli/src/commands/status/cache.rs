//! What a run's events say of the cache.

use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

/// How many commands the text names.
const NAMED_MAX: usize = 50;

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    CommandFinished { name: String, outcome: String },
    CacheMissed { name: String, reason: String },
    FoldersWithheld { name: String, reason: String },
}

/// By command.
#[derive(Default)]
pub struct Lookups {
    /// Why its latest look missed, or `None` for a hit.
    results: BTreeMap<String, Option<String>>,
    /// Why its `cache_folders` won't come back.
    withheld: BTreeMap<String, String>,
}

impl Lookups {
    pub fn read(events: &Path) -> Self {
        let (Ok(file), mut found) = (File::open(events), Self::default()) else { return Self::default() };
        let lines = BufReader::new(file).split(b'\n').map_while(Result::ok);
        let lines = lines.filter(|line| line.windows(5).any(|word| word == b"cache" || word == b"withh"));
        for event in lines.filter_map(|line| serde_json::from_slice(&line).ok()) {
            match event {
                Event::CommandFinished { name, outcome } if outcome == "cached" => _ = found.results.insert(name, None),
                Event::CommandFinished { .. } => {}
                Event::CacheMissed { name, reason } => _ = found.results.insert(name, Some(reason)),
                Event::FoldersWithheld { name, reason } => _ = found.withheld.insert(name, reason),
            }
        }
        found
    }

    fn hits(&self) -> impl Iterator<Item = &String> {
        self.results.iter().filter(|(_, reason)| reason.is_none()).map(|(name, _)| name)
    }

    fn misses(&self) -> impl Iterator<Item = (&String, &String)> {
        self.results.iter().filter_map(|(name, reason)| Some((name, reason.as_ref()?)))
    }

    pub fn to_json(&self) -> Value {
        let described = |(name, reason)| json!({ "name": name, "reason": reason });
        json!({
            "hits": Vec::from_iter(self.hits()),
            "misses": Vec::from_iter(self.misses().map(described)),
            "withheld_folders": Vec::from_iter(self.withheld.iter().map(described)),
        })
    }

    /// Hits come last.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let count = self.results.len() + self.withheld.len();
        let title = format!("\nCache: {} hit, {} missed", self.hits().count(), self.misses().count());
        let withheld = self.withheld.iter().map(|(name, reason)| format!("  {name}: cache_folders: {reason}"));
        let misses = self.misses().map(|(name, reason)| format!("  {name}: missed: {reason}"));
        let named = withheld.chain(misses).chain(self.hits().map(|name| format!("  {name}: hit"))).take(NAMED_MAX);
        let rest = count.checked_sub(NAMED_MAX + 1).map(|more| format!("  and {} more: see --json", more + 1));
        (count > 0).then_some(title).into_iter().chain(named).chain(rest)
    }
}
