//! Shares engines among teams. Each may have an equal share, and what some leave goes to the shortest runs of the others.
//! Within a team, requests keep the order of their ranks.

use super::{Rank, Run, Scheduler};
use crate::backend::Backend;
use crate::protocol::Session;
use offshoot_fleet::Priority;
use offshoot_graph::Needs;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Empty for all runs that name none.
pub(super) type TeamName = Arc<str>;

/// It is forgotten once it holds nothing and waits for nothing.
#[derive(Default)]
pub(super) struct Team {
    pub share: Share,
    /// Its runs' places in all queues.
    pub ranks: BTreeSet<Rank>,
}

pub(super) fn first_wanted(ranks: &BTreeSet<Rank>) -> Option<&Rank> {
    ranks.range(Rank::BEFORE_WANTED..).next().filter(|rank| rank.priority.0 == Priority::Wanted)
}

/// What a team has had: the least goes first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Share {
    pub held: usize,
    /// The number of its latest grant, so that equals take turns.
    pub last_grant: u64,
}

/// A request's place among those of all teams: the least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Precedence {
    priority: Reverse<Priority>,
    /// Its team's engines, up to an equal share, and then its run's length.
    claim: (usize, u32),
    share: Share,
    /// Zero for requests that go as essential.
    run_priority: Reverse<i32>,
    pub rank: Rank,
}

impl<B: Backend> Scheduler<B> {
    /// The request that gets the next engine of this kind.
    pub(super) fn next_in_line(&self, needs: &Needs) -> Option<Precedence> {
        let wanting = self.teams.values().filter(|team| first_wanted(&team.ranks).is_some());
        let least_held = wanting.map(|team| team.share.held).min();
        let equal_share = self.equal_share();
        let precedence = |(team, &rank): (&Team, &Rank)| {
            let run = &self.runs[&rank.key.session];
            let run_priority = Reverse(run.priority);
            let claim = (team.share.held.min(equal_share), rank.length);
            if rank.priority.0 < Priority::Essential {
                return Precedence { priority: rank.priority, claim, share: team.share, run_priority, rank };
            }
            // A run that holds nothing is in nobody's way, so it needn't go before a far poorer team or a higher priority.
            let is_outranked = least_held.is_some_and(|held| 2 * held < team.share.held)
                || first_wanted(&team.ranks).is_some_and(|it| self.runs[&it.key.session].priority > run.priority);
            if is_outranked && run.engines.is_empty() && self.owed.is_none() {
                return Precedence {
                    priority: Reverse(Priority::Wanted),
                    claim,
                    share: team.share,
                    run_priority,
                    rank,
                };
            }
            let goes_by_age = self.owed.is_some() || self.is_gathering(rank.key.session);
            let share = if goes_by_age { Share::default() } else { team.share };
            Precedence { priority: rank.priority, claim: (0, 0), share, run_priority: Reverse(0), rank }
        };
        let heads = self.queues.get(needs)?.teams.iter().filter_map(|(name, ranks)| {
            let both = ranks.first().into_iter().chain(first_wanted(ranks));
            let both = both.map(|rank| precedence((&self.teams[name], rank)));
            both.min_by_key(|it| (it.priority, it.run_priority, it.rank))
        });
        heads.min()
    }

    /// Deals out the team's seniorities again, the best to the highest priority. So a priority gains nothing against other teams.
    pub fn set_run_priority(&mut self, session: Session, priority: i32) {
        self.edit(session, |run| run.priority = priority);
        let Some(Run { team, .. }) = self.runs.get(&session) else { return };
        _ = if priority == 0 { self.prioritized.remove(&session) } else { self.prioritized.insert(session) };
        if !self.prioritized.iter().any(|other| self.runs[other].team == *team) {
            return;
        }
        let members = || self.runs.iter().filter(|(_, run)| run.team == *team);
        if members().all(|(_, run)| run.priority == priority) {
            return;
        }
        let mut runs =
            Vec::from_iter(members().map(|(&session, run)| (Reverse(run.priority), run.seniority(), session)));
        let mut seniorities = Vec::from_iter(members().map(|(_, run)| run.seniority()));
        runs.sort_unstable();
        seniorities.sort_unstable();
        for ((_, old, session), new) in runs.into_iter().zip(seniorities) {
            if old != new {
                self.edit(session, |run| run.take_seniority(new));
            }
        }
    }

    /// Whether a waiting run is its team's first, and has engines that would stand idle while other teams took the rest.
    pub(super) fn is_gathering(&self, session: Session) -> bool {
        let run = &self.runs[&session];
        self.teams[&run.team].ranks.first().is_some_and(|first| first.key.session == session)
            && run.engines.values().any(|engine| !engine.stopping)
    }

    /// Puts the younger runs of an ending run's team behind other teams' runs. Otherwise each run of a backlog in turn
    /// would take the engines that those have gathered.
    pub(super) fn pass_turn(&mut self, now: Duration, session: Session) {
        let is_contested = |run: &&Run| !run.closed && self.teams.keys().any(|team| *team != run.team);
        let Some(ending) = self.runs.get(&session).filter(is_contested) else { return };
        let younger = self.runs.iter().filter(|&(&other, run)| {
            run.team == ending.team && (run.seniority().born_ms, other) > (ending.seniority().born_ms, session)
        });
        for session in younger.map(|(&session, _)| session).collect::<Vec<_>>() {
            self.edit(session, |run| run.requeued_ms = Some(now.as_millis() as i128));
        }
    }

    /// Of the engines that are held, among the teams that hold or want any.
    pub(super) fn equal_share(&self) -> usize {
        self.limits.held() as usize / self.teams.len().max(1)
    }

    pub(super) fn held_by(&self, team: &str) -> usize {
        self.teams.get(team).map_or(0, |team| team.share.held)
    }
}
