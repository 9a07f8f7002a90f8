//! Has pools hand engines to waiting runs as their items end.
//!
//! It plays through the hand-overs that would bring the runs nearer to the order of precedence, and asks each holder for
//! its part. An engine is asked for only if the waiter would go before its holder even afterwards, so none comes straight
//! back. Only offered engines count, so every run keeps what it needs to go on.

use super::teams::first_wanted;
use super::{Obstacle, Run, Scheduler};
use crate::backend::{Backend, Key};
use crate::protocol::{Reply, Session};
use offshoot_fleet::{EngineId, Priority, is_among};
use offshoot_graph::Needs;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// An ask that is no longer needed stands for this long at most.
const PERIOD: Duration = Duration::from_millis(50);
/// Each kind costs a pass over all engines, and each request one over the holders. The rest are left to later reviews.
const KINDS_MAX: usize = 16;
const REQUESTS_MAX: usize = 512;

/// Of `engines`, a run is to let all but `keep` go.
#[derive(Clone, Default, PartialEq)]
struct Ask {
    engines: BTreeSet<EngineId>,
    keep: usize,
}

#[derive(Default)]
pub(super) struct Sharing {
    /// What each run was last told.
    asks: BTreeMap<Session, Ask>,
    reviewed_at: Duration,
    is_stale: bool,
}

impl Sharing {
    pub fn note_change(&mut self) {
        self.is_stale = true;
    }

    /// What the run was told may not have reached it.
    pub fn note_reconnection(&mut self, session: Session) {
        self.asks.remove(&session);
    }

    pub fn review_at(&self, does_any_wait: bool) -> Option<Duration> {
        (self.is_stale && (does_any_wait || !self.asks.is_empty())).then(|| self.reviewed_at + PERIOD)
    }
}

/// The engines whose places would do for one kind of request.
#[derive(Default)]
struct Places {
    offered: BTreeMap<Session, BTreeSet<EngineId>>,
    /// Those that are about to be free anyway.
    ending: Vec<Key>,
}

/// A run's requests of one kind.
struct Waiter<'a> {
    session: Session,
    places: &'a Places,
    essential: usize,
    wanted: usize,
    /// That of a higher priority of its team, which the place would go to.
    length_before: u32,
}

/// The engines of runs and teams, as they would be after the hand-overs so far.
struct Holdings<'a> {
    runs: &'a BTreeMap<Session, Run>,
    gained: BTreeMap<Session, isize>,
    teams: BTreeMap<&'a str, isize>,
    equal_share: isize,
}

impl Holdings<'_> {
    fn add(&mut self, session: Session, engines: isize) {
        *self.gained.entry(session).or_default() += engines;
        *self.teams.entry(&self.runs[&session].team).or_default() += engines;
    }

    fn of_team(&self, session: Session) -> isize {
        self.teams.get(&*self.runs[&session].team).copied().unwrap_or(0)
    }

    fn of_run(&self, session: Session) -> isize {
        self.runs[&session].engines.len() as isize + self.gained.get(&session).copied().unwrap_or(0)
    }

    /// The least has the best claim to one more engine.
    fn claim(&self, session: Session, is_essential: bool) -> impl Ord + use<> {
        let (run, of_team) = (&self.runs[&session], self.of_team(session));
        let length = if is_essential { 0 } else { run.length };
        (of_team.min(self.equal_share), Reverse(run.priority), !is_essential, length, of_team, self.of_run(session))
    }

    fn outranks(&self, waiter: &Waiter, holder: Session) -> bool {
        let (one, other) = (&self.runs[&waiter.session], &self.runs[&holder]);
        if one.team != other.team {
            let claim = |held: isize, length| (held.min(self.equal_share), length, held);
            let length = if waiter.essential > 0 { 0 } else { one.length }.max(waiter.length_before);
            return claim(self.of_team(waiter.session), length) < claim(self.of_team(holder) - 1, other.length);
        }
        (Reverse(one.priority), waiter.essential == 0, one.length, self.of_run(waiter.session) + 1)
            < (Reverse(other.priority), true, other.length, self.of_run(holder))
    }
}

impl<B: Backend> Scheduler<B> {
    pub(super) fn note_offer(&mut self, key: Key) {
        let Some(engine) = self.engine(key) else { return };
        engine.is_offered = true;
        self.backend.note_offer(self.stock.machine_of(key).unwrap_or(key));
        self.sharing.note_change();
    }

    pub(super) fn review_sharing(&mut self, now: Duration) {
        if self.sharing.review_at(!self.queues.is_empty()).is_none_or(|at| now < at) {
            return;
        }
        (self.sharing.reviewed_at, self.sharing.is_stale) = (now, false);
        let asks = self.plan_asks();
        let before = std::mem::replace(&mut self.sharing.asks, asks.clone());
        let withdrawn = before.keys().filter(|it| !asks.contains_key(it)).map(|&session| (session, Ask::default()));
        let changed = asks.iter().filter(|&(session, ask)| before.get(session) != Some(ask));
        for (session, Ask { engines, keep }) in withdrawn.chain(changed.map(|(&session, ask)| (session, ask.clone()))) {
            self.reply(session, Reply::GiveWay { engines, keep });
        }
    }

