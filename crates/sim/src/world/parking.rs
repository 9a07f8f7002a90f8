//! Other runs that hold every place for a while, and a service that calls a parked run back.

use super::{Checked, Due, World};
use crate::check::{Check, Failure};
use crate::generate::CLEAN_UP;
use crate::oracle::{Ending, History};
use crate::scenario::Weather;
use offshoot_core::{Comeback, Outcome, Shortfall, Time};

#[derive(Default)]
pub struct Parking {
    /// Whether other runs hold every place that this one doesn't.
    pub is_crowded_out: bool,
    /// Whether nothing else goes wrong in this run.
    is_only_fault: bool,
    pub comeback: Option<Comeback>,
    /// The commands' attempts when the last root was parked.
    finished: Option<History>,
    /// How long the run has waited for an engine under earlier roots, and without any.
    pub waited: Time,
}

impl Parking {
    pub fn new(weather: &Weather) -> Self {
        let is_only_fault = Weather { crowd_percent: 0, deadline: None, ..weather.clone() }.is_calm();
        Self { is_only_fault, ..Self::default() }
    }

    pub fn forget_wait(&mut self) {
        (self.finished, self.waited) = (None, Time::ZERO);
    }
}

impl World<'_> {
    /// Now and then, a request is the first to find the fleet taken.
    pub(super) fn draw_crowd(&mut self) {
        let percent = self.weather.crowd_percent;
        if percent > 0
            && !self.parking.is_crowded_out
            && self.orchestrator.open().is_empty()
            && self.dice.percent(percent)
        {
            self.parking.is_crowded_out = true;
            let end = self.soon(Time::from_secs(40));
            self.progress_at = self.progress_at.max(end);
            self.at(end, Due::CrowdEnds);
        }
    }

    pub(super) fn end_crowd(&mut self) {
        self.parking.is_crowded_out = false;
        self.admit();
    }

    pub(super) fn park(&mut self, Shortfall { subgraph, needs, deadline, deadline_left, .. }: Shortfall) {
        self.count("runs parked");
        let pause = self.dice.delay(deadline_left.min(Time::from_secs(5)));
        self.parking.waited = deadline - deadline_left + pause;
        self.parking.comeback = Some(Comeback { subgraph, needs, deadline_left: deadline_left - pause });
        self.parking.finished = Some(self.history.clone());
        self.progress_at = self.progress_at.max(self.now + pause);
        self.resume_at(self.now + pause);
    }

    /// No command that had finished before the run was parked starts again for that.
    pub(super) fn check_nothing_was_given_up(&mut self, outcome: &Outcome) -> Checked {
        self.parking.finished.take_if(|_| !self.parking.is_only_fault);
        let is_accepted = |attempts: &Vec<Ending>| matches!(attempts.last(), Some(Ending::Accepted { .. }));
        let mut finished = self.parking.finished.iter().flatten().filter(|(_, attempts)| is_accepted(attempts));
        // Unlike a real root, this one runs `finally` when it is parked.
        let again = finished
            .find(|(name, attempts)| !name.starts_with(CLEAN_UP) && self.history[*name].len() > attempts.len())
            .map(|(name, _)| name);
        Failure::unless(again.is_none(), Check::Waste, "a command started again after parking", (again, outcome))
    }
}
