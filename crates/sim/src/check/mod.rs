//! One checker for each promise. They see only what crosses the core's interface.
//!
//! | Promise | Checked |
//! |---|---|
//! | 1. Outputs are those of a fault-free run | By [`outputs`], with the oracle, whenever a root ends |
//! | 2. Acknowledged output stays | By the simulated disk at each start, write and commit, and by [`outputs`] |
//! | 3. Memory is bounded | By [`memory`], on the peak after every input. The spool, at each write |
//! | 4. No engine means `no_engine` | By [`ending`], and by the world's patience |
//! | 5. Orphans stop within a lease | By [`Leases`], on every action and every step of a command |

mod bystanders;
mod events;
mod leases;
mod losses;
mod mangled;
mod thrift;

pub use bystanders::bystanders;
pub use events::events;
pub use leases::{Leases, Vouch};
pub use losses::{Losses, WaitsFor};
pub use mangled::Lie;
pub use thrift::Effort;

use crate::oracle::{self, History, Reference, Saved};
use crate::scenario::{Scenario, Weather};
use crate::storage::Disk;
use offshoot_core::{FailureKind, Limits, Outcome, Status};
use offshoot_graph::{CommandOption, GraphId, Op, Program, Shape, Type};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The summary of an engine that never comes to rest.
pub const SPINNING: &str = "an engine spins";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Check {
    /// Promise 1
    Outputs,
    /// Promise 2
    Acknowledged,
    /// Promise 3
    Memory,
    /// Promise 4
    Deadline,
    /// Promise 5
    Lease,
    /// A `once` command started twice.
    Once,
    /// A dormant attempt was thawed that had been superseded.
    Thaw,
    /// The run didn't end after its faults had healed.
    Liveness,
    /// The run ended with a status that its faults don't explain.
    Status,
    /// A run without faults lost an engine or did something twice.
    Waste,
    /// The events leave something out.
    Events,
    /// Something outlived the run.
    Leak,
    /// The core broke a rule of its own interface.
    Interface,
    /// The process panicked, or never returned from a call.
    Crash,
    /// The generated program doesn't compile, or fails by itself.
    Program,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub check: Check,
    /// The same for failures of one kind.
    pub summary: String,
    pub detail: String,
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?}: {}\n{}", self.check, self.summary, self.detail)
    }
}

impl Failure {
    pub fn new(check: Check, summary: impl Into<String>, detail: impl Into<String>) -> Self {
        Self { check, summary: summary.into(), detail: detail.into() }
    }

    /// Fails unless `holds`.
    pub(crate) fn unless(holds: bool, check: Check, summary: &str, detail: impl std::fmt::Debug) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self::new(check, summary, format!("{detail:?}"))) }
    }
}

/// Gives the reference that the acknowledged outputs agree with.
pub fn outputs(scenario: &Scenario, history: &History, disk: &Disk, succeeded: bool) -> Result<Reference, Failure> {
    let saved = disk.outputs().filter_map(|(path, staging)| {
        let state = staging.acknowledged.as_ref().filter(|state| state.complete || state.length > 0)?;
        Some((path.as_str(), Saved { bytes: &staging.bytes[..state.length], complete: state.complete }))
    });
    let judgement = oracle::judge(scenario, history, &saved.collect(), succeeded)
        .map_err(|error| Failure::new(Check::Program, "the reference interpreter failed", error))?;
    if let Some((summary, detail)) = judgement.difference {
        let check = if summary == oracle::UNACKNOWLEDGED { Check::Acknowledged } else { Check::Outputs };
        return Err(Failure::new(check, summary, detail));
    }
    let abandoned = &judgement.reference.abandoned;
    for (path, staging) in disk
        .outputs()
        .filter(|(path, _)| succeeded && judgement.reference.outputs.contains_key(*path) && !abandoned.contains(path))
    {
        Failure::unless(staging.published, Check::Acknowledged, "success with an output that isn't published", path)?;
    }
    Ok(judgement.reference)
}

/// What the core charges to its buffer for each piece, on top of the piece's bytes.
const BOOKKEEPING_BYTES: u64 = 128;

/// The core counts 256 bytes for each unread file on top of its data, and a stream has up to about sixteen.
const HEADERS_BYTES_MAX: u64 = 16 * 256;

/// Beyond the shared buffer, a connection may hold its reserved share, one page on its way to or from the disk, one
/// message or whole connection on its way in, and what one step emits.
pub fn memory(limits: &Limits, reference: &Reference, peak_bytes: u64) -> Result<(), Failure> {
    let piece = limits.chunk_bytes_max + reference.item_bytes_max + BOOKKEEPING_BYTES;
    let slack = limits.window_bytes_min + limits.page_bytes + piece.max(limits.whole_bytes_max) + piece;
    let (buffer, connections) = (limits.buffer_bytes, reference.connections);
    let detail = format_args!("{peak_bytes} bytes, over {buffer} + {connections} connections * {slack}");
    Failure::unless(peak_bytes <= buffer + connections * slack, Check::Memory, "an engine passed its buffer", detail)
}

