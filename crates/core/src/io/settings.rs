//! What a user chooses for a run, and the limits that follow from it.

use offshoot_fleet::Policy;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The same on every engine of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// Ignore every `on`.
    pub single: bool,
    pub lease: Duration,
    /// The most engines that one subgraph may lose.
    pub attempts: u32,
    /// How long a machine lasts on average, if the user says. Second copies are then made before any engine is lost.
    pub machine_life: Option<Duration>,
    /// Whether data goes straight from its producer's engine to its consumer's, or through each engine between
    /// them in the tree.
    pub direct: bool,
    /// The longest that `main` may run in one incarnation.
    pub timeout: Option<Duration>,
    /// The longest that `finally` may run.
    pub finally_timeout: Duration,
    /// How long a command that is being stopped has between SIGTERM and SIGKILL.
    pub grace: Duration,
    /// The names of `once` and `live` commands that may start in this incarnation although they did in an earlier one.
    pub again: Vec<String>,
    /// The journal is from a copy of the run's state, so any of those commands may have started without its knowledge.
    pub is_state_a_copy: bool,
    /// It is one for certain, and doesn't only lack a seal, as most states of earlier releases do.
    pub is_seal_broken: bool,
    /// Whether the orchestrator would outlive the root.
    pub has_outside_orchestrator: bool,
    /// Makes the ids of this run's steps differ from any other's.
    pub step_seed: [u8; 32],
    /// The same for those of this root's `finally`. A copied state may count a root twice.
    pub root_seed: u64,
    /// The run's number in its group.
    pub fence: Option<u64>,
    /// Tells one request to run or resume from the next, if several roots may start for it unasked. Failures stand
    /// until it changes.
    pub request: Option<u64>,
    pub policy: Policy,
    pub limits: Limits,
}

/// Sizes in bytes. Any positive values give right answers: they only trade memory for speed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// The process's resident size that the budget aims to stay under, with all that it doesn't count itself.
    pub resident_bytes: u64,
    /// Stream data in memory, over the whole engine.
    pub buffer_bytes: u64,
    /// All else in memory: graphs, values and built-ins. Beyond it they wait or spill, unless they are the oldest work.
    pub work_bytes: u64,
    /// What of that can't wait or spill, at most. More ends the run. At least twice `work_bytes`.
    pub held_bytes_max: u64,
    /// Stream data on disk, over the whole engine.
    pub spool_bytes: u64,
    /// One value, or one treatment's own buffers.
    pub value_bytes_max: u64,
    /// How far a producer may run ahead of its slowest reader while few connections share the buffer.
    pub window_bytes_max: u64,
    /// Every connection's reserved share, and all that one may hold for an engine that hasn't arrived.
    pub window_bytes_min: u64,
    /// What a treatment is asked to emit in one step, and what one message carries.
    pub chunk_bytes_max: u64,
    /// What is spooled in one write.
    pub page_bytes: u64,
    /// How much a treatment reads and writes between two checkpoints.
    pub checkpoint_every_bytes: u64,
    /// A complete connection up to this size travels inside control messages and checkpoints.
    pub whole_bytes_max: u64,
    /// A finished command's output is copied to the run's state if it is at most this much for each second of its work.
    pub copy_bytes_a_worked_second: u64,
    /// A stream between two commands is no longer kept for a loss once it is this long, and has come at this rate.
    pub fleeting_bytes_min: u64,
    pub fleeting_bytes_a_second_min: u64,
    /// The smallest piece that travels by reference.
    pub lend_bytes_min: u64,
}

impl Limits {
    /// The smallest `memory` that the limits fit in.
    pub const MEMORY_MIN: u64 = 64 * MIB;

    /// Limits that keep an engine's resident size under `memory`. What the budget leaves is for the program's own
    /// code, threads, sockets and the allocator's slack.
    pub fn new(memory: u64, spool: u64) -> Self {
        let buffer_bytes = memory.saturating_sub(48 * MIB) / 2;
        let held_bytes_max = (memory / 8 * 5).saturating_sub(12 * MIB);
        Self {
            // The rest is for the guard, and for what is taken between two readings, such as the chunks of fast outputs.
            resident_bytes: (memory / 8 * 7).saturating_sub(12 * MIB),
            buffer_bytes,
            work_bytes: held_bytes_max / 2,
            held_bytes_max,
            spool_bytes: spool,
            value_bytes_max: memory / 16,
            window_bytes_max: (buffer_bytes / 4).min(32 * MIB),
            window_bytes_min: 4 * KIB,
            chunk_bytes_max: (buffer_bytes / 64).min(MIB),
            page_bytes: (buffer_bytes / 32).min(2 * MIB),
            // A stored source is trimmed no closer than a few checkpoints.
            checkpoint_every_bytes: (spool / 16).clamp(MIB, 4 * MIB),
            whole_bytes_max: 4 * KIB,
            copy_bytes_a_worked_second: 5_000_000,
            fleeting_bytes_min: 64 * MIB,
            fleeting_bytes_a_second_min: 100_000_000,
            lend_bytes_min: 2 * KIB,
        }
    }
}
