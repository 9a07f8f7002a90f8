//! Starts engines after a delay, unless it refuses or is full.

use super::ending::Phase;
use super::machine::{Task, peer};
use super::{Checked, Due, World};
use offshoot_core::{Engine, EngineId, Input, Time};
use offshoot_fleet::{Notice, Order, Priority};
use offshoot_graph::Needs;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// What it holds for the newest root. An earlier root's engines are left to end by themselves.
#[derive(Debug, Default)]
pub struct Orchestrator {
    seen: BTreeSet<EngineId>,
    queued: BTreeMap<EngineId, Priority>,
    /// Those that have a place, and are starting or running.
    placed: BTreeSet<EngineId>,
    orders_at: Time,
    notices_at: Time,
    /// Whether it refuses for ever.
    pub starving: bool,
    /// Whether a request has gone without an engine, for good or for now.
    pub has_denied: bool,
}

impl Orchestrator {
    /// The requests that are neither released nor over.
    pub fn open(&self) -> Vec<EngineId> {
        self.queued.keys().chain(&self.placed).copied().collect()
    }
}

impl World<'_> {
    pub(super) fn send_order(&mut self, order: Order) {
        self.orchestrator.orders_at = self.orchestrator.orders_at.max(self.soon(self.scenario.timing.control));
        self.at(self.orchestrator.orders_at, Due::Order(self.root, order));
    }

    fn notify(&mut self, notice: Notice) {
        self.orchestrator.notices_at = self.orchestrator.notices_at.max(self.soon(self.scenario.timing.control));
        self.at(self.orchestrator.notices_at, Due::On(self.root, Task::Input(Input::Notice(notice))));
    }

    pub(super) fn take_order(&mut self, root: EngineId, order: Order) {
        match order {
            _ if root != self.root || matches!(self.phase, Phase::Down) => {}
            Order::Start { engine, priority, .. } if self.orchestrator.seen.insert(engine) => {
                self.request(engine, priority)
            }
            Order::Start { engine, priority, .. } => {
                self.orchestrator.queued.entry(engine).and_modify(|queued| *queued = priority);
            }
            Order::Arrived { .. } | Order::Unmet { .. } => {}
            Order::Release { engine, unused, silent } => {
                self.orchestrator.seen.insert(engine);
                self.orchestrator.queued.remove(&engine);
                self.orchestrator.placed.remove(&engine);
                if self.scenario.timing.release_kills {
                    let grace = if unused || silent { Time::ZERO } else { self.scenario.settings.lease / 2 };
                    self.at(self.now + grace, Due::Terminate(engine));
                }
                self.admit();
            }
        }
    }

    fn request(&mut self, engine: EngineId, priority: Priority) {
        let unlucky = self.weather.refusal_percent > 0 && self.dice.percent(self.weather.refusal_percent);
        if self.orchestrator.starving || unlucky {
            self.count("engines refused");
            self.orchestrator.has_denied = true;
            if !self.orchestrator.starving {
                self.progress();
            }
            return self.notify(Notice::Refused { engine, reason: "refused".into(), permanent: false });
        }
        self.orchestrator.queued.insert(engine, priority);
        self.admit();
        if self.orchestrator.queued.contains_key(&engine) {
            self.count("engines queued");
            self.orchestrator.has_denied = true;
            self.notify(Notice::Queued { engine, reason: "no place is free".into(), among: Needs::default() });
        }
    }

    fn admit(&mut self) {
        while self.weather.capacity.is_none_or(|capacity| (self.orchestrator.placed.len() as u64) < capacity) {
            let queued = self.orchestrator.queued.iter();
            let Some((&engine, _)) = queued.min_by_key(|(_, priority)| Reverse(**priority)) else { return };
            self.orchestrator.queued.remove(&engine);
            self.orchestrator.placed.insert(engine);
            self.notify(Notice::Accepted { engine });
            let time = self.soon(self.scenario.timing.boot);
            self.at(time, Due::Boot(engine));
        }
    }

    pub(super) fn boot(&mut self, engine: EngineId) -> Checked {
        if !self.orchestrator.placed.contains(&engine) {
            return Ok(());
        }
        self.count("engines started");
        self.leases.born(engine, self.now);
        let root = peer(self.root);
        self.launch(engine, |setup, now| Ok(Engine::child(setup, root, now)))
    }

    pub(super) fn exited(&mut self, engine: EngineId) {
        if self.orchestrator.placed.remove(&engine) {
            self.notify(Notice::Exited { engine, reason: "its process ended".into() });
            self.admit();
        }
    }
}
