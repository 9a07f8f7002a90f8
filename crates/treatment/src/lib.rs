//! The one trait that every built-in treatment implements, and the registry that names them.
//!
//! A treatment is a deterministic function of its inputs. It says which one input it wants next, and is stepped with
//! that. It can't see a clock or which input is ready, and how its input is cut into pieces must not change what its
//! output adds up to. An engine may drop it at any step, and start it again from any state that it saved.

mod catching;
mod hidden;
mod memory;
mod registry;

use bytes::Bytes;
pub use catching::catching;
pub use hidden::{Hidden, PIECE_LOCATOR_BYTES};
pub use memory::Memory;
use offshoot_graph::{Arena, EvalError, Expr, Piece, Shape, Value};
pub use registry::{Builtin, Cost, Fails, Reads, Registry, Role, Takes};
use std::path::Path;

pub trait Treatment: Send {
    /// What the next step should be given.
    fn wants(&self) -> Want;

    /// Takes what `wants` asked for. It emits about `out.room()` bytes at most, or as much as it was given, and
    /// asks for [`Want::Room`] if it has more. It never holds data back to fill a buffer.
    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault>;

    /// A small state from which it could carry on exactly here, or `None` if it can't just now. It must be cheap and
    /// do no I/O. A sink's state is what gets acknowledged, so it must have one at its end.
    fn save(&self) -> Option<Vec<u8>> {
        None
    }

    /// Whether `save` can be counted on wherever it waits for input. If not, output of commands that it has read may be
    /// spooled for it.
    fn saves_between_items(&self) -> bool {
        false
    }

    /// For one that has a state only just after certain items: about how many bytes the next step should
    /// be given at most, so that a step ends near each such place.
    fn input_bytes_wanted(&self) -> Option<usize> {
        None
    }

    /// For one that takes files, and saves or gives several together: whether some that have ended wait for that now. It
    /// is then given [`Input::Room`] between two files when little else has come, and must catch up.
    fn has_deferred_files(&self) -> Option<bool> {
        None
    }

    /// Stands in for a step with `length` bytes of data, whole items or part of a body, that it needn't see. They may then
    /// stay on another engine. With `None` it is given them as usual. It is asked only if its [`Reads`] allows.
    /// [`Skim::Drop`] holds for all the data that follows too, up to the end of the file or of the input.
    fn skim(&mut self, _length: u64) -> Option<Skim> {
        None
    }

    /// The same for some whole files, with their headers.
    fn skim_files(&mut self) -> Option<Skim> {
        None
    }

    /// Comes in place of [`Input::End`] when the input was cut short by a failure inside a `try`, as
    /// [`Failing::Caught`] describes. Says whether it carries on. If not, it is dropped and its output ends the same way.
    fn take_failure(&mut self, _level: u16, _out: &mut Output) -> bool {
        false
    }

    /// What it keeps, and what it needs for a step that is given `input_bytes`. Those are 0 for an end, or for room. The
    /// engine takes that step only once its budget has the memory.
    fn memory(&self, _input_bytes: usize) -> Memory {
        Memory::default()
    }

    /// Frees all that it counts as sheddable, if need be by moving it to a file in `scratch`. Its output stays the same.
    fn shed(&mut self, _scratch: &Path) -> Result<(), Fault> {
        Ok(())
    }

    /// For a sink: what to call if the branch or item that it is in is taken back, which may be after it has finished.
    fn on_abandoned(&self) -> Option<OnAbandoned> {
        None
    }

    /// Once it has finished: whether its output ends in a failure.
    fn failing(&self) -> Option<Failing> {
        None
    }
}

/// It mustn't block.
pub type OnAbandoned = Box<dyn FnOnce() + Send>;

/// What a treatment does with data that it needn't see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skim {
    /// It goes to the output as it is.
    Pass,
    Drop,
}

