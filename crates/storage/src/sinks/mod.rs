//! Sinks. Each kind is a [`Stager`] and a [`Publisher`], and everything that they share is written once:
//! fencing and acknowledged states in [`sink`], and the treatment in [`writer`].

mod append;
mod backlog;
mod batch;
mod closed;
mod file;
mod layout;
mod manifest;
mod own_stdout;
mod piped;
mod placing;
mod printed_file;
mod printer;
mod repeats;
pub mod rolling;
mod shape;
mod sink;
mod spellings;
mod state;
mod stdout;
pub mod stored;
mod tally;
mod tree;
mod writer;

use crate::error::Result;
use crate::root::Root;
use crate::syncs::Syncs;
pub use batch::BatchTurn;
pub use closed::ClosedFolders;
use offshoot_graph::Piece;
pub use own_stdout::{OWN_STDOUT_VARIABLE, first_offset as own_stdout_start, mend_own_stdout, restart_own_stdout};
pub use piped::{PipeReader, Piping, check_offset as check_stdout_offset, hand_pipe_over};
pub use placing::{Route, check_replaceable, nearest_folder, was_seen};
pub use printed_file::PrintedFile;
pub use printer::{Printer, printed_part};
pub use repeats::Repeats;
pub use shape::flatten;
pub use sink::{SharedSink, Sinks};
pub use state::{Kind, SinkState};
use std::path::{Path, PathBuf};
pub use tree::{MANIFEST, labelled_parts};
pub use writer::start;

/// The half of a sink that takes pieces.
pub trait Stager {
    /// Shows that the output has begun, if it is of a kind that does so before anything is acknowledged.
    fn appear(&mut self, _root: &Root) -> Result<()> {
        Ok(())
    }

    /// Makes it fail rather than replace a file that holds something.
    fn spare_old_file(&mut self) {}

    /// Gets ready to stage what follows `to`, which isn't below `acknowledged`. It returns false, and keeps what it
    /// has, if `to` doesn't describe what is staged.
    fn rewind(&mut self, root: &Root, acknowledged: &SinkState, to: &SinkState) -> Result<bool>;

    /// Stages the piece that follows `state`, and updates the state's `log` and `open_file`.
    fn stage(&mut self, root: &Root, state: &mut SinkState, piece: &Piece) -> Result<()>;

    /// Notes that `state` describes what is staged, so that it can be checked later without reading. The state
    /// before it is forgotten, unless it `was_saved`.
    fn remember(&mut self, state: &SinkState, was_saved: bool);

    /// Whether files that have ended are only in its memory.
    fn has_unwritten_files(&self) -> bool {
        false
    }

    /// Writes all that is only in its memory.
    fn catch_up(&mut self, _root: &Root) -> Result<()> {
        Ok(())
    }

    /// Frees the room of what it has staged beyond `acknowledged`, as far as it can.
    fn shrink(&mut self, _root: &Root, _acknowledged: &SinkState) {}

    /// Closes its files.
    fn pause(&mut self);
}

/// The half of a sink that commits use. Both halves are called under the sink's lock, and states that are given
/// together belong to one stream.
pub trait Publisher: Send {
    /// Where it stages.
    fn staging(&self) -> &Path;

    /// The one path that it writes. Those that write many claim each in `prepare`.
    fn target(&self) -> Option<&Path> {
        None
    }

    /// Where its output goes, if [`wake`] can make it again from that and its staging.
    fn resting_place(&self) -> Option<&Path> {
        None
    }

    /// Its other half, unless that runs apart from the root.
    fn stager(&mut self) -> Option<&mut dyn Stager> {
        None
    }

    /// Looks its path up again, unless something of it has appeared. A link may have been made or turned since it began.
    fn follow_links(&mut self, _root: &Root, _published: &SinkState) -> Result<()> {
        Ok(())
    }

    /// Checks that everything from `from` to `to` can be published, and says what must be synced first.
    fn prepare(&mut self, root: &Root, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()>;

    /// Takes the place of `prepare` for a commit that an earlier root has journalled, and may have published in part.
    /// Anything may have happened since. It shows nothing, and fails unless the rest can rightly be published.
    fn prepare_again(&mut self, _root: &Root, _from: &SinkState, _to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        Ok(())
    }

    /// Makes that visible. After a crash it is called again, with any part of it done.
    fn publish(&mut self, root: &Root, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()>;

    /// Removes what is no longer needed, now that publishing is durable.
    fn tidy(&mut self, _from: &SinkState, _to: &SinkState) {}

    /// Removes what is staged.
    fn discard(&mut self, root: &Root);
}

fn destination(root: &Root, state: &SinkState) -> Result<Box<dyn Publisher>> {
    Ok(match state.kind {
        Kind::File => Box::new(file::WholeFile::new(root, state)?),
        Kind::Append => Box::new(append::GrowingFile::new(root, state)?),
        Kind::Stdout => Box::new(stdout::Stdout::new(root, state)),
        Kind::Tree => Box::new(tree::Tree::new(root, state)?),
        Kind::Uploads => Box::new(crate::remote::Completion::new(state)?),
        Kind::Rolling(_) => Box::new(rolling::Rolling::new(root, state)?),
        Kind::Stored => Box::new(stored::Stored::new(root, state)),
    })
}

/// It looks no path up, and has to read what is staged before it trusts that.
fn wake(state: &SinkState, place: PathBuf, staging: PathBuf) -> Box<dyn Publisher> {
    match state.kind {
        Kind::File => Box::new(file::WholeFile::at(state.id, place, staging)),
        Kind::Tree => Box::new(tree::Tree::at(state.id, place, staging)),
        _ => unreachable!("no other kind has a resting place"),
    }
}

/// The bytes of a piece of a `Stream<Byte>`.
fn bytes_of(piece: &Piece) -> Result<&[u8]> {
    let Piece::Data(data) = piece else { return crate::error::fail("a sink of bytes was given a file") };
    Ok(data)
}

/// Fails unless a later root, which would look for it `beside` the sink's new place, would find its `staging`.
fn check_movable(root: &Root, state: &SinkState, staging: &Path, beside: &Path) -> Result<()> {
    if root.areas.find(beside)?.is_some_and(|found| found == staging) {
        return Ok(());
    }
    crate::error::fail(format!("can't write `{}`: it leads elsewhere than when the sink began", state.name()))
}

pub fn out_of_order<T>() -> Result<T> {
    crate::error::fail("the pieces of a file stream are out of order")
}

fn not_staged<T>(state: &SinkState, staging: &Path) -> Result<T> {
    lost_staging(&state.name(), staging)
}

fn lost_staging<T>(name: &impl std::fmt::Display, staging: &Path) -> Result<T> {
    let staging = staging.display();
    crate::error::fail(format!("what was staged for `{name}` in `{staging}` has been changed or removed"))
}
