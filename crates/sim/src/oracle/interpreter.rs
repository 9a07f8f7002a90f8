//! Runs a program one node at a time, over whole streams. It knows nothing of engines, offsets or limits.

use super::{Choice, Ending, History};
use crate::generate::UNNEEDED;
use crate::scenario::{BUILTINS, Scenario};
use crate::script::{Process, Script, reading_order};
use bytes::Bytes;
use offshoot_graph::{
    Command, Expr, Failure, FileHeader, Graph, GraphId, Node, OnFailure, Op, Piece, Place, Shape, Type, Value, item,
};
use offshoot_treatment::{Failing, Fails, Hidden, Input, Output, Start, Want, catching};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// A level that no `try` has.
const UNCAUGHT: u16 = u16::MAX;
const VALUE_BYTES_MAX: usize = 16 << 20;

/// All that one connection carries.
#[derive(Clone, Default)]
struct Stream {
    pieces: Rc<[Piece]>,
    /// If it ends in a failure, the level of the `try` that catches that.
    caught: Option<u16>,
    /// Whether it depends on a command that had an attempt rejected.
    retried: bool,
}

impl Stream {
    fn iter(&self) -> std::slice::Iter<'_, Piece> {
        self.pieces.iter()
    }

    fn failed(level: u16) -> Self {
        Self { caught: Some(level), ..Self::default() }
    }
}

impl From<Vec<Piece>> for Stream {
    fn from(pieces: Vec<Piece>) -> Self {
        Self { pieces: pieces.into(), ..Self::default() }
    }
}

/// What one fault-free run gives.
#[derive(Debug, Default)]
pub struct Reference {
    /// By path.
    pub outputs: BTreeMap<String, Vec<u8>>,
    /// The outputs that a caught failure keeps from ever being complete.
    pub abandoned: Vec<String>,
    /// Whether it reaches a `fail` that nothing catches.
    pub refused: bool,
    /// Whether a caught command's input fails. It takes back what it printed, which restarts its readers as a retry does.
    pub takes_back: bool,
    /// Checked commands that had to run, and have no accepted attempt on their input.
    pub untested: Vec<String>,
    /// Commands that depend on no command which had an attempt rejected.
    pub unaffected_by_retries: BTreeSet<String>,
    /// How many subgraphs are sure to be handed off.
    pub hand_offs: u64,
    /// Commands that have a further attempt to try.
    pub(super) alternatives: Vec<String>,
    /// Each reader of each wire, in every item and call.
    pub connections: u64,
    /// How many of the narrowest windows it takes to carry everything to each of those readers.
    pub windows: u64,
    /// The largest item or block. Bytes and files' bodies aren't items.
    pub item_bytes_max: u64,
}

pub(super) fn interpret(scenario: &Scenario, history: &History, choice: &Choice) -> Result<Reference, String> {
    let mut interpreter = Interpreter {
        scenario,
        history,
        choice,
        chosen: BTreeMap::new(),
        retried: false,
        reference: Reference::default(),
    };
    interpreter.graph(scenario.program.main, scenario.arguments.clone(), Vec::new(), true)?;
    Ok(interpreter.reference)
}

struct Interpreter<'a> {
    scenario: &'a Scenario,
    history: &'a History,
    choice: &'a Choice,
    /// The nonce of the attempt that stands for each command so far.
    chosen: BTreeMap<String, usize>,
    /// Whether what the present node starts with depends on a command that had an attempt rejected.
    retried: bool,
    reference: Reference,
}

