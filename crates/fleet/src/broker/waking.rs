//! Wants that prefer a dormant runner. Theirs are the only requests that are tied to wants.
//!
//! Such a want is held back for a while, since asking for any engine might cost the runner its place. After that it
//! takes whichever comes first.

use super::Broker;
use crate::{Decision, DormancyOrder, EngineId, Order, RunnerId, Want};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

struct Call {
    want: Want,
    since: Duration,
    held_until: Duration,
}

#[derive(Default)]
pub(super) struct Waking {
    /// By the engine that each runner is to become.
    calls: BTreeMap<EngineId, Call>,
    by_want: BTreeMap<u64, EngineId>,
    held: BTreeSet<(Duration, EngineId)>,
    arrived: BTreeSet<EngineId>,
}

impl Waking {
    pub fn held_wants(&self) -> impl Iterator<Item = &Want> {
        self.held.iter().map(|(_, engine)| &self.calls[engine].want)
    }

    pub fn expects(&self, engine: EngineId) -> bool {
        self.calls.contains_key(&engine)
    }

    /// Says whether it is expected.
    pub fn note_arrival(&mut self, engine: EngineId) -> bool {
        self.arrived.extend(self.expects(engine).then_some(engine));
        self.expects(engine)
    }

    /// Also says whether its want was still held.
    fn remove(&mut self, engine: EngineId) -> (Call, bool) {
        let call = self.calls.remove(&engine).expect("it is expected");
        self.by_want.remove(&call.want.id);
        self.arrived.remove(&engine);
        let was_held = self.held.remove(&(call.held_until, engine));
        (call, was_held)
    }
}

impl Broker {
    /// As [`Self::want`], but for `patience` only this runner will do. Gives the engine that it would be.
    pub fn want_runner(&mut self, now: Duration, want: Want, runner: RunnerId, patience: Duration) -> EngineId {
        self.unwant(now, want.id);
        // An engine that is on its way is kept, in case the runner is dead.
        if self.stock.kinds.get(&want.needs).is_some_and(|kind| kind.foreseen < kind.unused()) {
            self.foresee(&want.needs, 1);
        }
        let (engine, held_until) = (self.stock.new_id(), self.now + patience.min(self.policy.deadline / 2));
        self.waking.by_want.insert(want.id, engine);
        self.waking.held.insert((held_until, engine));
        self.waking.calls.insert(engine, Call { want, since: self.now, held_until });
        self.stock.decisions.push_back(Decision::Order(Order::Dormancy(DormancyOrder::Wake { engine, runner })));
        engine
    }

    pub(super) fn review_waking(&mut self) {
        while let Some(&(until, engine)) = self.waking.held.first() {
            if self.now < until {
                return self.wake(until);
            }
            self.waking.held.pop_first();
            self.stock.decisions.push_back(Decision::Order(Order::Dormancy(DormancyOrder::Relent { engine })));
            let Call { want, since, .. } = &self.waking.calls[&engine];
            self.want_any(want.clone(), *since);
        }
    }

    /// The wait so far counts toward its deadline.
    fn want_any(&mut self, want: Want, since: Duration) {
        let id = want.id;
        self.take_want(want);
        self.allocations
            .of_want(id)
            .into_iter()
            .for_each(|allocation| self.allocations.restart_clock(since, allocation));
    }

    pub(super) fn bind_woken(&mut self) -> bool {
        let Some(&engine) = self.waking.arrived.first() else { return false };
        let (Call { want, since, .. }, was_held) = self.waking.remove(engine);
        let (id, site) = (want.id, self.schedule.site_of(&want));
        self.drop_want(id);
        self.stock.add_working(engine, &want.needs, since);
        self.allocate(want, site);
        if let Some(later) = site.and_then(|site| self.schedule.later.get_mut(&site)) {
            later.served += usize::from(was_held);
        }
        self.allocations.bind_to(self.now, self.allocations.of_want(id).expect("it was just made"), engine);
        self.stock.decisions.push_back(Decision::Assign { want: id, engine });
        true
    }

    pub(super) fn on_runner_gone(&mut self, engine: EngineId) {
        if let (Call { want, since, .. }, true) = self.call_off(engine) {
            self.want_any(want, since);
        }
    }

    /// The want is over.
    pub(super) fn stop_waking_for(&mut self, want: u64) {
        self.waking.by_want.get(&want).copied().into_iter().for_each(|engine| _ = self.call_off(engine));
    }

    pub(super) fn stop_waking(&mut self, is_over: impl Fn(&Want) -> bool) {
        let engines = self.waking.calls.iter().filter(|(_, call)| is_over(&call.want)).map(|(&engine, _)| engine);
        Vec::from_iter(engines).into_iter().for_each(|engine| _ = self.call_off(engine));
    }

    fn call_off(&mut self, engine: EngineId) -> (Call, bool) {
        self.stock.decisions.push_back(Decision::Order(Order::Release { engine, unused: true, silent: false }));
        self.waking.remove(engine)
    }
}
