//! Gives the [`Survey`] the roster.

use super::Coordinator;
use crate::Peer;
use crate::gauging::Survey;
use crate::outbox::Outbox;
use crate::plan::{Contents, Plan};
use crate::wire::Gauge;

/// A `once` or `live` command may have used what would be taken back, and can't start again.
pub(super) fn new_survey<'a>(setup: &crate::Setup, plans: impl Iterator<Item = &'a Plan>) -> Survey {
    let mut steps = plans.flat_map(|plan| &plan.steps);
    let may_undo = !steps.any(|step| step.contents.has(Contents::ONCE));
    Survey::new(Outbox::new(setup.me, setup.me), &setup.settings.limits, may_undo)
}

impl Coordinator {
    pub fn on_gauge(&mut self, from: Peer, gauge: Gauge) {
        match gauge {
            Gauge::Traffic { lent, sent, to, unconfirmed } => {
                self.survey.note_holdings(self.now, from, lent, sent.bytes, unconfirmed);
                self.survey.note_flows(self.now, from, sent, &to);
            }
            Gauge::Probed { id, whole, rest } => self.survey.on_probed(self.now, id, whole, rest),
            _ => unreachable!("any engine takes the others"),
        }
    }

    pub(super) fn review_links(&mut self) {
        if self.survey.poll_timeout().is_some_and(|due| due <= self.now) {
            let is_at_work = |it: &super::roster::Member| it.parent.is_some() || it.peer == self.outbox.me;
            let engines = self.members.values().map(|it| (it.peer, is_at_work(it) && !it.is_silent && !self.is_over()));
            self.survey.review(self.now, &Vec::from_iter(engines));
        }
    }
}