impl Interpreter<'_> {
    /// It is `certain` to run unless it is in an item of an `each` with `stop_early`.
    fn graph(&mut self, id: GraphId, mut variables: Vec<Value>, inputs: Vec<Stream>, certain: bool) -> Outputs {
        let graph = &self.scenario.program.graphs[id as usize];
        for value in &graph.values {
            variables.push(eval(value, &variables)?);
        }
        let mut wires = inputs;
        wires.resize(graph.wires.len(), Stream::default());
        for node in &graph.nodes {
            let blocks = node.blocks.iter().flat_map(|wire| items(&wires[*wire as usize]));
            let variables: Vec<Value> = variables.iter().cloned().chain(blocks).collect();
            let inputs = node.inputs.iter().map(|wire| wires[*wire as usize].clone()).collect();
            // A subgraph passes its streams on, and only those steps in it that read them depend on them.
            let decisive = match node.op {
                Op::Scope { .. } | Op::If { .. } => &[],
                Op::Each { .. } => &node.inputs[..1],
                _ => &node.inputs[..],
            };
            let outer = self.retried;
            self.retried |= node.blocks.iter().chain(decisive).any(|wire| wires[*wire as usize].retried);
            let outputs = match node.blocks.iter().filter_map(|wire| wires[*wire as usize].caught).max() {
                Some(level) => vec![Stream::failed(level); node.outputs.len()],
                None => self.node(graph, node, &variables, inputs, certain)?,
            };
            self.reference.connections += (node.inputs.len() + node.blocks.len()).max(1) as u64;
            let (limits, read) =
                (&self.scenario.settings.limits, node.inputs.iter().flat_map(|&wire| wires[wire as usize].iter()));
            let window = limits.window_bytes_min.min(limits.chunk_bytes_max);
            let windows =
                |piece: &Piece| if let Piece::Data(data) = piece { (data.len() as u64).div_ceil(window) } else { 1 };
            self.reference.windows += read.map(windows).sum::<u64>();
            for (wire, stream) in node.outputs.iter().zip(outputs) {
                self.measure(&graph.wires[*wire as usize], &stream);
                wires[*wire as usize] = Stream { retried: stream.retried || self.retried, ..stream };
            }
            self.retried = outer;
        }
        Ok(graph.outputs.iter().map(|wire| wires[*wire as usize].clone()).collect())
    }

    fn measure(&mut self, shape: &Shape, stream: &Stream) {
        let largest = match shape {
            Shape::Stream(Type::Byte) => None,
            Shape::Stream(Type::File) => {
                stream.iter().map(|piece| if let Piece::FileStart(header) = piece { header.len() } else { 0 }).max()
            }
            _ => items(stream).iter().map(|value| item::to_bytes(value).len()).max(),
        };
        self.reference.item_bytes_max = self.reference.item_bytes_max.max(largest.unwrap_or(0) as u64);
    }

    fn node(&mut self, graph: &Graph, node: &Node, variables: &[Value], inputs: Vec<Stream>, certain: bool) -> Outputs {
        let args = node.args.iter().map(|arg| eval(arg, variables)).collect::<Result<Vec<_>, _>>()?;
        match &node.op {
            Op::Value => Ok(vec![block(&args[0])]),
            Op::Builtin { name, lambdas } => {
                let mut own = None;
                let output = self.builtin(graph, node, (name, lambdas), &args, &inputs, &mut own)?;
                let failures = own.map_or(Stream { caught: output.caught, ..Stream::default() }, |why| {
                    block(&Failure::new(name, &why, None).to_value())
                });
                Ok(vec![output, failures])
            }
            Op::Command(command) => self.command(command, variables, &inputs, certain),
            Op::Scope { body, place } => {
                let leaves = matches!(place, Place::Engine(_) | Place::Pool { .. }) && !self.scenario.settings.single;
                let may_hit = offshoot_graph::waits_for_miss(&self.scenario.program.graphs, *body);
                self.reference.hand_offs += u64::from(leaves && certain && !may_hit);
                self.graph(*body, args, inputs, certain)
            }
            Op::If { condition, then, otherwise } => {
                let chosen = if eval(condition, variables)?.as_bool() { then } else { otherwise };
                self.graph(*chosen, args, inputs, certain)
            }
            Op::Each { body, is_linked: true, .. } => self.linked_each(*body, node, &args, &inputs, certain),
            Op::Each { body, stop_early, .. } => {
                let mut joined = vec![(Vec::new(), None); node.outputs.len()];
                let (mut retried, hand_offs) = (false, self.reference.hand_offs);
                for (item, data) in entries(&graph.wires[node.inputs[0] as usize], &inputs[0]) {
                    let args = args.iter().cloned().chain([item]).collect();
                    let data = data.map(|mut file| {
                        let takes_bytes =
                            self.scenario.program.graphs[*body as usize].wires[0] == Shape::Stream(Type::Byte);
                        file.pieces = file
                            .pieces
                            .iter()
                            .filter(|piece| !takes_bytes || matches!(piece, Piece::Data(_)))
                            .cloned()
                            .collect();
                        file
                    });
                    let inputs = data.into_iter().chain(inputs[1..].iter().cloned()).collect();
                    let results = self.graph(*body, args, inputs, certain && stop_early.is_none());
                    // No program needs an item that fails in these ways, so what would come to one is wrong anyway.
                    let has_failed = |results: &Vec<Stream>| results.last().is_some_and(|last| !last.pieces.is_empty());
                    let results = match results {
                        Ok(results) if !(stop_early.is_some() && has_failed(&results)) => results,
                        Err(why) if !why.contains(UNNEEDED) => return Err(why),
                        _ => {
                            let count = joined.len() - usize::from(stop_early.is_some());
                            joined[..count].iter_mut().for_each(|(_, caught)| *caught = Some(UNCAUGHT));
                            break;
                        }
                    };
                    for ((pieces, caught), result) in joined.iter_mut().zip(results) {
                        pieces.extend(result.iter().filter(|_| caught.is_none()).cloned());
                        *caught = result.caught.max(*caught);
                        retried |= result.retried;
                    }
                    // No reader gets past a failure, so a search needs no later item.
                    let results = &joined[..joined.len().saturating_sub(1)];
                    if stop_early.is_some() && !results.is_empty() && results.iter().all(|(_, caught)| caught.is_some())
                    {
                        break;
                    }
                }
                // Its readers may stop first.
                if !node.outputs.is_empty() {
                    self.reference.hand_offs = hand_offs;
                }
                let stream = |(pieces, caught): (Vec<_>, Option<_>)| Stream {
                    caught: inputs[0].caught.max(caught),
                    retried,
                    ..pieces.into()
                };
                Ok(joined.into_iter().map(stream).collect())
            }
        }
    }

    fn linked_each(&mut self, body: GraphId, node: &Node, args: &[Value], inputs: &[Stream], certain: bool) -> Outputs {
        let (mut results, hand_offs): (Vec<Vec<Stream>>, _) = (Vec::new(), self.reference.hand_offs);
        let graph = &self.scenario.program.graphs[body as usize];
        let is_failures = |port: usize| graph.wires[graph.outputs[port] as usize] == Shape::Stream(Failure::ty());
        for item in items(&inputs[0]) {
            let earlier = joined(item.as_slice()[0].as_slice().iter().map(|it| &results[it.as_int() as usize][0]));
            let outer = self.retried;
            self.retried |= earlier.retried;
            let outputs = match earlier.caught {
                Some(level) => Vec::from_iter((0..node.outputs.len()).map(|port| match level {
                    0 if is_failures(port) => Stream::default(),
                    _ => Stream::failed(level),
                })),
                None => {
                    let own = [earlier].into_iter().chain(inputs[1..].iter().cloned()).collect();
                    self.graph(body, args.iter().cloned().chain([item]).collect(), own, certain)?
                }
            };
            results.push(outputs.into_iter().map(|it| Stream { retried: it.retried || self.retried, ..it }).collect());
            self.retried = outer;
        }
        self.reference.hand_offs = hand_offs;
        let output = |port| {
            joined(
                results
                    .iter()
                    .map(|outputs: &Vec<Stream>| &outputs[port])
                    .chain([&Stream { caught: inputs[0].caught, ..Stream::default() }]),
            )
        };
        Ok((0..node.outputs.len()).map(output).collect())
    }

    fn builtin(
        &mut self,
        graph: &Graph,
        node: &Node,
        (name, lambdas): (&str, &[Expr]),
        args: &[Value],
        inputs: &[Stream],
        own_failure: &mut Option<String>,
    ) -> Result<Stream, String> {
        if name == "read" {
            return Ok(bytes(self.scenario.inputs[&args[0].to_text()].clone()));
        }
        if matches!(name, "write" | "write_files" | "append" | "publish") {
            let content = data(&inputs[0]).flat_map(|data| data.iter().copied()).collect::<Vec<u8>>();
            let (path, count) = (args[0].to_text(), Value::Int(content.len() as i64));
            self.reference.abandoned.extend(
                ((name.starts_with("write") || content.is_empty()) && inputs[0].caught.is_some()).then(|| path.clone()),
            );
            let result = Stream { caught: inputs[0].caught, ..block(&count) };
            let earlier = self.reference.outputs.insert(path.clone(), content);
            return earlier.map_or(Ok(result), |_| Err(format!("{path} is written twice")));
        }
        let shapes: Vec<Shape> = node.inputs.iter().map(|wire| graph.wires[*wire as usize].clone()).collect();
        let start = Start {
            name,
            path: &[],
            args,
            lambdas,
            inputs: &shapes,
            output: &graph.wires[node.outputs[0] as usize],
            state: None,
            generation: 0,
            value_bytes_max: VALUE_BYTES_MAX,
            scratch: &std::env::temp_dir(),
        };
        let failed = |fault| format!("{name}: {fault:?}");
        let builtin = BUILTINS.get(name).ok_or_else(|| format!("no built-in is called {name}"))?;
        let treatment = (builtin.start)(start);
        let mut treatment =
            if matches!(builtin.fails, Fails::OnInput | Fails::InLambdas) { catching(treatment) } else { treatment }
                .map_err(failed)?;
        let mut readers: Vec<_> = inputs.iter().map(|stream| stream.iter().cloned()).collect();
        let mut out = Output::new(1 << 16);
        loop {
            let input = match treatment.wants() {
                Want::Input(index) => match (readers[index].next(), inputs[index].caught) {
                    (Some(piece), _) => Input::Piece(piece),
                    (None, None) => Input::End,
                    (None, Some(level)) if treatment.take_failure(level, &mut out) => continue,
                    (None, Some(level)) if name == Hidden::Until.name() => return Ok(Stream::failed(level)),
                    (None, caught) => return Ok(Stream { caught, ..out.pieces.into() }),
                },
                Want::Room => Input::Room,
                Want::Nothing => match treatment.failing() {
                    None => return Ok(out.pieces.into()),
                    Some(Failing::Caught { level }) => return Ok(Stream { caught: Some(level), ..out.pieces.into() }),
                    Some(Failing::Own(why)) if node.outputs.len() == 1 => {
                        let failed = Stream { caught: Some(UNCAUGHT), ..out.pieces.into() };
                        return if why.contains(UNNEEDED) { Ok(failed) } else { Err(format!("{name}: {why}")) };
                    }
                    Some(Failing::Own(why)) => {
                        *own_failure = Some(why);
                        return Ok(Stream { caught: Some(0), ..out.pieces.into() });
                    }
                    Some(Failing::Uncaught(_)) => {
                        self.reference.refused = true;
                        return Ok(Stream::failed(UNCAUGHT));
                    }
                },
            };
            let mut step = Output::new(out.room());
            treatment.step(input, &mut step).map_err(failed)?;
            out.pieces.append(&mut step.pieces);
        }
    }

    fn command(&mut self, command: &Command, variables: &[Value], inputs: &[Stream], certain: bool) -> Outputs {
        if let Some(level) = inputs.iter().filter_map(|input| input.caught).max() {
            // It meets the failure, however little it reads.
            self.reference.refused |= level == UNCAUGHT && certain;
            let takes_back = command.on_failure == OnFailure::Catch;
            (self.reference.takes_back, self.retried) =
                (self.reference.takes_back || takes_back, self.retried || takes_back);
            return Ok(vec![Stream::failed(level); command.pipe_ports().end + 1]);
        }
        let spec = command.specify(|expr| offshoot_graph::eval(expr, variables, VALUE_BYTES_MAX));
        let spec = spec.map_err(|error| format!("{error:?}"))?;
        let script = Script::parse(&spec.argv);
        let attempts = self.history.get(&script.name).map_or(&[][..], Vec::as_slice);
        let run = |nonce| {
            let mut process = Process::start_after(script.clone(), nonce, attempts);
            let order = reading_order(&spec);
            order.into_iter().flat_map(|input| inputs[input].iter()).for_each(|piece| process.read(piece));
            process
        };
        // No attempt has the nonce 0, so a command that never ran matches only if its output doesn't matter.
        let mut process = run(0);
        let awaited = script.follows.as_ref().and_then(|name| self.chosen.get(name)).copied().unwrap_or(0);
        let has_passed = |ending: Ending| matches!(ending, Ending::Accepted { input_digest, followed } if input_digest == process.input_digest && followed >= awaited);
        self.reference.unaffected_by_retries.extend((!self.retried).then(|| script.name.clone()));
        let has_ended = |it: &Ending| matches!(it, Ending::Accepted { .. } | Ending::Salvaged { .. });
        let is_remade = attempts.iter().rev().skip(1).any(has_ended);
        self.retried |= is_remade || attempts.contains(&Ending::Rejected);
        let newest_first = |ending| (1..=attempts.len()).rev().filter(move |nonce| attempts[nonce - 1] == ending);
        let mut candidates: Vec<usize> =
            (1..=attempts.len()).rev().filter(|nonce| has_passed(attempts[nonce - 1])).collect();
        let salvaged = Ending::Salvaged { input_digest: process.input_digest };
        candidates.extend(newest_first(salvaged));
        if candidates.is_empty() && certain && !script.unchecked {
            self.reference.untested.push(script.name.clone());
        }
        if script.unchecked || !certain || candidates.is_empty() {
            candidates.extend(newest_first(Ending::Unfinished));
        }
        let mut failures = Stream::default();
        if (script.differs_from.is_some() || command.on_failure == OnFailure::Catch) && !candidates.is_empty() {
            let place = self.choice.get(&script.name).copied().unwrap_or(0).min(candidates.len() - 1);
            self.reference.alternatives.extend((place + 1 < candidates.len()).then(|| script.name.clone()));
            process = run(candidates[place] as u64);
            self.chosen.insert(script.name.clone(), candidates[place]);
            if attempts[candidates[place] - 1] == salvaged {
                failures = block(&Failure::new(&script.name, "", Some(1)).to_value());
            }
        }
        let (files, status) = process.exit();
        let pipes = Vec::from_iter((0..spec.output_pipes.len()).map(|pipe| bytes(process.piped(pipe).to_vec().into())));
        let own =
            [bytes(process.stdout.into()), bytes(process.stderr.into()), files.into(), block(&Value::Int(status))];
        Ok(own.into_iter().chain(pipes).chain([failures]).collect())
    }
}

