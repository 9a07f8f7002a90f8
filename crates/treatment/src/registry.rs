//! Describes built-ins to the compiler, the planner and the reference page.

use crate::{Fault, Start, Treatment};
use std::collections::BTreeMap;
use std::sync::Arc;

type Starter = dyn Fn(Start<'_>) -> Result<Box<dyn Treatment>, Fault> + Send + Sync;

#[derive(Clone)]
pub struct Builtin {
    /// As a program would declare it, such as `map<T, U>(items: Stream<T>, f: (T) => U) -> Stream<U>`. A last
    /// parameter may repeat, as in `streams: Stream<T>...`. A name that starts with `_` is for the compiler and the
    /// planner alone.
    pub signature: &'static str,
    /// Its entry on the reference page, in Markdown.
    pub doc: &'static str,
    pub role: Role,
    pub cost: Cost,
    /// Whether a `try` may catch a step's [`Fault::Failed`]. The message, and all that is emitted up to and in that step,
    /// must then depend only on the input.
    pub catchable: bool,
    pub start: Arc<Starter>,
}

impl Builtin {
    pub fn name(&self) -> &'static str {
        self.signature.split(['<', '(']).next().unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Pure,
    /// Reads the outside world. It runs on the root, unless its first argument is a URL.
    Source,
    /// Stages its one input until the root acknowledges its saved state. It runs where a source would.
    Sink {
        /// Whether somebody watches it grow, so that it should be acknowledged as often as can be.
        live: bool,
    },
}

/// Decides which thread runs a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cost {
    /// About as fast as copying: always on the engine's own thread.
    Light,
    /// On a worker, unless the piece is small.
    Heavy,
    /// It may wait for a disk or a network, or take long over a small piece: always on a worker, and so is its start.
    Blocking,
}

/// The built-ins that an engine binary knows.
#[derive(Clone, Default)]
pub struct Registry(BTreeMap<&'static str, Builtin>);

impl Registry {
    /// Replaces any built-in of the same name.
    pub fn add(&mut self, builtin: Builtin) {
        self.0.insert(builtin.name(), builtin);
    }

    pub fn get(&self, name: &str) -> Option<&Builtin> {
        self.0.get(name)
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = &Builtin> {
        self.0.values()
    }
}
