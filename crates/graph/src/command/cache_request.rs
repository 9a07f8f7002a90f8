//! What a `cache: true` command asks of the cache. The planner makes each request a command of its own, which the root
//! carries out, so a hit is recovered like any other attempt.

use crate::{CommandOption, Graph, GraphId, Needs, Op, Provenance};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Tells a step from every other of its run. Its attempts share it.
pub type StepId = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheTask {
    /// Its inputs are the digests of the command's. On a hit it sends `Hit`, and then all that the command did. On a
    /// miss it gives nothing, and is accepted with [`CacheRequest::MISS`]. It is `Lost` if the entry fails it halfway.
    Fetch,
    /// Its inputs are those digests, then each output that is read, and last the status. It never fails.
    Keep,
    /// Like `Fetch`, from the run that `--reuse` names. Its digests leave out the order of files' times.
    Reuse,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CacheRequest {
    pub task: CacheTask,
    /// Whether the program reads `stdout`, `stderr` and `files`.
    pub outputs: [bool; 3],
    /// The names of the command's steps, if it has any.
    pub steps: Vec<String>,
    /// The command's name. This and the rest are known only when it starts.
    pub name: String,
    /// What the nearest hand-off around it asks for.
    pub needs: Option<Needs>,
    /// A digest of all that the program gives the command but its inputs.
    pub identity: [u8; 32],
    pub step: StepId,
    /// What the command has waited for before it could start.
    pub awaited: Provenance,
}

impl CacheRequest {
    pub const MISS: i64 = 1;
    /// Stands for the digest of an input that rests on an attempt of this run. `--reuse` has no result for that.
    pub const NEW_INPUT: &str = "new";

    /// Whether it has needs that only an orchestrator matches.
    pub fn asks_for_kind_of_host(&self) -> bool {
        self.needs.as_ref().is_some_and(|needs| needs.has_gpus() || !needs.tags.is_empty())
    }
}

/// The system and processor of this engine.
pub fn platform() -> String {
    crate::Platform::own().to_string()
}

/// Whether a hand-off of this body needs an engine only for a miss: it has commands, and all of them are cached.
/// It then runs where it stands, and each command that misses is handed off in its stead.
pub fn waits_for_miss(graphs: &[Graph], body: GraphId) -> bool {
    let (mut seen, mut pending, mut has_command) = (BTreeSet::from([body]), vec![body], false);
    while let Some(id) = pending.pop() {
        for node in &graphs[id as usize].nodes {
            match &node.op {
                Op::Command(command) if command.has(CommandOption::Cache) => has_command = true,
                Op::Command(_) => return false,
                &Op::Scope { body, .. } | &Op::Each { body, .. } => pending.extend(seen.insert(body).then_some(body)),
                &Op::If { then, otherwise, .. } => {
                    pending.extend([then, otherwise].into_iter().filter(|&id| seen.insert(id)))
                }
                Op::Value | Op::Builtin { .. } => {}
            }
        }
    }
    has_command
}
