//! The run's engines: passes wants to the broker, gives engines to parents, and counts attempts.

use super::{Coordinator, Directive};
use crate::checkpoints::Path;
use crate::plan::{Contents, Step};
use crate::wire::FromRoot;
use crate::wire::Whereabouts;
use crate::{Action, CommandEnding, Event, Outcome, Peer, Status, Time};
use offshoot_fleet::{Decision, DormancyOrder, EngineId, Notice, Order, Past, Want};
use std::collections::BTreeSet;

/// Why an engine is sent away as an orphan although nothing was lost.
const PARENT_HAS_MOVED: &str = "an engine above it has moved";
/// A woken runner is sent away as an orphan too, so that it lies dormant again for the next parent.
const WOKEN_IN_VAIN: &str = "the engine that asked for it no longer wants it";
const PINNED_ADVICE: &str = "\nWith an orchestrator, a hand-off with `cache: true` asks for the first root's kind of machine. \
    If the fleet differs, give it `os` and `arch`";

/// Word of an engine's progress waits for its own beat and then for its parent's, each a quarter of a lease.
pub(super) fn quiet_time(lease: Time) -> Time {
    lease * 3 / 5
}

pub(super) struct Member {
    pub peer: Peer,
    pub whereabouts: Whereabouts,
    /// `None` for the root, and until it is given to a parent.
    pub parent: Option<EngineId>,
    pub depth: u32,
    assigned_at: Time,
    /// By its parent's word.
    pub is_silent: bool,
    children: BTreeSet<EngineId>,
    /// The last that it took.
    subgraph: Option<String>,
    /// Whether it took another before that, whose output it may still hold.
    has_had_others: bool,
    /// Whether its parent has been told to take its work back.
    is_given_back: bool,
    /// The subgraphs with `once` commands that have left it for good.
    pub deserters: Vec<Path>,
    /// Whether its work has been moved elsewhere on purpose.
    pub is_vacated: bool,
    /// As in [`crate::wire::ToRoot::Release`].
    pub is_cut_short: bool,
    /// Whether another engine has come, only to show that there is a place for one.
    pub has_had_room_beside: bool,
}

impl Member {
    pub fn new(peer: Peer, whereabouts: Whereabouts) -> Self {
        Self {
            peer,
            whereabouts,
            parent: None,
            depth: 0,
            assigned_at: Time::ZERO,
            is_silent: false,
            children: BTreeSet::new(),
            subgraph: None,
            has_had_others: false,
            is_given_back: false,
            deserters: Vec::new(),
            is_vacated: false,
            is_cut_short: false,
            has_had_room_beside: false,
        }
    }
}

/// Counted here by name, so that the budget doesn't multiply with depth.
#[derive(Default)]
pub(super) struct Attempts {
    restarts: u32,
    /// Whether the next restart has been counted, as the duplicate that will carry on.
    is_duplicated: bool,
}

impl Coordinator {
    fn attempt(&self, subgraph: &str) -> u32 {
        1 + self.attempts.get(subgraph).map_or(0, |attempts| attempts.restarts)
    }

    pub(super) fn note_restart(&mut self, subgraph: &str) {
        let attempts = self.attempts.entry(subgraph.into()).or_default();
        attempts.restarts += u32::from(!std::mem::take(&mut attempts.is_duplicated));
    }

    pub fn on_notice(&mut self, notice: Notice) {
        // An engine that exits by itself has first seen its messages taken.
        if let Notice::Exited { engine, .. } = notice {
            if self.dormancy.is_resting_at(engine, self.now) && !self.is_over() {
                self.end_rests();
            }
            self.dormancy.retire_engine(engine);
            if self.departing.contains(engine) {
                self.note_unheard(engine);
            }
            self.on_commands_stopped(engine);
            self.forget_orphan(engine);
        }
        if self.is_over() {
            return;
        }
        if notice == Notice::Quiet {
            return self.on_quiet();
        }
        if let Notice::Exited { engine, survivor: Some(survivor), .. } = &notice {
            let place = self.members.get(engine).map(|it| format!(", on {}", it.peer.address.ip().to_canonical()));
            let message = format!("engine {engine}{}: {survivor}", place.unwrap_or_default());
            self.end_run(Outcome::new(Status::Failed, message));
        }
        if let Notice::Queued { .. } | Notice::GiveWay { .. } = notice {
            self.end_rests();
        }
        if matches!(notice, Notice::Queued { is_far: true, .. } | Notice::TurnedAway { .. }) {
            self.watch_for_stillness();
        }
        let is_news = matches!(notice, Notice::Queued { .. }) && !self.lacks_gpus;
        self.broker.notice(self.now, notice);
        if is_news {
            self.announce_gpu_shortage(&self.broker.unmet());
        }
    }

