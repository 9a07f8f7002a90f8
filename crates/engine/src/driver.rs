//! The core behind one lock, and the hands that carry out its actions.
//!
//! Whichever thread has an input takes the lock, hands the input in and carries out what follows. Under the lock an
//! action is only ever queued, so lease traffic never waits for a disk. Jobs and pages go to workers afterwards.
//! Most inputs for a busy core go through its [`Mailbox`].

use crate::leases::Renewer;
use crate::mailbox::Mailbox;
use crate::resident::Resident;
use crate::root::Ports;
use crate::spool::Spool;
use crate::squeeze::{Squeezes, Trial};
use crate::tapes::Tapes;
use crate::workers::{Task, Workers};
use crate::{commands, network};
use bytes::Bytes;
use offshoot_commands::Runner;
use offshoot_core::{Action, Digests, Engine, Input, Message, Outcome, Peer, Reply, Request, Time};
use offshoot_graph::{CommandEvent, Piece};
use offshoot_link::{Network, Receiver};
use offshoot_storage::Store;
use offshoot_treatment::Fault;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::oneshot;

/// Enough to keep a disk busy on a machine with few cores.
const EAGER_WORKERS_MIN: usize = 8;
/// A sleep doesn't count suspend, but the core's clock does, so it is read at least this often.
const SLEEP_MAX: Duration = Duration::from_secs(1);
/// Those processes are roots, whose core has no lease to keep to.
const CROWDED_SLEEP_MAX: Duration = Duration::from_secs(10);
/// Chunks that wait for the host's store may take one part in this many of the memory.
const UNKEPT_SHARE: u64 = 16;

/// The core, and what it acts through.
pub struct Wiring {
    pub core: Engine,
    pub network: Network,
    pub runner: Runner,
    /// Only a child whose commands may lie dormant has them.
    pub tapes: Option<Tapes>,
    pub root: Option<Ports>,
}

/// The core's last action.
#[allow(clippy::large_enum_variant, reason = "an engine has only one")]
pub enum Ending {
    Finish(Outcome),
    Exit { orphaned: Option<String>, rests: bool, last_word: Option<(Peer, Message)> },
}

/// Takes inputs from any thread. It exists before the core does, because the core needs the network's address.
#[derive(Clone)]
pub struct Driver(Arc<Shared>);

struct Shared {
    /// Inputs that come before the core is here wait for it.
    state: OnceLock<Mutex<State>>,
    renewer: Renewer,
    has_ended: AtomicBool,
    alarm: Condvar,
    mailbox: Mutex<Mailbox>,
    workers: Workers,
    spool: Spool,
    squeezes: Mutex<Squeezes>,
    store: Arc<Store>,
    askers: crate::questions::Askers,
    blobs: crate::blobs::Desk,
    cached_chunks: OnceLock<offshoot_cache::Chunks>,
    /// The bytes of those that wait to be written to the host's store.
    unkept_bytes: AtomicU64,
    memory_bytes: u64,
}

struct State {
    wiring: Option<Wiring>,
    ending: Option<Ending>,
    /// When the thread in `run` will next wake by itself.
    alarm_at: Time,
    resident: Resident,
}

