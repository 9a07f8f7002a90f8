//! Decides whose engine starts next. It has no I/O or clock of its own.
//!
//! Essential requests go first. Among requests that are as urgent, a team with less than an equal share is served
//! ([`teams`]). Within it, essential ones go to the oldest run, so that it can gather what it needs to finish, and others
//! by priority, to the shorter run, and to the one that holds the fewest engines. [`headroom`] keeps a few places for short
//! runs, and [`admission`] has the back of a queue wait without roots. [`sharing`] has pools free places between
//! items, and [`reclaim`] takes engines back from runs that are in each other's way.

mod admission;
mod blocked;
mod dormancy;
mod excess;
mod headroom;
mod limits;
mod overview;
mod quiet;
mod reclaim;
mod rivals;
mod run;
mod sharing;
mod stock;
mod teams;

use crate::backend::{Backend, Key, Launch, Placement, Report};
use crate::protocol::{HeldEngine, Reply, Request, Session, VERSION};
use crate::{Desk, Dormitory, LocalOptions, Posting};
use blocked::{Blockage, Obstacle};
use dormancy::Dormancy;
use limits::Limits;
use offshoot_fleet::{EngineId, Priority};
use offshoot_graph::Needs;
use run::{Engine, Rank, Run, Waiting};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use stock::Stock;
use teams::{Precedence, Team, TeamName};

/// How long a run's engines outlive its connection, unless the operator says otherwise.
pub const REAP_AFTER: Duration = Duration::from_secs(60);
/// For the engines of a run that hasn't greeted this orchestrator.
const GRACE_DEFAULT: Duration = Duration::from_secs(6);
/// Requests and engines together. It bounds what one run can make the orchestrator remember.
pub const ENGINES_PER_RUN_MAX: usize = 20_000;
/// How many waiting essential kinds a back end is asked to leave room for.
const PASSED_OVER_MAX: usize = 4;

/// What there is, and what there has been since the scheduler began.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    pub runs: usize,
    /// Those that runs hold, and those of the stock that have started.
    pub used: u32,
    pub warm: usize,
    /// Among those that are `used`.
    pub dormant: usize,
    pub used_time: Duration,
    /// With the starts of those that were never used.
    pub warm_time: Duration,
}

/// After a batch of calls, call `tick`, and then take replies from `poll`. Also call `tick` at `poll_timeout`.
pub struct Scheduler<B> {
    pub backend: B,
    pub reap_after: Duration,
    /// After a restart, how long hosts and runs take to come back with the engines that count against its limits.
    pub gathering_time: Duration,
    /// Without one, no engine lies dormant.
    pub dormitory: Option<Dormitory>,
    admission: admission::Admission,
    dormancy: Dormancy,
    sharing: sharing::Sharing,
    inquiries: quiet::Inquiries,
    /// The runners that are giving way.
    evicted: Vec<Key>,
    delay: Range<f64>,
    refuse: f64,
    rng: fastrand::Rng,
    limits: Limits,
    runs: BTreeMap<Session, Run>,
    /// The runs whose priority isn't 0.
    prioritized: BTreeSet<Session>,
    teams: BTreeMap<TeamName, Team>,
    grants: u64,
    /// A request for which a stuck run has had to give up work. While it waits, essential requests go by age alone, or
    /// the team that gave an engine up could be handed it again.
    owed: Option<Key>,
    /// Only the kinds that somebody waits for.
    queues: BTreeMap<Needs, Queue>,
    /// Runs with no connection, by when they lost it.
    absent: BTreeSet<(Duration, Session)>,
    /// Whether a request may be grantable that wasn't at the last `tick`.
    changed: bool,
    review_at: Duration,
    replies: VecDeque<(Session, Reply)>,
    stock: Stock,
    postings: VecDeque<(Key, Posting)>,
}

#[derive(Default)]
struct Queue {
    /// Each team's waiting runs, by their most urgent request of this kind. None is empty.
    teams: BTreeMap<TeamName, BTreeSet<Rank>>,
    /// Requests that have had no reply yet.
    unanswered: Vec<Key>,
    /// What stood in the way at the last try.
    blocked_by: Option<Blockage>,
    granted_at: Duration,
}

impl Queue {
    fn is_blocked_by(&self, obstacle: Obstacle) -> bool {
        self.blocked_by.as_ref().is_some_and(|blockage| blockage.obstacle == obstacle)
    }
}

