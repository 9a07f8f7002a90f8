//! An engine: routes each input to the part that owns it, and what the parts give to one another and to the driver.

use crate::checkpoints::CheckpointStore;
use crate::coordinator::{Coordinator, Directive, LOG_DELIVERY_MAX};
use crate::execution::Durations;
use crate::execution::{self, Execution, OwnSteps, Plans};
use crate::gauging::Meter;
use crate::grace::Grace;
use crate::placement::Hosts;
use crate::validation::{Validity, require};
use crate::wire::{Body, FromRoot, Gauge, ToRoot};
use crate::{Action, Archive, CommandOrder, EngineId, Input, Message, Outcome, Peer, Settings, Status, Time};
use bytes::Bytes;
use offshoot_graph::{Program, Value};
use offshoot_treatment::Registry;
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;

/// What every engine starts with.
pub struct Setup {
    pub me: Peer,
    pub pid: u32,
    /// If a host has started it. It is only told in events.
    pub host_name: Option<String>,
    /// Random, so that its attempts differ from those of every other engine, in any run.
    pub nonce: u64,
    pub settings: Settings,
    pub registry: Registry,
    /// Passed on to treatments.
    pub scratch: PathBuf,
    pub archive: Archive,
    pub make_mask: crate::MakeMask,
}

/// Each secret, by the value that stands for it in the program.
pub type Secrets = BTreeMap<Bytes, Bytes>;

/// What the root starts with.
pub struct Run {
    pub program: Program,
    pub arguments: Vec<Value>,
    pub secrets: Secrets,
    /// The journal of earlier incarnations.
    pub records: Box<dyn Iterator<Item = Result<Vec<u8>, String>>>,
    /// The engines that the run is expected to need, and when.
    pub forecast: offshoot_fleet::Forecast,
    pub seed: u64,
    /// `main` is to end like this without starting, so that only `finally` runs.
    pub ended: Option<Outcome>,
    /// The last that an earlier root has noted.
    pub last_ending: Option<crate::MainEnding>,
    pub succession: Option<Succession>,
}

/// What a root is told if another could take the run over while it lives.
#[derive(Clone, Copy)]
pub struct Replaceable {
    /// The first of [`crate::Leases::hold_run_until`].
    pub held_until: Time,
    /// Whether it runs any itself.
    pub has_commands: bool,
    /// An earlier root that is known to have exited, and so to have no command of its own.
    pub dead_root: Option<EngineId>,
}

/// What a root is told by one who starts the run's roots, and sees them end.
pub struct Succession {
    /// One more than the last root's.
    pub incarnation: u32,
    pub name: offshoot_fleet::RootName,
    /// The earlier roots that have exited, with all their own commands.
    pub exited: Vec<offshoot_fleet::RootName>,
    /// It grants nothing beyond a lease after a pulse of this machine.
    pub machine: Option<u64>,
}

#[derive(Debug, PartialEq)]
enum Life {
    Running,
    /// It has told the root of a failure, and only keeps its lease.
    Failed,
    /// The run is over, and it only carries what its stopped commands still print. The root then gives the outcome.
    ShuttingDown(Option<Outcome>),
    Over,
}

pub struct Engine {
    me: Peer,
    root: Peer,
    now: Time,
    life: Life,
    /// As in [`Action::Exit`].
    rests: bool,
    grace: Grace,
    execution: Execution,
    meter: Meter,
    /// Only the root has one.
    coordinator: Option<Box<Coordinator>>,
    /// What it has sent to itself.
    inbox: VecDeque<Body>,
    actions: VecDeque<Action>,
    refusals: BTreeMap<EngineId, &'static str>,
}

impl Engine {
    /// The root's id must leave room for the engines that it numbers after itself, and differ in each incarnation.
    pub fn root(setup: Setup, run: Run, now: Time) -> Result<Self, String> {
        Self::root_as(setup, run, None, now)
    }

