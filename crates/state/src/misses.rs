//! What a `try` has looked for and not found. Only a sink that depends on that look may write it. With any other, timing
//! would decide what the look finds.
//!
//! Such a sink may depend on the looks of many items, and make a file before the last of them has looked. So a look
//! passes over what those sinks have added, and finds the path as it was before the run.

use crate::claims::Globs;
use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::journal::Entry;
use crate::reads::aliases::Aliases;
use crate::reads::globs::{NotedGlob, note_folder};
use crate::reads::unmatched::source_of;
use crate::root::Root;
use crate::syncs::folder_of;
use crate::table::Table;
use offshoot_os::{path_bytes, path_from_bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::path::Path;
use std::sync::OnceLock;

/// Whether a sink depends on a step, by their places in the running graph.
pub type Dependence = Box<dyn Fn(&[u64], &[u64]) -> bool + Send + Sync>;

/// The order of fields and variants is part of the journal's format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Miss {
    /// The place of the step that looked.
    pub look: Vec<u64>,
    pub sought: Sought,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Sought {
    /// A canonical path, or an object's URL.
    Path(Vec<u8>),
    Glob(NotedGlob),
}

/// A sink is about to put something where nothing was. The order of fields is part of the journal's format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Addition {
    sink: Vec<u64>,
    /// Canonical, or an object's URL.
    path: Vec<u8>,
}

pub struct Misses {
    state: Mutex<State>,
    /// Unset if the program has no look.
    dependence: OnceLock<Dependence>,
    /// Held from before a commit is checked until its outputs can be seen.
    pub committing: Mutex<()>,
    /// The globs that this root has yet to compare with the run's earlier reads, by [`source_of`].
    pub uncompared: Mutex<HashMap<u64, NotedGlob>>,
    pub aliases: Mutex<Aliases>,
}

struct State {
    /// For the key of a path or a glob: each look's place, after its length.
    looks: Lists,
    globs: Globs,
    /// For a sink's id, its place.
    sinks: Lists,
    /// For the key of a path, the id of the sink that has added it.
    additions: Table,
}

/// A list of numbers for each key. Its length is under the key itself.
struct Lists(Table);

impl Lists {
    fn len(&self, key: u64) -> Result<u64> {
        Ok(self.0.get(key)?.unwrap_or(0))
    }

    fn get(&self, key: u64) -> Result<Vec<u64>> {
        (0..self.len(key)?).filter_map(|at| self.0.get(key_of(&(key, at))).transpose()).collect()
    }

    fn set_from(&mut self, key: u64, first: u64, numbers: &[u64]) {
        (first..).zip(numbers).for_each(|(at, &number)| self.0.insert(key_of(&(key, at)), number));
        self.0.insert(key, first + numbers.len() as u64);
    }
}

impl Misses {
    pub fn new(state_folder: &Path) -> Self {
        let [looks, sinks, additions] = std::array::from_fn(|_| Table::new(state_folder));
        let state = State { looks: Lists(looks), globs: Globs::default(), sinks: Lists(sinks), additions };
        Self {
            state: state.into(),
            dependence: OnceLock::new(),
            committing: Mutex::default(),
            uncompared: Mutex::default(),
            aliases: Mutex::default(),
        }
    }

    pub fn set_dependence(&self, dependence: Dependence) {
        _ = self.dependence.set(dependence);
    }

    /// Gives the place of a sink of the next commit.
    pub fn note_sink(&self, place: &[u64]) {
        if self.has_looks() {
            self.state.lock().sinks.set_from(key_of(&place), 0, place);
        }
    }

    fn depends(&self, sink: &[u64], look: &[u64]) -> bool {
        self.dependence.get().is_some_and(|depends| depends(sink, look))
    }

    /// Call it once the sink has claimed the path.
    pub fn check_write(&self, path: &Path, sink: u64) -> Result<()> {
        let state = self.state.lock();
        for key in state.globs.matching(path).chain([key_of(&path_bytes(path))]) {
            let numbers = state.looks.get(key)?;
            let mut rest = &numbers[..];
            while let Some(look) = rest.split_off_first().and_then(|&length| rest.split_off(..length as usize)) {
                if !self.depends(&state.sinks.get(sink)?, look) {
                    return clash(path);
                }
            }
        }
        Ok(())
    }

