//! A scope that runs on another engine: shipping it, telling it where its inputs are, and hearing from it.

use super::agenda::Deferred;
use super::each::ranking;
use super::fetching_ahead;
use super::named_pools::{claim_of, pool_name};
use super::outgrowing;
use super::queueing::has_input;
use super::scope::Site;
use super::{Consumer, Execution, NodeId, Parent, Producer, State};
use crate::Kept;
use crate::checkpoints::Keepsake;
use crate::checkpoints::{Checkpoint, Update};
use crate::placement::{Event, HandOffId, Home, PoolId, PoolLifetime, PoolUse, Remnant, Subgraph};
use crate::plan::{Contents, Plan, PlanId};
use crate::streams::{ReaderId, StreamId};
use crate::wire::{PackedUpdates, Role, Source, Start, ToDelegate, ToOwner, ToRoot};
use crate::{EngineId, Time};
use offshoot_fleet::{Milestone, blank_items};
use offshoot_graph::{Needs, Op, Place};
use slotmap::{Key, KeyData};
use std::sync::Arc;

/// More than any subgraph works. Sums of what delegates report then never overflow.
const WORK_MAX: Time = Time::from_secs(1 << 32);

/// What placement knows an `each` by.
pub(super) fn pool_owner(each: NodeId) -> u64 {
    each.data().as_ffi()
}

impl Execution {
    pub(super) fn hand_off(&mut self, id: NodeId, home: Home) {
        self.unplace(id);
        if self.expects_duplicate(id) {
            self.nodes[id].inputs().iter().for_each(|&it| self.streams.keep_from_bypass(self.streams.stream_of(it)));
        }
        let subgraph = self.subgraph(id);
        let hand_off = self.placement.hand_off(subgraph, home);
        if self.placement.is_pooled(hand_off) {
            self.placement.set_near(hand_off, super::each::nearness::holder_of_inputs(self, id));
        }
        self.await_pooled_inputs(id, hand_off);
        self.attach(id, hand_off);
        fetching_ahead::follow_files(self, hand_off);
    }

    fn attach(&mut self, id: NodeId, hand_off: HandOffId) -> HandOffId {
        self.hand_offs.insert(hand_off, id);
        *self.scope(id).hand_off.insert(hand_off)
    }

    fn subgraph(&mut self, id: NodeId) -> Subgraph {
        let body = self.scope(id).body;
        let urgency = ranking::urgency_of(self, id);
        // A pool asks ahead by itself.
        let placed = self.nodes[self.deferring(id).unwrap_or(id)].step();
        let is_on_engine = matches!(placed.node.op, Op::Scope { place: Place::Engine(_), .. });
        Subgraph {
            urgency,
            estimate: ranking::estimate_of(self, id),
            ranked_items: ranking::ranked_items(self, id),
            enlarged_memory: outgrowing::enlarged_memory(self, id),
            name: self.node_name(id),
            path: self.node_path(id),
            items: self.item_numbers(id),
            origin: self.origin(id).into(),
            runs_once: self.nodes[id].step().contents.has(Contents::ONCE),
            runs_commands: self.nodes[id].step().contents.has(Contents::COMMAND),
            step: (body, self.frames[self.nodes[id].frame].depth),
            followers: self.items_foreseen(id, usize::MAX).filter(|_| is_on_engine).map(|count| count as u32),
            supply: self.supply_while_waiting(id),
            pooled_inputs: self.pooled_inputs(id).len(),
            has_unending_supply: self.has_unending_supply(id),
            is_unending: self.is_unending_user(id),
            is_endless: self.is_endless_user(id),
            leaders: self.leaders_of(id),
            dormant: self.dormant_runner(id),
            has_dormant_once: self.has_dormant_once(id, body),
            feeds_once: self.feeds_once(id),
            may_queue: self.may_queue(id),
            has_input: has_input(self, id),
            may_race: self.may_race(id),
            kind: (self.frames[self.nodes[id].frame].plan_id, self.nodes[id].index),
            nests: self.plans[&body].steps.iter().any(|step| step.contents.has(Contents::HAND_OFF)),
        }
    }

