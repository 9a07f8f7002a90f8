//! Where subgraphs run: the tree of engines, with its hand-offs, pools, moves and leases. Nothing here knows stream
//! data, or what is inside a subgraph.
//!
//! A parent gets an engine from the root, ships it a subgraph, keeps its lease, and replaces it. The engine that hands
//! a subgraph off is its *owner*, and the one that runs it is its *delegate*: a child or, for sources and sinks, the
//! root. To its owner the subgraph is a *hand-off*, and to its delegate a *guest*. Each *attempt* at it has a number.

mod admission;
mod berths;
mod choking;
mod displacing;
mod enlarging;
mod giving_way;
mod guests;
mod hand_offs;
mod holders;
mod hosts;
mod lanes;
mod lease;
mod leasing;
mod members;
mod moving;
mod notice;
mod outlook;
mod overtaking;
mod passing;
mod patience;
mod pools;
mod remains;
mod reserves;
mod silence;
mod stragglers;
mod thrift;
mod understudies;
mod validation;
mod waking;

pub(crate) use admission::Supply;
pub(crate) use choking::LINK_SHARE_MAX;
pub(crate) use hand_offs::{Home, Subgraph};
pub(crate) use hosts::{Hosts, Urgency};
pub use lease::{Leases, Renewals};
pub(crate) use outlook::Estimate;
pub(crate) use pools::{PoolLifetime, PoolUse};
pub(crate) use remains::Remnant;

use crate::outbox::Outbox;
use crate::plan::PlanId;
use crate::{Action, EngineId, Peer, Time};
use hand_offs::HandOff;
use offshoot_fleet::Counted;
use pools::Pool;
use slotmap::SlotMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

slotmap::new_key_type! {
    pub(crate) struct HandOffId;
    pub(crate) struct GuestId;
    pub(crate) struct PoolId;
}

/// What the subgraphs must hear. A hand-off may be gone by the time that they do.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// Its attempt, if it had one, is over.
    Unplaced(HandOffId),
    /// It has a new attempt, which is to be shipped.
    Placed(HandOffId),
    /// Its new engine is ready. [`Placement::complete_move`] or [`Placement::cancel_move`] answers.
    MayMove(HandOffId),
    /// It was queued, and its turn has come.
    Dequeued(HandOffId),
    /// It is queued, and another engine is free. [`Placement::answer_recall`] answers.
    MayRecall(HandOffId),
    /// Its understudy has an engine, and is to be shipped.
    UnderstudyPlaced(HandOffId),
    UnderstudyDropped(HandOffId),
    /// Its attempt is over, and that of its understudy has taken its place.
    Promoted(HandOffId),
    /// [`Placement::serve_pool`] has something to look at.
    PoolDue(PoolId),
    Adopted(Peer),
    /// A child has been let go, with whatever it held.
    Gone(EngineId),
    /// A child is late in renewing its lease.
    Silent(EngineId),
    /// This engine will be given no more work.
    Dismissed {
        is_place_wanted: bool,
    },
    /// Commands that were held may be free to start.
    RemnantGone,
    /// It was moved off this engine by hand, and has lost its place. It is to run here again.
    Returned(HandOffId),
    /// Its chunks are to be taken off it now.
    Recalled,
    /// The pool of this `each` could queue another item.
    Room {
        each: u64,
    },
}

/// What an engine was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    /// It has only just arrived, and the root keeps its lease.
    Idle,
    HandOff(HandOffId),
    Pool(PoolId),
    /// It has finished, and stays until nobody needs its chunks.
    Holder,
}

#[derive(Debug)]
struct Child {
    peer: Peer,
    purpose: Purpose,
    /// The plans that it has been sent.
    plans: BTreeSet<PlanId>,
    /// The number of the value that it keeps for each plan and parameter.
    arguments: BTreeMap<(PlanId, usize), u64>,
    /// Whether it has made progress since the root was last told.
    working: bool,
    worked_at: Time,
    /// Whether it has said that other engines may fetch from it.
    may_hold: bool,
    /// As in [`crate::wire::ToRoot::Release`].
    is_cut_short: bool,
    /// Whether its ask for its lease is overdue.
    is_silent: bool,
}

