//! One attempt at a command, as its runner shows it to the engine.
//!
//! Like a real process, it reads one input at a time, and stops reading while an output's pipe is full.

use super::cache::Witness;
use crate::dice::Dice;
use crate::oracle::Ending;
use crate::script::{Process, Script, reading_order};
use bytes::Bytes;
use offshoot_core::{CommandOrder, EngineId, Time};
use offshoot_graph::{CommandEvent, CommandOutcome, CommandOutput, CommandSpec, Piece, SavedOutput, SharedTree};
use std::collections::{BTreeMap, VecDeque};

const OUTPUTS: [CommandOutput; 3] = [CommandOutput::Stdout, CommandOutput::Stderr, CommandOutput::Files];

#[derive(Debug, Default)]
struct Pipe {
    fed: Option<Vec<Piece>>,
    ended: bool,
    closed: bool,
}

/// One of its `output_pipes`.
#[derive(Debug)]
struct OutputPipe {
    is_read: bool,
    request: Option<usize>,
    given: usize,
}

/// How far a command that waits for its files, or for leave to start, has got.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Hold {
    /// With how many of its unread inputs have files.
    LayingOut(usize),
    Ready,
}

#[derive(Debug)]
pub struct Command {
    pub process: Process,
    pub witness: Witness,
    /// Its place among the attempts of its name.
    pub attempt: usize,
    pub has_started: bool,
    /// As in [`crate::oracle::Ending`].
    pub followed: usize,
    /// Whether a step is scheduled.
    pub busy: bool,
    /// The soonest that it may exit, and whether that or a story keeps it from doing so.
    pub ends_at: Time,
    pub lingers: bool,
    /// When its latest event reaches the engine.
    pub events_at: Time,
    pub frozen_at: Option<Time>,
    /// The engine that started it, or last thawed it.
    pub leaseholder: EngineId,
    hold: Option<Hold>,
    /// With its input, until that has ended.
    shared: Option<(SharedTree, usize)>,
    needs_leave: bool,
    pub laid_out: Vec<Piece>,
    awaits_basis: bool,
    pub basis: Option<offshoot_graph::Basis>,
    reports_exit: bool,
    inputs: Vec<Pipe>,
    /// The inputs that it has yet to finish, in order.
    unread: VecDeque<usize>,
    read: [bool; 3],
    requests: [Option<usize>; 3],
    /// How much of `stdout` and `stderr` has been given out.
    given: [usize; 2],
    output_pipes: Vec<OutputPipe>,
    pub saved: Option<SavedOutput>,
    files: VecDeque<Piece>,
    pipe_bytes: usize,
    logs_left: u64,
    log_unsaved: bool,
    /// If so, it fails only where it would have passed, and gives all of its output.
    pub salvage: bool,
    pub memory_max: Option<u64>,
    outcome: Option<CommandOutcome>,
}

impl Command {
    pub fn new(spec: &CommandSpec, script: Script, leaseholder: EngineId, dice: &mut Dice) -> Self {
        let unread: VecDeque<usize> = reading_order(spec).into();
        let awaits_basis = !spec.checkpoint_files.is_empty();
        let trees = if awaits_basis { unread.len() } else { usize::from(spec.files) + usize::from(spec.shared) };
        Self {
            process: Process::start(script, 0),
            witness: Witness::new(spec),
            attempt: 0,
            has_started: false,
            followed: 0,
            laid_out: Vec::new(),
            busy: false,
            ends_at: Time::ZERO,
            lingers: false,
            events_at: Time::ZERO,
            frozen_at: None,
            leaseholder,
            awaits_basis,
            basis: None,
            hold: (spec.held || awaits_basis || trees > 0).then_some(Hold::LayingOut(trees)),
            shared: spec.shared_tree.map(|tree| (tree, unread[0])),
            needs_leave: spec.held,
            reports_exit: spec.reports_exit,
            inputs: unread.iter().map(|_| Pipe::default()).collect(),
            unread,
            read: spec.read,
            requests: [None; 3],
            given: spec.saved.map_or([0; 2], |saved| [saved.stdout_bytes as usize, saved.stderr_bytes as usize]),
            output_pipes: spec
                .pipes_read
                .iter()
                .map(|&is_read| OutputPipe { is_read, request: None, given: 0 })
                .collect(),
            saved: spec.saved,
            files: VecDeque::new(),
            pipe_bytes: dice.magnitude(1..=4096) as usize,
            logs_left: dice.one_of([0, 0, 1, 3]),
            log_unsaved: false,
            salvage: spec.salvage,
            memory_max: spec.limits.memory,
            outcome: None,
        }
    }

