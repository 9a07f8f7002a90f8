//! What only the root does.
//!
//! It knows every engine of the run, and ignores any that it has given up. That is the fence: whatever such an engine
//! still does, it can't reach a sink, the journal or a `once` command.

mod commands;
mod copied_state;
mod copy_rate;
mod dormancy;
mod ending;
mod failures;
mod gauging;
mod holding;
mod images;
mod ledger;
mod losses;
mod mortality;
mod once;
mod orphans;
mod parking;
mod reprieves;
mod requests;
mod room;
mod roster;
mod standing;
mod suspects;
mod validation;

pub(crate) use ending::FINALLY_STEP;

use crate::checkpoints::{CheckpointStore, Path};
use crate::deadlines::Deadlines;
use crate::execution::Plans;
use crate::outbox::Outbox;
use crate::placement::{Leases, Remnant};
use crate::plan::PlanId;
use crate::wire::{Body, FromRoot, ToRoot, Whereabouts};
use crate::{Action, Event, MoveReason, Outcome, Peer, Replaceable, Run, Secrets, Settings, Setup, Time};
use bytes::Bytes;
pub(crate) use ending::LOG_DELIVERY_MAX;
use ending::Stage;
use ledger::Ledger;
use offshoot_fleet::{Broker, Counted, EngineId};
use offshoot_graph::Value;
use once::OnceCommands;
use requests::Query;
use roster::{Attempts, Member, quiet_time};
use std::collections::{BTreeMap, VecDeque};

/// What the rest of the root engine must do, in order.
#[derive(Debug)]
pub(crate) enum Directive {
    /// Keep the lease of an engine that has no parent yet.
    KeepIdle(Peer),
    StopKeeping(EngineId),
    /// Drop what the root runs for this engine.
    DropGuests(EngineId),
    Forget(EngineId),
    AbandonSinks {
        path: Path,
        first: u64,
    },
    StartMain {
        plan: PlanId,
        path: Path,
        arguments: Vec<Value>,
    },
    InheritTokens(crate::checkpoints::Tokens),
    FlushCheckpoints,
    /// Do nothing more but settle the costly work that has finished.
    WindUp,
    /// As [`FromRoot::SaveLastOutput`].
    SaveLastOutput,
    StopMain,
    /// The program has failed at these steps, so tell of the jobs that had finished.
    CloseJobs(Vec<String>),
    /// Those of this other root may run.
    HoldCommands(Remnant),
    LetCommandsStart(Remnant),
    /// Forget every checkpoint that could be contradicted.
    DropProvisionalCheckpoints,
    /// Stop the root's commands, and hear them out with those of the engines that are departing.
    StopCommands,
    /// The run is over, once the last of its log is in.
    ShutDown(Outcome),
}

pub(crate) struct Coordinator {
    settings: Settings,
    plans: std::sync::Arc<Plans>,
    now: Time,
    outbox: Outbox,
    directives: VecDeque<Directive>,
    broker: Broker,
    /// What the orchestrator was last told.
    lacks_engines: bool,
    lacks_gpus: bool,
    /// The latest [`ToRoot::SpoolFull`], and when it came.
    full_spool: Option<(String, Time)>,
    /// Every engine that has arrived and hasn't been let go or given up, the root included.
    members: Counted<BTreeMap<EngineId, Member>>,
    /// The broker's number for each want, by its parent and the parent's number; and the other way round.
    wants: BTreeMap<(EngineId, u64), u64>,
    wanters: BTreeMap<u64, (EngineId, u64, String)>,
    /// Only for subgraphs that have been started more than once.
    attempts: BTreeMap<String, Attempts>,
    losses: losses::Losses,
    mortality: mortality::Mortality,
    survey: crate::gauging::Survey,
    leases: Leases,
    copy_rate: copy_rate::CopyRate,
    log_attempts: commands::Starts,
    /// By their engine, and its number for them.
    commands: BTreeMap<(EngineId, u64), commands::RunningCommand>,
    /// The attempts whose logs those of a departing engine still write to, once they have been told to stop.
    last_words: BTreeMap<(EngineId, u64), u32>,
    arguments: Vec<Value>,
    secrets: Secrets,
    mask: crate::Mask,
    stage: Stage,
    /// The failure that ends `main`, and until when finished work may be settled first.
    failure: Option<(Outcome, Time)>,
    /// How `main` has failed, if that is for good.
    standing_failure: Option<Outcome>,
    failures: failures::Failures,
    saving: Option<ending::Saving>,
    /// When the stage's time is up.
    deadline: Option<Time>,
    /// Dismissed engines that have yet to say that their commands are gone, and until when each is waited for.
    departing: Deadlines<EngineId>,
    /// When the grace ends, for those of them that were drained.
    graces: Deadlines<EngineId>,
    /// Engines that were silent when they were lost, and by when the orchestrator will have ended each.
    lost_in_silence: Deadlines<EngineId>,
    /// Until when engines that were given up may still run commands, if `finally` has to wait for that.
    orphans_until: Option<Time>,
    orphans: orphans::Orphans,
    holding: holding::Holding,
    images: images::Images,
    parking: parking::Parking,
    dormancy: dormancy::Dormancy,
    ledger: Ledger,
    once: OnceCommands,
    /// Whom to tell what, once the journal or the log has saved something.
    receipts: BTreeMap<u64, (Peer, FromRoot)>,
    queries: BTreeMap<u64, Query>,
    bytes_redone: u64,
}