pub(crate) struct Placement {
    now: Time,
    outbox: Outbox,
    events: VecDeque<Event>,
    /// The root is its own.
    parent: Peer,
    has_outside_orchestrator: bool,
    lease_length: Time,
    /// The longest wait for an engine.
    deadline: Time,
    leases: Leases,
    /// When to ask for the lease again, and do the other chores of that rhythm.
    next_beat: Time,
    /// When it last found that its latest beat was a whole lease ago.
    lapsed_at: Option<Time>,
    /// Until when the root's last word that capacity is short holds. It says so again with each beat.
    places_wanted_until: Time,
    children: Counted<BTreeMap<EngineId, Child>>,
    /// No child's lease runs out before this.
    next_expiry: Time,
    /// When to look for stragglers.
    next_watch: Time,
    records: BTreeMap<stragglers::Kind, stragglers::Record>,
    vigil: silence::Vigil,
    wants: BTreeMap<u64, Purpose>,
    /// Those that wait for this engine's lease to be renewed.
    unsent_wants: Vec<offshoot_fleet::Want>,
    hand_offs: Counted<SlotMap<HandOffId, HandOff>>,
    attempts: BTreeMap<u64, HandOffId>,
    /// Each guest's owner and attempt, and the other way round.
    guests: SlotMap<GuestId, (Peer, u64)>,
    guests_by_attempt: BTreeMap<(EngineId, u64), GuestId>,
    /// The highest attempt that each owner has started here.
    latest_attempts: BTreeMap<EngineId, u64>,
    pools: SlotMap<PoolId, Pool>,
    pub hosts: Hosts,
    /// Hand-offs that wait for the root's leave to move.
    freezes: BTreeMap<u64, HandOffId>,
    /// Every engine that it has exchanged messages with and doesn't know to be gone.
    peers: BTreeSet<EngineId>,
    remains: remains::Remains,
    /// Those of the pools' engines that it has lost.
    lost_runners: BTreeSet<offshoot_fleet::RunnerId>,
    leaving: bool,
    notice: notice::Notice,
    service: holders::Service,
    giving_way: giving_way::GivingWay,
    choking: choking::Choking,
    displacements: displacing::Displacements,
    outlook_due: Option<Time>,
    first_held: passing::FirstHeld,
}

impl Placement {
    pub fn new(outbox: Outbox, settings: &crate::Settings, now: Time) -> Self {
        let lease = settings.lease;
        Self {
            now,
            lost_runners: BTreeSet::new(),
            has_outside_orchestrator: settings.has_outside_orchestrator,
            parent: outbox.root,
            lease_length: lease,
            deadline: settings.policy.deadline,
            leases: if outbox.is_root() { Leases::of_root(lease) } else { Leases::of_child(now, lease, outbox.root) },
            outbox,
            events: VecDeque::new(),
            next_beat: now,
            lapsed_at: None,
            places_wanted_until: now,
            children: Counted::default(),
            next_expiry: Time::MAX,
            next_watch: Time::MAX,
            records: BTreeMap::new(),
            vigil: silence::Vigil::default(),
            wants: BTreeMap::new(),
            unsent_wants: Vec::new(),
            hand_offs: Counted::default(),
            attempts: BTreeMap::new(),
            guests: SlotMap::default(),
            guests_by_attempt: BTreeMap::new(),
            latest_attempts: BTreeMap::new(),
            pools: SlotMap::default(),
            hosts: Hosts::default(),
            freezes: BTreeMap::new(),
            peers: BTreeSet::new(),
            remains: remains::Remains::default(),
            leaving: false,
            notice: Default::default(),
            service: holders::Service::Working,
            giving_way: Default::default(),
            choking: Default::default(),
            displacements: Default::default(),
            outlook_due: None,
            first_held: Default::default(),
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
        self.note_lapse();
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.poll()
    }

    pub fn poll_timeout(&self) -> Time {
        self.own_expiry()
            .min(self.next_beat)
            .min(self.leases.next_ask())
            .min(self.next_expiry)
            .min(self.next_watch)
            .min(self.vigil.due)
            .min(self.notice.due.unwrap_or(Time::MAX))
            .min(self.outlook_due.unwrap_or(Time::MAX))
            .min(self.choking.relief_at.unwrap_or(Time::MAX))
    }

    pub fn parent(&self) -> Peer {
        self.parent
    }

    /// How many engines it has asked for and not got.
    pub fn pending(&self) -> u64 {
        self.wants.len() as u64
    }

    /// Whether it waits for more engines than it has at work, or for very many.
    pub fn is_mostly_waiting(&self) -> bool {
        const CROWD: usize = 8;
        self.wants.len() > self.attempts.len().min(CROWD)
    }

    pub fn is_peer(&self, engine: EngineId) -> bool {
        self.peers.contains(&engine)
    }

    pub fn note_peer(&mut self, peer: Peer) {
        self.peers.insert(peer.id);
    }

    /// The engine is gone.
    pub fn forget(&mut self, engine: EngineId) {
        self.latest_attempts.remove(&engine);
        if self.peers.remove(&engine) {
            self.outbox.act(Action::Forget(engine));
        }
    }
}
