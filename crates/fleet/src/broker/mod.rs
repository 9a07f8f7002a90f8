//! The one place where a run asks for engines.
//!
//! Requests aren't tied to wants. Each kind of engine has a demand, [`supply`] keeps that many idle or on their way,
//! and whichever arrives goes to the most urgent want. When the orchestrator has no room, [`scarcity`] gives engines
//! back in the order that [`allocations`] defines, and [`jam`] makes the run go one step at a time. [`timing`] holds
//! back what has nothing to do yet. Calls only record what happened: `poll` works out what follows.

mod allocations;
mod backlogs;
mod clock;
mod deadline;
mod giving_way;
mod jam;
mod pace;
mod parking;
mod preferring;
mod scarcity;
mod schedule;
mod stock;
mod supply;
mod timing;
mod waking;

use crate::forecast::SiteId;
use crate::{Decision, EngineId, Notice, Policy, Want};
use allocations::{Allocation, Allocations, Criticality};
use clock::Clock;
use offshoot_graph::Needs;
use scarcity::Scarcity;
use schedule::Schedule;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use stock::{Shortage, Stage, Stock};

/// The most engines that are asked for ahead on one want's word.
const FOLLOWERS_MAX: usize = 2048;

/// It keeps the report to some kilobytes.
const UNMET_KINDS_MAX: usize = 64;

/// After any calls, take decisions from `poll` until there are none. Then call `tick` at `poll_timeout`.
pub struct Broker {
    policy: Policy,
    rng: fastrand::Rng,
    allocations: Allocations,
    stock: Stock,
    scarcity: Scarcity,
    schedule: Schedule,
    waking: waking::Waking,
    root: EngineId,
    root_worked_at: Duration,
    /// An engine that is working is reported to [`Self::progress`] more often than this.
    quiet_time: Duration,
    /// When a sound engine last lost its lease.
    overloaded_at: Option<Duration>,
    /// As in [`Self::carry_wait_over`].
    carried_wait: Option<(Needs, Duration)>,
    /// What the orchestrator last said of a shortage may no longer hold.
    is_out_of_contact: bool,
    clock: Clock,
    now: Duration,
    /// Whether anything has happened since the last plan.
    stale: bool,
    /// When the last plan runs out.
    wake_at: Option<Duration>,
}

impl Broker {
    /// An engine with no progress for `quiet_time` is taken to be waiting for another.
    pub fn new(policy: Policy, quiet_time: Duration, root: EngineId, seed: u64) -> Self {
        Self {
            // That leaves a second request as long as the first had.
            stock: Stock::new(root, policy.deadline / 2),
            policy,
            rng: fastrand::Rng::with_seed(seed),
            allocations: Allocations::default(),
            scarcity: Scarcity::default(),
            schedule: Schedule::default(),
            waking: waking::Waking::default(),
            root,
            root_worked_at: Duration::ZERO,
            quiet_time,
            overloaded_at: None,
            carried_wait: None,
            is_out_of_contact: false,
            clock: Clock::default(),
            now: Duration::ZERO,
            stale: false,
            wake_at: None,
        }
    }

    /// Replaces any waiting want with the same id.
    pub fn want(&mut self, now: Duration, want: Want) {
        self.unwant(now, want.id);
        want.replaces.into_iter().for_each(|engine| self.stock.shun(engine));
        // First, or it would count as one of the engines that are foreseen below it.
        let replaces = want.replaces.filter(|_| self.starts_max().is_none());
        self.take_want(want);
        replaces.into_iter().for_each(|engine| self.expect_loss(engine));
    }

    /// Asks at once for all that is below a silent engine, since that would be lost with it.
    fn expect_loss(&mut self, engine: EngineId) {
        let mut parents = vec![engine];
        let is_new = self.allocations.of_engine(engine).is_some_and(|id| !self.is_foreseen(&self.allocations[id]));
        while let Some(parent) = parents.pop().filter(|_| is_new) {
            let Some(id) = self.allocations.of_engine(parent) else { continue };
            self.allocations.note_doubted(self.now, id);
            parents.extend(self.allocations.children(parent).filter_map(|child| self.allocations[child].engine));
            if parent != engine {
                self.foresee_again(self.allocations[id].site, &self.allocations[id].want.needs.clone());
            }
        }
    }