    pub fn has_globs(&self) -> bool {
        !self.state.lock().globs.is_empty()
    }

    /// Whether the program has any.
    pub fn has_looks(&self) -> bool {
        self.dependence.get().is_some()
    }

    /// As [`Globs::matching_through`].
    pub fn globs_matching(&self, path: &Path, links: &[usize]) -> Vec<u64> {
        self.state.lock().globs.matching_through(path, links).collect()
    }

    /// Whether any of the run's sinks has added the path.
    pub fn is_added(&self, path: &Path) -> Result<bool> {
        Ok(self.state.lock().additions.get(key_of(&path_bytes(path)))?.is_some())
    }

    /// Whether a sink that depends on the look has added the path. Ask after seeing that it is there.
    pub fn is_hidden(&self, path: &Path, look: &[u64]) -> Result<bool> {
        let state = self.state.lock();
        let Some(sink) = state.additions.get(key_of(&path_bytes(path)))? else { return Ok(false) };
        Ok(self.depends(&state.sinks.get(sink)?, look))
    }
}

impl Addition {
    /// Call it before a sink makes a local path, or the folders above it.
    pub fn note_if_missing(root: &Root, path: &Path, sink: u64) -> Result<()> {
        note_folder(root, folder_of(path))?;
        let is_missing = |path: &&Path| root.misses.dependence.get().is_some() && path.symlink_metadata().is_err();
        path.ancestors().take_while(is_missing).try_for_each(|path| Self::note(root, path, sink))
    }

    pub fn note(root: &Root, path: &Path, sink: u64) -> Result<()> {
        let state = root.misses.state.lock();
        if root.misses.dependence.get().is_none() || state.additions.get(key_of(&path_bytes(path)))? == Some(sink) {
            return Ok(());
        }
        let addition = Self { sink: state.sinks.get(sink)?, path: path_bytes(path).into() };
        drop(state);
        addition.recall(root);
        root.journal.append(&Entry::Added(addition))
    }

    pub fn recall(&self, root: &Root) {
        let (mut state, sink) = (root.misses.state.lock(), key_of(&self.sink));
        state.sinks.set_from(sink, 0, &self.sink);
        state.additions.insert(key_of(&path_bytes(&crate::own_folder::moved(&self.path))), sink);
    }
}

impl Miss {
    /// Fails if the run has written the path. For a glob, the caller must look again to learn that.
    pub fn claim(self, root: &Root) -> Result<()> {
        self.recall(root)?;
        root.journal.append(&Entry::Missed(self.clone()))?;
        let path = match &self.sought {
            Sought::Path(path) if !root.claims.lock().is_written(&path_from_bytes(path))? => return Ok(()),
            Sought::Path(path) => Some(path_from_bytes(path)),
            Sought::Glob(_) => None,
        };
        drop(root.misses.committing.lock());
        match path {
            Some(path) if !root.misses.is_hidden(&path, &self.look)? => clash(&path),
            _ => Ok(()),
        }
    }

    pub fn recall(&self, root: &Root) -> Result<()> {
        let mut state = root.misses.state.lock();
        let key = match &self.sought {
            Sought::Path(path) => key_of(&path_bytes(&crate::own_folder::moved(path))),
            Sought::Glob(glob) => {
                root.misses.uncompared.lock().insert(source_of(glob.key()), glob.clone());
                glob.add_to(&mut state.globs)?
            }
        };
        let known = state.looks.len(key)?;
        state.looks.set_from(key, known, &[&[self.look.len() as u64], &self.look[..]].concat());
        Ok(())
    }
}

fn clash(path: &Path) -> Result<()> {
    fail(format!(
        "the run both reads and writes `{}`: a `try` looks for it, and the step that writes it doesn't depend on what that \
         finds. Write it under `if` on the `try`'s `ok`, or to another path",
        path.display()
    ))
}
