//! The owner's side of a hand-off: getting a delegate, talking to it, and replacing it.

use super::lanes::Recall;
use super::moving::Move;
use super::overtaking::Ticket;
use super::stragglers::{Kind, Pace};
use super::understudies::Understudy;
use super::{Event, HandOffId, Placement, PoolId, Purpose, Remnant};
use crate::checkpoints::Path;
use crate::plan::PlanId;
use crate::wire::{Body, ToDelegate, ToRoot};
use crate::{EngineId, MoveReason, Origin, Peer, Time};
use offshoot_fleet::{RunnerId, Want};
use offshoot_graph::Needs;
use std::sync::Arc;

/// Work that has been lost this often no longer asks for the tags that it prefers.
const PREFERRING_LOSSES_MAX: u32 = 2;

/// All that placement knows of what it places.
#[derive(Clone, Debug)]
pub(crate) struct Subgraph {
    pub name: String,
    pub path: Path,
    /// The numbers of the enclosing items, outermost first. Lower ones are more urgent.
    pub items: Vec<u64>,
    /// If its item was started for the length of its chain.
    pub urgency: Option<super::Urgency>,
    /// If an earlier run has told how long its item takes.
    pub estimate: Option<super::Estimate>,
    /// The enclosing items that may have passed others: their `each`, and their number.
    pub ranked_items: Vec<(u64, u64)>,
    /// In place of the `memory` that its home asks for, once it has passed that.
    pub enlarged_memory: Option<u64>,
    /// Only for its events.
    pub origin: Arc<Origin>,
    /// Whether it holds a `once` command, which a restart must not cut short.
    pub runs_once: bool,
    pub runs_commands: bool,
    /// What the items of one step have in common: its plan and its depth.
    pub step: (PlanId, u32),
    /// If it is in a linked item: how many more such items are expected to be running soon.
    pub followers: Option<u32>,
    pub supply: super::Supply,
    /// How many inputs that is of.
    pub pooled_inputs: usize,
    /// Whether one of those inputs may go on until its reader stops it, or for ever.
    pub has_unending_supply: bool,
    /// In a named pool: whether it may never end by itself.
    pub is_unending: bool,
    /// Whether the program says so: it is `live`, or reads what is endless. An unchecked command may merely be slow.
    pub is_endless: bool,
    /// The steps that are so, and on whose output it was begun. It is their *follower*.
    pub leaders: Vec<Path>,
    /// Whether its inputs can be sent to one engine and then to another, with nothing run again.
    pub may_queue: bool,
    /// Whether any stream comes to it over the link.
    pub has_input: bool,
    /// Whether two attempts may run at once.
    pub may_race: bool,
    pub kind: Kind,
    /// Whether it may ask for engines itself.
    pub nests: bool,
    /// Where its own commands may lie dormant.
    pub dormant: Option<RunnerId>,
    /// Whether one of those is `once` or `live`.
    pub has_dormant_once: bool,
    /// Whether such a command may read what it gives, or wait for that.
    pub feeds_once: bool,
}

/// Where a subgraph is meant to run.
#[derive(Clone, Debug)]
pub(crate) enum Home {
    Root,
    Engine(Needs),
    Pool(PoolId),
}

/// Where it runs now.
#[derive(Clone, Copy, Debug)]
pub(super) enum Site {
    /// It waits for an engine.
    Nowhere,
    /// On this engine, until the one that it is moving to arrives.
    Here,
    /// `attempt` is new for each attempt, so that nothing from an earlier one is taken.
    On { delegate: Peer, attempt: u64, stage: Stage },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Unshipped,
    Running,
    /// The delegate has dropped it.
    Finished,
}

