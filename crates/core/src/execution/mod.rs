//! Running graphs. A *frame* is one running plan, and a *node* is one of its steps.
//!
//! Every node has the same life. It waits for its blocks, starts from its latest checkpoint, runs, ends its outputs,
//! and is done once its nondeterministic inputs have ended too. Starting, recovering, moving and resuming differ only
//! in which checkpoints it finds.
//!
//! This part calls down into `streams`, `placement` and `checkpoints`, and hears from them by events. It knows nothing
//! of leases or the journal.

mod agenda;
mod arguments;
mod builtin;
mod command;
mod commands;
mod contests;
mod copies;
mod deferral;
mod delays;
mod demand;
mod dependencies;
mod dry;
mod durations;
mod each;
mod evaluator;
mod failing;
mod feeding;
mod fetching_ahead;
mod flush;
mod frame;
mod freezing;
mod groups;
mod guests;
mod hand_offs;
mod instalments;
mod jobs;
mod live;
mod memory;
mod named_pools;
mod names;
mod node;
mod notice;
mod outgrowing;
mod provenance;
mod queueing;
mod recovery;
mod remembering;
mod restarting;
mod retries;
mod revoking;
mod routing;
mod saving;
mod scope;
mod settled;
mod sharing;
mod sifting;
mod staging;
mod stakes;
mod stalls;
mod stamping;
mod status;
mod step_ids;
mod stillness;
mod tokens;
mod trimming;
mod turns;
mod understudies;
mod validation;
mod values;
mod winding_up;

pub(crate) use trimming::Trimming;

pub(crate) use jobs::Jobs;
pub(crate) use saving::Storing;
pub(crate) use stillness::OwnSteps;

use crate::budget::Budget;
use crate::checkpoints::{CheckpointStore, Keepsake, Path, Tokens, Update};
use crate::outbox::Outbox;
use crate::placement::{GuestId, HandOffId, Placement};
use crate::plan::{Plan, PlanId, Wire};
use crate::streams::{ReaderId, StreamId, Streams};
use crate::wire::Commit;
use crate::{Limits, Outcome, Peer, Setup, Time};
use agenda::Agenda;
use flush::Flush;
use frame::{Frame, Parent};
use node::{Node, State};
use offshoot_fleet::Counted;
use offshoot_graph::Value;
use offshoot_treatment::Registry;
use slotmap::{SecondaryMap, SlotMap};
use staging::Staged;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

slotmap::new_key_type! {
    pub(crate) struct FrameId;
    pub(crate) struct NodeId;
}

pub(crate) use durations::{Durations, Earlier, Seen};

pub(crate) type Plans = BTreeMap<PlanId, Arc<Plan>>;