/// What has befallen a run so far.
#[derive(Debug, Default)]
pub struct Record {
    pub cancelled: bool,
    /// Whether anything has happened that can destroy a running command.
    pub destruction: bool,
    pub engines_lost: u32,
    /// How often a command has been killed for its `memory`.
    pub sizes_passed: u32,
    /// Whether the disk has refused or lost a page.
    pub disk_failed: bool,
    pub disk_was_full: bool,
    /// The most that any engine has had in memory, and in its spool.
    pub peak_buffered_bytes: u64,
    pub peak_spooled_bytes: u64,
    /// Whether a command has failed in a program that keeps going. What it skips may be a `once` command under way.
    pub kept_going: bool,
    pub lie: Option<Lie>,
    /// A status with which a story's run may end for good.
    pub foretold: Option<Status>,
    /// Of each root that has ended by itself.
    pub outcomes: Vec<Outcome>,
}

/// Checks that the faults explain how a root ended, after running for `age`.
pub fn ending(
    outcome: &Outcome,
    scenario: &Scenario,
    weather: &Weather,
    record: &Record,
    disk: &Disk,
    age: Duration,
) -> Result<(), Failure> {
    let has_lost_too_many =
        weather.attempts.is_some_and(|attempts| record.engines_lost + record.sizes_passed >= attempts);
    let explained = match outcome.status {
        Status::Succeeded => true,
        Status::Cancelled => record.cancelled,
        Status::NoEngine => {
            let waited = weather.deadline.is_some_and(|deadline| age >= deadline);
            return Failure::unless(
                waited,
                Check::Deadline,
                "no_engine although engines could be had in time",
                outcome,
            );
        }
        Status::OverLimit if record.sizes_passed > 0 && outcome.message.contains("--attempts") => has_lost_too_many,
        Status::OverLimit => {
            let mut wires = scenario.program.graphs.iter().flat_map(|graph| &graph.wires);
            let headers = if wires.any(|shape| *shape == Shape::Stream(Type::File)) { HEADERS_BYTES_MAX } else { 0 };
            let held = record.peak_buffered_bytes + record.peak_spooled_bytes + headers;
            let filled = weather.spool_bytes.is_some_and(|quota| held > quota);
            (filled || record.disk_was_full) && outcome.message.contains("spool")
        }
        Status::Failed if is_refusal(outcome) => true,
        Status::Failed if outcome.message.contains("makes no sense") => record.lie.is_some(),
        Status::Failed if blames_once_command(outcome, scenario) && !has_lost_too_many => {
            let was_stored = last_straw(outcome).is_some_and(|name| disk.has_stored(name));
            !was_stored && (record.destruction || record.disk_failed || record.kept_going)
        }
        Status::Failed
            if record.kept_going && (outcome.exit_code == Some(1) || outcome.message.contains("skipped")) =>
        {
            true
        }
        Status::Failed => has_lost_too_many,
        Status::Invalid | Status::Diverged => false,
    };
    let reason =
        outcome.subgraph.as_ref().and_then(|name| outcome.message.strip_prefix(name)).unwrap_or(&outcome.message);
    Failure::unless(explained, Check::Status, &format!("{:?} {reason}", outcome.status), outcome)
}

/// Such a run has finished everything that it can.
pub fn is_refusal(outcome: &Outcome) -> bool {
    let own = outcome.message.split(" had failed too").next().unwrap_or_default();
    outcome.status == Status::Failed && outcome.kind != FailureKind::Input && own.contains(crate::generate::REFUSAL)
}

/// Such a run fails again if it is resumed.
pub fn blames_once_command(outcome: &Outcome, scenario: &Scenario) -> bool {
    let names_one = |name: &String| {
        let labels: Vec<&str> = name.split('/').filter_map(|part| part.split('[').next()).collect();
        leads_to_once_command(&scenario.program, scenario.program.main, &labels, outcome.kind == FailureKind::Input)
    };
    outcome.status == Status::Failed && last_straw(outcome).is_some_and(names_one)
}

/// The step that has ended the run, unless it did so by its status.
fn last_straw(outcome: &Outcome) -> Option<&String> {
    let reader = outcome.failures.iter().find(|it| it.kind == FailureKind::Input).map(|it| &it.step);
    reader.or(outcome.subgraph.as_ref().filter(|_| outcome.exit_code.is_none()))
}

fn leads_to_once_command(program: &Program, graph: GraphId, labels: &[&str], has_bad_input: bool) -> bool {
    program.graphs[graph as usize].nodes.iter().any(|node| {
        let own: Vec<&str> = node.label.split('/').filter(|label| !label.is_empty()).collect();
        let Some(rest) = labels.strip_prefix(&own[..]) else { return false };
        let leads = |body: &GraphId| leads_to_once_command(program, *body, rest, has_bad_input);
        match &node.op {
            Op::Command(command) => {
                rest.is_empty()
                    && (has_bad_input || !command.has(CommandOption::Restart))
                    && (command.has(CommandOption::Once) || command.has(CommandOption::Live))
            }
            Op::Scope { body, .. } | Op::Each { body, .. } => leads(body),
            Op::If { then, otherwise, .. } => leads(then) || leads(otherwise),
            Op::Value | Op::Builtin { .. } => false,
        }
    })
}