type Outputs = Result<Vec<Stream>, String>;

fn eval(expr: &Expr, variables: &[Value]) -> Result<Value, String> {
    offshoot_graph::eval(expr, variables, VALUE_BYTES_MAX).map_err(|error| format!("{error:?}"))
}

/// End to end, as far as the first failure.
fn joined<'a>(streams: impl Iterator<Item = &'a Stream>) -> Stream {
    let (mut pieces, mut caught, mut retried) = (Vec::new(), None, false);
    for stream in streams {
        pieces.extend(stream.iter().filter(|_| caught.is_none()).cloned());
        (caught, retried) = (stream.caught.max(caught), retried || stream.retried);
    }
    Stream { pieces: pieces.into(), caught, retried }
}

fn bytes(data: Bytes) -> Stream {
    (!data.is_empty()).then_some(Piece::Data(data)).into_iter().collect::<Vec<_>>().into()
}

fn block(value: &Value) -> Stream {
    bytes(item::to_bytes(value))
}

fn data(stream: &Stream) -> impl Iterator<Item = &Bytes> {
    stream.iter().filter_map(|piece| if let Piece::Data(data) = piece { Some(data) } else { None })
}

fn items(stream: &Stream) -> Vec<Value> {
    let batch = |mut batch: Bytes| std::iter::from_fn(move || (!batch.is_empty()).then(|| item::take(&mut batch)));
    data(stream).cloned().flat_map(batch).collect()
}

/// Each item, with a stream of it alone if it is a file.
fn entries(shape: &Shape, stream: &Stream) -> Vec<(Value, Option<Stream>)> {
    if *shape != Shape::Stream(Type::File) {
        return items(stream).into_iter().map(|item| (item, None)).collect();
    }
    let mut files = stream.pieces.split_inclusive(|piece| *piece == Piece::FileEnd);
    let next_item = || {
        let first @ [Piece::FileStart(header), ..] = files.next()? else { return None };
        let header = FileHeader::decode(header);
        let pieces: Vec<Piece> = match &header.layout.parcel {
            Some(parcel) => files.by_ref().take(parcel.files as usize).flatten().cloned().collect(),
            None => first.into(),
        };
        let caught = stream.caught.filter(|_| pieces.last().is_some_and(|last| *last != Piece::FileEnd));
        Some((header.to_record(), Some(Stream { pieces: pieces.into(), caught, retried: stream.retried })))
    };
    std::iter::from_fn(next_item).collect()
}