    /// The same for a root that may be `replaceable`.
    pub fn root_as(setup: Setup, run: Run, replaceable: Option<Replaceable>, now: Time) -> Result<Self, String> {
        let secrets = Vec::from_iter(run.secrets.values().cloned());
        let (durations, hosts) = (Durations::recall(run.forecast.past()), Hosts::recall(&run.forecast.past().hosts));
        let ((coordinator, checkpoints), me) = (Coordinator::new(&setup, run, replaceable, now)?, setup.me);
        let mut engine = Self::new(setup, me, Plans::clone(coordinator.plans()), checkpoints, now);
        engine.execution.placement_mut().share_leases(coordinator.leases());
        engine.execution.secrets.learn(&secrets);
        engine.execution.durations = durations;
        engine.execution.placement_mut().hosts = hosts;
        engine.coordinator = Some(Box::new(coordinator));
        engine.execution.placement_mut().beat(false);
        engine.route();
        Ok(engine)
    }

    /// On the root of a run in which a `try` looks for a source, what tells which sinks depend on that.
    pub fn dependence(&self) -> Option<crate::Dependence> {
        crate::Dependence::new(self.coordinator.as_ref()?.plans())
    }

    /// Lets a root end, with [`Outcome::parked`], while its run only waits. Its service must then start the next one.
    pub fn allow_parking(&mut self, comeback: Option<crate::Comeback>) {
        self.coordinator().allow_parking(comeback);
    }

    pub fn leases(&self) -> crate::Leases {
        self.execution.placement().leases()
    }

    pub fn child(setup: Setup, root: Peer, now: Time) -> Self {
        let whereabouts = crate::wire::Whereabouts { pid: setup.pid, host_name: setup.host_name.clone() };
        let checkpoints = CheckpointStore::new(&setup.settings.limits, setup.archive.clone());
        let mut engine = Self::new(setup, root, Plans::new(), checkpoints, now);
        engine.tell_root(ToRoot::Hello(whereabouts));
        engine
    }

    /// For a child whose commands go through a [`crate::Recorder`].
    pub fn with_recorder(mut self) -> Self {
        self.execution.use_recorder();
        self
    }

    fn new(setup: Setup, root: Peer, plans: Plans, checkpoints: CheckpointStore, now: Time) -> Self {
        Self {
            me: setup.me,
            root,
            now,
            life: Life::Running,
            rests: false,
            grace: Grace::new(setup.settings.grace + LOG_DELIVERY_MAX, setup.settings.lease),
            meter: Meter::new(crate::outbox::Outbox::new(setup.me, root), &setup.settings),
            execution: Execution::new(setup, root, plans, checkpoints, now),
            coordinator: None,
            inbox: VecDeque::new(),
            actions: VecDeque::new(),
            refusals: BTreeMap::new(),
        }
    }

    /// For a new root that holds its commands: the machine whose [last pulse](Input::LastPulse) would shorten that.
    pub fn last_roots_machine(&self) -> Option<u64> {
        self.coordinator.as_ref()?.last_roots_machine()
    }

    /// Takes one input. Hand in all that are ready before polling.
    pub fn handle(&mut self, now: Time, input: Input) {
        self.now = self.now.max(now);
        self.execution.begin_turn(self.now);
        self.coordinator.iter_mut().for_each(|coordinator| coordinator.set_time(self.now));
        // An engine that wakes after its lease does nothing at all, not even what it had decided on before.
        let is_root_gone = matches!(input, Input::RootGone) && self.coordinator.is_none();
        let has_lapsed = is_root_gone || self.now >= self.execution.placement().own_expiry();
        if matches!(self.life, Life::Running | Life::Failed) && has_lapsed {
            self.actions.clear();
            let why = if is_root_gone { "its root has exited" } else { "its lease ran out" };
            self.exit(Some((why.into(), ToRoot::Lapsed)));
        }
        if self.life == Life::Over {
            return;
        }
        if self.grace.until() <= self.now {
            self.execution.abandon_stopped_commands();
        }
        self.coordinator.iter_mut().for_each(|coordinator| coordinator.abandon_late_departures());
        if self.coordinator.as_mut().is_some_and(|coordinator| coordinator.review_hold()) {
            self.route();
        }
        self.dispatch(input);
        self.route();
    }

