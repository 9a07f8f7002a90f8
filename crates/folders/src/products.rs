//! The files that are taken from a command's folder, which must be those that it would leave if it started empty.
//!
//! An untouched file may be up to date or left over, and only the tool knows which. So what a pattern could pick up doesn't
//! come back. A tool with notes of its own may then not make it again, which shows as a path that its version gave.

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
    /// The patterns of `keep`, as paths. Every success has such a file, so it is never left over.
    required: Vec<Vec<u8>>,
    /// Of the patterns that [`Self::list`] goes by.
    pub(crate) patterns: Digest,
}

/// How a command has ended.
#[derive(Clone, Copy)]
pub enum Ending {
    Succeeded,
    Failed { are_files_taken: bool },
}

/// A path that the version which a command started from gave.
#[derive(Serialize, Deserialize)]
pub struct Expected {
    path: Bytes,
    start: Start,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Start {
    Input,
    /// With this time.
    Back(i64),
    Withheld,
    OutsideFolders,
}

impl Expected {
    pub fn all(given: &Tree, inputs: &Tree, [wanted, whole]: [&Tree; 2]) -> Vec<Self> {
        let start = |path| match (inputs.get(path), wanted.get(path), whole.get(path)) {
            (Some(_), ..) => Start::Input,
            (_, Some(back), _) => Start::Back(back.time),
            (.., Some(_)) => Start::Withheld,
            _ => Start::OutsideFolders,
        };
        given.iter().map(|(path, _)| Self { path: path.clone(), start: start(path) }).collect()
    }

    pub fn must_be_made(&self) -> bool {
        matches!(self.start, Start::Withheld | Start::OutsideFolders)
    }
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

    /// The part of a version's folders that may come back.
    pub(crate) fn withheld_from(&self, kept: &Tree, inputs: &Tree) -> Tree {
        let exists = |name: &[u8]| {
            let path = Bytes::from([WORK, name.strip_suffix(b"/").unwrap_or(name)].concat());
            kept.get(&path).or(inputs.get(&path)).is_some()
        };
        let is_product = |path: &[u8], is_folder: bool| {
            let is_in = |glob: &Glob| glob.matches_as(path, is_folder) || glob.matches_among(path, is_folder, exists);
            let is_required = !is_folder && self.required.iter().any(|it| it == path);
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
        let mut paths = BTreeSet::new();
        for found in [&self.kept, &self.reports].into_iter().flat_map(|glob| glob.walk(on_disk(root, WORK), None)) {
            paths.insert(Bytes::from([WORK, &found?.path[..]].concat()));
            if paths.len() > entries_max {
                return Err(io::Error::other(format!("it keeps over {entries_max} files, which --memory sets")));
            }
        }
        Ok(paths.into_iter().map(|path| (path, Entry { content: Content::Folder, mode: 0, time: 0 })).collect())
    }

    /// Why a command that has ended in `root` might have given something else if it had started empty.
    pub(crate) fn doubt(&self, root: &Path, expected: &[Expected], ending: Ending) -> Option<String> {
        expected.iter().find_map(|Expected { path, start }| {
            let time = on_disk(root, path).symlink_metadata().map(|it| offshoot_os::file_identity(&it).modified_ns);
            let lacking = || format!("it didn't make {}, as it did in the run that left them", shown(path));
            match (ending, time) {
                (Ending::Succeeded, time) => time.is_err().then(lacking),
                _ if !self.kept.matches(&path[WORK.len()..]) => None,
                (Ending::Failed { are_files_taken }, Err(_)) => {
                    (are_files_taken || *start == Start::Withheld).then(lacking)
                }
                (Ending::Failed { are_files_taken }, Ok(time)) => (are_files_taken && *start == Start::Back(time))
                    .then(|| format!("it failed, and {} is an earlier run's", shown(path))),
            }
        })
    }
}
