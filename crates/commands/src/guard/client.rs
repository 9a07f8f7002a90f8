//! The engine's handle on one guard process, and on the commands that it runs.

use super::protocol::{Account, Breach, Exit, Launch, Lease, Liveness, Report, Request, decode, encode};
use crate::resources::on_thread;
use crate::runner::lock;
use crate::shortage::{Activity, Shortage};
use offshoot_graph::{CommandOutcome, Limits, Usage};
use offshoot_os::path_bytes;
use offshoot_os::supervise::{
    DiskMarks, GuardLine, PipeEnd, RoomRequest, RoomRequests, is_shortage, kill_tagged, shows_no_refusal,
};
use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use tokio::process::{Child, Command};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, SetOnce, mpsc, watch};
use tokio::task::JoinSet;

/// Few, so that a lease never waits behind a queue of starts.
const STARTS_IN_FLIGHT_MAX: usize = 8;
/// How long a guard that is no longer needed may take to exit, before it is killed.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);

type Leases = watch::Receiver<Option<Lease>>;
type Outgoing = (Request, Vec<PipeEnd>);

pub struct Guard {
    /// Holds at most a few requests for each command.
    requests: mpsc::UnboundedSender<Outgoing>,
    /// How many of those are yet to be sent whole.
    unsent: AtomicUsize,
    /// A request that would overtake nothing, not even a lease, goes on it at once. That saves the wake-up of a thread.
    line: Mutex<Weak<GuardLine>>,
    leases: Leases,
    /// The last of those that has been sent whole.
    lease_known: Mutex<Option<Lease>>,
    listeners: Mutex<HashMap<u64, mpsc::UnboundedSender<Report>>>,
    /// The high half is random, so that no other guard on the machine has these.
    tags: RangeInclusive<u64>,
    started: AtomicU32,
    starts: Semaphore,
    dismissed: Notify,
    /// The last that it was sent.
    lease: Mutex<Option<Lease>>,
    alive: AtomicBool,
    last_breach: Mutex<Option<Breach>>,
    /// For each disk, the last request of a command that it had no room for, beside the reserve.
    overdrafts: Mutex<HashMap<DiskMarks, (Instant, RoomRequest)>>,
    /// Set once the guard and all that it ran are gone: the outcome of the commands that it didn't report.
    outcome: SetOnce<CommandOutcome>,
}

/// One command at the guard.
pub struct Process {
    guard: Arc<Guard>,
    tag: u64,
    reports: tokio::sync::Mutex<mpsc::UnboundedReceiver<Report>>,
}

/// One attempt at the guard. Its cgroup is removed once this is dropped and its commands have ended.
pub struct OpenAccount {
    listener: Process,
    limits: Limits,
    refusal_counters: SetOnce<Vec<std::path::PathBuf>>,
    protection: Mutex<Protection>,
}

#[derive(Default)]
struct Protection {
    is_on: bool,
    /// The account that has the attempt's processes: its own, or that of the worker which it asks.
    subject: Option<u64>,
    is_held: bool,
}

impl OpenAccount {
    pub fn id(&self) -> Account {
        Account { tag: self.listener.tag, limits: self.limits }
    }

    pub fn protect(&self, is_on: bool) {
        self.change_protection(|it| it.is_on = is_on);
    }

    /// With `None`, its worker is idle again.
    pub fn work_in(&self, account: Option<u64>) {
        self.change_protection(|it| it.subject = account);
    }

    fn change_protection(&self, change: impl FnOnce(&mut Protection)) {
        let (mut protection, protected) = (lock(&self.protection), |it: &Protection| it.subject.filter(|_| it.is_on));
        let before = protected(&protection);
        change(&mut protection);
        let after = protected(&protection);
        for (account, is_protected) in [(before, false), (after, true)].into_iter().filter(|_| before != after) {
            account
                .inspect(|&account| self.listener.guard.send(Request::Protect { account, is_protected }, Vec::new()));
        }
    }

    /// Says whether [`Guard::hold`] will spare it.
    pub fn note_hold(&self) -> bool {
        let mut protection = lock(&self.protection);
        protection.is_held = protection.is_on;
        protection.is_held
    }

    pub fn thaw(&self) {
        let mut protection = lock(&self.protection);
        protection.is_held = false;
        protection.subject.inspect(|&account| self.listener.guard.send(Request::Thaw { account }, Vec::new()));
    }

    pub fn is_frozen(&self) -> bool {
        let (protection, lease) = (lock(&self.protection), *lock(&self.listener.guard.lease));
        protection.is_held || protection.is_on && lease.is_some_and(|lease| offshoot_os::now() >= lease.freeze_at)
    }

