//! The run's engines, from request to release, by kind.

use super::pace::Pace;
use crate::{Backlog, Decision, EngineId, Order, Priority, is_among};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A start that takes longer than this is worth hedging. A process on a busy machine takes less.
const SLOW_START: Duration = Duration::from_secs(1);

/// How many engines of a kind may be on their way and not yet slow. Thousands at once would starve their machines and the
/// root until their first leases ran out.
const FRESH_STARTS_MAX: usize = 96;
/// The same while no start has been quick, so that a storm of slow ones is asked for at once.
const UNPROVEN_STARTS_MAX: usize = 320;

/// An engine may die on its way with nobody to say so. Another is asked for after this long, and each time that
/// proves too soon, because starts do take minutes, after twice as long.
pub(super) const OVERDUE_FIRST: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// The orchestrator hasn't answered.
    Asked,
    Queued,
    Starting,
    /// So late that it is no longer counted on, though it may still arrive.
    Overdue,
    Idle,
    Working,
    /// Evicted or exited, but not yet reported lost.
    Leaving,
}

pub(super) struct Engine {
    pub needs: Needs,
    pub stage: Stage,
    /// When it was asked for or, if it was queued, when that ended.
    pub since: Duration,
    pub priority: Priority,
    /// When its lateness is next looked at.
    check_at: Option<Duration>,
    is_silent: bool,
    /// Whether it was asked for with the tags that its kind prefers.
    pub is_preferring: bool,
}

/// The orchestrator's word that it has no room.
#[derive(Clone)]
pub(super) struct Shortage {
    pub reason: String,
    pub among: Needs,
    /// As in [`crate::Notice::Queued`].
    pub holders: Option<BTreeSet<EngineId>>,
    pub is_far: bool,
}

impl Shortage {
    /// Whether the end of this engine of the run would free some of what is lacking.
    pub fn is_held_by(&self, engine: EngineId, needs: &Needs) -> bool {
        is_among(needs, &self.among) && self.holders.as_ref().is_none_or(|holders| holders.contains(&engine))
    }
}

#[derive(Default)]
pub(super) struct Kind {
    /// By stage, oldest first.
    engines: [BTreeSet<EngineId>; Stage::Leaving as usize + 1],
    /// Those on their way that aren't yet slow.
    fresh: BTreeSet<EngineId>,
    pub pace: Pace,
    /// Wants that are expected, and haven't come yet.
    pub foreseen: usize,
    /// How many of those the latest item of a graph has said will follow it.
    pub followers: usize,
    /// The same for hand-offs that wait for a command, as of the last plan.
    pub scheduled: usize,
    /// By the parent that has them.
    pub backlogs: BTreeMap<EngineId, Backlog>,
    /// When one was last foreseen or wanted.
    pub wanted_at: Duration,
    /// The most that were needed at once.
    pub peak: usize,
    /// The most that were missing at once, since none was.
    pub missing_peak: usize,
    /// Why the last request failed, unless an engine has arrived since.
    pub trouble: Option<String>,
    /// Whether that refusal was permanent.
    pub hopeless: bool,
    /// As in [`crate::Notice::TurnedAway`], until a request is accepted or queued.
    pub is_turned_away: bool,
    /// From when a request is queued until every want has an engine on its way.
    pub shortage: Option<Shortage>,
    /// A kind that is short of the same capacity, and is wanted more urgently.
    pub behind: Option<Needs>,
    /// When something may next be given back to make room for it.
    pub relief_at: Duration,
    /// When an engine last arrived, or its wants last waited for capacity.
    pub served_at: Duration,
    /// When it last waited for capacity that the run was seen to be freeing.
    pub excused_at: Duration,
    /// Until then, it is asked for without the tags that it prefers.
    pub makes_do_until: Duration,
}

impl Kind {
    pub fn at(&self, stage: Stage) -> &BTreeSet<EngineId> {
        &self.engines[stage as usize]
    }

    pub fn count(&self, stages: &[Stage]) -> usize {
        stages.iter().map(|&stage| self.at(stage).len()).sum()
    }

    /// Requests that have no place yet.
    pub fn open(&self) -> usize {
        self.count(&[Stage::Asked, Stage::Queued])
    }

    /// Engines that have a place, but no subgraph.
    pub fn unused(&self) -> usize {
        self.count(&[Stage::Starting, Stage::Idle])
    }

    /// The newest at the first of these stages that has any.
    pub fn newest(&self, stages: &[Stage]) -> Option<EngineId> {
        stages.iter().find_map(|&stage| self.at(stage).last().copied())
    }

