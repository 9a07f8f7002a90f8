//! The files that are taken from a command's folder, which must be those that it would leave if it started empty.
//!
//! An untouched file may be up to date or left over, and only the tool knows which. So what a pattern could pick up doesn't
//! come back. The tool's notes of that would be false, so only dependencies come back then. A success counts only if it has made
//! each of those files, and each report, again.

use crate::protocol::Digest;
use crate::scan::{on_disk, shown};
use crate::tree::{Content, Entry, Tree, ancestors};
use bytes::Bytes;
use offshoot_filetree::Glob;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

const WORK: &[u8] = b"work/";

#[derive(Clone)]
pub struct Products {
    kept: Glob,
    reports: Glob,
    checkpoints: Glob,
    /// The patterns of `keep`, as paths. A file that one names in full may come back, to be updated.
    required: Vec<Vec<u8>>,
    /// Of the patterns that [`Self::list`] goes by.
    pub(crate) patterns: Digest,
}

/// How much of a version an attempt does without, since an earlier attempt was doubted.
#[derive(Clone, Copy, PartialEq)]
pub enum Caution {
    DependenciesOnly,
    StartEmpty,
}

/// A file that the run which left a version made, and that a command which starts from it must make too.
#[derive(Serialize, Deserialize)]
pub struct Expected {
    path: Bytes,
    /// Its time, if it has come back.
    back: Option<i64>,
}

impl Expected {
    /// What has come `back` stands as it is, unless the command `has_changes`.
    pub fn all(made: &Tree, inputs: &Tree, back: &Tree, has_changes: bool) -> Vec<Self> {
        let expect = |path: &Bytes| match back.get(path) {
            Some(entry) if !has_changes || entry.content == Content::Folder => None,
            entry => Some(Self { path: path.clone(), back: entry.map(|it| it.time) }),
        };
        made.iter().map(|(path, _)| path).filter(|path| inputs.get(path).is_none()).filter_map(expect).collect()
    }
}

/// Why a command that has ended in `root` might have given something else if it had started empty.
pub fn doubt(root: &Path, expected: &[Expected]) -> Option<(Caution, String)> {
    expected.iter().find_map(|Expected { path, back }| {
        let (caution, why) = match on_disk(root, path).symlink_metadata() {
            Err(_) => (Caution::StartEmpty, "as it did in the run that left them"),
            Ok(now) if *back == Some(offshoot_os::file_identity(&now).modified_ns) => {
                (Caution::DependenciesOnly, "which may be left over")
            }
            Ok(_) => return None,
        };
        Some((caution, format!("it didn't make {}, {why}", shown(path))))
    })
}

impl Products {
    pub fn new([keep, keep_optional, reports, checkpoint]: [&[Bytes]; 4]) -> Result<Self, String> {
        let as_path = |pattern: &Bytes| {
            let names = pattern.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
            Vec::from_iter(names).join(&b'/')
        };
        let patterns = postcard::to_stdvec(&(keep, keep_optional, reports)).expect("it is plain data");
        Ok(Self {
            kept: Glob::kept(keep.iter().chain(keep_optional))?,
            reports: Glob::kept(reports)?,
            checkpoints: Glob::kept(checkpoint)?,
            required: keep.iter().map(as_path).collect(),
            patterns: blake3::hash(&patterns).into(),
        })
    }

    /// One that a tool may count on, and make only in part if it lacks it. A report tells only of the run that writes it.
    pub(crate) fn first_needed<'a>(&self, lacking: &'a [Expected]) -> Option<&'a Bytes> {
        let is_report = |path: &[u8]| {
            let is_in = |glob: &Glob| [false, true].into_iter().any(|is_folder| glob.matches_as(path, is_folder));
            is_in(&self.reports) && !is_in(&self.kept)
        };
        lacking.iter().map(|it| &it.path).find(|path| !path.strip_prefix(WORK).is_some_and(is_report))
    }

    /// The part of a version's folders that may come back.
    pub(crate) fn withheld_from(&self, kept: &Tree, inputs: &Tree, remakes_all: bool) -> Tree {
        let exists = |name: &[u8]| {
            let path = Bytes::from([WORK, name.strip_suffix(b"/").unwrap_or(name)].concat());
            kept.get(&path).or(inputs.get(&path)).is_some()
        };
        let is_product = |path: &[u8], is_folder: bool| {
            let is_in = |glob: &Glob| glob.matches_as(path, is_folder) || glob.matches_among(path, is_folder, exists);
            let is_required = !remakes_all && !is_folder && self.required.iter().any(|it| it == path);
            is_in(&self.kept) && !is_required || is_in(&self.reports) || is_in(&self.checkpoints)
        };
        let mut ways = BTreeSet::new();
        let stays = |(path, entry): &(&Bytes, &Entry)| {
            let stays = ways.remove(*path)
                || !path.strip_prefix(WORK).is_some_and(|path| is_product(path, entry.content == Content::Folder));
            ways.extend(ancestors(path).nth(1).filter(|_| stays));
            stays
        };
        kept.iter().rev().filter(stays).map(|(path, entry)| (path.clone(), entry.clone())).collect()
    }

    /// The paths that a command in `root` gives. Their entries say nothing.
    pub(crate) fn list(&self, root: &Path, entries_max: usize) -> io::Result<Tree> {
        list(root, [&self.kept, &self.reports], entries_max)
    }

    /// The same for its checkpoints.
    pub(crate) fn list_checkpoints(&self, root: &Path, entries_max: usize) -> io::Result<Tree> {
        list(root, [&self.checkpoints], entries_max)
    }
}

fn list<'a>(root: &Path, globs: impl IntoIterator<Item = &'a Glob>, entries_max: usize) -> io::Result<Tree> {
    let mut paths = BTreeSet::new();
    for found in globs.into_iter().flat_map(|glob| glob.walk(on_disk(root, WORK), None)) {
        paths.insert(Bytes::from([WORK, &found?.path[..]].concat()));
        if paths.len() > entries_max {
            return Err(io::Error::other(format!("it leaves over {entries_max} files, which --memory sets")));
        }
    }
    Ok(paths.into_iter().map(|path| (path, Entry { content: Content::Folder, mode: 0, time: 0 })).collect())
}
