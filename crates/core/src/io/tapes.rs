//! What a core and its [`crate::Recorder`] say to one another. An engine without one has none of it.

use crate::checkpoints::Pos;
use offshoot_fleet::RunnerId;
use serde::{Deserialize, Serialize};

/// Stands for one chance to thaw an attempt. Unique within a run. It is stored, so the order of its fields is a format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId {
    pub runner: RunnerId,
    pub number: u64,
}

/// Where a part of an input ends, with the digest up to there and the attempts that it rests on.
#[derive(Clone, Copy, Debug)]
pub struct InputStamp(pub(crate) Pos);

impl Default for InputStamp {
    fn default() -> Self {
        Self(Pos::START)
    }
}

#[derive(Debug)]
pub enum TapeOrder {
    /// Comes just before the spawn of a command that may lie dormant. `basis` is a digest of all that it rests on but
    /// its inputs. With the `token` of an earlier attempt at its place, it is `held`. A `live` command's outputs go on
    /// from these offsets.
    Begin { basis: [u8; 32], token: Option<TokenId>, live_from: Option<[u64; 3]> },
    /// This much of a `live` command's output is acknowledged, so no later core will want it.
    Saved { output: usize, offset: u64 },
    /// Of the feed, or the end, that comes next.
    Stamp { input: usize, stamp: InputStamp },
    /// Answers [`TapeNews::Matched`] in place of a `Go`, if the token had been spent before.
    Discard,
}

#[derive(Debug)]
pub enum TapeNews {
    /// The command would outlast this core.
    Offered { id: u64, token: TokenId },
    /// The command is the dormant attempt that its token names, and has the same inputs. Its `Ready` follows.
    Matched { id: u64 },
    /// The attempt can no longer be thawed.
    Withdrawn(TokenId),
}
