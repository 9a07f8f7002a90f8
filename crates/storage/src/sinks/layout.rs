//! Puts the staged files of a `write_files` in their places, and never outside its folder.

use super::manifest::Record;
use super::placing::{Mode, Placing, narrow_folder, nearest_folder, to_replace};
use crate::encoding::key_of;
use crate::error::{Context, Result, fail, found};
use crate::root::Root;
use crate::syncs::Syncs;
use offshoot_graph::FileKind;
use offshoot_os::{path_from_bytes, symlink};
use std::fs;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct Layout {
    pub sink: u64,
    /// Canonical.
    pub dir: PathBuf,
    pub staging: PathBuf,
}

/// The last folder that a pass over the records has dealt with, along with all above it.
#[derive(Default)]
pub struct LastFolder(PathBuf);

pub fn body_in(staging: &Path, index: u64) -> PathBuf {
    staging.join(index.to_string())
}

impl Layout {
    pub fn owner(&self, index: u64) -> u64 {
        key_of(&(self.sink, index))
    }

    pub fn body(&self, index: u64) -> PathBuf {
        body_in(&self.staging, index)
    }

    pub fn place(&self, path: &[u8]) -> PathBuf {
        self.dir.join(path_from_bytes(path))
    }

    /// The folders below `dir` that a record needs and `last` doesn't cover, outermost first.
    fn folders<'a>(&self, path: &'a Path, record: &Record, last: &mut LastFolder) -> Vec<&'a Path> {
        let all = path.ancestors().skip((record.header.kind != FileKind::Folder).into());
        let mut new: Vec<_> = all.take_while(|folder| *folder != self.dir && !last.0.starts_with(folder)).collect();
        if let Some(innermost) = new.first() {
            last.0 = innermost.into();
        }
        new.reverse();
        new
    }

    /// Claims a record's path, and fails if anything would stop it from being published.
    pub fn check(
        &self,
        root: &Root,
        index: u64,
        record: &Record,
        last: &mut LastFolder,
        syncs: &mut Syncs,
    ) -> Result<()> {
        let path = self.place(&record.header.path);
        for folder in self.folders(&path, record, last) {
            root.claims.lock().write_folder(folder)?;
            is_folder(folder)?;
        }
        if record.header.kind == FileKind::Folder {
            if !path.exists() {
                root.route.lock().try_out(root, &self.staging, nearest_folder(&path))?;
            }
            return Ok(());
        }
        let (owner, mode) = (self.owner(index), Mode::AtMost(record.header.mode));
        root.check_outside_record(&path)?;
        root.claims.lock().write(&path, owner)?;
        let Some(old) = to_replace(root, &path, owner, record.body)? else { return Ok(()) };
        Placing { root, staged: &self.ready(index, record)?, path: &path, owner, mode }.prepare(&old, syncs)
    }

    /// What is renamed into place: the body, or a link that is made from it.
    fn ready(&self, index: u64, record: &Record) -> Result<PathBuf> {
        let body = self.body(index);
        if record.header.kind != FileKind::Symlink {
            return Ok(body);
        }
        let (target, link) = (fs::read(&body).cant("read", &body)?, self.staging.join("link"));
        found(fs::remove_file(&link)).and_then(|_| symlink(&path_from_bytes(&target), &link)).cant("write", &link)?;
        Ok(link)
    }

    pub fn publish(
        &self,
        root: &Root,
        index: u64,
        record: &Record,
        last: &mut LastFolder,
        syncs: &mut Syncs,
    ) -> Result<()> {
        let (path, body, mode) = (self.place(&record.header.path), self.body(index), record.header.mode);
        for folder in self.folders(&path, record, last) {
            if !is_folder(folder)? {
                fs::create_dir_all(folder).cant("make the folder", folder)?;
            }
            syncs.name(folder);
        }
        syncs.name(&path);
        if record.header.kind == FileKind::Folder {
            // More files may follow, so it stays open to its owner.
            return narrow_folder(&path, mode | 0o700);
        }
        let owner = self.owner(index);
        if found(path.symlink_metadata()).cant("write", &path)?.is_some()
            && (!body.try_exists().cant("read", &body)? || to_replace(root, &path, owner, record.body)?.is_none())
        {
            return root.footprint.note_written(&path, owner);
        }
        let staged = self.ready(index, record)?;
        Placing { root, staged: &staged, path: &path, owner, mode: Mode::AtMost(mode) }.publish(syncs)?;
        if staged == body { Ok(()) } else { fs::remove_file(&body).cant("remove", &body) }
    }
}

/// False if nothing is there. A link is refused, since it could lead out of the folder.
fn is_folder(path: &Path) -> Result<bool> {
    match found(fs::symlink_metadata(path)).cant("write in", path)? {
        Some(metadata) if !metadata.is_dir() => {
            fail(format!("can't write in `{}`: it is a file or a link, not a folder", path.display()))
        }
        metadata => Ok(metadata.is_some()),
    }
}