#[derive(Debug)]
pub(super) struct HandOff {
    pub subgraph: Subgraph,
    pub home: Home,
    pub site: Site,
    /// Its own request for an engine.
    pub want: Option<u64>,
    /// The runner that it waits for, in place of any engine.
    pub awaited: Option<RunnerId>,
    pub moving: Option<Move>,
    /// For its next move.
    pub move_reason: MoveReason,
    /// Whether an engine has run short of disk under it.
    pub ran_short: bool,
    /// In a pool: what it needs, and where each failure of its command was.
    pub pool_needs: Needs,
    pub failed_on: Vec<EngineId>,
    /// In a pool: the engine that has most of its input.
    pub near: Option<EngineId>,
    /// In a pool: its lane, until its turn is over, and whether that turn has yet to come.
    pub lane: Option<u64>,
    pub is_queued: bool,
    pub recall: Recall,
    pub ticket: Ticket,
    pub was_sent_ahead: bool,
    /// Later items have passed it in a lane, so it waits for a free slot.
    pub was_overtaken: bool,
    /// It was lost or needed a second turn, so from now on it has a lane to itself until it has finished.
    pub goes_alone: bool,
    pub turn_at: Time,
    /// In a named pool: since when it has kept a step waiting that it may itself be waiting for.
    pub in_way_since: Option<Time>,
    /// In a named pool: whether an input that it was started on is being made again.
    pub has_lost_input: bool,
    /// How often it has left its slot for that, since an engine was last lost.
    pub ways_given: usize,
    /// How much there was of its inputs from such pools, when they last changed.
    pub supplied_bytes: u64,
    /// It was moved off this engine by hand, and asks for engines itself. The run may have no room for that extra level.
    pub may_return: bool,
    pub pace: Pace,
    /// Its understudy, which is a hand-off of its own; and if it is one, whose.
    pub second: Option<HandOffId>,
    pub understudy: Option<Understudy>,
    losses: u32,
}

impl HandOff {
    /// What the root does for a command, such as looking in the cache, starts none.
    pub fn starts_commands(&self) -> bool {
        self.subgraph.runs_commands && !matches!(self.home, Home::Root)
    }
}

impl Placement {
    /// Starts looking for a delegate.
    pub fn hand_off(&mut self, subgraph: Subgraph, home: Home) -> HandOffId {
        let id = self.add_hand_off(subgraph, home, Site::Nowhere);
        self.await_runner(id);
        self.find_delegate(id);
        id
    }

    pub(super) fn add_hand_off(&mut self, subgraph: Subgraph, home: Home, site: Site) -> HandOffId {
        let move_reason = MoveReason::Drain;
        let pool_needs = if let Home::Pool(pool) = home { self.latest_needs(pool) } else { Needs::default() };
        let id = self.hand_offs.insert(HandOff {
            subgraph,
            home,
            site,
            want: None,
            awaited: None,
            moving: None,
            move_reason,
            ran_short: false,
            pool_needs,
            failed_on: Vec::new(),
            near: None,
            lane: None,
            is_queued: false,
            recall: Recall::No,
            ticket: Ticket::default(),
            was_sent_ahead: false,
            was_overtaken: false,
            goes_alone: false,
            turn_at: self.now,
            in_way_since: None,
            has_lost_input: false,
            ways_given: 0,
            supplied_bytes: 0,
            may_return: false,
            pace: Pace::default(),
            second: None,
            understudy: None,
            losses: 0,
        });
        self.follow_enlarged_memory(id);
        id
    }

    /// Ends the attempt, if there is one, and looks for another delegate.
    pub fn replace_delegate(&mut self, id: HandOffId) {
        self.end_attempt(id);
        self.events.push_back(Event::Unplaced(id));
        self.find_delegate(id);
        if self.hand_offs[id].moving.is_some_and(|it| it.engine.is_none()) {
            self.cancel_move(id);
        }
    }

    pub(super) fn find_delegate(&mut self, id: HandOffId) {
        match self.hand_offs[id].home.clone() {
            Home::Root => self.start_attempt(id, self.outbox.root),
            Home::Pool(pool) => self.wait_in_pool(pool, id),
            Home::Engine(needs) => self.hand_offs[id].want = Some(self.want(id, Purpose::HandOff(id), needs, false)),
        }
    }

    /// The delegate says that it has run the subgraph to its end.
    pub fn note_finished(&mut self, id: HandOffId, may_hold: bool) {
        self.note_turn(id);
        self.drop_understudy(id);
        if let Site::On { stage, delegate, .. } = &mut self.hand_offs[id].site {
            *stage = Stage::Finished;
            self.children.get_mut(&delegate.id).into_iter().for_each(|child| child.may_hold |= may_hold);
        }
    }

