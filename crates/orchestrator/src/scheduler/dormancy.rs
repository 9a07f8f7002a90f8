//! Runners: the processes of lost engines, which lie dormant until their run wakes them as other engines.
//!
//! A runner keeps the place of the engine that it last was, even if that is an earlier root's. Losing one costs only
//! the work that is frozen there, so it is the first to give way, unless that would fail its run.

use super::{Engine, Run, Scheduler};
use crate::backend::{Backend, Key};
use crate::protocol::{Reply, Session};
use crate::{Badge, Posting, Sleeper};
use offshoot_fleet::{DORMANCY_MAX, EngineId, RunnerId, is_among};
use offshoot_graph::Needs;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How often a call for a runner that is unknown, but may yet report, is looked at again.
const UNKNOWN_RUNNER_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Dormancy {
    /// By the engines that they last were.
    pub runners: BTreeMap<Key, Runner>,
    /// By the engines that they are to be.
    pub calls: BTreeMap<Key, RunnerId>,
    /// The calls for whose runners any engine would do by now.
    relented: BTreeSet<Key>,
    /// The engines that are to be ended if they fall dormant.
    unwanted: BTreeSet<Key>,
    /// For each root that has said so: the only runners of earlier roots that it can't do without.
    inherited: BTreeMap<Session, BTreeSet<RunnerId>>,
    /// The id of each run that has one, with each of its roots.
    roots: BTreeMap<String, BTreeSet<Session>>,
    /// No runner is overdue before this, and no call is due another look.
    pub review_at: Option<Duration>,
}

pub(super) struct Runner {
    /// It ends by itself sooner, unless its machine stands still.
    until: Duration,
    /// If not, its run has given it up, but it may have yet to notice.
    pub has_reported: bool,
    /// As it has reported. After a restart its session doesn't tell, since all runs' warm machines share one.
    run_id: Option<String>,
    /// It has a `once` or `live` command that may not start again, so it keeps its place as it did at work.
    is_irreplaceable: bool,
}

impl<B: Backend> Scheduler<B> {
    /// Lets a connected run's engines lie dormant. All its roots have the same `id`.
    pub fn identify(&mut self, session: Session, id: String, reached_at: String) {
        let Some(run) = self.runs.get_mut(&session) else { return };
        // A root can't use the runners of another release.
        let version = if id.is_empty() { "" } else { run.other_version.as_deref().unwrap_or(crate::protocol::VERSION) };
        let id = id + version;
        run.reached_at = reached_at;
        self.set_run_id(session, id);
    }

    pub(super) fn set_run_id(&mut self, session: Session, id: String) {
        let (Some(run), roots) = (self.runs.get_mut(&session), &mut self.dormancy.roots) else { return };
        if roots.get_mut(&run.id).is_some_and(|sessions| sessions.remove(&session) && sessions.is_empty()) {
            roots.remove(&run.id);
        }
        if id.is_empty() {
            self.dormancy.inherited.remove(&session);
        } else {
            roots.entry(id.clone()).or_default().insert(session);
        }
        run.id = id;
    }

    pub(super) fn badge(&self, session: Session, runner: RunnerId, machine: Key) -> Option<Badge> {
        let run = self.runs.get(&session).filter(|run| !run.id.is_empty())?;
        Some(self.dormitory.as_ref()?.badge(Sleeper { run: run.id.clone(), runner, machine }, &run.reached_at))
    }

    /// A runner that was `last` that engine waits for a posting. False if it is unknown so far, or unwanted.
    pub fn admit_dormant(&mut self, now: Duration, sleeper: Sleeper, last: EngineId, is_irreplaceable: bool) -> bool {
        let key = self.stock.engine_on(sleeper.machine).unwrap_or(sleeper.machine);
        if last == key.engine {
            self.note_quiet(key);
        }
        let Some(engine) = self.engine(key) else { return false };
        if engine.stopping {
            // Its root never heard of its tokens, and it has no use for the rest of its grace.
            self.stop(key, true);
            return false;
        }
        let was_known = engine.runner.replace(sleeper.runner).is_some();
        if was_known && last != key.engine && !self.dormancy.runners.contains_key(&key) {
            // Its posting went to a connection that was dead.
            self.post(key, sleeper.runner, sleeper.machine);
            return true;
        }
        if self.dormancy.unwanted.contains(&key) {
            self.release(key, true);
            return false;
        }
        let runner = self.runner(now, key);
        (runner.has_reported, runner.run_id, runner.is_irreplaceable) = (true, Some(sleeper.run), is_irreplaceable);
        self.call_for(key).into_iter().for_each(|call| self.answer_call(call, key));
        true
    }

