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
}

/// By command: why its latest look missed, or `None` for a hit.
#[derive(Default)]
pub struct Lookups(BTreeMap<String, Option<String>>);

impl Lookups {
    pub fn read(events: &Path) -> Self {
        let Ok(file) = File::open(events) else { return Self::default() };
        let lines = BufReader::new(file).split(b'\n').map_while(Result::ok);
        let lines = lines.filter(|line| line.windows(5).any(|word| word == b"cache"));
        let lookups = lines.filter_map(|line| match serde_json::from_slice(&line).ok()? {
            Event::CommandFinished { name, outcome } => (outcome == "cached").then_some((name, None)),
            Event::CacheMissed { name, reason } => Some((name, Some(reason))),
        });
        Self(lookups.collect())
    }

    fn hits(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|(_, reason)| reason.is_none()).map(|(name, _)| name)
    }

    fn misses(&self) -> impl Iterator<Item = (&String, &String)> {
        self.0.iter().filter_map(|(name, reason)| Some((name, reason.as_ref()?)))
    }

    pub fn to_json(&self) -> Value {
        let misses = self.misses().map(|(name, reason)| json!({ "name": name, "reason": reason }));
        json!({ "hits": Vec::from_iter(self.hits()), "misses": Vec::from_iter(misses) })
    }

    /// Misses come first.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let title = format!("\nCache: {} hit, {} missed", self.hits().count(), self.misses().count());
        let misses = self.misses().map(|(name, reason)| format!("  {name}: missed: {reason}"));
        let named = misses.chain(self.hits().map(|name| format!("  {name}: hit"))).take(NAMED_MAX);
        let rest = self.0.len().checked_sub(NAMED_MAX + 1).map(|more| format!("  and {} more: see --json", more + 1));
        (!self.0.is_empty()).then_some(title).into_iter().chain(named).chain(rest)
    }
}