/// What the engine must hear.
#[derive(Debug)]
pub(crate) enum Event {
    /// Something here has failed the run, or the run's outermost frame has finished.
    Ended(Outcome),
    Refused(Peer, &'static str),
    /// Root only: a cut to acknowledge.
    Commit(Commit),
    /// Root only: for the journal.
    Keepsake(Keepsake),
    /// Root only: a step asks for an approval.
    Asking,
    /// Root only: a rollback has reached below what this sink has acknowledged.
    Contradicted {
        sink: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Producer {
    /// An output of a step.
    Node(NodeId),
    /// An input of a graph that was handed to this engine.
    Port(FrameId, u32),
    /// The body of a file that is this item of an `each`. Of a linked item: its first input, or an output while it has
    /// no frame.
    Item(NodeId, u64),
}

#[derive(Clone, Copy, Debug)]
enum Consumer {
    Node(NodeId),
    /// An output of a graph that was handed to this engine.
    Output(FrameId, u32),
    /// An input of this scope's second attempt.
    Understudy(NodeId),
}

pub(crate) struct Execution {
    streams: Streams,
    placement: Placement,
    checkpoints: CheckpointStore,

    limits: Limits,
    /// Whether every `on` is ignored.
    single: bool,
    step_ids: step_ids::StepIds,
    registry: Registry,
    scratch: Arc<std::path::Path>,
    now: Time,
    outbox: Outbox,
    events: VecDeque<Event>,
    agenda: Agenda,

    plans: Plans,
    pub secrets: crate::masking::KnownSecrets,
    frames: Counted<SlotMap<FrameId, Frame>, 2>,
    nodes: SlotMap<NodeId, Node>,
    budget: Budget,
    waiters: memory::Waiters,
    values: values::Values,
    arguments: arguments::Arguments,
    sharing: sharing::Sharing,
    producers: SecondaryMap<StreamId, Producer>,
    /// A reader that only keeps data has none.
    consumers: SecondaryMap<ReaderId, Consumer>,
    hand_offs: SecondaryMap<HandOffId, NodeId>,
    /// The readers that keep a linked item's result for later items.
    result_keepers: BTreeSet<ReaderId>,
    /// The hand-offs in named pools that read each stream which may come from such a pool.
    pooled_readers: BTreeMap<StreamId, BTreeSet<HandOffId>>,
    /// The scopes whose second attempts count against the width of an `each`, and that `each`.
    duplicates: BTreeMap<NodeId, NodeId>,
    guests: SecondaryMap<GuestId, FrameId>,
    /// The guests that have each lane's turn or wait for it, in order.
    lanes: BTreeMap<u64, Vec<FrameId>>,
    last_leaver: delays::LastLeaver,
    commands: commands::Commands,
    hash_backlog: crate::io::HashBacklog,
    commits: BTreeMap<u64, groups::Committing>,
    freezes: BTreeMap<NodeId, freezing::Freeze>,
    /// Frames in which a command has finished, and when to see whether it is worth settling.
    copies_due: VecDeque<(Time, FrameId)>,
    /// The `each` nodes that keep joined items, and when to wake those that only wait for them.
    keeping_eaches: BTreeSet<NodeId>,
    alarms: VecDeque<(Time, NodeId)>,
    /// Gates whose sinks have staged everything, and when to say what holds them up.
    held_gates: VecDeque<(Time, NodeId)>,
    feeding: feeding::Feeding,
    dry: dry::Dry,
    fetching_ahead: fetching_ahead::FetchingAhead,
    /// Root only.
    pub durations: Durations,
    /// How many bytes of spare copies a second of work pays for, once the root has said so.
    copy_rate: Option<u64>,
    flush: Flush,
    askers: demand::Askers,
    /// Whether it has got on since it last told its parent.
    has_worked: bool,
    /// Root only: when `main` failed, after which only copies go on.
    winding_up_since: Option<Time>,
    saving: Option<saving::Saving>,
    /// The `live` commands that are between two attempts, until the root has all that the first gave.
    restarting: std::collections::BTreeMap<crate::checkpoints::Path, NodeId>,
    /// As in [`Setup`].
    nonce: u64,

    /// Root only: the frame of `main`, and later of `finally`.
    main: FrameId,
    jobs: Jobs,
    /// Root only: by the sink's path without keys, since every attempt stages in the same place.
    staged: BTreeMap<Path, Staged>,
    /// Root only: updates that are in `checkpoints`, but not yet in the journal.
    unjournalled: Vec<Update>,
    /// Root only: those that aren't known to be spent for good. A guest has its own.
    tokens: Tokens,
    /// Root only: the running sources whose data is in the state folder, and may go on for ever.
    stored_sources: BTreeSet<NodeId>,
    /// When the root last looked for items to retire.
    retired_at: Time,
    instalments: instalments::Instalments,
}

impl Execution {
    pub fn new(setup: Setup, root: Peer, plans: Plans, checkpoints: CheckpointStore, now: Time) -> Self {
        let outbox = || Outbox::new(setup.me, root);
        let budget = Budget::new(&setup.settings.limits, checkpoints.account(), checkpoints.indexes());
        Self {
            streams: Streams::new(outbox(), &setup.settings, checkpoints.archive(), now),
            placement: Placement::new(outbox(), &setup.settings, now),
            outbox: outbox(),
            checkpoints,
            // Its pieces are mostly in the buffer too. At the least memory this comes to 1 MiB.
            hash_backlog: crate::io::HashBacklog::new(8 * setup.settings.limits.chunk_bytes_max),
            step_ids: step_ids::StepIds::new(&setup.settings),
            limits: setup.settings.limits,
            single: setup.settings.single,
            registry: setup.registry,
            scratch: setup.scratch.into(),
            now,
            events: VecDeque::new(),
            agenda: Agenda::default(),
            plans,
            secrets: crate::masking::KnownSecrets::none(setup.make_mask),
            frames: Counted::default(),
            nodes: SlotMap::default(),
            waiters: memory::Waiters::default(),
            values: values::Values::new(budget.held.clone()),
            budget,
            arguments: arguments::Arguments::default(),
            sharing: sharing::Sharing::default(),
            producers: SecondaryMap::new(),
            consumers: SecondaryMap::new(),
            hand_offs: SecondaryMap::new(),
            result_keepers: BTreeSet::new(),
            pooled_readers: BTreeMap::new(),
            fetching_ahead: Default::default(),
            duplicates: BTreeMap::new(),
            guests: SecondaryMap::new(),
            last_leaver: Default::default(),
            lanes: BTreeMap::new(),
            commands: commands::Commands::new(),
            commits: BTreeMap::new(),
            freezes: BTreeMap::new(),
            copies_due: VecDeque::new(),
            keeping_eaches: BTreeSet::new(),
            alarms: VecDeque::new(),
            held_gates: VecDeque::new(),
            feeding: feeding::Feeding::default(),
            dry: dry::Dry::default(),
            durations: Durations::default(),
            copy_rate: None,
            flush: Flush::default(),
            askers: demand::Askers::default(),
            has_worked: false,
            winding_up_since: None,
            saving: None,
            restarting: Default::default(),
            nonce: setup.nonce,
            main: FrameId::default(),
            jobs: Jobs::default(),
            staged: BTreeMap::new(),
            unjournalled: Vec::new(),
            tokens: Tokens::default(),
            stored_sources: BTreeSet::new(),
            retired_at: Time::ZERO,
            instalments: Default::default(),
        }
    }

    /// For the inputs that are theirs alone.
    pub fn streams_mut(&mut self) -> &mut Streams {
        &mut self.streams
    }

    pub fn streams(&self) -> &Streams {
        &self.streams
    }

    /// For the inputs that are its alone.
    pub fn placement_mut(&mut self) -> &mut Placement {
        &mut self.placement
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    pub fn checkpoints(&self) -> &CheckpointStore {
        &self.checkpoints
    }

    /// Root only: starts `main` or `finally`.
    pub fn start_main(&mut self, plan: PlanId, path: Path, arguments: Vec<Value>) {
        (self.winding_up_since, self.saving) = (None, None);
        self.main = self.start_frame(plan, Parent::Run(path), arguments, &[], &[]);
        self.jobs = Jobs::of(&self.plans, plan);
    }

    /// What the frame had yet to say goes with it, so that its second failure can't end what comes next.
    pub fn stop_main(&mut self) {
        self.events.clear();
        self.drop_frame(self.main, Producer::Node(NodeId::default()));
        self.placement.remove_holders();
        self.assert_no_leftovers();
    }

    /// An engine that runs no frame holds nothing of any.
    fn assert_no_leftovers(&self) {
        if cfg!(debug_assertions) && self.frames.is_empty() {
            let maps = [self.nodes.len(), self.producers.len(), self.consumers.len(), self.hand_offs.len()];
            let work = [self.guests.len(), self.lanes.len(), self.commands.nodes().len(), self.commits.len()];
            let accounts = [&self.budget.frames, &self.budget.tables, &self.budget.lineage].map(|it| it.bytes());
            assert_eq!((maps, work, accounts), ([0; 4], [0; 4], [0; 3]));
            assert!(self.outbox.is_root() || self.checkpoints.is_empty());
            assert!(self.keeping_eaches.is_empty() && self.freezes.is_empty());
            self.streams.assert_no_leftovers();
        }
    }

    /// Root only: forgets all that could be contradicted.
    pub fn drop_provisional_checkpoints(&mut self) {
        self.checkpoints.remove(&[], |checkpoint, committed| checkpoint.is_nondeterministic() && !committed);
    }

    pub fn take_unjournalled(&mut self) -> Vec<Update> {
        std::mem::take(&mut self.unjournalled)
    }

    fn add_stream(&mut self, producer: Producer, wire: &Wire) -> StreamId {
        let id = self.streams.add_stream(wire);
        self.producers.insert(id, producer);
        id
    }

    fn remove_stream(&mut self, id: StreamId) {
        self.forget_shared(id);
        self.streams.remove_stream(id);
        self.producers.remove(id);
    }

    fn add_reader(&mut self, stream: StreamId, consumer: Consumer) -> ReaderId {
        let id = self.streams.add_reader(stream);
        self.consumers.insert(id, consumer);
        id
    }

    fn remove_reader(&mut self, id: ReaderId) {
        self.streams.remove_reader(id);
        self.consumers.remove(id);
    }

    /// Ends the run.
    fn fail(&mut self, outcome: Outcome) {
        self.events.push_back(Event::Ended(outcome));
    }
}
