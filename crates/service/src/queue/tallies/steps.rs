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
    passed: u64,
    failed: u64,
    skipped: u64,
    pub failures: BTreeSet<String>,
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
        if let Some(Tests { passed, failed, skipped, failures }) = tests.filter(|_| outcome != CommandEnding::Cached) {
            let failures = BTreeSet::from_iter(failures.into_iter().map(|test| test.name));
            let named = self.results.iter().map(|result| result.failures.len()).sum::<usize>();
            if self.results.len() < RESULTS_MAX && named + failures.len() <= FAILURES_MAX {
                self.results.insert(TestResult { command: name, passed, failed, skipped, failures });
            }
        }
    }
}

impl TestResult {
    /// Events name only failures. So this one must name all of its own, and have run as many tests as the one in which the
    /// test failed, with no more skipped.
    pub fn has_passed(&self, test: &str, failure: &Self) -> bool {
        self.passed > 0
            && self.failures.len() as u64 == self.failed
            && !self.failures.contains(test)
            && self.passed.saturating_add(self.failed) >= failure.passed.saturating_add(failure.failed)
            && self.skipped <= failure.skipped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_test_has_not_passed_if_it_may_have_been_skipped_left_out_or_unnamed() {
        let result = |passed, failed, skipped, failures: &[&str]| {
            let failures = failures.iter().map(|name| name.to_string()).collect();
            TestResult { command: "sh".into(), passed, failed, skipped, failures }
        };
        let has_passed = |other: TestResult| other.has_passed("a", &result(9, 1, 0, &["a"]));
        assert!(has_passed(result(10, 0, 0, &[])) && has_passed(result(9, 1, 0, &["b"])));
        let unsure = [result(9, 1, 0, &["a"]), result(10, 0, 1, &[]), result(3, 1, 0, &["b"]), result(8, 2, 0, &["b"])];
        assert_eq!(unsure.map(has_passed), [false; 4]);
    }
}
