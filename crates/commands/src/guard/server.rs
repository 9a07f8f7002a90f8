//! The guard process: one thread that starts commands, and sees to it that all they started is gone when they are over.

use super::accounts::Accounts;
use super::freezing::{Frost, Wards};
use super::leftovers::{Leftovers, Verdict};
use super::protocol::{Awaited, BRIEF_TIME_MAX, CutOff, Exit, Launch, Liveness, Report, Request, decode, encode};
use super::stopping::{GraceClock, LaterStages};
use super::writing_jobs::WritingJobs;
use crate::container::WORK_FOLDER;
use offshoot_os::supervise::{CgroupError, EngineLine, Entrance, PipeEnd, ProcessTrees, StandardEnds, Starting};
use offshoot_os::{now, os_string_from_bytes, path_from_bytes};
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

/// Waits don't count a suspend and the lease does, so the clock is read at least this often.
const LEASE_CHECK_PERIOD: Duration = Duration::from_millis(100);
/// How often a tree that is ending is looked at, besides whenever a child exits.
const SWEEP_PERIOD: Duration = Duration::from_millis(20);
/// How often the kernel is asked whether it has refused a running command something.
const LIMITS_PERIOD: Duration = Duration::from_millis(250);
const FREEZING_PERIOD: Duration = Duration::from_millis(2);
const LAST_SWEEP_PERIOD: Duration = Duration::from_millis(1);
/// A process that is stuck in the kernel, or belongs to another user, may outlast SIGKILL.
const KILL_PATIENCE: Duration = Duration::from_secs(3);
/// One that refuses the signal may still go with its cgroup, or with its pipes.
const REFUSAL_PATIENCE: Duration = Duration::from_millis(500);
const KILLED_STATUS: i64 = 128 + 9;
pub const TERMINATED_STATUS: i64 = 128 + 15;
/// A shutdown signals every process, one after another. Nothing starts for this long after the guard's signal.
const SHUTDOWN_SPREAD: Duration = Duration::from_secs(2);
/// A command that SIGTERM has killed is reported this much later, in case the guard's own is on its way.
const OWN_SIGNAL_WAIT: Duration = Duration::from_millis(300);
/// Smaller ones would save more, and slow each `fork` more.
const CODE_PIECE_PAGES: usize = 8;

/// Serves the engine that started this process, and exits once that engine is gone.
pub fn guard_main() -> ! {
    match serve() {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
            eprintln!("The guard, which only an engine can start, has stopped: {error}");
            std::process::exit(1)
        }
        _ => std::process::exit(0),
    }
}

fn serve() -> io::Result<()> {
    let line = EngineLine::accept()?;
    offshoot_os::raise_open_file_limit()?;
    offshoot_os::reserve_descriptors();
    let (commands, lease, folder, slots, signals_seen, starts_from, postponed, accounts, limits_due) =
        Default::default();
    let trees = ProcessTrees::new()?;
    let mut server = Server {
        line,
        trees,
        starts: HashMap::new(),
        commands,
        lease,
        folder,
        slots,
        signals_seen,
        starts_from,
        postponed,
        accounts,
        limits_due,
        wards: Wards::default(),
        hold_question: None,
    };
    let reason = loop {
        if let Err(error) = server.step() {
            break error;
        }
    };
    server.clean_up();
    Err(reason)
}

struct Server {
    /// It is dropped first, so that the cgroups are gone when the line closes.
    accounts: Accounts,
    limits_due: Duration,
    line: EngineLine,
    trees: ProcessTrees,
    commands: HashMap<u64, Running>,
    /// Those of them whose start hasn't been reported.
    starts: HashMap<u64, Starting>,
    lease: Option<Duration>,
    folder: Option<PathBuf>,
    slots: BTreeSet<PathBuf>,
    signals_seen: u32,
    starts_from: Duration,
    /// The starts that wait for that time, or for a thaw.
    postponed: Vec<(Request, Vec<PipeEnd>)>,
    wards: Wards,
    /// The tag of a [`Request::Hold`] that has no answer yet.
    hold_question: Option<u64>,
}