    /// Fails if the kernel has refused it something by now. A command of its must have started.
    pub async fn check(&self) -> Result<(), CommandOutcome> {
        if self.refusal_counters.get().is_some_and(|files| files.iter().all(|file| shows_no_refusal(file))) {
            return Ok(());
        }
        let (guard, account) = (&self.listener.guard, self.listener.tag);
        let question = guard.ask(|question| Request::Judge { account, question }, Vec::new());
        let Report::Unrefused(files) = question.next_report().await? else { return Err(CommandOutcome::Lost) };
        _ = self.refusal_counters.set(files.iter().map(|file| offshoot_os::path_from_bytes(file)).collect());
        Ok(())
    }

    /// How often its guard or all of its cgroup has been signalled to stop, at some time after this call.
    pub async fn stop_signals(&self) -> Result<u32, CommandOutcome> {
        let (guard, account) = (&self.listener.guard, self.listener.tag);
        match guard.ask(|question| Request::CountStopSignals { account, question }, Vec::new()).next_report().await? {
            Report::StopSignals(count) => Ok(count),
            _ => Err(CommandOutcome::Lost),
        }
    }

    /// As of the end of its last command.
    pub async fn usage(&self) -> Option<Usage> {
        let mut reports = self.listener.reports.lock().await;
        if let Report::Used(usage) = std::iter::from_fn(|| reports.try_recv().ok()).last()? {
            Some(usage)
        } else {
            None
        }
    }
}

impl Drop for OpenAccount {
    fn drop(&mut self) {
        self.listener.guard.send(Request::CloseAccount { tag: self.listener.tag }, Vec::new());
    }
}

/// All of a guard's tags, if this could be its first.
pub fn tags_from(first: u64) -> Option<RangeInclusive<u64>> {
    (first.trailing_zeros() >= 32 && (1..1 << 63).contains(&first)).then(|| first..=first + u64::from(u32::MAX))
}

impl Guard {
    pub fn start(runtime: &Handle, for_requests: &Handle, command: &[OsString], lease: Leases) -> Arc<Self> {
        let (requests, outgoing) = mpsc::unbounded_channel();
        let guard = Arc::new(Self {
            requests,
            unsent: AtomicUsize::new(0),
            line: Mutex::default(),
            leases: lease,
            lease_known: Mutex::default(),
            listeners: Mutex::default(),
            tags: tags_from((offshoot_os::random_id() >> 33).max(1) << 32).expect("it is a first tag"),
            started: AtomicU32::new(0),
            starts: Semaphore::new(STARTS_IN_FLIGHT_MAX),
            dismissed: Notify::new(),
            lease: Mutex::default(),
            alive: AtomicBool::new(true),
            last_breach: Mutex::default(),
            overdrafts: Mutex::default(),
            outcome: SetOnce::new(),
        });
        let (this, for_requests, command) = (guard.clone(), for_requests.clone(), command.to_vec());
        runtime.spawn(async move {
            let outcome = match start_process(&command).await {
                Ok(((line, child), room_requests)) => {
                    let (own, mut watching) = (this.clone(), JoinSet::new());
                    watching.spawn(room_requests.serve(move |request| own.note_room_request(request)));
                    this.run(&for_requests, line, child, outgoing).await.unwrap_or_else(guard_failure)
                }
                Err(outcome) => outcome,
            };
            this.alive.store(false, Ordering::Relaxed);
            this.outcome.set(outcome).ok();
        });
        guard
    }

    pub fn first_tag(&self) -> u64 {
        *self.tags.start()
    }

    /// Has it remove this folder once the engine is gone.
    pub fn entrust(&self, folder: &Path) {
        self.send(Request::Folder(path_bytes(folder).to_vec()), Vec::new());
    }

    /// Has it clear what commands leave in the slots here, once the engine is gone.
    pub fn entrust_slots(&self, base: &Path) {
        self.send(Request::Slots(path_bytes(base).to_vec()), Vec::new());
    }

    pub fn spare_memory(&self) {
        self.send(Request::SpareMemory, Vec::new());
    }

    pub fn is_alive(&self) -> bool {
        self.alive.load(Ordering::Relaxed)
    }

    /// Has it kill everything at once, and exit.
    pub fn dismiss(&self) {
        self.dismissed.notify_one();
    }

    pub async fn ended(&self) -> CommandOutcome {
        self.outcome.wait().await.clone()
    }