    /// Starts its process, as this attempt.
    pub fn start(&mut self, attempt: usize, attempts: &[Ending], ends_at: Time) {
        (self.attempt, self.ends_at, self.has_started) = (attempt, ends_at, true);
        self.process = Process::start_after(self.process.script.clone(), attempt as u64 + 1, attempts);
        self.laid_out.drain(..).for_each(|piece| self.process.read(&piece));
    }

    /// Lets it start by itself, if it needs no leave and has just had all its files. Says whether it did.
    pub fn go_if_laid_out(&mut self) -> bool {
        let Some(Hold::LayingOut(trees)) = self.hold.filter(|_| !self.needs_leave && !self.awaits_basis) else {
            return false;
        };
        let has_all = self.unread.iter().take(trees).all(|&input| self.inputs[input].ended);
        self.hold.take_if(|_| has_all).is_some()
    }

    /// Leaves or takes its `shared` files, once their input has ended. Gives false if they are not what they must be.
    pub fn share(&mut self, trees: &mut BTreeMap<u64, Vec<Piece>>) -> bool {
        let Some((tree, _)) = self.shared.take_if(|(_, input)| self.inputs[*input].ended) else { return true };
        if tree.is_new {
            return trees.insert(tree.id, self.laid_out.clone()).is_none();
        }
        let was_not_fed = self.laid_out.is_empty();
        self.laid_out.extend(trees.get(&tree.id).into_iter().flatten().cloned());
        was_not_fed && trees.contains_key(&tree.id)
    }

    /// The tree of `shared` files that it has yet to lay out.
    pub fn unmade_tree(&self) -> Option<u64> {
        self.shared.filter(|(tree, _)| tree.is_new).map(|(tree, _)| tree.id)
    }

    /// Whether it has a process, and that isn't frozen.
    pub fn is_running(&self) -> bool {
        self.hold.is_none() && self.outcome.is_none() && self.frozen_at.is_none()
    }

    pub fn lacks_memory(&self) -> bool {
        self.memory_max.is_some_and(|most| most < self.process.script.memory)
    }

    pub fn is_rejected(&self) -> bool {
        matches!(self.outcome, Some(CommandOutcome::Rejected(_)))
    }

    /// Gives false if the order breaks the rules.
    pub fn obey(&mut self, order: CommandOrder) -> bool {
        match order {
            CommandOrder::Feed { input, pieces } => self
                .inputs
                .get_mut(input)
                .is_some_and(|pipe| pipe.closed || (!pipe.ended && pipe.fed.replace(pieces).is_none())),
            CommandOrder::EndInput { input } => self.inputs.get_mut(input).map(|pipe| pipe.ended = true).is_some(),
            CommandOrder::Read { output, bytes_max } => {
                let index = OUTPUTS.iter().position(|known| *known == output).filter(|index| self.read[*index]);
                bytes_max > 0 && index.is_some_and(|index| self.requests[index].replace(bytes_max).is_none())
            }
            CommandOrder::ReadPipe { pipe, bytes_max } => {
                let pipe = self.output_pipes.get_mut(pipe).filter(|pipe| pipe.is_read && bytes_max > 0);
                pipe.is_some_and(|pipe| pipe.request.replace(bytes_max).is_none())
            }
            CommandOrder::Basis(basis) => {
                self.awaits_basis = false;
                self.basis.get_or_insert(basis).step == basis.step
            }
            CommandOrder::LogSaved => std::mem::take(&mut self.log_unsaved),
            CommandOrder::Go => self.hold.take() == Some(Hold::Ready),
            CommandOrder::Spawn(_)
            | CommandOrder::Stop
            | CommandOrder::Interrupt
            | CommandOrder::RestsOn(_)
            | CommandOrder::Unshare
            | CommandOrder::Tape(_)
            | CommandOrder::ReadOrRefer { .. }
            | CommandOrder::StopWorkers => false,
        }
    }

    /// Does what it can just now. If it `fails`, it exits with a status that isn't accepted, sooner or later. Gives
    /// whether it got anywhere, and so should be advanced again.
    pub fn advance(&mut self, fails: bool, dice: &mut Dice, events: &mut Vec<CommandEvent>) -> bool {
        if let Some(hold) = self.hold {
            events.extend(if let Hold::LayingOut(files) = hold { self.lay_out(files) } else { None });
            return !events.is_empty();
        }
        let computed = self.outcome.is_none() && self.compute(fails, dice, events);
        for index in 0..OUTPUTS.len() {
            events.extend(self.answer(index, dice));
        }
        (0..self.output_pipes.len()).for_each(|pipe| events.extend(self.answer_pipe(pipe, dice)));
        if self.logs_left > 0 && !self.log_unsaved {
            (self.logs_left, self.log_unsaved) = (self.logs_left - 1, true);
            events.push(CommandEvent::Log(Bytes::from_static(b"working\n")));
        }
        let drained = self.fullest_pipe() == 0 && self.files.is_empty();
        let over = |outcome: &&CommandOutcome| {
            drained || self.lacks_memory() || !(self.salvage || matches!(outcome, CommandOutcome::Accepted(_)))
        };
        if let Some(outcome) = self.outcome.as_ref().filter(over).filter(|_| !self.log_unsaved) {
            events.push(CommandEvent::Finished(outcome.clone()));
        }
        computed || !events.is_empty()
    }

