//! Connects one attempt at a command to its streams. A command has no checkpoint but its end.

mod basis;
mod looking_up;
mod losses;
mod output_pipes;
mod reading_on;
mod repeating;
mod thawing;

use super::evaluator::Evaluator;
use super::outgrowing;
use super::recovery::Going;
use super::remembering::{InputDigests, Memento};
use super::{NodeId, State, delays};
use crate::checkpoints::{Cut, End, Path, Pos, Stamp};
use crate::execution::Execution;
use crate::placement::Remnant;
use crate::plan::Contents;
use crate::streams::{Next, StreamId};
use crate::wire::{Begun, ToRoot};
use crate::{Action, CommandEnding, CommandOrder, FailureKind, Outcome, Status, Time};
use bytes::Bytes;
use offshoot_fleet::Milestone;
use offshoot_graph::{
    CacheTask, Command, CommandEvent, CommandOption, CommandOutcome, CommandOutput, CommandSpec, Failure, Findings,
    OnFailure, Op, OptionKind, Piece, Provenance, Value, eval, item,
};
use offshoot_treatment::Fault;

const STREAMS: [CommandOutput; 3] = [CommandOutput::Stdout, CommandOutput::Stderr, CommandOutput::Files];

const TIMED_OUT: &str = "the command reached its timeout";

/// The pause before the first retry. Each later one is twice as long, up to the most.
const RETRY_PAUSE_MIN: Time = Time::from_millis(500);
const RETRY_PAUSE_MAX: Time = Time::from_secs(60);
/// How often a `once` command that waits for all of its input looks whether that has come, or asks again.
const WHOLE_INPUT_INTERVAL: Time = Time::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Feed {
    Ready,
    Busy,
    /// The command takes no more, but what comes is still looked at, since it may end in a failure.
    Draining,
    Over,
}

/// A `once` command is claimed at the last moment, since it can never start again afterwards.
enum Stage {
    /// Or its services' images, and then its own. The runner doesn't know of it yet.
    AwaitingSecrets(Box<CommandSpec>),
    LayingOut,
    /// It has its files, and waits for its turn, or would only wait for its other inputs.
    AwaitingInput,
    Claiming,
    /// The root is spending the token of the last attempt at its place.
    Spending,
    Started,
    /// It has been accepted, and its output is still being collected.
    Exited,
}

enum Exit {
    Own(CommandOutcome),
    /// Its readers had all stopped.
    Stopped,
}

pub(crate) struct CommandRun {
    id: u64,
    created_at: Time,
    pub(super) stamp: Stamp,
    /// A cache request has none unless it hits.
    pub(super) provenance: Provenance,
    path: Path,
    stage: Stage,
    feeds: Vec<Feed>,
    usage: offshoot_graph::Usage,
    hunger: delays::Hunger,
    /// The inputs of which one must have begun before it is claimed, unless it is `live`.
    piped: Vec<usize>,
    was_let_start: bool,
    /// If the root has put its claim off until those have ended: when it looks next.
    put_off_until: Option<Time>,
    /// Whether a request for each output is outstanding.
    reading: [bool; 3],
    output_pipes: output_pipes::OutputPipes,
    /// Whether it is killed when its readers stop.
    stoppable: bool,
    retries: i64,
    /// When it may start, if it is a retry. It gets ready meanwhile.
    paused_until: Option<Time>,
    on_failure: OnFailure,
    /// The names of its steps, if it has any, and the statuses of those that have ended.
    steps: Vec<String>,
    statuses: Vec<Value>,
    findings: Box<Findings>,
    /// Whether a piece of its log is on its way to the root.
    logging: bool,
    /// The end of the current or failed step's log, if a `try` would catch its failure.
    last_logged: Vec<u8>,
    /// Whether it has been signalled because the run is ending, or its subgraph is moving.
    is_interrupted: bool,
    /// Since when it has waited for neither input nor a reader, if it does neither.
    pub(super) working_since: Option<Time>,
    /// How it ended, while an input is still draining.
    exit: Option<Exit>,
    /// If it is a cache request. Only a hit counts as a command that has started.
    cache_task: Option<CacheTask>,
    request: Option<looking_up::RequestMemory>,
    /// Whether the root has heard that it started, and not yet how it ended.
    is_announced: bool,
    pub(super) memento: Option<Box<Memento>>,
    /// If it has `checkpoint_files`, until its inputs have ended.
    basis: Option<Box<[u8; 32]>>,
    thawing: thawing::Thawing,
    /// If every attempt at it must give the same output.
    stretches: Option<Box<repeating::Stretches>>,
}

impl CommandRun {
    pub(super) fn has_started(&self) -> bool {
        matches!(self.stage, Stage::Started | Stage::Exited)
    }

    pub(super) fn is_paused(&self, now: Time) -> bool {
        self.paused_until.is_some_and(|until| now < until)
    }

    pub(super) fn is_put_off(&self) -> bool {
        self.put_off_until.is_some() && matches!(self.stage, Stage::AwaitingInput)
    }

    pub(super) fn has_exited(&self) -> bool {
        matches!(self.stage, Stage::Exited)
    }

    /// Whether it has ended well, and only waits for its inputs to.
    pub(super) fn is_accepted(&self) -> bool {
        matches!(self.exit, Some(Exit::Own(CommandOutcome::Accepted(_))))
    }

    pub(super) fn is_mere_cache_request(&self) -> bool {
        self.cache_task.is_some() && !self.has_started()
    }

    fn failed_step(&self) -> Option<&String> {
        self.steps.get(self.findings.failed_step?)
    }

    fn is_cached(&self) -> bool {
        self.memento.as_ref().is_some_and(|memento| memento.is_cached())
    }

    fn is_spawned(&self) -> bool {
        !matches!(self.stage, Stage::AwaitingSecrets(_))
    }
}

fn retry_pause(failures: i64) -> Option<Time> {
    let doublings = u32::try_from(failures - 1).ok()?;
    Some(RETRY_PAUSE_MIN.saturating_mul(2_u32.saturating_pow(doublings)).min(RETRY_PAUSE_MAX))
}

impl Execution {
    pub(super) fn command(&mut self, id: NodeId) -> &mut CommandRun {
        let State::Command(run) = &mut self.nodes[id].state else { unreachable!("it is a command") };
        run
    }

