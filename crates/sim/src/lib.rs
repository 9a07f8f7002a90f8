//! Runs the production core through random programs, cuts, limits, timing and faults. A seed replays exactly.
//!
//! Each seed runs twice. The calm run has no faults, so it must also waste nothing, and its length says where faults
//! should fall. The stormy run has the same timing up to its first fault. Once the faults have healed it must finish,
//! after a `resume` if it ended in a way that the faults allow.
//!
//! | Module | Job |
//! |---|---|
//! | [`generate`] | Writes programs |
//! | `scenario` | Draws everything else that a seed decides |
//! | `ambush` | Aims faults at dormant attempts, and at their recovery |
//! | `world` | Stands in for the network, disks, commands and orchestrator |
//! | `mangle` | Alters a message between two engines |
//! | `oracle` | Says what the outputs should be, without using the core |
//! | `check` | One checker for each promise |
//! | `story` | Runs a written program, with faults that a script aims |

mod ambush;
mod check;
mod dice;
pub mod generate;
mod history;
mod mangle;
mod oracle;
mod scenario;
mod script;
mod storage;
mod story;
mod threads;
mod world;

pub use check::{Check, Failure};
pub use dice::Dice;
pub use history::Learning;
pub use scenario::{Hazard, Options, Plant, Timing, Weather};
pub use story::{Conditions, Story};
pub use threads::over_seeds;
pub use world::{Host, Scene};

use mangle::Survey;
use scenario::Scenario;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use world::{Cache, Meddling, World};

/// How often each kind of thing happened, which shows that the faults hit something.
pub type Tally = BTreeMap<String, u64>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub failure: Option<Failure>,
    pub tally: Tally,
}

/// Takes each line of a trace.
pub type Tracer<'a> = Option<&'a dyn Fn(std::fmt::Arguments<'_>)>;

pub fn simulate(seed: u64, options: &Options, tracer: Tracer<'_>) -> Verdict {
    let mut tally = Tally::new();
    let failure = Scenario::new(seed, options, tracer).and_then(|scenario| {
        let cache = Cache::default();
        let steps = World::new(&scenario, Weather::calm(), tracer, &mut tally).sharing(&cache).run()?;
        if options.recipe.cached_percent > 0 || options.reuses || options.learning != Learning::Nothing {
            World::new(&scenario, Weather::calm(), tracer, &mut tally).sharing(&cache).run()?;
        }
        let storm = Weather::stormy(&scenario, &options.hazards, steps);
        if options.mangled_runs > 0 {
            let mut survey = Survey::default();
            World::new(&scenario, storm.clone(), None, &mut tally).with(Meddling::Survey(&mut survey)).run()?;
            for run in 0..options.mangled_runs {
                let Some(mangling) = survey.draw(Dice::new(seed, &format!("mangling {run}"))) else { break };
                World::new(&scenario, storm.clone(), tracer, &mut tally)
                    .with(Meddling::Mangle(Some(mangling)))
                    .run()?;
            }
        } else if !storm.is_calm() {
            World::new(&scenario, storm, tracer, &mut tally).sharing(&cache).run()?;
        }
        Ok(())
    });
    Verdict { failure: failure.err(), tally }
}

/// The text of the program that a seed runs.
pub fn program_of(seed: u64, options: &Options) -> String {
    scenario::draw_program(seed, options).1.text
}