impl<B: Backend> Scheduler<B> {
    pub fn new(options: &LocalOptions, backend: B) -> Self {
        Self {
            backend,
            reap_after: REAP_AFTER,
            gathering_time: Duration::ZERO,
            dormitory: None,
            admission: admission::Admission::default(),
            dormancy: Dormancy::default(),
            sharing: sharing::Sharing::default(),
            inquiries: quiet::Inquiries::default(),
            evicted: Vec::new(),
            delay: options.delay.clone(),
            refuse: options.refuse,
            rng: options.seed.map_or_else(fastrand::Rng::new, fastrand::Rng::with_seed),
            limits: Limits::new(options),
            runs: BTreeMap::new(),
            prioritized: BTreeSet::new(),
            teams: BTreeMap::new(),
            grants: 0,
            owed: None,
            queues: BTreeMap::new(),
            absent: BTreeSet::new(),
            changed: false,
            review_at: Duration::ZERO,
            replies: VecDeque::new(),
            stock: Stock::default(),
            postings: VecDeque::new(),
        }
    }

    /// Keeps blank engines for at most this share of the engine time in use. It may be called again with a new address.
    pub fn keep_stock(&mut self, share: f64, desk: Desk) {
        (self.stock.share, self.stock.desk) = (share, Some(desk));
    }

    /// A blank engine has come to the desk. False if it isn't wanted. If it leaves, report it as unaccounted for.
    pub fn admit(&mut self, now: Duration, machine: Key) -> bool {
        self.stock.advance(now);
        self.backend.arrived(machine);
        self.changed = true;
        self.stock.on_reported(machine)
    }

    /// What to tell a blank or dormant engine.
    pub fn poll_posting(&mut self) -> Option<(Key, Posting)> {
        self.postings.pop_front()
    }

    /// The engines that runs wait for, and that aren't on their way.
    pub fn unmet(&self) -> BTreeMap<Needs, u64> {
        let mut unmet = BTreeMap::new();
        let with_roots = self.runs.values().flat_map(|run| &run.unmet).map(|(needs, count)| (needs, u64::from(*count)));
        for (needs, count) in with_roots.chain(self.admission.unmet()) {
            *unmet.entry(needs.clone()).or_default() += count;
        }
        unmet
    }

    pub fn usage(&self) -> Usage {
        let Stock { used_time, warm_time, .. } = self.stock;
        Usage {
            runs: self.runs.len(),
            used: self.limits.held(),
            warm: self.stock.ready(),
            dormant: self.dormancy.runners.len(),
            used_time,
            warm_time,
        }
    }

    /// False if the session is another run's, or its root is known to have exited.
    pub fn connect(
        &mut self,
        now: Duration,
        session: Session,
        age: Duration,
        grace: Duration,
        bootstrap: Arc<[u8]>,
        held_engines: Vec<HeldEngine>,
    ) -> bool {
        let is_barred = |run: &Run| run.census.is_over() || run.bootstrap.as_ref().is_some_and(|it| *it != bootstrap);
        if self.runs.get(&session).is_some_and(is_barred) {
            return false;
        }
        self.stock.advance(now);
        self.disconnect(now, session);
        self.sharing.note_reconnection(session);
        let run = self.runs.entry(session).or_default();
        if let Some(since) = run.absent_since.take() {
            self.absent.remove(&(since, session));
        }
        run.born_ms = now.as_millis() as i128 - age.as_millis() as i128;
        run.bootstrap = Some(bootstrap);
        run.grace = Some(grace);
        run.closed = false;
        run.unfound_runners.clear();
        if run.born_ms < 0 {
            self.limits.start_nothing_before(self.gathering_time);
        }
        // A woken engine's machine is named after the engine that it first was.
        let machines = held_engines.iter().filter_map(|held| held.machine.filter(|it| it.session == session));
        let claimed = BTreeSet::from_iter(held_engines.iter().map(|it| it.engine).chain(machines.map(|it| it.engine)));
        let unclaimed: Vec<_> = run.engines.keys().copied().filter(|engine| !claimed.contains(engine)).collect();
        for engine in unclaimed {
            self.release(Key { session, engine }, false);
        }
        for HeldEngine { engine, needs, machine, offered, spared } in held_engines.into_iter().take(ENGINES_PER_RUN_MAX)
        {
            let key = Key { session, engine };
            if spared {
                self.spare_again(now, key, machine);
                continue;
            }
            self.note_at_work(key);
            // A back end may have found it without learning its kind.
            if let Some(found) = self.engine(key).filter(|found| found.needs != needs) {
                let guessed = std::mem::replace(&mut found.needs, needs.clone());
                self.limits.give_back(&guessed);
                self.stock.note_gone(&guessed);
                self.limits.take(&needs);
                self.stock.note_held(&needs);
            }
            if self.engine(key).is_none() {
                // It may be alive where the back end can't see it yet, so it holds a place until it is released.
                let is_found = machine.is_some_and(|machine| self.adopt(key, machine, &needs));
                self.hold(key, Engine::new(needs, is_found));
            }
            if offered {
                self.note_offer(key);
            }
            self.stock.promise_again(key);
            match self.engine(key) {
                Some(Engine { confirmed: true, .. }) => self.reply(session, Reply::Accepted { engine }),
                _ => self.refuse(key, "the orchestrator has lost track of it".to_owned(), false),
            }
        }
        true
    }

