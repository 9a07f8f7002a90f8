//! The root lets the state folder drop the old part of `stdin()` and of what `live` commands have given, and all that is
//! kept of the items that were cut from it. It tells the other engines how far back their steps may still go.

use super::scope::Site;
use super::{Execution, FrameId, NodeId, Parent, State};
use crate::checkpoints::{Checkpoint, Floors, Frontier, Pos, Update};
use crate::plan::{Contents, PlanId, bodies};
use crate::wire::ToDelegate;
use crate::{Time, Trim};
use bytes::Bytes;
use offshoot_graph::{Op, Place, WireId};
use offshoot_treatment::Fault;
use std::collections::BTreeMap;

/// The share of the spool that such sources keep although it isn't needed. Other engines hear of their steps' floors
/// a moment late, and may go back a little further.
const SPARE_SHARE: u64 = 4;
/// A root that takes a channel over has to fetch this first, if the state is in a bucket.
const LIVE_SPARE_BYTES_MAX: u64 = 128 << 20;
/// How often floors are found between trims.
const RETIRING_INTERVAL: Time = Time::from_secs(1);

/// What may be dropped, once the updates are durable.
#[derive(Default)]
pub(crate) struct Trimming {
    pub updates: Vec<Update>,
    pub sources: Vec<Trim>,
    pub retired_sinks: Vec<Bytes>,
}

impl Execution {
    /// A built-in is about to start.
    pub(super) fn note_if_stored_source(&mut self, id: NodeId) {
        if self.nodes[id].step().contents.has(Contents::ENDLESS) {
            self.stored_sources.insert(id);
        }
    }

    /// Whether such a source is upstream, and keeps all that follows the node's last checkpoint.
    pub(super) fn holds_source_back(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        node.step().node.inputs.iter().any(|&wire| node.plan.wires[wire as usize].risks.has(Contents::ENDLESS))
    }

    /// An `each` is about to checkpoint at `read`. Now and then that is committed, even if its items have given nothing.
    pub(super) fn commit_for_source(&mut self, id: NodeId, read: Pos) {
        let (node, every) = (&self.nodes[id], self.limits.checkpoint_every_bytes);
        let before = node.checkpoints.last().map_or(0, |last| last.ins[node.blocks_ended].offset);
        if read.offset / every > before / every && self.holds_source_back(id) {
            self.commit_soon(id);
        }
    }

    /// The same for a cut of a scope, which such an `each` may be in.
    pub(super) fn commit_cut_for_source(&mut self, id: NodeId, cut: &Checkpoint) {
        let (node, every) = (&self.nodes[id], self.limits.checkpoint_every_bytes);
        let read = |cut: &Checkpoint| {
            let ins = cut.inner.iter().filter(|(_, inner)| !inner.done).flat_map(|(_, inner)| &inner.ins);
            ins.map(|pos| pos.offset).max().unwrap_or(0) / every
        };
        let is_endless =
            node.step().contents.has(Contents::ENDLESS.with(Contents::LIVE, true)) || self.holds_source_back(id);
        if is_endless && read(cut) > node.checkpoints.last().map_or(0, |last| read(last)) {
            self.commit_soon(id);
        }
    }

