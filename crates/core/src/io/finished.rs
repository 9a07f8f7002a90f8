//! What a run remembers of a command that exited with 0, so that `--reuse` can take its result.

use crate::checkpoints::Pos;
use offshoot_graph::Piece;
use serde::{Deserialize, Serialize};

/// The length and digest of a whole stream, as recovery knows them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent(u64, u64);

/// It is stored, so the order of its fields is part of a format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finished {
    /// As in [`offshoot_graph::CacheErrand::identity`].
    pub identity: [u8; 32],
    /// Each as [`Extent::as_input`] gives it.
    pub inputs: Vec<String>,
    /// Of `stdout`, `stderr` and `files`, with the pieces of those that are small.
    pub outputs: [(Extent, Option<Vec<Piece>>); 3],
}

impl Extent {
    pub const EMPTY: Self = Self::at(Pos::START);

    pub(crate) const fn at(pos: Pos) -> Self {
        Self(pos.offset, pos.digest)
    }

    pub fn after(self, piece: &Piece) -> Self {
        Self::at(Pos { offset: self.0, digest: self.1, ..Pos::START }.after(piece))
    }

    /// Together with the system and processor of the engine that reads it.
    pub(crate) fn as_input(self) -> String {
        format!("{} {} {:x}", offshoot_graph::platform(), self.0, self.1)
    }
}
