//! What runs that will never succeed have left.

use crate::opening::Recalled;
use offshoot_filetree::remove_tree;
use offshoot_graph::Location;
use offshoot_os::{path_bytes, path_from_bytes, read_at};
use offshoot_state::error::{Error, found};
use offshoot_state::folder::{Folder, JOURNAL, LEDGER, LOCK};
use offshoot_state::journal::{self, Entry, frames};
use offshoot_state::mirror::Mirror;
use offshoot_state::remote::facts::Fact;
use offshoot_state::seal::{self, Seal};
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

/// Whether a root began this local state folder and saved nothing in it, as on a full disk. A new run can take it.
pub fn is_unborn(dir: &Path) -> bool {
    let is_begun =
        |journal: File| read_at(&journal, 0, frames::MAGIC.len()).is_ok_and(|it| frames::MAGIC.starts_with(&it));
    dir.join(LOCK).symlink_metadata().is_ok_and(|lock| lock.is_file() && lock.len() == 0)
        && !dir.join(LEDGER).exists()
        && found(File::open(dir.join(JOURNAL))).is_ok_and(|journal| journal.is_none_or(is_begun))
        && matches!(journal::read_if_begun(dir, |_| {}), Ok(None))
}

/// Removes all that a run has staged or kept outside its state folder, which may be in object storage. It can't be
/// resumed afterwards. A copy of a local state removes nothing, since the original may still need it all.
pub fn discard_staging(dir: &Path) -> Result<(), Error> {
    if Location::is_object(path_bytes(dir)) {
        return Mirror::peek(dir, false)?.map_or(Ok(()), |copy| discard_unless(copy.path(), |_| Ok(false)));
    }
    discard_unless(dir, |noted| seal::is_a_copy_of_unfinished(dir, noted))
}

/// Removes the unacknowledged output that a dead root has left readable in object storage. The run can still be resumed.
pub fn remove_pieces(dir: &Path) -> Result<(), Error> {
    if Location::is_object(path_bytes(dir)) {
        return Mirror::peek(dir, false)?.map_or(Ok(()), |copy| remove_pieces(copy.path()));
    }
    Ok(offshoot_sinks::remote::exposed::remove_pieces_if(dir, || true)?)
}

fn discard_unless(
    dir: &Path,
    is_a_copy: impl Fn(Option<Seal>) -> offshoot_state::error::Result<bool>,
) -> Result<(), Error> {
    let (mut places, mut has_objects) = (Vec::new(), false);
    let read = journal::read_if_begun(dir, |entry| match entry {
        Entry::Area(area) => places.push(path_from_bytes(area)),
        Entry::Remote(Fact::Folder(_) | Fact::Uploading(_)) => has_objects = true,
        _ => {}
    })?;
    let Some((_, summary)) = read else { return Ok(()) };
    if is_a_copy(summary.seal)? {
        return Ok(());
    }
    let sinks = summary.sinks.into_values();
    for place in places.into_iter().chain(sinks.map(|sink| path_from_bytes(&sink.staging))) {
        if place.is_absolute() {
            _ = fs::remove_file(&place).or_else(|_| remove_tree(&place));
        }
    }
    if has_objects {
        offshoot_sinks::remote::leftovers::sweep_late(&Recalled::read(Folder::lock(dir)?, Arc::new(drop))?.root);
    }
    Ok(())
}