    /// Whether an engine to replace the allocation's has been asked for already.
    fn is_foreseen(&self, allocation: &Allocation) -> bool {
        allocation.activity.doubted_at.is_some_and(|at| self.now < at + supply::FORESIGHT_MARGIN)
    }

    fn foresee_again(&mut self, site: Option<SiteId>, needs: &Needs) {
        match site.and_then(|site| self.schedule.later.get_mut(&site)) {
            Some(later) => later.renew(),
            None => self.foresee(needs, 1),
        }
    }

    fn allocate(&mut self, want: Want, site: Option<SiteId>) {
        let is_later = site.is_some_and(|site| self.schedule.later.contains_key(&site));
        let kind = self.stock.kind(&want.needs);
        kind.foreseen = match want.followers.filter(|_| self.policy.ask_ahead) {
            // Each count replaces the last, which had this want in it.
            Some(count) => {
                let count = (count as usize).min(FOLLOWERS_MAX);
                kind.foreseen.saturating_sub(std::mem::replace(&mut kind.followers, count).max(usize::from(!is_later)))
                    + count
            }
            None => kind.foreseen.saturating_sub(usize::from(!is_later)),
        };
        kind.wanted_at = self.now;
        kind.hopeless &= want.optional;
        self.allocations.add(self.now, want, site);
    }

    /// Does nothing if the want is over.
    pub fn unwant(&mut self, now: Duration, id: u64) {
        self.tick(now);
        self.stop_waking_for(id);
        self.drop_want(id);
    }

    fn drop_want(&mut self, id: u64) {
        self.schedule.later.values_mut().for_each(|later| _ = later.held.remove(&id));
        if let Some(allocation) = self.allocations.of_want(id) {
            self.allocations.remove(self.now, allocation);
        }
    }

    /// A new engine has dialled the root. False if it is no longer wanted, and should be told to stop.
    pub fn arrived(&mut self, now: Duration, engine: EngineId) -> bool {
        if self.waking.note_arrival(engine) {
            self.tick(now);
            return true;
        }
        let Some(record) = self.stock.get(engine) else { return false };
        if record.stage < Stage::Idle {
            let needs = record.needs.clone();
            self.tick(now);
            self.accepted(engine);
            let kind = self.stock.kind(&needs);
            kind.pace.arrived();
            kind.served_at = self.now;
            kind.trouble.take_if(|_| !kind.hopeless);
            self.stock.advance(self.now, engine, Stage::Idle);
        }
        true
    }

    /// The engine has moved data, or its command has worked, since the last call. While that goes on it may yet free
    /// its place, so a wait for that place doesn't count toward the deadline.
    pub fn progress(&mut self, now: Duration, engine: EngineId) {
        self.set_time(now);
        if engine == self.root {
            self.root_worked_at = self.now;
        } else if self.allocations.note_progress(self.now, engine) {
            self.excuse_waits_for(engine);
        }
    }

    /// The engine now works at this place, which may be later than the one that it was wanted for.
    pub fn working_on(&mut self, engine: EngineId, items: Vec<u64>, path: Vec<u64>) {
        self.allocations.set_place(self.now, engine, items, path);
    }

    /// The engine is about to start a `once` command, so neither it nor its ancestors are evicted until `unpin`.
    pub fn pin(&mut self, engine: EngineId) {
        self.stale = true;
        self.allocations.pin(self.now, engine);
    }

    /// The engine is about to start a `live` command. That may never end, so its work excuses no wait for its place.
    pub fn note_endless(&mut self, engine: EngineId) {
        self.allocations.note_endless(engine);
    }

    /// The outputs of one of its `once` commands are stored, so another attempt would only replay them.
    pub fn unpin(&mut self, engine: EngineId) {
        self.stale = true;
        self.allocations.unpin(self.now, engine);
    }

    /// The engine is silent and about to be released. It would never use its time to stop, so it gets none.
    pub fn write_off(&mut self, engine: EngineId) {
        self.stock.write_off(engine);
    }