impl Coordinator {
    /// Plans the run, and gives the checkpoints that its journal holds.
    pub fn new(
        setup: &Setup,
        run: Run,
        replaceable: Option<Replaceable>,
        now: Time,
    ) -> Result<(Self, CheckpointStore), String> {
        let (settings, me) = (setup.settings.clone(), setup.me);
        let mut broker = Broker::new(settings.policy.clone(), quiet_time(settings.lease), me.id, run.seed);
        let ended = standing::recall(run.last_ending.as_ref(), settings.request, run.ended);
        if !settings.single && ended.is_none() {
            broker.forecast(now, run.forecast);
        }
        let checkpoints = CheckpointStore::new(&setup.settings.limits, setup.archive.clone());
        let stage = Stage::Main { has_finally: run.program.finally.is_some() };
        let plans = Plans::from_iter((0..).zip(crate::plan::plan(run.program, &setup.registry, settings.single)));
        let mut coordinator = Self {
            stage,
            deadline: settings.timeout.and_then(|timeout| now.checked_add(timeout)),
            survey: gauging::new_survey(setup, plans.values().map(|plan| &**plan)),
            plans: plans.into(),
            settings,
            now,
            outbox: Outbox::new(me, me),
            directives: VecDeque::new(),
            broker,
            lacks_engines: false,
            lacks_gpus: false,
            full_spool: None,
            members: Counted(BTreeMap::from([(
                me.id,
                Member::new(me, Whereabouts { pid: setup.pid, host_name: None }),
            )])),
            wants: BTreeMap::new(),
            wanters: BTreeMap::new(),
            attempts: BTreeMap::new(),
            losses: losses::Losses::default(),
            mortality: Default::default(),
            leases: Leases::of_root(setup.settings.lease),
            log_attempts: Default::default(),
            copy_rate: copy_rate::CopyRate::new(setup.settings.limits.copy_bytes_a_worked_second),
            commands: BTreeMap::new(),
            last_words: BTreeMap::new(),
            arguments: run.arguments,
            mask: (setup.make_mask)(&crate::masking::known(&run.secrets)),
            secrets: run.secrets,
            saving: None,
            departing: Deadlines::default(),
            graces: Deadlines::default(),
            lost_in_silence: Deadlines::default(),
            orphans_until: None,
            failure: None,
            standing_failure: None,
            failures: Default::default(),
            orphans: orphans::Orphans::new(run.succession),
            holding: Default::default(),
            images: images::Images::default(),
            parking: parking::Parking::default(),
            dormancy: dormancy::Dormancy::default(),
            ledger: Ledger::default(),
            once: OnceCommands::new(&checkpoints),
            receipts: BTreeMap::new(),
            queries: BTreeMap::new(),
            bytes_redone: 0,
        };
        let checkpoints = coordinator.replay(run.records, checkpoints)?;
        if ended.is_none() {
            coordinator.check_copy_may_publish(&checkpoints)?;
        }
        let has_inherited = coordinator.inherit_own_commands(replaceable);
        coordinator.outwait_earlier_root();
        coordinator.begin_hold(replaceable, has_inherited);
        coordinator.inherit_tokens();
        while coordinator.follow_broker() {}
        coordinator.review_patience(false);
        match ended {
            Some(outcome) => coordinator.start_ended(outcome),
            None => {
                coordinator.forget_ending(run.last_ending.as_ref());
                coordinator.start_main();
            }
        }
        Ok((coordinator, checkpoints))
    }

    pub fn plans(&self) -> &std::sync::Arc<Plans> {
        &self.plans
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = self.now.max(now);
    }

    pub fn leases(&self) -> Leases {
        self.leases.clone()
    }

    /// Whatever lease the root has given the engine ends within one lease from `now`, which this may move on.
    fn stop_granting(&mut self, engine: EngineId) {
        self.set_time(self.leases.close(engine));
    }

