//! A few steps of one built-in treatment, packed so that any thread can take them.

use crate::Digests;
use crate::budget::Charge;
use crate::execution::NodeId;
use crate::plan::Plan;
use bytes::Bytes;
use offshoot_graph::{Op, Piece, Shape, Value};
use offshoot_treatment::{Builtin, Fails, Fault, Input, Output, Start, Treatment, Want, catching};
use std::path::Path;
use std::sync::Arc;

/// What a step may add to what its treatment holds, and what it may take besides.
pub(crate) type Reserved = [Option<Charge>; 2];

pub struct Job {
    pub(crate) node: NodeId,
    pub(crate) id: u64,
    pub(crate) work: Work,
    pub(crate) reserved: Reserved,
}

pub struct JobDone {
    pub(crate) node: NodeId,
    pub(crate) id: u64,
    pub(crate) result: Result<Stepped, Fault>,
    /// What it made is counted elsewhere only once it has been handed in.
    pub(crate) _reserved: Reserved,
}

pub(crate) enum Work {
    Start(Box<Unstarted>),
    /// Gives it `inputs` for as long as it wants the same thing and has room.
    Step {
        treatment: Box<dyn Treatment>,
        inputs: Vec<Input>,
        room: usize,
        /// Of inputs that it may pass on as they are.
        digests: Digests,
    },
    Shed {
        treatment: Box<dyn Treatment>,
        scratch: Arc<Path>,
    },
}

/// The owned form of [`Start`].
pub(crate) struct Unstarted {
    pub start: Builtin,
    pub plan: Arc<Plan>,
    pub step: usize,
    pub name: String,
    pub path: Vec<u64>,
    pub args: Vec<Value>,
    pub state: Option<Bytes>,
    pub generation: u64,
    pub value_bytes_max: usize,
    pub scratch: Arc<Path>,
}

pub(crate) struct Stepped {
    pub treatment: Box<dyn Treatment>,
    /// How many of the inputs it took.
    pub taken: usize,
    pub pieces: Vec<Piece>,
    pub digests: Digests,
    /// What it took that it couldn't announce: for its lambdas, and for output beyond its room.
    pub unforeseen_bytes: usize,
}

impl Job {
    pub fn run(self) -> JobDone {
        let mut result = self.work.run();
        result.iter_mut().for_each(|stepped| stepped.digests.learn(&stepped.pieces));
        JobDone { node: self.node, id: self.id, result, _reserved: self.reserved }
    }
}

impl Work {
    pub fn run(self) -> Result<Stepped, Fault> {
        let result = self.step();
        let pattern_bytes = offshoot_graph::drop_borrowed_patterns();
        result.map(|stepped| Stepped { unforeseen_bytes: stepped.unforeseen_bytes + pattern_bytes, ..stepped })
    }

    fn step(self) -> Result<Stepped, Fault> {
        let (mut treatment, inputs, room, digests) = match self {
            Self::Start(unstarted) => (unstarted.start()?, Vec::new(), 1, Digests::default()),
            Self::Step { treatment, inputs, room, digests } => (treatment, inputs, room, digests),
            Self::Shed { mut treatment, scratch } => {
                treatment.shed(&scratch)?;
                (treatment, Vec::new(), 1, Digests::default())
            }
        };
        let (wanted, mut out): (Want, _) = (treatment.wants(), Output::new(room));
        let (mut taken, mut emitted) = (0, 0);
        for input in inputs {
            let before = out.pieces.len();
            treatment.step(input, &mut out)?;
            taken += 1;
            emitted += out.pieces[before..].iter().map(Piece::size).sum::<usize>();
            if treatment.wants() != wanted || emitted >= room {
                break;
            }
        }
        let unforeseen_bytes = out.evaluated_bytes + emitted.saturating_sub(2 * room);
        Ok(Stepped { treatment, taken, pieces: out.pieces, digests, unforeseen_bytes })
    }
}

impl Unstarted {
    fn start(&self) -> Result<Box<dyn Treatment>, Fault> {
        let node = &self.plan.steps[self.step].node;
        let Op::Builtin { lambdas, .. } = &node.op else { unreachable!("only built-ins have jobs") };
        let shape = |&wire: &u32| &*self.plan.wires[wire as usize].shape;
        let inputs: Vec<Shape> = node.inputs.iter().map(shape).cloned().collect();
        let treatment = (self.start.start)(Start {
            name: &self.name,
            path: &self.path,
            args: &self.args,
            lambdas,
            inputs: &inputs,
            output: shape(&node.outputs[0]),
            state: self.state.as_deref(),
            generation: self.generation,
            value_bytes_max: self.value_bytes_max,
            scratch: &self.scratch,
        });
        // What came before a failure is passed on, whether a `try` catches it or it waits to be needed.
        if matches!(self.start.fails, Fails::OnInput | Fails::InLambdas) { catching(treatment) } else { treatment }
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Job({}, {:?})", self.id, self.node)
    }
}

impl std::fmt::Debug for JobDone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "JobDone({}, {:?})", self.id, self.result.as_ref().map(|stepped| stepped.taken))
    }
}
