//! What the root tells its user, and what the user can ask of it.

use offshoot_fleet::EngineId;
use serde::{Deserialize, Serialize};

/// The events about engines and commands. Those about outputs come from the sinks' storage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    EngineRequested {
        subgraph: String,
        parent: EngineId,
        attempt: u32,
    },
    EngineStarted {
        engine: EngineId,
        parent: EngineId,
        depth: u32,
        host: std::net::IpAddr,
        host_name: Option<String>,
        pid: u32,
        subgraph: String,
        attempt: u32,
        origin: Origin,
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
        origin: Origin,
        waited: Vec<Waited>,
        once: bool,
        /// It is an earlier attempt's process, which lay dormant and now carries on.
        thawed: bool,
    },
    /// It has its answer, or has timed out.
    ApprovalEnded {
        name: String,
        origin: Origin,
    },
    /// One of a command's `steps`.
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
        /// Why it failed, if its status doesn't say.
        reason: Option<String>,
        exit_code: Option<i64>,
        seconds: f64,
        usage: offshoot_graph::Usage,
        findings: Box<offshoot_graph::Findings<String>>,
    },
    /// A `try` has caught one in this job. Each engine says so once, before the job has finished.
    FailureCaught {
        job: String,
    },
    /// A name at the top of `main` or `finally` that has commands. Only a failure may yet be taken back.
    JobFinished {
        name: String,
        failed_step: Option<String>,
    },
}

/// Where a command or a hand-off stands in its run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The numbers of the items around it, outermost first. They tell apart items that share a label.
    pub items: Vec<u64>,
    /// `None` if they are too many to list.
    pub waits_for: Option<Vec<Dependency>>,
}

/// A command, or a subgraph with commands or hand-offs in it, that another waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dependency {
    pub name: String,
    pub items: Vec<u64>,
    pub what: Awaited,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// A block or an item.
    Value,
    /// All of which a command needs before it runs.
    Files,
    /// It is read as it comes.
    Stream,
    /// In the `width` of an `each`, which one of its items must leave.
    Place,
    /// What the approval itself waits for is listed too.
    Approval,
}

/// A wait that ended before a command started. It began when the one before it ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waited {
    pub what: Delay,
    /// From its end to the command's start, less the time that messages were on their way.
    pub micros_ago: u64,
    /// What the input came from, or who had the slot.
    pub on: Vec<Dependency>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delay {
    /// A block or an item.
    Input,
    /// On a pool's engine, or in the `width` of an `each`.
    Slot,
    Engine,
}

/// How an attempt at a command ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CommandEnding {
    /// Its status was accepted.
    Succeeded,
    Failed,
    /// The run had no more use for it.
    Stopped,
    /// With its engine, or with the cache's entry.
    Lost,
    /// Its result was taken from the cache.
    Cached,
}

/// Why a running subgraph left an engine that is sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveReason {
    /// The user named it.
    HandOff,
    /// Everything is being moved off the engine.
    Drain,
    /// An earlier item needed its slot in a pool.
    GaveWay,
    /// Its command failed, and is tried again in its pool.
    Retry,
    /// Its engine is slow or silent, and a second attempt has succeeded first.
    Straggler,
    /// A command passed its `memory`, which has a larger size.
    Memory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Succeeded,
    Failed,
    Invalid,
    NoEngine,
    Diverged,
    OverLimit,
    Cancelled,
}

impl Status {
    pub const ALL: [Self; 7] = [
        Self::Succeeded,
        Self::Failed,
        Self::Invalid,
        Self::NoEngine,
        Self::Diverged,
        Self::OverLimit,
        Self::Cancelled,
    ];

    /// As events and programs spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Succeeded => "succeeded",
            Self::Failed => "failed",
            Self::Invalid => "invalid",
            Self::NoEngine => "no_engine",
            Self::Diverged => "diverged",
            Self::OverLimit => "over_limit",
            Self::Cancelled => "cancelled",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Status,
    /// It also stops `finally`, unless `main` is still to be stopped.
    Cancel,
    /// It never stops `finally`, so it can be repeated.
    CancelMain,
    /// Move the running subgraph of this name. It is answered once the move is under way.
    HandOff(String),
    /// It is answered once the move is under way.
    Drain(EngineId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Refused(String),
    Status(Vec<EngineReport>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EngineReport {
    pub engine: EngineId,
    /// `None` for the root, and for an engine that has no work yet.
    pub parent: Option<EngineId>,
    pub depth: u32,
    pub pid: u32,
    /// False if it didn't answer in time, so that the rest is empty.
    pub answered: bool,
    pub buffered_bytes: u64,
    pub spooled_bytes: u64,
    /// Those that would be frozen if an engine above it were lost, with results that would be kept.
    #[serde(default)]
    pub protected_commands: usize,
    /// The `once` and `live` commands that are running.
    #[serde(default)]
    pub once_commands: usize,
    /// Whether a command has failed there while the run keeps going. Another root would run it again.
    #[serde(default)]
    pub holds_failure: bool,
    /// What is unfinished there: the first thousand at most.
    pub parts: Vec<Part>,
}

impl EngineReport {
    /// Keeps a report small however many items are running.
    pub const PARTS_MAX: usize = 1000;

    /// The names of its `each`es that have items. They count as working, and their items' own steps say more.
    pub fn parts_with_items(&self) -> std::collections::BTreeSet<&str> {
        self.parts.iter().flat_map(|part| part.name.match_indices('[').map(|(end, _)| &part.name[..end])).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    pub wait: Wait,
    pub bytes_in: u64,
    pub bytes_out: u64,
}

/// What a part is waiting for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wait {
    /// It is working.
    Nothing,
    /// With the reason that it hasn't got one.
    Engine(String),
    /// It runs on this other engine.
    Delegate(EngineId),
    Input,
    /// It is a sink whose result is read, and that rests on this command, which is still running.
    Command(String),
    /// A reader on this engine.
    Reader,
    /// A reader on another engine.
    Credit,
    Disk,
    /// It is a command that is queued on a pool's engine, or waits for its last attempt to be gone.
    Turn,
    /// Its turn at the engine's memory.
    Memory,
    /// It is a command that has failed, and pauses before its next attempt.
    Retry,
    /// It is a command that has ended before an input that could still fail.
    RestOfInput,
    /// It is a source, and waits for the outside world.
    Source,
}

impl Wait {
    /// What the log and the status say of [`Self::RestOfInput`].
    pub const REST_OF_INPUT: &str = "has ended, and waits for the rest of its input, since a step before it could still \
        fail. To read less, put `take` before the command";
}
