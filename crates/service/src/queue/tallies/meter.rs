//! Turns the running totals in a run's events into what each event adds, by kind of engine.

use offshoot_engine::reporting::KindTime;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// Less than this comes from rounding.
const SECONDS_MIN: f64 = 1e-6;
/// It is part of a key, which PostgreSQL limits. Only needs that are full of escapes are longer.
const NEEDS_BYTES_MAX: usize = 1536;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Meter {
    /// Of all roots.
    pub seconds: f64,
    /// The same at the last ending.
    ended_seconds: f64,
    /// Of the latest root, by needs in JSON.
    kinds: BTreeMap<String, f64>,
}

impl Meter {
    /// The needs are empty for time that no event has given a kind. An amount can be a little below 0, since a request's time
    /// stops counting once it is known to be queued.
    pub fn note(&mut self, event: &Value) -> Vec<(String, f64)> {
        if event["event"] == "root_started" {
            self.kinds.clear();
        }
        let Some(mut seconds) = event["engine_seconds"].as_f64() else { return Vec::new() };
        if event["event"] == "run_finished" {
            // Without that field, the event has one root's seconds.
            seconds += if event["added_engine_seconds"].is_null() { self.ended_seconds } else { 0.0 };
            self.ended_seconds = self.ended_seconds.max(seconds);
        }
        // A root that refuses the run tells no totals.
        if event["kinds"].is_null() && seconds <= self.seconds {
            return Vec::new();
        }
        let mut kinds = BTreeMap::<_, f64>::new();
        if event["kinds"].is_array() {
            kinds.extend(self.kinds.keys().map(|needs| (needs.clone(), 0.0)));
        }
        for KindTime { needs, seconds } in Vec::deserialize(&event["kinds"]).unwrap_or_default() {
            let needs = Some(json!(needs).to_string()).filter(|needs| needs.len() <= NEEDS_BYTES_MAX);
            needs.into_iter().for_each(|needs| *kinds.entry(needs).or_default() += seconds);
        }
        let added = |(needs, seconds): (String, f64)| {
            let before = self.kinds.insert(needs.clone(), seconds).unwrap_or_default();
            (needs, seconds - before)
        };
        let mut added = Vec::from_iter(kinds.into_iter().map(added));
        let rest = seconds - self.seconds - added.iter().map(|(_, seconds)| seconds).sum::<f64>();
        added.extend((rest.abs() >= SECONDS_MIN).then(|| (String::new(), rest)));
        self.seconds = seconds;
        added.retain(|(_, seconds)| *seconds != 0.0);
        added
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_roots_seconds_count_once_under_their_kind() {
        let kinds = |small: f64, big: f64| json!([{ "needs": {}, "seconds": small }, { "needs": { "cpus": 8 }, "seconds": big }]);
        let ending = |seconds: f64, added: Option<f64>, kinds: Value| json!({ "event": "run_finished", "engine_seconds": seconds, "added_engine_seconds": added, "kinds": kinds });
        let root = json!({ "event": "root_started" });
        let events = [
            // Two roots of an earlier release, one that dies, one that refuses the run, and one that ends it.
            ending(2.0, None, Value::Null),
            ending(3.0, None, Value::Null),
            root.clone(),
            json!({ "event": "engine_time", "engine_seconds": 6.0, "kinds": kinds(1.0, 0.0) }),
            json!({ "event": "engine_time", "engine_seconds": 9.0, "kinds": kinds(2.0, 2.0) }),
            ending(0.0, Some(0.0), Value::Null),
            root,
            ending(20.0, Some(15.0), kinds(1.0, 10.0)),
        ];
        let (mut meter, mut sums) = (Meter::default(), BTreeMap::<_, f64>::new());
        for (needs, seconds) in events.iter().flat_map(|event| meter.note(event)) {
            let cpus = serde_json::from_str::<Value>(&needs).ok().map(|needs| needs["cpus"].as_u64());
            *sums.entry(cpus).or_default() += seconds;
        }
        assert_eq!(sums, [(None, 5.0), (Some(None), 3.0), (Some(Some(8)), 12.0)].into());
        assert_eq!(meter.seconds, 20.0);
    }

    #[test]
    fn the_time_of_a_request_is_taken_back_if_no_engine_came() {
        let events = [
            json!({ "event": "engine_time", "engine_seconds": 4.0, "kinds": [{ "needs": {}, "seconds": 4.0 }] }),
            json!({ "event": "run_finished", "engine_seconds": 0.0, "added_engine_seconds": 0.0, "kinds": [] }),
        ];
        let mut meter = Meter::default();
        let [(asked, 4.0), (ended, -4.0)] = &Vec::from_iter(events.iter().flat_map(|it| meter.note(it)))[..] else {
            panic!("{} seconds are left", meter.seconds)
        };
        assert_eq!(asked, ended);
    }
}