    /// Counts a connected run's engines and requests as this team's.
    pub fn join_team(&mut self, session: Session, team: &str) {
        self.edit(session, |run| run.team = team.into());
    }

    /// A connected run's engines are best started where this team has run this program before.
    pub fn name_program(&mut self, session: Session, team: &str, name: &str) {
        let program = BuildHasherDefault::<DefaultHasher>::new().hash_one((team, name.rsplit(['/', '\\']).next()));
        self.runs.entry(session).and_modify(|run| run.program = Some(program));
    }

    /// A connected run was accepted this long ago, which may be long before its root began.
    pub fn note_run_age(&mut self, now: Duration, session: Session, age: Duration) {
        self.runs.entry(session).and_modify(|run| run.is_inherited = age > now);
    }

    /// A connected run's engines are to be of this release.
    pub fn set_version(&mut self, session: Session, version: String) {
        self.runs.entry(session).and_modify(|run| run.other_version = Some(version).filter(|it| it != VERSION));
    }

    /// Takes back a machine that an earlier orchestrator stocked or woke. Says whether the back end has found it already.
    fn adopt(&mut self, engine: Key, machine: Key, needs: &Needs) -> bool {
        let is_of_a_run = self.runs.get(&machine.session).is_some_and(|run| run.bootstrap.is_some());
        let is_found = self.engine(machine).is_some_and(|found| !found.stopping);
        let was_woken = machine.session == engine.session && self.engine(machine).is_none_or(|it| it.runner.is_none());
        let is_adopted = (was_woken || !is_of_a_run) && self.stock.adopt(engine, machine, needs.clone());
        if is_adopted {
            self.forget(machine);
        }
        is_adopted && is_found
    }

    /// Drops the run's requests. Its engines are kept for `reap_after`.
    pub fn disconnect(&mut self, now: Duration, session: Session) {
        self.edit(session, Run::clear_waiting);
        self.inquiries.withdraw(session);
        self.admission.note_gone(session);
        self.dormancy.calls.retain(|call, _| call.session != session);
        if let Some(run) = self.runs.get_mut(&session).filter(|run| run.absent_since.is_none()) {
            run.absent_since = Some(now);
            self.absent.insert((now, session));
        }
    }

    /// A run that can't connect, as after an upgrade, still has work on its engines. They are kept for `reap_after` more.
    pub fn note_alive(&mut self, now: Duration, session: Session) {
        if let Some(since) = self.runs.get_mut(&session).and_then(|run| run.absent_since.as_mut())
            && self.absent.remove(&(*since, session))
        {
            *since = now;
            self.absent.insert((now, session));
        }
    }

