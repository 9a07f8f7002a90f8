//! Engines that are started before any run asks for them.
//!
//! A *blank* engine has no run's keys. It reports to the orchestrator's desk, and waits there for a ticket. Once a
//! kind has proved slow to start, and able to reach the desk, all its engines start blank, and whichever reports first
//! goes to a run that is owed one. So a request that is cancelled leaves its engine for the next run. An engine that has
//! had a ticket never serves another run.
//!
//! To the back end, a blank engine keeps the name that it was started under: that of its *machine*. This module stands
//! between the scheduler and the back end, and translates.

mod budget;
mod upkeep;

use crate::backend::{Backend, Key, Launch, Placement, Report};
use crate::desk::Desk;
use crate::protocol::Session;
use budget::Budget;
use offshoot_fleet::is_among;
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// After this many blank engines in a row have failed to report, requests go back to engines with tickets.
const FAILURES_MAX: u32 = 3;
const FAILURE_PAUSE_MAX: Duration = Duration::from_secs(600);
/// After giving way to real needs, the stock doesn't grow for this long.
const CROWDED_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Stock {
    /// Of the engine time in use. At zero there is no stock.
    pub share: f64,
    pub desk: Option<Desk>,
    /// What the scheduler must hear about runs' engines, as if from the back end.
    pub reports: VecDeque<Report>,
    /// Engines that have just been given a machine.
    pub promises: VecDeque<(Key, Key)>,
    pub used_time: Duration,
    pub warm_time: Duration,
    kinds: BTreeMap<Needs, Kind>,
    machines: BTreeMap<Key, Machine>,
    /// Runs' engines that are, or will be, blank ones.
    engines: BTreeMap<Key, Engine>,
    last_machine: u64,
    pub now: Duration,
    crowded_until: Duration,
    pub review_at: Option<Duration>,
}

#[derive(Default)]
struct Kind {
    budget: Budget,
    /// Runs' engines of this kind, blank or not.
    in_use: usize,
    /// Machines, oldest first. There are never fewer starting than are owed, and none is ready while any is owed.
    starting: BTreeSet<Key>,
    ready: BTreeSet<Key>,
    stopping: usize,
    /// Engines that were granted, and have no machine yet.
    owed: BTreeMap<Session, BTreeSet<Key>>,
    has_reported: bool,
    failures: u32,
    retry_at: Duration,
}

struct Machine {
    needs: Needs,
    state: State,
    since: Duration,
    /// Whether it was started for the stock, and not for a request.
    is_speculative: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Starting,
    Ready,
    /// It gets its ticket once its run knows its name, so that the run can claim it after a restart.
    Promised(Key),
    Taken(Key),
    Stopping,
}

enum Engine {
    Owed(Needs),
    On(Key),
}

impl Kind {
    fn owed(&self) -> usize {
        self.owed.values().map(BTreeSet::len).sum()
    }

    fn spare(&self) -> usize {
        (self.starting.len() + self.ready.len()).saturating_sub(self.owed())
    }

    fn is_proven(&self) -> bool {
        self.has_reported && self.failures < FAILURES_MAX
    }

    fn settle(&mut self, engine: Key) {
        self.owed.entry(engine.session).or_default().remove(&engine);
        self.owed.retain(|_, engines| !engines.is_empty());
    }
}