    fn order(&mut self, id: NodeId, order: CommandOrder) {
        let id = self.command(id).id;
        self.outbox.act(Action::Command { id, order });
    }

    fn is_read(&self, id: NodeId, output: CommandOutput) -> bool {
        let node = &self.nodes[id];
        node.plan.wires[node.step().node.outputs[output as usize] as usize].read
    }

    pub(super) fn begin_command(&mut self, id: NodeId, command: &Command, values: &Evaluator) -> Result<(), Fault> {
        if self.is_live(id) && self.drop_unacknowledged_output(id) {
            return Ok(());
        }
        let mut spec = command.specify(|expr| eval(expr, &values.variables, values.value_bytes_max))?;
        spec.read = STREAMS.map(|output| self.is_read(id, output));
        let output_pipes = output_pipes::OutputPipes::new(self, id, command);
        spec.pipes_read = output_pipes.are_read();
        let status_read = self.is_read(id, CommandOutput::Status);
        let retries = spec.retries;
        self.recall_failures(id);
        spec.salvage =
            command.on_failure == OnFailure::Catch && !command.is_searched && self.nodes[id].failures >= retries;
        spec.on_last_failure = (self.nodes[id].failures >= retries).then_some(command.on_failure);
        let paused_until =
            retry_pause(self.nodes[id].failures).filter(|_| spec.cache_request.is_none()).map(|it| self.now + it);
        paused_until.into_iter().for_each(|due| self.set_alarm(due, id));
        let path = self.node_path(id);
        self.step_ids.give(&mut spec, &path, self.frames[self.nodes[id].frame].item_values);
        let is_held = spec.cache_request.is_none() && self.placement.is_held(&path);
        spec.held = spec.once || spec.live || paused_until.is_some() || is_held || !self.has_turn(id);
        let thawing = self.plan_thawing(id, &spec);
        spec.held |= thawing.must_spend();
        spec.saved = spec.live.then(|| self.saved_output(id));
        spec.shared_tree = self.shared_tree(id);
        spec.limits =
            self.needs_around(id).filter(|_| !self.single).map(offshoot_graph::Limits::of).unwrap_or_default();
        spec.has_gpus = self.needs_around(id).and_then(|needs| needs.gpus) > Some(0);
        spec.reports_exit = self.is_in_lane(id) && !self.has_limited_disk(id) || self.is_contested(self.top_of(id));
        if let Some(request) = &mut spec.cache_request {
            (request.name, request.needs) =
                (self.node_name(id), self.needs_around(id).map(offshoot_graph::Needs::keyed));
        } else if spec.same_path || !spec.cache_folders.is_empty() {
            let ordinals = super::each::namesakes::ordinals(self, id);
            let name = format!("{} {:?}", self.node_name(id), ordinals.numbers);
            spec.may_be_mistaken = ordinals.may_be_low;
            spec.step = Some((name, self.needs_around(id).map(offshoot_graph::Needs::keyed)).into());
        }
        spec.hidden = self.secrets.values();
        let places: Vec<Bytes> = command.secret_values(&mut spec).map(|place| place.clone()).collect();
        let piped = (0..).zip(spec.inputs()).filter(|(_, option)| option.row().kind != OptionKind::FileStream);
        let mut piped = Vec::from_iter(piped.map(|(input, _)| input));
        // It may have a question to ask before such an input comes.
        let is_interactive = piped.iter().any(|&input| self.input_risks(id, input).has(Contents::STDIN));
        piped.retain(|_| (spec.once || spec.live) && !is_interactive);
        let number = self.outbox.new_id();
        let run = CommandRun {
            path,
            piped,
            was_let_start: false,
            put_off_until: None,
            cache_task: spec.cache_request.as_ref().map(|request| request.task),
            request: self.charge_request(id),
            is_announced: false,
            memento: None,
            basis: None,
            thawing,
            stretches: (!self.nodes[id].step().nondeterministic).then(Box::default),
            id: number,
            created_at: self.now,
            stamp: self.new_stamp(id),
            provenance: if spec.cache_request.is_some() { Provenance::NONE } else { self.new_provenance(id, number) },
            feeds: vec![Feed::Ready; self.nodes[id].inputs().len()],
            reading: [false; 3],
            output_pipes,
            usage: Default::default(),
            hunger: Default::default(),
            stoppable: command.is_stoppable && spec.check.is_none() && !status_read && spec.has_reader(),
            retries,
            paused_until,
            on_failure: command.on_failure,
            steps: command.steps.clone(),
            statuses: Vec::new(),
            findings: Box::default(),
            stage: Stage::AwaitingSecrets(spec.into()),
            logging: false,
            last_logged: Vec::new(),
            is_interrupted: false,
            working_since: None,
            exit: None,
        };
        self.commands.add(run.id, id);
        self.nodes[id].state = State::Command(Box::new(run));
        if places.is_empty() {
            self.ask_for_image(id);
        } else {
            let id = self.command(id).id;
            self.outbox.tell_root(ToRoot::Secrets { id, places });
        }
        Ok(())
    }

    pub(super) fn on_secrets(&mut self, command: u64, values: Option<Vec<Bytes>>) {
        let Some(id) = self.commands.node_of(command) else { return };
        let Some(values) = values else {
            let why =
                "it uses a secret that the run wasn't given. Only a service gives an `identity`, and none to a fork";
            return self.check(id, Err(Fault::Failed(why.into())));
        };
        let plan = self.nodes[id].plan.clone();
        let Op::Command(command) = &plan.steps[self.nodes[id].index].node.op else { unreachable!("it is a command") };
        let Stage::AwaitingSecrets(spec) = &mut self.command(id).stage else { return };
        let is_identity = |(place, _): &(Bytes, &Bytes)| offshoot_graph::identity::audience(place).is_some();
        let given =
            command.secret_values(spec).zip(&values).map(|(place, it)| (std::mem::replace(place, it.clone()), it));
        spec.identities = given.filter(is_identity).map(|(_, request)| request.clone()).collect();
        spec.secrets = values;
        self.ask_for_image(id);
    }

    fn ask_for_image(&mut self, id: NodeId) {
        let Stage::AwaitingSecrets(spec) = &self.command(id).stage else { unreachable!("it has yet to be spawned") };
        let of_service = spec.services.iter().find_map(|service| service.wanted_image.clone());
        let Some(name) = of_service.or_else(|| self.needs_around(id)?.image) else { return self.spawn(id) };
        let id = self.command(id).id;
        self.outbox.tell_root(ToRoot::Image { id, name });
    }