    /// To be held from before a command's pipes are made until it has started.
    pub async fn turn_to_start(&self) -> Option<SemaphorePermit<'_>> {
        self.starts.acquire().await.ok()
    }

    /// `ends` are as [`Request::Start`] says.
    pub fn launch(self: &Arc<Self>, launch: Launch, ends: Vec<PipeEnd>) -> Process {
        self.ask(|tag| Request::Start { tag, launch: launch.into() }, ends)
    }

    pub fn open_account(self: &Arc<Self>, limits: Limits) -> OpenAccount {
        let listener = self.listen();
        let protection = Protection { subject: Some(listener.tag), ..Protection::default() }.into();
        OpenAccount { listener, limits, refusal_counters: SetOnce::new(), protection }
    }

    /// Has it freeze the protected attempts and kill the others. The result waits until it has.
    pub fn hold(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let question = self.ask(|tag| Request::Hold { tag }, Vec::new());
        async move { _ = question.next_report().await }
    }

    pub fn last_breach(&self) -> Option<Breach> {
        *lock(&self.last_breach)
    }

    fn note_room_request(&self, request: RoomRequest) {
        if request.free_bytes.saturating_sub(request.bytes) < Limits::DISK_RESERVE_BYTES {
            lock(&self.overdrafts).insert(request.disk, (Instant::now(), request));
        }
    }

    /// Those of any of its commands, as a disk that one of them fills is full for all.
    pub fn overdrafts_since(&self, since: Instant) -> Vec<RoomRequest> {
        lock(&self.overdrafts).values().filter(|(at, _)| *at >= since).map(|(_, request)| *request).collect()
    }

    /// Sends a request under a new tag, and listens for that.
    fn ask(self: &Arc<Self>, request: impl FnOnce(u64) -> Request, ends: Vec<PipeEnd>) -> Process {
        let process = self.listen();
        self.send(request(process.tag), ends);
        process
    }

    fn listen(self: &Arc<Self>) -> Process {
        let tag = self.tags.start() + u64::from(self.started.fetch_add(1, Ordering::Relaxed));
        let (listener, reports) = mpsc::unbounded_channel();
        lock(&self.listeners).insert(tag, listener);
        Process { guard: self.clone(), tag, reports: reports.into() }
    }

    fn send(&self, request: Request, ends: Vec<PipeEnd>) {
        let lease = *self.leases.borrow();
        let (knows_lease, line) = (lease == *lock(&self.lease_known), lock(&self.line));
        // After a pause, the other thread may be about to renew it.
        let is_leased = lease.is_none_or(|lease| offshoot_os::now() < lease.freeze_at);
        let is_next = knows_lease && is_leased && self.unsent.load(Ordering::Acquire) == 0;
        if !(is_next && line.upgrade().is_some_and(|line| line.try_send(&encode(&request), &ends))) {
            self.unsent.fetch_add(1, Ordering::Relaxed);
            // If the guard is gone, `ended` says so.
            self.requests.send((request, ends)).ok();
        }
    }

    async fn run(
        self: &Arc<Self>,
        for_requests: &Handle,
        line: GuardLine,
        child: Child,
        outgoing: mpsc::UnboundedReceiver<Outgoing>,
    ) -> io::Result<CommandOutcome> {
        let (line, mut sending) = (Arc::new(line), JoinSet::new());
        let (this, same_line) = (self.clone(), line.clone());
        *lock(&self.line) = Arc::downgrade(&line);
        sending.spawn_on(async move { this.send_requests(&same_line, outgoing).await }, for_requests);
        tokio::select! {
            _ = sending.join_next() => {}
            _ = self.deliver_reports(&line) => {}
            () = self.dismissed.notified() => {}
        }
        self.alive.store(false, Ordering::Relaxed);
        sending.shutdown().await;
        drop(line);
        self.bury(child).await
    }

    async fn send_requests(&self, line: &GuardLine, mut outgoing: mpsc::UnboundedReceiver<Outgoing>) -> io::Result<()> {
        let mut leases = self.leases.clone();
        leases.mark_changed();
        loop {
            tokio::select! {
                biased;
                Ok(()) = leases.changed() => {
                    let Some(lease) = *leases.borrow_and_update() else { continue };
                    let request = Request::Lease(keep_lead(&mut lock(&self.lease), lease));
                    line.send(&encode(&request), &[]).await?;
                    *lock(&self.lease_known) = Some(lease);
                }
                Some((request, ends)) = outgoing.recv() => {
                    line.send(&encode(&request), &ends).await?;
                    self.unsent.fetch_sub(1, Ordering::Release);
                }
                else => return Ok(()),
            }
        }
    }

    async fn deliver_reports(&self, line: &GuardLine) -> io::Result<()> {
        let mut inbox = Vec::new();
        loop {
            let (tag, report): (u64, Report) = decode(&line.receive(&mut inbox).await?)?;
            lock(&self.listeners).get(&tag).map(|listener| listener.send(report));
        }
    }

    /// A guard that was killed left its commands' processes behind, and that is no fault of theirs.
    async fn bury(&self, mut child: Child) -> io::Result<CommandOutcome> {
        if tokio::time::timeout(EXIT_PATIENCE, child.wait()).await.is_err() {
            child.start_kill()?;
        }
        match child.wait().await?.code() {
            Some(0) => {}
            Some(code) => return Err(io::Error::other(format!("it exited with status {code}"))),
            None => {
                let tags = self.tags.clone();
                on_thread(move || kill_tagged(tags)).await;
            }
        }
        Ok(CommandOutcome::Lost)
    }
}