    pub fn request(&mut self, now: Duration, session: Session, request: Request) {
        self.stock.advance(now);
        if let Request::Release { engine, unused: true, .. } = request {
            self.note_quiet(Key { session, engine });
        }
        match request {
            Request::Quiesce { sessions } => self.inquire(session, sessions),
            Request::Start { engine, needs, priority } => self.enqueue(now, Key { session, engine }, needs, priority),
            Request::Prioritize { engine, priority } => {
                self.edit(session, |run| {
                    if let Some(waiting) = run.take_waiting(engine) {
                        run.add_waiting(engine, Waiting { priority, since: now, ..waiting });
                    }
                });
            }
            Request::Release { engine, silent: true, .. } | Request::Spare { engine, .. }
                if self.engine(Key { session, engine }).is_some_and(|it| it.stopping) =>
            {
                self.stop(Key { session, engine }, true);
            }
            Request::Release { engine, unused, silent } => self.release(Key { session, engine }, unused || silent),
            Request::Arrived { engine } => {
                let key = Key { session, engine };
                if let Some((at, needs)) =
                    self.engine(key).and_then(|it| Some((it.granted_at.take()?, it.needs.clone())))
                {
                    let machine = self.stock.note_arrival(key, &needs, now - at);
                    self.backend.arrived(machine);
                }
            }
            Request::Shun { engine } => {
                let key = Key { session, engine };
                self.backend.shun(session, self.stock.machine_of(key).unwrap_or(key));
            }
            Request::Offer { engine } => self.note_offer(Key { session, engine }),
            Request::Unmet { engines } => _ = self.runs.entry(session).and_modify(|run| run.unmet = engines),
            Request::Spare { engine, is_irreplaceable } => self.spare(now, Key { session, engine }, is_irreplaceable),
            Request::Wake { engine, relents: true, .. } => self.relent(now, Key { session, engine }),
            Request::Wake { engine, runner, .. } => {
                if self.runs.get(&session).is_some_and(|run| !run.closed && !run.knows(engine)) {
                    self.wake(now, Key { session, engine }, runner);
                }
            }
            Request::Inherit { runners } => self.inherit(session, runners),
            Request::Discard { runner } => self.discard(session, runner),
            Request::Noted { engine } => {
                let key = Key { session, engine };
                if let Some(runner) = self.dormancy.calls.remove(&key) {
                    self.finish_waking(key, runner);
                } else if let Some(machine) = self.stock.confirm(key) {
                    self.post(key, engine, machine);
                }
            }
            Request::Close => {
                self.end_runners_of_earlier_roots(session);
                self.close(now, session, false);
            }
            Request::Ping => self.reply(session, Reply::Pong),
        }
    }

    pub fn report(&mut self, now: Duration, report: Report) {
        self.stock.advance(now);
        self.stock.report(&mut self.backend, report);
        self.hear_stock(now);
    }

    fn hear_stock(&mut self, now: Duration) {
        while let Some(report) = self.stock.reports.pop_front() {
            self.follow(now, report);
        }
        while let Some((Key { session, engine }, machine)) = self.stock.promises.pop_front() {
            self.reply(session, Reply::Machine { engine, machine });
        }
    }

    fn follow(&mut self, now: Duration, report: Report) {
        match report {
            Report::Found { key, needs } => self.found(now, key, needs),
            Report::Unaccounted { key, reason } => match self.engine(key) {
                // The order to stop it may have been lost with its host.
                Some(Engine { stopping: true, .. }) => self.stop(key, false),
                Some(engine) => {
                    engine.confirmed = false;
                    self.refuse(key, reason, false);
                }
                None => {}
            },
            Report::Exited { key, reason, survivor, is_quiet } => {
                if is_quiet {
                    self.note_quiet(key);
                }
                if self.engine(key).is_some_and(|engine| !engine.stopping || survivor.is_some()) {
                    self.reply(key.session, Reply::Exited { engine: key.engine, reason, survivor });
                }
            }
            Report::Gone { key } => self.forget(key),
            Report::Room => self.changed = true,
        }
    }