    /// Stops whatever attempt there is. What its consumers have received stays good until it is contradicted.
    pub(super) fn unplace(&mut self, id: NodeId) {
        self.set_done(id, false);
        let site = std::mem::replace(&mut self.scope(id).site, Site::Nowhere);
        self.leave_site(id, site);
        self.nodes[id].checkpoints.clear();
        self.nodes[id].outs.iter().for_each(|&out| self.streams.set_source(out, Source::Unknown));
    }

    pub(super) fn on_placement_event(&mut self, event: Event) {
        match event {
            Event::PoolDue(pool) => self.agenda.defer(Deferred::Pool(pool)),
            Event::Room { each } => self.wake(KeyData::from_ffi(each).into()),
            Event::Gone(engine) => {
                self.instalments.forget(engine);
                self.streams.on_gone(engine);
            }
            Event::Adopted(peer) => self.streams.add_child(peer),
            Event::Silent(engine) => self.streams.on_silent(engine),
            Event::Dismissed { is_place_wanted } => self.streams.close(is_place_wanted),
            Event::Recalled => self.streams.recall(),
            Event::RemnantGone => {
                self.wake_unstarted_commands();
                let finished = self.guests.values().copied().filter(|&frame| self.frames[frame].unfinished == 0);
                Vec::from_iter(finished).into_iter().for_each(|frame| self.review(frame));
            }
            Event::Unplaced(it)
            | Event::Placed(it)
            | Event::MayMove(it)
            | Event::Dequeued(it)
            | Event::MayRecall(it)
            | Event::UnderstudyPlaced(it)
            | Event::UnderstudyDropped(it)
            | Event::Promoted(it)
            | Event::Returned(it)
                if !self.hand_offs.contains_key(it) => {}
            Event::UnderstudyPlaced(hand_off) => self.add_understudy(hand_off),
            Event::UnderstudyDropped(hand_off) => {
                let senders = std::mem::take(&mut self.scope(self.hand_offs[hand_off]).understudy);
                self.remove_understudy(self.hand_offs[hand_off], senders);
            }
            Event::Promoted(hand_off) => self.follow_promotion(hand_off),
            Event::Returned(hand_off) => {
                self.unplace(self.hand_offs[hand_off]);
                self.reset(self.hand_offs[hand_off]);
            }
            Event::Dequeued(hand_off) => self.follow_queueing(hand_off),
            Event::MayRecall(hand_off) => self.consider_recall(hand_off),
            Event::Unplaced(hand_off) => {
                let id = self.hand_offs[hand_off];
                self.unplace(id);
                self.nodes[id].inputs().iter().for_each(|&input| self.streams.warn_of_holes(input));
            }
            Event::Placed(hand_off) => {
                let id = self.hand_offs[hand_off];
                self.scope(id).site = Site::Away;
                self.nodes[id].inputs().iter().for_each(|&input| self.streams.open_sender(input));
                self.follow_queueing(hand_off);
                fetching_ahead::end_errand(self, hand_off);
                self.agenda.defer(Deferred::Ship(hand_off));
            }
            Event::MayMove(it) if self.nodes[self.hand_offs[it]].done => self.placement.cancel_move(it),
            Event::MayMove(hand_off) => {
                self.flush_checkpoints();
                self.placement.complete_move(hand_off);
            }
        }
    }

