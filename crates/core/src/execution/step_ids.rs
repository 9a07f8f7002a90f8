//! What a command is told of its place, so that its target can refuse a repeat, or a run that is out of date.

use crate::Settings;
use crate::checkpoints::without_keys;
use crate::coordinator::FINALLY_STEP;
use offshoot_graph::CommandSpec;

pub(super) struct StepIds {
    seed: [u8; 32],
    root_seed: u64,
    fence: Option<u64>,
}

impl StepIds {
    pub fn new(settings: &Settings) -> Self {
        Self { seed: settings.step_seed, root_seed: settings.root_seed, fence: settings.fence }
    }

    /// A path's keys are left out, since they change with the attempts that it rests on.
    pub fn give(&self, spec: &mut CommandSpec, path: &[u64]) {
        let (mut hasher, mut id) = (blake3::Hasher::new_keyed(&self.seed), [0; 16]);
        without_keys(path).iter().for_each(|part| _ = hasher.update(&part.to_le_bytes()));
        if path.first() == Some(&FINALLY_STEP) {
            hasher.update(&self.root_seed.to_le_bytes());
        }
        hasher.finalize_xof().fill(&mut id);
        (spec.step_id, spec.fence) = (u128::from_le_bytes(id), self.fence);
    }
}