    /// The last word of an engine that was sent away.
    pub(super) fn on_gone(&mut self, engine: EngineId) {
        self.on_commands_stopped(engine);
        self.forget_orphan(engine);
        self.direct(Directive::Forget(engine));
    }

    pub(super) fn on_hello(&mut self, peer: Peer, whereabouts: Whereabouts) {
        if let Some((_, greetings)) = &mut self.orphans.unsaved {
            greetings.push((peer, whereabouts));
        } else if self.broker.arrived(self.now, peer.id) {
            self.members.insert(peer.id, Member::new(peer, whereabouts));
            self.direct(Directive::KeepIdle(peer));
            self.note_if_woken(peer.id);
            self.brief(peer);
            self.review_copy_rate();
            self.outbox.act(Action::Order(Order::Arrived { engine: peer.id }));
        } else {
            let orphaned = self.dormancy.was_called_off(peer.id).then(|| WOKEN_IN_VAIN.into());
            self.tell(peer, FromRoot::Shutdown { orphaned });
            self.direct(Directive::Forget(peer.id));
        }
    }

    pub(super) fn on_want(&mut self, want: Want) {
        let (id, attempt) = (self.outbox.new_id(), self.attempt(&want.subgraph));
        let event = Event::EngineRequested { subgraph: want.subgraph.clone(), parent: want.parent, attempt };
        self.outbox.act(Action::Event(event));
        self.wants.insert((want.parent, want.id), id);
        self.wanters.insert(id, (want.parent, want.id, want.subgraph.clone()));
        self.ask_once_sure(Want { id, ..want });
    }

    pub(super) fn on_unwant(&mut self, parent: EngineId, want: u64) {
        if let Some(id) = self.wants.remove(&(parent, want)) {
            self.wanters.remove(&id);
            self.broker.unwant(self.now, id);
        }
    }

    /// Carries out one of the broker's decisions, if it has any.
    pub fn follow_broker(&mut self) -> bool {
        let Some(decision) = self.broker.poll() else { return false };
        match decision {
            Decision::Order(order) => {
                if let Order::Release { engine, .. } = order {
                    self.dismiss(engine, None);
                    self.spare_if_dormant(engine);
                    self.leases.forget(engine);
                } else if let Order::Start { .. } | Order::Dormancy(_) = order {
                    self.journal_lease();
                }
                if let Order::Start { engine, .. } | Order::Dormancy(DormancyOrder::Wake { engine, .. }) = order {
                    self.leases.expect(engine);
                }
                self.order_once_sure(order);
            }
            Decision::Assign { want, engine } => self.assign(want, engine),
            Decision::Evict { engine } => self.evict(engine),
            Decision::GiveWay { parent, engines, keep } => {
                if let Some(to) = self.members.get(&parent).map(|member| member.peer) {
                    self.tell(to, FromRoot::GiveWay { engines, keep });
                }
            }
            Decision::Advise(advice) => self.outbox.act(Action::Advise(advice)),
            Decision::Postpone { engine } => self.postpone(engine),
            Decision::Unload { engine } => self.tell_parent(engine, FromRoot::Unload { engine }),
            Decision::KeepInputs { engine } => self.tell_parent(engine, FromRoot::KeepInputs { engine }),
            Decision::Exited { engine, reason } => {
                self.give_up_for_parent(engine, reason, true);
                self.forget_orphan(engine);
            }
            Decision::NoEngine { want, message } => {
                if let Some((_, _, subgraph)) = self.wanters.remove(&want) {
                    self.end_for_lack_of_engine(subgraph, message);
                }
            }
        }
        true
    }

    fn end_for_lack_of_engine(&mut self, subgraph: String, mut message: String) {
        let is_cached = |step: &Step| step.contents.has(Contents::CACHED) && step.contents.has(Contents::HAND_OFF);
        if self.plans[&0].own_steps().any(is_cached) {
            message += PINNED_ADVICE;
        }
        let outcome = match self.full_spool.take().filter(|(_, at)| self.now < *at + self.settings.lease) {
            Some((producer, _)) => {
                let why = format!(
                    "the spool can't hold its output until its place is free: raise --spool, or give the run more engines. {message}"
                );
                Outcome::of_full_spool(&producer, &why)
            }
            None => Outcome { subgraph: Some(subgraph), ..Outcome::new(Status::NoEngine, message) },
        };
        self.end_run(outcome);
    }

