//! How long a run's commands worked, and how they ended.

use super::test_results::TestResults;
use offshoot_core::{CommandEnding, EngineId};
use offshoot_fleet::blank_items;
use offshoot_graph::Tests;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;

/// These keep a run's row small. Later steps are left out, and a step with more items that have yet to succeed is never whole.
const STEPS_MAX: usize = 256;
const UNFINISHED_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Steps {
    /// By name, with `[]` for any item.
    by_name: BTreeMap<String, Step>,
    /// The numbers of their items, by name, and then by engine and attempt.
    running: BTreeMap<String, BTreeMap<String, Vec<u64>>>,
    #[serde(flatten)]
    pub tests: TestResults,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Step {
    attempts: u64,
    failed: u64,
    cached: u64,
    /// Of the attempts that succeeded. Release 0.5.0 added up all, with their waits.
    seconds: f64,
    longest_seconds: f64,
    /// The worst of what no later attempt can mend. Release 0.5.0 tallied none.
    outcome: Option<StepOutcome>,
    /// The last attempts of the items that haven't succeeded, with their seconds.
    unfinished: BTreeMap<String, (StepOutcome, f64)>,
    /// No item is left to start.
    has_all_items: bool,
    /// Some of its time is missing or made up.
    is_uncertain: bool,
}

/// The worst comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StepOutcome {
    Succeeded,
    Cached,
    Tolerated,
    Stopped,
    Failed,
}

#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct StepTotals {
    /// These three count the attempts of all its items.
    pub attempts: u64,
    pub failed: u64,
    pub cached: u64,
    /// How long its items worked, without their waits for input or for a reader, and without attempts that were tried again.
    pub seconds: f64,
    pub longest_seconds: f64,
    /// The worst of its items' last attempts. Null for a run of release 0.5.0, whose seconds have those waits and attempts.
    pub outcome: Option<StepOutcome>,
    /// Each of its items has run and succeeded, so `seconds` can be compared with another run's.
    pub is_whole: bool,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    RootStarted,
    CommandStarted {
        name: String,
        attempt: u32,
        engine: EngineId,
        #[serde(default)]
        items: Vec<u64>,
        #[serde(default)]
        thawed: bool,
    },
    CommandFinished(Finished),
    JobFinished {
        name: String,
        outcome: String,
    },
    RunFinished {
        status: String,
    },
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct Finished {
    name: String,
    attempt: u32,
    engine: EngineId,
    outcome: CommandEnding,
    exit_code: Option<i64>,
    seconds: f64,
    worked_micros: Option<u64>,
    tests: Option<Tests>,
}

impl Steps {
    pub fn note(&mut self, event: &Value) {
        match Event::deserialize(event).unwrap_or(Event::Other) {
            Event::RootStarted => self.stop_running(),
            Event::CommandStarted { name, attempt, engine, items, thawed } => {
                // Its work under the root before was never told.
                self.step(&name).into_iter().for_each(|step| step.is_uncertain |= thawed);
                self.running.entry(name).or_default().insert(format!("{engine} {attempt}"), items);
            }
            Event::CommandFinished(finished) => self.finish(finished),
            Event::JobFinished { name, outcome } if outcome == "succeeded" => {
                let is_inside = |step: &str| step.strip_prefix(&name).is_some_and(|rest| rest.starts_with(['/', '[']));
                self.by_name.iter_mut().filter(|(it, _)| is_inside(it)).for_each(|(_, step)| step.has_all_items = true);
            }
            Event::RunFinished { status } => {
                self.stop_running();
                self.by_name.values_mut().for_each(|step| step.has_all_items |= status == "succeeded");
            }
            Event::JobFinished { .. } | Event::Other => {}
        }
    }

    pub fn totals(&self) -> BTreeMap<String, StepTotals> {
        self.by_name.iter().map(|(name, step)| (name.clone(), step.totals(name.contains('[')))).collect()
    }

    fn step(&mut self, name: &str) -> Option<&mut Step> {
        let name = blank_items(name);
        let fits = self.by_name.len() < STEPS_MAX || self.by_name.contains_key(&name);
        let new = || Step { outcome: Some(StepOutcome::Succeeded), ..Step::default() };
        fits.then(|| self.by_name.entry(name).or_insert_with(new))
    }

    fn stop_running(&mut self) {
        for (name, attempts) in std::mem::take(&mut self.running) {
            let Some(step) = self.step(&name) else { continue };
            attempts.values().for_each(|items| step.end(items, StepOutcome::Stopped, 0.0));
        }
    }

    fn finish(
        &mut self,
        Finished { name, attempt, engine, outcome, exit_code, seconds, worked_micros, tests }: Finished,
    ) {
        let has_bad_result = exit_code.is_some_and(|it| it != 0) || tests.as_ref().is_some_and(|it| it.failed > 0);
        let ending = match outcome {
            CommandEnding::Succeeded if has_bad_result => StepOutcome::Tolerated,
            CommandEnding::Succeeded => StepOutcome::Succeeded,
            CommandEnding::Cached => StepOutcome::Cached,
            CommandEnding::Stopped | CommandEnding::Lost => StepOutcome::Stopped,
            CommandEnding::Failed => StepOutcome::Failed,
        };
        let mut running = self.running.remove(&name).unwrap_or_default();
        let items = running.remove(&format!("{engine} {attempt}"));
        // How a duplicate ends that has lost the race says nothing of the step.
        running.retain(|_, other| ending >= StepOutcome::Stopped || Some(&*other) != items.as_ref());
        if !running.is_empty() {
            self.running.insert(name.clone(), running);
        }
        if let Some(step) = self.step(&name) {
            step.attempts += 1;
            step.failed += u64::from(ending == StepOutcome::Failed);
            step.cached += u64::from(ending == StepOutcome::Cached);
            step.is_uncertain |= worked_micros.is_none() && ending == StepOutcome::Succeeded;
            let worked = worked_micros.map_or(seconds, |micros| micros as f64 / 1e6);
            items.iter().for_each(|items| step.end(items, ending, worked));
        }
        // A cached command has run no test.
        if let Some((tests, items)) = tests.zip(items).filter(|_| ending != StepOutcome::Cached) {
            self.tests.note(name, items, tests);
        }
    }
}

