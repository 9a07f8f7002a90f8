//! What a `try` has looked for and not found. Only a sink that depends on that look may write it. With any other, timing
//! would decide what the look finds.

use crate::claims::Globs;
use crate::encoding::key_of;
use crate::error::{Result, fail};
use crate::journal::Entry;
use crate::root::Root;
use crate::sources::tree::NotedGlob;
use crate::store::Store;
use crate::table::Table;
use offshoot_os::{path_bytes, path_from_bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::path::Path;

/// Whether a sink depends on the step at a place in the running graph.
pub type Dependence = Box<dyn Fn(&[u64]) -> bool + Send>;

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

pub struct Misses {
    state: Mutex<State>,
    /// Held from before a commit is checked until its outputs can be seen.
    pub committing: Mutex<()>,
}

struct State {
    /// For the key of a path or a glob, a list of numbers: each look's place, after its length. The list's own length is
    /// under the key itself.
    looks: Table,
    globs: Globs,
    /// For the sinks of the next commit, by their ids.
    sinks: HashMap<u64, Dependence>,
}

impl Store {
    /// Says what the sinks of the next commit depend on, by their places. Any other is taken to depend on nothing.
    pub fn set_dependence(&self, sinks: impl Iterator<Item = (Vec<u64>, Dependence)>) {
        if let Ok(root) = self.root() {
            root.misses.state.lock().sinks = sinks.map(|(place, depends)| (key_of(&place), depends)).collect();
        }
    }
}

impl Misses {
    pub fn new(state_folder: &Path) -> Self {
        let state = State { looks: Table::new(state_folder), globs: Globs::default(), sinks: HashMap::new() };
        Self { state: state.into(), committing: Mutex::default() }
    }

    /// Call it once the sink has claimed the path.
    pub fn check_write(&self, path: &Path, sink: u64) -> Result<()> {
        let state = self.state.lock();
        for key in state.globs.matching(path).chain([key_of(&path_bytes(path))]) {
            let numbers = (0..state.looks.get(key)?.unwrap_or(0)).map(|at| state.looks.get(key_of(&(key, at))));
            let numbers: Vec<u64> = numbers.filter_map(Result::transpose).collect::<Result<_>>()?;
            let mut rest = &numbers[..];
            while let Some(look) = rest.split_off_first().and_then(|&length| rest.split_off(..length as usize)) {
                if !state.sinks.get(&sink).is_some_and(|depends_on| depends_on(look)) {
                    return clash(path);
                }
            }
        }
        Ok(())
    }
}

impl Miss {
    /// Fails if the run has written the path. For a glob, the caller must look again to learn that.
    pub fn claim(self, root: &Root) -> Result<()> {
        self.recall(root)?;
        root.journal.append(&Entry::Missed(self.clone()))?;
        match &self.sought {
            Sought::Path(path) if root.claims.lock().is_written(&path_from_bytes(path))? => {
                return clash(&path_from_bytes(path));
            }
            Sought::Path(_) => {}
            Sought::Glob(_) => drop(root.misses.committing.lock()),
        }
        Ok(())
    }

    pub fn recall(&self, root: &Root) -> Result<()> {
        let mut state = root.misses.state.lock();
        let key = match &self.sought {
            Sought::Path(path) => key_of(&path_bytes(&crate::own_folder::moved(path))),
            Sought::Glob(glob) => glob.add_to(&mut state.globs)?,
        };
        let known = state.looks.get(key)?.unwrap_or(0);
        let numbers = [&[self.look.len() as u64], &self.look[..]].concat();
        (known..).zip(&numbers).for_each(|(at, &number)| state.looks.insert(key_of(&(key, at)), number));
        state.looks.insert(key, known + numbers.len() as u64);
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