    fn dispatch(&mut self, input: Input) {
        let is_shutting_down = matches!(self.life, Life::ShuttingDown(_));
        match input {
            Input::Digests(digests) => self.execution.streams_mut().set_digests(digests),
            Input::Message { from, message } => {
                self.on_message(from, message.0);
                self.execution.streams_mut().set_digests(Default::default());
            }
            Input::Command { id, event } => {
                if let Some(event) = self.execution.on_stopped_command_event(id, event).filter(|_| !is_shutting_down) {
                    self.execution.on_command_event(id, event);
                }
                self.execution.streams_mut().set_digests(Default::default());
            }
            Input::Logged { id, place } => self.coordinator().on_logged(id, place),
            Input::Notice(notice) => self.coordinator().on_notice(notice),
            Input::Request { id, request } => self.coordinator().on_request(id, request),
            Input::Tick if self.life == Life::ShuttingDown(None) && self.grace.take_ask(self.now) => {
                self.tell_root(ToRoot::Stopping { sent: self.now });
            }
            _ if is_shutting_down => {}
            Input::Tick => self.tick(),
            Input::Image { name, answer } => self.coordinator().on_image(name, answer),
            Input::Tape(news) => self.execution.on_tape_news(news),
            Input::JobDone(done) => self.execution.on_job_done(done),
            Input::PageWritten { page, saved } => self.execution.streams_mut().on_page_written(page, saved),
            Input::FreeDisk { bytes } => self.execution.streams_mut().note_free_disk(bytes),
            Input::PageRead { page, pieces } => self.execution.streams_mut().on_page_read(page, pieces),
            Input::CachedRead(chunk, bytes) => self.execution.streams_mut().on_cached_read(chunk, bytes),
            Input::UploadsChecked { id, are_there } => self.execution.on_uploads_checked(id, are_there),
            Input::Resident { bytes } => self.execution.note_resident(bytes),
            Input::RootGone => {}
            Input::LastPulse(time) => self.coordinator().on_last_pulse(time),
            Input::Leave => self.execution.placement_mut().leave(),
            Input::LeaveWithin(length) => self.execution.on_notice(length),
            Input::ShortOfDisk => self.execution.placement_mut().report_short_of_disk(),
            Input::EventsLag(do_lag) => self.coordinator().on_events_lag(do_lag),
            Input::Journalled { id, result } => self.coordinator().on_journalled(id, result),
            Input::Fault(fault) => match &mut self.coordinator {
                Some(coordinator) => coordinator.interrupt(fault.into()),
                None => self.end(fault.into()),
            },
        }
    }

    fn on_message(&mut self, from: Peer, body: Body) {
        let is_unheard = matches!(self.life, Life::ShuttingDown(_)) && !body.concerns_log();
        let is_fenced_off = match &self.coordinator {
            Some(coordinator) => coordinator.is_fenced_off(from, &body),
            None => matches!(body, Body::ToRoot(_)),
        };
        // What follows a refused message may rest on it. But the root must still be heard, to end the run.
        let is_shunned = from.id != self.me.id
            && self.refusals.contains_key(&from.id)
            && !matches!(body, Body::FromRoot(_) | Body::Lease(_));
        if is_unheard || is_fenced_off || is_shunned {
            return;
        }
        let Some(body) = self.execution.hold_behind_instalments(from, body) else { return };
        if let Err(why) = self.validate(from, &body) {
            return self.refuse(from, why);
        }
        self.execution.placement_mut().note_peer(from);
        self.meter.note_received(from, &body);
        match body {
            Body::FromRoot(FromRoot::Shutdown { orphaned }) => {
                self.exit(orphaned.map(|why| (why, ToRoot::CommandsStopped)))
            }
            Body::FromRoot(order @ (FromRoot::StopCommands | FromRoot::Rest)) => {
                self.rests = matches!(order, FromRoot::Rest);
                self.stop_commands();
                self.shut_down(None);
            }
            Body::FromRoot(FromRoot::Reprieve { sent, length }) => {
                self.actions.extend(self.grace.on_reprieve(self.now, sent, length).map(Action::LeaseUntil));
            }
            Body::FromRoot(message) => self.execution.on_root_message(message),
            Body::ToRoot(message) => {
                let coordinator = self.coordinator.as_mut().expect("only the root hears these");
                coordinator.on_engine_message(from, message, self.execution.checkpoints());
            }
            Body::Climbing { origin, message } if self.coordinator.is_some() => {
                self.on_message(origin, Body::ToRoot(message));
            }
            Body::Climbing { origin, message } => self.pass_up(origin, message),
            Body::Lease(message) => self.execution.placement_mut().on_lease(from, message),
            Body::Upstream(message) => self.execution.streams_mut().on_upstream(from, message),
            Body::Downstream { channel, news } => self.execution.streams_mut().on_downstream(from, channel, news),
            Body::Lending(notes) => self.execution.streams_mut().on_notes(from, notes),
            Body::Chunks { portions, pieces } => self.execution.streams_mut().on_chunks(from, portions, pieces),
            Body::ToDelegate { attempt, order } => self.execution.on_order(from, attempt, order),
            Body::Gauge(gauge) => self.on_gauge(from, gauge),
            Body::Padding { pieces } => self.meter.on_padding(from, &pieces),
            Body::NextInstalment => self.execution.send_instalment(from),
            Body::Instalment(updates) => {
                self.execution.on_instalment(updates).into_iter().for_each(|order| self.on_message(from, order));
            }
            Body::ToOwner { attempt, news } => self.execution.on_delegate_news(from.id, attempt, news),
        }
    }

