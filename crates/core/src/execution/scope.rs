//! A scope runs a plan on its own streams: here, or on another engine. Its neighbours can't tell which.

use super::evaluator::Evaluator;
use super::retries::Failures;
use super::{Execution, FrameId, NodeId, Parent, Producer, State};
use crate::checkpoints::{Checkpoint, Variation};
use crate::placement::{HandOffId, Home};
use crate::plan::{Contents, PlanId, is_remote_path};
use crate::streams::{ReaderId, StreamId};
use crate::wire::Premises;
use offshoot_graph::{CommandOption, Expr, Op, Place, Value};
use offshoot_treatment::Fault;

/// Where a scope runs now.
#[derive(Clone, Copy, Debug)]
pub(super) enum Site {
    /// It waits for an engine.
    Nowhere,
    Here(FrameId),
    Away,
}

#[derive(Debug)]
pub(super) struct Scope {
    pub body: PlanId,
    pub args: Vec<Value>,
    pub site: Site,
    /// If it runs elsewhere, or is to.
    pub hand_off: Option<HandOffId>,
    /// As its delegate was last told them.
    pub premises: Premises,
    /// If a second attempt has an engine, the senders of its inputs.
    pub understudy: Vec<ReaderId>,
    pub failures: Failures,
}

impl Scope {
    pub fn new(body: PlanId, args: Vec<Value>) -> Self {
        let (premises, understudy, failures) = Default::default();
        Self { body, args, site: Site::Nowhere, hand_off: None, premises, understudy, failures }
    }
}

/// An option of a pool that is left out is an empty list.
fn is_given(option: &Expr) -> bool {
    !matches!(option, Expr::List(given) if given.is_empty())
}

impl Execution {
    pub(super) fn scope(&mut self, id: NodeId) -> &mut Scope {
        let State::Scope(scope) = &mut self.nodes[id].state else { unreachable!("it is a running scope") };
        scope
    }

    pub(super) fn hand_off_at(&self, id: NodeId) -> Option<HandOffId> {
        let State::Scope(scope) = &self.nodes[id].state else { return None };
        scope.hand_off
    }

    pub(super) fn begin_scope(
        &mut self,
        id: NodeId,
        body: PlanId,
        place: &Place,
        args: Vec<Value>,
        values: &Evaluator,
    ) -> Result<(), Fault> {
        super::outgrowing::refuse_once(self, id, place)?;
        if self.wait_if_dry(id, body) {
            self.nodes[id].charge_for_sending();
            self.nodes[id].state = State::Scope(Box::new(Scope::new(body, args)));
            return Ok(());
        }
        let home = match place {
            Place::Root => (!self.outbox.is_root() && !is_remote_path(&args)).then_some(Home::Root),
            Place::Deferred => self.deferred_home(id)?,
            // Only a miss counts as one of its pool's items.
            Place::Pool { needs, .. } if self.nodes[id].step().contents.has(Contents::DEFERS) && !self.single => {
                values.needs(needs).map(|_| None)?
            }
            _ => self.home_of(id, values)?.filter(|_| !self.nodes[id].step().contents.has(Contents::DEFERS)),
        };
        let Some(home) = home else {
            self.run_here(id, Scope::new(body, args), None);
            return Ok(());
        };
        self.nodes[id].charge_for_sending();
        self.nodes[id].state = State::Scope(Box::new(Scope::new(body, args)));
        self.hand_off_in_turn(id, home);
        Ok(())
    }

    /// Where a scope's `on` puts it.
    pub(super) fn home_of(&mut self, id: NodeId, values: &Evaluator) -> Result<Option<Home>, Fault> {
        let plan = self.nodes[id].plan.clone();
        Ok(match &plan.steps[self.nodes[id].index].node.op {
            Op::Scope { place: Place::Engine(needs) | Place::Pool { needs, .. }, .. }
                if self.single && needs.image.is_some() =>
            {
                values.needs(needs).map(|_| None)?
            }
            _ if self.single => None,
            Op::Scope { place: Place::Engine(needs), .. } => Some(Home::Engine(values.needs(needs)?)),
            Op::Scope { place: Place::Pool { needs, size, slots, shrinking, .. }, .. } => {
                shrinking.iter().filter(|expr| is_given(expr)).try_for_each(|expr| values.one(expr).map(drop))?;
                let (size, slots) = (values.at_least(1, "size", size)?, values.at_least(1, "slots", slots)?);
                Some(Home::Pool(self.pool_for(id, values.needs(needs)?, size as usize, slots as usize)))
            }
            _ => None,
        })
    }

