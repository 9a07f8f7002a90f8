//! An engine's state, and the loop that routes inputs and tasks to the modules that handle them.

use crate::agenda::{Agenda, Errand, Task};
use crate::flow::{Pipe, PipeId, Reader, ReaderId, Spool, Usage};
use crate::marks::MarkStore;
use crate::message::{Body, ToRoot};
use crate::parting::{self, Parting};
use crate::plan::{Plan, PlanId};
use crate::root::Root;
use crate::run::{Flush, Frame, FrameId, Node, NodeId};
use crate::tree::Family;
use crate::{Action, EngineId, Input, Message, Outcome, Peer, Settings, Time};
use bytes::Bytes;
use offshoot_graph::{Needs, Program, Value};
use offshoot_treatment::Registry;
use slotmap::SlotMap;
use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// What every engine starts with.
pub struct Setup {
    pub me: Peer,
    pub pid: u32,
    pub settings: Settings,
    pub registry: Registry,
    /// Passed on to treatments.
    pub scratch: PathBuf,
}

/// Each secret, by the value that stands for it in the program.
pub type Secrets = BTreeMap<Bytes, Bytes>;

/// What the root starts with.
pub struct Run {
    pub program: Program,
    pub arguments: Vec<Value>,
    pub secrets: Secrets,
    /// The journal of earlier incarnations.
    pub records: Vec<Vec<u8>>,
    /// The engines that the run is expected to need at once.
    pub forecast: Vec<(Needs, u32)>,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Life {
    Running,
    /// It has told the root of a failure, and only keeps its lease.
    Failed,
    /// The run is over, and it only carries what its stopped commands still print.
    Parting,
    Over,
}

#[derive(Debug, Default)]
pub(crate) struct Timers {
    pub stalls: Option<Time>,
    pub flush: Option<Time>,
}

pub struct Engine {
    pub(crate) me: Peer,
    pub(crate) pid: u32,
    pub(crate) settings: Settings,
    pub(crate) registry: Registry,
    pub(crate) scratch: Arc<Path>,
    pub(crate) now: Time,
    pub(crate) life: Life,
    pub(crate) timers: Timers,
    pub(crate) agenda: Agenda,
    pub(crate) actions: VecDeque<Action>,
    /// What the root has sent to itself.
    inbox: VecDeque<Body>,
    pub(crate) last_id: u64,

    pub(crate) plans: BTreeMap<PlanId, Arc<Plan>>,
    pub(crate) frames: SlotMap<FrameId, Frame>,
    pub(crate) nodes: SlotMap<NodeId, Node>,
    /// How many of the nodes are inside items of an `each`.
    pub(crate) item_nodes: u64,
    /// The node that each running command belongs to.
    pub(crate) commands: BTreeMap<u64, NodeId>,
    /// The frame and group that each commit under way belongs to.
    pub(crate) commits: BTreeMap<u64, (FrameId, usize)>,
    pub(crate) marks: MarkStore,
    pub(crate) flush: Flush,

    pub(crate) pipes: SlotMap<PipeId, Pipe>,
    pub(crate) readers: SlotMap<ReaderId, Reader>,
    pub(crate) slots: BTreeMap<u64, ReaderId>,
    /// The inbound pipe that each open channel fills.
    pub(crate) channels: BTreeMap<u64, PipeId>,
    /// Pipes that were full when last asked.
    pub(crate) blocked: Vec<PipeId>,
    pub(crate) usage: Usage,
    pub(crate) spool: Spool,
    /// The most that one of its connections has carried again.
    pub(crate) redone: u64,
    /// Whether it has produced anything since it last told its parent.
    pub(crate) working: bool,

    pub(crate) family: Family,
    pub(crate) parting: Parting,
    pub(crate) refusals: BTreeMap<EngineId, &'static str>,
    pub(crate) root: Option<Box<Root>>,
}

impl Engine {
    /// The root's id must leave room for the engines that it numbers after itself, and differ in each incarnation.
    pub fn root(setup: Setup, run: Run, now: Time) -> Result<Self, String> {
        let me = setup.me;
        let mut engine = Self::new(setup, me, now);
        engine.begin_run(run)?;
        Ok(engine)
    }

    pub fn child(setup: Setup, root: Peer, now: Time) -> Self {
        let mut engine = Self::new(setup, root, now);
        engine.tell_root(ToRoot::Hello { pid: engine.pid });
        engine
    }

    fn new(setup: Setup, root: Peer, now: Time) -> Self {
        Self {
            family: Family::new(setup.me, root, now, setup.settings.lease),
            me: setup.me,
            pid: setup.pid,
            settings: setup.settings,
            registry: setup.registry,
            scratch: setup.scratch.into(),
            now,
            life: Life::Running,
            timers: Timers::default(),
            agenda: Agenda::default(),
            actions: VecDeque::new(),
            inbox: VecDeque::new(),
            last_id: 0,
            plans: BTreeMap::new(),
            frames: SlotMap::default(),
            nodes: SlotMap::default(),
            item_nodes: 0,
            commands: BTreeMap::new(),
            commits: BTreeMap::new(),
            marks: MarkStore::default(),
            flush: Flush::default(),
            pipes: SlotMap::default(),
            readers: SlotMap::default(),
            slots: BTreeMap::new(),
            channels: BTreeMap::new(),
            blocked: Vec::new(),
            usage: Usage::default(),
            spool: Spool::default(),
            redone: 0,
            working: false,
            parting: Parting::default(),
            refusals: BTreeMap::new(),
            root: None,
        }
    }

