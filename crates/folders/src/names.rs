//! The folders that a command names, and which paths those stand for.

use crate::scan::{about, on_disk};
use crate::tree::{Content, Entry, Tree, ancestors};
use bytes::Bytes;
use offshoot_filetree::{check_relative, name_matches};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

const ANY_DEPTH: &[u8] = b"**";

/// Each is a path from the command's own folder, with whether it holds dependencies.
#[derive(Clone)]
pub struct Names(BTreeMap<Bytes, bool>);

fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/')
}

/// What a name makes of one path.
#[derive(Default)]
struct Reading {
    /// The lengths of the shortest and the longest start of the path that it stands for.
    matched: Option<(usize, usize)>,
    may_match_below: bool,
}

/// Only a part with a `*` is a pattern.
fn read(name: &[u8], path: &[u8]) -> Reading {
    read_through(name, path, |_, _| true)
}

/// A pattern that isn't the name's last part stands only for a folder that it `may_pass`, which gets that one's length.
fn read_through(name: &[u8], path: &[u8], may_pass: impl Fn(&[u8], usize) -> bool) -> Reading {
    let starts = |whole: &[u8], start: &[u8]| whole.strip_prefix(start).is_some_and(|it| it.first() == Some(&b'/'));
    if !name.contains(&b'*') {
        let matched = (path == name || starts(path, name)).then_some((name.len(), name.len()));
        return Reading { matched, may_match_below: starts(name, path) };
    }
    let (name, mut reading, mut end) = (Vec::from_iter(parts(name)), Reading::default(), 0);
    // By how many parts of the name have been used.
    let mut is_reached = Vec::from_iter((0..=name.len()).map(|used| used == 0));
    for own in parts(path) {
        let mut was_before = false;
        end += own.len() + 1;
        for (used, is_reached) in is_reached.iter_mut().enumerate() {
            let is_after_match = was_before
                && match name[used - 1] {
                    ANY_DEPTH => false,
                    part if part.contains(&b'*') => {
                        name_matches(part, own) && (used == name.len() || may_pass(part, end - 1))
                    }
                    part => part == own,
                };
            was_before = *is_reached;
            *is_reached =
                is_after_match || was_before && name.get(used) == Some(&ANY_DEPTH) && may_pass(ANY_DEPTH, end - 1);
        }
        (0..name.len()).filter(|&at| name[at] == ANY_DEPTH).for_each(|at| is_reached[at + 1] |= is_reached[at]);
        if is_reached[name.len()] {
            reading.matched = Some((reading.matched.map_or(end - 1, |(first, _)| first), end - 1));
        }
    }
    Reading { may_match_below: is_reached[..name.len()].contains(&true), ..reading }
}

impl Names {
    /// `folders` are as the program writes them, and `dependencies` are among them.
    pub fn new(folders: &[Bytes], dependencies: &[Bytes]) -> Result<Self, String> {
        let mut named = BTreeMap::new();
        for written in folders {
            let path = written.strip_suffix(b"/").unwrap_or(written);
            let (top, path) = path.strip_prefix(b"~/").map_or(("work/", path), |rest| ("home/", rest));
            let path = path.strip_prefix(b"./").unwrap_or(path);
            let is_dependency = dependencies.contains(written);
            let option = if is_dependency { "dependency_folders" } else { "cache_folders" };
            check_relative(path).map_err(|why| format!("in `{option}`, {why}"))?;
            if parts(path).last() == Some(ANY_DEPTH) {
                return Err(format!("in `{option}`, a name can't end in `**`. A folder comes with all that is in it"));
            }
            if path.starts_with(b"!") && path.contains(&b'*') {
                return Err(format!("`{option}` takes no exclusions"));
            }
            *named.entry(Bytes::from([top.as_bytes(), path].concat())).or_insert(true) &= is_dependency;
        }
        Ok(Self(named))
    }

    pub fn all(&self) -> &BTreeMap<Bytes, bool> {
        &self.0
    }

    pub fn has_dependencies(&self) -> bool {
        self.0.values().any(|&is_dependency| is_dependency)
    }

    /// Whether all are `dependency_folders`, whose tools are trusted.
    pub fn are_all_dependencies(&self) -> bool {
        self.0.values().all(|&is_dependency| is_dependency)
    }

    /// The innermost named folder that `path` is, or is in, with whether that holds dependencies.
    pub fn holder(&self, path: &Bytes) -> Option<(Bytes, bool)> {
        self.holder_by(path, |name| read(name, path))
    }

    /// The same, if no wildcard leads through a folder that the command made, which would come back with nothing else in it.
    /// A `*` may inside a named folder, where it picks a part of that on purpose.
    fn holder_below(&self, inputs: &Tree, path: &Bytes) -> Option<(Bytes, bool)> {
        let may_pass = |part: &[u8], end: usize| {
            let folder = path.slice(..end);
            inputs.get(&folder).is_some() || part != ANY_DEPTH && self.root_of(&folder).is_some()
        };
        self.holder_by(path, |name| read_through(name, path, may_pass))
    }

