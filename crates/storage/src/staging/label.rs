//! Lets an output say which run made it. A state folder that was restored or copied doesn't know all that its run has
//! acknowledged, so the evidence has to be on the outputs themselves.

use crate::error::{Context, Result, found};
use crate::root::Root;
use bytes::Buf;
use offshoot_os::file_identity;
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};

const VERSION: u8 = 1;
/// What `append` labels a file with that may still grow. A complete one has its length.
pub const GROWING: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub struct Label {
    /// The sink, or the item of a sink, that writes the file.
    pub owner: u64,
    /// How much of a staging file is acknowledged. For `append`, the most that the file may hold.
    pub acknowledged: u64,
}

impl Label {
    /// Returns false if the file system has no labels. [`occupant`] then goes by times instead.
    pub fn attach(self, root: &Root, file: &File) -> bool {
        offshoot_os::set_label(file, &self.encode(root.run_id)).is_ok()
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
        _ => is_probably_ours(root, path, &metadata),
    };
    Ok(if is_ours { Occupant::Ours(metadata) } else { Occupant::Foreign(metadata) })
}

/// With no label to go by, a resumed run assumes that whatever is younger than the run is its own. Keeping an old file
/// makes it look young too.
fn is_probably_ours(root: &Root, path: &Path, metadata: &Metadata) -> bool {
    let identity = file_identity(metadata);
    let is_kept = |kept: PathBuf| kept.symlink_metadata().is_ok_and(|kept| file_identity(&kept) == identity);
    root.incarnation > 1
        && !metadata.is_dir()
        && identity.changed_ns >= root.created_ns
        && !root.areas.kept(path).is_some_and(is_kept)
}