    fn on_gauge(&mut self, from: Peer, gauge: Gauge) {
        match gauge {
            Gauge::Arrived(bytes) => self.meter.on_arrived(self.now, from.id, bytes),
            Gauge::Padded(bytes) => self.meter.on_padded(self.now, from.id, bytes),
            Gauge::Probe { id, to, bytes, window } => self.meter.start_probe(self.now, id, to, bytes, window),
            Gauge::Slow(hosts) => {
                self.execution.streams_mut().set_slow_hosts(hosts.clone());
                self.execution.placement_mut().set_slow_hosts(hosts);
            }
            Gauge::Traffic { .. } | Gauge::Probed { .. } => self.coordinator().on_gauge(from, gauge),
        }
    }

    fn validate(&mut self, from: Peer, body: &Body) -> Validity {
        match body {
            Body::Upstream(message) => self.execution.streams().validate_upstream(from, message),
            Body::Downstream { channel, news } => self.execution.streams().validate_downstream(from, *channel, news),
            // A note about a chunk or a loan that is unknown is one that comes late.
            Body::Lending(_) | Body::Chunks { .. } => Ok(()),
            // A false address can join two connections of this engine's own. Nothing else that it tells itself can be
            // wrong.
            _ if from.id == self.me.id => Ok(()),
            Body::ToDelegate { attempt, order } => self.execution.validate_order(from, *attempt, order),
            Body::ToOwner { attempt, news } => self.execution.validate_delegate_news(from, *attempt, news),
            Body::Instalment(updates) => self.execution.validate_instalment(from, updates),
            Body::Gauge(Gauge::Probe { .. } | Gauge::Slow(_)) => {
                require(from.id == self.root.id, "what only the root may say")
            }
            Body::Gauge(Gauge::Traffic { .. } | Gauge::Probed { .. }) => {
                require(self.coordinator.is_some(), "what only the root may hear")
            }
            Body::NextInstalment | Body::Gauge(_) | Body::Padding { .. } => Ok(()),
            Body::Lease(message) => self.execution.placement().validate_lease(from, message),
            Body::ToRoot(message) => self.coordinator().validate_engine_message(from, message),
            Body::Climbing { origin, message } => {
                require(message.climbs_tree() && origin.id != self.root.id, "a message that isn't passed on")
            }
            Body::FromRoot(message) => self.execution.validate_root_message(from, message),
        }
    }

    fn refuse(&mut self, sender: Peer, why: &'static str) {
        if self.refusals.contains_key(&sender.id) {
            return;
        }
        self.refusals.insert(sender.id, why);
        let reason = format!("it sent engine {} a message that makes no sense: {why}", self.me.id);
        if sender.id == self.root.id {
            self.end(Outcome::new(Status::Failed, format!("the root can't be replaced, and {reason}")));
        } else {
            self.tell_root(ToRoot::Faulty { engine: sender.id, reason });
        }
    }