    fn plan_asks(&self) -> BTreeMap<Session, Ask> {
        let mut heads = Vec::from_iter(self.queues.keys().filter_map(|needs| self.head(needs)));
        heads.sort();
        let kinds = heads.iter().take(KINDS_MAX).filter_map(|(head, needs)| {
            Some((needs, self.places_for(needs, head.rank.priority.0 == Priority::Essential)?))
        });
        let kinds = Vec::from_iter(kinds);
        let teams = self.teams.iter().map(|(name, team)| (&**name, team.share.held as isize)).collect();
        let equal_share = self.equal_share() as isize;
        let mut holdings = Holdings { runs: &self.runs, gained: BTreeMap::new(), teams, equal_share };
        let mut ending = BTreeSet::from_iter(kinds.iter().flat_map(|(_, places)| places.ending.iter().copied()));
        ending.iter().for_each(|key| holdings.add(key.session, -1));
        let mut waiters = Vec::from_iter(kinds.iter().flat_map(|(needs, places)| self.waiters(needs, places)));
        waiters.sort_by_cached_key(|it| holdings.claim(it.session, it.essential > 0));
        waiters.truncate(REQUESTS_MAX);

        // For each holder, the engines that may go and how many.
        let mut given = BTreeMap::<Session, (BTreeSet<EngineId>, usize)>::new();
        for _ in 0..REQUESTS_MAX {
            let claim = |&at: &usize| holdings.claim(waiters[at].session, waiters[at].essential > 0);
            let Some(at) = (0..waiters.len()).min_by_key(claim) else { break };
            let waiter = &mut waiters[at];
            if !waiter.places.ending.iter().any(|key| ending.remove(key)) {
                let holders = waiter.places.offered.iter().filter(|&(&holder, engines)| {
                    let has_more = given.get(&holder).is_none_or(|(_, count)| *count < engines.len());
                    holder != waiter.session
                        && has_more
                        && holdings.of_run(holder) > 1
                        && holdings.outranks(waiter, holder)
                });
                let Some((&holder, engines)) = holders.max_by_key(|&(&holder, _)| holdings.claim(holder, false)) else {
                    waiters.remove(at);
                    continue;
                };
                let (asked, count) = given.entry(holder).or_default();
                asked.extend(engines);
                *count += 1;
                holdings.add(holder, -1);
            }
            holdings.add(waiter.session, 1);
            *(if waiter.essential > 0 { &mut waiter.essential } else { &mut waiter.wanted }) -= 1;
            if waiter.essential + waiter.wanted == 0 {
                waiters.remove(at);
            }
        }
        let asks = given.into_iter().map(|(it, (engines, count))| (it, Ask { keep: engines.len() - count, engines }));
        asks.collect()
    }

    fn waiters<'a>(&'a self, needs: &'a Needs, places: &'a Places) -> impl Iterator<Item = Waiter<'a>> {
        self.queues[needs].teams.values().flatten().filter_map(move |rank| {
            let (session, run) = (rank.key.session, &self.runs[&rank.key.session]);
            let count = |priority| run.waiting_for(needs).filter(|&it| run.waiting(it).priority == priority).count();
            let (essential, wanted) = (count(Priority::Essential), count(Priority::Wanted));
            let first = first_wanted(&self.queues[needs].teams[&run.team]).map(|it| &self.runs[&it.key.session]);
            let length_before = first.filter(|it| it.priority > run.priority).map_or(0, |it| it.length);
            (essential + wanted > 0).then_some(Waiter { session, places, essential, wanted, length_before })
        })
    }

    /// Room is kept only for an essential request, so only that can gather the places of several smaller engines.
    fn places_for(&self, needs: &Needs, is_essential: bool) -> Option<Places> {
        let blockage = self.queues[needs].blocked_by.as_ref().filter(|it| it.obstacle != Obstacle::Processors)?;
        let gathered = || self.places_on(&blockage.among, Some(self.backend.offers_in_kept_room(needs)?));
        self.places_on(&blockage.among, self.backend.each_would_make_room(needs))
            .or_else(|| is_essential.then(gathered).flatten())
    }

    fn places_on(&self, among: &Needs, machines: Option<BTreeSet<Key>>) -> Option<Places> {
        let mut places = Places::default();
        for (&session, run) in &self.runs {
            for (&engine, held) in run.engines.iter().filter(|(_, it)| it.is_offered || it.stopping) {
                let key = Key { session, engine };
                let is_in_the_way = |all: &BTreeSet<Key>| all.contains(&self.stock.machine_of(key).unwrap_or(key));
                if !(held.confirmed && is_among(&held.needs, among) && machines.as_ref().is_none_or(is_in_the_way)) {
                    continue;
                }
                if held.stopping || self.dormancy.runners.contains_key(&key) {
                    places.ending.push(key);
                } else if run.absent_since.is_none() {
                    places.offered.entry(session).or_default().insert(engine);
                }
            }
        }
        Some(places).filter(|places| !places.offered.is_empty())
    }

    /// Moves runs back as they prove long.
    pub(super) fn review_lengths(&mut self, now: Duration) {
        let longer = self.runs.iter().filter(|(_, run)| run.length < run.length_at(now));
        for session in Vec::from_iter(longer.map(|(&session, _)| session)) {
            self.edit(session, |_| ());
        }
    }
}
