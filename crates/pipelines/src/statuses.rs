//! The status of each of a run's top-level jobs, which follows from its events.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Later ones get no status of their own.
const JOBS_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 100;

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Succeeded,
    Queued,
    Running,
    /// It has neither succeeded nor failed, and won't.
    Stopped,
    Failed,
}

impl State {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Queued | Self::Running)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    pub description: String,
}

#[derive(Default)]
pub struct Jobs {
    /// Those that have begun, each with the commands whose last attempt failed.
    begun: BTreeMap<String, BTreeSet<String>>,
    /// With the step that failed, if one did.
    finished: HashMap<String, Option<String>>,
    /// Those of them that the present root has told of. Word of their commands may still follow.
    told: BTreeSet<String>,
    /// Those in which a `try` has caught a failure of any kind.
    caught: BTreeSet<String>,
}

fn job_of(step: &str) -> &str {
    step.split(['/', '[']).next().unwrap_or_default()
}

impl Jobs {
    /// For a job whose events may be lost.
    pub fn begin(&mut self, name: &str) {
        if self.begun.len() < JOBS_MAX && name.len() <= NAME_BYTES_MAX {
            self.begun.entry(name.into()).or_default();
        }
    }

    pub fn note(&mut self, event: &Value) {
        let (name, subgraph) = (event["name"].as_str().unwrap_or_default(), event["subgraph"].as_str());
        match event["event"].as_str().unwrap_or_default() {
            "root_started" => {
                self.told.clear();
                self.finished.retain(|_, failed_step| failed_step.is_none());
            }
            "job_finished" => {
                self.told.insert(name.into());
                self.finished.insert(name.into(), subgraph.map(String::from));
            }
            "failure_caught" => self.caught.extend(event["job"].as_str().map(String::from)),
            "run_finished" if event["status"] == "failed" => {
                let own = event["failures"].as_array().into_iter().flatten().filter(|it| it["kind"] == "own");
                for step in subgraph.into_iter().chain(own.filter_map(|it| it["step"].as_str())) {
                    self.finished.entry(job_of(step).into()).or_insert(Some(step.into()));
                }
            }
            "command_started" | "command_finished" => {
                let job = job_of(name);
                self.begin(job);
                if !self.told.contains(job) {
                    self.finished.remove(job);
                }
                if let Some(failed) = self.begun.get_mut(job) {
                    _ = if event["outcome"] == "failed" { failed.insert(name.into()) } else { failed.remove(name) };
                }
            }
            _ => {}
        }
    }

    /// By the jobs' names. One that has caught a failure is only as good as its run.
    pub fn statuses(&self, run: State) -> impl Iterator<Item = (&String, Status)> {
        self.begun.iter().map(move |(name, failed_commands)| {
            let failed = |step| (State::Failed, format!("`{step}` failed"));
            let has_caught = self.caught.contains(name) || !failed_commands.is_empty();
            let (state, description) = match (self.finished.get(name), failed_commands.first()) {
                (finished, _) if run == State::Succeeded || finished == Some(&None) && !has_caught => {
                    (State::Succeeded, "succeeded".into())
                }
                (Some(Some(step)), _) => failed(step),
                _ if run.is_open() => (State::Running, "running".into()),
                (_, Some(command)) => failed(command),
                (Some(None), None) => (State::Failed, "a `try` in it has caught a failure".into()),
                _ => (State::Stopped, "the run ended before this job did".into()),
            };
            (name, Status { state, description })
        })
    }
}
