//! One engine's process: hands its core inputs, and carries out its actions.

use super::command::Command;
use super::runner::RunnerTask;
use super::spool::Spool;
use super::stalls::LeaseTask;
use super::{Checked, Due, World};
use crate::check::{self, Check, Failure};
use crate::scenario::Plant;
use crate::storage;
use offshoot_core::{Action, Engine, EngineId, Event, Input, Job, Peer, Reply, Request, Settings, Setup, Time};
use offshoot_fleet::RunnerId;
use offshoot_graph::Piece;
use std::collections::BTreeMap;

/// More actions than this from one round of polling means that it would never end.
const ACTIONS_MAX: u32 = 1_000_000;
/// How late a timer may fire.
const TIMER_SLACK: Time = Time::from_micros(50);
/// How long a job sleeps if what it follows hasn't grown.
const NAP: Time = Time::from_millis(50);
/// By how much planted bugs overstate a limit.
const LIE: u32 = 1000;

/// Something that happens inside an engine's process.
#[derive(Debug)]
pub enum Task {
    Input(Input),
    /// The timer that was set for this time.
    Timer(Time),
    Run(Job),
    WritePage(u64, Vec<Piece>),
    ReadPage(u64, offshoot_core::PagePart),
    Command(u64),
    Journal,
    Lease(LeaseTask),
    /// It came due while the engine was frozen.
    Runner(RunnerId, RunnerTask),
}

pub struct Machine {
    pub core: Engine,
    /// How far its clock is ahead of the world's.
    pub skew: Time,
    timer: Option<Time>,
    /// Whether it has had inputs since it was last polled.
    unpolled: bool,
    buffered_bytes: u64,
    /// While it is frozen, what has come due.
    pub held: Option<Vec<Task>>,
    /// Whether that is only its core, and its leases are still renewed.
    pub is_only_busy: bool,
    /// Whether any message has reached it.
    pub greeted: bool,
    /// When its guard kills its commands, on the world's clock.
    pub guarded_until: Option<Time>,
    /// If its commands go through a recorder. They then have that one's numbers.
    pub runner: Option<RunnerId>,
    pub commands: BTreeMap<u64, Command>,
    /// The `shared` files that are laid out, and the ids of those that no later command may use.
    pub trees: BTreeMap<u64, Vec<offshoot_graph::Piece>>,
    pub unshared: std::collections::BTreeSet<u64>,
    /// The trees whose makers were lost before they had laid them out.
    pub unmade: std::collections::BTreeSet<u64>,
    pub cache_handlers: BTreeMap<u64, super::cache::Handler>,
    pub spool: Spool,
}

pub fn peer(id: EngineId) -> Peer {
    // Some engines share a machine.
    Peer { id, address: (std::net::Ipv4Addr::new(127, 0, 0, 1 + (id % 3) as u8), (id % 60_000) as u16 + 1024).into() }
}

