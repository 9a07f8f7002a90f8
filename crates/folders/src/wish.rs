//! What a command asks for, and all else about it that decides what may come back.

use crate::products::{Caution, Products};
use crate::protocol::Digest;
use crate::tree::{Content, Entry, Tree, ancestors};
use bytes::Bytes;
use offshoot_filetree::check_relative;
use std::collections::BTreeMap;

#[derive(Clone)]
pub struct Command {
    /// A hash of what is run, and with what `env`.
    pub hash: Digest,
    /// The variables that hold secrets, with their values.
    pub secrets: Vec<(String, Bytes)>,
    /// Whether it has `stdin` or `pipes`, which can't be compared before it starts.
    pub has_streams: bool,
    /// The names of those `pipes` in its working folder.
    pub pipes: Vec<String>,
    pub can_run_again: bool,
    pub emits: bool,
    pub products: Products,
}

#[derive(Clone)]
pub struct Wish {
    /// From the command's own folder, in order. None is inside another.
    pub(crate) folders: Vec<Bytes>,
    /// Every folder that was named, with whether it holds dependencies.
    named: BTreeMap<Bytes, bool>,
    pub(crate) same_path: bool,
    pub(crate) command: Command,
    pub(crate) step_name: String,
    /// Set once an attempt that started from a version has been found wanting.
    pub caution: Option<Caution>,
}

impl Wish {
    /// `folders` are as the program writes them, and `dependencies` are among them.
    pub fn new(
        step_name: String,
        [folders, dependencies]: [&[Bytes]; 2],
        same_path: bool,
        command: Command,
    ) -> Result<Self, String> {
        let place = |written: &Bytes| {
            let path = written.strip_suffix(b"/").unwrap_or(written);
            let (top, path) = path.strip_prefix(b"~/").map_or(("work/", path), |rest| ("home/", rest));
            let path = path.strip_prefix(b"./").unwrap_or(path);
            let option = if dependencies.contains(written) { "dependency_folders" } else { "cache_folders" };
            check_relative(path).map_err(|why| format!("in `{option}`, {why}"))?;
            if path.contains(&b'*') {
                return Err(format!("`{option}` takes the names of folders, and no wildcards"));
            }
            Ok(Bytes::from([top.as_bytes(), path].concat()))
        };
        let mut named = BTreeMap::new();
        for folder in folders {
            *named.entry(place(folder)?).or_insert(true) &= dependencies.contains(folder);
        }
        let is_outermost = |path: &&Bytes| !ancestors(path).skip(1).any(|it| named.contains_key(&it));
        Ok(Self {
            folders: named.keys().filter(is_outermost).cloned().collect(),
            named,
            same_path,
            command,
            step_name,
            caution: None,
        })
    }

    pub fn folders(&self) -> &BTreeMap<Bytes, bool> {
        &self.named
    }

    pub(crate) fn dependencies(&self) -> impl Iterator<Item = &Bytes> {
        self.named.iter().filter(|(_, holds_dependencies)| **holds_dependencies).map(|(path, _)| path)
    }

    /// Whether all of its folders are `dependency_folders`, whose tools are trusted.
    pub(crate) fn trusts_all(&self) -> bool {
        self.dependencies().count() == self.named.len()
    }

    /// The innermost named folder that `path` is, or is in, with whether that holds dependencies.
    pub(crate) fn holder(&self, path: &Bytes) -> Option<(&Bytes, bool)> {
        ancestors(path).find_map(|it| self.named.get_key_value(&it)).map(|(named, holds)| (named, *holds))
    }

    /// Whether not all that is below `path` is dependencies.
    pub(crate) fn may_hold_stamps(&self, path: &Bytes) -> bool {
        let is_below = |named: &Bytes| ancestors(named).any(|above| above == *path);
        !matches!(self.holder(path), Some((_, true))) || self.named.iter().any(|(it, holds)| !holds && is_below(it))
    }

    /// What stays of `kept` although one of the `inputs` that it was made with has gone. The innermost named folder decides.
    pub(crate) fn dependencies_in(&self, kept: &Tree, inputs: &Tree) -> Tree {
        let ways = Vec::from_iter(self.dependencies().flat_map(ancestors));
        let stays = |(path, entry): &(&Bytes, &Entry)| {
            let is_dependency = matches!(self.holder(path), Some((_, true)));
            match entry.content {
                Content::Folder => is_dependency || ways.contains(path),
                _ => is_dependency && inputs.get(path).is_none(),
            }
        };
        kept.iter().filter(stays).map(|(path, entry)| (path.clone(), entry.clone())).collect()
    }
}
