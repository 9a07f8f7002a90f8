//! Lets an output say which run made it. A state folder that was restored or copied doesn't know all that its run has
//! acknowledged, so the evidence has to be on the outputs themselves.

use super::Linkers;
use crate::error::{Context, Result, found};
use crate::root::Root;
use bytes::Buf;
use offshoot_os::file_identity;
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

const VERSION: u8 = 1;
/// How far the clock that dates files may lag behind the one that dates a run.
const FILE_CLOCK_LAG_NS: i64 = 20_000_000;
/// What `append` labels a file with that may still grow. A complete one has its length.
pub const GROWING: u64 = u64::MAX;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Label {
    /// The sink, or the item of a sink, that writes the file.
    pub owner: u64,
    /// How much of a staging file is acknowledged. For `append`, the most that the file may hold.
    pub acknowledged: u64,
}

impl Label {
    /// Returns false if the file system has no labels. [`occupant`] then goes by times instead.
    pub fn attach(self, root: &Root, file: &File) -> bool {
        self.attach_for(root.run_id, file)
    }

    pub fn attach_for(self, run_id: u64, file: &File) -> bool {
        offshoot_os::set_label(file, &self.encode(run_id)).is_ok()
    }

    fn encode(self, run_id: u64) -> Vec<u8> {
        [&[VERSION], [run_id, self.owner, self.acknowledged].map(u64::to_le_bytes).as_flattened()].concat()
    }

    fn decode(label: Option<Vec<u8>>) -> Option<(u64, Self)> {
        let mut words = label.as_ref()?.strip_prefix(&[VERSION]).filter(|words| words.len() == 24)?;
        Some((words.get_u64_le(), Self { owner: words.get_u64_le(), acknowledged: words.get_u64_le() }))
    }

    /// The label that a run gave a file.
    pub fn read(run_id: u64, path: &Path) -> io::Result<Option<Self>> {
        Ok(Self::decode(offshoot_os::label(path)?).filter(|(run, _)| *run == run_id).map(|(_, label)| label))
    }

    /// The run that wrote a file.
    pub fn run_of(path: &Path) -> io::Result<Option<u64>> {
        Ok(Self::decode(offshoot_os::label(path)?).map(|(run, _)| run))
    }

    pub fn is_of_another_run(run_id: u64, path: &Path) -> bool {
        Self::run_of(path).is_ok_and(|run| run.is_some_and(|run| run != run_id))
    }

    /// Labels a staging file that can't be labelled itself, with a file beside it.
    pub fn put_beside(self, root: &Root, staged: &Path) -> Result<()> {
        offshoot_os::replace_private_file(&tag_of(staged), &self.encode(root.run_id)).cant("write", staged)
    }

    /// The label of a staging file, in either place.
    pub fn of_staged(run_id: u64, staged: &Path) -> io::Result<Option<Self>> {
        let beside = Self::decode(found(fs::read(tag_of(staged)))?).map(|(_, label)| label);
        let own = Self::read(run_id, staged).ok().flatten();
        Ok(own.into_iter().chain(beside).max_by_key(|label| label.acknowledged))
    }

    pub fn remove_beside(staged: &Path) {
        _ = fs::remove_file(tag_of(staged));
    }
}

fn tag_of(staged: &Path) -> PathBuf {
    staged.with_added_extension("label")
}

/// What is under an output's final name.
pub enum Occupant {
    Nothing,
    /// It may be replaced, unless it is a folder.
    Foreign(Metadata),
    /// This owner has published it, so it must stay as it is.
    Ours(Metadata),
}

/// Fails if another part of this run has published `path`.
pub fn occupant(root: &Root, path: &Path, owner: u64) -> Result<Occupant> {
    let Some(metadata) = found(fs::symlink_metadata(path)).cant("write", path)? else { return Ok(Occupant::Nothing) };
    let is_ours = match metadata.is_file().then(|| Label::read(root.run_id, path)) {
        // An `append` that had nothing acknowledged.
        Some(Ok(Some(Label { owner: other, acknowledged: GROWING }))) if other != owner && metadata.len() == 0 => false,
        Some(Ok(Some(label))) if label.owner != owner => return root.claims.lock().written_twice(path),
        Some(Ok(label)) => label.is_some(),
        None if Linkers::of(root, path).is_ok_and(|linkers| !linkers.is_ours) => false,
        _ => is_probably_ours(root, path, &metadata),
    };
    Ok(if is_ours { Occupant::Ours(metadata) } else { Occupant::Foreign(metadata) })
}

/// Whether another run has put this at `path` since this one began.
pub fn is_of_a_rival(root: &Root, path: &Path, metadata: &Metadata) -> bool {
    if metadata.is_symlink() {
        return is_young(root, metadata) && Linkers::of(root, path).is_ok_and(|linkers| linkers.has_rival(root));
    }
    file_identity(metadata).changed_ns >= root.created_ns && Label::is_of_another_run(root.run_id, path)
}

/// With no label to go by, a resumed run assumes that whatever is younger than the run is its own. Keeping an old file
/// can make it look young too.
fn is_probably_ours(root: &Root, path: &Path, metadata: &Metadata) -> bool {
    root.incarnation > 1 && !metadata.is_dir() && is_young(root, metadata) && !root.areas.is_kept(path, metadata)
}

/// A new owner or name moves the change time of an old file too, but not every file system knows when one was made.
fn is_young(root: &Root, metadata: &Metadata) -> bool {
    file_identity(metadata).changed_ns >= root.created_ns
        && born_ns(metadata).is_none_or(|born| born >= root.created_ns - FILE_CLOCK_LAG_NS)
}

pub fn born_ns(metadata: &Metadata) -> Option<i64> {
    Some(metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as i64).filter(|born| *born != 0)
}
