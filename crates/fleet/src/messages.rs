//! What the broker hears and says.

use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Unique within a run. The broker counts up from the root's.
pub type EngineId = u64;

/// A process whose commands can outlast its engine. It is the id of the first engine that the process was.
pub type RunnerId = EngineId;

/// Random, and what its orchestrator knows a root by.
pub type RootName = u64;

/// The longest that an attempt stays frozen. It may hold memory, ports and locks in other systems all that while.
pub const DORMANCY_MAX: std::time::Duration = std::time::Duration::from_secs(120);

/// A parent's need for one engine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// Unique among the wants that are waiting.
    pub id: u64,
    pub parent: EngineId,
    pub subgraph: String,
    /// The item numbers of the enclosing `each`es, outermost first: lower is more urgent.
    pub items: Vec<u64>,
    /// Its subgraph's place in the program. A step never needs the output of one whose path sorts after its own.
    pub path: Vec<u64>,
    #[serde(with = "offshoot_graph::with_preference")]
    pub needs: Needs,
    /// A pool's second or later engine, or a move. The run can finish without it, so it never ends the run as
    /// `no_engine`, and is given back first.
    pub optional: bool,
    /// Whether it is for a move. Its subgraph can't go back, so once it has an engine it is no longer optional.
    pub moves: bool,
    /// Whether its subgraph has hand-offs of its own.
    pub nests: bool,
    /// For an item of a graph: how many more are expected to want such an engine.
    pub followers: Option<u32>,
    /// An engine that has gone silent, whose place it will take.
    pub replaces: Option<EngineId>,
    /// Where its parent believes its subgraph's commands to lie dormant.
    pub dormant: Option<RunnerId>,
}

/// What a run that has no engine waits for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shortfall {
    /// The most urgent of those that wait.
    pub subgraph: String,
    pub needs: Needs,
    pub engines: u32,
    /// The orchestrator's.
    pub reason: String,
    pub deadline: std::time::Duration,
    pub deadline_left: std::time::Duration,
}

/// How far a command has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Milestone {
    Began,
    /// It has succeeded, or its files have begun to come.
    Delivered,
    Failed,
    /// The attempt is over, whether or not it had got to one of those.
    Ended,
}

/// How much a run needs an engine. An orchestrator that is short of capacity serves the highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Nothing waits for it yet: it is foreseen, extra or spare.
    Ahead,
    /// A subgraph waits for it, but the run goes on meanwhile.
    Wanted,
    /// The run may be unable to finish without it.
    Essential,
}

/// From a run to its orchestrator. Either may be repeated without harm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// Repeated for a queued engine when its priority changes.
    Start { engine: EngineId, needs: Needs, priority: Priority },
    /// Cancels the request, or ends the engine: at once if it is `unused` or `silent`, and otherwise after time to stop
    /// by itself.
    Release { engine: EngineId, unused: bool, silent: bool },
    /// It has reached the root, so its machine works.
    Arrived { engine: EngineId },
    /// It is a pool's second or later engine, which can be given back between items.
    Offer { engine: EngineId },
    /// It has gone silent or been lost, so the run's next engines had better be on other machines.
    Shun { engine: EngineId },
    /// The wants of each kind that have no engine on its way, since only a few are kept in the queue.
    Unmet { engines: Vec<(Needs, u32)> },
    /// These earlier roots of the run have exited. Their engines are to act as if their leases had ended.
    Quiesce { roots: Vec<RootName> },
    /// Only a run whose engines offer tokens gives these.
    Dormancy(DormancyOrder),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DormancyOrder {
    /// The release that follows isn't to end the engine's process, which may lie dormant. It `is_irreplaceable` if it has a
    /// command that may not start again.
    Spare { engine: EngineId, is_irreplaceable: bool },
    /// As a start, but only this runner will do, once it is dormant. It is refused if that is known to be gone.
    Wake { engine: EngineId, runner: RunnerId },
    /// Any engine will do now in place of the runner that is to be woken as this one, so that may lose its place.
    Relent { engine: EngineId },
    /// Of the earlier roots' runners, only these have a command that may not start again, and that this root could thaw.
    Inherit { runners: Vec<RunnerId> },
    /// Ends the process, with all that is frozen there.
    Discard { runner: RunnerId },
}

