//! Gives each task, and each event of the parts below, to the code that handles it.

use super::agenda::{Deferred, Task};
use super::each::{Editor, Keeper, Lack};
use super::{Consumer, Event, Execution, Producer};
use crate::streams::{self, Backlog, StreamId};
use crate::wire::{FromRoot, ToRoot};
use crate::{Action, EngineId, Outcome, Status, Time};

impl Execution {
    pub(super) fn diverge(&mut self, stream: crate::streams::StreamId) {
        let message = "it is meant to be repeatable, but gave different data when it ran again";
        let name = self.suspect(stream).unwrap_or_else(|| self.stream_name(stream));
        self.fail(Outcome::of(&name, Status::Diverged, message));
    }

    pub fn begin_turn(&mut self, now: Time) {
        self.now = now;
        self.streams.set_time(now);
        self.placement.set_time(now);
        self.agenda.begin_turn();
    }

    pub fn tick(&mut self) {
        if self.streams.is_cover_due() {
            self.streams.review_cover(super::stakes::of(self));
        }
        self.streams.tick();
        self.watch_hand_offs();
        self.placement.review_outlooks();
        super::each::relief::review(self);
        self.review_stalls();
        self.review_feeding();
        self.wake_askers();
        self.review_waiters();
        self.flush_on_time();
        self.consider_due_copies();
        self.explain_held_gates();
        while let Some((_, node)) = self.alarms.pop_front_if(|(due, _)| *due <= self.now) {
            self.wake(node);
        }
    }

    pub(super) fn set_alarm(&mut self, due: Time, node: super::NodeId) {
        self.alarms.insert(self.alarms.partition_point(|(other, _)| *other <= due), (due, node));
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let alarms = [&self.alarms, &self.held_gates].map(|alarms| alarms.front().map(|it| it.0));
        let others = [self.streams.poll_timeout(), self.flush.poll_timeout(), self.copies_due.front().map(|it| it.0)];
        alarms
            .into_iter()
            .chain(others)
            .chain([self.feeding.poll_timeout(), self.askers.poll_timeout(), self.waiters.poll_timeout()])
            .flatten()
            .min()
    }

    pub fn has_work(&self) -> bool {
        !self.agenda.is_empty() || self.streams.has_shelf_work()
    }

    /// Does one thing, if there is any to do in this turn.
    pub fn work(&mut self) -> bool {
        if let Some(task) = self.agenda.next_task() {
            match task {
                Task::Node(node) => self.run_node(node),
                Task::Stream(stream) => {
                    self.streams.serve(stream);
                    self.follow_pooled_input(stream);
                    self.follow_dry_input(stream);
                    self.follow_input(stream);
                }
                Task::Frame(frame) => self.review_frame(frame),
            }
        } else if let Some(deferred) = self.agenda.next_deferred() {
            match deferred {
                Deferred::Announce(stream) => self.announce(stream),
                Deferred::Ship(hand_off) => self.ship(hand_off),
                Deferred::PassTurn(guest) if self.frames.contains_key(guest) => self.pass_turn_if_done(guest),
                Deferred::PassTurn(_) => {}
                Deferred::FetchAhead(hand_off) => super::fetching_ahead::tell_berth(self, hand_off),
                Deferred::Pool(pool) => self.placement.serve_pool(pool),
            }
        } else if self.streams.has_shelf_work() {
            self.streams.serve_shelf();
        } else if self.placement.is_holding() && !self.streams.is_needed() {
            self.placement.report_empty();
        } else if self.flush.is_urgent() {
            self.flush_checkpoints();
        } else {
            return self.report_if_saved() || self.report_stopped_live_command() || self.serve_waiters();
        }
        true
    }