    /// Gives up all that a hand-off has, or has asked for.
    pub fn withdraw(&mut self, id: HandOffId) {
        self.drop_requests(id);
        self.stop_awaiting_runner(id);
        if let HandOff { home: Home::Pool(pool), site: Site::Nowhere, .. } = self.hand_offs[id] {
            self.stop_waiting_in_pool(pool, id);
            self.pools[pool].berths.leave(id);
        }
        // A reader that has stopped it may have passed on references to what it made.
        if self.is_shipped(id) && self.first_of(id) == id && !self.hand_offs[id].subgraph.runs_commands {
            let child = self.delegate_of(id).and_then(|engine| self.children.get_mut(&engine));
            child.into_iter().for_each(|child| child.may_hold |= !child.is_silent);
        }
        self.end_attempt(id);
        self.forget_enlarged(id);
        self.hand_offs.remove(id);
    }

    pub(super) fn drop_requests(&mut self, id: HandOffId) {
        self.hand_offs[id].want.take().into_iter().for_each(|want| self.unwant(want));
        self.cancel_move(id);
    }

    /// Asks the root for an engine, in the name of a hand-off.
    pub(super) fn want(&mut self, hand_off: HandOffId, purpose: Purpose, mut needs: Needs, optional: bool) -> u64 {
        if self.hand_offs[hand_off].losses >= PREFERRING_LOSSES_MAX {
            needs.prefer = Box::default();
        }
        needs.has_one_slot = false;
        let (id, parent) = (self.outbox.new_id(), self.outbox.me.id);
        self.wants.insert(id, purpose);
        let Subgraph { name: subgraph, items, path, nests, followers, .. } = self.hand_offs[hand_off].subgraph.clone();
        let moves = optional && purpose == Purpose::HandOff(hand_off) && !self.hand_offs[hand_off].may_return;
        let followers = followers.filter(|_| self.hand_offs[hand_off].losses == 0 && !optional);
        let is_silent = |engine: &EngineId| self.children.get(engine).is_some_and(|child| child.is_silent);
        let replaces = self.delegate_of(self.first_of(hand_off)).filter(is_silent);
        let dormant = self.runner_to_ask_for(hand_off);
        let want =
            Want { id, parent, followers, subgraph, items, path, needs, optional, moves, nests, replaces, dormant };
        self.unsent_wants.push(want);
        self.send_wants();
        id
    }

    /// Orphans lapse from the deepest up. One that is about to would take a replacement for its child with it.
    pub(super) fn send_wants(&mut self) {
        if !self.is_about_to_lapse() {
            for want in self.unsent_wants.drain(..).filter(|want| self.wants.contains_key(&want.id)) {
                self.outbox.tell_root(ToRoot::Want(Box::new(want)));
            }
        }
    }

    pub(super) fn unwant(&mut self, want: u64) {
        if self.wants.remove(&want).is_some() {
            self.outbox.tell_root(ToRoot::Unwant { want });
        }
    }

    pub fn on_assigned(&mut self, want: u64, engine: Peer, is_woken: bool) {
        let Some(purpose) = self.wants.remove(&want) else {
            return self.outbox.tell_root(ToRoot::Release {
                engine: engine.id,
                is_awaited: false,
                is_cut_short: false,
            });
        };
        self.adopt(engine, purpose);
        match purpose {
            Purpose::Pool(pool) => self.join_pool(pool, want, engine.id, is_woken),
            Purpose::HandOff(id) => {
                self.hand_offs[id].want = None;
                match self.hand_offs[id].site {
                    Site::Nowhere => self.start_attempt(id, engine),
                    Site::Here | Site::On { .. } => self.begin_move(id, Some(engine)),
                }
            }
            Purpose::Idle | Purpose::Holder => unreachable!("nobody asks for an engine that does nothing"),
        }
    }