impl Driver {
    pub fn new(scratch: &Path, store: Arc<Store>, memory_bytes: u64) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self(Arc::new(Shared {
            state: OnceLock::new(),
            renewer: Renewer::default(),
            has_ended: AtomicBool::new(false),
            alarm: Condvar::new(),
            mailbox: Mutex::default(),
            workers: Workers::new(cores.max(EAGER_WORKERS_MIN)),
            squeezes: Mutex::default(),
            spool: Spool::new(scratch.join("spool")),
            store,
            askers: Default::default(),
            blobs: Default::default(),
            cached_chunks: OnceLock::new(),
            unkept_bytes: AtomicU64::new(0),
            memory_bytes,
        }))
    }

    /// Keeps the core's time on this thread until its last action. Later inputs are dropped.
    pub fn run(&self, wiring: Wiring) -> (Ending, Wiring) {
        self.0.renewer.start(&wiring);
        let state = State {
            wiring: Some(wiring),
            ending: None,
            alarm_at: Time::ZERO,
            resident: Resident::new(self.0.memory_bytes),
        };
        let mut state = self.0.state.get_or_init(|| Mutex::new(state)).lock();
        let mut is_due = true;
        loop {
            let tasks = self.advance(&mut state, is_due.then_some(Input::Tick));
            // Fairly, so that a core which always has more to do can't keep other threads' inputs out.
            MutexGuard::unlocked_fair(&mut state, || self.submit(tasks));
            loop {
                if let Some(ending) = state.ending.take() {
                    let wiring = state.wiring.take().expect("the core ends once");
                    self.0.renewer.stop();
                    self.0.has_ended.store(true, SeqCst);
                    let unread = std::mem::take(&mut *self.0.mailbox.lock());
                    drop((unread, state));
                    self.0.spool.close();
                    return (ending, wiring);
                }
                let (now, due) = (offshoot_os::now(), state.wiring.as_ref().map_or(Time::MAX, Wiring::due));
                is_due = due <= now;
                if is_due || !self.0.mailbox.lock().leave_if_empty() {
                    break;
                }
                let sleep =
                    (due - now).min(if crate::intermittent::is_crowded() { CROWDED_SLEEP_MAX } else { SLEEP_MAX });
                state.alarm_at = now + sleep;
                self.0.alarm.wait_for(&mut state, sleep);
                state.alarm_at = Time::ZERO;
            }
        }
    }

    pub fn hand_in(&self, inputs: impl IntoIterator<Item = Input>) {
        let tasks = self.advance(&mut self.0.state.wait().lock(), inputs);
        self.submit(tasks);
    }

    /// Hands in messages of this size in all, or leaves them for a busy core.
    pub fn post(&self, inputs: Vec<Input>, bytes: usize) {
        self.submit(self.advance_or_leave(inputs, bytes));
    }

    /// The caller has just read any output, and so has it in its cache.
    pub fn hand_in_event(&self, id: u64, event: CommandEvent) {
        let digests = Some(Digests::of_output(&event)).filter(|digests| !digests.is_empty()).map(Input::Digests);
        self.hand_in(digests.into_iter().chain([Input::Command { id, event }]));
    }

    /// The root's.
    pub fn incarnation(&self) -> u32 {
        self.0.store.incarnation()
    }

    /// Takes a message from another engine's store.
    pub fn hand_to_store(&self, from: Peer, message: Bytes) {
        self.in_background(move |driver| match driver.0.store.answer(&message) {
            Ok(answer) => answer.into_iter().for_each(|answer| driver.send_to_store(from, answer)),
            Err(_) => driver.refused(from.id, network::UNREADABLE.into()),
        });
    }

    /// For work that may block.
    pub fn in_background(&self, work: impl FnOnce(&Self) + Send + 'static) {
        let driver = self.clone();
        self.submit([Task::last(move || work(&driver))]);
    }

    /// Under the lock, unless the core has ended.
    pub fn with_wiring<T>(&self, work: impl FnOnce(&Wiring) -> T) -> Option<T> {
        self.0.state.wait().lock().wiring.as_ref().map(work)
    }

    pub fn blobs(&self) -> &crate::blobs::Desk {
        &self.0.blobs
    }

    /// It comes before [`Self::run`].
    pub fn read_hits_with(&self, chunks: offshoot_cache::Chunks) {
        _ = self.0.cached_chunks.set(chunks);
    }

    pub fn squeezes(&self) -> MutexGuard<'_, Squeezes> {
        self.0.squeezes.lock()
    }

    pub fn askers(&self) -> &crate::questions::Askers {
        &self.0.askers
    }

    pub fn send_to_store(&self, to: Peer, message: Vec<u8>) {
        if let Some(wiring) = &self.0.state.wait().lock().wiring {
            network::send_to_store(&wiring.network, to, message);
        }
    }

    /// Fails the run if this is the root. Any other engine stops, since the root may be the one that it can't talk to.
    pub fn give_up(&self, reason: String) {
        let is_child = self.0.state.wait().lock().wiring.as_ref().is_some_and(|wiring| wiring.root.is_none());
        if is_child { self.abandon(Some(reason)) } else { self.hand_in([Input::Fault(Fault::Failed(reason))]) }
    }

    /// Stops the core where it stands.
    pub fn abandon(&self, orphaned: Option<String>) {
        self.0.renewer.stop();
        self.0.state.wait().lock().ending.get_or_insert(Ending::Exit { orphaned, rests: false, last_word: None });
        self.0.alarm.notify_one();
    }

    /// Whether no job is under way, as one may be after the core has ended.
    pub fn is_idle(&self) -> bool {
        self.0.workers.is_idle()
    }

    pub fn has_ended(&self) -> bool {
        self.0.has_ended.load(SeqCst)
    }

    pub fn renewer(&self) -> &Renewer {
        &self.0.renewer
    }

    /// Root only. The answer never comes if the run ends first.
    pub fn ask(&self, request: Request) -> oneshot::Receiver<Reply> {
        let (sender, reply) = oneshot::channel();
        let mut state = self.0.state.wait().lock();
        let id = state.wiring.as_mut().and_then(|wiring| wiring.root.as_mut()).map(|root| root.expect_reply(sender));
        drop(state);
        self.hand_in(id.map(|id| Input::Request { id, request }));
        reply
    }

    fn submit(&self, tasks: impl IntoIterator<Item = Task>) {
        tasks.into_iter().for_each(|task| self.0.workers.submit(task));
    }

    fn compress_and_send(&self, mut outgoing: network::Outgoing, trial: Trial) -> Task {
        let driver = self.clone();
        Task::new(move || {
            outgoing.compress(trial);
            if let Some(wiring) = &driver.0.state.wait().lock().wiring {
                outgoing.send(&wiring.network);
            }
            None
        })
    }

    fn read_cached(&self, run: offshoot_cache::Run<offshoot_core::ChunkId>) -> Task {
        let driver = self.clone();
        self.task(move |_| {
            let inputs = |(chunk, bytes): (_, Option<Bytes>)| {
                [
                    Input::Digests(bytes.as_ref().map(Digests::of_data).unwrap_or_default()),
                    Input::CachedRead(chunk, bytes),
                ]
            };
            Vec::from_iter(driver.0.cached_chunks.wait().read(run).into_iter().flat_map(inputs))
        })
    }

    /// The core doesn't wait for this, so what a slow disk is behind with isn't kept.
    fn keep_cached(&self, address: Bytes, bytes: Bytes) -> Option<Task> {
        let (driver, len) = (self.clone(), bytes.len() as u64);
        (self.0.unkept_bytes.load(SeqCst) < self.0.memory_bytes / UNKEPT_SHARE).then(|| {
            self.0.unkept_bytes.fetch_add(len, SeqCst);
            Task::last(move || {
                driver.0.cached_chunks.wait().keep(&address, &bytes);
                driver.0.unkept_bytes.fetch_sub(len, SeqCst);
            })
        })
    }

    /// A task whose worker hands in its result, and goes on with the first task that follows from it.
    fn task<I>(&self, work: impl FnOnce(&Spool) -> I + Send + 'static) -> Task
    where
        I: IntoIterator<Item = Input>,
    {
        let driver = self.clone();
        Task::new(move || {
            let inputs = Vec::from_iter(work(&driver.0.spool));
            let hand_in = || driver.advance_after_job(inputs);
            let mut tasks = driver.0.workers.finishing(hand_in).into_iter();
            let next = tasks.next();
            driver.submit(tasks);
            next
        })
    }

    /// A worker that finds the core free keeps it. Otherwise each job of a chain would wake two threads.
    fn advance_after_job(&self, inputs: Vec<Input>) -> Vec<Task> {
        if let Some(mut state) = self.0.state.wait().try_lock() {
            return self.advance(&mut state, inputs);
        }
        self.advance_or_leave(inputs, 0)
    }

    /// `bytes` is what the inputs hold that the core hasn't counted.
    fn advance_or_leave(&self, inputs: Vec<Input>, bytes: usize) -> Vec<Task> {
        let mut mailbox = self.0.mailbox.lock();
        if !mailbox.takes(&inputs, bytes) {
            drop(mailbox);
            return self.advance(&mut self.0.state.wait().lock(), inputs);
        }
        if mailbox.put(inputs, bytes) {
            drop(mailbox);
            // The thread holds this lock from its last look until it sleeps.
            drop(self.0.state.wait().lock());
            self.0.alarm.notify_one();
        }
        Vec::new()
    }

    /// Gives the tasks that the caller must start once it has unlocked.
    fn advance(&self, state: &mut State, inputs: impl IntoIterator<Item = Input>) -> Vec<Task> {
        let mut tasks = Vec::new();
        let State { wiring: Some(wiring), ending: ending @ None, alarm_at, resident } = state else { return tasks };
        // What was left earlier goes first, whichever thread this is.
        let inputs = self.0.mailbox.lock().take().into_iter().chain(inputs);
        // No input may be newer than this time, or a lease would end here before it does for its holder.
        let now = offshoot_os::now();
        inputs.chain(resident.look(now, &wiring.core)).for_each(|input| wiring.core.handle(now, input));
        wiring.tapes.iter_mut().for_each(|tapes| tapes.catch_up(now, &wiring.runner));
        while ending.is_none()
            && let Some(action) = wiring.poll_action(now)
        {
            *ending = self.carry_out(wiring, action, &mut tasks);
        }
        self.0.mailbox.lock().note_work(now, offshoot_os::now());
        if ending.is_some() || wiring.due() < *alarm_at {
            *alarm_at = Time::ZERO;
            self.0.alarm.notify_one();
        }
        tasks
    }

    fn carry_out(&self, wiring: &mut Wiring, action: Action, tasks: &mut Vec<Task>) -> Option<Ending> {
        match action {
            Action::Send { to, message } => {
                let outgoing = network::Outgoing::new(to, &message, &mut self.0.squeezes.lock());
                if let Some(trial) = outgoing.trial() {
                    tasks.push(self.compress_and_send(outgoing, trial));
                } else {
                    outgoing.send(&wiring.network);
                }
            }
            Action::Advise(advice) => crate::warn(advice),
            Action::Forget(engine) => {
                self.0.squeezes.lock().forget(engine);
                self.0.blobs.forget(engine);
                wiring.network.forget(engine);
            }
            Action::Run(job) => tasks.push(self.task(move |_| [Input::JobDone(job.run())])),
            Action::Hash(hashing) => tasks.push(Task::last(move || hashing.run())),
            Action::Command { id, order } => {
                if let Err(event) = commands::carry_out(wiring, id, order) {
                    tasks.push(self.task(move |_| [Input::Command { id, event }]));
                }
            }
            Action::CheckUploads { id, states } => {
                let store = self.0.store.clone();
                tasks.push(self.task(move |_| [Input::UploadsChecked { id, are_there: store.has_uploads(&states) }]));
            }
            Action::ReadCached(chunks) => {
                tasks.extend(offshoot_cache::Run::all_of(chunks).into_iter().map(|run| self.read_cached(run)));
            }
            Action::KeepCached { address, bytes } => tasks.extend(self.keep_cached(address, bytes)),
            Action::LeaseUntil(time) => {
                wiring.tapes.iter_mut().for_each(|tapes| tapes.offers_until = time);
                wiring.runner.extend_lease(time);
            }
            Action::WritePage { page, pieces } => tasks.push(self.task(move |spool| write_page(spool, page, pieces))),
            Action::ReadPage { page, part } => tasks.push(self.task(move |spool| read_page(spool, page, &part))),
            Action::DropPages { pages } => {
                let files = Vec::from_iter(pages.into_iter().flat_map(|page| self.0.spool.forget(page)));
                if !files.is_empty() {
                    let driver = self.clone();
                    tasks.push(Task::last(move || driver.0.spool.remove(files)));
                }
            }
            Action::Finish(outcome) => return Some(Ending::Finish(outcome)),
            Action::Exit { orphaned, rests, last_word } => return Some(Ending::Exit { orphaned, rests, last_word }),
            Action::Order(order) => wiring.root().order(order),
            Action::FindImage { name, pinned } => wiring.root().find_image(self.clone(), name, pinned),
            Action::Journal(order) => wiring.root().journal(order),
            Action::Remember(attempt, memo) => wiring.root().cache.remember(attempt, memo),
            Action::Event(event) => wiring.root().event(event),
            Action::Log { id, of, name, attempt, text } => wiring.root().log(id, of, name, attempt, text),
            Action::MendLog { id, names, attempt, tail } => wiring.root().mend_log(id, names, attempt, tail),
            Action::Attach { id, of, name, attempt, piece } => wiring.root().attach(id, of, name, attempt, piece),
            Action::Reply { id, reply } => wiring.root().reply(id, reply),
        }
        None
    }
}