impl Stock {
    pub fn advance(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.now);
        if elapsed.is_zero() {
            return;
        }
        self.now = now;
        for kind in self.kinds.values_mut() {
            kind.budget.advance(elapsed, self.share * kind.in_use as f64, kind.ready.len());
            self.used_time += elapsed * kind.in_use as u32;
            self.warm_time += elapsed * kind.ready.len() as u32;
        }
    }

    pub fn note_held(&mut self, needs: &Needs) {
        let kind = self.kind(needs);
        kind.in_use += 1;
        kind.budget.note_request();
    }

    pub fn note_gone(&mut self, needs: &Needs) {
        self.kind(needs).in_use -= 1;
    }

    /// A run's engine has reached its root, this long after it was granted. Gives its name at the back end.
    pub fn note_arrival(&mut self, engine: Key, needs: &Needs, took: Duration) -> Key {
        if !self.engines.contains_key(&engine) {
            self.kind(needs).budget.note_start(took);
        }
        self.machine_of(engine).unwrap_or(engine)
    }

    pub fn machine_of(&self, engine: Key) -> Option<Key> {
        let Engine::On(machine) = self.engines.get(&engine)? else { return None };
        Some(*machine)
    }

    /// Whether it is to be a blank one, and no process has been told so.
    pub fn lacks_ticket(&self, engine: Key) -> bool {
        match self.engines.get(&engine) {
            Some(Engine::On(machine)) => self.machines[machine].state == State::Promised(engine),
            other => other.is_some(),
        }
    }

    pub fn engine_on(&self, machine: Key) -> Option<Key> {
        let State::Taken(engine) = self.machines.get(&machine)?.state else { return None };
        Some(engine)
    }

    /// A dormant engine's process becomes another engine. Gives its name at the back end, which stays.
    pub fn rename(&mut self, from: Key, to: Key, needs: Needs) -> Key {
        let machine = self.machine_of(from).unwrap_or(from);
        self.engines.remove(&from);
        self.machines.remove(&machine);
        self.adopt(to, machine, needs);
        machine
    }

    /// The places that it holds for no run.
    pub fn places_among(&self, among: &Needs) -> usize {
        let kinds = self.kinds.iter().filter(|(needs, _)| is_among(needs, among));
        kinds.map(|(_, kind)| kind.spare() + kind.stopping).sum()
    }

    pub fn in_use(&self, needs: &Needs) -> usize {
        self.kinds.get(needs).map_or(0, |kind| kind.in_use)
    }

    pub fn ready(&self) -> usize {
        self.kinds.values().map(|kind| kind.ready.len()).sum()
    }

    /// Serves a request with no new start, if it can.
    pub fn take(&mut self, engine: Key, needs: &Needs) -> bool {
        let has_one = self.kinds.get(needs).is_some_and(|kind| kind.spare() > 0 && kind.is_proven());
        if has_one {
            self.owe(engine, needs);
        }
        has_one
    }

    pub fn start(&mut self, backend: &mut impl Backend, launch: &Launch, passed_over: &[Needs]) -> Placement {
        let is_worth_it = self.kinds.get(&launch.needs).is_some_and(|kind| kind.is_proven() && kind.budget.is_slow());
        if !is_worth_it || self.now < self.crowded_until {
            return backend.start(launch, passed_over);
        }
        let placement = self.start_blank(backend, &launch.needs, launch.delay, passed_over, false);
        if matches!(placement, Placement::Started) {
            self.owe(launch.key, &launch.needs);
        }
        placement
    }

    pub fn stop(&mut self, backend: &mut impl Backend, engine: Key, grace: Duration) {
        let machine = match self.engines.get(&engine) {
            // Its process has been woken as another engine.
            None if self.machines.contains_key(&engine) => None,
            None => return backend.stop(engine, grace),
            Some(Engine::Owed(needs)) => {
                self.kind(&needs.clone()).settle(engine);
                None
            }
            Some(&Engine::On(machine)) if self.machines[&machine].state == State::Promised(engine) => Some(machine),
            Some(&Engine::On(machine)) => return backend.stop(machine, grace),
        };
        self.engines.remove(&engine);
        self.reports.push_back(Report::Gone { key: engine });
        machine.into_iter().for_each(|machine| self.assign_or_stock(machine));
    }

    /// Stops what it holds `among` these, and says whether places will come free by that.
    pub fn give_way(&mut self, backend: &mut impl Backend, among: &Needs) -> bool {
        self.crowded_until = self.now + CROWDED_TIME;
        let kinds: Vec<_> = self.kinds.keys().filter(|needs| is_among(needs, among)).cloned().collect();
        kinds.iter().for_each(|needs| self.trim(backend, needs, 0));
        self.places_among(among) > 0
    }

    /// A blank engine is at the desk. False if it isn't wanted.
    pub fn on_reported(&mut self, machine: Key) -> bool {
        let Some(record) = self.machines.get(&machine).filter(|record| record.state == State::Starting) else {
            return false;
        };
        let took = self.now - record.since;
        let kind = self.kind(&record.needs.clone());
        kind.starting.remove(&machine);
        kind.budget.note_start(took);
        (kind.has_reported, kind.failures, kind.retry_at) = (true, 0, Duration::ZERO);
        self.assign_or_stock(machine);
        true
    }

    /// The run knows its engine's machine. Gives that, if it is now to have its ticket.
    pub fn confirm(&mut self, engine: Key) -> Option<Key> {
        let machine = self.machine_of(engine)?;
        let state = &mut self.machines.get_mut(&machine)?.state;
        (std::mem::replace(state, State::Taken(engine)) == State::Promised(engine)).then_some(machine)
    }

    /// A run that has reconnected may have missed the word.
    pub fn promise_again(&mut self, engine: Key) {
        let machine = self.machine_of(engine).filter(|machine| self.machines[machine].state == State::Promised(engine));
        self.promises.extend(machine.map(|machine| (engine, machine)));
    }

    /// An earlier orchestrator gave this machine to the engine. False if either is known otherwise.
    pub fn adopt(&mut self, engine: Key, machine: Key, needs: Needs) -> bool {
        let is_new = !self.engines.contains_key(&engine) && !self.machines.contains_key(&machine);
        if is_new {
            self.engines.insert(engine, Engine::On(machine));
            let record = Machine { needs, state: State::Taken(engine), since: self.now, is_speculative: false };
            self.machines.insert(machine, record);
        }
        is_new
    }

    /// Takes a report from the back end, and passes on what concerns a run.
    pub fn report(&mut self, backend: &mut impl Backend, mut report: Report) {
        let is_gone = matches!(report, Report::Gone { .. });
        let Some((key, record)) = report.key_mut().and_then(|key| self.machines.get(key).map(|it| (key, it))) else {
            return self.reports.push_back(report);
        };
        let (machine, state, needs) = (*key, record.state, record.needs.clone());
        if let State::Promised(engine) | State::Taken(engine) = state {
            *key = engine;
            if is_gone {
                self.engines.remove(&engine);
                self.machines.remove(&machine);
            }
            return self.reports.push_back(report);
        }
        match report {
            Report::Exited { reason, .. } | Report::Unaccounted { reason, .. } if state != State::Stopping => {
                self.fail(backend, machine, reason);
            }
            // The order to stop it may have been lost with its host.
            Report::Found { .. } | Report::Unaccounted { .. } if state == State::Stopping => {
                backend.stop(machine, Duration::ZERO);
            }
            Report::Gone { .. } => {
                self.fail(backend, machine, "it ended".to_owned());
                self.machines.remove(&machine);
                self.kind(&needs).stopping -= 1;
                self.reports.push_back(Report::Room);
            }
            _ => {}
        }
    }

    fn kind(&mut self, needs: &Needs) -> &mut Kind {
        self.review_at.get_or_insert(self.now);
        self.kinds.entry(needs.clone()).or_default()
    }

    fn start_blank(
        &mut self,
        backend: &mut impl Backend,
        needs: &Needs,
        delay: Duration,
        passed_over: &[Needs],
        is_speculative: bool,
    ) -> Placement {
        let desk = self.desk.as_ref().expect("there is a stock only with a desk");
        self.last_machine += 1;
        let key = Key { session: desk.session, engine: self.last_machine };
        let launch = Launch {
            gpu_sharers: Vec::new(),
            has_own_disk: false,
            key,
            version: crate::protocol::VERSION.into(),
            needs: needs.clone(),
            bootstrap: [].into(),
            delay,
            desk: Some(desk.pass_for(key)),
            badge: None,
            program: None,
            is_inherited: false,
        };
        let placement = backend.start(&launch, passed_over);
        if matches!(placement, Placement::Started) {
            let machine = Machine { needs: launch.needs, state: State::Starting, since: self.now, is_speculative };
            self.machines.insert(key, machine);
            self.kind(needs).starting.insert(key);
        }
        placement
    }

    fn owe(&mut self, engine: Key, needs: &Needs) {
        self.engines.insert(engine, Engine::Owed(needs.clone()));
        self.review_at = Some(self.now);
        let kind = self.kind(needs);
        kind.owed.entry(engine.session).or_default().insert(engine);
        kind.ready.pop_first().into_iter().for_each(|machine| self.assign_or_stock(machine));
    }

    /// Gives a machine that is at the desk to the run that is owed the fewest, so that small runs pass large ones.
    fn assign_or_stock(&mut self, machine: Key) {
        let record = self.machines.get_mut(&machine).expect("it is known");
        let kind = self.kinds.entry(record.needs.clone()).or_default();
        let Some(&engine) = kind.owed.values().min_by_key(|engines| engines.len()).and_then(BTreeSet::first) else {
            record.state = State::Ready;
            kind.ready.insert(machine);
            return;
        };
        kind.settle(engine);
        record.state = State::Promised(engine);
        self.engines.insert(engine, Engine::On(machine));
        self.promises.push_back((engine, machine));
    }

    /// If that leaves a request with no engine on its way, its run is told.
    fn fail(&mut self, backend: &mut impl Backend, machine: Key, reason: String) {
        let (now, Machine { needs, state, since, .. }) = (self.now, &self.machines[&machine]);
        let (needs, state, since) = (needs.clone(), *state, *since);
        if state == State::Stopping {
            return;
        }
        self.discard(backend, machine);
        let kind = self.kind(&needs);
        if state == State::Starting {
            kind.failures += 1;
            if !kind.is_proven() {
                let pause = (now - since).max(kind.budget.start_max) * (1 << kind.failures.min(16));
                kind.retry_at = now + pause.min(FAILURE_PAUSE_MAX);
            }
        }
        let latest = kind.owed.values().max_by_key(|engines| engines.len()).and_then(BTreeSet::last).copied();
        if let Some(key) = latest.filter(|_| kind.owed() > kind.starting.len()) {
            kind.settle(key);
            self.engines.remove(&key);
            self.reports.extend([Report::Exited { key, reason, survivor: None, is_quiet: true }, Report::Gone { key }]);
        }
    }

    fn discard(&mut self, backend: &mut impl Backend, machine: Key) {
        let record = self.machines.get_mut(&machine).expect("it is known");
        let kind = self.kinds.entry(record.needs.clone()).or_default();
        kind.ready.remove(&machine);
        // A start that a run asked for and cancelled is that run's cost.
        let wasted = if kind.starting.remove(&machine) { self.now - record.since } else { kind.budget.start_mean() };
        if record.is_speculative || record.state == State::Ready {
            kind.budget.charge(wasted);
            self.warm_time += wasted;
        }
        (record.state, kind.stopping) = (State::Stopping, kind.stopping + 1);
        backend.stop(machine, Duration::ZERO);
    }

    /// The newest have cost the least.
    fn trim(&mut self, backend: &mut impl Backend, needs: &Needs, keep: usize) {
        while let Some(kind) = self.kinds.get(needs)
            && kind.spare() > keep
            && let Some(&machine) = kind.starting.last().or(kind.ready.last())
        {
            self.discard(backend, machine);
        }
    }
}