    fn lay_out(&mut self, trees: usize) -> Option<CommandEvent> {
        for left in (0..trees).rev() {
            let input = self.unread[0];
            if let Some(pieces) = self.inputs[input].fed.take() {
                self.laid_out.extend(pieces);
                return Some(CommandEvent::Fed { input });
            }
            self.unread.pop_front_if(|_| self.inputs[input].ended)?;
            self.hold = Some(Hold::LayingOut(left));
        }
        if self.awaits_basis {
            return None;
        }
        self.hold = Some(Hold::Ready);
        Some(CommandEvent::Ready)
    }

    fn compute(&mut self, fails: bool, dice: &mut Dice, events: &mut Vec<CommandEvent>) -> bool {
        if (fails && !self.salvage || self.lacks_memory()) && !self.lingers && dice.percent(10) {
            self.exit(true, events);
            return true;
        }
        if self.fullest_pipe() > self.pipe_bytes {
            return false;
        }
        let Some(&input) = self.unread.front().filter(|_| self.process.wants_input()) else {
            if !self.lingers {
                self.exit(fails, events);
            }
            return !self.lingers;
        };
        let Some(pieces) = self.inputs[input].fed.take() else {
            return self.unread.pop_front_if(|input| self.inputs[*input].ended).is_some();
        };
        pieces.iter().for_each(|piece| self.process.read(piece));
        events.push(CommandEvent::Fed { input });
        true
    }

    fn exit(&mut self, fails: bool, events: &mut Vec<CommandEvent>) {
        for input in self.unread.drain(..) {
            self.inputs[input].closed = true;
            events.push(CommandEvent::Closed { input });
        }
        if self.lacks_memory() {
            self.outcome = Some(CommandOutcome::OverMemory("it passed its engine's `memory`".into()));
            return;
        } else if fails && !self.salvage {
            self.outcome = Some(CommandOutcome::Rejected(1));
            return;
        }
        let (files, status) = self.process.exit();
        let files = files.split_inclusive(|piece| *piece == Piece::FileEnd);
        let unsaved = files.skip(self.saved.map_or(0, |saved| saved.files as usize));
        self.files.extend(unsaved.flatten().filter(|_| self.read[2]).cloned());
        self.outcome = Some(if fails { CommandOutcome::Rejected(1) } else { CommandOutcome::Accepted(status) });
        events.extend((self.reports_exit && !fails).then_some(CommandEvent::Exited));
    }

    fn pending(&self, index: usize) -> &[u8] {
        let printed = [&self.process.stdout, &self.process.stderr][index];
        if self.read[index] { printed.get(self.given[index]..).unwrap_or_default() } else { &[] }
    }

    fn pending_in_pipe(&self, pipe: usize) -> &[u8] {
        let OutputPipe { is_read, given, .. } = self.output_pipes[pipe];
        if is_read { &self.process.piped(pipe)[given..] } else { &[] }
    }

    fn fullest_pipe(&self) -> usize {
        let pipes = (0..self.output_pipes.len()).map(|pipe| self.pending_in_pipe(pipe));
        (0..2).map(|index| self.pending(index)).chain(pipes).map(<[u8]>::len).max().unwrap_or(0)
    }

    fn answer_pipe(&mut self, pipe: usize, dice: &mut Dice) -> Option<CommandEvent> {
        let most = self.output_pipes[pipe].request?;
        let most = if dice.percent(25) { dice.range(1..=most as u64) as usize } else { most };
        let data = Bytes::copy_from_slice(self.pending_in_pipe(pipe).chunks(most).next()?);
        self.output_pipes[pipe].given += data.len();
        self.output_pipes[pipe].request = None;
        Some(CommandEvent::Piped { pipe, data })
    }

    fn answer(&mut self, index: usize, dice: &mut Dice) -> Option<CommandEvent> {
        let most = self.requests[index]?;
        let most = if dice.percent(25) { dice.range(1..=most as u64) as usize } else { most };
        let piece = if OUTPUTS[index] == CommandOutput::Files {
            match self.files.front_mut()? {
                Piece::Data(data) if data.len() > most => Piece::Data(data.split_to(most)),
                _ => self.files.pop_front()?,
            }
        } else {
            let data = Bytes::copy_from_slice(self.pending(index).chunks(most).next()?);
            self.given[index] += data.len();
            Piece::Data(data)
        };
        self.requests[index] = None;
        Some(CommandEvent::Output { output: OUTPUTS[index], pieces: vec![piece] })
    }
}