    fn runner(&mut self, now: Duration, key: Key) -> &mut Runner {
        let until = now + self.reap_after + DORMANCY_MAX;
        self.dormancy.review_at.get_or_insert(until);
        self.changed = true;
        self.dormancy.runners.entry(key).or_insert(Runner {
            until,
            has_reported: false,
            run_id: None,
            is_irreplaceable: false,
        })
    }

    /// Releases the engine, but leaves its process.
    pub(super) fn spare(&mut self, now: Duration, key: Key, is_irreplaceable: bool) {
        match self.engine(key) {
            Some(Engine { stopping: false, .. }) => self.runner(now, key).is_irreplaceable |= is_irreplaceable,
            _ => self.release(key, true),
        }
    }

    /// For an engine that a greeting lists as spared.
    pub(super) fn spare_again(&mut self, now: Duration, key: Key, machine: Option<Key>) {
        // After a restart, one that had been woken is found under its machine's name.
        let key = machine.filter(|it| it.session == key.session && self.engine(key).is_none()).unwrap_or(key);
        self.spare(now, key, false);
        let is_unknown = self.engine(key).is_none() && self.stock.engine_on(key).is_none();
        if let Some(run) = self.runs.get_mut(&key.session).filter(|run| is_unknown && run.born_ms < 0) {
            run.unfound_runners.insert(key.engine);
        }
    }

    pub(super) fn wake(&mut self, now: Duration, call: Key, runner: RunnerId) {
        let found = self.find_runner(call.session, runner);
        // After a restart, an engine doesn't say which runner it is until it falls dormant.
        let is_unsure = |run: &Run| {
            run.unfound_runners.contains(&runner) || run.engines.values().any(|engine| engine.runner.is_none())
        };
        let mut candidates =
            self.roots_of(call.session).map(|it| it.1).chain(self.runs.values().filter(|run| run.id.is_empty()));
        let is_gone = found.is_none() && now >= self.gathering_time && !candidates.any(is_unsure);
        drop(candidates);
        if is_gone || self.dormancy.calls.len() >= super::ENGINES_PER_RUN_MAX {
            return self.refuse_call(call);
        }
        self.dormancy.calls.insert(call, runner);
        if let Some(key) = found.filter(|key| self.dormancy.runners.get(key).is_some_and(|it| it.has_reported)) {
            self.answer_call(call, key);
        } else if found.is_none() {
            self.dormancy.review_at = self.dormancy.review_at.into_iter().chain([now + UNKNOWN_RUNNER_PERIOD]).min();
        }
    }

    /// The runner has had its time to report, and may be dead. Its place may be the one that its caller now waits for.
    pub(super) fn relent(&mut self, now: Duration, call: Key) {
        let Dormancy { calls, relented, .. } = &mut self.dormancy;
        relented.retain(|call| calls.contains_key(call));
        let Some(&runner) = calls.get(&call) else { return };
        relented.insert(call);
        self.changed = true;
        // A root that was killed has spared none of its engines.
        if let Some(key) = self.find_runner(call.session, runner)
            && self.runs[&key.session].absent_since.is_some()
        {
            self.runner(now, key);
        }
    }

    /// Its root was only cut off, and claims it.
    pub(super) fn note_at_work(&mut self, key: Key) {
        if self.dormancy.runners.get(&key).is_some_and(|runner| !runner.has_reported) {
            self.dormancy.runners.remove(&key);
        }
    }

    fn refuse_call(&mut self, call: Key) {
        self.dormancy.calls.remove(&call);
        self.refuse(call, "the dormant engine is gone".to_owned(), false);
    }

    /// It gets its posting once the run knows its name, so that the run can claim it after a restart.
    fn answer_call(&mut self, call: Key, key: Key) {
        let (machine, needs) = (self.stock.machine_of(key).unwrap_or(key), self.held(key).needs.clone());
        self.reply(call.session, Reply::Woken { engine: call.engine, machine, needs });
    }