    pub(super) fn start_attempt(&mut self, id: HandOffId, delegate: Peer) {
        assert!(matches!(self.hand_offs[id].site, Site::Nowhere), "a hand-off has one attempt at a time");
        self.stop_awaiting_runner(id);
        let attempt = self.outbox.new_id();
        self.attempts.insert(attempt, id);
        self.hand_offs[id].site = Site::On { delegate, attempt, stage: Stage::Unshipped };
        if let Some(Understudy { first, .. }) = self.hand_offs[id].understudy {
            self.hand_offs[id].turn_at = self.now;
            self.watch(first);
            return self.events.push_back(Event::UnderstudyPlaced(first));
        }
        if delegate != self.outbox.root && !self.hand_offs[id].is_queued {
            self.report_start(id);
        }
        self.events.push_back(Event::Placed(id));
    }

    pub(super) fn report_start(&mut self, id: HandOffId) {
        self.hand_offs[id].turn_at = self.now;
        self.hand_offs[id].pace.restart(self.now);
        self.watch(id);
        let (engine, subgraph) =
            (self.delegate_of(id).expect("it is placed"), self.hand_offs[id].subgraph.name.clone());
        let oldest = &self.hand_offs[self.oldest_on(engine).unwrap_or(id)].subgraph;
        let (items, path) = (oldest.items.clone(), oldest.path.clone());
        let (losses, is_duplicate) = (self.hand_offs[id].losses, self.hand_offs[id].understudy.is_some());
        let origin = Box::new(Origin::clone(&self.hand_offs[id].subgraph.origin));
        self.outbox.tell_root(ToRoot::Started { engine, subgraph, origin, losses, is_duplicate, items, path });
    }

    pub fn hand_off_of(&self, attempt: u64) -> Option<HandOffId> {
        self.attempts.get(&attempt).copied()
    }

    pub fn delegate_of(&self, id: HandOffId) -> Option<EngineId> {
        let Site::On { delegate, .. } = self.hand_offs[id].site else { return None };
        Some(delegate.id)
    }

    /// The hand-offs that a child runs, without understudies.
    pub fn hand_offs_on(&self, engine: EngineId) -> Vec<HandOffId> {
        let mut all = match self.children.get(&engine).map(|child| child.purpose) {
            Some(Purpose::HandOff(id)) => vec![id],
            Some(Purpose::Pool(pool)) => self.pools[pool].members[&engine].running.clone(),
            Some(Purpose::Idle | Purpose::Holder) | None => Vec::new(),
        };
        all.retain(|&id| self.first_of(id) == id && self.delegate_of(id) == Some(engine));
        all
    }

    pub fn is_pooled(&self, id: HandOffId) -> bool {
        matches!(self.hand_offs[id].home, Home::Pool(_))
    }

    pub fn is_shipped(&self, id: HandOffId) -> bool {
        matches!(self.hand_offs[id].site, Site::On { stage: Stage::Running, .. })
    }

    /// Gives the attempt's number if it has yet to be shipped, which must then follow at once.
    pub fn begin_shipping(&mut self, id: HandOffId) -> Option<u64> {
        let Site::On { attempt, stage: stage @ Stage::Unshipped, .. } = &mut self.hand_offs.get_mut(id)?.site else {
            return None;
        };
        *stage = Stage::Running;
        Some(*attempt)
    }

    /// Whether the delegate has yet to be sent a plan. This is said once. The root has them all.
    pub fn delegate_lacks(&mut self, id: HandOffId, plan: PlanId) -> bool {
        let child = self.delegate_of(id).and_then(|delegate| self.children.get_mut(&delegate));
        child.is_some_and(|child| child.plans.insert(plan))
    }

    /// Whether the delegate keeps the value of this number for a parameter. From now on it does.
    pub fn delegate_keeps(&mut self, id: HandOffId, parameter: (PlanId, usize), number: u64) -> bool {
        let child = self.delegate_of(id).and_then(|delegate| self.children.get_mut(&delegate));
        child.is_some_and(|child| child.arguments.insert(parameter, number) == Some(number))
    }

    pub fn peer_of(&self, id: HandOffId) -> Option<crate::Peer> {
        self.delegate_of(id).and_then(|delegate| self.children.get(&delegate)).map(|child| child.peer)
    }

