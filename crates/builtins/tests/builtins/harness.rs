//! Drives one built-in, either plainly or as roughly as an engine may.

use crate::values::{BYTES, FILES, Stream};
use bytes::Bytes;
use fastrand::Rng;
use offshoot_graph::{Expr, Piece, Shape, Value, item};
use offshoot_treatment::{Failing, Fault, Input, Output, Registry, Start, Treatment, Want, catching};
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::LazyLock;

const RESTARTS_MAX: usize = 50;

pub static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut registry = Registry::default();
    offshoot_builtins::register(&mut registry);
    registry
});

#[derive(Clone)]
pub struct Call {
    pub name: &'static str,
    pub registry: &'static Registry,
    inputs: Vec<Stream>,
    output: Shape,
    args: Vec<Value>,
    lambdas: Vec<Expr>,
    value_bytes_max: usize,
    caught: bool,
    damaged: bool,
}

pub fn builtin<const N: usize>(name: &'static str, inputs: [&Stream; N], output: Shape) -> Call {
    let inputs = inputs.map(Stream::clone).into();
    Call {
        name,
        registry: &REGISTRY,
        inputs,
        output,
        args: Vec::new(),
        lambdas: Vec::new(),
        value_bytes_max: 16 << 20,
        caught: false,
        damaged: false,
    }
}

/// What a run did, besides its output.
#[derive(Default)]
pub struct Trace {
    /// Starts from a saved state.
    pub restores: usize,
    pub step_bytes_max: usize,
    pub failing: Option<Failing>,
}

/// A saved state, with how many pieces had been read from each input and written.
#[derive(Clone)]
struct Mark {
    state: Option<Vec<u8>>,
    read: Vec<usize>,
    written: usize,
}

impl Call {
    pub fn arg(mut self, value: Value) -> Self {
        self.args.push(value);
        self
    }

    pub fn lambda(mut self, body: Expr) -> Self {
        self.lambdas.push(body);
        self
    }

    pub fn limit(self, value_bytes_max: usize) -> Self {
        Self { value_bytes_max, ..self }
    }

    /// As inside a `try`.
    pub fn caught(self) -> Self {
        Self { caught: true, ..self }
    }

    /// Each state that it restarts from has a byte changed, unless it refuses that.
    pub fn damaged(self) -> Self {
        Self { damaged: true, ..self }
    }

    fn restart(&self, state: Option<&[u8]>, scratch: &Path, random: &mut Rng) -> Result<Box<dyn Treatment>, Fault> {
        let Some(mut damaged) = state.filter(|state| self.damaged && !state.is_empty()).map(Vec::from) else {
            return self.start(state, scratch);
        };
        // Counts and lengths are mostly at either end.
        let reach = damaged.len().min(1 << random.u32(0..8));
        let place = if random.bool() { random.usize(..reach) } else { damaged.len() - 1 - random.usize(..reach) };
        damaged[place] = random.u8(..);
        match self.start(Some(&damaged), scratch) {
            Err(Fault::StaleState) => self.start(state, scratch),
            started => started,
        }
    }

    pub fn start(&self, state: Option<&[u8]>, scratch: &Path) -> Result<Box<dyn Treatment>, Fault> {
        let inputs: Vec<_> = self.inputs.iter().map(|input| input.shape.clone()).collect();
        let started = (self.registry.get(self.name).expect("a registered name").start)(Start {
            name: self.name,
            path: &[],
            args: &self.args,
            lambdas: &self.lambdas,
            inputs: &inputs,
            output: &self.output,
            state,
            generation: 0,
            value_bytes_max: self.value_bytes_max,
            scratch,
        });
        if self.caught { catching(started) } else { started }
    }

    /// With uncut inputs, the same room at every step and no restart.
    pub fn run_with_room(&self, room: usize) -> Result<(Stream, Trace), Fault> {
        self.drive(
            self.inputs.iter().map(|input| input.pieces.clone()).collect(),
            &mut Rng::with_seed(0),
            room..=room,
            0,
        )
    }

    pub fn try_run(&self) -> Result<Stream, Fault> {
        self.run_with_room(1 << 20).map(|(output, _)| output)
    }

    #[track_caller]
    pub fn run(&self) -> Stream {
        self.try_run().unwrap()
    }

    #[track_caller]
    pub fn fails_with(&self, part: &str) {
        let result = self.try_run().map(drop);
        assert!(matches!(&result, Err(Fault::Failed(message)) if message.contains(part)), "{result:?} lacks {part:?}");
    }

    #[track_caller]
    pub fn is_over_limit(&self, part: &str) {
        let result = self.try_run().map(drop);
        assert!(
            matches!(&result, Err(Fault::OverLimit(message)) if message.contains(part)),
            "{result:?} lacks {part:?}"
        );
    }