    pub(super) fn on_image(&mut self, command: u64, image: Result<Option<offshoot_graph::Image>, String>) {
        let Some(id) = self.commands.node_of(command) else { return };
        let Stage::AwaitingSecrets(spec) = &mut self.command(id).stage else { return };
        match image {
            Err(why) => self.check(id, Err(Fault::Trouble(why))),
            Ok(image) if let Some(service) = spec.services.iter_mut().find(|it| it.wanted_image.is_some()) => {
                (service.wanted_image, service.image) = (None, image);
                self.ask_for_image(id);
            }
            Ok(image) => {
                spec.image = image;
                self.spawn(id);
            }
        }
    }

    fn start_if_due(&mut self, id: NodeId) {
        let State::Command(run) = &self.nodes[id].state else { return };
        let has_input = run.piped.iter().any(|&input| run.feeds[input] != Feed::Ready);
        let is_ready = matches!(run.stage, Stage::AwaitingInput) && !run.is_paused(self.now);
        let is_once = self.nodes[id].step().contents.has(Contents::ONCE);
        let is_too_late = is_once && self.placement.is_out_of_time();
        if is_ready
            && !is_too_late
            && !self.is_held(id)
            && !self.follows_unsaved_output(id)
            && (has_input || run.piped.is_empty() || self.is_live(id) || run.thawing.matched().is_some())
            && self.await_turn(id)
            && !self.spend_token(id)
        {
            if is_once { self.claim(id) } else { self.let_start(id) }
        }
    }

    /// Whether it is a command that waits for an earlier attempt to be gone.
    pub(super) fn is_held(&self, id: NodeId) -> bool {
        let State::Command(run) = &self.nodes[id].state else { return false };
        // A dormant attempt thaws only if it is the latest, and it has waited for the others once.
        matches!(run.stage, Stage::AwaitingInput)
            && run.thawing.matched().is_none()
            && self.placement.is_held(&run.path)
    }

    pub(super) fn wake_unstarted_commands(&mut self) {
        for id in Vec::from_iter(self.commands.nodes()) {
            if matches!(self.command(id).stage, Stage::AwaitingInput) {
                self.wake(id);
            }
        }
    }

    fn claim(&mut self, id: NodeId) {
        let (inputs, now) = (self.inputs_to_come(id), self.now);
        let is_due = self.command(id).put_off_until.is_some_and(|due| due <= now);
        let is_stuck = |&input: &StreamId| is_due && self.streams.held_by(input) == Some(crate::Wait::Reader);
        let may_wait = !inputs.is_empty() && !inputs.iter().any(is_stuck);
        let thaws = self.command(id).thawing.matched();
        // One that was lost claims only to be refused.
        let may_wait = may_wait && thaws.is_none() && matches!(self.command(id).stage, Stage::AwaitingInput);
        // The root lets it start as soon as it finds room for what it waits for.
        if may_wait && !is_due && self.command(id).put_off_until.is_some() {
            return;
        }
        self.command(id).stage = Stage::Claiming;
        let (path, name) = (self.node_path(id), self.node_name(id));
        let claim = ToRoot::Claim { id: self.command(id).id, path, name, may_wait, thaws };
        self.outbox.tell_root(claim);
    }

    /// The piped inputs that haven't ended, but will, and that the spool has room for.
    fn inputs_to_come(&self, id: NodeId) -> Vec<StreamId> {
        let node = &self.nodes[id];
        let State::Command(run) = &node.state else { unreachable!("it is a command") };
        let risks = |input: usize| self.input_risks(id, input);
        let ends = |&&input: &&usize| !risks(input).has(Contents::UNCHECKED) && !risks(input).has(Contents::ENDLESS);
        let streams = run.piped.iter().filter(ends).map(|&input| self.streams.stream_of(node.inputs()[input]));
        streams.filter(|&it| !self.streams.head(it).ended() && !self.streams.is_out_of_room(it)).collect()
    }

    pub(super) fn on_claim_later(&mut self, command: u64) {
        let Some(id) = self.claiming(command) else { return };
        self.inputs_to_come(id).into_iter().for_each(|input| self.streams.await_whole(input));
        let due = self.now + WHOLE_INPUT_INTERVAL;
        (self.command(id).stage, self.command(id).put_off_until) = (Stage::AwaitingInput, Some(due));
        self.set_alarm(due, id);
        self.wake(id);
    }

    fn spawn(&mut self, id: NodeId) {
        if self.nodes[id].step().contents.has(Contents::UNREPEATABLE) || self.is_live(id) {
            let node = &self.nodes[id];
            let start = |port: usize| node.checkpoints.last().map_or(Pos::START, |checkpoint| checkpoint.outs[port]);
            node.outs.iter().enumerate().for_each(|(port, &out)| self.streams.roll_back(out, start(port)));
        }
        self.withhold_if_repeated(id);
        self.seek_inputs(id);
        self.skip_shared(id);
        // When an item is lost the command starts again. Earlier items may be only on engines that are lost too.
        let node = &self.nodes[id];
        for (&wire, &reader) in node.step().node.inputs.iter().zip(node.inputs()) {
            self.streams.set_keeps_fetched(reader, node.plan.wires[wire as usize].itemised);
        }
        let run = self.command(id);
        let Stage::AwaitingSecrets(mut spec) = std::mem::replace(&mut run.stage, Stage::LayingOut) else {
            unreachable!("it is spawned once")
        };
        self.command(id).memento = self.identify(id, &mut spec);
        self.command(id).basis = self.begin_basis(id, &spec);
        if !spec.held && spec.cache_request.is_none() {
            self.note_start(id);
        }
        self.report_milestone(id, Milestone::Began);
        self.commands.note_spawn(spec.worker);
        self.begin_tape(id, &spec);
        self.order(id, CommandOrder::Spawn(spec));
        self.wake(id);
    }

