//! How much of a source no attempt will ever need again.
//!
//! It works back from what the sinks have acknowledged. Each step on the way gets a *floor*: its latest checkpoint whose
//! outputs are all at or before the floors of their readers. Floors are committed, so they are never thinned out, and a
//! step that goes back stops at its own. A step with no such checkpoint, such as a command, needs all of its input.
//! The items that an `each` had joined well before its floor are *retired*.

use super::{Checkpoint, CheckpointStore, End, Path, Update, without_keys};
use crate::plan::{Need, Plan, PlanId, reads};
use bytes::Bytes;
use offshoot_graph::{Op, WireId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many steps a stream is followed through. It bounds the stack.
const DISTANCE_MAX: usize = 256;

/// So many items before a floor are kept, and one more for each that has been joined since. Another engine may go back a
/// little too far before it has heard of its steps' floors.
const SPARE_ITEMS: u64 = 4;

/// A plan at its place in the run.
struct Level<'a> {
    plan: &'a Plan,
    path: Path,
    /// With the step that runs it, unless that is an `each`.
    outer: Option<(&'a Level<'a>, usize)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Floors {
    /// Those that are yet to be committed, and the items that are yet to be retired.
    pub updates: Vec<Update>,
    /// For a wire of the frame at a path, the lowest offset that any reader may seek.
    pub needs: Vec<(Path, WireId, u64)>,
}

impl Floors {
    /// What concerns the frame at this path, and those in it.
    pub fn inside(&self, frame: &[u64]) -> Option<Self> {
        let updates = self.updates.iter().filter(|it| it.path().starts_with(frame) && it.path() != frame);
        let needs = self.needs.iter().filter(|(path, ..)| path.starts_with(frame));
        let inside = Self { updates: updates.cloned().collect(), needs: needs.cloned().collect() };
        (!inside.updates.is_empty() || !inside.needs.is_empty()).then_some(inside)
    }
}

pub(crate) struct Frontier<'a> {
    plans: &'a BTreeMap<PlanId, Arc<Plan>>,
    store: &'a CheckpointStore,
    floors: BTreeMap<Path, Option<Arc<Checkpoint>>>,
    pub found: Floors,
    /// The last states of the sinks in the items that it retires.
    pub retired_sinks: Vec<Bytes>,
    distance: usize,
}

impl<'a> Frontier<'a> {
    pub fn new(plans: &'a BTreeMap<PlanId, Arc<Plan>>, store: &'a CheckpointStore) -> Self {
        Self { plans, store, floors: BTreeMap::new(), found: Floors::default(), retired_sinks: Vec::new(), distance: 0 }
    }

    /// The floor of the source at `path`, which is `spare` bytes earlier than it need be. `plan` runs at `start`.
    pub fn of_source(&mut self, plan: &Plan, start: &[u64], path: &[u64], spare: u64) -> Option<Arc<Checkpoint>> {
        let rest = path.strip_prefix(start).filter(|_| without_keys(path) == path)?;
        self.descend(&Level { plan, path: start.into(), outer: None }, rest, spare)
    }

    fn descend(&mut self, level: &Level, path: &[u64], spare: u64) -> Option<Arc<Checkpoint>> {
        let (at, plans) = (*path.first()? as usize, self.plans);
        let (body, length, outer) = match (&level.plan.steps.get(at)?.node.op, &path[1..]) {
            (_, []) => return self.floor(level, at, spare),
            (Op::Scope { body, .. }, _) => (body, 1, Some((level, at))),
            (Op::If { then: body, .. }, [0, ..]) | (Op::If { otherwise: body, .. }, [1, ..]) => {
                (body, 2, Some((level, at)))
            }
            (Op::Each { body, .. }, _) => (body, 2, None),
            _ => return None,
        };
        let inner = Level { plan: &plans[body], path: [&level.path, &path[..length]].concat(), outer };
        self.further(|it| it.descend(&inner, &path[length..], spare))
    }

    fn further<T: Default>(&mut self, look: impl FnOnce(&mut Self) -> T) -> T {
        self.distance += 1;
        let found = if self.distance < DISTANCE_MAX { look(self) } else { T::default() };
        self.distance -= 1;
        found
    }

