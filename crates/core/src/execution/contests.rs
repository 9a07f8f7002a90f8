//! The delegate's side of a hand-off that has two attempts, or may get a second.
//!
//! An understudy keeps all its news back until it is promoted. Unrepeatable output is kept back by the first attempt too,
//! until its commands have succeeded: otherwise a second attempt's win would take back all that had read it.

use super::agenda::Deferred;
use super::{Consumer, Execution, FrameId, NodeId, Parent};
use crate::plan::{Contents, PlanId};
use crate::streams::StreamId;
use crate::wire::{Role, Start, ToOwner};
use offshoot_graph::{CommandOption, Op, Place};

#[derive(Debug)]
pub(super) struct Contest {
    role: Role,
    /// A worker prints nothing before its end. If that is kept back too, it goes to the owner with word of the end, and is
    /// safe before the worker has its next item.
    answers_whole: bool,
    /// Whether its outputs run ahead into the spool, and its owner isn't told where they are.
    withholds: bool,
    has_succeeded: bool,
    /// Whether it can't go on without its readers.
    needs_readers: bool,
    /// An understudy's.
    news: Vec<ToOwner>,
}

impl Execution {
    fn contest(&self, top: FrameId) -> Option<&Contest> {
        let Parent::Guest(guest) = &self.frames.get(top)?.parent else { return None };
        guest.contest.as_deref()
    }

    fn contest_mut(&mut self, top: FrameId) -> Option<&mut Contest> {
        let Parent::Guest(guest) = &mut self.frames[top].parent else { return None };
        guest.contest.as_deref_mut()
    }

    /// Comes before the guest's frame starts.
    pub(super) fn new_contest(&self, start: &Start) -> Option<Box<Contest>> {
        let (role, answers_whole) = (start.role, start.lane.is_some() && self.has_only_workers(start.plan));
        let (withholds, has_succeeded, needs_readers, news) = Default::default();
        let contest = Contest { role, answers_whole, withholds, has_succeeded, needs_readers, news };
        (role != Role::Sole || answers_whole).then(|| Box::new(contest))
    }

    fn has_only_workers(&self, plan: PlanId) -> bool {
        let mut commands = self.plans[&plan].own_steps().filter(|step| step.contents.has(Contents::COMMAND));
        commands.all(|step| match &step.node.op {
            Op::Command(command) => command.has(CommandOption::Worker),
            &Op::Scope { body, place: Place::Here } => self.has_only_workers(body),
            _ => false,
        })
    }

    /// Sets the guest's connections as its role has them.
    pub(super) fn follow_role(&mut self, top: FrameId) {
        let Some(&Contest { role, has_succeeded, answers_whole, .. }) = self.contest(top) else { return };
        let plan = &self.frames[top].plan;
        // What may only end when its readers stop can't wait for its end.
        let is_unending = plan.outputs.iter().any(|&wire| plan.wires[wire as usize].risks.has(Contents::UNCHECKED));
        let varies = plan.own_steps().any(|step| step.differs_by_attempt());
        let withholds = match role {
            Role::Sole | Role::Contender if answers_whole => !has_succeeded,
            Role::Sole => false,
            Role::Contender => varies && !is_unending && !has_succeeded,
            Role::Understudy { is_racing } => is_racing,
        };
        // Readers may have had references to what the first attempt made, and will lose those with it.
        if role == (Role::Understudy { is_racing: true }) && self.has_commands(top) {
            self.guest(top)
                .senders
                .clone()
                .into_iter()
                .for_each(|it| self.streams.keep_whole(self.streams.stream_of(it)));
        }
        self.set_withholding(top, withholds);
        let is_hoarded = matches!(role, Role::Understudy { .. });
        self.guest_inputs(top).into_iter().for_each(|input| self.streams.set_hoarded(input, is_hoarded));
    }

    fn has_commands(&self, top: FrameId) -> bool {
        self.frames[top].plan.own_steps().any(|step| step.contents.has(Contents::COMMAND))
    }

    fn set_withholding(&mut self, top: FrameId, withholds: bool) {
        let contest = self.contest_mut(top).expect("it is in one");
        if std::mem::replace(&mut contest.withholds, withholds) == withholds {
            return;
        }
        for sender in self.guest(top).senders.clone() {
            let stream = self.streams.stream_of(sender);
            self.streams.set_eager(stream, withholds);
            self.agenda.defer(Deferred::Announce(stream));
        }
    }