    fn assign(&mut self, id: u64, engine: EngineId) {
        let Some((parent, want, subgraph)) = self.wanters.remove(&id) else {
            self.note_if_probe(id);
            return self.release_engine(engine, false);
        };
        self.wants.remove(&(parent, want));
        self.parking.note_served(&subgraph);
        self.stop_granting(engine);
        self.leases.place(engine, Some(parent).filter(|&parent| parent != self.outbox.me.id));
        let owner = self.members.get_mut(&parent).expect("a want goes with its parent");
        let (to, depth) = (owner.peer, owner.depth + 1);
        owner.children.insert(engine);
        let member = self.members.get_mut(&engine).expect("it has arrived");
        (member.parent, member.depth, member.assigned_at) = (Some(parent), depth, self.now);
        let engine = member.peer;
        self.direct(Directive::StopKeeping(engine.id));
        if self.saving.is_some() {
            self.tell(engine, FromRoot::SaveLastOutput);
        }
        self.tell(to, FromRoot::Assigned { want, engine, is_woken: self.dormancy.is_woken(engine.id) });
    }

    pub(super) fn on_started_on(
        &mut self,
        engine: EngineId,
        subgraph: String,
        origin: crate::Origin,
        losses: u32,
        is_duplicate: bool,
    ) {
        if is_duplicate {
            let attempts = self.attempts.entry(subgraph.clone()).or_default();
            (attempts.restarts, attempts.is_duplicated) = (attempts.restarts + 1, true);
        }
        let attempt = self.attempt(&subgraph).max(losses.saturating_add(1));
        let Some(member) = self.members.get_mut(&engine) else { return };
        member.has_had_others |= member.subgraph.replace(subgraph.clone()).is_some();
        let (parent, depth) = (member.parent.expect("it has a parent"), member.depth);
        let Whereabouts { pid, host_name } = member.whereabouts.clone();
        let host = member.peer.address.ip().to_canonical();
        self.outbox.act(Action::Event(Event::EngineStarted {
            engine,
            parent,
            depth,
            host,
            host_name,
            pid,
            subgraph,
            attempt,
            origin,
        }));
    }

    /// Tells the orchestrator what is lacking, has pools let go of idle engines if it is room, and tells them who only
    /// waits for a start.
    pub fn review_shortage(&mut self) {
        let engines = self.broker.unmet();
        self.announce_gpu_shortage(&engines);
        if std::mem::replace(&mut self.lacks_engines, !engines.is_empty()) || !engines.is_empty() {
            self.outbox.act(Action::Order(Order::Unmet { engines }));
        }
        if self.broker.is_blocked() {
            let parents = self.members.values().filter(|member| !member.children.is_empty()).map(|it| it.peer);
            Vec::from_iter(parents).into_iter().for_each(|to| self.tell(to, FromRoot::Shed));
        }
        self.broker.expectant().into_iter().for_each(|engine| self.tell_parent(engine, FromRoot::Expectant { engine }));
    }

    fn announce_gpu_shortage(&mut self, engines: &[(offshoot_graph::Needs, u32)]) {
        let gpus = Vec::from_iter(
            engines.iter().map(|(needs, _)| needs).filter(|needs| needs.has_gpus()).map(|it| it.to_ask_for(false)),
        );
        self.lacks_gpus = !gpus.is_empty();
        if self.lacks_gpus {
            let parents = self.members.values().filter(|member| !member.children.is_empty()).map(|it| it.peer);
            Vec::from_iter(parents).into_iter().for_each(|to| self.tell(to, FromRoot::GpusShort(gpus.clone())));
        }
    }

    fn parent_of(&self, engine: EngineId) -> Option<Peer> {
        Some(self.members[&self.members.get(&engine)?.parent?].peer)
    }

    fn tell_parent(&mut self, engine: EngineId, message: FromRoot) {
        if let Some(parent) = self.parent_of(engine) {
            self.tell(parent, message);
        }
    }

    /// The engine, and then all below it.
    pub(super) fn subtree(&self, engine: EngineId) -> Vec<EngineId> {
        let members = &self.members;
        let (mut engines, mut at) = (Vec::from_iter(members.contains_key(&engine).then_some(engine)), 0);
        while let Some(next) = engines.get(at) {
            engines.extend(&members[next].children);
            at += 1;
        }
        engines
    }