impl Wiring {
    fn due(&self) -> Time {
        self.core.poll_timeout().min(self.tapes.as_ref().map_or(Time::MAX, Tapes::due))
    }

    fn poll_action(&mut self, now: Time) -> Option<Action> {
        while let Some(input) = self.tapes.as_mut().and_then(Tapes::poll_input) {
            self.core.handle(now, input);
        }
        self.core.poll_action()
    }

    fn root(&mut self) -> &mut Ports {
        self.root.as_mut().expect("only the root's core gives the root's actions")
    }
}

fn read_page(spool: &Spool, page: u64, part: &offshoot_core::PagePart) -> [Input; 2] {
    let mut digests = Digests::default();
    let pieces = spool.read(page, part, &mut digests);
    [Input::Digests(digests), Input::PageRead { page, pieces }]
}

fn write_page(spool: &Spool, page: u64, pieces: Vec<Piece>) -> impl Iterator<Item = Input> + use<> {
    let written = Input::PageWritten { page, saved: spool.write(page, &pieces) };
    let free_bytes = spool.free_disk_bytes();
    let is_short = free_bytes.is_some_and(|it| spool.has_run_short(it));
    if is_short {
        crate::warn(
            "this engine's scratch disk is nearly full. Its work will move, unless it is the root or the work has moved for that before",
        );
    }
    let free = free_bytes.map(|bytes| Input::FreeDisk { bytes });
    free.into_iter().chain([written]).chain(is_short.then_some(Input::ShortOfDisk))
}