    fn floor(&mut self, level: &Level, at: usize, spare: u64) -> Option<Arc<Checkpoint>> {
        let (step, path) = (&level.plan.steps[at], [&level.path[..], &[at as u64]].concat());
        if let Some(known) = self.floors.get(&path) {
            return known.clone();
        }
        let committed = self.store.committed(&path);
        // Any other checkpoint of these may yet be contradicted.
        let is_grouped = step.is_sink() || step.nondeterministic;
        let candidates = if is_grouped { Vec::from_iter(committed.clone()) } else { self.store.checkpoints(&path) };
        let outputs = step.node.outputs.iter().filter(|_| !step.is_sink() && !candidates.is_empty());
        let needs = Vec::from_iter(outputs.map(|&wire| self.further(|it| it.need(level, wire)).saturating_sub(spare)));
        let stands =
            |it: &Checkpoint| it.uncaught.is_none() && it.ins.iter().chain(&it.outs).all(|pos| pos.end != End::Failed);
        let is_kept = |it: &Checkpoint, port: usize| it.saved.get(port).is_some_and(Option::is_some);
        let suffices = |it: &Checkpoint| {
            needs.iter().enumerate().all(|(port, &need)| it.outs[port].offset <= need || is_kept(it, port))
        };
        let floor = candidates.into_iter().rfind(|it| stands(it) && suffices(it));
        let is_new = |it: &Arc<Checkpoint>| !it.done && committed.is_none_or(|old| old.progress() < it.progress());
        self.found.updates.extend(
            floor.clone().filter(is_new).map(|checkpoint| Update::Committed { path: path.clone(), checkpoint }),
        );
        if let (Op::Each { .. }, Some(floor)) = (&step.node.op, &floor) {
            self.retire_items(&path, floor);
        }
        self.floors.insert(path, floor.clone());
        floor
    }

    fn retire_items(&mut self, each: &Path, floor: &Checkpoint) {
        let joined = |checkpoint: &Checkpoint| checkpoint.joined_items().map_or(0, |(count, _)| count);
        let latest = self.store.checkpoints(each).iter().map(|it| joined(it)).max().unwrap_or(0);
        let below = joined(floor).saturating_sub(SPARE_ITEMS + latest.saturating_sub(joined(floor)));
        if let Some(sinks) = self.store.sinks_in_items(each, below) {
            self.retired_sinks.extend(sinks);
            self.found.updates.push(Update::RetireItems { each: each.clone(), below });
        }
    }

    /// The lowest offset that any reader of a wire may seek.
    fn need(&mut self, level: &Level, wire: WireId) -> u64 {
        let plan = level.plan;
        let is_copied = plan.wires[wire as usize].copying.is_some_and(|copying| copying.need == Need::Copy);
        let mut need = if is_copied { 0 } else { u64::MAX };
        for (at, step) in plan.steps[..plan.standing].iter().enumerate() {
            for (port, _) in reads(&step.node).enumerate().filter(|&(_, read)| read == wire) {
                need = need.min(self.need_of_step(level, at, port));
            }
        }
        if let Some(port) = plan.outputs.iter().position(|&output| output == wire) {
            let outside = level.outer.map(|(outer, at)| self.need(outer, outer.plan.steps[at].node.outputs[port]));
            need = need.min(outside.unwrap_or(0));
        }
        self.found.needs.extend((need > 0).then(|| (level.path.clone(), wire, need)));
        need
    }

    fn need_of_step(&mut self, level: &Level, at: usize, port: usize) -> u64 {
        let (step, plans) = (&level.plan.steps[at], self.plans);
        if self.floor(level, at, 0).is_some_and(|it| it.done && !it.owes_rest_of(level.plan, step, port)) {
            return u64::MAX;
        }
        let Some(input) = port.checked_sub(step.node.blocks.len()) else { return 0 };
        let bodies = match step.node.op {
            // What is inside is kept under a key.
            _ if step.nondeterministic_blocks => return 0,
            Op::Scope { body, .. } => vec![(body, vec![at as u64])],
            Op::If { then, otherwise, .. } => vec![(then, vec![at as u64, 0]), (otherwise, vec![at as u64, 1])],
            _ => return self.floor(level, at, 0).map_or(0, |it| it.ins[port].offset),
        };
        let needs = bodies.into_iter().filter_map(|(body, path)| {
            let inner =
                Level { plan: &plans[&body], path: [&level.path[..], &path].concat(), outer: Some((level, at)) };
            self.store.has_any_under(&inner.path).then(|| self.further(|it| it.need(&inner, input as WireId)))
        });
        needs.min().unwrap_or(0)
    }
}
