//! Asks for engines so that they arrive as their inputs do.
//!
//! A hand-off that waits for a command is asked for one start before that should end. If its inputs then don't come,
//! the engines are let go. Its wants are held back meanwhile, but only while that command is seen to be getting on. So
//! a wrong forecast can delay a want, and never starve it.

use super::Broker;
use super::allocations::AllocationId;
use super::schedule::Progress;
use crate::forecast::{CommandId, SiteId};
use crate::{Decision, EngineId, Forecast, Milestone, Past, Want};
use std::time::Duration;

/// How long a start is taken to need, until enough have been seen.
const LEAD_GUESS: Duration = Duration::from_secs(20);
const STARTS_TO_GO_BY: u64 = 8;
/// A start may take longer than any so far, and a command may end early.
const LEAD_FACTOR: f64 = 1.1;
const LEAD_MARGIN: Duration = Duration::from_secs(1);
/// How long engines are kept past the time when they should have been needed.
const OVERSTAY: Duration = Duration::from_secs(30);
const REVIEW_PERIOD: Duration = Duration::from_millis(500);

impl Broker {
    /// Call it once, before any engine is wanted.
    pub fn forecast(&mut self, now: Duration, forecast: Forecast) {
        self.tick(now);
        self.schedule = super::Schedule::new(forecast);
        for id in 0..self.schedule.forecast.sites.len() {
            if !self.schedule.later.contains_key(&id) {
                let site = self.schedule.site(id).clone();
                self.foresee(&site.needs, site.engines as usize);
            }
        }
    }

    /// How far a command has got on `engine`. Of those in an `each`, only the first item's is to be reported.
    pub fn command(&mut self, now: Duration, engine: EngineId, name: &str, milestone: Milestone) {
        self.tick(now);
        self.schedule.note(self.now, engine, name, milestone);
        if engine == self.root {
            self.root_worked_at = self.now;
        } else {
            self.allocations.note_progress(self.now, engine);
        }
    }

    /// What the next run should know. It is `complete` if this one ran all of the program.
    pub fn experience(&self, complete: bool) -> Past {
        Past { start_time: self.start_time(), ..self.schedule.experience(complete) }
    }

    /// One unusual run isn't believed for ever, nor forgotten at once.
    pub(super) fn start_time(&self) -> Option<Duration> {
        let (seen, past) = (self.stock.start_time_max, self.schedule.forecast.past.start_time);
        match self.stock.arrivals >= STARTS_TO_GO_BY {
            true => Some(seen.max(past.unwrap_or_default().mul_f64(0.9))),
            false => past.map(|past| past.max(seen)),
        }
    }

    /// A want for a later site waits there until the next plan has looked at it.
    pub(super) fn take_want(&mut self, want: Want) {
        let Some(site) = self.schedule.site_of(&want) else { return self.allocate(want, None) };
        match self.schedule.later.get_mut(&site) {
            Some(later) => _ = later.held.insert(want.id, want),
            None => self.allocate(want, Some(site)),
        }
        let held = self.schedule.later.get(&site).map_or(0, |later| later.held.len());
        self.schedule.note_size(site, held + self.allocations.at_site(site).len());
    }

    pub(super) fn review_schedule(&mut self) {
        if self.schedule.later.is_empty() {
            return;
        }
        self.stock.kinds.values_mut().for_each(|kind| kind.scheduled = 0);
        let lead =
            self.start_time().unwrap_or(LEAD_GUESS.max(self.stock.start_time_max)).mul_f64(LEAD_FACTOR) + LEAD_MARGIN;
        let ends = self.schedule.ends(self.now);
        for id in self.schedule.later.keys().copied().collect::<Vec<_>>() {
            let due = self.schedule.site(id).after.iter().map(|&gate| ends[gate]).max().unwrap_or_default();
            self.review_site(id, due, lead);
        }
    }

    fn review_site(&mut self, id: SiteId, due: Duration, lead: Duration) {
        let needs = self.schedule.site(id).needs.clone();
        let is_near = self.is_near(id, due, lead) && !self.is_crowded(&needs);
        let active: Vec<_> =
            self.schedule.site(id).after.iter().copied().filter(|&gate| self.is_under_way(gate)).collect();
        let is_hopeless = self.stock.kinds.get(&needs).is_some_and(|kind| kind.hopeless);
        // An engine that comes quickly may as well be given its subgraph. A slow one stays free for any other.
        let holds = !is_hopeless && (!is_near || self.stock.starts_are_slow());
        let outside_each = active.iter().any(|&gate| !self.schedule.forecast.commands[gate].is_in_each);
        let must_wait =
            |want: &Want| holds && !active.is_empty() && (outside_each || want.items.iter().all(|&item| item == 0));

        if holds && !active.is_empty() {
            self.take_back(id, is_near, must_wait);
        }
        let later = self.schedule.later.get_mut(&id).expect("it is a later site");
        let due: Vec<_> = later.held.extract_if(.., |_, want| !must_wait(want)).collect();
        later.served += due.len();
        if active.is_empty() {
            later.guessed.clear();
        } else if is_near {
            later.guessed.extend(due.iter().map(|(want, _)| want));
        }
        let (served, held) = (later.served, later.held.len());
        due.into_iter().for_each(|(_, want)| self.allocate(want, Some(id)));

        let coming = (self.schedule.site(id).engines as usize).saturating_sub(served).max(held);
        if is_near && coming > 0 && self.policy.ask_ahead && self.starts_may_be_slow() {
            self.stock.kind(&needs).scheduled += coming;
        }
        if held > 0 || !active.is_empty() {
            self.wake(self.now + REVIEW_PERIOD);
        }
    }