    pub fn trim_sources(&mut self) -> Trimming {
        let is_running = |id: &NodeId| self.nodes.get(*id).is_some_and(|node| matches!(node.state, State::Builtin(_)));
        self.stored_sources.retain(is_running);
        let Some(main) = self.frames.get(self.main).filter(|_| !self.stored_sources.is_empty()) else {
            return Default::default();
        };
        let Parent::Run(start) = &main.parent else { unreachable!("it is the outermost frame") };
        let spare = self.limits.spool_bytes / SPARE_SHARE / self.stored_sources.len() as u64;
        let (mut frontier, mut trims) = (Frontier::new(&self.plans, &self.checkpoints), Vec::new());
        // Every call of `stdin()` reads the same data, which has no key.
        let mut readers: BTreeMap<Option<Bytes>, Vec<NodeId>> = BTreeMap::new();
        for &id in &self.stored_sources {
            let key = self.frames[self.nodes[id].frame].variables.first().map(|key| key.as_bytes().clone());
            readers.entry(key).or_default().push(id);
        }
        let (may_retire, mut is_worth_a_sync) = (self.retired_at + RETIRING_INTERVAL <= self.now, false);
        if may_retire {
            self.retired_at = self.now;
        }
        for (key, ids) in readers {
            let spare = if key.is_some() { spare.min(LIVE_SPARE_BYTES_MAX) } else { spare };
            let trimmed =
                |&id: &NodeId| self.checkpoints.committed(&self.node_path(id)).map_or(0, |it| it.outs[0].offset);
            let trimmed = ids.iter().map(trimmed).min().unwrap_or(0);
            let is_due =
                ids.iter().all(|&id| self.streams.head(self.nodes[id].outs[0]).offset > trimmed + spare + spare / 4);
            if !(is_due || may_retire)
                || (key.is_none() && self.stdin_calls(self.frames[self.main].plan_id, &mut Vec::new()) > ids.len())
            {
                continue;
            }
            let floors = ids.iter().map(|&id| frontier.of_source(&main.plan, start, &self.node_path(id), spare));
            let floors: Option<Vec<_>> = floors.collect();
            let floor = floors.into_iter().flatten().min_by_key(|floor| floor.outs[0].offset);
            if let Some(floor) = floor.filter(|floor| !floor.done && floor.outs[0].offset > trimmed) {
                trims.push(Trim { key, state: floor.state.clone() });
                is_worth_a_sync |= is_due;
            }
        }
        let Frontier { found: mut floors, retired_sinks, .. } = frontier;
        if !is_worth_a_sync && !floors.updates.iter().any(|update| matches!(update, Update::RetireItems { .. })) {
            (floors.updates, trims) = Default::default();
        }
        if may_retire || !floors.updates.is_empty() {
            self.take_floors(self.main, &floors);
        }
        Trimming { updates: floors.updates, sources: trims, retired_sinks }
    }

    /// For an outermost frame.
    pub(super) fn take_floors(&mut self, frame: FrameId, floors: &Floors) {
        floors.updates.iter().for_each(|update| self.checkpoints.apply(update.clone()));
        self.pass_floors(frame, floors, 0);
    }

    /// The wires before `first_own` have readers in the frame around it too.
    fn pass_floors(&mut self, frame: FrameId, floors: &Floors, first_own: WireId) {
        let path = self.frame_path(frame);
        for (_, wire, need) in floors.needs.iter().filter(|(of, wire, _)| *of == path && *wire >= first_own) {
            self.frames[frame].streams.get(*wire as usize).inspect(|&&it| self.streams.retain_only_from(it, *need));
        }
        for id in self.frames[frame].nodes.clone() {
            let State::Scope(scope) = &self.nodes[id].state else { continue };
            let Some(inside) = floors.inside(&self.node_path(id)) else { continue };
            match (scope.site, scope.hand_off) {
                (Site::Here(body), _) => self.pass_floors(body, &inside, self.frames[body].plan.inputs),
                (Site::Away, Some(hand_off)) => {
                    let is_on_root = matches!(self.nodes[id].step().node.op, Op::Scope { place: Place::Root, .. });
                    let inside = if is_on_root { Floors { updates: Vec::new(), ..inside } } else { inside };
                    self.placement.tell_delegate(hand_off, ToDelegate::Floors(inside.into()));
                }
                _ => {}
            }
        }
    }

    /// An `each` is about to begin. Nothing would keep a retired item from running its `once` commands and sinks again.
    pub(super) fn check_not_retired(&self, id: NodeId) -> Result<(), Fault> {
        let first =
            self.nodes[id].checkpoints.last().and_then(|last| last.joined_items()).map_or(0, |(count, _)| count);
        if first < self.checkpoints.retired_items(&self.node_path(id)) {
            return Err(Fault::Trouble(
                "it would have to run items again that are too old for that. Use `resume`".into(),
            ));
        }
        Ok(())
    }

    /// The most calls of `stdin()` that a plan may make. `callers` are the plans that it runs in.
    fn stdin_calls(&self, plan: PlanId, callers: &mut Vec<PlanId>) -> usize {
        if callers.contains(&plan) {
            return usize::MAX;
        }
        callers.push(plan);
        let steps = self.plans[&plan].own_steps().filter(|step| step.contents.has(Contents::ENDLESS));
        let calls = steps.fold(0, |sum: usize, step| {
            if sum == usize::MAX {
                return sum;
            }
            let inside = bodies(&step.node.op).map(|body| self.stdin_calls(body, callers)).max().unwrap_or(0);
            sum.saturating_add(match &step.node.op {
                Op::Builtin { name, .. } => usize::from(name == "stdin"),
                Op::Each { .. } => inside.saturating_mul(usize::MAX),
                _ => inside,
            })
        });
        callers.pop();
        calls
    }
}
