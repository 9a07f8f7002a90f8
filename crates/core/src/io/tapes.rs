//! What a core and its [`crate::Recorder`] say to one another. An engine without one has none of it.

use crate::checkpoints::Pos;
use bytes::Bytes;
use offshoot_fleet::RunnerId;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Stands for one chance to thaw an attempt. Unique within a run. It is stored, so the order of its fields is a format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId {
    pub runner: RunnerId,
    pub number: u64,
}

/// What a token stands for, as far as an engine has heard since its core began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kept {
    /// A command that would be frozen, and may have finished since.
    #[default]
    Process,
    /// All that a finished command gave. It `is_bulky` if that is too much to be settled.
    Result { is_bulky: bool, has_thawed: bool },
}

/// Where a part of an input ends, with the digest up to there and the attempts that it rests on.
#[derive(Clone, Copy, Debug)]
pub struct InputStamp(pub(crate) Pos);

impl Default for InputStamp {
    fn default() -> Self {
        Self(Pos::START)
    }
}

/// The last record of the run's log when a root confirmed a piece. A log that has this record has that piece, and all
/// earlier ones of its attempt.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogPlace {
    pub offset: u64,
    pub checksum: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedPiece {
    /// How many of the command's steps had ended.
    pub step: usize,
    pub text: Bytes,
    /// `None` if the log had no record yet.
    pub place: Option<LogPlace>,
}

/// The end of what roots have confirmed of an attempt's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogTail {
    /// Of the last piece that is no longer kept.
    pub dropped: Option<LogPlace>,
    pub dropped_step: usize,
    pub pieces: VecDeque<LoggedPiece>,
}

#[derive(Debug)]
pub enum TapeOrder {
    /// Comes just before the spawn of a command that may lie dormant. `basis` is a digest of all that it rests on but
    /// its inputs. With the `token` of an earlier attempt at its place, it is `held`. A `live` command's outputs go on
    /// from these offsets. If it could outlive its parent, its result is kept, and is bulky at over `copy_rate` bytes a second.
    Begin { basis: [u8; 32], token: Option<TokenId>, live_from: Option<[u64; 3]>, copy_rate: Option<u64> },
    /// Of no command in particular: the token is spent for good.
    Forget(TokenId),
    /// This much of a `live` command's output is acknowledged, so no later core will want it.
    Saved { output: usize, offset: u64 },
    /// Of the feed, or the end, that comes next.
    Stamp { input: usize, stamp: InputStamp },
    /// Answers [`TapeNews::Matched`] in place of a `Go`, if the token had been spent before.
    Discard,
    /// Comes just before [`crate::CommandOrder::LogSaved`].
    Logged(Option<LogPlace>),
    /// Answers [`TapeNews::LogTail`].
    LogMended(Option<LogPlace>),
}

#[derive(Debug)]
pub enum TapeNews {
    /// The command would outlast this core. It is said again, with the same token, when the command has finished.
    Offered { id: u64, token: TokenId, kept: Kept },
    /// The command is the dormant attempt that its token names, and has the same inputs. Its `Ready` follows.
    Matched { id: u64 },
    /// The attempt can no longer be thawed.
    Withdrawn(TokenId),
    /// The command has thawed, and the root is to add what its log lacks of this.
    LogTail { id: u64, tail: Box<LogTail> },
}