    /// Whether any start has been slow. With none to go by, and none about to be made, they may be.
    fn starts_may_be_slow(&self) -> bool {
        let is_expecting =
            self.allocations.queued_kinds().next().is_some() || self.stock.kinds.values().any(|it| it.foreseen > 0);
        self.stock.slow_starts > 0 || self.stock.arrivals == 0 && !is_expecting
    }

    /// Whether it is time to have the site's engines.
    fn is_near(&mut self, id: SiteId, due: Duration, lead: Duration) -> bool {
        let (now, later) = (self.now, self.schedule.later.get_mut(&id).expect("it is a later site"));
        if later.asked_at.is_none() && due <= now + lead {
            later.asked_at = Some(now);
        }
        let Some(until) = later.asked_at.map(|at| at + lead + OVERSTAY) else { return false };
        later.is_spent |= until <= now;
        let is_near = !later.is_spent;
        if is_near {
            self.wake(until);
        }
        is_near
    }

    /// Holds the site's wants again, and lets go of engines that were given a subgraph too soon.
    fn take_back(&mut self, site: SiteId, is_near: bool, must_wait: impl Fn(&Want) -> bool) {
        for id in self.allocations.at_site(site).clone() {
            match self.allocations[id].engine {
                _ if !must_wait(&self.allocations[id].want) => continue,
                // While engines are short, two steps could take turns at looking as if they were under way.
                None if self.is_crowded(&self.allocations[id].want.needs) => continue,
                None => {
                    let want = self.allocations.remove(self.now, id).expect("it exists").want;
                    self.schedule.later.entry(site).or_default().held.insert(want.id, want);
                }
                Some(engine) if !is_near && self.is_too_early(site, id) && self.is_working(engine) => {
                    self.stock.advance(self.now, engine, super::Stage::Leaving);
                    self.stock.decisions.extend([Decision::KeepInputs { engine }, Decision::Postpone { engine }]);
                    self.stale = true;
                }
                Some(_) => continue,
            }
            let later = self.schedule.later.entry(site).or_default();
            later.served = later.served.saturating_sub(1);
        }
    }

    /// Whether its engine is idle, and was given it on a guess. One that came when no command was under way has its
    /// inputs made again by asking for them, and would only cause that once more.
    fn is_too_early(&self, site: SiteId, id: AllocationId) -> bool {
        let allocation = &self.allocations[id];
        let is_idle = !allocation.activity.has_worked || self.quiet_at(allocation) <= self.now;
        let is_guess = self.schedule.later[&site].guessed.contains(&allocation.want.id);
        is_guess && is_idle && self.schedule.site(site).is_inert && !allocation.is_pinned()
    }

    /// Whether the command is at work, or its engine is on its way. A resumed run may never start it.
    fn is_under_way(&self, id: CommandId) -> bool {
        let is_coming = || {
            // It is the first item's command, and a later item's engine may be waiting for that item to end.
            let allocations =
                self.schedule.forecast.commands[id].site.into_iter().flat_map(|it| self.allocations.at_site(it));
            let first = allocations
                .map(|&allocation| &self.allocations[allocation])
                .find(|it| it.want.items.iter().all(|&item| item == 0));
            // An optional want has no deadline, so it may wait for ever.
            first.is_some_and(|allocation| match allocation.engine {
                None => !allocation.want.optional,
                Some(_) => self.now < allocation.activity.bound_at + self.quiet_time,
            })
        };
        match self.schedule.progress(id) {
            Progress::Ahead => is_coming(),
            Progress::Running { engine, .. } if engine == self.root => self.now < self.root_worked_at + self.quiet_time,
            Progress::Running { engine, .. } => self
                .allocations
                .of_engine(engine)
                .map_or_else(is_coming, |allocation| self.now < self.quiet_at(&self.allocations[allocation])),
            Progress::Over { .. } => false,
        }
    }
}