    pub fn poll_directive(&mut self) -> Option<Directive> {
        self.directives.pop_front()
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.poll().or_else(|| self.survey.poll_action())
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.queries
            .values()
            .map(|query| query.deadline)
            .chain(self.broker.poll_timeout())
            .chain(self.deadline)
            .chain(self.orphans_until)
            .chain(self.orphans.poll_timeout())
            .chain(self.losses.poll_timeout())
            .chain(self.survey.poll_timeout())
            .chain(self.dormancy.poll_timeout())
            .chain(self.parking.poll_timeout())
            .chain(self.saving.as_ref().and_then(|saving| saving.lingers_until))
            .chain(self.failure.as_ref().map(|(_, until)| *until))
            .min()
    }

    pub fn tick(&mut self) {
        self.broker.tick(self.now);
        self.expire_queries();
        self.review_links();
        self.expire_orphans();
        self.commit_tokens_if_due();
        self.announce_losses_if_due();
        self.check_deadline();
    }

    pub fn is_fenced_off(&self, from: Peer, body: &Body) -> bool {
        let harmless = matches!(
            body,
            Body::ToRoot(ToRoot::Hello(_) | ToRoot::Redone(_) | ToRoot::CommandsStopped | ToRoot::Lapsed)
        ) || self.departing.contains(from.id) && body.concerns_log();
        !harmless && !self.members.contains_key(&from.id)
    }

    fn direct(&mut self, directive: Directive) {
        self.directives.push_back(directive);
    }

    fn tell(&mut self, to: Peer, message: FromRoot) {
        self.outbox.send(to, Body::FromRoot(message));
    }