    fn forget(&mut self, key: Key) {
        self.forget_runner(key);
        if let Some(Some(engine)) = self.edit(key.session, |run| run.engines.remove(&key.engine)) {
            self.limits.give_back(&engine.needs);
            self.stock.note_gone(&engine.needs);
            self.forget_if_closed(key.session);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.stock.advance(now);
        while let Some(&(since, session)) = self.absent.first().filter(|(since, _)| *since + self.reap_after <= now) {
            self.absent.remove(&(since, session));
            self.close_but(now, session, true, |it, key| it.runners.get(key).is_some_and(|it| it.has_reported));
        }
        self.end_overdue_runners(now);
        self.review_inquiries();
        self.admission.review(now);
        self.hear_stock(now);
        let is_review_due = self.has_reviews() && self.review_at <= now;
        if is_review_due {
            self.review_lengths(now);
            // Time alone ends that.
            self.changed |= self.queues.values().any(|queue| queue.is_blocked_by(Obstacle::Headroom));
        }
        if self.changed && self.limits.next_start() <= now {
            self.dispatch(now);
        }
        if is_review_due {
            self.review_at = now + reclaim::REVIEW_PERIOD;
            Vec::from_iter(self.queues.keys().cloned()).iter().for_each(|needs| self.explain_waits(needs));
            self.take_back_excess(now);
            self.reclaim(now);
        }
        self.review_sharing(now);
        self.review_stock(now);
        self.hear_stock(now);
    }

    fn has_reviews(&self) -> bool {
        !self.queues.is_empty() || self.limits.passed().next().is_some()
    }

    pub fn poll(&mut self) -> Option<(Session, Reply)> {
        self.replies.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let waiting = !self.queues.is_empty();
        let reap = self.absent.first().map(|(since, _)| *since + self.reap_after);
        let start = (waiting && self.changed).then(|| self.limits.next_start());
        [
            reap,
            start,
            self.sharing.review_at(waiting),
            self.stock.review_at,
            self.dormancy.review_at,
            self.has_reviews().then_some(self.review_at),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Those that are starting, running or ending.
    pub fn engines_held(&self) -> u32 {
        self.limits.held()
    }

    fn enqueue(&mut self, now: Duration, key: Key, needs: Needs, priority: Priority) {
        let Some(run) = self.runs.get(&key.session).filter(|run| !run.closed && !run.knows(key.engine)) else { return };
        if run.len() >= ENGINES_PER_RUN_MAX {
            return self.refuse(key, format!("a run may ask for at most {ENGINES_PER_RUN_MAX} engines at once"), false);
        }
        if let Some(reason) = self.limits.forbids(&needs) {
            return self.refuse(key, reason, true);
        }
        let Some(delay) = self.draw_delay() else {
            return self.refuse(key, "the orchestrator refuses a share of all requests (--refuse)".to_owned(), false);
        };
        self.queues.entry(needs.clone()).or_default().unanswered.push(key);
        self.edit(key.session, |run| run.add_waiting(key.engine, Waiting { needs, priority, since: now, delay }));
    }

    /// What `--delay` and `--refuse` do to one start. `None` is a refusal.
    fn draw_delay(&mut self) -> Option<Duration> {
        let is_accepted = self.rng.f64() >= self.refuse;
        is_accepted
            .then(|| Duration::from_secs_f64(self.delay.start + self.rng.f64() * (self.delay.end - self.delay.start)))
    }

    /// Grants requests in order of precedence, until every kind is blocked.
    fn dispatch(&mut self, now: Duration) {
        let mut heads: BTreeSet<_> = self.queues.keys().filter_map(|needs| self.head(needs)).collect();
        let mut passed_over: Vec<(Session, Needs)> = Vec::new();
        while let Some((precedence @ Precedence { rank, .. }, needs)) = heads.pop_first() {
            if self.limits.next_start() > now {
                return;
            }
            // A run's large engine may be waiting for the work of its other essential ones.
            let (session, is_essential) = (rank.key.session, rank.priority.0 == Priority::Essential);
            let kept = passed_over.iter().filter(|(waiter, _)| !is_essential || *waiter != session);
            let kept = Vec::from_iter(kept.map(|(_, needs)| needs.clone()));
            // A grant of another kind may have moved this run back.
            if self.next_in_line(&needs) == Some(precedence) && !self.try_grant(now, rank, &needs, &kept) {
                if is_essential && passed_over.len() < PASSED_OVER_MAX {
                    passed_over.push((session, needs));
                }
                continue;
            }
            heads.extend(self.head(&needs));
        }
        self.changed = false;
        self.sharing.note_change();
    }

    fn head(&self, needs: &Needs) -> Option<(Precedence, Needs)> {
        Some((self.next_in_line(needs)?, needs.clone()))
    }

    /// False if the request still waits.
    fn try_grant(&mut self, now: Duration, rank: Rank, needs: &Needs, passed_over: &[Needs]) -> bool {
        let key = rank.key;
        let run = &self.runs[&key.session];
        let (bootstrap, born_ms) = (run.bootstrap.clone().unwrap_or_default(), run.born_ms);
        // Blank engines are of the orchestrator's own release.
        let (may_be_blank, version) =
            (run.other_version.is_none(), run.other_version.as_deref().unwrap_or(VERSION).into());
        let (program, is_inherited) = (run.program, run.is_inherited);
        let (delay, badge) = (run.waiting(key.engine).delay, self.badge(key.session, key.engine, key));
        let launch = Launch {
            key,
            version,
            needs: needs.clone(),
            bootstrap,
            delay,
            desk: None,
            badge,
            gpu_sharers: Vec::new(),
            has_own_disk: false,
            program,
            is_inherited,
        };
        if self.is_kept_for_short_runs(rank, needs) {
            self.block(needs, headroom::REASON.to_owned(), Needs::default(), Obstacle::Headroom);
            return false;
        }
        let placement = match self.limits.full(needs, |among| self.stock.places_among(among)) {
            _ if may_be_blank && self.stock.take(key, needs) => Placement::Started,
            Some(full) => full,
            None if may_be_blank => self.stock.start(&mut self.backend, &launch, passed_over),
            None => self.backend.start(&launch, passed_over),
        };
        match placement {
            // The run isn't told of a shortage that is about to end.
            Placement::Full { among, .. } if self.stock.give_way(&mut self.backend, &among) => return false,
            Placement::Full { among, .. }
                if rank.priority.0 > Priority::Ahead && self.end_runner_for(key.session, needs, &among) =>
            {
                return false;
            }
            Placement::Full { reason, among } => {
                self.block(needs, reason, among, Obstacle::Engines);
                return false;
            }
            Placement::Busy { reason } => {
                self.block(needs, reason, Needs::default(), Obstacle::Processors);
                return false;
            }
            Placement::Started => {
                self.limits.note_start(now);
                self.grants += 1;
                if let Some(run) = self.runs.get(&key.session).filter(|run| run.is_without_engines()) {
                    self.admission.note_served(now, key.session, run, needs);
                }
                let team = self.runs[&key.session].team.clone();
                self.teams.entry(team).and_modify(|team| team.share.last_grant = self.grants);
                self.queues.entry(launch.needs.clone()).and_modify(|queue| queue.granted_at = now);
                self.hold(
                    key,
                    Engine {
                        runner: Some(key.engine),
                        granted_at: Some(now),
                        grant: Some(self.grants),
                        ..Engine::new(launch.needs, true)
                    },
                );
                self.reply(key.session, Reply::Accepted { engine: key.engine });
            }
            // A run that is older than this orchestrator may have used machines that have yet to come back.
            Placement::Refused { reason, permanent } => {
                self.note_refusal(key.session, needs, &reason);
                let (run, permanent) = (&self.runs[&key.session], permanent && born_ms >= 0);
                let far =
                    !permanent && run.is_without_engines() && self.admission.turns_away(now, key.session, run, needs);
                self.reply(key.session, Reply::Refused { engine: key.engine, reason, permanent, far });
            }
        }
        self.edit(key.session, |run| run.take_waiting(key.engine));
        true
    }

    fn found(&mut self, now: Duration, key: Key, needs: Needs) {
        if let Some(engine) = self.engine(key) {
            engine.confirmed = true;
            if engine.stopping {
                self.stop(key, false);
            } else if engine.is_offered {
                self.note_offer(key);
            }
            return;
        }
        self.limits.start_nothing_before(self.gathering_time);
        if let std::collections::btree_map::Entry::Vacant(entry) = self.runs.entry(key.session) {
            entry.insert(Run::default());
            self.disconnect(now, key.session);
        }
        self.hold(key, Engine::new(needs, true));
        let Some(run) = self.runs.get_mut(&key.session) else { return };
        if run.unfound_runners.remove(&key.engine) && !run.closed {
            self.spare(now, key, false);
        } else if run.closed || run.absent_since.is_none() {
            // A run that is here has claimed all the engines that it wants.
            self.release(key, false);
        }
    }

    fn hold(&mut self, key: Key, engine: Engine) {
        self.limits.take(&engine.needs);
        self.stock.note_held(&engine.needs);
        self.note_unquiet(key);
        self.edit(key.session, |run| run.engines.insert(key.engine, engine));
    }

    fn release(&mut self, key: Key, at_once: bool) {
        let at_once = at_once || self.dormancy.runners.get(&key).is_some_and(|runner| runner.has_reported);
        self.forget_runner(key);
        let stop = self.edit(key.session, |run| {
            run.take_waiting(key.engine);
            let engine = run.engines.get_mut(&key.engine).filter(|engine| !engine.stopping)?;
            engine.stopping = true;
            // It has given way, and may be asked to again.
            run.pressed_at = None;
            Some(())
        });
        if stop.flatten().is_some() {
            self.stop(key, at_once);
        }
    }

    fn stop(&mut self, key: Key, at_once: bool) {
        let grace = self.runs.get(&key.session).and_then(|run| run.grace).unwrap_or(GRACE_DEFAULT);
        self.stock.stop(&mut self.backend, key, if at_once { Duration::ZERO } else { grace });
    }

    fn close(&mut self, now: Duration, session: Session, at_once: bool) {
        self.close_but(now, session, at_once, |_, _| false);
    }

    fn close_but(&mut self, now: Duration, session: Session, at_once: bool, is_kept: fn(&Dormancy, &Key) -> bool) {
        self.pass_turn(now, session);
        self.admission.note_gone(session);
        self.dormancy.calls.retain(|call, _| call.session != session);
        let engines = self.edit(session, |run| {
            run.closed = true;
            run.clear_waiting();
            run.engines.keys().copied().collect::<Vec<EngineId>>()
        });
        for key in engines.into_iter().flatten().map(|engine| Key { session, engine }) {
            if !is_kept(&self.dormancy, &key) {
                self.release(key, at_once || self.dormancy.runners.contains_key(&key));
            }
        }
        self.forget_if_closed(session);
    }

    fn forget_if_closed(&mut self, session: Session) {
        if let Some(run) = self.runs.get(&session).filter(|run| run.closed && run.engines.is_empty()) {
            self.absent.remove(&(run.absent_since.unwrap_or_default(), session));
            self.set_run_id(session, String::new());
            self.prioritized.remove(&session);
            self.runs.remove(&session);
            self.reply(session, Reply::Closed);
        }
    }

    /// Changes a run, and keeps its places in the queues and its team's share true.
    fn edit<T>(&mut self, session: Session, change: impl FnOnce(&mut Run) -> T) -> Option<T> {
        let run = self.runs.get_mut(&session)?;
        let (before, team_before) = (run.ranks(session), run.team.clone());
        let team = self.teams.entry(team_before.clone()).or_default();
        team.share.held -= run.engines.len();
        for (needs, rank) in &before {
            team.ranks.remove(rank);
            self.queues.get_mut(needs).and_then(|queue| queue.teams.get_mut(&run.team)).map(|ranks| ranks.remove(rank));
        }
        run.count_engine_time(self.stock.now);
        let outcome = change(run);
        run.length = run.length_at(self.stock.now);
        let team = self.teams.entry(run.team.clone()).or_default();
        team.share.held += run.engines.len();
        for (needs, rank) in run.ranks(session) {
            team.ranks.insert(rank);
            self.queues.entry(needs).or_default().teams.entry(run.team.clone()).or_default().insert(rank);
        }
        self.owed.take_if(|owed| owed.session == session && !run.is_waiting(owed.engine));
        for (needs, _) in before {
            let Some(queue) = self.queues.get_mut(&needs) else { continue };
            if queue.teams.get(&team_before).is_some_and(BTreeSet::is_empty) {
                queue.teams.remove(&team_before);
            }
            if queue.teams.is_empty() {
                self.queues.remove(&needs);
            }
        }
        if self.teams.get(&team_before).is_some_and(|team| team.share.held == 0 && team.ranks.is_empty()) {
            self.teams.remove(&team_before);
        }
        self.changed = true;
        Some(outcome)
    }

    fn engine(&mut self, key: Key) -> Option<&mut Engine> {
        self.runs.get_mut(&key.session)?.engines.get_mut(&key.engine)
    }

    fn refuse(&mut self, key: Key, reason: String, permanent: bool) {
        self.reply(key.session, Reply::Refused { engine: key.engine, reason, permanent, far: false });
    }

    fn reply(&mut self, session: Session, reply: Reply) {
        self.replies.push_back((session, reply));
    }
}