    fn note_start(&mut self, id: NodeId) {
        self.command(id).stage = Stage::Started;
        (self.nodes[id].worked, self.command(id).working_since) = (Time::ZERO, Some(self.now));
        self.command(id).is_announced = true;
        let now = self.now;
        self.command(id).hunger.note_start(now);
        let subject = self.command(id).memento.as_ref().and_then(|memento| memento.subject.clone());
        let once = self.nodes[id].step().contents.has(Contents::ONCE);
        let thawed = self.command(id).thawing.has_thawed();
        let begun = Begun {
            id: self.command(id).id,
            path: self.node_path(id).into(),
            origin: self.origin(id).into(),
            waited: delays::waited(self, id).into(),
            once,
            restarts: self.nodes[id].step().restarts(),
            thawed,
            name: self.node_name(id),
            subject,
        };
        self.begin_log(id, Some(begun.into()));
    }

    fn note_end(&mut self, id: NodeId, outcome: &CommandOutcome) {
        self.count_work(id, false);
        let is_outgrown = matches!(outcome, CommandOutcome::OverMemory(_)) && outgrowing::has_larger_size(self, id);
        let worked_micros = Some(self.nodes[id].worked.as_micros() as u64);
        let (predates_blocks, run) = (self.predates_blocks(id), self.command(id));
        let reason = match outcome {
            CommandOutcome::TimedOut(_) => Some(TIMED_OUT.into()),
            _ if is_outgrown => Some("it passed its engine's `memory`, and runs again with the next size".into()),
            CommandOutcome::Failed(why)
            | CommandOutcome::OverLimit(why)
            | CommandOutcome::OverMemory(why)
            | CommandOutcome::OverRequest(why)
            | CommandOutcome::Trouble(why)
            | CommandOutcome::Outage(why)
            | CommandOutcome::Outdated(why) => Some(why.clone()),
            _ => None,
        };
        let (outcome, exit_code) = match *outcome {
            CommandOutcome::Accepted(code) if run.cache_task.is_some() => (CommandEnding::Cached, Some(code)),
            CommandOutcome::Accepted(code) => (CommandEnding::Succeeded, Some(code)),
            CommandOutcome::Rejected(code) | CommandOutcome::TimedOut(code) => (CommandEnding::Failed, Some(code)),
            CommandOutcome::Lost if run.is_interrupted => (CommandEnding::Stopped, None),
            CommandOutcome::Lost | CommandOutcome::Killed => (CommandEnding::Lost, None),
            CommandOutcome::OverMemory(_) if is_outgrown => (CommandEnding::Lost, None),
            CommandOutcome::Failed(_)
            | CommandOutcome::OverLimit(_)
            | CommandOutcome::OverMemory(_)
            | CommandOutcome::OverRequest(_)
            | CommandOutcome::Trouble(_)
            | CommandOutcome::Outage(_)
            | CommandOutcome::Outdated(_) => (CommandEnding::Failed, None),
        };
        if std::mem::take(&mut run.is_announced) {
            let is_success = outcome == CommandEnding::Succeeded && exit_code == Some(0);
            let memento =
                run.memento.take().filter(|_| is_success && run.statuses.iter().all(|it| *it == Value::Int(0)));
            let (provenance, usage) = (run.provenance, Box::new(run.usage));
            let (tests, input_micros) = (run.findings.tests.clone(), run.hunger.input_micros());
            let findings =
                Findings { failed_step: run.failed_step().cloned(), tests, input_micros, worked_micros }.into();
            let memento = memento.filter(|_| !predates_blocks);
            let (id, finished) = (run.id, memento.and_then(|memento| self.remember(id, *memento, provenance)));
            self.outbox.tell_root(ToRoot::CommandFinished {
                id,
                outcome,
                reason,
                exit_code,
                finished,
                usage,
                findings,
            });
        }
    }

    /// The command's name, with that of the step that it has reached.
    fn step_name(&mut self, id: NodeId) -> String {
        let (name, run) = (self.node_name(id), self.command(id));
        match run.steps.get(run.statuses.len()) {
            Some(step) => format!("{name}/{step}"),
            None => name,
        }
    }

    fn begin_log(&mut self, id: NodeId, begun: Option<Box<Begun>>) {
        let (name, run) = (self.step_name(id), self.command(id));
        let step_of = (!run.steps.is_empty()).then_some(run.id);
        let (failed_step, retries) =
            (run.failed_step().filter(|_| run.on_failure != OnFailure::Catch).cloned(), run.retries);
        let failed_step = failed_step.filter(|_| self.nodes[id].failures >= retries);
        self.outbox.tell_root(ToRoot::CommandStarted { name, step_of, failed_step, begun });
    }

    fn log(&mut self, id: NodeId, text: Bytes) {
        let message = ToRoot::Log { id: self.command(id).id, name: self.step_name(id), text };
        self.outbox.tell_root(message);
    }

    pub(super) fn on_claimed(&mut self, command: u64) {
        self.claiming(command).into_iter().for_each(|id| self.let_start(id));
    }

    fn let_start(&mut self, id: NodeId) {
        self.command(id).was_let_start = true;
        self.note_start(id);
        self.order(id, CommandOrder::Go);
        self.wake_followers(id);
    }

    fn claiming(&mut self, command: u64) -> Option<NodeId> {
        self.commands.node_of(command).filter(|&id| matches!(self.command(id).stage, Stage::Claiming))
    }

    pub(super) fn on_logged(&mut self, command: u64, place: Option<crate::LogPlace>) {
        self.tell_tape(command, crate::TapeOrder::Logged(place));
        let running = self.commands.node_of(command);
        let awaited = running.is_some_and(|id| std::mem::take(&mut self.command(id).logging));
        if awaited || self.commands.stopped(command).is_some() {
            self.outbox.act(Action::Command { id: command, order: CommandOrder::LogSaved });
        }
    }

    pub(super) fn on_claim_again(&mut self, command: u64) {
        self.claiming(command).into_iter().for_each(|id| self.claim(id));
    }

    pub(super) fn halt_command(&mut self, run: &CommandRun) {
        if matches!(run.stage, Stage::Claiming) && !run.was_let_start {
            self.outbox.tell_root(ToRoot::Unclaim { id: run.id });
        }
        if self.commands.remove(run.id) && run.is_spawned() {
            self.stop_command(run.id, None);
            if run.has_started() && run.cache_task.is_none() {
                self.placement.add_remnant(Remnant::Command(run.id), &run.path);
            }
        } else if run.is_announced && matches!(run.exit, Some(Exit::Own(_))) {
            self.announce_stop(run.id);
        }
    }