/// A failure that skips what depends on it, and lets the rest of the run go on. Unlike a [`Fault`], it must come at
/// the same place in the output on every attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failing {
    /// A `try` deals with it: the innermost at level 0, the one around that at level 1, and so on.
    Caught { level: u16 },
    /// The run will end as `failed`, with this message.
    Uncaught(String),
    /// It has failed itself, with this message, which a `try` around it is told. Only [`catching`] gives it.
    Own(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// The next piece of this input, or its end.
    Input(usize),
    /// Only room for output.
    Room,
    /// It has finished: its output ends, and inputs that haven't ended are stopped early.
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    Piece(Piece),
    End,
    Room,
}

/// Collects what a step emits on the treatment's one output.
#[derive(Debug)]
pub struct Output {
    pub pieces: Vec<Piece>,
    room: usize,
    /// The most that its lambdas took at once, which can't be known ahead. The next step is expected to take as much.
    pub evaluated_bytes: usize,
}

impl Output {
    pub fn new(room: usize) -> Self {
        Self { pieces: Vec::new(), room, evaluated_bytes: 0 }
    }

    /// How many bytes one step should aim for. At least 1.
    pub fn room(&self) -> usize {
        self.room
    }

    /// Emits bytes, or whole encoded items. The memory budget counts their length, so they shouldn't be a small part
    /// of a large allocation.
    pub fn data(&mut self, data: impl Into<Bytes>) {
        let data = data.into();
        if !data.is_empty() {
            self.pieces.push(Piece::Data(data));
        }
    }

    /// Emits one item, or a block's value.
    pub fn value(&mut self, value: &Value) {
        self.data(offshoot_graph::item::to_bytes(value));
    }

    /// Notes how large an arena has grown.
    #[inline]
    pub fn note_arena(&mut self, arena: &Arena) {
        self.evaluated_bytes = self.evaluated_bytes.max(arena.allocated_bytes());
    }

    pub fn piece(&mut self, piece: Piece) {
        self.pieces.push(piece);
    }
}

/// Everything that a treatment is started with.
#[derive(Clone, Copy, Debug)]
pub struct Start<'a> {
    /// Its subgraph name, for messages.
    pub name: &'a str,
    /// Its place in the running graph: unique in the run, and the same on every attempt.
    pub path: &'a [u64],
    /// Its value parameters in order, and then whatever its lambdas capture.
    pub args: &'a [Value],
    /// Each is over `args` followed by its own parameters.
    pub lambdas: &'a [Expr],
    pub inputs: &'a [Shape],
    pub output: &'a Shape,
    /// What [`Treatment::save`] gave, to carry on from.
    pub state: Option<&'a [u8]>,
    /// Higher for each start on this engine. A sink refuses the start and the steps of a lower one than it has seen.
    pub generation: u64,
    /// The most that one value, or the treatment's own buffers, may take.
    pub value_bytes_max: usize,
    /// A folder of this engine's, for temporary files.
    pub scratch: &'a Path,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Fault {
    /// The run ends as `failed`, unless a `try` catches it.
    Failed(String),
    /// The engine's own, such as a bad disk. The run ends as `failed`, whatever is around the step.
    Trouble(String),
    /// The same for an object store that may be back later.
    Outage(String),
    /// The same if what the run rests on has changed, so that only a new run gets on.
    Outdated(String),
    /// A disk or a machine is full. The run ends as `over_limit`.
    NoRoom(String),
    /// The run ends as `over_limit`.
    OverLimit(String),
    /// The run ends as `diverged`.
    Diverged(String),
    /// From a start: what the state describes is no longer there, so an earlier state should be tried. From a sink's
    /// step: what it has staged is gone, so it should start again from its last state. It must not say that for ever.
    StaleState,
    /// From a source or a sink on another engine: it can't work there, and should carry on from its state on the root.
    OnlyOnRoot,
}

impl From<EvalError> for Fault {
    fn from(error: EvalError) -> Self {
        match error {
            EvalError::Failed(message) => Self::Failed(message),
            EvalError::TooLarge(message) => Self::OverLimit(message),
        }
    }
}