    /// Gives the runner's place to the engine that it becomes.
    pub(super) fn finish_waking(&mut self, call: Key, runner: RunnerId) {
        let Some(key) = self.find_runner(call.session, runner).filter(|key| self.dormancy.runners.contains_key(key))
        else {
            return self.refuse_call(call);
        };
        self.dormancy.runners.remove(&key);
        let engine = self.edit(key.session, |run| run.engines.remove(&key.engine)).flatten().expect("it was found");
        let machine = self.stock.rename(key, call, engine.needs.clone());
        self.edit(call.session, |run| {
            run.engines.insert(call.engine, Engine { granted_at: None, is_offered: false, ..engine })
        });
        self.note_unquiet(call);
        self.forget_if_closed(key.session);
        self.post(call, runner, machine);
    }

    pub(super) fn post(&mut self, Key { session, engine }: Key, runner: RunnerId, machine: Key) {
        let bootstrap = self.runs.get(&session).and_then(|run| run.bootstrap.clone()).unwrap_or_default();
        self.postings.push_back((machine, Posting { engine, bootstrap, badge: self.badge(session, runner, machine) }));
    }

    pub(super) fn inherit(&mut self, session: Session, runners: Vec<RunnerId>) {
        if self.runs.get(&session).is_some_and(|run| !run.id.is_empty()) {
            self.dormancy.inherited.insert(session, runners.into_iter().collect());
            self.changed = true;
        }
    }

    /// A runner can't tell whether its tokens reached the journal before its root died. That root's successor can.
    fn is_disowned_by(&self, session: Session, key: Key, runner: &Runner) -> bool {
        let (Some(inherited), Some(id)) = (self.dormancy.inherited.get(&session), self.held(key).runner) else {
            return false;
        };
        self.is_run_of(session, runner)
            && self.runs[&key.session].born_ms < self.runs[&session].born_ms
            && !inherited.contains(&id)
    }

    pub(super) fn discard(&mut self, session: Session, runner: RunnerId) {
        self.find_runner(session, runner).into_iter().for_each(|key| self.end_once_dormant(key));
    }

    /// A root that was resumed from a copy of the state must not end the engines of one that still works.
    fn end_once_dormant(&mut self, key: Key) {
        match self.dormancy.runners.get(&key) {
            // One that hasn't reported has a last word to send.
            Some(_) => self.release(key, false),
            None => _ = self.dormancy.unwanted.insert(key),
        }
    }

    /// The engine or request is released, or its process has ended.
    pub(super) fn forget_runner(&mut self, key: Key) {
        self.dormancy.runners.remove(&key);
        self.dormancy.calls.remove(&key);
        self.dormancy.unwanted.remove(&key);
        self.runs.entry(key.session).and_modify(|run| _ = run.unfound_runners.remove(&key.engine));
        self.call_for(key).into_iter().for_each(|call| self.refuse_call(call));
    }

    /// A root that ends its run speaks for those before it.
    pub(super) fn end_runners_of_earlier_roots(&mut self, session: Session) {
        let Some(born_ms) = self.runs.get(&session).map(|run| run.born_ms) else { return };
        let earlier = self.roots_of(session).filter(|(_, run)| run.born_ms < born_ms);
        let engines = earlier.flat_map(|(session, run)| run.engines.keys().map(move |&engine| Key { session, engine }));
        let found = self.reported_runners(session).filter(|key| self.runs[&key.session].bootstrap.is_none());
        Vec::from_iter(engines.chain(found)).into_iter().for_each(|key| self.end_once_dormant(key));
    }

    pub(super) fn end_overdue_runners(&mut self, now: Duration) {
        if self.dormancy.review_at.is_some_and(|at| at <= now) {
            let overdue = self.dormancy.runners.iter().filter(|(_, runner)| runner.until <= now);
            Vec::from_iter(overdue.map(|it| *it.0)).into_iter().for_each(|key| self.release(key, true));
            self.dormancy.review_at = self.dormancy.runners.values().map(|runner| runner.until).min();
            for (call, runner) in self.dormancy.calls.clone() {
                if self.find_runner(call.session, runner).is_none() {
                    self.wake(now, call, runner);
                }
            }
        }
    }