    pub fn is_child(&self, engine: EngineId) -> bool {
        self.children.contains_key(&engine)
    }

    pub fn tell_delegate(&mut self, id: HandOffId, order: ToDelegate) {
        if let Site::On { delegate, attempt, stage: Stage::Running } = self.hand_offs[id].site {
            self.outbox.send(delegate, Body::ToDelegate { attempt, order });
        }
    }

    /// Ends an attempt on another engine, and lets that engine go if it has nothing else to do.
    pub(super) fn end_attempt(&mut self, id: HandOffId) {
        self.drop_understudy(id);
        let Site::On { delegate, attempt, stage } = std::mem::replace(&mut self.hand_offs[id].site, Site::Nowhere)
        else {
            return;
        };
        self.attempts.remove(&attempt);
        let child = self.children.get(&delegate.id);
        let stays =
            child.map_or(delegate == self.outbox.root, |it| it.may_hold || matches!(it.purpose, Purpose::Pool(_)));
        if stays && stage == Stage::Running {
            self.outbox.send(delegate, Body::ToDelegate { attempt, order: ToDelegate::Abort });
        }
        let purpose = child.map(|child| child.purpose);
        let hand_off @ HandOff { subgraph, understudy, .. } = &self.hand_offs[id];
        let is_cut_short = stage == Stage::Running && hand_off.starts_commands();
        self.children.get_mut(&delegate.id).into_iter().for_each(|child| child.is_cut_short |= is_cut_short);
        if is_cut_short && !subgraph.may_race && understudy.is_none() {
            self.add_remnant(Remnant::Attempt { engine: delegate.id, attempt }, &subgraph.path.clone());
        }
        match purpose {
            Some(Purpose::HandOff(_)) => self.release_child(delegate.id),
            Some(Purpose::Pool(pool)) => self.free_pool_slot(pool, delegate.id, id),
            _ => {}
        }
    }

    /// Gives a child up, and finds another for whatever it ran.
    pub fn lose_child(&mut self, engine: EngineId, reason: String, charged: bool) {
        let Some(child) = self.take_child(engine) else { return };
        self.hand_offs.values_mut().for_each(|hand_off| hand_off.ways_given = 0);
        let lost = match child.purpose {
            Purpose::Idle | Purpose::Holder => Vec::new(),
            Purpose::Pool(pool) => self.leave_pool(pool, engine),
            Purpose::HandOff(id) if self.delegate_of(id) == Some(engine) => vec![id],
            Purpose::HandOff(id) => {
                self.restart_move(id);
                Vec::new()
            }
        };
        let (lost, understudies): (Vec<_>, Vec<_>) = lost.into_iter().partition(|&id| self.first_of(id) == id);
        let started = lost.iter().filter(|&&id| !self.hand_offs[id].is_queued);
        let subgraphs = started.map(|&id| &self.hand_offs[id].subgraph).map(|it| (it.name.clone(), it.path.clone()));
        let subgraphs = subgraphs.collect();
        self.outbox.tell_root(ToRoot::Lost { engine, reason, subgraphs, charged });
        understudies.into_iter().for_each(|second| self.drop_understudy(self.first_of(second)));
        for id in lost {
            self.hand_offs[id].losses += u32::from(!self.hand_offs[id].is_queued);
            self.hand_offs[id].lane = None;
            // If one of them is what kills its engine, the next loss is then charged to that one alone.
            self.hand_offs[id].goes_alone |= charged;
            // The new request comes first, so that it gets whichever engine a move or an understudy had on its way.
            let early_want = self.understudy_of(id).and_then(|second| self.hand_offs[second].want.take());
            let want = self.hand_offs[id].want.take();
            if self.hand_offs[id].may_return {
                self.end_attempt(id);
                self.events.push_back(Event::Returned(id));
            } else if self.prefers_runner(id) || !self.promote(id) {
                self.await_runner(id);
                self.replace_delegate(id);
            }
            want.into_iter().chain(early_want).for_each(|want| self.unwant(want));
            self.cancel_move(id);
        }
    }
}