    /// A sound engine has lost its lease. Many starts at once would add to whatever held it up.
    pub fn overloaded(&mut self, now: Duration) {
        self.tick(now);
        self.overloaded_at = Some(self.now);
    }

    /// Whether others wait for a place like this engine's.
    pub fn is_place_wanted(&self, engine: EngineId) -> bool {
        self.stock.get(engine).is_some_and(|record| self.is_crowded(&record.needs))
    }

    /// The engine is no longer needed. Its own wants are dropped.
    pub fn finished(&mut self, now: Duration, engine: EngineId) {
        self.tick(now);
        self.excuse_waits_for(engine);
        self.suggest_pool(engine);
        self.retire(engine);
    }

    /// One engine and then all its descendants, or an idle one. Their own wants are dropped.
    pub fn lost(&mut self, now: Duration, engines: &[EngineId]) {
        self.tick(now);
        let evicted = engines.first().is_some_and(|first| self.scarcity.evicted.contains(first));
        engines.first().filter(|_| !evicted).into_iter().for_each(|&first| self.stock.shun(first));
        for &engine in engines.iter().rev() {
            let ended = self.retire(engine);
            // The same subtree will be wanted again, and asking for all of it now costs one wait, not one a level.
            for allocation in ended {
                if !evicted && !self.is_foreseen(&allocation) {
                    self.foresee_again(allocation.site, &allocation.want.needs);
                } else if !evicted {
                    // Its replacement may have been queued for long, but only for the place that is now coming free.
                    self.stock.kind(&allocation.want.needs).relief_at = self.now + scarcity::RELEASE_TIME;
                }
            }
        }
    }

