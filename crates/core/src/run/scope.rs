//! A scope runs a plan on its own pipes: here, or on another engine. Its neighbours can't tell which.

use super::evaluator::Evaluator;
use super::{FrameId, NodeId, Parent, State};
use crate::flow::{Mode, PipeId, Producer};
use crate::marks::Mark;
use crate::plan::{PlanId, is_remote_path};
use crate::tree::{Move, PoolId};
use crate::{Engine, MoveReason, Peer};
use offshoot_graph::{Needs, Place, Value};
use offshoot_treatment::Fault;

/// Where a scope is meant to run.
#[derive(Clone, Debug)]
pub(crate) enum Home {
    Here,
    Root,
    Engine(Needs),
    Pool(PoolId),
}

/// Where it runs now.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Site {
    /// It waits for an engine.
    Nowhere,
    Here(FrameId),
    /// `job` is new for each attempt, so that nothing from an earlier one is taken.
    On {
        host: Peer,
        job: u64,
        shipped: bool,
    },
}

#[derive(Debug)]
pub(crate) struct Scope {
    pub body: PlanId,
    pub args: Vec<Value>,
    pub home: Home,
    pub site: Site,
    /// Its own request for an engine.
    pub want: Option<u64>,
    pub moving: Option<Move>,
    /// For its next move.
    pub move_reason: MoveReason,
    /// Whether an engine has run short of disk under it.
    pub ran_short: bool,
}

impl Scope {
    pub(super) fn new(body: PlanId, args: Vec<Value>) -> Self {
        Self {
            body,
            args,
            home: Home::Here,
            site: Site::Nowhere,
            want: None,
            moving: None,
            move_reason: MoveReason::Drain,
            ran_short: false,
        }
    }
}

impl Engine {
    pub(crate) fn scope(&mut self, id: NodeId) -> &mut Scope {
        let State::Scope(scope) = &mut self.nodes[id].state else { unreachable!("it is a running scope") };
        scope
    }

    pub(super) fn begin_scope(
        &mut self,
        id: NodeId,
        body: PlanId,
        place: &Place,
        args: Vec<Value>,
        values: &Evaluator,
    ) -> Result<(), Fault> {
        let home = match place {
            Place::Root if self.root.is_none() && !is_remote_path(&args) => Home::Root,
            Place::Engine(needs) if !self.settings.single => Home::Engine(values.needs(needs)?),
            Place::Pool { needs, size, slots } if !self.settings.single => {
                let (size, slots) = (values.at_least(1, "size", size)?, values.at_least(1, "slots", slots)?);
                Home::Pool(self.pool_for(id, values.needs(needs)?, size as usize, slots as usize))
            }
            _ => {
                self.run_here(id, Scope::new(body, args), None);
                return Ok(());
            }
        };
        self.nodes[id].state = State::Scope(Box::new(Scope { home, ..Scope::new(body, args) }));
        self.find_host(id);
        Ok(())
    }

    pub(super) fn run_here(&mut self, id: NodeId, scope: Scope, branch: Option<u64>) {
        let (readers, outs) = (self.nodes[id].inputs().to_vec(), self.nodes[id].outs.clone());
        let inputs: Vec<PipeId> = readers.iter().map(|&reader| self.readers[reader].pipe).collect();
        let frame =
            self.start_frame(scope.body, Parent::Scope { node: id, branch }, scope.args.clone(), &inputs, &outs);
        readers.into_iter().for_each(|reader| self.set_mode(reader, Mode::Idle));
        self.nodes[id].state = State::Scope(Box::new(Scope { site: Site::Here(frame), ..scope }));
    }

    pub(super) fn halt_scope(&mut self, id: NodeId, scope: Scope) {
        self.withdraw(id, &scope);
        self.leave_site(id, scope.site);
    }

    /// Stops the scope's work where it is. Its inputs keep what a new attempt may need.
    pub(crate) fn leave_site(&mut self, id: NodeId, site: Site) {
        match site {
            Site::Nowhere => return,
            Site::Here(frame) => self.drop_frame(frame, Producer::Node(id)),
            Site::On { host, job, shipped } => self.end_job(id, host, job, shipped),
        }
        for at in 0..self.nodes[id].inputs().len() {
            let reader = self.nodes[id].inputs()[at];
            self.close_slot(reader);
            self.set_mode(reader, Mode::Unsought);
            self.readers[reader].pin = 0;
        }
    }

    /// Whether it is a scope that has yet to start.
    pub(crate) fn is_unplaced(&self, id: NodeId) -> bool {
        self.nodes[id].is_scope() && matches!(self.nodes[id].state, State::Waiting)
    }

    /// A mark of a scope's frame, as a mark of the scope.
    pub(crate) fn with_blocks(&self, id: NodeId, mut mark: Mark) -> Mark {
        let node = &self.nodes[id];
        mark.ins.splice(..0, node.readers[..node.blocks_ended].iter().map(|&reader| self.readers[reader].pos));
        mark.tainted = node.step().tainted;
        mark
    }

    pub(crate) fn seal_scope(&mut self, id: NodeId, mark: Mark) {
        // A retraction of its blocks is on its way.
        if self.nodes[id].readers.iter().any(|&reader| self.readers[reader].retracted.is_some()) {
            return;
        }
        let done = mark.done;
        self.add_mark(id, self.with_blocks(id, mark));
        self.set_done(id, done);
    }
}
