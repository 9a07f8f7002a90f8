//! Starts engines after a delay, unless it refuses or is full.

use super::ending::Phase;
use super::machine::Task;
use super::{Checked, Due, World};
use crate::ambush::Cue;
use offshoot_core::{Engine, EngineId, Input, Time};
use offshoot_fleet::{DormancyOrder, Notice, Order, Priority, RunnerId};
use offshoot_graph::Needs;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Where places are few, other runs want some of them back whenever one of this many first offers comes.
const OFFERS_TAKEN_UP: usize = 12;

/// What it holds for the newest root. An earlier root's engines are left to end by themselves.
#[derive(Debug, Default)]
pub struct Orchestrator {
    seen: BTreeSet<EngineId>,
    queued: BTreeMap<EngineId, Priority>,
    /// Those that have a place, and are starting or running.
    placed: BTreeSet<EngineId>,
    /// Those that are to be dormant runners, until each has its ticket.
    waking: BTreeMap<EngineId, RunnerId>,
    /// Those whose processes outlast their release.
    spared: BTreeSet<EngineId>,
    offered: BTreeSet<EngineId>,
    orders_at: Time,
    notices_at: Time,
    /// Whether it refuses for ever.
    pub starving: bool,
    /// Whether a request has gone without an engine, for good or for now.
    pub has_denied: bool,
}

impl Orchestrator {
    pub fn awaited_runners(&self) -> impl Iterator<Item = RunnerId> {
        self.waking.values().copied()
    }

    /// The requests that are neither released nor over.
    pub fn open(&self) -> Vec<EngineId> {
        self.queued.keys().chain(&self.placed).chain(self.waking.keys()).copied().collect()
    }
}