    /// Takes one input. Hand in all that are ready before polling.
    pub fn handle(&mut self, now: Time, input: Input) {
        self.now = self.now.max(now);
        self.agenda.begin_turn();
        // An engine that wakes after its lease does nothing at all.
        self.check_own_lease();
        if self.life == Life::Over {
            return;
        }
        let Some(input) = self.handle_parting(input) else { return };
        match input {
            Input::Tick => self.tick(),
            Input::Message { from, message } => self.on_message(from, message.0),
            Input::JobDone(done) => self.on_job_done(done),
            Input::Command { id, event } => self.on_command_event(id, event),
            Input::PageWritten { page, saved } => self.on_page_written(page, saved),
            Input::PageRead { page, pieces } => self.on_page_read(page, pieces),
            Input::Leave => self.leave(),
            Input::ShortOfDisk => self.report_short_of_disk(),
            Input::Notice(notice) => self.on_notice(notice),
            Input::Journalled { id, result: Ok(()) } | Input::Logged { id } => self.on_saved(id),
            Input::Journalled { result: Err(fault), .. } | Input::Fault(fault) => self.fail(fault.into()),
            Input::Request { id, request } => self.on_request(id, request),
        }
    }

    fn on_message(&mut self, from: Peer, body: Body) {
        let is_unheard = self.life == Life::Parting && !parting::concerns_log(&body);
        if is_unheard || self.is_fenced_off(from, &body) || !self.screen(from, &body) {
            return;
        }
        self.family.note_peer(from);
        match body {
            Body::Lease(message) => self.on_lease(from, message),
            Body::FromRoot(message) => self.on_root_message(message),
            Body::ToRoot(message) => self.on_engine_message(from, message),
            Body::Upstream(message) => self.on_upstream(from, message),
            Body::Downstream { channel, news } => self.on_downstream(channel, news),
            Body::ToHost { job, order } => self.on_order(from, job, order),
            Body::ToOwner { job, news } => self.on_host_news(job, news),
        }
    }

    fn tick(&mut self) {
        let now = self.now;
        self.tick_leases();
        self.tick_root();
        if self.timers.stalls.take_if(|&mut due| due <= now).is_some() {
            self.review_stalls();
        }
        if self.timers.flush.take_if(|&mut due| due <= now).is_some() {
            self.flush_on_time();
        }
    }

    /// Does a bounded amount of work and gives the next action. Call it until it gives `None`.
    pub fn poll_action(&mut self) -> Option<Action> {
        while self.actions.is_empty() && matches!(self.life, Life::Running | Life::Parting) && self.work() {}
        self.actions.pop_front()
    }

    /// Does one thing, if there is any to do in this turn.
    fn work(&mut self) -> bool {
        self.follow_ending();
        if let Some(body) = self.inbox.pop_front() {
            self.on_message(self.me, body);
        } else if self.life == Life::Parting {
            return self.end_if_parted();
        } else if let Some(task) = self.agenda.next_task() {
            match task {
                Task::Node(node) => self.run_node(node),
                Task::Pipe(pipe) => self.serve_pipe(pipe),
                Task::Frame(frame) => self.review_frame(frame),
            }
        } else if let Some(errand) = self.agenda.next_errand() {
            match errand {
                Errand::Announce(pipe) => self.announce(pipe),
                Errand::Ship(node) => self.ship(node),
                Errand::Pool(pool) => self.serve_pool(pool),
            }
        } else if self.flush.urgent {
            self.flush_marks();
        } else if !self.follow_broker() {
            self.spill();
            return false;
        }
        true
    }

    /// When it next needs a tick. That may be in the past, if it has more work to do at once.
    pub fn poll_timeout(&self) -> Time {
        match self.life {
            Life::Over => Time::MAX,
            Life::Parting => self.parting.poll_timeout().unwrap_or(self.now),
            Life::Running if !self.agenda.is_empty() => self.now,
            _ => {
                let root = self.root.as_ref().and_then(|root| root.poll_timeout());
                [root, self.parting.poll_timeout(), self.timers.stalls, self.timers.flush]
                    .into_iter()
                    .flatten()
                    .fold(self.family.poll_timeout(), Ord::min)
            }
        }
    }

    /// Stream data now in memory, for checking the budget.
    pub fn buffered_bytes(&self) -> u64 {
        self.pipes.values().map(Pipe::payload_bytes).sum()
    }

    /// The engines whose messages made no sense to it, and what was wrong with the first.
    pub fn refusals(&self) -> &BTreeMap<EngineId, &'static str> {
        &self.refusals
    }

    /// A number that this engine has never used, higher than all that it has.
    pub(crate) fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(crate) fn send(&mut self, to: Peer, body: Body) {
        if to.id == self.me.id {
            self.inbox.push_back(body);
        } else {
            self.family.note_peer(to);
            self.act(Action::Send { to, message: Message(body) });
        }
    }

    pub(crate) fn act(&mut self, action: Action) {
        match self.life {
            Life::Over => {}
            Life::Parting if !parting::serves_log(&action) => {}
            _ => self.actions.push_back(action),
        }
    }

    pub(crate) fn tell_root(&mut self, message: ToRoot) {
        self.send(self.family.root, Body::ToRoot(message));
    }

    /// Ends the run.
    pub(crate) fn fail(&mut self, outcome: Outcome) {
        if self.root.is_some() {
            self.end_run(outcome);
        } else if self.life == Life::Running {
            self.tell_root(ToRoot::Fail(outcome));
            self.life = Life::Failed;
        }
    }
}