    /// Follows the events of the parts below. It must come after every call that changes them, before any other.
    pub fn catch_up(&mut self) {
        loop {
            if let Some(event) = self.placement.poll_event() {
                self.on_placement_event(event);
            } else if let Some(event) = self.streams.poll_event() {
                self.on_stream_event(event);
            } else {
                break;
            }
        }
        let (pending, is_mostly_waiting) = (self.placement.pending(), self.placement.is_mostly_waiting());
        self.streams.set_backlog(Backlog { pending, is_mostly_waiting });
        self.review_tables();
        self.streams.set_buffer_bytes(self.budget.buffer_bytes());
        let produced = self.streams.take_produced_bytes();
        self.agenda.spend(produced);
        self.has_worked |= produced > 0;
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The engine is gone.
    pub fn forget(&mut self, engine: EngineId) {
        self.streams.on_gone(engine);
        self.placement.forget(engine);
    }

    /// Its own actions, and those of the parts below.
    pub fn poll_action(&mut self) -> Option<Action> {
        super::Jobs::review(self);
        self.outbox.poll().or_else(|| self.streams.poll_action()).or_else(|| self.placement.poll_action())
    }

    /// Whether it has got on since this was last asked.
    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_worked) || self.has_working_command()
    }

    fn on_stream_event(&mut self, event: streams::Event) {
        use streams::Event::*;
        match event {
            Due(stream) => self.agenda.push(Task::Stream(stream)),
            Unannounced(stream) => self.agenda.defer(Deferred::Announce(stream)),
            Fetched => Keeper::review_all(self),
            Missed => Keeper::follow_losses(self),
            Claimed(engine) => self.placement.note_holder(engine),
            Stranded(reader) => {
                if let Some(&Consumer::Node(node)) = self.consumers.get(reader) {
                    match self.spare_copy_of(node) {
                        Some(copy) => self.give_up_copy(copy),
                        None => Editor::strand(self, node, Lack::Sure),
                    }
                }
            }
            Holed(stream) => {
                if let Some(&Producer::Node(node)) = self.producers.get(stream) {
                    Editor::strand(self, node, Lack::Likely);
                }
            }
            Refused(peer, why) => self.events.push_back(Event::Refused(peer, why)),
            Readable(reader) | Checked(reader) | RolledBack(reader) | Delivering(reader) => {
                if let Some(&Consumer::Node(node)) = self.consumers.get(reader) {
                    self.stir_link(node, reader);
                }
                match (event, self.consumers.get(reader)) {
                    (Readable(_), Some(&Consumer::Node(node))) => self.wake(node),
                    (Checked(_), Some(&Consumer::Node(node))) => self.follow_settled_reader(node, reader, 0),
                    (RolledBack(_), Some(&Consumer::Node(node))) if self.streams.rollback(reader).is_some() => {
                        self.set_done(node, self.nodes[node].frozen);
                        self.wake(node);
                    }
                    (Delivering(_), Some(&Consumer::Output(frame, _))) => self.review(frame),
                    _ => {}
                }
            }
            Settled(stream, _)
            | Writable(stream)
            | Missing(stream, _)
            | SourceNeeded(stream)
            | Diverged(stream)
            | Overflowed(stream)
            | NoRoomForTurns(stream)
            | NoRoomToCompare(stream)
            | RemadeTooOften(stream, _)
                if !self.streams.contains(stream) => {}
            Asked(stream, _) if !self.streams.contains(stream) => {}
            Asked(stream, insists) => self.on_asked(stream, insists),
            Writable(stream) => {
                if let Producer::Node(node) | Producer::Item(node, _) = self.producers[stream] {
                    self.wake_producer(node);
                }
            }
            Missing(stream, offset) => match self.producers[stream] {
                Producer::Node(node) => self.rewind_node(node, stream, offset),
                Producer::Item(node, number) if self.is_linked(node) => self.remake_for_link(node, number, stream),
                Producer::Item(node, number) => self.reread_item(node, number),
                Producer::Port(..) => unreachable!("a port is inbound"),
            },
            Settled(stream, from) => self.on_settled(stream, from),
            SourceNeeded(stream) => self.revive_source(stream),
            Diverged(stream) => self.diverge(stream),
            Overflowed(stream) => self.fail_for_overflow(stream),
            NoRoomForTurns(stream) => {
                let message = format!(
                    "there is no engine for its reader while it runs, and the spool ({} bytes) can't hold its output until \
                     there is: raise --spool, or give the run more engines",
                    self.streams.spool_quota()
                );
                self.fail(Outcome::of_full_spool(&self.stream_name(stream), &message));
            }
            NoRoomToCompare(stream) => self.on_no_room_to_compare(stream),
            RemadeTooOften(stream, times) => {
                let message =
                    format!("its output was made again {times} times, and each time the spool lost part of it");
                self.fail(Outcome::of_full_spool(&self.stream_name(stream), &message));
            }
        }
    }

    fn fail_for_overflow(&mut self, stream: StreamId) {
        let cause = if self.streams.has_filled_disk() { ". The disk that the spool is on is full" } else { "" };
        let message = format!(
            "one reader of this connection fell behind another by more than the spool holds ({} bytes), and the data \
             can't be made again{cause}",
            self.streams.spool_quota()
        );
        self.fail(Outcome::of_full_spool(&self.stream_name(stream), &message));
    }

    /// Takes all that the root says, except that this engine is to end.
    pub fn on_root_message(&mut self, message: FromRoot) {
        match message {
            FromRoot::Assigned { want, engine, is_woken } => self.placement.on_assigned(want, engine, is_woken),
            FromRoot::Revoked { engine, reason, charged } => self.placement.lose_child(engine, reason, charged),
            FromRoot::Vacate { engine } => self.placement.vacate(engine),
            FromRoot::Frozen { id } if super::freezing::is_for_rewind(id) => self.on_frozen(id),
            FromRoot::Frozen { id } => self.placement.on_frozen(id),
            FromRoot::Gone(mut engines) => {
                engines.retain(|&engine| self.placement.is_peer(engine));
                engines.into_iter().for_each(|engine| self.forget(engine));
            }
            FromRoot::CopyRate(rate) => self.copy_rate = Some(rate),
            FromRoot::EngineLife(life) => self.streams.set_engine_life(life),
            FromRoot::EventsLag(do_lag) => self.note_lag_of_events(do_lag),
            FromRoot::Cleared { engine } => self.placement.on_cleared(engine),
            FromRoot::GpusShort(kinds) => self.placement.on_gpus_short(&kinds),
            FromRoot::Shed => self.placement.shed_idle_members(),
            FromRoot::Expectant { engine } => self.placement.excuse_child(engine),
            FromRoot::Unload { engine } => self.unload(engine),
            FromRoot::KeepInputs { engine } => self.keep_inputs(engine),
            FromRoot::GiveWay { engines, keep } => self.placement.on_give_way(engines, keep),
            FromRoot::GiveBack { engine } => self.placement.give_back(engine),
            FromRoot::Claimed { id } => self.on_claimed(id),
            FromRoot::ClaimAgain { id } => self.on_claim_again(id),
            FromRoot::ClaimLater { id } => self.on_claim_later(id),
            FromRoot::Spent { id, may_thaw } => self.on_spent(id, may_thaw),
            FromRoot::ForgetTokens(spent) => self.forget_tokens(&spent),
            FromRoot::Logged { id, place } => self.on_logged(id, place),
            FromRoot::LogMended { id, place } => self.tell_tape(id, crate::TapeOrder::LogMended(place)),
            FromRoot::Image { id, image } => self.on_image(id, image),
            FromRoot::Secrets { id, values } => self.on_secrets(id, values),
            FromRoot::Committed { id, accepted } => self.on_committed(id, accepted),
            FromRoot::StopLive(path) => self.stop_live_command(path),
            FromRoot::SaveLastOutput => self.begin_saving(),
            FromRoot::Report { query } => {
                let (buffered_bytes, spooled_bytes) = self.streams.held_bytes();
                let (holds_failure, parts) = (self.holds_failure(), self.parts());
                self.outbox.tell_root(ToRoot::Report { query, buffered_bytes, spooled_bytes, holds_failure, parts });
            }
            FromRoot::Move { query, name } => {
                let found = self.move_named(&name);
                self.outbox.tell_root(ToRoot::Moving { query, found });
            }
            FromRoot::Shutdown { .. } | FromRoot::StopCommands | FromRoot::Rest | FromRoot::Reprieve { .. } => {
                unreachable!("the engine itself takes these")
            }
        }
    }
}