/// From an orchestrator to a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// It has a place, and is starting. Its arrival implies this.
    Accepted { engine: EngineId },
    /// It waits for a place that the engines `among` these (see [`is_among`]) compete for.
    Queued {
        engine: EngineId,
        reason: String,
        among: Needs,
        /// Those of the run's own that hold what it lacks, if not all `among` these do. It is said again when they change.
        holders: Option<BTreeSet<EngineId>>,
        /// So many runs go first that a run with no engine had better wait without a root.
        is_far: bool,
    },
    /// It will not start, or the orchestrator has lost track of it. Unless `permanent`, another request may succeed.
    Refused { engine: EngineId, reason: String, permanent: bool },
    /// It is refused for now, like so many runs before this one that a run with no engine had better wait without a root.
    TurnedAway { engine: EngineId, reason: String },
    Exited {
        engine: EngineId,
        reason: String,
        /// Names a process of its commands that could not be killed. The run fails, or that would work beside its replacement.
        survivor: Option<String>,
    },
    /// Another run needs room. The run gives back its idle engines `among` these or, if there are none, one whose
    /// priority is at most `up_to`.
    Reclaim {
        among: Needs,
        up_to: Priority,
        /// Only these would help, if not all `among` those would.
        holders: Option<BTreeSet<EngineId>>,
    },
    /// Other runs wait. As their items end, these offered engines go until `keep` are left. It replaces the last such.
    GiveWay { engines: BTreeSet<EngineId>, keep: usize },
    /// These engines of the run hold the only room for an essential one, and would fit elsewhere.
    InTheWay { engines: Vec<EngineId> },
    /// The connection to the orchestrator has broken, or is back. It changes only how a wait is explained.
    Contact { is_lost: bool },
    /// Answers [`Order::Quiesce`], if it is sure that no command works on any engine that those roots ever had.
    Quiet,
}

/// What the broker's caller must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Send it to the orchestrator. After a `Release`, also tell the engine to stop if it has arrived.
    Order(Order),
    /// The want is over, and its parent owns the engine.
    Assign { want: u64, engine: EngineId },
    /// Give it back for capacity: treat it as lost, free of charge, and call `lost`.
    Evict { engine: EngineId },
    /// Tell `parent` its part of a [`Notice::GiveWay`].
    GiveWay { parent: EngineId, engines: BTreeSet<EngineId>, keep: usize },
    /// Its subgraph has nothing to do for a long while. Call `finished`, and have its parent ask again.
    Postpone { engine: EngineId },
    /// Have its parent take its output into the spool, so that it can end and free its place.
    Unload { engine: EngineId },
    /// It is about to give way to a step that it may read from. Have its parent keep its inputs whole, or the two
    /// would take turns for ever.
    KeepInputs { engine: EngineId },
    /// An engine that had arrived is gone: call `lost`.
    Exited { engine: EngineId, reason: String },
    /// Tell the user.
    Advise(String),
    /// The want is over, and the run fails.
    NoEngine { want: u64, message: String },
}

/// Without the digest that a run may have added.
fn image_name(needs: &Needs) -> Option<&str> {
    needs.image.as_ref()?.split('@').next()
}

/// Whether an engine with `needs` has or prefers every tag in `among`, its `os`, `arch` and `image` if given, and GPUs if it has any.
/// Every engine is among the default.
pub fn is_among(needs: &Needs, among: &Needs) -> bool {
    among.tags.iter().all(|tag| needs.tags.contains(tag) || needs.prefer.contains(tag))
        && (among.os.is_none() || among.os == needs.os)
        && (among.arch.is_none() || among.arch == needs.arch)
        && (among.image.is_none() || image_name(among) == image_name(needs))
        && (among.gpus.unwrap_or(0) == 0 || needs.to_ask_for(true).has_gpus())
}

/// Items that wait their turn on their parent's link, each of which will then want an engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    pub items: u32,
    /// The most that get their turn in a minute, once that is known.
    pub a_minute: Option<u32>,
}

impl Backlog {
    /// As many engines as a run is built for.
    pub const ITEMS_MAX: u32 = 1000;
}
