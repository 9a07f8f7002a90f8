//! Passes the orchestrator's ask for engines on to the parents whose pools have them.

use super::Broker;
use crate::{Decision, EngineId, Order};
use std::collections::{BTreeMap, BTreeSet};

impl Broker {
    /// Tells the orchestrator if the run could do without an engine that has just been given a subgraph.
    pub(super) fn offer_if_optional(&mut self, engine: EngineId) {
        if self.allocations.of_engine(engine).is_some_and(|id| self.allocations[id].want.optional) {
            self.stock.decisions.push_back(Decision::Order(Order::Offer { engine }));
        }
    }

    /// The parents keep equal numbers, as far as they have them.
    pub(super) fn give_way(&mut self, engines: &BTreeSet<EngineId>, mut keep: usize) {
        let asked_before = std::mem::take(&mut self.scarcity.asked_parents);
        let mut by_parent = BTreeMap::from_iter(asked_before.into_iter().map(|parent| (parent, BTreeSet::new())));
        for &engine in engines.iter().filter(|&&engine| self.is_working(engine)) {
            let Some(want) = self.allocations.of_engine(engine).map(|id| &self.allocations[id].want) else { continue };
            by_parent.entry(want.parent).or_default().insert(engine);
        }
        let mut parents = Vec::from_iter(by_parent);
        parents.sort_by_key(|(_, engines)| std::cmp::Reverse(engines.len()));
        while let Some((parent, engines)) = parents.pop() {
            let kept = engines.len().min(keep / (parents.len() + 1));
            keep -= kept;
            self.scarcity.asked_parents.extend((kept < engines.len()).then_some(parent));
            self.stock.decisions.push_back(Decision::GiveWay { parent, engines, keep: kept });
        }
    }
}
