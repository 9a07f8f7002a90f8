//! The checkpoints of commands. One that carries on from a checkpoint computes from what the attempt that made it had read
//! and seen, so the oracle catches any basis that fails to tell two attempts' circumstances apart.

use super::World;
use offshoot_core::EngineId;
use offshoot_graph::Piece;

pub struct Saved {
    basis: [u8; 32],
    read: Vec<Piece>,
    followed: usize,
}

impl World<'_> {
    /// For a command that is about to start. It makes a checkpoint at once.
    pub(super) fn swap_checkpoint(&mut self, engine: EngineId, id: u64) {
        let command = self.machines.get_mut(&engine).and_then(|it| it.commands.get_mut(&id)).expect("it is spawned");
        let Some(basis) = command.basis else { return };
        if let Some(saved) = self.checkpoints.get(&basis.step).filter(|saved| saved.basis == basis.digest) {
            (command.laid_out, command.followed) = (saved.read.clone(), saved.followed);
            return self.count("checkpoints used");
        }
        let saved = Saved { basis: basis.digest, read: command.laid_out.clone(), followed: command.followed };
        if self.checkpoints.insert(basis.step, saved).is_some() {
            self.count("checkpoints outdated");
        }
    }
}