    /// Keeps no more than this for wants that have yet to come.
    pub fn limit_foresight(&mut self, most: usize) {
        let items = std::mem::take(&mut self.backlogs).values().map(|it| it.items as usize).sum();
        self.foreseen = self.foreseen.max(items).min(most);
    }

    pub fn is_short(&self) -> bool {
        self.shortage.is_some() || self.behind.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.foreseen + self.scheduled + self.backlogs.len() == 0 && self.engines.iter().all(BTreeSet::is_empty)
    }
}

#[derive(Default)]
pub(super) struct Stock {
    pub kinds: BTreeMap<Needs, Kind>,
    pub decisions: VecDeque<Decision>,
    /// The longest that any start has taken.
    pub start_time_max: Duration,
    engines: BTreeMap<EngineId, Engine>,
    last: EngineId,
    checks: BTreeSet<(Duration, EngineId)>,
    overdue_after: Duration,
    overdue_after_max: Duration,
    pub arrivals: u64,
    quick_starts: u64,
    pub slow_starts: u64,
    /// The time of the engines that have been released.
    spent: BTreeMap<Needs, Duration>,
}

impl Stock {
    pub fn new(root: EngineId, overdue_after_max: Duration) -> Self {
        let overdue_after_max = overdue_after_max.max(2 * SLOW_START);
        Self { last: root, overdue_after: overdue_after_max.min(OVERDUE_FIRST), overdue_after_max, ..Self::default() }
    }

    pub fn get(&self, engine: EngineId) -> Option<&Engine> {
        self.engines.get(&engine)
    }

    pub fn kind(&mut self, needs: &Needs) -> &mut Kind {
        self.kinds.entry(needs.clone()).or_default()
    }

    pub fn starts_are_slow(&self) -> bool {
        self.slow_starts > self.quick_starts
    }

    /// How many more may be asked for. Quick starts go at the pace of arrivals, and slow ones double with each round.
    pub fn room_to_start(&self, needs: &Needs) -> usize {
        let least = if self.quick_starts == 0 { UNPROVEN_STARTS_MAX } else { FRESH_STARTS_MAX };
        let most = least + self.slow_starts.saturating_sub(self.quick_starts) as usize;
        most.saturating_sub(self.kinds.get(needs).map_or(0, |kind| kind.fresh.len()))
    }

    /// When the oldest overdue engine of a kind was asked for, if no engine of the run has ever arrived.
    pub fn silent_since(&self, needs: &Needs) -> Option<Duration> {
        let oldest = self.kinds.get(needs)?.at(Stage::Overdue).first().filter(|_| self.arrivals == 0)?;
        Some(self.engines[oldest].since)
    }

    pub fn new_id(&mut self) -> EngineId {
        self.last += 1;
        self.last
    }

    fn add(&mut self, engine: EngineId, needs: &Needs, stage: Stage, since: Duration, priority: Priority) {
        self.engines.insert(
            engine,
            Engine {
                needs: needs.clone(),
                stage,
                since,
                priority,
                check_at: None,
                is_silent: false,
                is_preferring: false,
            },
        );
        self.kind(needs).engines[stage as usize].insert(engine);
    }

    /// For one that was woken, which says nothing of how long a start takes.
    pub fn add_working(&mut self, engine: EngineId, needs: &Needs, since: Duration) {
        self.add(engine, needs, Stage::Working, since, Priority::Wanted);
    }

    pub fn ask(&mut self, now: Duration, needs: &Needs, priority: Priority) {
        let engine = self.new_id();
        self.add(engine, needs, Stage::Asked, now, priority);
        self.note_fresh(now, engine);
        let kind = self.kind(needs);
        let is_preferring = !needs.prefer.is_empty() && kind.makes_do_until <= now && !kind.is_short();
        self.engines.entry(engine).and_modify(|record| record.is_preferring = is_preferring);
        self.decisions.push_back(Decision::Order(Order::Start {
            engine,
            needs: needs.to_ask_for(is_preferring),
            priority,
        }));
    }

    pub fn prioritize(&mut self, engine: EngineId, priority: Priority) {
        if let Some(record) = self.engines.get_mut(&engine).filter(|record| record.priority != priority) {
            record.priority = priority;
            self.decisions.push_back(Decision::Order(Order::Start {
                engine,
                needs: record.needs.to_ask_for(record.is_preferring),
                priority,
            }));
        }
    }

