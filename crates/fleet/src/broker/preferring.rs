//! Asks for the tags that a kind prefers as if it needed them, and goes without if such engines don't come.
//!
//! So an orchestrator knows nothing of preferences, and they work with any.

use super::Broker;
use super::stock::Stage;
use offshoot_graph::Needs;
use std::time::Duration;

/// How long a request waits for a place of the preferred sort, if the deadline is long enough.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a kind then goes without, so that it doesn't wait again for each engine.
const MAKING_DO_TIME: Duration = Duration::from_secs(30);

impl Broker {
    pub(super) fn review_preferences(&mut self) {
        let patience = PATIENCE.min(self.policy.deadline / 4);
        for needs in Vec::from_iter(self.stock.kinds.keys().filter(|needs| !needs.prefer.is_empty()).cloned()) {
            let kind = &self.stock.kinds[&needs];
            let open = kind.at(Stage::Asked).iter().chain(kind.at(Stage::Overdue));
            let open = open.filter_map(|&it| Some((it, self.stock.get(it).filter(|it| it.is_preferring)?.since)));
            let open = Vec::from_iter(open);
            match open.iter().map(|&(_, since)| since + patience).min() {
                Some(due) if self.now < due => self.wake(due),
                Some(_) => {
                    open.into_iter().for_each(|(engine, _)| self.stock.release(self.now, engine));
                    self.make_do(&needs);
                }
                None => {}
            }
        }
    }

    pub(super) fn make_do(&mut self, needs: &Needs) {
        self.stock.kind(needs).makes_do_until = self.now + MAKING_DO_TIME;
        self.stale = true;
    }
}