    fn tick(&mut self) {
        self.meter.tick(self.now);
        if self.execution.placement().is_beat_due() {
            let busy = self.execution.take_progress();
            self.execution.placement_mut().beat(busy);
            self.execution.report_full_spool();
            if let Some(coordinator) = &mut self.coordinator {
                coordinator.review_shortage();
                coordinator.review_mortality();
                coordinator.review_tokens();
                coordinator.review_patience(self.execution.has_working_command());
            }
        }
        self.execution.placement_mut().ask_between_beats();
        self.execution.review_notice();
        self.execution.placement_mut().expire_leases();
        self.execution.placement_mut().doubt_silent_children();
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.follow_saving(self.execution.look_at_stores());
            coordinator.tick();
            coordinator.look_for_stillness(&OwnSteps::of(&self.execution));
        }
        self.route();
        self.execution.tick();
    }

    /// Does a bounded amount of work and gives the next action. Call it until it gives `None`.
    pub fn poll_action(&mut self) -> Option<Action> {
        while self.actions.is_empty() && matches!(self.life, Life::Running | Life::ShuttingDown(_)) {
            let worked = self.work();
            self.route();
            if !worked {
                break;
            }
        }
        self.actions.pop_front()
    }

    /// Does one thing, if there is any to do in this turn.
    fn work(&mut self) -> bool {
        if let Some(body) = self.inbox.pop_front() {
            self.on_message(self.me, body);
        } else if matches!(self.life, Life::ShuttingDown(_)) {
            self.end_if_shut_down();
            return false;
        } else if !self.execution.work() && !self.coordinate() {
            self.meter.confirm_arrivals();
            self.execution.streams_mut().spill();
            return false;
        }
        true
    }

    fn coordinate(&mut self) -> bool {
        let is_over =
            |it: &Coordinator| it.may_finish_winding_up() && (it.is_interrupted() || self.execution.has_wound_up());
        if self.coordinator.as_deref().is_some_and(is_over) {
            self.coordinator().finish_winding_up();
            return true;
        }
        let is_quiet = !self.execution.has_stopped_commands();
        let own = OwnSteps::of(&self.execution);
        self.coordinator
            .as_mut()
            .is_some_and(|it| it.follow_broker() || is_quiet && it.conclude_if_quiet() || it.park_if_still(&own))
    }

    /// Carries what each part has given to the part, or the driver, that it is for.
    fn route(&mut self) {
        loop {
            self.execution.catch_up();
            self.collect_actions();
            if let Some(directive) = self.coordinator.as_mut().and_then(|it| it.poll_directive()) {
                self.follow(directive);
            } else if let Some(event) = self.execution.poll_event() {
                self.on_event(event);
            } else {
                return;
            }
        }
    }

    fn collect_actions(&mut self) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.journal_checkpoints(&mut self.execution);
        }
        while let Some(action) = self.coordinator.as_mut().and_then(|it| it.poll_action()) {
            self.act(action);
        }
        while let Some(action) = self.execution.poll_action().or_else(|| self.meter.poll_action()) {
            self.act(action);
        }
    }

    fn on_event(&mut self, event: execution::Event) {
        match (event, &mut self.coordinator) {
            (execution::Event::Ended(outcome), _) => self.end(outcome),
            (execution::Event::Refused(peer, why), _) => self.refuse(peer, why),
            (execution::Event::Asking, root) => root.iter_mut().for_each(|it| it.watch_for_stillness()),
            (_, None) => unreachable!("only the root has the others"),
            _ if self.life != Life::Running => {}
            (execution::Event::Commit(commit), Some(coordinator)) => {
                coordinator.on_commit(&mut self.execution, commit);
            }
            (execution::Event::Keepsake(keepsake), Some(coordinator)) => coordinator.on_keepsake(keepsake),
            (execution::Event::Contradicted { sink }, Some(coordinator)) => {
                coordinator.on_acknowledged_contradicted(&sink);
            }
        }
    }

    fn follow(&mut self, directive: Directive) {
        match directive {
            Directive::KeepIdle(peer) => self.execution.placement_mut().keep_idle(peer),
            Directive::StopKeeping(engine) => self.execution.placement_mut().stop_keeping_idle(engine),
            Directive::Forget(engine) => self.execution.forget(engine),
            Directive::DropGuests(engine) => self.execution.drop_guests_of(engine),
            Directive::AbandonSinks { path, first } => self.execution.abandon_sinks(&path, first),
            Directive::StartMain { plan, path, arguments } => self.execution.start_main(plan, path, arguments),
            Directive::InheritTokens(tokens) => self.execution.inherit_tokens(tokens),
            Directive::FlushCheckpoints => self.execution.flush_checkpoints(),
            Directive::WindUp => {
                if !self.execution.wind_up() && self.coordinator().may_finish_winding_up() {
                    self.coordinator().finish_winding_up();
                }
            }
            Directive::SaveLastOutput => self.execution.begin_saving(),
            Directive::HoldCommands(root) => self.execution.placement_mut().add_remnant(root, &[]),
            Directive::LetCommandsStart(root) => self.execution.placement_mut().remove_remnant(root),
            Directive::CloseJobs(failed) => execution::Jobs::close(&mut self.execution, &failed),
            Directive::StopMain => self.execution.stop_main(),
            Directive::DropProvisionalCheckpoints => self.execution.drop_provisional_checkpoints(),
            Directive::StopCommands => self.stop_commands(),
            Directive::ShutDown(outcome) => {
                let bytes_redone = outcome.bytes_redone.max(self.execution.streams().redone_bytes());
                self.shut_down(Some(Outcome { bytes_redone, ..outcome }));
            }
        }
    }

    /// When it next needs a tick. That may be in the past, if it has more work to do at once.
    pub fn poll_timeout(&self) -> Time {
        match self.life {
            Life::Over => Time::MAX,
            Life::ShuttingDown(None) => {
                self.grace.next_ask().into_iter().fold(self.stop_deadline().unwrap_or(self.now), Time::min)
            }
            Life::ShuttingDown(_) => self.stop_deadline().unwrap_or(self.now),
            Life::Running if self.execution.has_work() => self.now,
            _ => {
                let coordinator = self.coordinator.as_ref().and_then(|coordinator| coordinator.poll_timeout());
                let timeouts =
                    [coordinator, self.stop_deadline(), self.execution.poll_timeout(), self.meter.poll_timeout()];
                timeouts.into_iter().flatten().fold(self.execution.placement().poll_timeout(), Ord::min)
            }
        }
    }

    /// On the root: what the program's next run should know. It is `complete` if this root ran all of it.
    pub fn experience(&self, complete: bool) -> Option<offshoot_fleet::Past> {
        let mut past = self.coordinator.as_ref()?.experience(complete);
        self.execution.durations.add_to(&mut past, &self.execution.placement().hosts, complete);
        Some(past)
    }

    /// On the root: the time of all the engines that it has asked for.
    pub fn engine_time_by_kind(&self, now: Time) -> BTreeMap<offshoot_graph::Needs, Time> {
        self.coordinator.as_ref().map(|coordinator| coordinator.engine_time_by_kind(now)).unwrap_or_default()
    }

    /// Root only: how `main` has ended, while `finally` is still to start.
    pub fn outcome_before_finally(&self) -> Option<&Outcome> {
        self.coordinator.as_ref()?.outcome_before_finally()
    }

    /// Root only: how `main` has failed, if no later root may go back into it unasked. The journal may not have it yet.
    pub fn standing_failure(&self) -> Option<&Outcome> {
        self.coordinator.as_ref()?.standing_failure()
    }

    /// Root only: the names for `--again` under which it has let no command start.
    pub fn unspent_again(&self) -> Vec<String> {
        self.coordinator.as_ref().map(|coordinator| coordinator.unspent_again()).unwrap_or_default()
    }

    /// Root only, once it will never be driven again: what to journal so that the next root needn't outwait its engines.
    pub fn record_before_finally(&self) -> Option<Vec<u8>> {
        self.coordinator.as_ref()?.record_before_finally()
    }

    /// How many of its hand-offs wait for an engine, if they are more than those at work.
    pub fn backlog(&self) -> u64 {
        let placement = self.execution.placement();
        if placement.is_mostly_waiting() { placement.pending() } else { 0 }
    }

    /// Stream data now in memory, for checking the budget.
    pub fn buffered_bytes(&self) -> u64 {
        self.execution.streams().payload_bytes()
    }

    /// The engines whose messages made no sense to it, and what was wrong with the first.
    pub fn refusals(&self) -> &BTreeMap<EngineId, &'static str> {
        &self.refusals
    }

    fn coordinator(&mut self) -> &mut Coordinator {
        self.coordinator.as_mut().expect("it is the root")
    }

    fn tell_root(&mut self, message: ToRoot) {
        self.act(Action::Send { to: self.root, message: Message(Body::ToRoot(message)) });
    }

    fn pass_up(&mut self, origin: Peer, message: ToRoot) {
        let to = self.execution.placement().parent();
        self.act(Action::Send { to, message: Message(Body::Climbing { origin, message }) });
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send { to, message } if to.id == self.me.id => self.inbox.push_back(message.0),
            Action::Send { message: Message(Body::ToRoot(message)), .. } if message.climbs_tree() => {
                self.pass_up(self.me, message);
            }
            _ if self.life == Life::Over => {}
            _ if matches!(self.life, Life::ShuttingDown(_)) && !serves_log(&action) => {}
            Action::Command { id, order } if let Some(coordinator) = &mut self.coordinator => {
                self.actions.extend(coordinator.command_once_sure(id, order));
            }
            action => {
                if let Action::Send { to, message } = &action {
                    self.execution.placement_mut().note_peer(*to);
                    self.meter.note_sent(self.now, *to, &message.0);
                } else if let Action::Forget(engine) = action {
                    self.meter.forget(self.now, engine);
                }
                self.actions.push_back(action);
            }
        }
    }

    /// Ends `main` or `finally`.
    fn end(&mut self, outcome: Outcome) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.end_run(outcome);
        } else if self.life == Life::Running {
            let is_saving = self.execution.may_have_output_to_save();
            self.tell_root(ToRoot::Fail(outcome.into()));
            if is_saving {
                self.execution.begin_saving();
            } else {
                self.life = Life::Failed;
            }
        }
    }

    fn stop_commands(&mut self) {
        self.grace.begin(self.now, self.execution.placement_mut().give_up_lease());
        self.execution.stop_commands();
    }

    /// When it next stops waiting for stopped commands, here and on departing engines, if there are any.
    fn stop_deadline(&self) -> Option<Time> {
        let departure = self.coordinator.as_ref().and_then(|coordinator| coordinator.departure_deadline());
        departure.into_iter().chain(self.execution.has_stopped_commands().then_some(self.grace.until())).min()
    }

    fn shut_down(&mut self, outcome: Option<Outcome>) {
        self.collect_actions();
        self.life = Life::ShuttingDown(outcome);
    }

    fn end_if_shut_down(&mut self) {
        match &self.life {
            _ if self.stop_deadline().is_some() => {}
            Life::ShuttingDown(Some(outcome)) => {
                let outcome = outcome.clone();
                self.coordinator().finish_commands();
                self.collect_actions();
                let last_record = self.coordinator().last_record(&outcome);
                self.actions.extend(last_record.map(Action::Journal));
                self.actions.push_back(Action::Finish(outcome));
                self.life = Life::Over;
            }
            _ => {
                self.tell_root(ToRoot::CommandsStopped);
                self.exit(None);
            }
        }
    }

    /// An orphan has a reason, and a last word for the root once its commands are gone.
    fn exit(&mut self, orphaned: Option<(String, ToRoot)>) {
        self.execution.placement_mut().give_up_lease();
        let (orphaned, word) = orphaned.unzip();
        self.act(Action::Exit {
            orphaned,
            rests: self.rests,
            last_word: word.map(|word| (self.root, Message(Body::ToRoot(word)))),
        });
        self.life = Life::Over;
    }
}

/// Whether an engine that is shutting down still does this.
fn serves_log(action: &Action) -> bool {
    match action {
        Action::Send { message, .. } => message.0.concerns_log(),
        Action::Command { order, .. } => matches!(order, CommandOrder::LogSaved),
        Action::Remember(..) => true,
        Action::Event(event) => {
            use crate::Event::{CommandFinished, CommandStarted, StepStarted};
            matches!(event, CommandStarted { .. } | StepStarted { .. } | CommandFinished { .. })
        }
        Action::Advise(_)
        | Action::Log { .. }
        | Action::Attach { .. }
        | Action::MendLog { .. }
        | Action::Reply { .. }
        | Action::Forget(_)
        | Action::Exit { .. } => true,
        _ => false,
    }
}