async fn start_process(argv: &[OsString]) -> Result<((GuardLine, Child), RoomRequests), CommandOutcome> {
    let none_running = Activity::default();
    let mut shortage = Shortage::new(&none_running);
    loop {
        let mut command = Command::new(offshoot_os::follow_program(&argv[0]));
        command.args(&argv[1..]);
        // A smaller request is refused only by a disk that is below its reserve.
        match RoomRequests::of(Limits::DISK_RESERVE_BYTES as u32, || GuardLine::start(command)) {
            Err(error) if is_shortage(&error) => shortage.wait(&error).await?,
            started => return started.map_err(guard_failure),
        }
    }
}

fn guard_failure(error: io::Error) -> CommandOutcome {
    CommandOutcome::Trouble(format!("the guard process, which starts commands, failed: {error}"))
}

/// A tiny extension just before the end must not thaw what there would be no time to freeze again.
fn keep_lead(sent: &mut Option<Lease>, mut lease: Lease) -> Lease {
    if let Some(last) = sent.filter(|_| lease.freeze_at < lease.until) {
        lease.freeze_at = lease.freeze_at.min(lease.until.saturating_sub(last.until - last.freeze_at));
    }
    *sent.insert(lease)
}

impl Process {
    /// Gives the process id, or the system's reason for not starting it.
    pub async fn started(&self) -> Result<io::Result<u32>, CommandOutcome> {
        match self.next_report().await? {
            Report::Started { pid } => Ok(Ok(pid)),
            Report::Trouble(why) => Err(CommandOutcome::Trouble(why)),
            Report::NotStarted { os_error, message } => {
                Ok(Err(os_error.map_or_else(|| io::Error::other(message), io::Error::from_raw_os_error)))
            }
            _ => Err(CommandOutcome::Lost),
        }
    }

    /// Gives its status once its whole tree is gone. Cancelling this loses nothing.
    pub async fn exited(&self) -> Result<Exit, CommandOutcome> {
        match self.next_report().await? {
            Report::Exited(exit) => Ok(exit),
            Report::Trouble(why) => Err(CommandOutcome::Trouble(why)),
            _ => Err(CommandOutcome::Lost),
        }
    }

    /// As the guard sees it at some time after this call.
    pub async fn liveness(&self) -> Liveness {
        let question = self.guard.ask(|question| Request::Look { tag: self.tag, question }, Vec::new());
        if let Ok(Report::Looked(liveness)) = question.next_report().await { liveness } else { Liveness::Lost }
    }

    pub fn end_input(&self, writer: usize) {
        self.guard.send(Request::EndInput { tag: self.tag, writer }, Vec::new());
    }

    /// A service's grace stands still while its output is full, until this is called again.
    pub fn stop(&self) {
        self.guard.send(Request::Stop { tag: self.tag }, Vec::new());
    }

    async fn next_report(&self) -> Result<Report, CommandOutcome> {
        let mut reports = self.reports.lock().await;
        tokio::select! {
            biased;
            Some(report) = reports.recv() => match report {
                Report::Killed(breach) => {
                    *lock(&self.guard.last_breach) = Some(breach);
                    let is_of_request = matches!(breach, Breach::OverMemory(_));
                    Err(if is_of_request { CommandOutcome::OverMemory } else { CommandOutcome::OverLimit }(breach.to_string()))
                }
                Report::KilledByAnother => Err(CommandOutcome::Killed),
                report => Ok(report),
            },
            outcome = self.guard.ended() => Err(outcome),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        lock(&self.guard.listeners).remove(&self.tag);
    }
}
