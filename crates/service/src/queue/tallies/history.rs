//! One pipeline's runs over time.

use super::steps::StepTotals;
use super::test_results::TestResults;
use super::{Tally, shortened};
use crate::Result;
use crate::model::RunStatus;
use crate::queue::database::{Db, from_json, values};
use crate::queue::{Queue, rows};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use utoipa::ToSchema;

#[derive(Default, Serialize, ToSchema)]
pub struct History {
    /// Newest first. A run is here once it has ended, or has waited without a root.
    pub runs: Vec<PastRun>,
    /// Among these runs.
    pub flaky_tests: Vec<FlakyTest>,
    /// Give it as `before` for the next page. The last page has none.
    pub next: Option<i64>,
}

#[derive(Serialize, ToSchema)]
pub struct PastRun {
    pub id: String,
    pub name: String,
    pub status: RunStatus,
    /// Its pipeline's, or else its label `commit`.
    pub commit: Option<String>,
    pub submitted_at: f64,
    pub queued_at: f64,
    pub started_at: Option<f64>,
    pub finished_at: Option<f64>,
    pub ended_at: Option<f64>,
    pub engine_seconds: f64,
    /// Its commands by name, with `[]` for any item.
    pub steps: BTreeMap<String, StepTotals>,
    /// How many attempts' test results were too many to keep in full. `flaky_tests` may lack their tests.
    pub test_results_left_out: u64,
}

/// One item has both failed and passed it, in one run, or on one commit with the same parameters.
#[derive(Serialize, ToSchema)]
pub struct FlakyTest {
    pub name: String,
    pub command: String,
    pub commit: Option<String>,
    /// The ids of runs.
    pub failed_in: BTreeSet<String>,
    pub passed_in: BTreeSet<String>,
}

impl Queue {
    pub async fn history(self: &Arc<Self>, team: String, pipeline: String, before: i64, limit: u32) -> Result<History> {
        self.catch_up_with_tallies().await;
        let (found, next) = self.database.search(move |db| page(db, &team, &pipeline, before, limit)).await?;
        let (runs, results) = crate::blocking(move || describe(found)).await?;
        let mut inputs = Vec::new();
        for run in &runs {
            // Few runs' submissions have to be read.
            let on_commit =
                || runs.iter().zip(&results).filter(|(it, _)| it.commit.is_some() && it.commit == run.commit);
            let is_compared = on_commit().count() > 1 && on_commit().any(|(_, it)| it.failures().next().is_some());
            let submission = if is_compared { self.submission(&run.id).await? } else { None };
            let arguments = submission.and_then(|it| self.arguments_of(&run.id, &it));
            inputs.push(run.commit.clone().zip(arguments).ok_or_else(|| run.id.clone()));
        }
        crate::blocking(move || Ok(History { flaky_tests: flaky_tests(&runs, &results, &inputs), runs, next })).await
    }
}

/// Each with its tally in JSON.
type Found = Vec<(rows::Row, String)>;

fn page(db: &dyn Db, team: &str, pipeline: &str, before: i64, limit: u32) -> Result<(Found, Option<i64>)> {
    let sql = "SELECT run_number, id, json FROM tallies WHERE team = ?1 AND pipeline = ?2 AND run_number < ?3
        ORDER BY run_number DESC LIMIT ?4";
    let mut tallies = db.tuples::<(i64, String, String)>(sql, values![team, shortened(pipeline), before, limit + 1])?;
    let has_more = tallies.len() > limit as usize;
    tallies.truncate(limit as usize);
    let (next, mut found) = (tallies.last().filter(|_| has_more).map(|(number, ..)| *number), Vec::new());
    let ids = Vec::from_iter(tallies.iter().map(|(_, id, _)| &**id));
    let rows = Vec::from_iter(ids.chunks(rows::IDS_AT_ONCE_MAX).flat_map(|ids| rows::get_each(db, ids)));
    for ((.., json), row) in tallies.into_iter().zip(rows) {
        match row {
            Err(crate::Error::NotFound) => {}
            row => found.push((row?, json)),
        }
    }
    Ok((found, next))
}

fn describe(found: Found) -> Result<(Vec<PastRun>, Vec<TestResults>)> {
    let (mut runs, mut results) = (Vec::new(), Vec::new());
    for (rows::Row { mut run, .. }, json) in found {
        let Tally { meter, steps, .. } = from_json(&json)?;
        runs.push(PastRun {
            commit: run
                .trigger
                .map(|trigger| trigger.commit)
                .or(run.labels.remove("commit"))
                .filter(|it| !it.is_empty()),
            id: run.id,
            name: run.name,
            status: run.status,
            submitted_at: run.submitted_at,
            queued_at: run.queued_at,
            started_at: run.started_at,
            finished_at: run.finished_at,
            ended_at: run.ended_at,
            engine_seconds: meter.seconds,
            steps: steps.totals(),
            test_results_left_out: steps.tests.left_out,
        });
        results.push(steps.tests);
    }
    Ok((runs, results))
}

/// A commit and the parameters, or else the id of a run that is like no other.
type Inputs = std::result::Result<(String, Vec<String>), String>;

fn flaky_tests(runs: &[PastRun], results: &[TestResults], inputs: &[Inputs]) -> Vec<FlakyTest> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for ((run, results), inputs) in runs.iter().zip(results).zip(inputs) {
        alike.entry(inputs).or_default().push((run, results));
    }
    let mut flaky = Vec::new();
    for runs in alike.values() {
        let mut failed = BTreeMap::<_, Vec<_>>::new();
        for (run, results) in runs {
            for (test, failure) in results.failures() {
                failed.entry((&failure.command, &failure.items, test)).or_default().push((&run.id, failure));
            }
        }
        for ((command, _, name), mut failures) in failed {
            let failed_in = failures.iter().map(|(id, _)| id.to_string()).collect();
            failures.dedup_by_key(|(_, failure)| *failure);
            let passes = runs.iter().filter(|(_, it)| failures.iter().any(|(_, failure)| it.show_pass(name, failure)));
            let passed_in = BTreeSet::from_iter(passes.map(|(run, _)| run.id.clone()));
            if !passed_in.is_empty() {
                let (name, command, commit) = (name.clone(), command.clone(), runs[0].0.commit.clone());
                flaky.push(FlakyTest { name, command, commit, failed_in, passed_in });
            }
        }
    }
    flaky
}
