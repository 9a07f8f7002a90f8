//! What the scheduler knows of one run.

use super::TeamName;
use crate::backend::Key;
use crate::protocol::Session;
use offshoot_fleet::{EngineId, Priority, RunnerId, is_among};
use offshoot_graph::Needs;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A run is of the next length each time that its engine time has grown by this factor. Past the last, all are alike, so
/// that a long run is held back by a newcomer for only so long.
const SHORTEST: Duration = Duration::from_secs(16);
const LENGTH_FACTOR: u32 = 4;
const LENGTH_MAX: u32 = 5;
/// A run shows its width at once, and its length only later. Each engine beside its first counts as this much from the start.
const PRESUMED_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Run {
    /// On the scheduler's clock, so negative for a run that is older than the scheduler.
    pub born_ms: i128,
    /// As in [`crate::backend::Launch::is_inherited`].
    pub is_inherited: bool,
    pub team: TeamName,
    /// As in [`crate::backend::Launch::program`].
    pub program: Option<u64>,
    /// Its release, unless that is the orchestrator's.
    pub other_version: Option<String>,
    pub priority: i32,
    /// The `born_ms` that it is ranked by, if priorities have given it that of another run of its team.
    pub swapped_ms: Option<i128>,
    /// That of the run whose root this is, if it is known, and where that root reached the orchestrator.
    pub id: String,
    pub reached_at: String,
    /// Its id at its service, if it has one.
    pub served_as: String,
    /// When an older run of its team last ended, which put it behind other teams' runs.
    pub requeued_ms: Option<i128>,
    /// None for a run that is known only from engines that a back end found.
    pub bootstrap: Option<Arc<[u8]>>,
    /// As it said in its greeting.
    pub grace: Option<Duration>,
    pub absent_since: Option<Duration>,
    /// It is forgotten once its engines are gone.
    pub closed: bool,
    /// Each of these holds a place.
    pub engines: BTreeMap<EngineId, Engine>,
    /// Those that it left dormant under an earlier orchestrator, and that the back end has yet to find.
    pub unfound_runners: BTreeSet<EngineId>,
    pub census: super::quiet::Census,
    /// When it was last asked for its idle engines.
    pub tidied_at: Option<Duration>,
    /// When it was asked for a working engine, if it has released none since.
    pub pressed_at: Option<Duration>,
    /// What it last said that it lacks.
    pub unmet: Vec<(Needs, u32)>,
    /// Why the back end last refused it each of those, for an overview.
    pub refusals: BTreeMap<Needs, String>,
    /// How long it has proved to be, from 0, as of its last change or review.
    pub length: u32,
    /// The most engines that it has held and asked for at once.
    width: usize,
    /// All that it has had until `counted_at`.
    engine_time: Duration,
    counted_at: Duration,
    waiting: BTreeMap<EngineId, Waiting>,
    /// The same requests by kind, most urgent first.
    kinds: BTreeMap<Needs, BTreeSet<(Reverse<Priority>, EngineId)>>,
}

pub(super) struct Engine {
    pub needs: Needs,
    /// Whether the back end knows of it.
    pub confirmed: bool,
    pub stopping: bool,
    /// Whether its run can give it back between items.
    pub is_offered: bool,
    /// The first engine that its process was. It may be unknown after a restart.
    pub runner: Option<RunnerId>,
    /// When it was granted, until it has arrived.
    pub granted_at: Option<Duration>,
    /// Its number among this orchestrator's grants.
    pub grant: Option<u64>,
    /// When its run was last asked for it as an [excess](super::excess).
    pub asked_back_at: Option<Duration>,
}

impl Engine {
    pub fn new(needs: Needs, confirmed: bool) -> Self {
        let (runner, granted_at, grant, asked_back_at) = Default::default();
        Self { needs, confirmed, stopping: false, is_offered: false, runner, granted_at, grant, asked_back_at }
    }
}

pub(super) struct Waiting {
    pub needs: Needs,
    pub priority: Priority,
    pub since: Duration,
    pub delay: Duration,
}

/// A request's place within its team: the least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub priority: Reverse<Priority>,
    /// Its run's priority, length and engines. All are zero for essential requests, which go by seniority alone.
    run_priority: Reverse<i32>,
    pub length: u32,
    share: usize,
    seniority: Seniority,
    pub key: Key,
}

/// Decides which of two stuck runs gives way: the greater. Within a team it is the order of their priorities and ages. It changes only
/// when a run begins or ends, so two runs can't take engines from each other for ever.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Seniority {
    queued_ms: i128,
    pub born_ms: i128,
    run_priority: Reverse<i32>,
}