    /// With random cuts and room, and at random steps made to shed, or thrown back to its latest mark.
    pub fn run_roughly(&self, random: &mut Rng) -> Result<(Stream, Trace), Fault> {
        let inputs = self.inputs.iter().map(|input| cut(input, random)).collect();
        let room_max = 1 << random.u32(0..18);
        let room_min = 1 + self.inputs.iter().map(|input| data_bytes(&input.pieces)).sum::<usize>() / 20_000;
        self.drive(inputs, random, room_min..=room_min + room_max, RESTARTS_MAX)
    }

    fn drive(
        &self,
        inputs: Vec<Vec<Piece>>,
        random: &mut Rng,
        room: std::ops::RangeInclusive<usize>,
        mut restarts_left: usize,
    ) -> Result<(Stream, Trace), Fault> {
        let (scratch, is_rough) = (tempfile::tempdir().unwrap(), restarts_left > 0);
        let mut mark = Mark { state: None, read: vec![0; inputs.len()], written: 0 };
        let (mut read, mut written, mut trace) = (mark.read.clone(), Vec::new(), Trace::default());
        let mut treatment = self.start(None, scratch.path())?;
        let steps_per_restart = 2 + random.usize(..2 + inputs.iter().map(Vec::len).sum::<usize>() / 20);
        loop {
            let input = match treatment.wants() {
                Want::Nothing => {
                    return Ok((
                        Stream::new(self.output.clone(), written),
                        Trace { failing: treatment.failing(), ..trace },
                    ));
                }
                Want::Room => Input::Room,
                Want::Input(index) => {
                    // A damaged state may take it back to an input that has ended, and an engine then says so again.
                    let ends_max = if self.damaged { RESTARTS_MAX } else { 0 };
                    assert!(read[index] <= inputs[index].len() + ends_max, "{} reads past an end", self.name);
                    read[index] += 1;
                    inputs[index].get(read[index] - 1).cloned().map_or(Input::End, Input::Piece)
                }
            };
            let mut out = Output::new(random.usize(room.clone()));
            treatment.step(input, &mut out)?;
            self.check_pieces(&out.pieces);
            trace.step_bytes_max = trace.step_bytes_max.max(data_bytes(&out.pieces));
            written.extend(out.pieces);
            if let Some(state) = treatment.save() {
                mark = Mark { state: Some(state), read: read.clone(), written: written.len() };
            }
            if is_rough && random.usize(..steps_per_restart) == 0 {
                treatment.shed(scratch.path())?;
                assert_eq!(treatment.memory(0).sheddable, 0, "{} keeps what it said it could shed", self.name);
            }
            if restarts_left > 0 && random.usize(..steps_per_restart) == 0 {
                // A restart from the very start redoes everything, so a run has few of those.
                restarts_left = restarts_left.saturating_sub(if mark.state.is_some() { 1 } else { 20 });
                trace.restores += usize::from(mark.state.is_some());
                treatment = self.restart(mark.state.as_deref(), scratch.path(), random)?;
                read.clone_from(&mark.read);
                written.truncate(mark.written);
            }
        }
    }

    fn check_pieces(&self, pieces: &[Piece]) {
        for piece in pieces {
            match piece {
                Piece::Data(data) if is_raw(&self.output) => assert!(!data.is_empty()),
                // Decoding panics on anything but whole items.
                Piece::Data(data) => assert!(!item_ends(data).is_empty()),
                _ => assert_eq!(self.output, FILES),
            }
        }
    }
}

fn data_bytes(pieces: &[Piece]) -> usize {
    pieces.iter().map(|piece| if let Piece::Data(data) = piece { data.len() } else { 0 }).sum()
}

fn is_raw(shape: &Shape) -> bool {
    [BYTES, FILES].contains(shape)
}

fn item_ends(batch: &Bytes) -> Vec<usize> {
    let (mut rest, mut ends) = (batch.clone(), Vec::new());
    while !rest.is_empty() {
        item::take(&mut rest);
        ends.push(batch.len() - rest.len());
    }
    ends
}

fn cut(stream: &Stream, random: &mut Rng) -> Vec<Piece> {
    let length_max = (1 << random.u32(0..14)) + data_bytes(&stream.pieces) / 300;
    let mut pieces = Vec::new();
    for piece in &stream.pieces {
        let Piece::Data(data) = piece else {
            pieces.push(piece.clone());
            continue;
        };
        let ends = (!is_raw(&stream.shape)).then(|| item_ends(data));
        let mut start = 0;
        while start < data.len() {
            let end = data.len().min(start + random.usize(1..=length_max));
            let end = ends.as_ref().map_or(end, |ends| ends[ends.partition_point(|&item_end| item_end < end)]);
            pieces.push(Piece::Data(data.slice(start..end)));
            start = end;
        }
    }
    pieces
}

/// Runs a shell script in `folder`, and gives what it prints.
#[track_caller]
pub fn shell(folder: &Path, script: &str, input: &[u8]) -> Vec<u8> {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(folder).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        // A tool may exit without reading the last of its input, so only its status counts.
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    });
    assert!(output.status.success(), "`{script}` failed");
    output.stdout
}