    /// Stops every command, but goes on carrying what they print until they are gone.
    pub fn stop_commands(&mut self) {
        self.stop_commands_but(&[]);
        if self.commands.take_workers() {
            let id = self.outbox.new_id();
            self.commands.note_stopped(id, None);
            self.outbox.act(Action::Command { id, order: CommandOrder::StopWorkers });
        }
    }

    pub(super) fn stop_commands_but(&mut self, spared: &[NodeId]) {
        for (command, id) in self.commands.remove_all_but(spared) {
            if self.command(id).is_spawned() {
                // The steps that follow a failure were still running.
                if self.command(id).findings.failed_step.is_some() {
                    self.note_end(id, &CommandOutcome::Failed("a step had failed when the run was stopped".into()));
                }
                let name = self.step_name(id);
                self.stop_command(command, Some(name));
            }
        }
    }

    pub(super) fn has_process(&self, id: NodeId) -> bool {
        matches!(&self.nodes[id].state, State::Command(run) if run.has_started() && self.commands.node_of(run.id).is_some())
    }

    pub(super) fn interrupt(&mut self, id: NodeId) {
        self.command(id).is_interrupted = true;
        self.order(id, CommandOrder::Interrupt);
    }

    /// It is remembered until it is gone, since `finally` waits for that. Without a name, what it prints is dropped.
    fn stop_command(&mut self, id: u64, name: Option<String>) {
        self.commands.note_stopped(id, name);
        self.announce_stop(id);
        self.outbox.act(Action::Command { id, order: CommandOrder::Stop });
    }

    fn announce_stop(&mut self, id: u64) {
        let (outcome, exit_code, finished, usage) = (CommandEnding::Stopped, None, None, Box::default());
        self.outbox.tell_root(ToRoot::CommandFinished {
            id,
            outcome,
            reason: None,
            exit_code,
            finished,
            usage,
            findings: Box::default(),
        });
    }

    pub fn has_stopped_commands(&self) -> bool {
        self.commands.has_stopped()
    }

    pub fn abandon_stopped_commands(&mut self) {
        self.commands.abandon_stopped();
    }

    /// Gives the event back, unless it is of a stopped command.
    pub fn on_stopped_command_event(&mut self, id: u64, event: CommandEvent) -> Option<CommandEvent> {
        let Some(name) = self.commands.stopped(id).cloned() else { return Some(event) };
        match (event, name) {
            (CommandEvent::Log(text), Some(name)) => self.outbox.tell_root(ToRoot::Log { id, name, text }),
            (CommandEvent::Log(_), None) | (CommandEvent::Attached(_), _) => {
                self.outbox.act(Action::Command { id, order: CommandOrder::LogSaved })
            }
            (CommandEvent::Finished(_), _) => {
                self.commands.note_gone(id);
                self.placement.remove_remnant(Remnant::Command(id));
            }
            _ => {}
        }
        None
    }

    pub(super) fn run_command(&mut self, id: NodeId) {
        if !self.command(id).is_spawned() {
            return;
        }
        if self.command(id).exit.is_some() {
            return self.end_once_drained(id);
        }
        let read =
            STREAMS.map(|output| self.is_read(id, output).then_some((output, self.nodes[id].outs[output as usize])));
        let pipes = output_pipes::read_by_program(self, id);
        let mut outs = read.iter().flatten().map(|&(_, out)| out).chain(pipes.iter().map(|&(_, out)| out));
        if self.command(id).stoppable && outs.all(|out| self.streams.is_unwanted(out)) {
            let command = self.command(id).id;
            self.commands.remove(command);
            self.explain_reading_on(id);
            self.stop_command(command, None);
            self.placement.add_remnant(Remnant::Command(command), &self.node_path(id));
            self.command(id).exit = Some(Exit::Stopped);
            return self.end_once_drained(id);
        }
        for (output, out) in read.into_iter().flatten() {
            let room = match output {
                _ if self.command(id).reading[output as usize] => 0,
                CommandOutput::Files => self.streams.room_for_files(out),
                _ => self.streams.room(out),
            };
            if room > 0 {
                self.command(id).reading[output as usize] = true;
                let (bytes_max, is_look_up) = (room as usize, self.command(id).cache_task == Some(CacheTask::Fetch));
                match is_look_up && self.streams.may_hold_cached(out) {
                    true => self.order(id, CommandOrder::ReadOrRefer { output, bytes_max }),
                    false => self.order(id, CommandOrder::Read { output, bytes_max }),
                }
            }
        }
        pipes.into_iter().for_each(|(pipe, out)| output_pipes::ask(self, id, pipe, out));
        (0..self.nodes[id].inputs().len()).for_each(|input| self.feed(id, input));
        self.look_up_if_due(id);
        self.give_basis_if_fed(id);
        if matches!(&self.nodes[id].state, State::Command(run) if matches!(run.stage, Stage::Started)) {
            self.count_work(id, self.wait_of(id) == Some(crate::Wait::Nothing) && !self.is_taking_files(id));
        }
        self.start_if_due(id);
    }

    /// For a snapshot, that lasts until the whole tree has been fetched.
    fn is_taking_files(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let State::Command(run) = &node.state else { return false };
        let is_of_files = |reader| {
            *self.streams.shape(self.streams.stream_of(reader))
                == offshoot_graph::Shape::Stream(offshoot_graph::Type::File)
        };
        node.inputs().iter().zip(&run.feeds).any(|(&reader, &feed)| feed == Feed::Busy && is_of_files(reader))
    }

    /// Adds up the time that the command works, as its `timeout` does.
    fn count_work(&mut self, id: NodeId, is_working: bool) {
        let now = self.now;
        let since = std::mem::replace(&mut self.command(id).working_since, is_working.then_some(now));
        self.nodes[id].worked += since.map_or(Time::ZERO, |since| now - since);
    }

    fn input_risks(&self, id: NodeId, input: usize) -> Contents {
        let node = &self.nodes[id];
        node.plan.wires[node.step().node.inputs[input] as usize].risks
    }

    /// Whether the part of an input that hasn't been read could fail.
    fn does_rest_count(&self, id: NodeId, input: usize) -> bool {
        let has_begun = self.streams.pos(self.nodes[id].inputs()[input]).offset > 0;
        self.input_risks(id, input).has(if has_begun { Contents::FALLIBLE } else { Contents::FALLIBLE_START })
    }

