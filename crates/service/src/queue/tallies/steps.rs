//! What a run's commands took, and what their tests gave.

use offshoot_core::CommandEnding;
use offshoot_graph::Tests;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// These keep a run's row small. What comes later is left out.
const STEPS_MAX: usize = 256;
const RESULTS_MAX: usize = 256;
const FAILURES_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Steps {
    /// By name, with `[]` for any item.
    pub by_name: BTreeMap<String, StepTotals>,
    pub results: BTreeSet<TestResult>,
}

/// Of all its items and attempts.
#[derive(Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct StepTotals {
    pub attempts: u64,
    pub failed: u64,
    pub cached: u64,
    pub seconds: f64,
    pub longest_seconds: f64,
}

/// Of one attempt.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TestResult {
    pub command: String,
    failed: u64,
    pub failures: BTreeSet<String>,
    /// These have both failed and passed.
    #[serde(default)]
    pub retried: BTreeSet<String>,
    /// As in [`Tests`].
    roster: Option<u64>,
}

#[derive(Deserialize)]
struct Finished {
    name: String,
    outcome: CommandEnding,
    seconds: f64,
    tests: Option<Tests>,
}

impl Steps {
    pub fn note(&mut self, event: &Value) {
        let finished = (event["event"] == "command_finished").then(|| Finished::deserialize(event));
        let Some(Ok(Finished { name, outcome, seconds, tests })) = finished else { return };
        let step = offshoot_fleet::blank_items(&name);
        if self.by_name.len() < STEPS_MAX || self.by_name.contains_key(&step) {
            let totals = self.by_name.entry(step).or_default();
            totals.attempts += 1;
            totals.failed += u64::from(outcome == CommandEnding::Failed);
            totals.cached += u64::from(outcome == CommandEnding::Cached);
            totals.seconds += seconds;
            totals.longest_seconds = totals.longest_seconds.max(seconds);
        }
        // A cached command has run no test.
        if let Some(Tests { failed, failures, retried, roster, .. }) =
            tests.filter(|_| outcome != CommandEnding::Cached)
        {
            let [failures, retried] = [failures, retried].map(|all| all.into_iter().map(|test| test.name).collect());
            let result = TestResult { command: name, failed, failures, retried, roster };
            let named = self.results.iter().chain([&result]).flat_map(TestResult::failed_tries).count();
            if self.results.len() < RESULTS_MAX && named <= FAILURES_MAX {
                self.results.insert(result);
            }
        }
    }
}

impl TestResult {
    /// The names of the tests that it has seen fail.
    pub fn failed_tries(&self) -> impl Iterator<Item = &String> {
        self.failures.union(&self.retried)
    }

    /// Events name no test that only passed. It must have run the very tests of the attempt with the `failure`, and name all
    /// of its own failures.
    pub fn shows_pass(&self, test: &String, failure: &Self) -> bool {
        let has_run_it = self.roster.is_some() && self.roster == failure.roster;
        self.retried.contains(test)
            || has_run_it && self.failures.len() as u64 == self.failed && !self.failures.contains(test)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_test_has_not_passed_if_it_may_have_been_left_out_or_unnamed() {
        let result = |roster, failed, failures: &[&str]| {
            let failures = failures.iter().map(|name| name.to_string()).collect();
            TestResult { command: "sh".into(), failed, failures, retried: BTreeSet::new(), roster }
        };
        let shows_pass = |other: TestResult| other.shows_pass(&"a".into(), &result(Some(1), 1, &["a"]));
        assert!(shows_pass(result(Some(1), 0, &[])) && shows_pass(result(Some(1), 1, &["b"])));
        let unsure = [result(Some(1), 1, &["a"]), result(Some(2), 0, &[]), result(Some(1), 2, &["b"])];
        assert_eq!(unsure.map(shows_pass), [false; 3]);
        assert!(!result(None, 0, &[]).shows_pass(&"a".into(), &result(None, 1, &["a"])));
    }

    #[test]
    fn a_result_that_an_earlier_release_tallied_is_read() {
        let stored = r#"{"command": "sh", "passed": 1, "failed": 1, "skipped": 0, "failures": ["a"]}"#;
        assert_eq!(serde_json::from_str::<TestResult>(stored).unwrap().failed_tries().count(), 1);
    }
}