    pub fn on_engine_message(&mut self, from: Peer, message: ToRoot, store: &CheckpointStore) {
        self.losses.note_heard(from.id, self.now);
        match message {
            ToRoot::Hello(whereabouts) => self.on_hello(from, whereabouts),
            ToRoot::Want(want) => self.on_want(*want),
            ToRoot::Backlog { needs, backlog } => self.broker.backlog(self.now, from.id, &needs, backlog),
            ToRoot::Unwant { want } => self.on_unwant(from.id, want),
            ToRoot::Started { engine, subgraph, origin, losses, is_duplicate, items, path } => {
                self.broker.working_on(engine, items, path);
                self.losses.note_employed(engine, self.now, &self.members);
                self.on_started_on(engine, subgraph, *origin, losses, is_duplicate);
            }
            ToRoot::Advanced { engine, items, path } => self.broker.working_on(engine, items, path),
            ToRoot::Silence { engine, is_silent } => {
                self.members.entry(engine).and_modify(|member| member.is_silent = is_silent);
            }
            ToRoot::Release { engine, is_awaited: false, .. } if self.keeps_results(engine) => {
                self.release_once_saved(engine)
            }
            ToRoot::Release { engine, is_awaited, is_cut_short } => {
                self.members.entry(engine).and_modify(|member| member.is_cut_short = is_cut_short);
                self.on_release(engine, is_awaited);
                if is_awaited {
                    self.await_orphans(from, engine);
                }
            }
            ToRoot::Lost { engine, reason, subgraphs, charged } => {
                self.on_lost(engine, &reason, subgraphs, charged);
                self.await_orphans(from, engine);
            }
            ToRoot::Lapsed => self.on_lapsed(from.id),
            ToRoot::SpoolFull(subgraph) => self.full_spool = Some((subgraph, self.now)),
            ToRoot::Leaving => self.broker.leaving(self.now, from.id),
            ToRoot::Faulty { engine, reason } => self.revoke(engine, reason, true),
            ToRoot::Moved { subgraph, from: engine, reason } => {
                // Leaving its parent, it has yet to make its first attempt on an engine of its own.
                if engine != from.id {
                    self.note_restart(&subgraph);
                    let is_vacated = matches!(reason, MoveReason::Drain | MoveReason::HandOff);
                    self.members.entry(engine).and_modify(|member| member.is_vacated |= is_vacated);
                }
                self.outbox.act(Action::Event(Event::SubgraphMoved { subgraph, engine, reason }));
            }
            ToRoot::Caught { job } => self.outbox.act(Action::Event(Event::FailureCaught { job })),
            ToRoot::Outgrown { subgraph, path, sizes } => {
                let ending = self.losses.charge_sizes(&subgraph, &path, sizes, self.now, self.settings.attempts);
                ending.into_iter().for_each(|outcome| self.end_run(outcome));
            }
            ToRoot::Reached { name, milestone } => self.broker.command(self.now, from.id, &name, milestone),
            ToRoot::Working(engines) => engines.into_iter().for_each(|id| self.broker.progress(self.now, id)),
            ToRoot::Claim { .. } if self.is_winding_up() || self.is_being_parked() || self.is_given_back(from.id) => {}
            ToRoot::Claim { path, .. } if self.has_deserted(from.id, &path) => {}
            ToRoot::Deserted { engine, path } => {
                _ = self.members.entry(engine).and_modify(|it| it.deserters.push(path))
            }
            ToRoot::AwaitsSlot { waiter, holder, is_overdue: false } => self.outbox.act(Action::Advise(format!(
                "`{waiter}` waits for the slot of `{holder}`, and will share it after the --deadline. If that can't \
                 end before it has run, give their pool more slots"
            ))),
            ToRoot::AwaitsSlot { waiter, holder, is_overdue: true } => self.outbox.act(Action::Advise(format!(
                "`{waiter}` has waited for the whole --deadline behind `{holder}`, so their pool now shares a slot"
            ))),
            ToRoot::Claim { id, path, name, may_wait: true, .. }
                if self.must_wait_for_room(from.id, &path, &name, store) =>
            {
                self.tell(from, FromRoot::ClaimLater { id });
            }
            ToRoot::Claim { id, path, name, thaws, .. } => self.on_claim(from, id, path, &name, thaws),
            ToRoot::Unclaim { id } => self.on_unclaim(from.id, id),
            ToRoot::Spend { id, token } => _ = self.on_spend(from, id, token),
            ToRoot::Withdraw(token) => _ = self.retire_token(token),
            ToRoot::Freeze { id, path } => self.on_freeze(from, id, path),
            ToRoot::Unfreeze { id } => self.unfreeze(|engine, freeze| (engine, freeze) == (from.id, id)),
            ToRoot::Image { id, name } => self.on_image_question(from, id, name),
            ToRoot::Secrets { id, places } => {
                let values = places.iter().map(|place| crate::masking::value_at(&self.secrets, place)).collect();
                self.tell(from, FromRoot::Secrets { id, values });
            }
            ToRoot::CommandStarted { name, step_of, failed_step, begun } => {
                self.on_command_started(from.id, &name, begun);
                step_of.into_iter().for_each(|id| self.on_step_started(from.id, id, &name, failed_step.clone()));
            }
            ToRoot::CommandFinished { id, outcome, reason, exit_code, finished, usage, findings } => {
                self.on_command_finished(from.id, id, outcome, reason, (exit_code, *usage, findings), finished)
            }
            ToRoot::Log { id, name, text } => self.on_log(from, id, name, text),
            ToRoot::MendLog { id, names, tail } => self.on_log_tail(from, id, names, tail),
            ToRoot::Attach { id, piece } => self.on_attachment(from, id, piece),
            ToRoot::Saved { had_live_command } => self.on_last_output_saved(from.id, had_live_command),
            ToRoot::LiveStopped { path, is_saved } => self.on_live_stopped(from.id, path, is_saved),
            ToRoot::Stopping { sent } => self.on_stopping(from, sent),
            ToRoot::CommandsStopped => self.on_gone(from.id),
            ToRoot::SinksAbandoned { path, first } => self.direct(Directive::AbandonSinks { path, first }),
            ToRoot::Redone(bytes) => self.bytes_redone = self.bytes_redone.max(bytes),
            ToRoot::WhoIsGone(mut engines) => {
                engines.retain(|engine| !self.members.contains_key(engine));
                if !engines.is_empty() {
                    self.tell(from, FromRoot::Gone(engines));
                }
            }
            ToRoot::Fail(outcome) => self.end_run(*outcome),
            ToRoot::Report { query, buffered_bytes, spooled_bytes, holds_failure, parts } => {
                self.on_report(from.id, query, (buffered_bytes, spooled_bytes), holds_failure, parts);
            }
            ToRoot::Moving { query, found } => self.on_moving(from.id, query, found),
        }
    }

    /// Numbers something that is being saved, so that `to` gets `receipt` when it is.
    fn on_receipt(&mut self, to: Peer, receipt: FromRoot) -> u64 {
        let id = self.outbox.new_id();
        self.receipts.insert(id, (to, receipt));
        id
    }

    pub fn on_saved(&mut self, id: u64) {
        self.admit_if_saved(id);
        self.start_if_saved(id);
        self.announce_if_spent(id);
        self.announce_jobs_if_saved(id);
        if let Some((to, receipt)) = self.receipts.remove(&id)
            && (self.members.contains_key(&to.id) || self.departing.contains(to.id))
        {
            self.tell(to, receipt);
        }
    }

    fn log_attempt(&mut self, name: &str) -> &mut u32 {
        if self.log_attempts.is_full() && self.is_endless() {
            self.log_attempts.forget_oldest(self.commands.values());
        }
        self.log_attempts.of(name)
    }

    fn on_log(&mut self, from: Peer, command: u64, name: String, text: Bytes) {
        let id = self.on_receipt(from, FromRoot::Logged { id: command, place: None });
        let attempt = self.own_log_attempt(from.id, command).unwrap_or_else(|| *self.log_attempt(&name));
        self.outbox.act(Action::Log { id, of: (from.id, command), name, attempt, text });
    }
}