#[derive(Default)]
struct Running {
    account: u64,
    /// Until then the report of its start may wait for that of its end.
    brief_until: Option<Duration>,
    /// Its process's id, while that report waits.
    unreported_pid: Option<u32>,
    input_writers: Vec<Option<PipeEnd>>,
    /// Held so that no read of a mounted file fails if the engine dies.
    mount_device: Option<PipeEnd>,
    /// The identities of the pipes that the engine gave it.
    pipes: Vec<u64>,
    grace: Duration,
    /// That of its own process, once that has exited.
    status: Option<i64>,
    /// From then until `kill_at` is set.
    leftovers: Option<Leftovers>,
    writing_jobs: WritingJobs,
    cut_off: Option<CutOff>,
    /// Set once it is ending: when whatever is left of it gets SIGKILL.
    kill_at: Option<Duration>,
    /// The engine asked for that.
    is_stopped: bool,
    grace_clock: Option<GraceClock>,
    outlasted_grace: bool,
    unsignalled: LaterStages,
    has_stopped_reader: bool,
    reported_from: Duration,
    /// How it ends will say nothing about the command.
    lost: bool,
    is_killed_by_another: bool,
    /// A process of it that would run beside its next attempt.
    survivor: Option<String>,
}

impl Running {
    fn is_ending(&self) -> bool {
        self.status.is_some() || self.kill_at.is_some()
    }

    /// With no grace: the lease is the promise that nothing here writes any more.
    fn lose(&mut self, now: Duration) {
        self.lost |= self.status.is_none() || self.kill_at.is_none();
        self.kill_at = Some(self.kill_at.unwrap_or(now).min(now));
    }
}

impl Server {
    fn step(&mut self) -> io::Result<()> {
        let longest_wait = self.longest_wait();
        let messages = self.line.wait(longest_wait, self.starts.values_mut().collect())?;
        for message in messages {
            self.handle(decode(&message.bytes)?, message.ends);
        }
        for (request, ends) in std::mem::take(&mut self.postponed) {
            self.handle(request, ends);
        }
        self.report_starts(|_, start| !start.is_under_way());
        self.wards.accounts().into_iter().for_each(|account| self.freeze_or_thaw(account));
        if self.lease_is_over() {
            self.lose_all_but(|wards, account| wards.frost(account) == Frost::Frozen);
        }
        if now() >= self.limits_due {
            self.limits_due = now() + LIMITS_PERIOD;
            Vec::from_iter(self.commands.keys().copied()).into_iter().for_each(|tag| self.end_if_refused(tag));
        }
        self.sweep();
        self.report_late_starts();
        self.accounts.tend_standbys(&mut self.trees, now());
        self.accounts.tend_allotments(now());
        let is_frozen = |command: &Running| self.wards.frost(command.account) == Frost::Frozen;
        if let Some(question) = self.hold_question.take_if(|_| self.commands.values().all(is_frozen)) {
            self.report(question, Report::Still);
        }
        Ok(())
    }

    fn freeze_or_thaw(&mut self, account: u64) {
        let (frost, must_stand_still) = (self.wards.frost(account), self.wards.must_stand_still(account, now()));
        let Some(cgroup) = self.accounts.cgroup(account).filter(|_| must_stand_still || frost != Frost::Thawed) else {
            return;
        };
        let commands = || self.commands.iter().filter(|(_, command)| command.account == account);
        let is_ending = commands().any(|(_, command)| command.kill_at.is_some());
        match frost {
            // Until its exec, a command holds all of the guard's descriptors open.
            Frost::Thawed if is_ending || commands().any(|(tag, _)| self.starts.contains_key(tag)) => {}
            Frost::Thawed if cgroup.set_frozen(true).is_err() => self.unprotect(account),
            Frost::Thawed => self.wards.note_frost(account, Frost::Freezing),
            _ if is_ending => self.kill_frozen(account),
            _ if !must_stand_still => match !self.lease_is_over() && cgroup.set_frozen(false).is_ok() {
                true => self.note_thaw(account),
                false => self.kill_frozen(account),
            },
            Frost::Freezing if cgroup.is_frozen() => {
                self.trees.survey();
                match commands().all(|(&tag, _)| self.trees.is_within(tag, cgroup)) {
                    true => self.wards.note_frost(account, Frost::Frozen),
                    false => self.unprotect(account),
                }
            }
            Frost::Freezing | Frost::Frozen => {}
        }
    }

