//! Sinks. Each kind is a [`Stager`] and a [`Publisher`], and everything that they share is written once:
//! fencing and acknowledged states in `sink`, and the treatment in `writer`.
//!
//! A sink only *stages* what it receives. Its saved state describes the staged prefix, and asks for it to be
//! acknowledged. [`commit`] does that in three steps: sync what is staged, sync one journal record, and *publish* it
//! under its final name. A crash before the record leaves nothing visible. After one behind it, the next root publishes
//! the rest.

pub mod append;
mod backlog;
mod batch;
pub mod closed;
pub mod commit;
mod file;
mod layout;
mod link_groups;
mod manifest;
pub mod own_stdout;
pub mod piped;
mod placing;
mod printed_file;
pub mod printer;
pub mod reinstating;
pub mod remote;
mod repeats;
pub mod rivals;
pub mod rolling;
pub mod root;
mod seats;
mod shape;
pub mod sink;
mod spellings;
mod stdout;
pub mod stored;
mod tally;
pub mod tree;
pub mod unsaved;
pub mod writer;

use crate::root::SinkRoot;
use offshoot_graph::Piece;
use offshoot_state::error::Result;
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::syncs::Syncs;
use std::path::{Path, PathBuf};

/// The half of a sink that takes pieces.
pub trait Stager {
    /// Shows that the output has begun, if it is of a kind that does so before anything is acknowledged.
    fn appear(&mut self, _root: &SinkRoot) -> Result<()> {
        Ok(())
    }

    /// Makes it fail rather than replace a file that holds something.
    fn spare_old_file(&mut self) {}

    /// Gets ready to stage what follows `to`, which isn't below `acknowledged`. It returns false, and keeps what it
    /// has, if `to` doesn't describe what is staged.
    fn rewind(&mut self, root: &SinkRoot, acknowledged: &SinkState, to: &SinkState) -> Result<bool>;

    /// Stages the piece that follows `state`, and updates the state's `log` and `open_file`.
    fn stage(&mut self, root: &SinkRoot, state: &mut SinkState, piece: &Piece) -> Result<()>;

    /// Notes that `state` describes what is staged, so that it can be checked later without reading. The state
    /// before it is forgotten, unless it `was_saved`.
    fn remember(&mut self, state: &SinkState, was_saved: bool);

    /// Whether files that have ended are only in its memory.
    fn has_unwritten_files(&self) -> bool {
        false
    }

    /// Writes all that is only in its memory.
    fn catch_up(&mut self, _root: &SinkRoot) -> Result<()> {
        Ok(())
    }

    /// Frees the room of what it has staged beyond `acknowledged`, as far as it can.
    fn shrink(&mut self, _root: &SinkRoot, _acknowledged: &SinkState) {}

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

    /// Where its output goes, if `wake` can make it again from that and its staging.
    fn resting_place(&self) -> Option<&Path> {
        None
    }

    /// Its other half, unless that runs apart from the root.
    fn stager(&mut self) -> Option<&mut dyn Stager> {
        None
    }

    /// Looks its path up again, unless something of it has appeared. A link may have been made or turned since it began.
    fn follow_links(&mut self, _root: &SinkRoot, _published: &SinkState) -> Result<()> {
        Ok(())
    }

    /// Checks that everything from `from` to `to` can be published, and says what must be synced first.
    fn prepare(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()>;

    /// Takes the place of `prepare` for a commit that an earlier root has journalled, and may have published in part.
    /// Anything may have happened since. It shows nothing, and fails unless the rest can rightly be published.
    fn prepare_again(
        &mut self,
        _root: &SinkRoot,
        _from: &SinkState,
        _to: &SinkState,
        _syncs: &mut Syncs,
    ) -> Result<()> {
        Ok(())
    }

    /// Makes that visible. After a crash it is called again, with any part of it done.
    fn publish(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, syncs: &mut Syncs) -> Result<()>;

    /// Removes what is no longer needed, now that publishing is durable.
    fn tidy(&mut self, _from: &SinkState, _to: &SinkState) {}

    /// Removes what is staged.
    fn discard(&mut self, root: &SinkRoot);
}

fn destination(root: &SinkRoot, state: &SinkState) -> Result<Box<dyn Publisher>> {
    Ok(match state.kind {
        Kind::File => Box::new(file::WholeFile::new(root, state)?),
        Kind::Append => Box::new(append::GrowingFile::new(root, state)?),
        Kind::Stdout => Box::new(stdout::Stdout::new(root, state)),
        Kind::Tree => Box::new(tree::Tree::new(root, state)?),
        Kind::Uploads => Box::new(crate::remote::completion::Completion::new(state)?),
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
    let Piece::Data(data) = piece else { return offshoot_state::error::fail("a sink of bytes was given a file") };
    Ok(data)
}

/// Fails unless a later root, which would look for it `beside` the sink's new place, would find its `staging`.
fn check_movable(root: &SinkRoot, state: &SinkState, staging: &Path, beside: &Path) -> Result<()> {
    if root.areas.find(beside)?.is_some_and(|found| found == staging) {
        return Ok(());
    }
    offshoot_state::error::fail(format!("can't write `{}`: it leads elsewhere than when the sink began", state.name()))
}

pub fn out_of_order<T>() -> Result<T> {
    offshoot_state::error::fail("the pieces of a file stream are out of order")
}

fn not_staged<T>(state: &SinkState, staging: &Path) -> Result<T> {
    lost_staging(&state.name(), staging)
}

fn lost_staging<T>(name: &impl std::fmt::Display, staging: &Path) -> Result<T> {
    let staging = staging.display();
    offshoot_state::error::fail(format!("what was staged for `{name}` in `{staging}` has been changed or removed"))
}