    pub fn advance(&mut self, now: Duration, engine: EngineId, stage: Stage) {
        let Some(record) = self.engines.get_mut(&engine) else { return };
        let before = std::mem::replace(&mut record.stage, stage);
        if let Some(kind) = self.kinds.get_mut(&record.needs) {
            kind.engines[before as usize].remove(&engine);
            kind.engines[stage as usize].insert(engine);
        }
        if before == Stage::Queued {
            record.since = now;
        }
        if stage == Stage::Idle {
            // Patience grew while nothing was known of how long a start takes.
            self.arrivals += 1;
            if self.arrivals == 1 {
                self.overdue_after = OVERDUE_FIRST;
            }
            self.overdue_after = self.overdue_after.max(2 * (now - record.since)).min(self.overdue_after_max);
            self.start_time_max = self.start_time_max.max(now - record.since);
            self.quick_starts += u64::from(now - record.since < SLOW_START);
        }
        match (before, stage) {
            (Stage::Queued, Stage::Starting) => self.note_fresh(now, engine),
            (_, Stage::Starting) => {}
            _ => self.check_at(engine, None),
        }
    }

    pub fn release(&mut self, now: Duration, engine: EngineId) {
        self.check_at(engine, None);
        let Some(record) = self.engines.remove(&engine) else { return };
        self.kind(&record.needs).engines[record.stage as usize].remove(&engine);
        *self.spent.entry(record.needs.clone()).or_default() += record.cost(now);
        let (unused, silent) = (record.stage < Stage::Working, record.is_silent);
        self.decisions.push_back(Decision::Order(Order::Release { engine, unused, silent }));
    }

    pub fn shun(&mut self, engine: EngineId) {
        if self.engines.get(&engine).is_some_and(|record| record.stage >= Stage::Idle) {
            self.decisions.push_back(Decision::Order(Order::Shun { engine }));
        }
    }

    pub fn write_off(&mut self, engine: EngineId) {
        self.engines.entry(engine).and_modify(|record| record.is_silent = true);
    }

    pub fn release_all(&mut self, now: Duration) {
        while let Some(&engine) = self.engines.keys().next() {
            self.release(now, engine);
        }
        self.kinds.clear();
    }

    /// Notes the starts that have become slow or overdue.
    pub fn check_starts(&mut self, now: Duration) {
        let mut none_has_come = false;
        while let Some(&(at, engine)) = self.checks.first().filter(|(at, _)| *at <= now) {
            let record = &self.engines[&engine];
            let overdue_at = record.since.saturating_add(self.overdue_after);
            if at < overdue_at {
                self.slow_starts += u64::from(record.stage == Stage::Starting);
                self.check_at(engine, Some(overdue_at));
            } else {
                self.advance(now, engine, Stage::Overdue);
                none_has_come = self.arrivals == 0;
            }
        }
        if none_has_come {
            self.overdue_after = (self.overdue_after * 2).min(self.overdue_after_max);
        }
        let late = self.kinds.values().flat_map(|kind| [kind.at(Stage::Starting), kind.at(Stage::Overdue)]);
        let waited = late.filter_map(BTreeSet::first).map(|engine| now - self.engines[engine].since).max();
        self.start_time_max = self.start_time_max.max(waited.unwrap_or_default());
    }

    pub fn next_check(&self) -> Option<Duration> {
        self.checks.first().map(|(at, _)| *at)
    }

    pub fn engine_time(&self, now: Duration) -> Duration {
        self.spent.values().copied().chain(self.engines.values().map(|engine| engine.cost(now))).sum()
    }

    pub fn engine_time_by_kind(&self, now: Duration) -> BTreeMap<Needs, Duration> {
        let mut times = self.spent.clone();
        for engine in self.engines.values() {
            *times.entry(engine.needs.clone()).or_default() += engine.cost(now);
        }
        times
    }

    fn note_fresh(&mut self, now: Duration, engine: EngineId) {
        self.check_at(engine, Some(now + SLOW_START));
        self.kinds.get_mut(&self.engines[&engine].needs).map(|kind| kind.fresh.insert(engine));
    }

    fn check_at(&mut self, engine: EngineId, at: Option<Duration>) {
        let Some(record) = self.engines.get_mut(&engine) else { return };
        self.kinds.get_mut(&record.needs).map(|kind| kind.fresh.remove(&engine));
        if let Some(old) = std::mem::replace(&mut record.check_at, at) {
            self.checks.remove(&(old, engine));
        }
        self.checks.extend(at.map(|at| (at, engine)));
    }
}

impl Engine {
    /// A queued request is not an engine yet.
    fn cost(&self, now: Duration) -> Duration {
        if self.stage == Stage::Queued { Duration::ZERO } else { now.saturating_sub(self.since) }
    }
}
