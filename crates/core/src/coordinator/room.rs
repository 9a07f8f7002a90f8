//! A `once` or `live` command keeps its engine until it ends. If an unfinished hand-off makes its input, it starts only once the
//! run has been seen to have another place. It can't just wait for that input, which may come from its own clients.

use super::Coordinator;
use crate::EngineId;
use crate::checkpoints::{CheckpointStore, without_keys};
use crate::plan::{Contents, Plan, Step, reads};
use offshoot_fleet::Want;
use offshoot_graph::Op;
use std::collections::BTreeSet;

/// The number, among an engine's wants, of the one that only looks for room.
const PROBE: u64 = u64::MAX;

/// The steps that one of a plan's waits for, at any distance.
fn upstream(plan: &Plan, of: usize) -> Vec<usize> {
    let (mut wires, mut awaited, mut found) = (BTreeSet::new(), BTreeSet::from([of]), Vec::new());
    for (at, step) in plan.steps[..=of].iter().enumerate().rev() {
        if awaited.contains(&at) || step.node.outputs.iter().any(|wire| wires.contains(wire)) {
            wires.extend(reads(&step.node));
            awaited.extend(step.after.map(|it| it as usize));
            found.extend((at != of).then_some(at));
        }
    }
    found
}

impl Coordinator {
    /// For a command whose inputs haven't all come.
    pub(super) fn must_wait_for_room(
        &mut self,
        engine: EngineId,
        path: &[u64],
        name: &str,
        store: &CheckpointStore,
    ) -> bool {
        let is_live = self.territory_of(path).step(path).is_ok_and(|(_, step)| step.contents.has(Contents::LIVE));
        if !is_live && !self.broker.can_spare(engine) {
            return true;
        }
        if engine == self.outbox.me.id
            || self.has_room_beside(engine)
            || !self.follows_unfinished_hand_off(path, is_live, store)
        {
            self.on_unwant(engine, PROBE);
            return false;
        }
        if !self.wants.contains_key(&(engine, PROBE)) {
            let id = self.outbox.new_id();
            self.wants.insert((engine, PROBE), id);
            let want = Want { id, parent: engine, subgraph: name.into(), path: path.into(), ..Want::default() };
            self.broker.want(self.now, Want { optional: true, ..want });
        }
        true
    }

    /// An engine has come for a want that no engine has.
    pub(super) fn note_if_probe(&mut self, want: u64) {
        for (&engine, member) in self.members.iter_mut() {
            if self.wants.get(&(engine, PROBE)) == Some(&want) {
                self.wants.remove(&(engine, PROBE));
                member.has_had_room_beside = true;
            }
        }
    }

    fn has_room_beside(&self, engine: EngineId) -> bool {
        let above = |engine: &EngineId| self.members.get(engine)?.parent;
        let taken = self.once.engines().into_iter().chain([engine]);
        let taken = BTreeSet::from_iter(taken.flat_map(|it| std::iter::successors(Some(it), above)));
        self.members[&engine].has_had_room_beside || self.members.keys().any(|other| !taken.contains(other))
    }

    /// Whether it is a block in which a command is running, as one is in each hand-off inside it.
    fn has_its_places(&self, step: &Step, path: &[u64]) -> bool {
        let Op::Scope { body, .. } = step.node.op else { return false };
        let mut inside = (0..).zip(self.plans[&body].own_steps()).filter(|(_, it)| it.contents.has(Contents::HAND_OFF));
        self.has_command_running_in(path) && inside.all(|(at, it)| self.has_its_places(it, &[path, &[at]].concat()))
    }

    /// For a `once` command, one that has its places doesn't count.
    fn follows_unfinished_hand_off(&self, path: &[u64], is_live: bool, store: &CheckpointStore) -> bool {
        let levels =
            (1..=path.len()).map(|length| &path[..length]).filter(|it| !without_keys(&it[it.len() - 1..]).is_empty());
        levels.into_iter().any(|level| {
            let (Ok((plan, _)), [around @ .., own]) = (self.territory_of(path).step(level), level) else {
                return false;
            };
            upstream(plan, *own as usize).into_iter().any(|at| {
                let (step, place) = (&plan.steps[at], [around, &[at as u64]].concat());
                let contents = step.contents;
                let has_finished = || store.checkpoints(&place).last().is_some_and(|it| it.done);
                let is_placed = || !is_live && self.has_its_places(step, &place);
                contents.has(Contents::HAND_OFF) && !contents.has(Contents::LIVE) && !has_finished() && !is_placed()
            })
        })
    }
}
