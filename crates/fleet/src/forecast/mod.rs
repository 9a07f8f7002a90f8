//! Works out which engines a program will need, and after which commands, by running it on what is known before it
//! starts.
//!
//! A forecast only decides when engines are asked for. One that is wrong costs waiting or engine time, never an answer.

mod demand;
mod flow;
mod variables;
mod walk;

use crate::Past;
use demand::{Demand, ENGINES_MAX};
use offshoot_graph::{Needs, Node, Op, Place, Program, Value};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use walk::Walk;

/// Where the number of engines is a guess, this is the most.
const GUESS_MAX: u32 = 8;
/// A step is taken to wait only for this many commands: the latest in the program.
const GATES_MAX: usize = 16;

pub(crate) type CommandId = usize;
pub(crate) type SiteId = usize;
/// Commands that must all have ended.
pub(crate) type Gates = BTreeSet<CommandId>;

#[derive(Clone, Debug, Default)]
pub struct Forecast {
    /// Each waits only for earlier ones.
    pub(crate) commands: Vec<Command>,
    pub(crate) sites: Vec<Site>,
    pub(crate) past: Past,
}

/// A command of the program, in any item.
#[derive(Clone, Debug)]
pub(crate) struct Command {
    pub name: String,
    pub expected: Option<Duration>,
    pub after: Gates,
    /// The innermost hand-off that it is in.
    pub site: Option<SiteId>,
    pub is_in_each: bool,
}

/// A hand-off of the program, in any item, for one kind of engine.
#[derive(Clone, Debug, Default)]
pub(crate) struct Site {
    pub name: String,
    /// Those of the other hand-offs to its pool.
    pub other_names: Vec<String>,
    pub needs: Needs,
    /// The most at once.
    pub engines: u32,
    /// It has nothing to do before these have ended.
    pub after: Gates,
    /// Whether it then hasn't started any process, so that its engine can go at no cost.
    pub is_inert: bool,
    /// Whether it is in an `each` of unknown length, or in a branch that may not be taken.
    pub is_guess: bool,
    pub is_in_branch: bool,
}

impl Forecast {
    /// Engines that are all needed from the start.
    pub fn of_engines(engines: impl IntoIterator<Item = (Needs, u32)>) -> Self {
        let sites = engines.into_iter().map(|(needs, engines)| Site { needs, engines, ..Site::default() });
        Self { sites: sites.collect(), ..Self::default() }
    }

    /// The engines of each kind, by the names of the commands that they wait for.
    pub fn summary(&self) -> BTreeMap<(Vec<&str>, &Needs), u32> {
        let mut summary = BTreeMap::new();
        for site in self.sites.iter().filter(|site| site.engines > 0) {
            let after = site.after.iter().map(|&id| self.commands[id].name.as_str()).collect();
            *summary.entry((after, &site.needs)).or_default() += site.engines;
        }
        summary
    }

    /// Whether earlier runs could make it any better.
    pub fn can_learn(&self) -> bool {
        self.sites.iter().any(|site| site.is_guess || !site.after.is_empty())
    }

    pub fn past(&self) -> &Past {
        &self.past
    }

    /// Goes by earlier runs, where the program itself doesn't say.
    pub fn recall(&mut self, past: Past) {
        for command in &mut self.commands {
            command.expected = command.expected.or(past.durations.get(&command.name).copied());
        }
        let mut named = BTreeSet::new();
        let repeated: BTreeSet<_> =
            self.sites.iter().map(|it| it.name.clone()).filter(|it| !named.insert(it.clone())).collect();
        for site in self.sites.iter_mut().filter(|site| site.is_guess && !repeated.contains(&site.name)) {
            site.engines = past.engines.get(&site.name).map_or(site.engines, |&count| count.min(ENGINES_MAX as u32));
        }
        self.past = past;
    }
}

/// `size_of` gives a local source file's size.
pub fn forecast(program: &Program, arguments: &[Value], size_of: &dyn Fn(&[u8]) -> Option<u64>) -> Forecast {
    let hands_off = |node: &Node| matches!(node.op, Op::Scope { place: Place::Engine(_) | Place::Pool { .. }, .. });
    if !program.graphs.iter().flat_map(|graph| &graph.nodes).any(hands_off) {
        return Forecast::default();
    }
    let mut demand = Demand::default();
    let mut forecast = Walk::new(program, size_of).main(arguments, &mut demand);
    for (id, engines) in demand.total() {
        let site = &mut forecast.sites[id];
        site.engines = if site.is_in_branch { engines.min(GUESS_MAX) } else { engines };
    }
    forecast
}

fn union<'a>(sets: impl IntoIterator<Item = &'a Gates>) -> Gates {
    let all: Gates = sets.into_iter().flatten().copied().collect();
    if all.len() > GATES_MAX { all.into_iter().rev().take(GATES_MAX).collect() } else { all }
}
