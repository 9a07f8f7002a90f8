//! Asks runs to give engines back. The runs choose which, since only they know what each is doing.

use super::{Obstacle, Run, Scheduler};
use crate::backend::{Backend, Key};
use crate::protocol::{Reply, Session};
use offshoot_fleet::{EngineId, Priority};
use offshoot_graph::Needs;
use std::collections::BTreeSet;
use std::time::Duration;

pub(super) const REVIEW_PERIOD: Duration = Duration::from_millis(250);
/// Each kind costs a pass over all engines, so only the most urgent are looked at.
const KINDS_REVIEWED_MAX: usize = 4;
/// A request that has waited this long costs other runs their idle engines. If every holder is stuck too, nothing
/// will come of waiting longer, and the youngest gives way.
const PATIENCE: Duration = Duration::from_millis(500);
/// While some holder can still finish, work in progress is given this long before any is thrown away.
const WORK_PATIENCE: Duration = Duration::from_secs(30);
/// A pool gives way between items. Only a run that can't go on has one cut short, and only after this long.
const POOL_PATIENCE: Duration = Duration::from_secs(120);
/// How long a run that had nothing to give is left alone.
const RESPITE: Duration = Duration::from_secs(5);

impl<B: Backend> Scheduler<B> {
    pub(super) fn reclaim(&mut self, now: Duration) {
        let heads = self.queues.iter().filter_map(|(needs, queue)| {
            // Only the most senior run, of whichever team, can have stuck ones give way.
            let first = *queue.teams.values().filter_map(|ranks| ranks.first()).min()?;
            let rank = if first.priority.0 == Priority::Essential { first } else { self.next_in_line(needs)?.rank };
            Some((
                rank,
                &queue.blocked_by.as_ref().filter(|it| it.obstacle != Obstacle::Processors)?.among,
                queue.granted_at,
            ))
        });
        let mut heads: Vec<_> = heads.filter(|(rank, ..)| rank.priority.0 > Priority::Ahead).collect();
        heads.sort();
        let mut heads: Vec<_> = heads.into_iter().map(|(rank, among, at)| (rank, among.clone(), at)).collect();
        heads.dedup_by(|later, earlier| later.1 == earlier.1);
        let mut unyielding = BTreeSet::new();
        for (rank, among, granted_at) in heads.into_iter().take(KINDS_REVIEWED_MAX) {
            let since = self.runs[&rank.key.session].waiting(rank.key.engine).since;
            let wait = Wait {
                session: rank.key.session,
                engine: rank.key.engine,
                essential: rank.priority.0 == Priority::Essential,
                waited: now - since,
                stalled: now - since.max(granted_at),
            };
            if wait.waited >= PATIENCE {
                unyielding.extend(self.make_room(now, &wait, &among));
            }
            if wait.essential && wait.stalled >= PATIENCE {
                self.clear_a_machine(rank.key);
            }
        }
        // Only now, since it may grant one of the heads.
        unyielding.into_iter().for_each(|session| self.lend_kept_room(now, session));
    }

    /// The run's own engines may be spread so that no machine has room, though there is enough in all.
    fn clear_a_machine(&mut self, Key { session, engine }: Key) {
        let run = &self.runs[&session];
        let needs = &run.waiting(engine).needs;
        if run.is_shrinking() || self.limits.full(needs, |_| 0).is_some() {
            return;
        }
        let engines: Vec<_> = self.backend.in_the_way(session, needs).into_iter().map(|key| key.engine).collect();
        if !engines.is_empty() {
            self.reply(session, Reply::InTheWay { engines });
        }
    }

    /// Gives the runs that have been asked for an engine before, and have given none.
    fn make_room(&mut self, now: Duration, wait: &Wait, among: &Needs) -> Vec<Session> {
        let holders = self.runs.iter().map(|(&session, run)| Holder { session, run, held: run.held_among(among) });
        let holders: Vec<_> = holders.filter(|holder| holder.held > 0 && holder.session != wait.session).collect();
        let rested = |at: Option<Duration>| at.is_none_or(|at| at + RESPITE <= now);
        // Idle engines cost nothing to lose, so they go first.
        let mut asked: Vec<_> = holders
            .iter()
            .filter(|holder| rested(holder.run.tidied_at))
            .map(|holder| (holder.session, Priority::Ahead))
            .collect();
        let mut unyielding = Vec::new();
        if wait.waited >= PATIENCE + REVIEW_PERIOD {
            let waiter = &self.runs[&wait.session];
            let candidates =
                || holders.iter().filter(|holder| rested(holder.run.pressed_at) && !holder.run.is_shrinking());
            let deadlocked = holders.iter().all(|holder| holder.run.is_stuck())
                && !holders.iter().any(|holder| holder.run.is_shrinking())
                && !waiter.is_shrinking();
            let patience = if deadlocked { PATIENCE } else { WORK_PATIENCE };
            let younger = candidates()
                .filter(|holder| wait.essential && wait.stalled >= patience && holder.run.is_stuck())
                .map(|holder| (holder.run.seniority(), holder.session))
                .filter(|place| *place > (waiter.seniority(), wait.session));
            if wait.essential && wait.stalled >= patience + RESPITE {
                let pressed_in_vain = candidates().filter(|holder| holder.run.pressed_at.is_some());
                unyielding.extend(pressed_in_vain.map(|holder| holder.session));
            }
            let fair_share = waiter.held_among(among) + 1;
            let is_gathering = wait.essential && self.is_gathering(wait.session);
            let has_too_many = |holder: &Holder| match holder.run.team == waiter.team || is_gathering {
                true if holder.run.team == waiter.team && holder.run.goes_before(waiter, wait.essential) => false,
                true => holder.held > fair_share,
                false => holder.held > 1 && self.held_by(&holder.run.team) > self.held_by(&waiter.team) + 1,
            };
            let is_overdue = |holder: &Holder| match holder.run.offers_among(among) {
                true => wait.essential && wait.waited >= POOL_PATIENCE,
                false => wait.waited >= WORK_PATIENCE,
            };
            let greedy = candidates().filter(|holder| is_overdue(holder) && has_too_many(holder));
            let youngest = younger.max().map(|(_, session)| (session, Priority::Essential));
            asked.extend(
                youngest.or_else(|| Some((greedy.max_by_key(|holder| holder.held)?.session, Priority::Wanted))),
            );
        }
        for (session, up_to) in asked {
            if up_to == Priority::Essential {
                self.owed = Some(Key { session: wait.session, engine: wait.engine });
            }
            if let Some(run) = self.runs.get_mut(&session) {
                *(if up_to == Priority::Ahead { &mut run.tidied_at } else { &mut run.pressed_at }) = Some(now);
            }
            self.reply(session, Reply::Reclaim { among: among.clone(), up_to });
        }
        unyielding
    }

    /// A stuck run that keeps its engines must finish before they are free, so room that is kept for others is no use to them.
    fn lend_kept_room(&mut self, now: Duration, session: Session) {
        for (needs, rank) in self.runs[&session].ranks(session) {
            let may_be_kept = self.queues.keys().any(|other| *other != needs);
            if may_be_kept
                && rank.priority.0 == Priority::Essential
                && self.limits.next_start() <= now
                && self.limits.full(&needs, |_| 0).is_none()
            {
                self.try_grant(now, rank, &needs, &[]);
            }
        }
    }
}

/// The request at the head of a blocked queue.
struct Wait {
    session: Session,
    engine: EngineId,
    essential: bool,
    waited: Duration,
    /// How long its queue has stood still.
    stalled: Duration,
}

struct Holder<'a> {
    session: Session,
    run: &'a Run,
    held: usize,
}
