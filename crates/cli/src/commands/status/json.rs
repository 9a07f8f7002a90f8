//! A status for programs to read.

use super::{Phase, Report};
use offshoot_core::{EngineReport, Part, Wait};
use offshoot_storage::OutputStatus;
use serde::Serialize;
use serde_json::{Value, json};

pub fn render(report: &Report) -> String {
    #[derive(Serialize)]
    struct Whole<'a> {
        #[serde(flatten)]
        run: Value,
        outputs: Vec<Output<'a>>,
    }
    let mut run = match &report.phase {
        Phase::Ended(outcome) => json!(outcome),
        Phase::Silent(reason) => json!({ "message": reason }),
        Phase::Running(_) | Phase::Interrupted | Phase::Unknown => json!({}),
    };
    let engines = if let Phase::Running(engines) = &report.phase { &engines[..] } else { &[] };
    // A root saves its outcome before its last event, and one that couldn't begin has read no events.
    run["engine_seconds"] = report.totals.engine_seconds.max(run["engine_seconds"].as_f64().unwrap_or(0.0)).into();
    run["bytes_redone"] = report.totals.bytes_redone.max(run["bytes_redone"].as_u64().unwrap_or(0)).into();
    run["status"] = report.phase.name().into();
    run["engines"] = engines.iter().map(engine).collect();
    run["cache"] = report.cache.to_json();
    if let Some(path) = &report.critical_path {
        run["critical_path"] = json!(path);
    }
    if !report.approvals.is_empty() {
        run["approvals"] = json!(report.approvals);
    }
    let whole = Whole { run, outputs: report.outputs.iter().map(Output::from).collect() };
    serde_json::to_string(&whole).expect("a status is plain data") + "\n"
}

/// Not a `Value`, since a run may have very many.
#[derive(Serialize)]
struct Output<'a> {
    path: &'a str,
    acknowledged_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    needed_bytes: Option<u64>,
    complete: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    partly_shown: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    printed: bool,
    staging: Option<std::borrow::Cow<'a, str>>,
}

impl<'a> From<&'a OutputStatus> for Output<'a> {
    fn from(output: &'a OutputStatus) -> Self {
        let OutputStatus { path, acknowledged_bytes, needed_bytes, complete, staging, .. } = output;
        let staging = staging.as_ref().map(|staging| staging.to_string_lossy());
        let needed_bytes = Some(*needed_bytes).filter(|needed| needed > acknowledged_bytes);
        Self {
            path,
            acknowledged_bytes: *acknowledged_bytes,
            needed_bytes,
            complete: *complete,
            partly_shown: output.is_partly_shown,
            printed: output.is_stdout,
            staging,
        }
    }
}

fn engine(report: &EngineReport) -> Value {
    let mut engine = json!(report);
    engine["parts"] = report.parts.iter().map(part).collect();
    engine
}

fn part(Part { name, wait, bytes_in, bytes_out }: &Part) -> Value {
    let mut part = json!({ "name": name, "bytes_in": bytes_in, "bytes_out": bytes_out });
    part["waits_for"] = match wait {
        Wait::Nothing => Value::Null,
        Wait::Engine(reason) => {
            part["reason"] = json!(reason);
            "engine".into()
        }
        Wait::Delegate(engine) => {
            part["runs_on"] = json!(engine);
            Value::Null
        }
        Wait::Input | Wait::Source => "input".into(),
        Wait::Command(command) => {
            part["command"] = json!(command);
            "command".into()
        }
        Wait::Reader => "reader".into(),
        Wait::RestOfInput => {
            part["reason"] = Wait::REST_OF_INPUT.into();
            "rest_of_input".into()
        }
        Wait::Retry => "retry".into(),
        Wait::Turn => "turn".into(),
        Wait::Credit => "credit".into(),
        Wait::Memory => "memory".into(),
        Wait::Disk => "disk".into(),
    };
    part
}