    pub fn notice(&mut self, now: Duration, notice: Notice) {
        self.tick(now);
        match notice {
            Notice::Refused { engine, .. } | Notice::Exited { engine, .. } if self.waking.expects(engine) => {
                self.on_runner_gone(engine);
            }
            Notice::Accepted { engine } => self.accepted(engine),
            Notice::Queued { engine, reason, among, holders, is_far } => {
                self.queued(engine, Shortage { reason, among, holders, is_far })
            }
            Notice::Refused { engine, reason, permanent } => self.failed(engine, reason, permanent),
            Notice::TurnedAway { engine, reason } => {
                let needs = self.stock.get(engine).map(|record| record.needs.clone());
                needs.iter().for_each(|needs| self.stock.kind(needs).is_turned_away = true);
                self.failed(engine, reason, false);
            }
            Notice::Exited { engine, reason, .. } => match self.stock.get(engine).map(|record| record.stage) {
                Some(Stage::Idle | Stage::Working) => {
                    self.stock.advance(self.now, engine, Stage::Leaving);
                    self.stock.decisions.push_back(Decision::Exited { engine, reason });
                }
                _ => {
                    self.accepted(engine);
                    self.failed(engine, format!("an engine ended before it reached the root: {reason}"), false);
                }
            },
            Notice::Reclaim { among, up_to, holders } => self.reclaim(among, holders.as_ref(), up_to),
            Notice::GiveWay { engines, keep } => self.give_way(&engines, keep),
            Notice::InTheWay { engines } => self.step_aside(&engines),
            Notice::Contact { is_lost } => self.is_out_of_contact = is_lost,
            Notice::Quiet => {}
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.set_time(now);
        self.stale = true;
    }

    fn set_time(&mut self, now: Duration) {
        self.now = self.now.max(self.clock.read(now, self.wake_at.map(|at| at.max(self.now))));
    }

    pub fn poll(&mut self) -> Option<Decision> {
        while self.stock.decisions.is_empty() && std::mem::take(&mut self.stale) {
            self.plan();
        }
        self.stock.decisions.pop_front()
    }

    /// When to call `tick`, on the same clock as `now`.
    pub fn poll_timeout(&self) -> Option<Duration> {
        if self.stale { Some(self.now) } else { self.wake_at }.map(|at| self.clock.outer(at))
    }

    /// The run is over: drops every want and releases every engine.
    pub fn release_all(&mut self, now: Duration) {
        self.tick(now);
        self.stop_waking(|_| true);
        self.allocations = Allocations::default();
        self.scarcity = Scarcity::default();
        self.schedule.later.clear();
        self.stock.release_all(self.now);
    }

    /// Every engine, used or not, from request to release. Time in the orchestrator's queue doesn't count.
    pub fn engine_seconds(&self, now: Duration) -> f64 {
        self.stock.engine_time(self.clock.inner(now)).as_secs_f64()
    }

    pub fn engine_time_by_kind(&self, now: Duration) -> BTreeMap<Needs, Duration> {
        self.stock.engine_time_by_kind(self.clock.inner(now))
    }

    /// Whether a want that isn't optional has been waiting for capacity. A later item's counts too, since the earlier
    /// allocation that it stands behind may be an idle engine of a pool.
    pub fn is_blocked(&self) -> bool {
        self.allocations.queued_kinds().any(|needs| {
            let queue = self.allocations.queue(needs);
            !(queue.essential.is_empty() && queue.required.is_empty()) && self.shortage(needs).is_some()
        })
    }

    /// The engines that wait for a child which is starting, and those above them.
    pub fn expectant(&self) -> std::collections::BTreeSet<EngineId> {
        let coming = |needs| self.stock.kinds.get(needs).map_or(0, |kind| kind.unused());
        let served =
            self.allocations.queued_kinds().flat_map(|it| self.allocations.queue(it).order.iter().take(coming(it)));
        let waiting = served
            .filter(|it| it.criticality < Criticality::Optional)
            .map(|it| self.allocations[it.allocation].want.parent);
        waiting
            .flat_map(|parent| self.allocations.lineage(parent))
            .filter_map(|id| self.allocations[id].engine)
            .collect()
    }

    /// Whether any engine is awaited, or has made progress lately.
    pub fn is_busy(&mut self, now: Duration) -> bool {
        self.set_time(now);
        let is_awaited = self
            .allocations
            .waiting()
            .any(|allocation| !allocation.want.optional || allocation.want.replaces.is_some());
        let is_awaited = is_awaited && !self.is_about_to_fail() || self.waking.held_wants().next().is_some();
        is_awaited || self.allocations.working().any(|(_, _, allocation)| self.now < self.quiet_at(allocation))
    }

    /// How many wants of each kind have no engine, not even one that is starting.
    pub fn unmet(&self) -> Vec<(Needs, u32)> {
        let unmet = |needs: &Needs| {
            let coming = self.stock.kinds.get(needs).map_or(0, |kind| kind.unused());
            let count = self.allocations.queue(needs).order.len().saturating_sub(coming);
            (count > 0).then(|| (needs.clone(), count as u32))
        };
        self.allocations.queued_kinds().filter_map(unmet).take(UNMET_KINDS_MAX).collect()
    }

    /// Each want that has no engine yet, and why.
    pub fn waiting(&self) -> impl Iterator<Item = (&Want, String)> {
        let held = self.schedule.later.values().flat_map(|later| later.held.values());
        let held = held.map(|want| (want, "it will get one when its inputs are about to come".to_owned()));
        let waking =
            self.waking.held_wants().map(|want| (want, "it waits for the machine that has its commands".to_owned()));
        let explain = |want: &Want| match self.is_out_of_contact && self.shortage(&want.needs).is_some() {
            true => "the orchestrator doesn't answer".to_owned(),
            false => self.explain(want),
        };
        self.allocations
            .waiting()
            .map(move |allocation| (&allocation.want, explain(&allocation.want)))
            .chain(held)
            .chain(waking)
    }

    /// A step that ends a want or gives up an engine starts the plan afresh, once the caller has acted on it.
    fn plan(&mut self) {
        self.wake_at = None;
        self.stock.check_starts(self.now);
        self.review_waking();
        self.review_schedule();
        self.review_shortages();
        self.stale = self.stale || self.bind_woken() || self.bind_one() || self.fail_one();
        if !self.stale {
            self.relieve_shortages();
        }
        if self.stale {
            return;
        }
        let mut kinds: Vec<_> = self.stock.kinds.keys().cloned().collect();
        // An orchestrator that runs out of room part-way has then granted the requests that matter. Of those
        // that are only foreseen, the large go first, since they fit in the fewest places.
        kinds.sort_by_cached_key(|needs| {
            let size = Reverse((needs.gpus, needs.cpus, needs.memory, needs.disk, needs.tags.len()));
            (self.allocations.queue(needs).order.first().cloned().ok_or(()), size)
        });
        kinds.iter().for_each(|needs| self.supply(needs));
        self.review_preferences();
        self.stock.kinds.retain(|needs, kind| !kind.is_empty() || !self.allocations.queue(needs).order.is_empty());
        self.stock.next_check().into_iter().for_each(|at| self.wake(at));
    }

    fn bind_one(&mut self) -> bool {
        let idle = |needs: &Needs| Some((needs.clone(), *self.stock.kinds.get(needs)?.at(Stage::Idle).first()?));
        let Some((needs, engine)) = self.allocations.queued_kinds().find_map(idle) else { return false };
        let Some(want) = self.allocations.bind(self.now, &needs, engine) else { return false };
        // There is no lack of engines while those that come go to steps earlier in the program.
        if self.shortage(&needs).is_none() {
            self.stock.kind(&needs).excused_at = self.now;
        }
        self.end_carried_wait(&needs);
        self.stock.advance(self.now, engine, Stage::Working);
        self.stock.decisions.push_back(Decision::Assign { want, engine });
        self.offer_if_optional(engine);
        self.stop_waking_for(want);
        true
    }

    fn wake(&mut self, at: Duration) {
        self.wake_at = Some(self.wake_at.map_or(at, |earlier| earlier.min(at)));
    }

    fn foresee(&mut self, needs: &Needs, count: usize) {
        if self.policy.ask_ahead {
            let kind = self.stock.kind(needs);
            kind.foreseen += count;
            kind.wanted_at = self.now;
        }
    }

    /// Gives the allocations that end with the engine.
    fn retire(&mut self, engine: EngineId) -> Vec<Allocation> {
        let waiting = self.allocations.children(engine).filter(|&id| self.allocations[id].engine.is_none());
        let ending: Vec<_> = waiting.chain(self.allocations.of_engine(engine)).collect();
        self.stock.release(self.now, engine);
        self.schedule.later.values_mut().for_each(|later| later.held.retain(|_, want| want.parent != engine));
        self.stock.kinds.values_mut().for_each(|kind| _ = kind.backlogs.remove(&engine));
        self.scarcity.evicted.remove(&engine);
        if self.waking.expects(engine) {
            self.on_runner_gone(engine);
        }
        self.stop_waking(|want| want.parent == engine);
        ending.into_iter().filter_map(|id| self.allocations.remove(self.now, id)).collect()
    }

    fn accepted(&mut self, engine: EngineId) {
        let Some(record) = self.stock.get(engine).filter(|record| record.stage < Stage::Starting) else { return };
        let kind = self.stock.kind(&record.needs.clone());
        kind.pace.accepted();
        (kind.hopeless, kind.is_turned_away) = (false, false);
        kind.relief_at = self.now + scarcity::SETTLE_TIME;
        self.stock.advance(self.now, engine, Stage::Starting);
    }

    /// An engine that has arrived is judged by its lease, whatever the orchestrator has lost track of.
    fn failed(&mut self, engine: EngineId, reason: String, permanent: bool) {
        let Some(record) = self.stock.get(engine).filter(|record| record.stage < Stage::Idle) else { return };
        let (needs, stage, since) = (record.needs.clone(), record.stage, record.since);
        if record.is_preferring {
            self.stock.release(self.now, engine);
            return self.make_do(&needs);
        }
        self.stock.release(self.now, engine);
        let kind = self.stock.kind(&needs);
        if stage < Stage::Starting {
            kind.pace.refused(self.now, kind.open(), &mut self.rng);
        } else {
            kind.pace.crashed(self.now, since, &mut self.rng);
        }
        if kind.open() == 0 && kind.pace.retry_at() > self.now {
            // Something other than capacity is the trouble now.
            kind.shortage = None;
        }
        kind.trouble = Some(reason);
        kind.hopeless = permanent;
    }
}
