//! The tree of engines. A parent gets an engine from the root, ships it a scope, keeps its marks and its lease, and
//! replaces it. The engine that hands a scope off is its *owner*, and the one that runs it is its *host*: a child
//! or, for sources and sinks, the root.

mod hosting;
mod lease;
mod leasing;
mod moving;
mod owning;
mod pools;
mod screening;

pub(crate) use moving::Move;
pub(crate) use pools::PoolId;

use crate::message::{FromRoot, ToRoot};
use crate::plan::PlanId;
use crate::run::{FrameId, NodeId};
use crate::{Action, Engine, EngineId, Peer, Time};
use lease::{Granted, Held};
use pools::Pool;
use slotmap::SlotMap;
use std::collections::{BTreeMap, BTreeSet};

/// What an engine was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    /// It has only just arrived, and the root keeps its lease.
    Idle,
    Scope(NodeId),
    Pool(PoolId),
}

#[derive(Debug)]
struct Child {
    peer: Peer,
    purpose: Purpose,
    lease: Granted,
    /// The plans that it has been sent.
    plans: BTreeSet<PlanId>,
    /// Whether it has made progress since the root was last told.
    working: bool,
    worked_at: Time,
}

#[derive(Debug)]
pub(crate) struct Family {
    pub root: Peer,
    /// The root is its own.
    parent: Peer,
    /// `None` for the root.
    lease: Option<Held>,
    /// When to ask for the lease again, and do the other chores of that rhythm.
    next_beat: Time,
    children: BTreeMap<EngineId, Child>,
    /// No child's lease runs out before this.
    next_expiry: Time,
    wants: BTreeMap<u64, Purpose>,
    /// The scope behind each job that this engine owns.
    jobs: BTreeMap<u64, NodeId>,
    /// By owner and job.
    hosted: BTreeMap<(EngineId, u64), FrameId>,
    /// The highest job that each owner has started here.
    latest_jobs: BTreeMap<EngineId, u64>,
    pools: SlotMap<PoolId, Pool>,
    /// Scopes that wait for the root's leave to move.
    freezes: BTreeMap<u64, NodeId>,
    /// Every engine that it has exchanged messages with and doesn't know to be gone.
    peers: BTreeSet<EngineId>,
    leaving: bool,
}

impl Family {
    pub fn new(me: Peer, root: Peer, now: Time, lease: Time) -> Self {
        Self {
            root,
            parent: root,
            lease: (me != root).then(|| Held::new(now, lease)),
            next_beat: now,
            children: BTreeMap::new(),
            next_expiry: Time::MAX,
            wants: BTreeMap::new(),
            jobs: BTreeMap::new(),
            hosted: BTreeMap::new(),
            latest_jobs: BTreeMap::new(),
            pools: SlotMap::default(),
            freezes: BTreeMap::new(),
            peers: BTreeSet::new(),
            leaving: false,
        }
    }

    /// How many engines it has asked for and not got.
    pub fn pending(&self) -> u64 {
        self.wants.len() as u64
    }

    /// Whether it waits for more engines than it has at work, or for very many.
    pub fn is_mostly_waiting(&self) -> bool {
        const CROWD: usize = 8;
        self.wants.len() > self.jobs.len().min(CROWD)
    }

    pub fn note_peer(&mut self, peer: Peer) {
        self.peers.insert(peer.id);
    }

    pub fn poll_timeout(&self) -> Time {
        self.lease.as_ref().map_or(Time::MAX, Held::expiry).min(self.next_beat).min(self.next_expiry)
    }
}

impl Engine {
    pub(crate) fn on_root_message(&mut self, message: FromRoot) {
        match message {
            FromRoot::Assigned { want, engine } => self.on_assigned(want, engine),
            FromRoot::Revoked { engine, reason, charged } => self.lose_child(engine, reason, charged),
            FromRoot::Vacate { engine } => self.vacate(engine),
            FromRoot::Granted { id } if self.confirm_last_log(id) => {}
            FromRoot::Granted { id } => match (self.commands.get(&id), self.family.freezes.get(&id)) {
                (Some(&command), _) => self.on_command_granted(command),
                (_, Some(&scope)) => self.complete_move(scope),
                (None, None) => {}
            },
            FromRoot::Secrets { id, values } => self.on_secrets(id, values),
            FromRoot::ClaimAgain { id } => self.on_claim_again(id),
            FromRoot::Committed { id, accepted } => self.on_committed(id, accepted),
            FromRoot::Gone(engines) => engines.into_iter().for_each(|engine| self.forget(engine)),
            FromRoot::Report { query } => {
                let (buffered_bytes, spooled_bytes) = (self.usage.memory, self.spool.bytes);
                self.tell_root(ToRoot::Report { query, buffered_bytes, spooled_bytes, parts: self.parts() });
            }
            FromRoot::Move { query, name } => {
                let found = self.move_named(&name);
                self.tell_root(ToRoot::Moving { query, found });
            }
            FromRoot::Shed => self.shed_idle_members(),
            FromRoot::Shutdown { orphaned } => self.exit(orphaned),
            FromRoot::Part => {
                self.hear_out(Vec::new());
                self.part(None);
            }
        }
    }

    pub(crate) fn forget(&mut self, engine: EngineId) {
        self.family.latest_jobs.remove(&engine);
        if self.family.peers.remove(&engine) {
            self.act(Action::Forget(engine));
        }
    }

    fn exit(&mut self, orphaned: Option<String>) {
        self.act(Action::Exit { orphaned });
        self.life = crate::engine::Life::Over;
    }
}
