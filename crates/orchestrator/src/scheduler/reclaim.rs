//! Asks runs to give engines back. The runs choose which, since only they know what each is doing.

use super::rivals::Rivals;
use super::run::Seniority;
use super::{Obstacle, Run, Scheduler};
use crate::backend::{Backend, Key};
use crate::protocol::{Reply, Session};
use offshoot_fleet::{EngineId, Priority};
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
pub(super) const RESPITE: Duration = Duration::from_secs(5);

impl<B: Backend> Scheduler<B> {
    pub(super) fn reclaim(&mut self, now: Duration) {
        let heads = self.queues.iter().filter_map(|(needs, queue)| {
            // Only the most senior run, of whichever team, can have stuck ones give way.
            let first = *queue.teams.values().filter_map(|ranks| ranks.first()).min()?;
            let rank = if first.priority.0 == Priority::Essential { first } else { self.next_in_line(needs)?.rank };
            Some((
                rank,
                needs,
                &queue.blocked_by.as_ref().filter(|it| it.obstacle != Obstacle::Processors)?.among,
                queue.granted_at,
            ))
        });
        let mut heads: Vec<_> = heads.filter(|(rank, ..)| rank.priority.0 > Priority::Ahead).collect();
        heads.sort();
        let mut reviewed = Vec::new();
        for (rank, needs, among, granted_at) in heads {
            let rivals = self.rivals(needs, among);
            if reviewed.last().is_none_or(|(_, last, _)| *last != rivals) {
                reviewed.push((rank, rivals, granted_at));
            }
            if reviewed.len() == KINDS_REVIEWED_MAX {
                break;
            }
        }
        let mut unyielding = BTreeSet::new();
        for (rank, rivals, granted_at) in reviewed {
            let since = self.runs[&rank.key.session].waiting(rank.key.engine).since;
            let wait = Wait {
                session: rank.key.session,
                engine: rank.key.engine,
                essential: rank.priority.0 == Priority::Essential,
                waited: now - since,
                stalled: now - since.max(granted_at),
            };
            if wait.waited >= PATIENCE {
                unyielding.extend(self.make_room(now, &wait, &rivals));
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
    fn make_room(&mut self, now: Duration, wait: &Wait, rivals: &Rivals) -> Vec<Session> {
        // A holder may be waiting for any of these.
        let others =
            self.runs.iter().filter(|(session, run)| **session != wait.session && run.held_among(&rivals.among) > 0);
        let holders =
            others.clone().map(|(&session, run)| Holder { session, run, held: self.rivals_of(session, run, rivals) });
        let holders: Vec<_> = holders.filter(|holder| !holder.held.is_empty()).collect();
        let rested = |at: Option<Duration>| at.is_none_or(|at| at + RESPITE <= now);
        // Idle engines cost nothing to lose, so they go first.
        let mut asked: Vec<_> = holders
            .iter()
            .filter(|holder| rested(holder.run.tidied_at))
            .map(|holder| (holder.session, Priority::Ahead, holder.held.clone()))
            .collect();
        let mut unyielding = Vec::new();
        if wait.waited >= PATIENCE + REVIEW_PERIOD {
            let waiter = &self.runs[&wait.session];
            let candidates =
                || holders.iter().filter(|holder| rested(holder.run.pressed_at) && !holder.run.is_shrinking());
            let deadlocked =
                others.clone().all(|(_, run)| run.is_stuck() && !run.is_shrinking()) && !waiter.is_shrinking();
            let patience = if deadlocked { PATIENCE } else { WORK_PATIENCE };
            let younger = candidates()
                .filter(|holder| wait.essential && wait.stalled >= patience && holder.run.is_stuck())
                .filter(|holder| holder.place() > (waiter.seniority(), wait.session));
            if wait.essential && wait.stalled >= patience + RESPITE {
                let pressed_in_vain = candidates().filter(|holder| holder.run.pressed_at.is_some());
                unyielding.extend(pressed_in_vain.map(|holder| holder.session));
            }
            let own = self.rivals_of(wait.session, waiter, rivals).len();
            // A run that is shut out may take another's only engine there, if that run has more elsewhere.
            let own_anywhere = (wait.essential && own == 0).then(|| waiter.held_among(&rivals.among));
            let exceeds = |holder: &Holder, here: usize, anywhere: Option<usize>| {
                holder.held.len() > here + 1 || anywhere.is_some_and(|it| holder.run.held_among(&rivals.among) > it + 1)
            };
            let is_gathering = wait.essential && self.is_gathering(wait.session);
            let has_too_many = |holder: &Holder| match holder.run.team == waiter.team || is_gathering {
                true if holder.run.team == waiter.team && holder.run.goes_before(waiter, wait.essential) => false,
                true => exceeds(holder, own, own_anywhere),
                false => {
                    exceeds(holder, 0, own_anywhere.map(|_| 0))
                        && self.held_by(&holder.run.team) > self.held_by(&waiter.team) + 1
                }
            };
            let is_overdue = |holder: &Holder| match holder.held.iter().any(|it| holder.run.engines[it].is_offered) {
                true => wait.essential && wait.waited >= POOL_PATIENCE,
                false => wait.waited >= WORK_PATIENCE,
            };
            let greedy = Vec::from_iter(candidates().filter(|holder| is_overdue(holder) && has_too_many(holder)));
            if let Some(youngest) = younger.max_by_key(|holder| holder.place()) {
                asked.push((youngest.session, Priority::Essential, youngest.held.clone()));
            } else if !greedy.is_empty() {
                // Any other place would go straight back to its run, whose work would then restart without end.
                let needs = &waiter.waiting(wait.engine).needs;
                let machines = rivals.machines.as_ref().and_then(|_| self.backend.worth_ending(needs, wait.essential));
                let useful = Rivals { among: rivals.among.clone(), machines };
                let greedy = greedy.into_iter().map(|it| (it, self.rivals_of(it.session, it.run, &useful)));
                let greediest = greedy.filter(|(_, engines)| !engines.is_empty()).max_by_key(|(it, _)| it.held.len());
                asked.extend(greediest.map(|(holder, engines)| (holder.session, Priority::Wanted, engines)));
            }
        }
        for (session, up_to, engines) in asked {
            if up_to == Priority::Essential {
                self.owed = Some(Key { session: wait.session, engine: wait.engine });
            }
            if let Some(run) = self.runs.get_mut(&session) {
                *(if up_to == Priority::Ahead { &mut run.tidied_at } else { &mut run.pressed_at }) = Some(now);
            }
            let holders = rivals.machines.is_some().then_some(engines);
            self.reply(session, Reply::Reclaim { among: rivals.among.clone(), up_to, holders });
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
    held: BTreeSet<EngineId>,
}

impl Holder<'_> {
    fn place(&self) -> (Seniority, Session) {
        (self.run.seniority(), self.session)
    }
}