impl World<'_> {
    pub(super) fn send_order(&mut self, order: Order) {
        // A client sends that only with another order, and no dormant engine holds a place here.
        if matches!(order, Order::Dormancy(DormancyOrder::Inherit { .. })) {
            return;
        }
        self.orchestrator.orders_at = self.orchestrator.orders_at.max(self.soon(self.scenario.timing.control));
        self.at(self.orchestrator.orders_at, Due::Order(self.root, order));
    }

    pub(super) fn notify(&mut self, notice: Notice) {
        self.orchestrator.notices_at = self.orchestrator.notices_at.max(self.soon(self.scenario.timing.control));
        self.at(self.orchestrator.notices_at, Due::On(self.root, Task::Input(Input::Notice(notice))));
    }

    pub(super) fn take_order(&mut self, root: EngineId, order: Order) {
        match order {
            _ if root != self.root || matches!(self.phase, Phase::Down) => {}
            Order::Start { engine, priority, needs } if self.orchestrator.seen.insert(engine) => {
                if needs.tags.iter().any(|tag| tag == "spot") {
                    self.count("spot engines asked for");
                }
                self.request(engine, priority)
            }
            Order::Start { engine, priority, .. } => {
                self.orchestrator.queued.entry(engine).and_modify(|queued| *queued = priority);
            }
            Order::Offer { engine } => {
                self.orchestrator.offered.insert(engine);
                if self.weather.has_rivals && self.orchestrator.offered.len() <= OFFERS_TAKEN_UP {
                    let keep = self.dice.range(0..=2);
                    self.ask_to_give_way(keep as usize);
                }
            }
            Order::Shun { engine } => self.shun(engine),
            Order::Arrived { .. } | Order::Unmet { .. } => {}
            Order::Quiesce { roots } => self.quiesce(roots),
            Order::Dormancy(DormancyOrder::Spare { engine, .. }) => drop(self.orchestrator.spared.insert(engine)),
            Order::Dormancy(DormancyOrder::Wake { engine, runner }) => {
                self.orchestrator.waking.insert(engine, runner);
                self.review_desk();
            }
            Order::Dormancy(DormancyOrder::Discard { runner }) if self.scenario.timing.release_kills => {
                self.end_runner(runner)
            }
            Order::Dormancy(
                DormancyOrder::Discard { .. } | DormancyOrder::Relent { .. } | DormancyOrder::Inherit { .. },
            ) => {}
            Order::Release { engine, unused, silent } => {
                self.orchestrator.seen.insert(engine);
                self.orchestrator.queued.remove(&engine);
                self.orchestrator.placed.remove(&engine);
                self.orchestrator.waking.remove(&engine);
                if self.scenario.timing.release_kills && !self.orchestrator.spared.contains(&engine) {
                    let grace = if unused || silent { Time::ZERO } else { self.scenario.settings.lease / 2 };
                    self.at(self.now + grace, Due::Terminate(engine));
                }
                self.admit();
            }
        }
    }

    pub(super) fn ask_to_give_way(&mut self, keep: usize) {
        self.count("asks to give way");
        let engines = &self.orchestrator.offered & &self.orchestrator.placed;
        self.notify(Notice::GiveWay { engines, keep });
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
        self.draw_crowd();
        self.orchestrator.queued.insert(engine, priority);
        self.admit();
        if self.orchestrator.queued.contains_key(&engine) {
            self.count("engines queued");
            self.orchestrator.has_denied = true;
            self.notify(Notice::Queued {
                engine,
                reason: "no place is free".into(),
                among: Needs::default(),
                holders: None,
                is_far: self.parking.is_crowded_out,
            });
        }
    }

    pub(super) fn admit(&mut self) {
        while let Some((&engine, &priority)) =
            self.orchestrator.queued.iter().min_by_key(|(_, priority)| Reverse(**priority))
        {
            if self.parking.is_crowded_out || !self.make_room(priority) {
                return;
            }
            self.orchestrator.queued.remove(&engine);
            self.orchestrator.placed.insert(engine);
            self.notify(Notice::Accepted { engine });
            let time = self.soon(self.scenario.timing.boot);
            self.at(time, Due::Boot(engine));
        }
    }

    /// A dormant runner keeps its place until a subgraph waits for that, unless it is being woken.
    fn make_room(&mut self, priority: Priority) -> bool {
        let Some(capacity) = self.weather.capacity else { return true };
        let Orchestrator { placed, waking, .. } = &self.orchestrator;
        let mut dormant =
            Vec::from_iter(self.dormant_runners().filter(|id| !placed.contains(&self.runners[id].engine)));
        let lacking = (placed.len() + dormant.len() + 1).saturating_sub(capacity as usize);
        dormant.retain(|id| priority > Priority::Ahead && !waking.values().any(|it| it == id));
        let Some(victims) = dormant.get(..lacking) else { return false };
        for id in victims {
            let engine =
                self.runners.remove(id).map(|runner| runner.engine).filter(|it| self.orchestrator.spared.contains(it));
            let reason = "its place was needed".to_owned();
            engine
                .into_iter()
                .for_each(|engine| self.notify(Notice::Exited { engine, reason: reason.clone(), survivor: None }));
            self.count("dormant runners gave way");
        }
        true
    }

    /// A runner has fallen dormant, has ended, or is asked for. One that it can't reach may be dead without its knowledge.
    pub(super) fn review_desk(&mut self) {
        for (engine, runner) in self.orchestrator.waking.clone() {
            if self.dormant_runners().any(|it| it == runner) {
                let time = self.soon(self.scenario.timing.control);
                self.at(time, Due::Revive(engine));
            } else if !self.runners.contains_key(&runner) && self.scenario.timing.release_kills {
                self.orchestrator.waking.remove(&engine);
                self.notify(Notice::Refused { engine, reason: "the runner is gone".into(), permanent: false });
            }
        }
        if self.scenario.tapes.is_some() {
            self.admit();
        }
    }

    /// The root has ended by itself.
    pub(super) fn close_session(&mut self) {
        let reachable = self.dormant_runners().filter(|_| self.scenario.timing.release_kills);
        Vec::from_iter(reachable).into_iter().for_each(|runner| self.end_runner(runner));
    }

    pub(super) fn revive(&mut self, engine: EngineId) -> Checked {
        let runner = self.orchestrator.waking.get(&engine).copied();
        let Some(runner) = runner.filter(|&runner| self.dormant_runners().any(|it| it == runner)) else {
            return Ok(());
        };
        self.orchestrator.waking.remove(&engine);
        self.orchestrator.placed.insert(engine);
        self.count("runners woken");
        self.cue(Cue::Woken, engine);
        self.launch_child(engine, Some(runner))
    }

    fn launch_child(&mut self, engine: EngineId, runner: Option<RunnerId>) -> Checked {
        self.leases.born(engine, self.now);
        self.choose_host(engine);
        let root = self.peer(self.root);
        self.launch(engine, |setup, now| {
            let core = Engine::child(setup, root, now);
            Ok(if runner.is_some() { core.with_recorder() } else { core })
        })?;
        runner.into_iter().for_each(|runner| self.attach_runner(runner, engine));
        Ok(())
    }

    pub(super) fn boot(&mut self, engine: EngineId) -> Checked {
        if !self.orchestrator.placed.contains(&engine) {
            return Ok(());
        }
        self.count("engines started");
        // Some machines can't freeze a command.
        let limits = self.scenario.tapes.clone().filter(|_| !self.dice.percent(self.scenario.unfreezable_percent));
        let runner = limits.map(|limits| self.add_runner(engine, limits)).map(|()| engine);
        self.launch_child(engine, runner)
    }

    pub(super) fn exited(&mut self, engine: EngineId) {
        if self.orchestrator.placed.remove(&engine) {
            self.notify(Notice::Exited { engine, reason: "its process ended".into(), survivor: None });
            self.admit();
        }
    }
}
