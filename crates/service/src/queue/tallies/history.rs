//! One pipeline's runs over time.

use super::steps::{StepTotals, TestResult};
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
    pub engine_seconds: f64,
    /// Its commands by name, with `[]` for any item.
    pub steps: BTreeMap<String, StepTotals>,
}

/// It has both failed and passed on one commit, or in one run that has none.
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
        crate::blocking(move || describe(found, next)).await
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

fn describe(found: Found, next: Option<i64>) -> Result<History> {
    let (mut runs, mut results) = (Vec::new(), Vec::new());
    for (rows::Row { mut run, .. }, json) in found {
        let Tally { meter, steps } = from_json(&json)?;
        results.push(steps.results);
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
            engine_seconds: meter.seconds,
            steps: steps.by_name,
        });
    }
    Ok(History { flaky_tests: flaky_tests(&runs, &results), runs, next })
}

fn flaky_tests(runs: &[PastRun], results: &[BTreeSet<TestResult>]) -> Vec<FlakyTest> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for (run, results) in runs.iter().zip(results) {
        let code = run.commit.as_ref().ok_or(&run.id);
        results.iter().for_each(|result| alike.entry((code, &result.command)).or_default().push((&run.id, result)));
    }
    let mut flaky = Vec::new();
    for ((code, command), attempts) in alike {
        for name in BTreeSet::from_iter(attempts.iter().flat_map(|(_, result)| result.failed_tries())) {
            let failures =
                Vec::from_iter(attempts.iter().filter(|(_, result)| result.failed_tries().any(|it| it == name)));
            let passes =
                attempts.iter().filter(|(_, it)| failures.iter().any(|(_, failure)| it.shows_pass(name, failure)));
            let passed_in = BTreeSet::from_iter(passes.map(|(id, _)| id.to_string()));
            if !passed_in.is_empty() {
                let (name, command, commit) = (name.clone(), command.clone(), code.ok().cloned());
                let failed_in = failures.iter().map(|(id, _)| id.to_string()).collect();
                flaky.push(FlakyTest { name, command, commit, failed_in, passed_in });
            }
        }
    }
    flaky
}
