//! A root that meets no fault wastes nothing, and tells of every hand-off.

use super::{Check, Failure};
use crate::oracle::Reference;
use crate::scenario::Hazard;
use offshoot_core::{EngineId, Event, Message, MoveReason, Outcome};
use std::collections::{BTreeMap, BTreeSet};

/// What one root and its engines have done.
#[derive(Debug, Default)]
pub struct Effort {
    /// Whether they have met any fault besides the `strikes`.
    pub disturbed: bool,
    pub strikes: BTreeSet<Hazard>,
    pub is_resumed: bool,
    /// By the command's name.
    pub starts: BTreeMap<String, u64>,
    /// The engine of each of those starts, and how many events came before it.
    pub places: BTreeMap<String, Vec<(EngineId, usize)>>,
    /// Each engine that has sent stream data, with each that it went to.
    pub flows: BTreeSet<(EngineId, EngineId)>,
    pub rejections: BTreeMap<String, u64>,
    /// The commands that say `duplicate`.
    pub duplicable: BTreeSet<String>,
    pub events: Vec<Event>,
    pub event_times: Vec<offshoot_core::Time>,
    pub guesses: Guesses,
}

/// A step that was sent to an engine ahead of its time may be taken back. That may cost bytes only if it had begun.
#[derive(Debug, Default)]
pub struct Guesses {
    /// By owner and attempt.
    saved: BTreeSet<(EngineId, u64)>,
    has_recalled_saved_item: bool,
    /// Those that have sent or been sent stream data, or have sent checkpoints.
    begun: BTreeSet<EngineId>,
}

impl Guesses {
    pub fn note_message(&mut self, from: EngineId, to: EngineId, message: &Message) {
        self.saved.extend(message.saves().map(|attempt| (to, attempt)));
        self.has_recalled_saved_item |= message.gives_back().is_some_and(|it| self.saved.contains(&(to, it)));
        self.begun.extend((message.moves_data() || message.saves().is_some()).then_some(from));
        self.begun.extend(message.moves_data().then_some(to));
    }

    fn have_cost_work(&self, events: &[Event]) -> bool {
        let mut hosts = BTreeMap::new();
        let is_put_off_midway = |event| match event {
            &Event::EngineStarted { engine, ref subgraph, attempt, .. } => {
                hosts.insert(subgraph, engine).is_some_and(|earlier| attempt > 1 && self.begun.contains(&earlier))
            }
            _ => false,
        };
        self.has_recalled_saved_item || events.iter().any(is_put_off_midway)
    }
}

impl Effort {
    pub fn check(&self, outcome: &Outcome, reference: &Reference) -> Result<(), Failure> {
        // A pool takes an engine on which items keep failing for a faulty one.
        let is_drain = |event: &Event| matches!(event, Event::SubgraphMoved { reason: MoveReason::Drain, .. });
        let has_struck_out = self.rejections.len() >= 3 && self.events.iter().any(is_drain);
        if self.disturbed || !self.strikes.is_empty() || self.is_resumed {
            return Ok(());
        }
        if !has_struck_out {
            self.check_commands(reference)?;
        }
        self.check_engines()?;
        if self.has_setbacks(reference) {
            return Ok(());
        }
        let starts = self.events.iter().filter(|event| matches!(event, Event::EngineStarted { .. })).count() as u64;
        let detail = format_args!("{starts} events for {} hand-offs", reference.hand_offs);
        Failure::unless(starts >= reference.hand_offs, Check::Events, "a hand-off has no engine_started", detail)?;
        let is_thrifty = outcome.bytes_redone == 0 || self.has_raced() || self.guesses.have_cost_work(&self.events);
        Failure::unless(is_thrifty, Check::Waste, "bytes were redone without a fault", outcome)
    }

    fn has_raced(&self) -> bool {
        let straggled = |event: &Event| matches!(event, Event::SubgraphMoved { reason: MoveReason::Straggler, .. });
        self.events.iter().any(straggled) || self.duplicable.iter().any(|name| self.starts.get(name) > Some(&1))
    }

    /// Whether any command took back what it had printed.
    fn has_setbacks(&self, reference: &Reference) -> bool {
        !self.rejections.is_empty() || reference.takes_back
    }

    /// A command starts again only after its own rejection, or that of a command which it depends on. One that says
    /// `duplicate` may also be raced once, which costs no other command anything.
    fn check_commands(&self, reference: &Reference) -> Result<(), Failure> {
        let is_unaffected =
            |name: &&String| !self.has_setbacks(reference) || reference.unaffected_by_retries.contains(*name);
        for (name, &starts) in self.starts.iter().filter(|(name, _)| is_unaffected(name)) {
            let summary = "a command started twice without a fault";
            Failure::unless(
                self.is_started_only_for_cause(name),
                Check::Waste,
                summary,
                (name, starts, &self.rejections),
            )?;
        }
        Ok(())
    }

    pub(super) fn is_started_only_for_cause(&self, name: &str) -> bool {
        self.starts[name]
            <= 1 + self.rejections.get(name).copied().unwrap_or(0) + u64::from(self.duplicable.contains(name))
    }

    fn check_engines(&self) -> Result<(), Failure> {
        let loss = self.events.iter().find(|event| matches!(event, Event::EngineLost { .. }));
        Failure::unless(loss.is_none(), Check::Waste, "an engine was lost without a fault", loss)
    }
}