    fn note_thaw(&mut self, account: u64) {
        self.wards.note_frost(account, Frost::Thawed);
        // What a command had left running gets its whole grace.
        for command in self.commands.values_mut().filter(|it| it.account == account && it.leftovers.is_some()) {
            command.leftovers = Some(Leftovers::new(now(), command.grace));
        }
    }

    fn unprotect(&mut self, account: u64) {
        if self.wards.unprotect(account) {
            self.kill_frozen(account);
        }
    }

    fn kill_frozen(&mut self, account: u64) {
        for command in self.commands.values_mut().filter(|command| command.account == account) {
            (command.lost, command.kill_at) = (true, Some(now()));
        }
        self.accounts.kill(account);
        self.wards.note_frost(account, Frost::Thawed);
    }

    /// A worker outlasts its attempt.
    fn forget_if_closed(&mut self, account: u64) {
        if self.accounts.cgroup(account).is_none() {
            self.wards.forget(account);
        }
    }

    fn end_if_refused(&mut self, tag: u64) {
        if let Some(command) = self.commands.get_mut(&tag)
            && self.accounts.judge(command.account).is_some()
        {
            command.kill_at = Some(command.kill_at.unwrap_or(Duration::MAX).min(now()));
        }
    }

    fn longest_wait(&self) -> Option<Duration> {
        let now = now();
        let due = self.wards.freeze_at.filter(|&at| at > now).or(self.lease);
        let running = due.map_or(LIMITS_PERIOD, |due| due.saturating_sub(now).min(LEASE_CHECK_PERIOD));
        let waits = self.commands.values().map(|command| match self.wards.frost(command.account) {
            Frost::Frozen if command.kill_at.is_none() => LIMITS_PERIOD,
            Frost::Freezing => FREEZING_PERIOD,
            _ if command.is_ending() => SWEEP_PERIOD,
            _ if self.wards.must_stand_still(command.account, now) => Duration::ZERO,
            _ => running,
        });
        let briefs = self.commands.values().filter_map(|command| Some(command.brief_until?.saturating_sub(now)));
        let has_chores = !self.postponed.is_empty() || self.accounts.has_standbys();
        let idle_witness = self.accounts.chore_due().map(|due| due.saturating_sub(now));
        waits.chain(briefs).chain(idle_witness).chain(has_chores.then_some(SWEEP_PERIOD)).min()
    }

    /// A drain signals only the engine. So a signal to the guard is a shutdown or the like, which may have reached the
    /// commands too, and one that cleans up and exits with 0 can't be told from one that has finished.
    fn heed_signals(&mut self) {
        let signals = self.line.stop_signals();
        if std::mem::replace(&mut self.signals_seen, signals) != signals {
            self.commands.values_mut().for_each(|command| command.lost = true);
            self.starts_from = now() + SHUTDOWN_SPREAD;
        }
    }

    /// The same for a shutdown that has reached a command's cgroup, and not yet the guard's.
    fn heed_witness(&mut self, tag: u64) {
        if let Some(command) =
            self.commands.get_mut(&tag).filter(|it| !it.lost && self.accounts.ask_witness(it.account))
        {
            command.lost = true;
            self.starts_from = now() + SHUTDOWN_SPREAD;
        }
    }

    fn lease_is_over(&self) -> bool {
        self.lease.is_some_and(|until| now() >= until)
    }

