//! Why a run took as long as it did, from what its events say that each command waited for.
//!
//! A record names a command or a subgraph, and says when the wait ended. Times only choose among the commands in that
//! subgraph: it is the one whose end is nearest. Nothing that a record doesn't name is ever on the path.

mod index;
mod lacks;
mod walk;

use crate::{CommandEnding, EngineId, Origin, Status, Waited};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Bounds the memory of whoever reads a run's events. A run with more gets no path.
const ATTEMPTS_MAX: usize = 100_000;
/// Of a longer path, only the longest stretches are listed.
const STRETCHES_MAX: usize = 200;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CriticalPath {
    /// From the first root's start to the last one's end. All of the stretches add up to it.
    pub seconds: f64,
    /// The longest chain of commands that need one another's results, with no wait between them.
    pub floor_seconds: f64,
    pub totals: BTreeMap<Spent, f64>,
    pub stretches: Vec<Stretch>,
    pub stretches_left_out: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Stretch {
    pub what: Spent,
    /// The command that ran or waited, or the approval. It is empty after the last command.
    pub name: String,
    pub items: Vec<u64>,
    /// Of a command, as its events have them.
    pub attempt: Option<u32>,
    pub engine: Option<EngineId>,
    /// In seconds since the first root's start.
    pub start: f64,
    pub seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spent {
    Command,
    /// In sources, built-ins and transfers.
    Input,
    Slot,
    Engine,
    Approval,
    /// Between the command's last wait and its start.
    Starting,
    Retry,
    /// Until the root began that took the run on.
    Resume,
    /// In built-ins and sinks, with no command left.
    Finishing,
}

/// At a command, or at an approval.
struct Attempt {
    name: String,
    origin: Origin,
    waited: Vec<Waited>,
    /// Its number and its engine. An approval has none.
    id: Option<(u32, EngineId)>,
    start: f64,
    /// When it last waited for input.
    fed: f64,
    /// When it would have begun, had it done all of its work at a stretch until its end. It is no later than `fed`.
    busy: f64,
    end: f64,
    ending: CommandEnding,
}

struct Root {
    began: f64,
    /// What the run had waited for since the root before.
    follows: Spent,
}

/// Takes a run's events in their order. Times are in seconds, on any one clock.
#[derive(Default)]
pub struct Timeline {
    roots: Vec<Root>,
    parked_for: Option<Spent>,
    lacks: lacks::Lacks,
    ended: Vec<Attempt>,
    running: BTreeMap<(String, u32, EngineId), Attempt>,
    latest: f64,
    status: Option<Status>,
}

impl Timeline {
    /// If so, further events change nothing.
    pub fn is_full(&self) -> bool {
        self.ended.len() + self.running.len() > ATTEMPTS_MAX || self.lacks.ended.len() > ATTEMPTS_MAX
    }

    /// Of any event. The commands of a root that dies have run until its last.
    pub fn note_time(&mut self, time: f64) {
        self.latest = self.latest.max(time);
    }

    pub fn start_root(&mut self, time: f64) {
        self.end_running(CommandEnding::Lost);
        self.lacks.end_root(self.latest, false);
        self.note_time(time);
        self.roots.push(Root { began: self.latest, follows: self.parked_for.take().unwrap_or(Spent::Resume) });
        self.status = None;
    }

    pub fn request_engine(&mut self, time: f64, subgraph: &str) {
        self.note_time(time);
        self.lacks.request_engine(self.latest, subgraph);
    }

    pub fn start_engine(&mut self, time: f64, engine: EngineId, subgraph: &str) {
        self.note_time(time);
        self.lacks.start_engine(self.latest, engine, subgraph);
    }

    pub fn end_engine(&mut self, time: f64, engine: EngineId) {
        self.note_time(time);
        self.lacks.end_engine(engine);
    }

    /// Of an approval, after the last event. A run that has succeeded didn't need it.
    pub fn note_unanswered(&mut self, asked_at: f64) {
        if self.status != Some(Status::Succeeded) {
            self.lacks.ended.push(lacks::Lack { what: Spent::Approval, start: asked_at, end: self.latest });
        }
    }

    pub fn start_command(&mut self, time: f64, id: (String, u32, EngineId), origin: Origin, waited: Vec<Waited>) {
        let attempt = Attempt { waited, id: Some((id.1, id.2)), ..self.new_attempt(time, id.0.clone(), origin) };
        self.running.insert(id, attempt);
    }

    pub fn finish_command(
        &mut self,
        time: f64,
        id: &(String, u32, EngineId),
        ending: CommandEnding,
        input_micros: u64,
        worked_micros: Option<u64>,
    ) {
        self.note_time(time);
        let Some(attempt) = self.running.remove(id) else { return };
        let fed = self.latest.min(attempt.start + input_micros as f64 / 1e6);
        let busy = worked_micros.map_or(fed, |micros| fed.min(self.latest - micros as f64 / 1e6).max(attempt.start));
        self.ended.push(Attempt { fed, busy, end: self.latest, ending, ..attempt });
    }

    /// A later root may look at the answer again, which takes no time.
    pub fn end_approval(&mut self, time: f64, name: String, origin: Origin) {
        let attempt = self.new_attempt(time, name, origin);
        let is_same =
            |it: &Attempt| it.id.is_none() && it.name == attempt.name && it.origin.items == attempt.origin.items;
        if !self.ended.iter().any(is_same) {
            self.ended.push(attempt);
        }
    }

    pub fn finish_run(&mut self, time: f64, status: Status, parked_for: Option<Spent>) {
        self.note_time(time);
        self.lacks.end_root(self.latest, status == Status::Succeeded);
        self.parked_for = parked_for;
        self.end_running(CommandEnding::Stopped);
        self.status = Some(status);
    }

    fn new_attempt(&mut self, time: f64, name: String, origin: Origin) -> Attempt {
        self.note_time(time);
        let (now, ending) = (self.latest, CommandEnding::Succeeded);
        Attempt { name, origin, waited: Vec::new(), id: None, start: now, fed: now, busy: now, end: now, ending }
    }

    fn end_running(&mut self, ending: CommandEnding) {
        let running = std::mem::take(&mut self.running).into_values();
        self.ended.extend(running.map(|attempt| Attempt { end: self.latest, ending, ..attempt }));
    }

    /// `None` unless the run has ended, and has had a command or an approval.
    pub fn critical_path(&self) -> Option<CriticalPath> {
        let (began, status) = (self.roots.first()?.began, self.status.filter(|_| !self.is_full())?);
        // What was stopped has held the run up only if nothing else has ended it.
        let has_ended_run = |&at: &usize| status == Status::Succeeded || self.ended[at].ending == CommandEnding::Failed;
        let last = self.ended.iter().rposition(|it| it.ending != CommandEnding::Stopped).filter(has_ended_run);
        let index = index::Index::new(&self.ended);
        let mut stretches = walk::back_from(&index, last.or(self.ended.len().checked_sub(1))?, self);
        let mut totals = BTreeMap::new();
        stretches.iter().for_each(|it| *totals.entry(it.what).or_default() += it.seconds);
        let stretches_left_out = stretches.len().saturating_sub(STRETCHES_MAX);
        stretches.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
        stretches.truncate(STRETCHES_MAX);
        stretches.sort_by(|a, b| a.start.total_cmp(&b.start));
        let seconds = self.latest - began;
        Some(CriticalPath { seconds, floor_seconds: index.floor(), totals, stretches, stretches_left_out })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Awaited, Dependency};

    /// A lost attempt never says how long it had waited for its input.
    #[test]
    fn a_lost_reader_adds_to_the_floor_only_what_came_after_its_input() {
        let (mut timeline, id) = (Timeline::default(), |name: &str| (name.to_owned(), 1, 1));
        let files = Dependency { name: "build".into(), items: Vec::new(), what: Awaited::Files };
        timeline.start_root(0.0);
        timeline.start_command(0.0, id("build"), Origin::default(), Vec::new());
        timeline.start_command(0.0, id("pack"), Origin { items: Vec::new(), waits_for: Some(vec![files]) }, Vec::new());
        timeline.finish_command(8.0, &id("build"), CommandEnding::Succeeded, 0, None);
        timeline.finish_command(10.0, &id("pack"), CommandEnding::Lost, 0, None);
        timeline.finish_run(10.0, Status::Cancelled, None);
        assert_eq!(timeline.critical_path().unwrap().floor_seconds, 10.0);
    }
}
