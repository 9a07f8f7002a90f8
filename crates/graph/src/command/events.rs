//! What the runner of an engine's commands tells it.

use crate::{Piece, Provenance};
use bytes::Bytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandOutput {
    Stdout,
    Stderr,
    Files,
    /// Never asked of the runner: it comes with [`CommandOutcome::Accepted`].
    Status,
    /// Nor is this: a stream of at most one [`crate::Failure`]. Its port follows those of any `output_pipes`.
    Failures,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CachedPart {
    Piece(Piece),
    Chunk(CachedChunk),
}

impl CachedPart {
    pub fn piece(&self) -> Option<&Piece> {
        if let Self::Piece(piece) = self { Some(piece) } else { None }
    }

    pub fn size(&self) -> usize {
        match self {
            Self::Piece(piece) => piece.size(),
            Self::Chunk(chunk) => chunk.len as usize,
        }
    }
}

/// Stands for a piece of data that is in the cache, and hasn't been read.
#[derive(Clone, Debug, PartialEq)]
pub struct CachedChunk {
    /// All that any engine needs to find it and check it. Only the cache reads it.
    pub address: Bytes,
    pub len: u64,
    /// As streams reckon it.
    pub checksum: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CommandEvent {
    /// The files of a `held` command are laid out, and it waits for leave to start.
    Ready,
    /// A cache request has found a result, and will play the part of the attempt that made it.
    Hit { provenance: Provenance, rested_on: Provenance },
    /// The last pieces fed to this input were taken, so more may follow.
    Fed { input: usize },
    /// The command will take nothing more on this input. It answers any feed that is outstanding.
    Closed { input: usize },
    /// Answers one request for output. Never empty.
    Output { output: CommandOutput, pieces: Vec<Piece> },
    /// The same for one of its `output_pipes`.
    Piped { pipe: usize, data: Bytes },
    /// Takes the place of `Output` for a hit, if the request allows it.
    CachedOutput { output: CommandOutput, parts: Vec<CachedPart> },
    /// Something that it printed. The next waits until this one is confirmed.
    Log(Bytes),
    /// It takes turns with the log, and is confirmed as that is.
    Attached(Box<crate::Attachment>),
    /// A step has ended with this status, after all of its output and log, and the next is about to start. One that was
    /// skipped has 0.
    NextStep(i64),
    /// It rests on content that no digest stands for, or that has been dropped, so no later run may take its result.
    Unaccountable,
    /// Replaces what was found before.
    Found(Box<crate::Findings>),
    /// Its last step was accepted, and its processes are gone. Output and log may follow.
    Exited,
    /// What its processes have used. It comes just before `Finished`.
    Used(crate::Usage),
    /// Always last, and after all of the log. If accepted or salvaged, it is after all of every output that is read, too.
    Finished(CommandOutcome),
}

#[derive(Clone, Debug, PartialEq)]
pub enum CommandOutcome {
    Accepted(i64),
    Rejected(i64),
    /// With the status that it was killed with.
    TimedOut(i64),
    /// It could not be started, or its files could not be laid out or collected.
    Failed(String),
    /// It passed a limit, or the engine ran out of disk, descriptors, processes or memory. This is no result of the command.
    OverLimit(String),
    /// Nor is this: the engine's disk or guard failed.
    Trouble(String),
    /// Nor this: a source isn't what the run first read.
    Outdated(String),
    /// Nor this: the store that has its files or its checkpoint is out of reach.
    Outage(String),
    /// The guard killed it because the engine's lease ran out. This is no fault of the command.
    Lost,
    /// Its own process died of a SIGKILL that the guard didn't send. The system doesn't tell who did.
    Killed,
    /// As `OverLimit`, for the `disk` that the program has asked for. A `resume` would ask for the same.
    OverRequest(String),
    /// The same for its `memory`, of which the program may have given a larger size.
    OverMemory(String),
}
