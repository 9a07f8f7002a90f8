//! How a run ended, and why. The words are only for people: whatever decides anything reads the other fields.

use super::Status;
use offshoot_graph::Failure;
use offshoot_treatment::Fault;
use serde::{Deserialize, Serialize};

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub status: Status,
    pub message: String,
    pub subgraph: Option<String>,
    /// The status of the command that failed.
    pub exit_code: Option<i64>,
    pub engine_seconds: f64,
    pub bytes_redone: u64,
    /// Whether the program itself failed, on its data or its own limits, as it would again after a `resume`.
    #[serde(default)]
    pub recurs: bool,
    /// Whether `finally` may have undone a step that a command waits for. `resume` wouldn't repeat that step.
    #[serde(default)]
    pub may_be_undone: bool,
    /// The root has cancelled itself, since the run only waits.
    #[serde(default)]
    pub parked: Option<Box<Parked>>,
    /// Of what ended it.
    #[serde(default)]
    pub kind: FailureKind,
    /// The steps that had failed by then: the first hundred at most, and the one at fault first.
    #[serde(default)]
    pub failures: Vec<FailedStep>,
    /// The `once` and `live` commands that a `resume` would need `--again` for.
    #[serde(default)]
    pub again: Vec<String>,
    #[serde(default)]
    pub is_finally_unfinished: bool,
    /// It is how `main` ended under one root, as handed on to another.
    #[serde(default)]
    pub is_recalled: bool,
}

/// It is set where the failure happens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// A command's failure, a `fail`, or bad input.
    Own,
    /// A step couldn't be skipped when its input failed.
    Input,
    /// A request to an object store was given up, and might succeed later.
    Outage,
    /// A disk, a spool or a command's machine had no room.
    NoRoom,
    /// What the run rests on has changed, so only a new run gets on.
    Outdated,
    /// An earlier release began or accepted the run, and only that can carry it on.
    EarlierRelease,
    #[default]
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedStep {
    pub step: String,
    pub kind: FailureKind,
    /// The status of a command that ran.
    pub exit_code: Option<i64>,
}

impl From<&Failure> for FailedStep {
    fn from(failure: &Failure) -> Self {
        Self { step: failure.name.clone(), kind: FailureKind::Own, exit_code: failure.exit_code }
    }
}

/// How `main` has ended, as the journal keeps it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MainEnding {
    /// The [request](crate::Settings::request) that it answers.
    pub request: Option<u64>,
    pub outcome: Outcome,
}

/// What a run waits for without a root, besides any approvals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parked {
    pub shortfall: Option<offshoot_fleet::Shortfall>,
    pub timeout_left: Option<std::time::Duration>,
    /// The names for `--again` that the root hasn't used, which are the next one's.
    #[serde(default)]
    pub again: Vec<String>,
}

/// What a root is told if the last one was parked for an engine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comeback {
    pub subgraph: String,
    pub needs: offshoot_graph::Needs,
    pub deadline_left: std::time::Duration,
}

impl Outcome {
    pub fn new(status: Status, message: impl Into<String>) -> Self {
        let (subgraph, exit_code, engine_seconds, bytes_redone, recurs, may_be_undone) = Default::default();
        Self {
            status,
            message: message.into(),
            subgraph,
            exit_code,
            engine_seconds,
            bytes_redone,
            recurs,
            may_be_undone,
            parked: None,
            kind: FailureKind::Other,
            failures: Vec::new(),
            again: Vec::new(),
            is_finally_unfinished: false,
            is_recalled: false,
        }
    }

    /// Whether it is a failure that nothing but a person's `resume` can get past. Any other ending may only be an interruption.
    pub fn stands(&self) -> bool {
        !matches!(self.status, Status::Succeeded | Status::Cancelled)
            && !matches!(self.kind, FailureKind::Outage | FailureKind::NoRoom)
    }

    /// A failure of one subgraph, whose name starts the message.
    pub(crate) fn of(subgraph: &str, status: Status, message: &str) -> Self {
        let subgraph = if subgraph.is_empty() { "main" } else { subgraph };
        Self { subgraph: Some(subgraph.into()), ..Self::new(status, format!("{subgraph}: {message}")) }
    }

    pub(crate) fn of_failure(failure: &Failure) -> Self {
        let outcome = Self::of(&failure.name, Status::Failed, &failure.message);
        Self { kind: FailureKind::Own, exit_code: failure.exit_code, ..outcome }
    }

    /// The spool has reached its quota, or its disk's end.
    pub(crate) fn of_full_spool(subgraph: &str, message: &str) -> Self {
        Self { kind: FailureKind::NoRoom, ..Self::of(subgraph, Status::OverLimit, message) }
    }
}

impl From<Fault> for Outcome {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Failed(message) | Fault::Trouble(message) => Self::new(Status::Failed, message),
            Fault::Outage(message) => Self { kind: FailureKind::Outage, ..Self::new(Status::Failed, message) },
            Fault::Outdated(message) => Self { kind: FailureKind::Outdated, ..Self::new(Status::Failed, message) },
            Fault::NoRoom(message) => Self { kind: FailureKind::NoRoom, ..Self::new(Status::OverLimit, message) },
            Fault::OverLimit(message) => Self::new(Status::OverLimit, message),
            Fault::Diverged(message) => Self::new(Status::Diverged, message),
            Fault::OnlyOnRoot => Self::new(Status::Failed, "it can run only on the root"),
            Fault::StaleState => Self::new(Status::Failed, "acknowledged output is missing or was changed"),
        }
    }
}
