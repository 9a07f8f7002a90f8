//! Ends a service's root while its run only waits: for approvals, or for an engine whose turn is far off.
//!
//! The run must look the same on every engine for a while, with nothing that can go on by itself. An approval may take
//! days, so some work is given up for it. None is for an engine.

use super::{Coordinator, Stage};
use crate::execution::OwnSteps;
use crate::{Comeback, EngineReport, Outcome, Parked, Part, Status, Time, Wait};
use offshoot_fleet::Shortfall;
use std::collections::BTreeSet;

/// The commands that have ended are settled within this.
const STILLNESS: Time = Time::from_secs(2);
const LOOK_PERIOD: Time = Time::from_millis(500);
/// A run waits for an engine for as long as it had worked, up to this, since the next root redoes what built-ins haven't saved.
const PATIENCE_MAX: Time = Time::from_secs(30);

#[derive(Default)]
pub(super) struct Parking {
    /// When the root began, if it may park.
    allowed_since: Option<Time>,
    /// The subgraph that the last root lacked an engine for. This one stays until that has one, so each root gets further.
    called_for: Option<String>,
    look_at: Option<Time>,
    is_asking: bool,
    has_parked: bool,
    /// Every engine's answer, until it is judged.
    reports: Option<Vec<EngineReport>>,
    /// All that was unfinished at the last look, if it was idle, and since when it has been like that.
    still: Option<(Vec<Part>, Time)>,
}

impl Parking {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.look_at
    }

    /// The run may have begun to wait.
    pub fn watch(&mut self, now: Time) {
        if self.allowed_since.is_some() && !self.is_asking {
            self.look_at.get_or_insert(now + LOOK_PERIOD);
        }
    }

    pub fn note_served(&mut self, subgraph: &str) {
        self.called_for.take_if(|called_for| called_for == subgraph);
    }

    pub fn take_reports(&mut self, reports: Vec<EngineReport>) {
        self.reports = Some(reports);
    }
}

impl Coordinator {
    pub fn allow_parking(&mut self, comeback: Option<Comeback>) {
        self.parking.allowed_since = Some(self.now);
        if let Some(Comeback { subgraph, needs, deadline_left }) = comeback {
            self.parking.called_for = Some(subgraph);
            self.broker.carry_wait_over(needs, deadline_left);
        }
        self.watch_for_stillness();
    }

    pub fn watch_for_stillness(&mut self) {
        self.parking.watch(self.now);
    }

    /// No `once` command of `main` may start then, since the names for `--again` have been handed on.
    pub(super) fn is_being_parked(&self) -> bool {
        self.parking.has_parked && !matches!(self.stage, Stage::Finally(_))
    }

    fn is_in_main(&self) -> bool {
        matches!(self.stage, Stage::Main { .. }) && !self.is_winding_up()
    }

    /// Call it with each tick.
    pub fn look_for_stillness(&mut self, own: &OwnSteps<'_>) {
        if self.parking.look_at.take_if(|at| *at <= self.now).is_none() {
            return;
        }
        let lacks_engine = self.parking.called_for.is_none() && self.broker.is_far_back();
        if self.is_in_main() && (lacks_engine || own.has_approvals()) {
            self.parking.is_asking = true;
            self.ask_for_stillness();
        } else {
            self.parking.still = None;
        }
    }

    /// Call it when the root has nothing to do. Says whether it did anything.
    pub fn park_if_still(&mut self, own: &OwnSteps<'_>) -> bool {
        let Some(reports) = self.parking.reports.take() else { return false };
        self.parking.is_asking = false;
        self.watch_for_stillness();
        let may_await_engine = self.parking.called_for.is_none() && self.members.len() == 1;
        let shortfall = self.broker.shortfall().filter(|_| may_await_engine && !own.have_unsaved_work());
        // The service would keep its needs, and show them.
        let has_no_secret = |text: String| (self.mask)(text.clone().into()) == text;
        let shortfall = shortfall.filter(|it| has_no_secret(it.needs.to_string()));
        let before = self.parking.still.take();
        let Some(parts) = self.idle_parts(reports, own, shortfall.is_some()) else { return true };
        let since = before.filter(|(before, _)| *before == parts).map_or(self.now, |(_, since)| since);
        let worked = self.parking.allowed_since.filter(|_| shortfall.is_some()).map_or(Time::ZERO, |at| since - at);
        if self.now < since + worked.clamp(STILLNESS, PATIENCE_MAX) {
            self.parking.still = Some((parts, since));
        } else {
            self.park(shortfall);
        }
        true
    }

    /// All that is unfinished, if none of it can go on by itself, and all of it can start again.
    fn idle_parts(&self, reports: Vec<EngineReport>, own: &OwnSteps<'_>, awaits_engine: bool) -> Option<Vec<Part>> {
        let (unanswered, held_back) = (own.unanswered(), BTreeSet::from_iter(self.broker.held_back()));
        let is_idle = |part: &Part| match &part.wait {
            Wait::Source => unanswered.contains(&part.name),
            Wait::Engine(_) => awaits_engine || held_back.contains(&*part.name),
            Wait::Nothing | Wait::Disk | Wait::Memory | Wait::Retry => false,
            Wait::Delegate(_) | Wait::Input | Wait::Command(_) | Wait::Reader | Wait::Credit | Wait::RestOfInput => {
                true
            }
            // This includes the wait for an earlier root's lease, which ends by itself.
            Wait::Turn => false,
        };
        let are_idle = reports.iter().all(|report| {
            let with_items = report.parts_with_items();
            let only_has_items = |part: &Part| part.wait == Wait::Nothing && with_items.contains(&*part.name);
            // An answer may have come while the other engines were asked.
            let is_fresh = report.engine != self.outbox.me.id || report.parts == own.parts();
            let is_whole = report.answered && is_fresh && report.parts.len() < EngineReport::PARTS_MAX;
            is_whole && !report.holds_failure && report.parts.iter().all(|it| is_idle(it) || only_has_items(it))
        });
        let waits = awaits_engine || !unanswered.is_empty();
        (waits
            && are_idle
            && !self.may_need_used_again()
            && self.is_in_main()
            && !self.is_unsure()
            && self.once.engines().is_empty())
        .then(|| reports.into_iter().flat_map(|report| report.parts).collect())
    }

    /// A name for `--again` that one command has used can't be handed on, although it may cover others that have yet to start.
    fn may_need_used_again(&self) -> bool {
        self.unspent_again().len() < self.settings.again.len()
            && (self.settings.is_state_a_copy || !self.once.unfinished.is_empty())
    }

    fn park(&mut self, shortfall: Option<Shortfall>) {
        let message = match shortfall {
            Some(_) => "the run waits for an engine without a root, until its turn is near",
            None => "the run has given up its engines until it has an answer",
        };
        let timeout_left = self.deadline.map(|at| at.saturating_sub(self.now));
        let parked = Some(Box::new(Parked { shortfall, timeout_left, again: self.unspent_again() }));
        self.parking = Parking { has_parked: true, ..Parking::default() };
        self.interrupt(Outcome { parked, ..Outcome::new(Status::Cancelled, message) });
    }
}