    pub(super) fn ship(&mut self, hand_off: HandOffId) {
        let Some(attempt) = self.placement.begin_shipping(hand_off) else { return };
        let (id, role) = (self.hand_offs[self.placement.first_of(hand_off)], self.placement.role_of(hand_off));
        let (plan, is_understudy) = (self.scope(id).body, matches!(role, Role::Understudy { .. }));
        let senders = if is_understudy { self.scope(id).understudy.clone() } else { self.nodes[id].inputs().to_vec() };
        let (args, blocks) = self.arguments_to_send(id, hand_off, &senders);
        let inputs = senders.iter().map(|&sender| self.new_offer(sender).unwrap_or_default()).collect();
        let suspects = senders.iter().map(|&sender| self.suspect(self.streams.stream_of(sender))).collect();
        let place = self.body_place(id);
        let delegate = self.placement.delegate_of(hand_off).expect("it is placed");
        let (mut checkpoints, instalments) = self.pack_checkpoints(&place.path, delegate);
        // From a slow attempt's checkpoints a duplicate could succeed without the output that it is wanted for.
        let is_duplicate = is_understudy && !self.placement.is_doubted(self.placement.first_of(hand_off));
        if is_duplicate
            && instalments.is_empty()
            && checkpoints.clone().all(|update| matches!(update, Update::Checkpoints { .. }))
        {
            checkpoints = PackedUpdates::default();
        }
        let (plans, pooled) = (self.unsent_plans(hand_off, plan), self.placement.is_pooled(hand_off));
        let premises = self.inner_premises(id);
        if !is_understudy {
            self.scope(id).premises = premises;
        }
        let failures = self.placement.failures_in_pool(hand_off).filter(|_| self.is_one_retried_command(id));
        let lane = self.placement.lane_of(hand_off);
        let mut start = Start {
            lane,
            role,
            is_held: self.placement.hold(hand_off, attempt),
            premises,
            lengths: if plans.is_empty() { Default::default() } else { self.durations.inside(&place.name) },
            secrets: if plans.is_empty() { Vec::new() } else { self.secrets.values() },
            plans,
            plan,
            place,
            args,
            blocks,
            shared: self.names_to_send(id, hand_off, attempt),
            digest: 0,
            inputs,
            suspects,
            checkpoints,
            instalments: instalments.len() as u32,
            pooled,
            failures,
            earlier_failures: self.failures_in(id).into_iter().collect(),
            keepsakes: self.keepsakes_in(id),
        };
        self.owe_instalments(delegate, instalments);
        start.digest = start.compute_digest(attempt);
        self.placement.tell_delegate(hand_off, ToDelegate::Start(Box::new(start)));
    }

    /// Whether starting the scope again costs no more than a retry would.
    fn is_one_retried_command(&self, id: NodeId) -> bool {
        let step = self.nodes[id].step();
        let others = [Contents::EACH, Contents::SINK, Contents::ONCE];
        if !step.contents.has(Contents::RETRIES) || others.into_iter().any(|kind| step.contents.has(kind)) {
            return false;
        }
        let Op::Scope { mut body, .. } = step.node.op else { return false };
        loop {
            let steps = self.plans[&body].steps.iter();
            let mut working =
                steps.filter(|step| step.contents.has(Contents::COMMAND) || step.contents.has(Contents::HAND_OFF));
            match (working.next().map(|step| &step.node.op), working.next()) {
                (Some(Op::Command(_)), None) => return true,
                (Some(&Op::Scope { body: inner, place: Place::Here }), None) => body = inner,
                _ => return false,
            }
        }
    }

    /// The plan and all that it runs, less what the delegate has.
    fn unsent_plans(&mut self, hand_off: HandOffId, plan: PlanId) -> Vec<(PlanId, Arc<Plan>)> {
        let (mut unsent, mut needed) = (Vec::new(), vec![plan]);
        while let Some(id) = needed.pop() {
            if self.placement.delegate_lacks(hand_off, id) {
                needed.extend(self.plans[&id].bodies());
                unsent.push((id, self.plans[&id].clone()));
            }
        }
        unsent
    }

    pub(super) fn new_offer(&mut self, sender: ReaderId) -> Option<Source> {
        let stream = self.streams.stream_of(sender);
        let is_local = !self.streams.is_inbound(stream);
        let unplaced = matches!(self.producers[stream], Producer::Node(node) if is_local && self.is_unplaced(node));
        self.streams.new_offer(sender, unplaced)
    }