impl World<'_> {
    /// The settings that the checkers hold the engines to.
    pub(super) fn settings(&self) -> Settings {
        let mut settings = self.scenario.settings.clone();
        settings.attempts = self.weather.attempts.unwrap_or(settings.attempts);
        settings.policy.deadline = self.weather.deadline.unwrap_or(settings.policy.deadline);
        settings.limits.spool_bytes = self.weather.spool_bytes.unwrap_or(settings.limits.spool_bytes);
        // A stream that isn't kept costs a loss what one does that a small spool has dropped.
        settings.limits.fleeting_bytes_min =
            self.weather.spool_bytes.map_or(settings.limits.fleeting_bytes_min, |bytes| bytes / 64);
        settings
    }

    fn setup(&self, id: EngineId) -> Setup {
        let mut settings = Settings { request: self.present_request(), ..self.settings() };
        match self.scenario.plant {
            Some(Plant::LyingLimits) => {
                settings.limits.buffer_bytes *= u64::from(LIE);
                settings.limits.window_bytes_max *= u64::from(LIE);
                settings.limits.window_bytes_min *= u64::from(LIE);
            }
            Some(Plant::HiddenDeadline) => settings.policy.deadline *= LIE,
            Some(Plant::StretchedLease) => settings.lease += settings.lease / 10,
            _ => {}
        }
        let registry = storage::registry((id == self.root).then_some(&self.storage));
        Setup {
            me: self.peer(id),
            pid: id as u32,
            host_name: None,
            nonce: self.cache.runs() << 48 | id,
            settings,
            registry,
            scratch: std::env::temp_dir(),
            make_mask: |_| Box::new(|text| text),
            archive: std::sync::Arc::new(offshoot_core::Record::in_memory),
        }
    }

    pub(super) fn launch(&mut self, id: EngineId, core: impl FnOnce(Setup, Time) -> Result<Engine, String>) -> Checked {
        let skew = self.dice.delay(Time::from_secs(100_000));
        self.trace(format_args!("#{id} starts, with its clock {skew:.6?} ahead"));
        let core = core(self.setup(id), self.now + skew)
            .map_err(|error| Failure::new(Check::Status, error, "at the start"))?;
        let machine = Machine {
            core,
            skew,
            timer: None,
            unpolled: false,
            buffered_bytes: 0,
            held: None,
            is_only_busy: false,
            greeted: false,
            guarded_until: None,
            runner: None,
            commands: BTreeMap::new(),
            trees: BTreeMap::new(),
            unshared: Default::default(),
            unmade: Default::default(),
            cache_handlers: BTreeMap::new(),
            spool: Spool::new(self.settings().limits.spool_bytes),
        };
        self.machines.insert(id, machine);
        self.progress();
        self.poll(id)
    }

    /// For an engine that is known to be alive.
    pub(super) fn machine(&mut self, id: EngineId) -> &mut Machine {
        self.machines.get_mut(&id).expect("the engine is alive")
    }

    pub(super) fn perform(&mut self, id: EngineId, task: Task) -> Checked {
        if let Task::Runner(runner, task) = task {
            return self.run_runner(runner, task);
        }
        if matches!(task, Task::Journal) && self.phase.is_closing() && id == self.root {
            return self.work_on_journal();
        }
        let Some(machine) = self.machines.get_mut(&id) else { return Ok(()) };
        if let Some(held) = &mut machine.held
            && !(machine.is_only_busy && matches!(task, Task::Lease(_)))
        {
            held.push(task);
            return Ok(());
        }
        self.guard_commands(id);
        if !matches!(task, Task::Input(_) | Task::Timer(_) | Task::Journal | Task::Lease(_)) {
            self.progress();
        }
        match task {
            Task::Input(input) => return self.hand_in(id, input),
            Task::Timer(time) => return self.ring(id, time),
            Task::Run(job) => {
                let done = Task::Input(Input::JobDone(job.run()));
                let nap = if std::mem::take(&mut self.storage.lock().has_napped) { NAP } else { Time::ZERO };
                let time = self.soon(self.scenario.timing.job) + nap;
                self.at(time, Due::On(id, done));
            }
            Task::WritePage(page, pieces) => return self.finish_write(id, page, pieces),
            Task::ReadPage(page, part) => return self.finish_read(id, page, &part),
            Task::Command(command) => return self.advance_command(id, command),
            Task::Runner(..) => unreachable!("it needs no engine"),
            Task::Journal => return self.work_on_journal(),
            Task::Lease(task) => return self.renew(id, task),
        }
        Ok(())
    }

    fn ring(&mut self, id: EngineId, time: Time) -> Checked {
        let (now, machine) = (self.now, self.machine(id));
        if machine.timer.take_if(|timer| *timer == time).is_none() {
            return Ok(());
        }
        // Ticks that weren't asked for would hide a timeout that the core forgot.
        if machine.core.poll_timeout() <= now + machine.skew {
            machine.unpolled = true;
            machine.core.handle(now + machine.skew, Input::Tick);
            self.trace(format_args!("#{id} < Tick"));
        } else if machine.unpolled {
            machine.core.handle(now + machine.skew, Input::Tick);
        }
        self.poll(id)
    }

    pub(super) fn hand_in(&mut self, id: EngineId, input: Input) -> Checked {
        match &input {
            Input::Message { from, message } => self.trace(format_args!("#{id} < #{} {message:?}", from.id)),
            _ => self.trace(format_args!("#{id} < {input:?}")),
        }
        self.era.is_cancelled |= matches!(input, Input::Request { request: Request::Cancel, .. });
        let (now, machine) = (self.now, self.machine(id));
        machine.greeted |= matches!(input, Input::Message { .. });
        machine.unpolled = true;
        machine.core.handle(now + machine.skew, input);
        self.check_refusals(id)?;
        if self.dice.percent(self.scenario.timing.batch_percent) {
            let time = self.soon(self.scenario.timing.control);
            self.set_timer(id, time);
            return Ok(());
        }
        self.poll(id)
    }

    /// An engine may refuse another only once a message has been mangled.
    fn check_refusals(&mut self, id: EngineId) -> Checked {
        let Some((sender, why)) = self.machines[&id].core.refusals().first_key_value() else { return Ok(()) };
        let Some(lie) = &mut self.record.lie else {
            return Err(Failure::new(Check::Interface, format!("a false alarm: {why}"), format!("#{sender} to #{id}")));
        };
        lie.refused |= std::mem::take(&mut self.network.is_lying);
        Ok(())
    }

    fn set_timer(&mut self, id: EngineId, time: Time) {
        let machine = self.machine(id);
        if machine.timer.is_none_or(|timer| time < timer) {
            machine.timer = Some(time);
            let late = self.dice.within(TIMER_SLACK);
            self.at(time.max(self.now) + late, Due::On(id, Task::Timer(time)));
        }
    }

    fn poll(&mut self, id: EngineId) -> Checked {
        for _ in 0..ACTIONS_MAX {
            let Some(machine) = self.machines.get_mut(&id) else { return Ok(()) };
            let (action, skew) = (machine.core.poll_action(), machine.skew);
            let Some(action) = action else {
                self.rest(id);
                return Ok(());
            };
            self.check_and_act(id, action, skew)?;
        }
        Err(Failure::new(Check::Liveness, check::SPINNING, format!("on #{id}")))
    }

    pub(super) fn check_and_act(&mut self, id: EngineId, action: Action, skew: Time) -> Checked {
        match &action {
            Action::Send { to, message } => self.trace(format_args!("#{id} > #{} {message:?}", to.id)),
            _ => self.trace(format_args!("#{id} > {action:?}")),
        }
        self.leases.acted(id, &action, self.now, skew)?;
        self.check_hold(id, &action, skew)?;
        self.act(id, action)
    }

    fn rest(&mut self, id: EngineId) {
        let machine = self.machine(id);
        machine.unpolled = false;
        let (timeout, skew, buffered_bytes) =
            (machine.core.poll_timeout(), machine.skew, machine.core.buffered_bytes());
        if std::mem::replace(&mut machine.buffered_bytes, buffered_bytes) != buffered_bytes {
            self.record.peak_buffered_bytes = self.record.peak_buffered_bytes.max(buffered_bytes);
            self.progress();
        }
        if timeout != Time::MAX {
            self.set_timer(id, timeout.saturating_sub(skew));
        }
    }

    fn act(&mut self, id: EngineId, action: Action) -> Checked {
        match action {
            Action::Send { to, message } => self.send(id, to.id, message),
            Action::Advise(_) => {}
            Action::ReadCached(chunks) => self.read_cached(id, chunks),
            Action::KeepCached { address, bytes } => self.check_kept_chunk(&address, &bytes)?,
            Action::CheckUploads { id: check, .. } => {
                self.later(
                    self.scenario.timing.job,
                    id,
                    Task::Input(Input::UploadsChecked { id: check, are_there: true }),
                );
            }
            Action::Forget(other) => self.may_lose_letters(id, other),
            Action::Run(job) => self.later(self.scenario.timing.job, id, Task::Run(job)),
            Action::Command { id: request, order } if self.is_cache_request(id, request, &order) => {
                self.order_cache_request(id, request, order)?
            }
            Action::Command { id: command, order } => match self.machine(id).runner {
                Some(runner) => self.order_recorder(runner, command, order)?,
                None => self.order_command(id, command, order)?,
            },
            Action::LeaseUntil(until) => {
                let machine = self.machine(id);
                machine.guarded_until = Some(until.saturating_sub(machine.skew));
                self.kill_lapsed_commands(id);
            }
            Action::WritePage { page, pieces } => self.write_page(id, page, pieces)?,
            Action::ReadPage { page, part } => self.read_page(id, page, part)?,
            Action::DropPages { pages } => {
                pages.into_iter().try_for_each(|page| self.machine(id).spool.drop_page(page))?
            }
            Action::Hash(hashing) => hashing.run(),
            Action::Exit { orphaned, rests, last_word } if id != self.root => {
                last_word.into_iter().for_each(|(to, message)| self.send(id, to.id, message));
                self.count(if orphaned.is_some() { "engines orphaned" } else { "engines ended" });
                match self.machine(id).runner.filter(|_| orphaned.is_some() || rests) {
                    Some(runner) => self.orphan_runner(runner, id)?,
                    None => self.remove(id, true),
                }
            }
            action if id == self.root => self.act_as_root(action)?,
            action => return Err(Failure::new(Check::Interface, "a child acted as the root", format!("{action:?}"))),
        }
        Ok(())
    }

    fn act_as_root(&mut self, action: Action) -> Checked {
        match action {
            Action::Order(order) => self.send_order(order),
            Action::Journal(order) => self.order_journal(order),
            Action::Remember(_, memo) => self.remember(memo),
            Action::FindImage { name, pinned } => {
                let reference = Ok(Some(pinned.unwrap_or(format!("{name}@{}", self.root))));
                let answer = offshoot_core::ImageAnswer { reference, is_provided: false };
                self.later(self.scenario.timing.disk, self.root, Task::Input(Input::Image { name, answer }))
            }
            Action::Event(event) => self.check_job_stands(&event).map(|()| self.take_event(event))?,
            Action::Log { id, .. } | Action::Attach { id, .. } | Action::MendLog { id, .. } => {
                self.later(self.scenario.timing.disk, self.root, Task::Input(Input::Logged { id, place: None }))
            }
            Action::Reply { reply: Reply::Status(reports), .. } => self.phase.take_status(reports),
            Action::Reply { reply: Reply::Done, .. } => self.count("requests granted"),
            Action::Reply { reply: Reply::Refused(_), .. } => self.count("requests refused"),
            Action::Finish(outcome) => self.finish(outcome),
            action => return Err(Failure::new(Check::Interface, "the root acted as a child", format!("{action:?}"))),
        }
        Ok(())
    }

    fn take_event(&mut self, event: Event) {
        match event {
            Event::EngineStarted { engine, parent, .. } => self.leases.assigned(engine, parent),
            Event::SubgraphMoved { engine, .. } => self.leases.vacated(engine, self.root),
            Event::EngineLost { .. } => {
                self.record.engines_lost += 1;
                self.count("engines lost");
            }
            _ => {}
        }
        self.effort.event_times.push(self.now);
        self.effort.events.push(event);
    }

    /// Ends a process. If that is `noticed`, the orchestrator reports it.
    pub(super) fn remove(&mut self, id: EngineId, noticed: bool) {
        let Some(machine) = self.machines.remove(&id) else { return };
        machine.runner.inspect(|runner| drop(self.runners.remove(runner)));
        if noticed {
            self.exited(id);
            self.review_desk();
        }
    }
}