impl Rank {
    /// Between the essential requests and the others.
    pub const BEFORE_WANTED: Self = Self {
        priority: Reverse(Priority::Wanted),
        run_priority: Reverse(i32::MAX),
        length: 0,
        share: 0,
        seniority: Seniority { queued_ms: i128::MIN, born_ms: 0, run_priority: Reverse(0) },
        key: Key { session: Session(0), engine: 0 },
    };
}

impl Run {
    /// Call it before its number of engines changes.
    pub fn count_engine_time(&mut self, now: Duration) {
        (self.engine_time, self.counted_at) = (self.engine_time_at(now), now);
    }

    fn engine_time_at(&self, now: Duration) -> Duration {
        self.engine_time + now.saturating_sub(self.counted_at) * self.engines.len() as u32
    }

    pub fn length_at(&self, now: Duration) -> u32 {
        let time = self.engine_time_at(now).max(PRESUMED_TIME * self.width.saturating_sub(1) as u32);
        (0..LENGTH_MAX).find(|&length| time < SHORTEST * LENGTH_FACTOR.pow(length)).unwrap_or(LENGTH_MAX)
    }

    pub fn seniority(&self) -> Seniority {
        let born_ms = self.swapped_ms.unwrap_or(self.born_ms);
        Seniority { queued_ms: self.requeued_ms.unwrap_or(born_ms), born_ms, run_priority: Reverse(self.priority) }
    }

    pub fn take_seniority(&mut self, Seniority { queued_ms, born_ms, .. }: Seniority) {
        (self.requeued_ms, self.swapped_ms) = (Some(queued_ms), Some(born_ms));
    }

    pub fn len(&self) -> usize {
        self.engines.len() + self.waiting.len()
    }

    pub fn knows(&self, engine: EngineId) -> bool {
        self.is_waiting(engine) || self.engines.contains_key(&engine)
    }

    pub fn is_waiting(&self, engine: EngineId) -> bool {
        self.waiting.contains_key(&engine)
    }

    pub fn waiting(&self, engine: EngineId) -> &Waiting {
        &self.waiting[&engine]
    }

    pub fn waiting_for(&self, needs: &Needs) -> impl Iterator<Item = EngineId> {
        self.kinds.get(needs).into_iter().flatten().map(|&(_, engine)| engine)
    }

    pub fn add_waiting(&mut self, engine: EngineId, waiting: Waiting) {
        self.kinds.entry(waiting.needs.clone()).or_default().insert((Reverse(waiting.priority), engine));
        self.waiting.insert(engine, waiting);
        self.width = self.width.max(self.len());
    }

    pub fn take_waiting(&mut self, engine: EngineId) -> Option<Waiting> {
        let waiting = self.waiting.remove(&engine)?;
        let kind = self.kinds.get_mut(&waiting.needs)?;
        kind.remove(&(Reverse(waiting.priority), engine));
        if kind.is_empty() {
            self.kinds.remove(&waiting.needs);
        }
        Some(waiting)
    }

    pub fn clear_waiting(&mut self) {
        self.unmet.clear();
        self.waiting.clear();
        self.kinds.clear();
    }

    /// The rank of its most urgent request of each kind.
    pub fn ranks(&self, session: Session) -> Vec<(Needs, Rank)> {
        let rank = |&(priority, engine): &(Reverse<Priority>, EngineId)| {
            let (run_priority, length, share) = if priority.0 == Priority::Essential {
                (Reverse(0), 0, 0)
            } else {
                (Reverse(self.priority), self.length, self.engines.len())
            };
            Rank { priority, run_priority, length, share, seniority: self.seniority(), key: Key { session, engine } }
        };
        self.kinds.iter().filter_map(|(needs, requests)| Some((needs.clone(), rank(requests.first()?)))).collect()
    }

    /// Whether it waits for an essential engine, and so may never free those that it has.
    pub fn is_stuck(&self) -> bool {
        self.kinds.values().any(|requests| requests.first().is_some_and(|first| first.0.0 == Priority::Essential))
    }

    pub fn is_without_engines(&self) -> bool {
        self.engines.values().all(|engine| engine.stopping)
    }

    /// Whether a place that it holds is about to be free.
    pub fn is_shrinking(&self) -> bool {
        self.engines.values().any(|engine| engine.stopping)
    }

    /// Whether a place that it gave up would come straight back, and not go to this run of its team.
    pub fn goes_before(&self, waiter: &Self, is_essential: bool) -> bool {
        self.priority > waiter.priority
            || self.priority == waiter.priority && !is_essential && self.length < waiter.length
    }

    pub fn held_among(&self, among: &Needs) -> usize {
        self.engines.values().filter(|engine| is_among(&engine.needs, among)).count()
    }
}