    /// Tells the consumers on other engines where the stream is, if that has changed.
    pub(super) fn announce(&mut self, stream: StreamId) {
        for sender in self.streams.senders_to_announce(stream) {
            match self.consumers[sender] {
                Consumer::Node(id) => {
                    let shipped = self.scope(id).hand_off.filter(|&hand_off| self.placement.is_shipped(hand_off));
                    if let Some((hand_off, source)) = shipped.and_then(|it| Some((it, self.new_offer(sender)?))) {
                        let port = self.nodes[id].inputs().iter().position(|&it| it == sender).expect("it reads it");
                        self.placement.tell_delegate(hand_off, ToDelegate::Input { port: port as u32, source });
                    }
                }
                Consumer::Understudy(id) => self.announce_to_understudy(id, sender),
                // Otherwise going to another engine would take something back.
                Consumer::Output(frame, _) if self.is_queued_guest(frame) => {}
                Consumer::Output(frame, _) if self.withholds_output(frame) => {
                    if self.streams.is_asking(sender) {
                        self.need_readers(frame);
                    }
                }
                Consumer::Output(frame, port) => {
                    if let Some(source) = self.new_offer(sender) {
                        self.tell_owner(frame, ToOwner::Output { port, source });
                    }
                }
            }
        }
    }

    /// A reader needs data whose producer had finished on another engine.
    pub(super) fn revive_source(&mut self, stream: StreamId) {
        match self.producers[stream] {
            Producer::Port(frame, port) => self.tell_owner(frame, ToOwner::NeedInput { port }),
            Producer::Node(id) => match &self.nodes[id].state {
                State::Finished { .. } => self.reset(id),
                State::Scope(scope) if let Some(hand_off) = scope.hand_off => {
                    let port = self.nodes[id].port_of(stream) as u32;
                    self.placement.tell_delegate(hand_off, ToDelegate::NeedOutput { port });
                }
                _ => {}
            },
            // A linked item's frame has been dropped since.
            Producer::Item(..) => {}
        }
    }

    pub fn on_delegate_news(&mut self, engine: EngineId, attempt: u64, news: ToOwner) {
        if let ToOwner::Stopped = news {
            self.placement.remove_remnant(Remnant::Attempt { engine, attempt });
        }
        let Some(hand_off) = self.placement.hand_off_of(attempt) else { return };
        let id = self.hand_offs[self.placement.first_of(hand_off)];
        if let ToOwner::Checkpoints { .. } | ToOwner::Aligned { .. } | ToOwner::Commit(_) | ToOwner::Keepsake(_) = news
        {
            self.placement.note_advance(hand_off, !matches!(news, ToOwner::Checkpoints { .. }));
        }
        let node = &self.nodes[id];
        match news {
            ToOwner::Succeeded => self.placement.on_succeeded(hand_off),
            ToOwner::Stalled => self.placement.on_stalled(hand_off),
            ToOwner::Withdrawn => self.placement.on_withdrawn(hand_off),
            ToOwner::Output { port, source } => self.streams.set_source(node.outs[port as usize], source),
            ToOwner::NeedInput { port } => self.streams.on_need(node.inputs()[port as usize]),
            ToOwner::Checkpoints { updates, urgent } => self.take_updates(node.frame, updates, urgent),
            ToOwner::Aligned { checkpoint, worked, may_hold } if checkpoint.done => {
                self.nodes[id].worked = worked.min(WORK_MAX);
                super::each::relief::note_finished(self, hand_off, id, &checkpoint);
                let host = self.placement.peer_of(hand_off).map(|peer| peer.address.ip());
                host.into_iter().for_each(|host| ranking::note_host(self, id, host));
                self.placement.credit_delegate(hand_off);
                self.placement.note_finished(hand_off, may_hold);
                self.placement.on_succeeded(hand_off);
                self.on_attempt_finished(id, Arc::unwrap_or_clone(checkpoint));
            }
            ToOwner::Aligned { checkpoint, .. } => self.checkpoint_scope(id, Arc::unwrap_or_clone(checkpoint)),
            ToOwner::Commit(commit) => self.pass_commit(node.frame, Some(id), commit),
            ToOwner::Keepsake(keepsake) => {
                if let Keepsake::Token(token, Kept::Process) = &keepsake {
                    let body = self.scope(id).body;
                    self.placement.note_token(hand_off, token, self.is_of_once(id, body, token));
                }
                self.pass_keepsake(id, keepsake);
            }
            ToOwner::Failures { path, count } => self.pass_failures(id, path, count),
            ToOwner::Failed(outcome) => self.fail_frame(node.frame, *outcome),
            ToOwner::Lengths(seen) => self.durations.add_seen(seen),
            ToOwner::Outgrown => outgrowing::enlarge(self, id, hand_off),
            ToOwner::Retry => self.placement.retry_elsewhere(hand_off),
            ToOwner::TurnOver { length, round_trip } => self.placement.on_turn_over(hand_off, length, round_trip),
            ToOwner::GivenBack => self.placement.on_given_back(hand_off),
            ToOwner::Stopped => unreachable!("its attempt has ended"),
            ToOwner::Displaced => self.placement.replace_delegate(hand_off),
        }
    }

