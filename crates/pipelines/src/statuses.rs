//! The status of each of a run's top-level jobs, which follows from its events.

use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Later ones get no status of their own.
const JOBS_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Queued,
    Running,
    Succeeded,
    Failed,
    /// It has neither succeeded nor failed, and won't.
    Stopped,
}

#[derive(Clone, Debug, PartialEq)]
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
}

fn job_of(step: &str) -> &str {
    step.split(['/', '[']).next().unwrap_or_default()
}

impl Jobs {
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.begun.keys()
    }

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
            "run_finished" if let Some(step) = subgraph.filter(|_| event["status"] == "failed") => {
                self.finished.entry(job_of(step).into()).or_insert(Some(step.into()));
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

    /// By the jobs' names.
    pub fn statuses(&self, run: State) -> impl Iterator<Item = (&String, Status)> {
        let is_open = matches!(run, State::Queued | State::Running);
        self.begun.iter().map(move |(name, failed_commands)| {
            let failed = |step| (State::Failed, format!("`{step}` failed"));
            let (state, description) = match (self.finished.get(name), failed_commands.first()) {
                (finished, _) if run == State::Succeeded || finished == Some(&None) => {
                    (State::Succeeded, "succeeded".into())
                }
                (Some(Some(step)), _) => failed(step),
                _ if is_open => (State::Running, "running".into()),
                (_, Some(command)) => failed(command),
                _ => (State::Stopped, "the run ended before this job did".into()),
            };
            (name, Status { state, description })
        })
    }
}