    /// Ends a runner that is in the way of a request that has no room. Says whether a runner's place is about to be free.
    pub(super) fn end_runner_for(&mut self, session: Session, needs: &Needs, among: &Needs) -> bool {
        self.evicted.retain(|key| self.runs.get(&key.session).is_some_and(|run| run.engines.contains_key(&key.engine)));
        if self.evicted.is_empty() && self.dormancy.runners.is_empty() {
            return false;
        }
        let rivals = self.rivals(needs, among);
        let is_in_the_way = |key: Key| self.is_rival(key, &self.held(key).needs, &rivals);
        if self.evicted.iter().copied().any(is_in_the_way) {
            return true;
        }
        let may_go = |key: Key, runner: &Runner| !runner.is_irreplaceable || self.is_disowned_by(session, key, runner);
        let victims = self.dormancy.runners.iter().filter(|&(&key, runner)| may_go(key, runner));
        let is_awaited = |key: Key, runner: &Runner| {
            self.call_for(key).is_some_and(|call| runner.has_reported || !self.dormancy.relented.contains(&call))
        };
        let victims = victims.filter(|&(&key, runner)| is_in_the_way(key) && !is_awaited(key, runner));
        let victim = victims.min_by_key(|(key, runner)| (runner.has_reported, runner.until, **key));
        let Some((&key, _)) = victim.filter(|_| !self.frees_a_place(session, among)) else {
            return false;
        };
        // One whose host has gone can't be ended, so only its lease says when its commands have stopped.
        if self.held(key).confirmed || self.dormancy.runners[&key].has_reported {
            let reason = "it lay dormant, and its place was needed".to_owned();
            self.reply(key.session, Reply::Exited { engine: key.engine, reason, survivor: None });
        }
        self.release(key, true);
        self.evicted.push(key);
        true
    }

    /// A parent's successor should get the parent's place, and not that of a child which it is about to wake.
    fn frees_a_place(&self, session: Session, among: &Needs) -> bool {
        let found = BTreeSet::from_iter(self.reported_runners(session).map(|key| key.session));
        self.roots_of(session).chain(found.into_iter().map(|root| (root, &self.runs[&root]))).any(|(root, run)| {
            run.engines.iter().filter(|(_, it)| is_among(&it.needs, among)).any(|(&engine, it)| {
                let is_orphan = run.absent_since.is_some() && it.confirmed;
                it.stopping || is_orphan && !self.dormancy.runners.contains_key(&Key { session: root, engine })
            })
        })
    }

    fn held(&self, key: Key) -> &Engine {
        &self.runs[&key.session].engines[&key.engine]
    }

    /// The sessions of the same run, with this one.
    fn roots_of(&self, session: Session) -> impl Iterator<Item = (Session, &Run)> {
        let all = self.runs.get(&session).and_then(|run| self.dormancy.roots.get(&run.id));
        let sessions = all.into_iter().flatten().copied().chain(all.is_none().then_some(session));
        sessions.filter_map(|session| Some((session, self.runs.get(&session)?)))
    }

    /// Those that have said that they are of this session's run.
    fn reported_runners(&self, session: Session) -> impl Iterator<Item = Key> {
        self.dormancy.runners.iter().filter(move |(_, runner)| self.is_run_of(session, runner)).map(|(key, _)| *key)
    }

    fn is_run_of(&self, session: Session, runner: &Runner) -> bool {
        self.runs.get(&session).is_some_and(|run| runner.run_id.as_ref() == Some(&run.id))
    }

    pub(super) fn are_one_run(&self, one: Session, other: Session) -> bool {
        let id = |session| self.runs.get(&session).map(|run| &run.id).filter(|id| !id.is_empty());
        one == other || id(one).is_some_and(|it| Some(it) == id(other))
    }

    /// Gives the engine that it last was.
    fn find_runner(&self, session: Session, runner: RunnerId) -> Option<Key> {
        let own = self.runs.get(&session).map(|run| (session, run));
        let known = own.into_iter().chain(self.roots_of(session)).find_map(|(session, run)| {
            let (&engine, _) = run.engines.iter().find(|(_, it)| it.runner == Some(runner) && !it.stopping)?;
            Some(Key { session, engine })
        });
        known.or_else(|| self.reported_runners(session).find(|key| self.held(*key).runner == Some(runner)))
    }

    fn call_for(&self, key: Key) -> Option<Key> {
        let runner = self.runs.get(&key.session)?.engines.get(&key.engine)?.runner?;
        let mut calls = self.dormancy.calls.iter().filter(|call| *call.1 == runner).map(|call| *call.0);
        let has_named = |session| self.dormancy.runners.get(&key).is_some_and(|it| self.is_run_of(session, it));
        calls.find(|call| self.are_one_run(call.session, key.session) || has_named(call.session))
    }
}