    /// The `min` and `idle` of a hand-off's pool, and whether it asks a worker.
    pub(super) fn shrinking_of(&self, id: NodeId) -> (Option<usize>, Option<crate::Time>, bool) {
        let is_worker =
            |step: &crate::plan::Step| matches!(&step.node.op, Op::Command(it) if it.has(CommandOption::Worker));
        let has_workers = matches!(self.nodes[id].step().node.op, Op::Scope { body, .. } if self.plans[&body].steps.iter().any(is_worker));
        let Op::Scope { place: Place::Pool { shrinking, .. }, .. } = &self.nodes[id].step().node.op else {
            return (None, None, has_workers);
        };
        let value = |expr| self.evaluator(id).one(expr).expect("it was evaluated before");
        let given = |expr| is_given(expr).then(|| value(expr))?.as_slice().first().cloned();
        let [min, idle] = shrinking.each_ref().map(given);
        (min.map(|min| min.as_int().max(0) as usize), idle.map(|idle| idle.as_duration()), has_workers)
    }

    /// Hands the root the scope in which the planner has wrapped this source or sink. Says whether there is one.
    pub(super) fn send_to_root(&mut self, id: NodeId) -> bool {
        let Parent::Scope { node, .. } = self.frames[self.nodes[id].frame].parent else { return false };
        let is_wrapper = matches!(self.nodes[node].step().node.op, Op::Scope { place: Place::Root, .. });
        (is_wrapper && !self.outbox.is_root()).then(|| self.hand_off(node, Home::Root)).is_some()
    }

    pub(super) fn run_here(&mut self, id: NodeId, scope: Scope, branch: Option<u64>) {
        let (readers, outs) = (self.nodes[id].inputs().to_vec(), self.nodes[id].outs.clone());
        let inputs: Vec<StreamId> = readers.iter().map(|&reader| self.streams.stream_of(reader)).collect();
        let frame =
            self.start_frame(scope.body, Parent::Scope { node: id, branch }, scope.args.clone(), &inputs, &outs);
        readers.into_iter().for_each(|reader| self.streams.idle(reader));
        self.nodes[id].state = State::Scope(Box::new(Scope { site: Site::Here(frame), ..scope }));
    }

    pub(super) fn halt_scope(&mut self, id: NodeId, scope: Scope) {
        self.feeding.forget(id);
        self.dry.forget(id);
        if let Some(hand_off) = scope.hand_off {
            self.hand_offs.remove(hand_off);
            self.forget_pooled_inputs(id, hand_off);
            self.placement.withdraw(hand_off);
        }
        self.remove_understudy(id, scope.understudy);
        self.leave_site(id, scope.site);
    }

    /// Stops the scope's work where it is. Its inputs keep what a new attempt may need.
    pub(super) fn leave_site(&mut self, id: NodeId, site: Site) {
        match site {
            Site::Nowhere => return,
            Site::Here(frame) => self.drop_frame(frame, Producer::Node(id)),
            Site::Away => self.nodes[id].outs.iter().for_each(|&out| self.streams.lose_source(out)),
        }
        for at in 0..self.nodes[id].inputs().len() {
            let reader = self.nodes[id].inputs()[at];
            self.streams.close_sender(reader);
            self.streams.unseek(reader);
        }
    }

    /// Whether a scope that has finished here should give up its frame, and be worked out again if need be.
    pub(super) fn may_collapse(&self, id: NodeId) -> bool {
        let is_local = matches!(&self.nodes[id].state, State::Scope(scope) if scope.hand_off.is_none());
        self.budget.is_short_of_frames() && is_local && self.nodes[id].is_cheap_to_redo()
    }

    /// `checkpoint` is the frame's last.
    pub(super) fn collapse(&mut self, id: NodeId, checkpoint: Checkpoint) {
        let checkpoint = self.with_blocks(id, checkpoint);
        self.halt(id);
        self.stand_in(id, &checkpoint);
    }

    /// Whether it is a scope that has yet to start.
    pub(super) fn is_unplaced(&self, id: NodeId) -> bool {
        self.nodes[id].is_scope() && matches!(self.nodes[id].state, State::Waiting)
    }

    /// A checkpoint of a scope's frame, as a checkpoint of the scope.
    pub(super) fn with_blocks(&self, id: NodeId, mut checkpoint: Checkpoint) -> Checkpoint {
        let node = &self.nodes[id];
        checkpoint.ins.splice(..0, node.readers[..node.blocks_ended].iter().map(|&reader| self.streams.pos(reader)));
        if node.step().nondeterministic && !checkpoint.is_nondeterministic() {
            checkpoint.variation = Variation::Uniform;
        }
        checkpoint
    }

    pub(super) fn checkpoint_scope(&mut self, id: NodeId, checkpoint: Checkpoint) {
        // A rollback of its blocks is on its way.
        if self.nodes[id].readers.iter().any(|&reader| self.streams.rollback(reader).is_some()) {
            return;
        }
        let done = checkpoint.done;
        self.commit_cut_for_source(id, &checkpoint);
        self.add_checkpoint(id, self.with_blocks(id, checkpoint));
        self.set_done(id, done);
    }
}