    fn holder_by(&self, path: &Bytes, read: impl Fn(&[u8]) -> Reading) -> Option<(Bytes, bool)> {
        let matches = self.0.iter().filter_map(|(name, holds)| Some((read(name).matched?.1, !holds)));
        matches.max().map(|(end, holds_others)| (path.slice(..end), !holds_others))
    }

    /// The outermost one.
    pub fn root_of(&self, path: &Bytes) -> Option<Bytes> {
        self.0.keys().filter_map(|name| read(name, path).matched).min().map(|(end, _)| path.slice(..end))
    }

    /// Whether it is named, and is in no other that is.
    pub fn is_root(&self, path: &Bytes) -> bool {
        self.root_of(path).is_some_and(|root| root.len() == path.len())
    }

    /// Those that are named in full, and the others that are in `place`. No link is followed.
    pub fn roots_in(&self, place: &Path) -> io::Result<Vec<Bytes>> {
        let (patterns, full): (Vec<_>, Vec<_>) = self.0.keys().partition(|name| name.contains(&b'*'));
        let mut roots = BTreeSet::from_iter(full.into_iter().filter(|name| self.is_root(name)).cloned());
        let mut folders = Vec::from(["work", "home"].map(Bytes::from));
        folders.retain(|top| on_disk(place, top).symlink_metadata().is_ok_and(|it| it.is_dir()));
        while let Some(folder) = folders.pop() {
            if self.is_root(&folder) {
                roots.insert(folder);
            } else if patterns.iter().any(|name| read(name, &folder).may_match_below) {
                for child in on_disk(place, &folder).read_dir().map_err(about(&folder))? {
                    let (kind, name) = child.and_then(|it| Ok((it.file_type()?, it.file_name())))?;
                    let path = || Bytes::from([&folder[..], b"/", offshoot_os::os_str_bytes(&name)].concat());
                    folders.extend(kind.is_dir().then(path));
                }
            }
        }
        Ok(Vec::from_iter(roots))
    }

    /// Those of them that a version may hold, in order, once a command that had these `inputs` has ended in `place`.
    pub fn roots_below(&self, inputs: &Tree, place: &Path) -> io::Result<Vec<Bytes>> {
        let mut roots = self.roots_in(place)?;
        roots.retain(|root| self.holder_below(inputs, root).is_some());
        Ok(roots)
    }

    /// Whether not all that is below `path` is dependencies.
    pub fn may_hold_stamps(&self, path: &Bytes) -> bool {
        !matches!(self.holder(path), Some((_, true)))
            || self.0.iter().any(|(name, holds)| !holds && read(name, path).may_match_below)
    }

    /// What stays of `kept` although one of the `earlier` inputs that it was made with has gone. The innermost named folder
    /// decides. What was installed for a folder of inputs goes with that, since its return would make the folder anew.
    pub fn dependencies_in(&self, kept: &Tree, earlier: &Tree, inputs: &Tree) -> Tree {
        let has_gone = |folder: Bytes| earlier.get(&folder).is_some() && inputs.get(&folder).is_none();
        let is_orphan = |path: &Bytes| self.root_of(path).is_some_and(|root| ancestors(&root).skip(1).any(has_gone));
        let mut ways = BTreeSet::new();
        let stays = |(path, entry): &(&Bytes, &Entry)| {
            let is_dependency = || {
                matches!(self.holder(path), Some((_, true)))
                    && matches!(self.holder_below(earlier, path), Some((_, true)))
                    && !is_orphan(path)
            };
            let stays = match entry.content {
                Content::Folder => ways.remove(*path) || is_dependency(),
                _ => earlier.get(path).is_none() && is_dependency(),
            };
            ways.extend(ancestors(path).nth(1).filter(|_| stays));
            stays
        };
        kept.iter().rev().filter(stays).map(|(path, entry)| (path.clone(), entry.clone())).collect()
    }
}

#[test]
fn the_innermost_folder_that_a_name_stands_for_decides() {
    let dependencies = ["**/modules", "target/*/deps", "~/[a]"].map(Bytes::from);
    let others = ["**/modules/.cache", "target", "a/**/**/b*"].map(Bytes::from);
    let names = Names::new(&[&dependencies[..], &others].concat(), &dependencies).unwrap();
    for (path, expected) in [
        ("work/modules", Some(("work/modules", "work/modules", true))),
        ("work/x/y/modules/z/modules/f", Some(("work/x/y/modules", "work/x/y/modules/z/modules", true))),
        ("work/x/modules/.cache/f", Some(("work/x/modules", "work/x/modules/.cache", false))),
        ("work/target/debug/deps/f", Some(("work/target", "work/target/debug/deps", true))),
        ("work/target/deps", Some(("work/target", "work/target", false))),
        ("work/a/b1/c/b2", Some(("work/a/b1", "work/a/b1/c/b2", false))),
        ("home/[a]/f", Some(("home/[a]", "home/[a]", true))),
        ("home/a", None),
        ("home/modules", None),
        ("work/modules2", None),
        ("work/targets", None),
    ] {
        let found = names.root_of(&path.into()).zip(names.holder(&path.into()));
        assert_eq!(found, expected.map(|(root, holder, holds)| (root.into(), (holder.into(), holds))), "{path}");
    }
}