impl Step {
    fn end(&mut self, items: &[u64], ending: StepOutcome, seconds: f64) {
        let item = format!("{items:?}");
        self.unfinished.remove(&item);
        self.longest_seconds = self.longest_seconds.max(seconds);
        if ending >= StepOutcome::Stopped && self.unfinished.len() < UNFINISHED_MAX {
            self.unfinished.insert(item, (ending, seconds));
        } else if ending >= StepOutcome::Stopped {
            self.is_uncertain = true;
        } else {
            self.outcome = self.outcome.map(|worst| worst.max(ending));
            self.seconds += seconds;
        }
    }

    fn totals(&self, has_items: bool) -> StepTotals {
        let Self { attempts, failed, cached, longest_seconds, .. } = *self;
        let endings = self.unfinished.values().map(|(ending, _)| *ending);
        let outcome = self.outcome.map(|worst| endings.fold(worst, Ord::max));
        let seconds = self.seconds + self.unfinished.values().map(|(_, seconds)| seconds).sum::<f64>();
        let has_all_time = (self.has_all_items || !has_items) && !self.is_uncertain;
        let is_whole = outcome == Some(StepOutcome::Succeeded) && has_all_time;
        StepTotals { attempts, failed, cached, seconds, longest_seconds, outcome, is_whole }
    }
}

#[cfg(test)]
mod tests {
    use super::StepOutcome::*;
    use super::*;
    use serde_json::json;

    /// Of a step whose items share a label. Each word is `+ITEM`, which starts the next attempt, `ATTEMPT:OUTCOME:SECONDS`
    /// with any `:STATUS`, or the status of the run.
    fn tally(story: &str) -> (Option<StepOutcome>, f64, bool) {
        let (mut steps, mut attempts, name) = (Steps::default(), 0, "e2e[linux]/sh");
        for word in story.split(' ') {
            let number = |text: &str| text.parse::<u64>().unwrap();
            let event = match (word.strip_prefix('+'), &Vec::from_iter(word.split(':'))[..]) {
                (Some(item), _) => {
                    attempts += 1;
                    json!({ "event": "command_started", "name": name, "attempt": attempts, "engine": 1, "items": [number(item)] })
                }
                (_, [attempt, outcome, seconds, status @ ..]) => json!({
                    "event": "command_finished", "name": name, "attempt": number(attempt), "engine": 1, "outcome": outcome,
                    "exit_code": status.first().map(|it| number(it)), "seconds": 99.0, "worked_micros": number(seconds) * 1_000_000,
                }),
                (_, ["job"]) => json!({ "event": "job_finished", "name": "e2e", "outcome": "succeeded" }),
                _ => json!({ "event": "run_finished", "status": word }),
            };
            steps.note(&event);
            // A reading may stop anywhere.
            steps = serde_json::from_value(json!(steps)).unwrap();
        }
        let StepTotals { outcome, seconds, is_whole, .. } = steps.totals().remove("e2e[]/sh").unwrap();
        (outcome, seconds, is_whole)
    }

    #[test]
    fn a_step_has_the_work_and_the_worst_outcome_of_its_items_last_attempts() {
        for (story, outcome, seconds, is_whole) in [
            ("+0 +1 1:succeeded:2 2:succeeded:3 succeeded", Succeeded, 5.0, true),
            ("+0 +1 1:failed:1 2:succeeded:3 +0 3:succeeded:2 succeeded", Succeeded, 5.0, true),
            ("+0 1:stopped:4 cancelled +0 2:succeeded:12 succeeded", Succeeded, 12.0, true),
            ("+0 +0 2:succeeded:2 1:stopped:9 succeeded", Succeeded, 2.0, true),
            ("+0 1:succeeded:2 job failed", Succeeded, 2.0, true),
            ("+0 1:succeeded:2 failed", Succeeded, 2.0, false),
            ("+0 +1 1:failed:1 2:succeeded:3 failed", Failed, 4.0, false),
            ("+0 1:stopped:1 failed", Stopped, 1.0, false),
            ("+0 +1 1:succeeded:1 cancelled", Stopped, 1.0, false),
            ("+0 1:succeeded:1:1 succeeded", Tolerated, 1.0, false),
            ("+0 +1 1:cached:0 2:succeeded:3 succeeded", Cached, 3.0, false),
        ] {
            assert_eq!(tally(story), (Some(outcome), seconds, is_whole), "{story}");
        }
    }

    #[test]
    fn what_an_earlier_release_tallied_is_read_and_not_compared() {
        let stored = r#"{"by_name": {"sh": {"attempts": 1, "seconds": 2.0}},
            "results": [{"command": "sh", "passed": 1, "failed": 1, "skipped": 0, "failures": ["a"]}]}"#;
        let steps: Steps = serde_json::from_str(stored).unwrap();
        let totals = &steps.totals()["sh"];
        assert_eq!((totals.seconds, totals.outcome, totals.is_whole), (2.0, None, false));
        assert_eq!(steps.tests.failures().count(), 1);
    }
}