    /// Whether an input hasn't ended, and could still fail.
    fn has_fallible_rest(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        let State::Command(run) = &node.state else { return false };
        node.inputs().iter().enumerate().any(|(input, &reader)| {
            run.feeds[input] != Feed::Over
                && self.does_rest_count(id, input)
                && !self.streams.head(self.streams.stream_of(reader)).ended()
        })
    }

    /// Whether the command has ended, and only waits to hear whether the rest of an input fails.
    pub(super) fn is_reading_on(&self, id: NodeId) -> bool {
        matches!(&self.nodes[id].state, State::Command(run) if run.exit.is_some()) && self.has_fallible_rest(id)
    }

    fn explain_reading_on(&mut self, id: NodeId) {
        if self.has_fallible_rest(id) && self.command(id).has_started() {
            let text = format!("offshoot: the command {}\n", crate::Wait::REST_OF_INPUT).into();
            let message = ToRoot::Log { id: self.outbox.new_id(), name: self.step_name(id), text };
            self.outbox.tell_root(message);
        }
    }

    /// Whether the attempt has failed in a way that makes the rest of its inputs moot: it is retried, or fails the run.
    fn has_failed_uncaught(&mut self, id: NodeId) -> bool {
        let (failures, run) = (self.nodes[id].failures, self.command(id));
        match run.exit {
            None | Some(Exit::Stopped | Exit::Own(CommandOutcome::Accepted(_))) => false,
            Some(Exit::Own(CommandOutcome::Failed(_))) => run.on_failure != OnFailure::Catch,
            Some(Exit::Own(_)) => run.on_failure != OnFailure::Catch || failures < run.retries,
        }
    }

    /// Whether timing would decide the result if the command stopped reading this input here, or the cache needs the rest.
    fn must_drain(&mut self, id: NodeId, input: usize) -> bool {
        self.command(id).is_cached() || (self.does_rest_count(id, input) && !self.has_failed_uncaught(id))
    }

    fn drain(&mut self, id: NodeId, input: usize) {
        let reader = self.nodes[id].inputs()[input];
        // What it was last fed is no longer on its way, and would hold the rest back.
        self.streams.unpin(reader);
        if !self.must_drain(id, input) && self.is_revocable(id, input) && !self.may_leave_revocable(id, input) {
            return;
        }
        while self.must_drain(id, input) {
            let from = self.streams.pos(reader);
            match self.streams.peek(reader, u64::MAX) {
                Next::Wait => return,
                Next::Barrier => continue,
                Next::Pieces(pieces) => {
                    self.note_input(id, input, &pieces);
                    self.streams.advance(reader, pieces[pieces.len() - 1].1);
                }
                Next::End => {}
            }
            self.pass_news(id, reader, from);
            match self.streams.pos(reader).end {
                End::NotYet => {}
                end if end.is_failure() => return self.skip_command(id, end),
                _ => break,
            }
        }
        self.command(id).feeds[input] = Feed::Over;
        self.close_input(id, input);
        // A retry would want the rest, which is dropped once its readers have stopped.
        if self.nodes[id].failures >= self.command(id).retries {
            self.streams.stop(reader);
        }
    }

    /// Its digests, if it has been read to a good end.
    fn close_input(&mut self, id: NodeId, input: usize) -> Option<InputDigests> {
        let pos = Some(self.streams.pos(self.nodes[id].inputs()[input])).filter(|pos| pos.end == End::Full)?;
        self.command(id).memento.as_mut()?.close_input(input, pos.offset)
    }

    /// Whether the command has ended, and no failure of it that would end the run could be down to this input's attempt.
    fn may_leave_revocable(&mut self, id: NodeId, input: usize) -> bool {
        let (failures, run) = (self.nodes[id].failures, self.command(id));
        let ends_run = run.on_failure == OnFailure::EndRun && failures >= run.retries;
        match run.exit {
            _ if !ends_run => true,
            None => false,
            Some(Exit::Stopped | Exit::Own(CommandOutcome::Accepted(_))) => true,
            Some(Exit::Own(_)) => self.hear_out(id, input),
        }
    }

    fn end_once_drained(&mut self, id: NodeId) {
        for input in 0..self.nodes[id].inputs().len() {
            if matches!(&self.nodes[id].state, State::Command(run) if run.feeds[input] != Feed::Over) {
                self.drain(id, input);
            }
        }
        let ends_early = self.put_off_rest_of_inputs(id);
        let State::Command(run) = &mut self.nodes[id].state else { return };
        match run.exit.take_if(|_| ends_early || run.feeds.iter().all(|&feed| feed == Feed::Over)) {
            None => {}
            Some(Exit::Own(outcome)) => {
                self.note_end(id, &outcome);
                self.on_exit(id, outcome);
            }
            Some(Exit::Stopped) => {
                let failures = self.nodes[id].step().node.port_of(CommandOutput::Failures);
                let end = |port| if port == failures { End::Full } else { End::Short };
                self.finish_ports(id, end, Bytes::new(), Cut::new());
            }
        }
    }

    /// Whether it is a live command that readers may have some output of, from this attempt or an earlier one.
    fn is_followed(&mut self, id: NodeId) -> bool {
        self.is_live(id) && (self.command(id).has_started() || !self.nodes[id].checkpoints.is_empty())
    }

    /// How much it had printed when its input failed is down to timing, so that is taken back.
    fn skip_command(&mut self, id: NodeId, end: End) {
        if self.is_followed(id) {
            // Its readers have some of its output, and so can't be skipped.
            if end == End::Failed {
                // `resume` tries that failure again, so no `try` may make a result of it.
                self.command(id).on_failure = OnFailure::EndRun;
            }
            // It may have ended well, but the run's end has no result of it to wait for.
            self.command(id).exit = None;
            if self.command(id).on_failure == OnFailure::Catch {
                self.drop_unfinished_file(id);
                if end != End::Caught(0) {
                    // It is from outside the `try`, which passes it on to the readers once it sees `failures` end so.
                    let end = |port| if port == CommandOutput::Failures as usize { end } else { End::Full };
                    return self.finish_ports(id, end, Bytes::new(), Cut::new());
                }
            }
            return self.fail_command(id, FailureKind::Input, "its input failed", None);
        }
        if self.command(id).on_failure == OnFailure::Catch {
            self.nodes[id].outs.clone().into_iter().for_each(|out| self.streams.roll_back(out, Pos::START));
        }
        self.skip(id, end);
    }