    fn handle(&mut self, request: Request, ends: Vec<PipeEnd>) {
        self.heed_signals();
        match request {
            Request::Folder(path) => self.folder = Some(path_from_bytes(&path)),
            Request::Slots(path) => _ = self.slots.insert(path_from_bytes(&path)),
            Request::SpareMemory => offshoot_os::map_code_sparingly(CODE_PIECE_PAGES),
            Request::Lease(lease) => (self.lease, self.wards.freeze_at) = (Some(lease.until), Some(lease.freeze_at)),
            Request::Protect { account, is_protected: true } => self.wards.protect(account),
            Request::Protect { account, .. } => self.unprotect(account),
            Request::Thaw { account } => self.wards.thaw(account),
            Request::Hold { tag } => {
                self.wards.hold(tag).into_iter().for_each(|account| self.kill_frozen(account));
                self.lose_all_but(|wards, account| !wards.is_cut_off(account));
                self.hold_question = Some(tag);
            }
            Request::Start { ref launch, .. } if self.wards.delays_start(launch.account.tag, now()) => {
                self.postponed.push((request, ends));
            }
            Request::Start { tag, launch } if self.lease_is_over() || self.wards.is_cut_off(launch.account.tag) => {
                self.report(tag, Report::Lost);
            }
            Request::Start { .. } if now() < self.starts_from => self.postponed.push((request, ends)),
            Request::Start { tag, launch } => {
                if let Some(breach) = self.accounts.judge(launch.account.tag) {
                    return self.report(tag, Report::Killed(breach));
                }
                if let Err(error) = self.start(tag, *launch, ends) {
                    self.report(tag, not_started(&error));
                }
            }
            Request::EndInput { tag, writer } => {
                self.commands.get_mut(&tag).and_then(|command| command.input_writers.get_mut(writer)?.take());
            }
            Request::Stop { tag } => {
                // It may have just exited by itself.
                self.note_exits();
                self.commands.get_mut(&tag).and_then(|command| command.grace_clock.take());
                if let Some(command) = self.commands.get_mut(&tag).filter(|command| command.kill_at.is_none()) {
                    command.kill_at = Some(now().saturating_add(command.grace));
                    self.trees.survey();
                    command.is_stopped = !self.trees.is_gone(tag);
                    let is_service = command.writing_jobs.kind == Awaited::All;
                    let all = self.trees.survivors(tag, &command.pipes).unwrap_or_default();
                    if is_service {
                        command.unsignalled = LaterStages::among(&all);
                        command.grace_clock = Some(GraceClock::start(now(), &all));
                    }
                    match command.unsignalled.others(&all) {
                        first if first.len() == all.len() => self.trees.terminate(tag),
                        first => terminate(first),
                    }
                }
            }
            Request::Look { tag, question } => {
                self.note_exits();
                self.heed_witness(tag);
                self.end_if_refused(tag);
                let liveness = match self.commands.get(&tag) {
                    Some(command) if command.lost => Liveness::Lost,
                    Some(command) if !command.is_ending() => Liveness::Undisturbed,
                    _ => Liveness::Ending,
                };
                self.report(question, Report::Looked(liveness));
            }
            Request::Judge { account, question } => {
                let unrefused = Report::Unrefused(self.accounts.refusal_counters(account));
                let report = self.accounts.judge(account).map_or(unrefused, Report::Killed);
                self.report(question, report);
            }
            Request::CloseAccount { tag } => {
                self.accounts.close(tag);
                self.forget_if_closed(tag);
            }
            Request::CountStopSignals { account, question } => {
                let own = self.commands.iter().filter(|(_, it)| it.account == account).map(|(&tag, _)| tag);
                Vec::from_iter(own).into_iter().for_each(|tag| self.heed_witness(tag));
                let count = self.signals_seen + u32::from(self.accounts.was_signalled(account));
                self.report(question, Report::StopSignals(count));
            }
        }
    }

