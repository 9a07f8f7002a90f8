//! The events' format.

use super::KindTime;
use offshoot_core::{CommandEnding, EngineId, Event, MoveReason, Origin, Outcome, Spent, Status, Waited};
use serde::{Deserialize, Serialize};
use std::time::SystemTime;

/// An event's fields, as users see them.
#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Line {
    RootStarted {
        engine: EngineId,
    },
    EngineRequested {
        subgraph: String,
        parent: EngineId,
        attempt: u32,
    },
    EngineStarted {
        engine: EngineId,
        parent: EngineId,
        depth: u32,
        /// Its machine's address. Earlier releases recorded none.
        #[serde(skip_serializing_if = "Option::is_none")]
        host: Option<std::net::IpAddr>,
        #[serde(skip_serializing_if = "Option::is_none")]
        host_name: Option<String>,
        pid: u32,
        subgraph: String,
        attempt: u32,
        /// Earlier releases recorded none.
        #[serde(flatten)]
        origin: Option<Origin>,
    },
    EngineLost {
        engine: EngineId,
        reason: String,
    },
    EngineFinished {
        engine: EngineId,
    },
    SubgraphMoved {
        subgraph: String,
        engine: EngineId,
        reason: MoveReason,
    },
    CommandStarted {
        name: String,
        attempt: u32,
        engine: EngineId,
        /// Its number in the log, if that isn't `attempt`.
        #[serde(skip_serializing_if = "Option::is_none")]
        log_attempt: Option<u32>,
        #[serde(flatten)]
        origin: Option<Origin>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        waited: Vec<Waited>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        once: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        thawed: bool,
    },
    ApprovalEnded {
        name: String,
        #[serde(flatten)]
        origin: Origin,
    },
    StepStarted {
        name: String,
        attempt: u32,
        engine: EngineId,
        step: String,
    },
    CommandFinished {
        name: String,
        attempt: u32,
        engine: EngineId,
        outcome: CommandEnding,
        exit_code: Option<i64>,
        seconds: f64,
        #[serde(skip_serializing_if = "Option::is_none")]
        input_micros: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        worked_micros: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        cpu_seconds: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        peak_memory_bytes: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        reason: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        failed_step: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        tests: Option<offshoot_graph::Tests>,
    },
    FailureCaught {
        job: String,
    },
    JobFinished {
        name: String,
        /// `succeeded` or `failed`.
        outcome: Status,
        #[serde(skip_serializing_if = "Option::is_none")]
        subgraph: Option<String>,
    },
    FoldersWithheld {
        name: String,
        reason: String,
    },
    CacheMissed {
        name: String,
        reason: String,
    },
    OutputProgress {
        path: String,
        bytes: u64,
    },
    OutputAcknowledged {
        path: String,
        bytes: u64,
        complete: bool,
    },
    EngineTime {
        engine_seconds: f64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        kinds: Vec<KindTime>,
    },
    RunFinished {
        status: Status,
        message: String,
        engine_seconds: f64,
        /// Earlier releases recorded none.
        added_engine_seconds: Option<f64>,
        bytes_redone: u64,
        /// `None` from a root that refuses the run, which knows no totals.
        #[serde(skip_serializing_if = "Option::is_none")]
        kinds: Option<Vec<KindTime>>,
        #[serde(skip_serializing_if = "Option::is_none")]
        subgraph: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        exit_code: Option<i64>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        failures: Vec<offshoot_core::FailedStep>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        again: Vec<String>,
        /// What the run goes on waiting for without a root: an `engine` or an `approval`.
        #[serde(skip_serializing_if = "Option::is_none")]
        parked_for: Option<Spent>,
    },
}

impl From<Event> for Line {
    fn from(event: Event) -> Self {
        match event {
            Event::EngineRequested { subgraph, parent, attempt } => Self::EngineRequested { subgraph, parent, attempt },
            Event::EngineStarted { engine, parent, depth, host, host_name, pid, subgraph, attempt, origin } => {
                Self::EngineStarted {
                    engine,
                    parent,
                    depth,
                    host: Some(host),
                    host_name,
                    pid,
                    subgraph,
                    attempt,
                    origin: Some(origin),
                }
            }
            Event::EngineLost { engine, reason } => Self::EngineLost { engine, reason },
            Event::EngineFinished { engine } => Self::EngineFinished { engine },
            Event::SubgraphMoved { subgraph, engine, reason } => Self::SubgraphMoved { subgraph, engine, reason },
            Event::FailureCaught { job } => Self::FailureCaught { job },
            Event::JobFinished { name, failed_step } => {
                let outcome = if failed_step.is_some() { Status::Failed } else { Status::Succeeded };
                Self::JobFinished { name, outcome, subgraph: failed_step }
            }
            Event::CommandStarted { name, attempt, engine, origin, waited, once, thawed } => Self::CommandStarted {
                name,
                attempt,
                engine,
                log_attempt: None,
                origin: Some(origin),
                waited,
                once,
                thawed,
            },
            Event::ApprovalEnded { name, origin } => Self::ApprovalEnded { name, origin },
            Event::StepStarted { name, attempt, engine, step } => Self::StepStarted { name, attempt, engine, step },
            Event::CommandFinished { name, attempt, engine, outcome, exit_code, seconds, reason, usage, findings } => {
                let (cpu_seconds, peak_memory_bytes) =
                    (usage.cpu_time.map(|time| time.as_micros() as f64 / 1e6), usage.peak_memory_bytes);
                Self::CommandFinished {
                    name,
                    attempt,
                    engine,
                    outcome,
                    exit_code,
                    seconds,
                    input_micros: Some(findings.input_micros).filter(|micros| *micros > 0),
                    worked_micros: findings.worked_micros,
                    cpu_seconds,
                    peak_memory_bytes,
                    reason,
                    failed_step: findings.failed_step,
                    tests: findings.tests,
                }
            }
        }
    }
}

impl Line {
    pub(in crate::root) fn run_finished(
        outcome: Outcome,
        added_engine_seconds: f64,
        kinds: Option<Vec<KindTime>>,
    ) -> Self {
        let parked_for =
            outcome.parked.as_ref().map(|it| if it.shortfall.is_some() { Spent::Engine } else { Spent::Approval });
        let Outcome { status, message, subgraph, exit_code, engine_seconds, bytes_redone, failures, again, .. } =
            outcome;
        let added_engine_seconds = Some(added_engine_seconds);
        Self::RunFinished {
            status,
            message,
            engine_seconds,
            added_engine_seconds,
            bytes_redone,
            kinds,
            subgraph,
            exit_code,
            failures,
            again,
            parked_for,
        }
    }

    pub(super) fn is_encoded_in(line: &[u8]) -> bool {
        serde_json::from_slice::<Self>(line).is_ok()
    }

    pub(in crate::root) fn encode(&self, out: &mut Vec<u8>) {
        #[derive(Serialize)]
        struct Timed<'a> {
            time: f64,
            #[serde(flatten)]
            line: &'a Line,
        }
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as f64 / 1e6;
        let masked = crate::outward::masked(self);
        serde_json::to_writer(&mut *out, &Timed { time, line: masked.as_ref().unwrap_or(self) })
            .expect("an event is plain data");
        out.push(b'\n');
    }
}