    pub(super) fn is_contested(&self, top: FrameId) -> bool {
        self.contest(top).is_some()
    }

    pub(super) fn is_understudy(&self, top: FrameId) -> bool {
        self.contest(top).is_some_and(|contest| matches!(contest.role, Role::Understudy { .. }))
    }

    /// Whether it is an understudy whose commands may not start.
    pub(super) fn stands_by(&self, top: FrameId) -> bool {
        self.contest(top).is_some_and(|contest| contest.role == Role::Understudy { is_racing: false })
    }

    pub(super) fn withholds_output(&self, top: FrameId) -> bool {
        self.contest(top).is_some_and(|contest| contest.withholds)
    }

    /// Gives the news back, unless it must wait for a promotion.
    pub(super) fn keep_back(&mut self, top: FrameId, news: ToOwner) -> Option<ToOwner> {
        if !self.is_understudy(top) {
            return Some(news);
        }
        self.contest_mut(top).expect("it is in one").news.push(news);
        None
    }

    pub(super) fn on_race(&mut self, top: FrameId) {
        if self.stands_by(top) {
            self.contest_mut(top).expect("it is in one").role = Role::Understudy { is_racing: true };
            self.follow_role(top);
            self.wake_all_in(top);
        }
    }

    pub(super) fn on_promoted(&mut self, top: FrameId, role: Role) {
        if !self.is_understudy(top) {
            return;
        }
        let contest = self.contest_mut(top).expect("it is in one");
        contest.role = role;
        let news = std::mem::take(&mut contest.news);
        news.into_iter().for_each(|news| self.tell_owner(top, news));
        self.follow_role(top);
        self.wake_all_in(top);
    }

    fn wake_all_in(&mut self, top: FrameId) {
        let nodes = self.nodes.iter().filter(|(_, node)| self.frames[node.frame].top == top).map(|(id, _)| id);
        nodes.collect::<Vec<_>>().into_iter().for_each(|id| self.wake(id));
        self.review(top);
    }

    /// A command in the guest has exited or finished.
    pub(super) fn note_contest_step(&mut self, id: NodeId) {
        let top = self.top_of(id);
        if self.is_contested(top) {
            self.review(top);
            self.agenda.defer(Deferred::PassTurn(top));
        }
    }

    /// Output that is kept back has no more room, or must have an answer from its readers.
    pub(super) fn need_readers(&mut self, top: FrameId) {
        self.contest_mut(top).expect("it withholds its output").needs_readers = true;
        self.review(top);
    }

    /// If a stream is full because its guest keeps it back, whether it is to run ahead into the spool all the same.
    pub(super) fn review_withheld(&mut self, stream: StreamId) -> Option<bool> {
        let &Consumer::Output(top, _) = self.consumers.get(self.streams.slow_reader(stream)?)? else { return None };
        let withholds = self.withholds_output(top);
        if withholds && self.streams.is_out_of_room(stream) {
            self.need_readers(top);
        }
        (withholds || self.is_understudy(top)).then_some(withholds)
    }

    /// Tells of its success, and lets out what it may no longer keep back.
    pub(super) fn review_contest(&mut self, top: FrameId) {
        let Some(&Contest { has_succeeded: false, needs_readers, withholds, .. }) = self.contest(top) else { return };
        let has_ended =
            if self.has_commands(top) { self.have_commands_exited(top) } else { self.frames[top].unfinished == 0 };
        let has_ended = has_ended && !self.stands_by(top) && !self.is_queued_guest(top);
        let (guest, is_understudy) = (self.guest(top).id, self.is_understudy(top));
        if has_ended || (needs_readers && !is_understudy) {
            self.contest_mut(top).expect("it is in one").has_succeeded = true;
            self.placement.tell_owner(guest, ToOwner::Succeeded);
            self.set_withholding(top, withholds && is_understudy);
        } else if needs_readers && withholds {
            self.placement.tell_owner(guest, ToOwner::Stalled);
            self.set_withholding(top, false);
        }
    }

    /// Leaves the hand-off to its first attempt.
    pub(super) fn withdraw(&mut self, top: FrameId) {
        let guest = self.guest(top).id;
        self.placement.tell_owner(guest, ToOwner::Withdrawn);
        self.drop_guest(top);
    }
}
