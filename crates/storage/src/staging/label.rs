//! Lets an output say which run made it. A state folder that was restored or copied doesn't know all that its run has
//! acknowledged, so the evidence has to be on the outputs themselves.

use crate::error::{Context, Result, found};
use crate::root::Root;
use bytes::Buf;
use offshoot_os::file_identity;
use std::fs::{self, File, Metadata};
use std::path::Path;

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
    /// Where a file system has no labels, [`occupant`] goes by times instead.
    pub fn attach(self, root: &Root, file: &File) {
        let words = [root.run_id, self.owner, self.acknowledged].map(u64::to_le_bytes);
        let _ = offshoot_os::set_label(file, &[&[VERSION], words.as_flattened()].concat());
    }

    /// The label that a run gave a file.
    pub fn read(run_id: u64, path: &Path) -> std::io::Result<Option<Self>> {
        let label = offshoot_os::label(path)?.unwrap_or_default();
        let Some(mut words) = label.strip_prefix(&[VERSION]).filter(|words| words.len() == 24) else { return Ok(None) };
        let is_ours = words.get_u64_le() == run_id;
        Ok(is_ours.then(|| Self { owner: words.get_u64_le(), acknowledged: words.get_u64_le() }))
    }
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
        Some(Ok(Some(label))) if label.owner != owner => return crate::claims::written_twice(path),
        Some(Ok(label)) => label.is_some(),
        // With no label to go by, a resumed run assumes that whatever is younger than the run is its own.
        _ => !metadata.is_dir() && root.incarnation > 1 && file_identity(&metadata).modified_ns >= root.created_ns,
    };
    Ok(if is_ours { Occupant::Ours(metadata) } else { Occupant::Foreign(metadata) })
}