    /// If it `is_awaited`, commands may run there that the root has not heard of, or that are still in their grace.
    pub(super) fn release_engine(&mut self, engine: EngineId, is_awaited: bool) {
        self.stop_granting(engine);
        for engine in self.subtree(engine).into_iter().rev() {
            if is_awaited {
                self.follow_orphan(engine, self.now + self.settings.lease);
            }
            if is_awaited && self.dormancy.has_tokens_on(engine) && self.is_below_vacated(engine) {
                // As an orphan it freezes its commands, where it would stop them.
                self.expect_orphans();
                self.dismiss(engine, Some(PARENT_HAS_MOVED.into()));
            } else {
                if is_awaited {
                    self.departing.insert(engine, self.now + self.settings.lease);
                }
                self.let_rest(engine);
                self.dismiss(engine, None);
            }
            self.broker.finished(self.now, engine);
        }
    }

    fn is_below_vacated(&self, engine: EngineId) -> bool {
        self.lineage(engine).skip(1).any(|member| member.is_vacated)
    }

    /// The engine, and then all above it.
    pub(super) fn lineage(&self, engine: EngineId) -> impl Iterator<Item = &Member> {
        std::iter::successors(self.members.get(&engine), |member| self.members.get(&member.parent?))
    }

    /// If what finished items have made went with the engine, they would need its place again, and so on for ever.
    fn evict(&mut self, engine: EngineId) {
        match self.members.get_mut(&engine).filter(|member| member.has_had_others) {
            Some(member) => {
                member.is_given_back = true;
                self.tell_parent(engine, FromRoot::GiveBack { engine });
            }
            None => {
                // If it were woken it would have its place back, ahead of the want that it is freed for.
                self.dormancy.retire_engine(engine);
                self.revoke(engine, "it was given back for more urgent work".into(), false);
            }
        }
    }

    /// Whether all work on the engine is about to be stopped.
    pub(super) fn is_given_back(&self, engine: EngineId) -> bool {
        self.lineage(engine).any(|member| member.is_given_back)
    }

    /// Whether the step has moved off the engine, which may not have heard yet.
    pub(super) fn has_deserted(&self, engine: EngineId, step: &Path) -> bool {
        self.lineage(engine).flat_map(|member| &member.deserters).any(|subgraph| step.starts_with(subgraph))
    }

    /// The engine ends as if it had finished, and its parent asks for another.
    fn postpone(&mut self, engine: EngineId) {
        let reason = "its inputs are far off".into();
        self.tell_parent(engine, FromRoot::Revoked { engine, reason, charged: false });
        self.release_engine(engine, true);
    }

    pub fn engine_seconds(&self, now: Time) -> f64 {
        self.broker.engine_seconds(now)
    }

    pub fn engine_time_by_kind(&self, now: Time) -> std::collections::BTreeMap<offshoot_graph::Needs, Time> {
        self.broker.engine_time_by_kind(now)
    }

    pub fn experience(&self, complete: bool) -> Past {
        self.broker.experience(complete)
    }

    /// Gives up an engine that is alive. It may not hear of that, and its commands then last until its lease ends.
    pub(super) fn revoke(&mut self, engine: EngineId, reason: String, charged: bool) {
        self.stop_granting(engine);
        if self.has_commands_on(engine) {
            self.expect_orphans();
        }
        self.give_up_for_parent(engine, reason, charged);
    }

    /// Gives an engine up on the word of anyone but its parent, and tells its parent.
    fn give_up_for_parent(&mut self, engine: EngineId, reason: String, charged: bool) {
        self.stop_granting(engine);
        let parent = self.parent_of(engine);
        if self.members.get(&engine).is_some_and(|member| !member.children.is_empty()) {
            self.expect_orphans();
        }
        for orphan in self.subtree(engine).into_iter().filter(|_| parent.is_some()) {
            self.follow_orphan(orphan, self.now + self.settings.lease);
        }
        self.give_up(engine, &reason);
        parent.into_iter().for_each(|to| self.tell(to, FromRoot::Revoked { engine, reason: reason.clone(), charged }));
    }

    fn give_up(&mut self, engine: EngineId, reason: &str) {
        let (engines, parent) = (self.subtree(engine), self.parent_of(engine));
        for &lost in &engines {
            if let Some(subgraph) = self.members[&lost].subgraph.clone().filter(|_| lost != engine) {
                self.note_restart(&subgraph);
            }
            self.dismiss(
                lost,
                Some(if lost == engine { reason.into() } else { format!("engine {engine} above it was lost") }),
            );
        }
        if !engines.is_empty() {
            self.broker.lost(self.now, &engines);
            self.announce_loss(parent, engines);
        }
    }