    fn on_attempt_finished(&mut self, id: NodeId, checkpoint: Checkpoint) {
        let checkpoint = self.with_blocks(id, checkpoint);
        self.halt(id);
        for (port, &out) in self.nodes[id].outs.iter().enumerate() {
            self.streams.set_source(out, Source::Ended { ending: checkpoint.ending(port), settled: false });
        }
        self.stand_in(id, &checkpoint);
    }

    /// Tells the root how far a command has got. Of an `each`, the first item speaks for all.
    pub(super) fn report_milestone(&mut self, id: NodeId, milestone: Milestone) {
        let is_cache_request = matches!(&self.nodes[id].state, State::Command(run) if run.is_mere_cache_request());
        if !self.single && !is_cache_request && self.item_numbers(id).iter().all(|&number| number == 0) {
            self.outbox.tell_root(ToRoot::Reached { name: self.node_name(id), milestone });
        }
    }

    /// Takes in what a child makes, so that it can end before its readers do.
    pub(super) fn unload(&mut self, engine: EngineId) {
        self.placement.recall_from_member(engine);
        for hand_off in self.placement.hand_offs_on(engine) {
            self.nodes[self.hand_offs[hand_off]].outs.iter().for_each(|&out| self.streams.take_in(out));
        }
    }

    /// Tells the root if a child can't be unloaded.
    pub fn report_full_spool(&mut self) {
        let is_stuck = |&&id: &&NodeId| self.nodes[id].outs.iter().any(|&out| self.streams.cannot_take_in(out));
        if let Some(&id) = self.hand_offs.values().find(is_stuck) {
            self.outbox.tell_root(ToRoot::SpoolFull(self.node_name(id)));
        }
    }

    /// Keeps what a child reads. What other engines make of it is taken in too, so that they can end meanwhile.
    pub(super) fn keep_inputs(&mut self, engine: EngineId) {
        for hand_off in self.placement.hand_offs_on(engine) {
            for &reader in self.nodes[self.hand_offs[hand_off]].inputs() {
                let stream = self.streams.stream_of(reader);
                self.streams.deposit(stream);
                let hands_off = |node: NodeId| self.nodes[node].step().contents.has(Contents::HAND_OFF);
                if self.streams.is_inbound(stream)
                    || matches!(self.producers[stream], Producer::Node(node) if hands_off(node))
                {
                    self.streams.take_in(stream);
                }
            }
        }
    }

    /// Starts moving the scopes here whose name is, or ends in, `name`. Says whether there are any.
    pub(super) fn move_named(&mut self, name: &str) -> bool {
        let suffix = format!("/{name}");
        let movable = self.nodes.iter().filter(|&(id, node)| {
            let step = &node.step().node;
            let placeable = matches!(&step.op, Op::Scope { place, .. } if *place != Place::Root)
                // Only its commands leave, since only they take what it asks for with them.
                && (matches!(step.op, Op::Scope { place: Place::Deferred, .. }) || self.deferring(id).is_none());
            // A pool's users stay with it.
            let placeable = placeable && (pool_name(step).is_some() || !node.step().contents.has(Contents::POOLED));
            let running =
                matches!(node.state, State::Scope(_)) && !node.done && !self.feeding.holds(id) && !self.dry.holds(id);
            // Elsewhere it would start out of turn.
            let running = running && self.has_turn(id) && !self.is_understudy(self.top_of(id));
            // A block on a named pool goes by the name of its `let`, which stays.
            let is_named = !step.label.is_empty() || pool_name(step).is_some();
            placeable && running && is_named && format!("/{}", self.node_name(id)).ends_with(&suffix)
        });
        let movable: Vec<NodeId> = movable.map(|(id, _)| id).collect();
        for &id in &movable {
            // A race is judged by the commands on this engine, so all of its guest moves.
            if self.is_contested(self.top_of(id)) {
                self.placement.leave();
                continue;
            }
            let hand_off = self.scope(id).hand_off.unwrap_or_else(|| {
                let subgraph = self.subgraph(id);
                let hand_off = self.placement.adopt_local(subgraph, self.needs_around(id).unwrap_or_default());
                self.attach(id, hand_off)
            });
            self.placement.move_on_request(hand_off);
        }
        !movable.is_empty()
    }

