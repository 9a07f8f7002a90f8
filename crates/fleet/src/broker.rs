//! Asks for one engine for each want.

use crate::{Decision, EngineId, Notice, Order, Policy, Priority, Want};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

struct Engine {
    needs: Needs,
    since: Duration,
    assigned: bool,
}

/// After each call, take decisions from `poll` until there are none, and call `tick` at `poll_timeout`.
pub struct Broker {
    policy: Policy,
    last: EngineId,
    wants: BTreeMap<u64, (Want, Duration)>,
    engines: BTreeMap<EngineId, Engine>,
    spent: Duration,
    decisions: VecDeque<Decision>,
}

impl Broker {
    pub fn new(policy: Policy, root: EngineId, _seed: u64) -> Self {
        let (wants, engines, spent, decisions) = Default::default();
        Self { policy, last: root, wants, engines, spent, decisions }
    }

    /// Asks ahead for engines that the run is sure to need.
    pub fn forecast(&mut self, _now: Duration, _engines: Vec<(Needs, u32)>) {}

    pub fn want(&mut self, now: Duration, want: Want) {
        self.start(now, want.needs.clone());
        self.wants.insert(want.id, (want, now));
    }

    /// Does nothing if the want is over.
    pub fn unwant(&mut self, _now: Duration, id: u64) {
        self.wants.remove(&id);
    }

    /// A new engine has dialled the root. False if it is no longer wanted, and should be told to stop.
    pub fn arrived(&mut self, now: Duration, engine: EngineId) -> bool {
        let Some(record) = self.engines.get_mut(&engine) else { return false };
        if record.assigned {
            return true;
        }
        let fitting = self.wants.values().filter(|(want, _)| want.needs == record.needs);
        let Some(want) = fitting.min_by_key(|(want, _)| &want.items).map(|(want, _)| want.id) else {
            self.release(now, engine);
            return false;
        };
        record.assigned = true;
        self.wants.remove(&want);
        self.decisions.push_back(Decision::Assign { want, engine });
        true
    }

    /// The engine has moved data, or its command has worked, since the last call. While that goes on it may yet free
    /// its place, so a wait for that place doesn't count toward the deadline. Once a second is plenty.
    pub fn progress(&mut self, _now: Duration, _engine: EngineId) {}

    /// The engine is about to start a `once` command, so neither it nor its ancestors are ever evicted.
    pub fn pin(&mut self, _engine: EngineId) {}

    pub fn finished(&mut self, now: Duration, engine: EngineId) {
        self.release(now, engine);
    }

    /// One engine and then all its descendants, or an idle one. Their own wants are dropped.
    pub fn lost(&mut self, now: Duration, engines: &[EngineId]) {
        self.wants.retain(|_, (want, _)| !engines.contains(&want.parent));
        engines.iter().for_each(|&engine| self.release(now, engine));
    }

    pub fn notice(&mut self, now: Duration, notice: Notice) {
        let (Notice::Refused { engine, reason, .. } | Notice::Exited { engine, reason }) = notice else { return };
        let Some(record) = self.engines.get(&engine) else { return };
        if record.assigned {
            self.decisions.push_back(Decision::Exited { engine, reason });
        } else {
            self.start(now, record.needs.clone());
            self.release(now, engine);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        let late =
            |_: &u64, (want, since): &mut (Want, Duration)| !want.optional && *since + self.policy.deadline <= now;
        for (id, (want, _)) in self.wants.extract_if(.., late) {
            let message = format!("{} got no {} within the deadline", want.subgraph, want.needs);
            self.decisions.push_back(Decision::NoEngine { want: id, message });
        }
    }

    pub fn poll(&mut self) -> Option<Decision> {
        self.decisions.pop_front()
    }

    /// When to call `tick`, on the same clock as `now`.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.wants.values().filter(|(want, _)| !want.optional).map(|(_, since)| *since + self.policy.deadline).min()
    }

    /// The run is over: drops every want and releases every engine.
    pub fn release_all(&mut self, now: Duration) {
        self.wants.clear();
        while let Some(&engine) = self.engines.keys().next() {
            self.release(now, engine);
        }
    }

    /// Every engine, used or not, from request to release.
    pub fn engine_seconds(&self, now: Duration) -> f64 {
        (self.spent + self.engines.values().map(|engine| now - engine.since).sum()).as_secs_f64()
    }

    /// Each want that has no engine yet, and why.
    pub fn waiting(&self) -> impl Iterator<Item = (&Want, String)> {
        self.wants.values().map(|(want, _)| (want, "an engine is starting".to_owned()))
    }

    fn start(&mut self, now: Duration, needs: Needs) {
        self.last += 1;
        self.engines.insert(self.last, Engine { needs: needs.clone(), since: now, assigned: false });
        self.decisions.push_back(Decision::Order(Order::Start {
            engine: self.last,
            needs,
            priority: Priority::Wanted,
        }));
    }

    fn release(&mut self, now: Duration, engine: EngineId) {
        if let Some(record) = self.engines.remove(&engine) {
            self.spent += now - record.since;
            self.decisions.push_back(Decision::Order(Order::Release { engine, unused: !record.assigned }));
        }
    }
}