    pub(super) fn on_lost(&mut self, engine: EngineId, reason: &str, subgraphs: Vec<(String, Path)>, charged: bool) {
        if !self.members.contains_key(&engine) {
            self.renew_orphans(engine);
        }
        // A child's first lease counts from its own start, and may outlast its parent's.
        if self.subtree(engine).into_iter().skip(1).any(|below| self.has_commands_on(below)) {
            self.expect_orphans();
        }
        for below in self.subtree(engine).into_iter().skip(1) {
            self.follow_orphan(below, self.members[&below].assigned_at + self.settings.lease);
        }
        let is_silent = self.members.get(&engine).is_some_and(|member| member.is_silent);
        // Otherwise it would keep its place for a grace, and a sound engine would be given back instead.
        if is_silent && self.broker.is_place_wanted(engine) {
            self.broker.write_off(engine);
        } else if is_silent {
            while self.lost_in_silence.pop_due(self.now).is_some() {}
            self.lost_in_silence.insert(engine, self.now + self.settings.grace + crate::DORMANCY_MAX);
        }
        self.give_up(engine, reason);
        subgraphs.iter().for_each(|(subgraph, _)| self.note_restart(subgraph));
        if charged && !self.was_unsure_lately() {
            self.charge(engine, reason, subgraphs);
        }
    }

    /// Drops what the root runs for one engine, and sends it away. With a reason, it is lost.
    fn dismiss(&mut self, engine: EngineId, lost: Option<String>) {
        self.direct(Directive::DropGuests(engine));
        let is_unused = self.members.get(&engine).is_some_and(|member| member.parent.is_none());
        let is_woken_in_vain = is_unused && self.dormancy.has_tokens_on(engine);
        self.send_away(engine, lost.or_else(|| is_woken_in_vain.then(|| WOKEN_IN_VAIN.into())));
    }

    /// Takes an engine off the roster and tells it to stop.
    fn send_away(&mut self, engine: EngineId, lost: Option<String>) {
        let Some(member) = self.members.remove(&engine) else { return };
        self.stop_granting(engine);
        member.parent.and_then(|parent| self.members.get_mut(&parent)).map(|parent| parent.children.remove(&engine));
        let wants: Vec<u64> = self.wants.range((engine, 0)..=(engine, u64::MAX)).map(|(&(_, want), _)| want).collect();
        wants.into_iter().for_each(|want| self.on_unwant(engine, want));
        self.direct(Directive::StopKeeping(engine));
        self.unfreeze(|owner, _| owner == engine);
        self.forget_live_commands_on(engine);
        self.refund_unanswered_claims(engine);
        let rests = self.dormancy.is_resting(engine);
        if lost.is_none() && !rests {
            self.dormancy.retire_engine(engine);
        }
        if let (None, Some(parent)) = (&lost, member.parent) {
            self.expect_departure(engine, parent, member.is_cut_short);
        }
        if lost.is_some() && member.parent.is_some() {
            self.note_unheard(engine);
        }
        let loss = lost.clone().filter(|reason| reason != PARENT_HAS_MOVED);
        if !self.departing.contains(engine) {
            self.finish_commands_on(engine, if loss.is_some() { CommandEnding::Lost } else { CommandEnding::Stopped });
        }
        if member.subgraph.is_some() || (loss.is_some() && member.parent.is_some()) {
            self.outbox.act(Action::Event(match loss {
                Some(reason) => Event::EngineLost { engine, reason },
                None => Event::EngineFinished { engine },
            }));
        }
        if self.departing.contains(engine) {
            if member.is_vacated {
                self.begin_grace(engine);
            }
            return self.tell(member.peer, if rests { FromRoot::Rest } else { FromRoot::StopCommands });
        }
        self.tell(member.peer, FromRoot::Shutdown { orphaned: lost });
        self.direct(Directive::Forget(engine));
    }

    pub(super) fn dismiss_all(&mut self) {
        let me = self.outbox.me.id;
        let others: Vec<EngineId> = self.members.keys().copied().filter(|&engine| engine != me).collect();
        others.into_iter().rev().for_each(|engine| self.send_away(engine, None));
        self.broker.release_all(self.now);
        while let Some(decision) = self.broker.poll() {
            if let Decision::Order(order @ Order::Release { .. }) = decision {
                self.send_order(order);
            }
        }
        // The run doesn't wait out the grace of a process that can't use it.
        while let Some(engine) = self.lost_in_silence.pop_due(Time::MAX) {
            self.send_order(Order::Release { engine, unused: false, silent: true });
        }
    }
}