    pub(super) fn pool_for(&mut self, id: NodeId, needs: Needs, size: usize, slots: usize) -> PoolId {
        let node = &self.nodes[id];
        let (mut lifetime, mut width, mut last_items) = (PoolLifetime::Item, 1_usize, None);
        // The pool that stands in for a deferred `on engine()` is that hand-off's alone.
        let limit =
            self.deferring(id).filter(|_| matches!(node.step().node.op, Op::Scope { place: Place::Deferred, .. }));
        let limit = limit.map(|outer| self.nodes[outer].frame);
        let mut foreseen = self.items_foreseen(id, size).filter(|_| limit.is_none()).unwrap_or(0);
        let (mut steps, mut call) = (vec![node.index], String::new());
        for frame in self.ancestry(node.frame).take_while(|&frame| Some(frame) != limit) {
            if let Parent::Scope { node, .. } | Parent::Item { node, .. } = self.frames[frame].parent {
                steps.push(self.nodes[node].index);
            }
            match &self.frames[frame].parent {
                &Parent::Item { node, .. } => {
                    lifetime = PoolLifetime::Each { each: pool_owner(node), innermost: lifetime == PoolLifetime::Item };
                    (width, last_items) = (width.saturating_mul(self.width_of(node) as usize), self.last_items(node));
                }
                Parent::Guest(guest) if guest.pooled => {
                    (lifetime, call) = (PoolLifetime::Engine, blank_items(&guest.place.name))
                }
                _ => {}
            }
        }
        let mut step = (self.frames[self.frames[node.frame].top].plan_id, steps, call);
        if let Some(name) = pool_name(&node.step().node) {
            (lifetime, step, width, last_items) =
                (self.declaration(node.frame, name), Default::default(), usize::MAX, None);
            foreseen = if node.step().contents.has(Contents::DEFERS) { foreseen } else { size };
        }
        let item = self.item_with_all_commands_in(id);
        if let (Some((each, number)), PoolLifetime::Named { .. }) = (item, lifetime) {
            let places = fetching_ahead::places_ahead(self, id, self.width_of(each), size.saturating_mul(slots));
            self.add_places_ahead(each, number, places);
        }
        let item = item.filter(|_| matches!(lifetime, PoolLifetime::Each { innermost: true, .. }));
        item.into_iter().for_each(|(each, number)| self.note_item_in_pool(each, number));
        let (keeps_width, is_unordered) = (item.is_some(), self.is_in_unordered_pool(id));
        let (min, idle, has_workers) = self.shrinking_of(id);
        self.placement.pool_for(PoolUse {
            step,
            lifetime,
            needs,
            size,
            slots,
            min,
            idle,
            has_workers,
            width,
            is_unordered,
            foreseen,
            keeps_width,
            last_items,
            claim: claim_of(self, id),
        })
    }

    /// Tells the pools of an `each` whether more items may come.
    pub(super) fn limit_pools(&mut self, each: NodeId) {
        if !super::each::has_items_to_start(self, each) {
            self.placement.drop_claims(pool_owner(each));
        }
        self.placement.set_last_items(pool_owner(each), self.last_items(each));
    }

    pub(super) fn release_pools(&mut self, id: NodeId) {
        if matches!(self.nodes[id].step().node.op, Op::Each { .. }) {
            self.placement.release_pools(pool_owner(id));
        }
    }
}