    fn start(&mut self, tag: u64, launch: Launch, mut ends: Vec<PipeEnd>) -> io::Result<()> {
        let mount_device = ends.pop_if(|_| launch.has_mount_device);
        let pipes = ends.iter().map(PipeEnd::identity).collect();
        let mut ends = ends.into_iter();
        let mut next_end = || ends.next().ok_or(io::ErrorKind::InvalidInput);
        let mut command = Command::new(os_string_from_bytes(&launch.program));
        command
            .args(launch.arguments.iter().map(|argument| os_string_from_bytes(argument)))
            .env_clear()
            .envs(launch.env.iter().map(|(name, value)| (os_string_from_bytes(name), os_string_from_bytes(value))))
            .current_dir(path_from_bytes(&launch.folder));
        let input = launch.has_stdin.then(&mut next_end).transpose()?;
        let (output, errors) = (next_end()?, next_end()?);
        let writing_jobs = WritingJobs::new(&launch, [&output, &errors])?;
        let command = (command, StandardEnds { input, output, errors });
        let entrance =
            launch.container.map(|keeper| Entrance { keeper, is_sandbox: launch.is_sandboxed, folder: WORK_FOLDER });
        let (account, namespace) = (launch.account.tag, launch.mount_namespace.as_deref());
        let is_plain = entrance.is_none() && namespace.is_none();
        let starting = match self
            .accounts
            .take_standby(launch.account, |it| is_plain && launch.is_brief && it.could_run(launch.arguments.len()))
        {
            Some(standby) => self.accounts.start_in_own(account, |_| self.trees.spawn_as(standby, tag, command))?,
            None => self.accounts.start(launch.account, |cgroup| {
                if !launch.is_brief {
                    self.trees.add_witness(tag, cgroup);
                }
                self.trees.spawn(tag, command, cgroup, namespace, entrance).inspect_err(|_| self.trees.forget(tag))
            })?,
        };
        if launch.is_brief && is_plain {
            self.accounts.note_brief(account);
        }
        let input_writers = ends.map(Some).collect();
        self.commands.insert(
            tag,
            Running {
                account,
                brief_until: launch.is_brief.then(|| now() + BRIEF_TIME_MAX),
                input_writers,
                mount_device,
                pipes,
                writing_jobs,
                grace: launch.grace,
                ..Running::default()
            },
        );
        self.starts.insert(tag, starting);
        Ok(())
    }

    fn report_starts(&mut self, is_over: impl Fn(u64, &Starting) -> bool) {
        for (tag, start) in Vec::from_iter(self.starts.extract_if(|&tag, start| is_over(tag, start))) {
            let started = start.wait().map(|()| self.trees.leader(tag).expect("it has begun"));
            if started.is_err() {
                let account = self.commands.remove(&tag).expect("it was starting").account;
                self.trees.forget(tag);
                self.accounts.note_end(account, true);
                self.forget_if_closed(account);
            }
            match (started, self.commands.get_mut(&tag)) {
                (Ok(pid), Some(command)) if command.brief_until.is_some() => command.unreported_pid = Some(pid),
                (Ok(pid), _) => self.report(tag, Report::Started { pid }),
                (Err(error), _) => self.report(tag, not_started(&error)),
            }
        }
    }

    /// Of the commands that have turned out not to be brief.
    fn report_late_starts(&mut self) {
        let (now, mut late) = (now(), Vec::new());
        for (&tag, command) in &mut self.commands {
            if command.brief_until.is_some_and(|until| until <= now) || command.is_ending() {
                // A witness costs about as much as a brief command does, so such a one gets a new one late.
                if command.brief_until.take().is_some()
                    && !command.is_ending()
                    && let Some(cgroup) = self.accounts.cgroup_mut(command.account)
                {
                    self.trees.add_witness(tag, cgroup);
                }
                late.extend(command.unreported_pid.take().map(|pid| (tag, pid)));
            }
        }
        late.into_iter().for_each(|(tag, pid)| self.report(tag, Report::Started { pid }));
    }

    fn lose_all_but(&mut self, is_spared: impl Fn(&Wards, u64) -> bool) {
        let now = now();
        self.commands.values_mut().filter(|it| !is_spared(&self.wards, it.account)).for_each(|it| it.lose(now));
    }

