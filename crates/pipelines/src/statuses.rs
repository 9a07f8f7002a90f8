//! The status of each of a run's top-level jobs, which follows from its program and its events.
//!
//! No event says that a job is over. So before a run has succeeded, only a job with a fixed number of commands, and no `fail`, can.

use offshoot_graph::{CommandOption, GraphId, Node, OnFailure, Op, Program};
use offshoot_treatment::Hidden;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Later ones get no status of their own.
const JOBS_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Queued,
    Running,
    Succeeded,
    Failed,
    /// It has neither succeeded nor failed, and won't.
    Stopped,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Status {
    pub state: State,
    pub description: String,
}

/// What a program says of some steps.
#[derive(Clone, Copy)]
struct Shape {
    /// How many must succeed for the steps to have done so. `None` if only the run will tell.
    commands: Option<usize>,
    /// Whether a failure may be caught or retried.
    may_recover: bool,
}

impl Shape {
    const EMPTY: Self = Self { commands: Some(0), may_recover: false };
    const UNKNOWN: Self = Self { commands: None, may_recover: true };

    fn and(self, other: Self) -> Self {
        let commands = self.commands.zip(other.commands).and_then(|(one, other)| one.checked_add(other));
        Self { commands, may_recover: self.may_recover || other.may_recover }
    }

    fn any_number_of_times(self) -> Self {
        Self { commands: self.commands.filter(|&count| count == 0), ..self }
    }
}

struct Shapes<'a> {
    program: &'a Program,
    known: HashMap<GraphId, Shape>,
}

impl Shapes<'_> {
    fn of_graph(&mut self, id: GraphId) -> Shape {
        if let Some(&shape) = self.known.get(&id) {
            return shape;
        }
        // For a graph that calls itself.
        self.known.insert(id, Shape::UNKNOWN);
        let shape =
            self.program.graphs[id as usize].nodes.iter().fold(Shape::EMPTY, |sum, it| sum.and(self.of_node(it)));
        self.known.insert(id, shape);
        shape
    }

    fn of_node(&mut self, node: &Node) -> Shape {
        match node.op {
            Op::Command(ref it) => Shape {
                commands: Some(1),
                may_recover: it.on_failure == OnFailure::Catch || it.has(CommandOption::Retries),
            },
            Op::Scope { body, .. } => self.of_graph(body),
            Op::If { then, otherwise, .. } => self.of_graph(then).and(self.of_graph(otherwise)).any_number_of_times(),
            Op::Each { body, .. } => self.of_graph(body).any_number_of_times(),
            ref op if Hidden::of(op) == Some(Hidden::Fail) => Shape { commands: None, ..Shape::EMPTY },
            _ => Shape::EMPTY,
        }
    }
}

#[derive(Default)]
struct Job {
    failed: BTreeSet<String>,
    /// Only if their number is fixed.
    succeeded: BTreeSet<String>,
}

#[derive(Default)]
pub struct Jobs {
    shapes: HashMap<String, Shape>,
    /// Those that have begun.
    begun: BTreeMap<String, Job>,
    /// The step whose failure ended the run. It need not be a command.
    culprit: Option<String>,
}

fn job_of(step: &str) -> &str {
    step.split(['/', '[']).next().unwrap_or_default()
}

impl Jobs {
    pub fn of(program: &Program) -> Self {
        let (mut finder, mut shapes) = (Shapes { program, known: HashMap::new() }, HashMap::new());
        let nodes = program.graphs[program.main as usize].nodes.iter();
        let named = Vec::from_iter(nodes.map(|node| (&*node.label, finder.of_node(node))));
        for (name, shape) in named.into_iter().chain(program.finally.map(|id| ("finally", finder.of_graph(id)))) {
            shapes.entry(name.into()).and_modify(|sum: &mut Shape| *sum = sum.and(shape)).or_insert(shape);
        }
        Self { shapes, ..Self::default() }
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.begun.keys()
    }

    /// For a job whose events may be lost.
    pub fn begin(&mut self, name: &str) {
        if self.begun.len() < JOBS_MAX && name.len() <= NAME_BYTES_MAX && !self.begun.contains_key(name) {
            self.begun.insert(name.into(), Job::default());
        }
    }

    pub fn note(&mut self, event: &Value) {
        if matches!(event["event"].as_str(), Some("root_started" | "run_finished")) {
            self.culprit = event["subgraph"].as_str().filter(|_| event["status"] == "failed").map(String::from);
        }
        let is_command = matches!(event["event"].as_str(), Some("command_started" | "command_finished"));
        let Some(command) = event["name"].as_str().filter(|_| is_command) else { return };
        let name = job_of(command);
        self.begin(name);
        let is_counted = self.shape(name).commands.is_some();
        let Some(job) = self.begun.get_mut(name) else { return };
        job.failed.remove(command);
        job.succeeded.remove(command);
        match event["outcome"].as_str() {
            Some("failed") => _ = job.failed.insert(command.into()),
            Some("succeeded" | "cached") if is_counted => _ = job.succeeded.insert(command.into()),
            _ => {}
        }
    }

    fn shape(&self, name: &str) -> Shape {
        self.shapes.get(name).copied().unwrap_or(Shape::UNKNOWN)
    }

    /// By the jobs' names.
    pub fn statuses(&self, run: State) -> impl Iterator<Item = (&String, Status)> {
        let is_open = matches!(run, State::Queued | State::Running);
        self.begun.iter().map(move |(name, job)| {
            let shape = self.shape(name);
            let failed = job.failed.first().or(self.culprit.as_ref().filter(|step| job_of(step) == name));
            let is_whole = failed.is_none() && shape.commands == Some(job.succeeded.len());
            let (state, description) = match failed {
                _ if run == State::Succeeded || is_whole => (State::Succeeded, "succeeded".into()),
                Some(step) if !is_open || !shape.may_recover => (State::Failed, format!("`{step}` failed")),
                _ if is_open => (State::Running, "running".into()),
                _ => (State::Stopped, "the run ended before this job was known to be complete".into()),
            };
            (name, Status { state, description })
        })
    }
}