    fn feed(&mut self, id: NodeId, input: usize) {
        let reader = self.nodes[id].inputs()[input];
        if matches!(&self.nodes[id].state, State::Command(run) if run.feeds[input] == Feed::Draining) {
            return self.drain(id, input);
        }
        while matches!(&self.nodes[id].state, State::Command(run) if run.feeds[input] == Feed::Ready) {
            let from = self.streams.pos(reader);
            let (next, now) = (self.streams.peek(reader, 4 * self.limits.chunk_bytes_max), self.now);
            self.command(id).hunger.note_look(input, matches!(next, Next::Wait), now);
            let (feed, order) = match next {
                Next::Wait => return,
                Next::Barrier => continue,
                Next::End => (Feed::Over, CommandOrder::EndInput { input }),
                Next::Pieces(mut pieces) => {
                    self.cut_at_stamp(id, &mut pieces);
                    self.note_input(id, input, &pieces);
                    self.streams.advance_pinned(reader, pieces[pieces.len() - 1].1);
                    (
                        Feed::Busy,
                        CommandOrder::Feed { input, pieces: pieces.into_iter().map(|(piece, _)| piece).collect() },
                    )
                }
            };
            self.pass_news(id, reader, from);
            if self.streams.pos(reader).end.is_failure() {
                return self.skip_command(id, self.streams.pos(reader).end);
            }
            let run = self.command(id);
            run.feeds[input] = feed;
            if run.cache_task == Some(CacheTask::Reuse) && run.feeds.iter().all(|&feed| feed == Feed::Over) {
                self.order(id, CommandOrder::RestsOn(self.command_rests_on(id).noted()));
            }
            self.stamp_feed(id, input);
            if !self.withhold_key(id, input) {
                self.order(id, order);
            }
            if feed == Feed::Over {
                let digests = self.close_input(id, input);
                self.note_fed(id, reader, digests);
            }
        }
    }

    pub fn on_command_event(&mut self, command: u64, event: CommandEvent) {
        // A rollback that came meanwhile stops the attempt, and this may be the last that is heard of it.
        self.commands.node_of(command).into_iter().for_each(|id| self.follow_rollbacks(id));
        let Some(event) = self.on_stopped_command_event(command, event) else { return };
        let Some(id) = self.commands.node_of(command) else { return };
        match event {
            CommandEvent::Hit { provenance, rested_on } => {
                // The cache goes by its key alone, but what waits for a hit also waits for all that the hit has.
                let rests_on = self.command_rests_on(id);
                let others = if rests_on.noted() == rested_on { Provenance::NONE } else { rested_on.and(rests_on) };
                self.command(id).provenance = provenance.and(others);
                self.note_start(id);
                self.report_milestone(id, Milestone::Began);
            }
            CommandEvent::Ready => self.command(id).stage = Stage::AwaitingInput,
            CommandEvent::Exited => {
                self.command(id).stage = Stage::Exited;
                self.pass_turn_if_done(self.top_of(id));
                self.note_contest_step(id);
            }
            CommandEvent::Fed { input } => {
                let reader = self.nodes[id].inputs()[input];
                self.command(id).feeds[input] = Feed::Ready;
                self.streams.unpin(reader);
            }
            CommandEvent::Closed { input } if self.command(id).feeds[input] == Feed::Over => {}
            CommandEvent::Closed { input } => {
                self.command(id).feeds[input] = Feed::Draining;
                self.drain(id, input);
            }
            CommandEvent::Output { output, pieces } => {
                let out = self.take_output(id, output);
                let offset = self.streams.head(out).offset;
                self.note_output(id, output as usize, offset, &pieces);
                let out = self.nodes[id].outs[output as usize];
                if self.is_live(id) {
                    self.produce_live(id, out, pieces, output == CommandOutput::Files);
                } else {
                    self.produce_stamped(id, out, pieces);
                    let (head, bytes_min) = (self.streams.head(out), self.limits.chunk_bytes_max);
                    self.command(id).stretches.iter_mut().for_each(|it| it.note(output, head, bytes_min));
                }
            }
            CommandEvent::Piped { pipe, data } => output_pipes::take(self, id, pipe, data),
            CommandEvent::CachedOutput { output, parts } => {
                let out = self.take_output(id, output);
                self.produce_stamped(id, out, Vec::new());
                self.streams.produce_cached(out, parts);
            }
            CommandEvent::Log(text) => {
                let run = self.command(id);
                run.logging = true;
                if run.on_failure == OnFailure::Catch && run.findings.failed_step.is_none() {
                    let log = [&run.last_logged[..], &text].concat();
                    run.last_logged = log[log.len().saturating_sub(Failure::LOG_BYTES_MAX)..].into();
                }
                return self.log(id, text);
            }
            CommandEvent::Used(usage) => self.command(id).usage = usage,
            CommandEvent::Attached(piece) => {
                self.command(id).logging = true;
                return self.outbox.tell_root(ToRoot::Attach { id: command, piece });
            }
            CommandEvent::Unaccountable => self.command(id).memento.iter_mut().for_each(|it| it.give_up()),
            CommandEvent::Found(findings) => self.command(id).findings = findings,
            CommandEvent::NextStep(status) => {
                self.command(id).statuses.push(Value::Int(status));
                if self.command(id).findings.failed_step.is_none() {
                    self.command(id).last_logged.clear();
                }
                self.begin_log(id, None);
            }
            CommandEvent::Finished(outcome) => {
                let outcome = self.count_loss(id, outcome);
                self.commands.remove(command);
                if matches!(outcome, CommandOutcome::Accepted(_)) || self.command(id).on_failure == OnFailure::Catch {
                    self.explain_reading_on(id);
                }
                // The account of a cached command waits for the rest of its inputs.
                if !(self.command(id).is_cached() && outcome == CommandOutcome::Accepted(0)) {
                    self.note_end(id, &outcome);
                }
                self.leave_share(id, outcome == CommandOutcome::Lost);
                if outcome == CommandOutcome::Lost && self.command(id).is_interrupted && self.saving.is_some() {
                    return;
                }
                use CommandOutcome::{Accepted, Failed, Rejected, TimedOut};
                if !matches!(outcome, Accepted(_) | Rejected(_) | TimedOut(_) | Failed(_)) {
                    return self.on_exit(id, outcome);
                }
                self.command(id).exit = Some(Exit::Own(outcome));
                return self.end_once_drained(id);
            }
        }
        self.wake(id);
    }