    fn note_exits(&mut self) {
        let now = now();
        for (tag, status, was_killed) in self.trees.reap() {
            self.report_starts(|other, _| other == tag);
            if let Some(command) = self.commands.get_mut(&tag) {
                command.status = Some(status);
                command.leftovers = Some(Leftovers::new(now, command.grace));
                if was_killed && command.kill_at.is_none() {
                    (command.is_killed_by_another, command.kill_at) = (true, Some(now));
                }
                if status != 0 && command.writing_jobs.kind == Awaited::All {
                    // A service has failed, which its command must hear of at once.
                    command.kill_at.get_or_insert(now);
                }
                if status == TERMINATED_STATUS && !command.is_stopped {
                    command.reported_from = now + OWN_SIGNAL_WAIT;
                }
            }
        }
    }

    /// Notes exits, kills what is due, and reports the commands of which nothing is left.
    fn sweep(&mut self) {
        self.heed_signals();
        self.note_exits();
        let now = now();
        if !self.commands.values().any(Running::is_ending) {
            return;
        }
        self.trees.survey();
        self.judge_leftovers(now);
        self.extend_graces(now);
        let ending: Vec<_> = self.commands.iter().filter_map(|(&tag, command)| Some((tag, command.kill_at?))).collect();
        ending.iter().for_each(|&(tag, _)| self.heed_witness(tag));
        // A process that has shed its tag could be any command's, so it goes with the last.
        let all_due = ending.len() == self.commands.len() && ending.iter().all(|&(_, kill_at)| kill_at <= now);
        let strays_remain = all_due && self.trees.kill_strays();
        let occupied = self.empty_cgroups(now);
        for (tag, kill_at) in ending {
            let gone = self.trees.is_gone(tag);
            let command = self.commands.get_mut(&tag).expect("it is ending");
            let strays_remain = strays_remain || occupied.contains(&command.account);
            if !command.unsignalled.is_empty() && kill_at.saturating_sub(now) < command.grace / 2 {
                let idle =
                    command.unsignalled.take_idle(&self.trees.survivors(tag, &command.pipes).unwrap_or_default());
                command.has_stopped_reader |= !idle.is_empty();
                terminate(idle);
            }
            if !gone && kill_at <= now {
                command.outlasted_grace = command.is_stopped;
                self.trees.kill(tag);
                // Some reads hold up even a killed process.
                command.mount_device = None;
            }
            if command.lost && now.saturating_sub(kill_at) > REFUSAL_PATIENCE {
                command.survivor = self.trees.unkillable(tag);
            }
            let is_given_up = command.survivor.is_some() || now.saturating_sub(kill_at) > KILL_PATIENCE;
            if (gone && !strays_remain && command.reported_from <= now) || is_given_up {
                self.finish(tag);
            }
        }
    }

    fn extend_graces(&mut self, now: Duration) {
        for (&tag, command) in &mut self.commands {
            if let Some(clock) = command.grace_clock.as_mut().filter(|clock| clock.is_due(now))
                && let Some(kill_at) = command.kill_at.as_mut().filter(|at| now < **at)
            {
                let all = self.trees.survivors(tag, &command.pipes).unwrap_or_default();
                *kill_at = kill_at.saturating_add(clock.look(now, &all));
            }
        }
    }

    /// Kills all that is in the cgroups of the attempts whose commands are all due. Gives those that weren't empty.
    fn empty_cgroups(&self, now: Duration) -> BTreeSet<u64> {
        let mut due = HashMap::new();
        for command in self.commands.values().filter(|command| command.kill_at.is_some_and(|at| at <= now)) {
            *due.entry(command.account).or_default() += 1;
        }
        due.into_iter()
            .filter(|&(account, commands)| self.accounts.kill_with(account, commands))
            .map(|it| it.0)
            .collect()
    }

