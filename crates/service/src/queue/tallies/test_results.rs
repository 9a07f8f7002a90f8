//! What a run's tests gave. Events name no test that only passed.

use offshoot_graph::Tests;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// These keep a run's row small. What comes later is left out, and counted.
const PASSES_MAX: usize = 10_000;
const FAILURES_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TestResults {
    /// Of the attempts in which a test has failed.
    results: BTreeSet<TestResult>,
    /// The [subjects](TestResult::subject) of the others.
    passes: BTreeSet<u64>,
    /// The attempts that aren't in either, or that have more failures than their events name.
    pub left_out: u64,
}

/// Of one attempt.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TestResult {
    pub command: String,
    /// Items may share a label.
    #[serde(default)]
    pub items: Vec<u64>,
    failed: u64,
    failures: BTreeSet<String>,
    /// These have both failed and passed.
    #[serde(default)]
    retried: BTreeSet<String>,
    /// As in [`Tests`].
    roster: Option<u64>,
}

impl TestResults {
    pub fn note(&mut self, command: String, items: Vec<u64>, Tests { failed, failures, retried, roster, .. }: Tests) {
        let names_all = failures.len() as u64 == failed;
        let [failures, retried] = [failures, retried].map(|all| all.into_iter().map(|test| test.name).collect());
        let result = TestResult { command, items, failed, failures, retried, roster };
        let named = result.failed_tries().count();
        let fits =
            if named == 0 { self.passes.len() < PASSES_MAX } else { self.failures().count() + named <= FAILURES_MAX };
        self.left_out += u64::from(!fits || !names_all);
        if fits && named > 0 {
            self.results.insert(result);
        } else if fits && failed == 0 {
            self.passes.extend(result.subject());
        }
    }

    /// Each test that has failed, with the attempt.
    pub fn failures(&self) -> impl Iterator<Item = (&String, &TestResult)> {
        self.results.iter().flat_map(|result| result.failed_tries().map(move |test| (test, result)))
    }

    /// Whether the same item has passed the test on a retry. Or else it must have run the very tests of the attempt with the
    /// `failure`, and name all of its own failures.
    pub fn show_pass(&self, test: &String, failure: &TestResult) -> bool {
        let shows_pass = |other: &TestResult| {
            let has_run_it = other.roster.is_some() && other.roster == failure.roster;
            other.retried.contains(test)
                || has_run_it && other.failures.len() as u64 == other.failed && !other.failures.contains(test)
        };
        let mut alike = self.results.iter().filter(|it| it.items == failure.items && it.command == failure.command);
        alike.any(shows_pass) || failure.subject().is_some_and(|subject| self.passes.contains(&subject))
    }
}

impl TestResult {
    fn failed_tries(&self) -> impl Iterator<Item = &String> {
        self.failures.union(&self.retried)
    }

    /// A hash of which item ran which tests.
    fn subject(&self) -> Option<u64> {
        let hash = blake3::hash(serde_json::json!((&self.command, &self.items, self.roster?)).to_string().as_bytes());
        hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use offshoot_graph::FailedTest;

    fn add(mut all: TestResults, item: u64, roster: Option<u64>, failed: u64, failures: &[&str]) -> TestResults {
        let failures = failures.iter().map(|&name| FailedTest { name: name.into(), message: String::new() }).collect();
        all.note("sh".into(), vec![item], Tests { failed, failures, roster, ..Tests::default() });
        all
    }

    fn one(item: u64, roster: Option<u64>, failed: u64, failures: &[&str]) -> TestResults {
        add(TestResults::default(), item, roster, failed, failures)
    }

    fn mends(other: &TestResults, failing: &TestResults) -> bool {
        failing.failures().any(|(test, failure)| other.show_pass(test, failure))
    }

    #[test]
    fn a_test_has_not_passed_if_it_may_have_been_left_out_or_unnamed_or_in_another_item() {
        let shows_pass = |other: TestResults| mends(&other, &one(0, Some(1), 1, &["a"]));
        assert!(shows_pass(one(0, Some(1), 0, &[])) && shows_pass(one(0, Some(1), 1, &["b"])));
        let unsure = [one(0, Some(1), 1, &["a"]), one(0, Some(2), 0, &[]), one(0, Some(1), 2, &["b"])];
        assert_eq!(unsure.map(shows_pass), [false; 3]);
        assert_eq!([one(1, Some(1), 0, &[]), one(1, Some(1), 1, &["b"])].map(shows_pass), [false; 2]);
        assert!(!mends(&one(0, None, 0, &[]), &one(0, None, 1, &["a"])));
    }

    #[test]
    fn a_wide_run_keeps_its_results_or_counts_what_it_leaves_out() {
        let last = PASSES_MAX as u64 - 1;
        let passing = (0..last + 3).fold(TestResults::default(), |all, item| add(all, item, Some(1), 0, &[]));
        assert!(mends(&passing, &one(last, Some(1), 1, &["a"])));
        assert_eq!(passing.left_out, 2);
        let failing = (0..300).fold(passing, |all, item| add(all, item, Some(1), 1, &["a"]));
        assert_eq!((failing.failures().count(), failing.left_out), (FAILURES_MAX, 2 + 300 - FAILURES_MAX as u64));
    }
}