    /// Notes that a request for output has been answered, and gives its stream.
    fn take_output(&mut self, id: NodeId, output: CommandOutput) -> StreamId {
        let out = self.nodes[id].outs[output as usize];
        let emits = matches!(&self.nodes[id].step().node.op, Op::Command(it) if it.has(CommandOption::Emit));
        if output == CommandOutput::Files && self.streams.head(out).offset == 0 && !emits {
            self.report_milestone(id, Milestone::Delivered);
        }
        self.command(id).reading[output as usize] = false;
        out
    }

    fn on_exit(&mut self, id: NodeId, outcome: CommandOutcome) {
        let is_accepted = matches!(outcome, CommandOutcome::Accepted(_));
        if !is_accepted && self.is_understudy(self.top_of(id)) {
            return self.withdraw(self.top_of(id));
        }
        self.report_milestone(id, if is_accepted { Milestone::Delivered } else { Milestone::Failed });
        let (code, message) = match outcome {
            CommandOutcome::Accepted(code) => {
                if let Some(out) = self.output_that_differs(id) {
                    return self.diverge(out);
                }
                self.report_failures(id, 0);
                let (run, last) = (self.command(id), Value::Int(code));
                let status = if run.steps.is_empty() {
                    last
                } else {
                    Value::List(run.statuses.drain(..).chain([last]).collect())
                };
                return self.give_last(id, CommandOutput::Status, &status);
            }
            CommandOutcome::Lost if self.nodes[id].step().restarts() => {
                self.note_process_lost(id);
                return self.go_back(id, Going::ToRollBack, |_| true);
            }
            // The root refuses, and names it. Going back first would contradict what a live one has had acknowledged.
            CommandOutcome::Lost
                if self.nodes[id].step().contents.has(Contents::ONCE) && self.command(id).has_started() =>
            {
                return self.claim(id);
            }
            CommandOutcome::Lost | CommandOutcome::Killed => return self.go_back(id, Going::ToReplay, |_| false),
            CommandOutcome::Failed(why) => return self.fail_command(id, FailureKind::Own, &why, None),
            CommandOutcome::OverLimit(why) => return self.check(id, Err(Fault::NoRoom(why))),
            CommandOutcome::OverMemory(_) if outgrowing::has_larger_size(self, id) => {
                return outgrowing::report(self, id);
            }
            CommandOutcome::OverMemory(why) | CommandOutcome::OverRequest(why) => {
                return self.fail(Outcome {
                    recurs: true,
                    ..super::node::outcome(&self.node_name(id), Fault::OverLimit(why))
                });
            }
            CommandOutcome::Trouble(why) => return self.check(id, Err(Fault::Trouble(why))),
            CommandOutcome::Outage(why) => {
                return self.fail(super::node::outcome(&self.node_name(id), Fault::Outage(why)));
            }
            CommandOutcome::Outdated(why) => return self.check(id, Err(Fault::Outdated(why))),
            CommandOutcome::Rejected(code) => (code, format!("the command ended with status {code}")),
            CommandOutcome::TimedOut(code) => (code, TIMED_OUT.into()),
        };
        self.nodes[id].failures += 1;
        if self.nodes[id].failures <= self.command(id).retries {
            self.report_failures(id, self.nodes[id].failures);
            if self.failures_at_owner(id).is_some() {
                return self.hand_back(id);
            }
            // Readers that stayed ahead of it might be rolled back later, when its new output is already gone.
            return self.go_back(id, Going::ToRollBack, |_| false);
        }
        if self.command(id).retries > 0 {
            self.report_failures(id, 0);
        }
        self.fail_command(id, FailureKind::Own, &message, Some(code));
    }

    fn produce_stamped(&mut self, id: NodeId, out: StreamId, pieces: Vec<Piece>) {
        let stamp = self.command(id).stamp;
        self.streams.mark(out, stamp);
        self.give_provenance(id);
        self.streams.produce(out, pieces);
    }

    fn give_last(&mut self, id: NodeId, output: CommandOutput, value: &Value) {
        let out = self.nodes[id].outs[self.nodes[id].step().node.port_of(output)];
        self.produce_stamped(id, out, vec![Piece::Data(item::to_bytes(value))]);
        let state = self.command(id).stretches.as_ref().map(|it| it.to_state()).unwrap_or_default();
        self.finish(id, End::Full, state, Cut::new());
    }

    fn fail_command(&mut self, id: NodeId, kind: FailureKind, message: &str, exit_code: Option<i64>) {
        let is_once = self.nodes[id].step().contents.has(Contents::ONCE) && !self.nodes[id].step().restarts();
        let (name, run) = (self.node_name(id), self.command(id));
        let is_spent = is_once && run.has_started() && run.on_failure != OnFailure::Catch;
        let advice = if is_spent {
            format!(". To run it another time, `resume` needs `--again '{name}'`")
        } else {
            String::new()
        };
        let tests = run.findings.tests.as_ref().and_then(|tests| tests.failures_in_words());
        let message = &format!("{message}{}{advice}", tests.map(|words| format!(". {words}")).unwrap_or_default());
        let failed_step = self.command(id).failed_step().map(|step| format!("{name}/{step}"));
        let failure = Failure::new(&failed_step.unwrap_or_else(|| self.step_name(id)), message, exit_code);
        let is_followed = self.is_followed(id);
        match self.command(id).on_failure {
            OnFailure::KeepGoing if !is_followed => self.fail_step(id, failure, true),
            OnFailure::EndRun | OnFailure::KeepGoing => {
                self.fail_node(id, Outcome { kind, exit_code, ..Outcome::of(&failure.name, Status::Failed, message) })
            }
            OnFailure::Catch => {
                let failure = failure.with_log(&self.command(id).last_logged);
                if matches!(&self.nodes[id].step().node.op, Op::Command(command) if command.is_searched) {
                    return self.fail_step(id, failure, true);
                }
                self.give_last(id, CommandOutput::Failures, &failure.to_value());
            }
        }
    }
}