    /// Those of a command that is being stopped keep their grace: a shell dies at once, and its program still cleans up.
    fn judge_leftovers(&mut self, now: Duration) {
        for (&tag, command) in self.commands.iter_mut().filter(|(_, command)| command.kill_at.is_none()) {
            if self.wards.frost(command.account) != Frost::Thawed {
                continue;
            }
            let Some(leftovers) = &mut command.leftovers else { continue };
            let Some(survivors) = self.trees.survivors(tag, &command.pipes) else {
                if !leftovers.has_grace_left(now) {
                    (command.kill_at, command.cut_off) = (Some(now), Some(CutOff::Job("?".into())));
                }
                continue;
            };
            if command.writing_jobs.are_held_up(&survivors, now, command.grace) {
                *leftovers = Leftovers::new(now, command.grace);
            }
            let held = command.writing_jobs.judge(&survivors, leftovers.has_grace_left(now));
            match held.unwrap_or_else(|| leftovers.judge(now, &survivors)) {
                Verdict::Wait(daemons) => daemons.into_iter().for_each(|pid| _ = offshoot_os::kill_process(pid)),
                Verdict::Over => command.kill_at = Some(now),
                Verdict::CutOff(cut) => (command.kill_at, command.cut_off) = (Some(now), Some(cut)),
            }
        }
    }

    fn finish(&mut self, tag: u64) {
        self.heed_signals();
        self.trees.forget(tag);
        self.starts.remove(&tag);
        let Running {
            account,
            lost,
            is_killed_by_another,
            status,
            cut_off,
            is_stopped: was_stopped,
            outlasted_grace,
            has_stopped_reader,
            survivor,
            unreported_pid,
            ..
        } = self.commands.remove(&tag).expect("it is ending");
        unreported_pid.into_iter().for_each(|pid| self.report(tag, Report::Started { pid }));
        let (breach, usage) = (self.accounts.judge(account), self.accounts.note_end(account, status != Some(0)));
        self.forget_if_closed(account);
        self.report(account, Report::Used(usage));
        if let Some(survivor) = survivor {
            return self.report_survivor(tag, &survivor);
        }
        let exit =
            Exit { status: status.unwrap_or(KILLED_STATUS), cut_off, was_stopped, outlasted_grace, has_stopped_reader };
        let ending = if is_killed_by_another { Report::KilledByAnother } else { Report::Exited(exit) };
        self.report(tag, if lost { Report::Lost } else { breach.map_or(ending, Report::Killed) });
    }

    /// The engine may be dead, so its supervisor is told too.
    fn report_survivor(&mut self, tag: u64, survivor: &str) {
        let why = format!(
            "{survivor} of a lost command can't be killed, since it runs as another user. End it before you resume the run"
        );
        if let Some(file) = std::env::var_os(offshoot_os::supervise::SURVIVOR_VARIABLE) {
            _ = std::fs::write(file, &why);
        }
        self.report(tag, Report::Trouble(why));
    }

    fn report(&mut self, tag: u64, report: Report) {
        self.line.send(&encode(&(tag, report)));
    }

    fn clean_up(&mut self) {
        self.lose_all_but(|_, _| false);
        self.sweep();
        while !self.commands.is_empty() {
            std::thread::sleep(LAST_SWEEP_PERIOD);
            self.sweep();
        }
        let given_up_at = now() + KILL_PATIENCE;
        self.accounts.end_standbys(Duration::MAX);
        while self.accounts.has_standbys() && now() < given_up_at {
            std::thread::sleep(LAST_SWEEP_PERIOD);
            self.accounts.end_standbys(Duration::MAX);
        }
        self.accounts.tend_allotments(Duration::MAX);
        self.trees.reap();
        self.trees.survey();
        self.trees.kill_strays();
        if let Some(folder) = &self.folder {
            // Nobody is left to tell.
            offshoot_filetree::remove_tree(folder).ok();
        }
        self.slots.iter().for_each(|base| offshoot_folders::clear_abandoned(base));
    }
}

fn terminate(pids: Vec<u32>) {
    pids.into_iter().for_each(|pid| _ = offshoot_os::terminate_process(pid));
}

fn not_started(error: &io::Error) -> Report {
    match error.get_ref().is_some_and(|it| it.is::<CgroupError>()) {
        true => Report::Trouble(error.to_string()),
        false => Report::NotStarted { os_error: error.raw_os_error(), message: error.to_string() },
    }
}
