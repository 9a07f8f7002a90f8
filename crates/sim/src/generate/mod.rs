//! Writes random, well-typed programs that succeed when nothing goes wrong, once they are resumed after any
//! failure that `keep_going` reports. The one exception fails with [`REFUSAL`].
//!
//! A program is `main(dir: String, out: String)`. It reads the files of [`Generated::inputs`] from `dir`, and writes
//! only directly under `out`.

mod beside;
mod checkpoints;
mod commands;
mod duplicates;
mod failures;
mod hoarding;
mod linking;
mod nesting;
mod output_pipes;
mod packing;
mod restarts;
mod results;
mod scope;
mod searches;
mod sharing;
mod sizes;
mod steps;

pub use packing::{Packing, packing};

use crate::dice::Dice;
use clap::ValueEnum;
use offshoot_graph::OnFailure;
use scope::Scope;
use std::collections::BTreeSet;

/// The message of a `fail` that nothing catches.
pub const REFUSAL: &str = "refused by the program";

/// Precedes the run's status in the name of the command that `finally` runs.
pub const CLEAN_UP: &str = "clean-up:";

/// Is in the message of a failure that no reader comes to.
pub const UNNEEDED: &str = "unneeded";

/// Something that a program may use. Sources, sinks, forks and simple built-ins are always allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Feature {
    /// `on engine`
    Engines,
    /// `on pool`
    Pools,
    /// `concat` and `zip`
    Joins,
    /// Readers that stop early
    Stops,
    /// Blocks, as results and as arguments
    Blocks,
    /// `{ ... }` and calls of treatments
    Calls,
    Recursion,
    If,
    Each,
    /// Sources and sinks outside `main`'s own body
    InnerIo,
    Append,
    /// Streams of files
    Files,
    /// `gzip`, which can't save its state
    Gzip,
    Commands,
    /// Commands that don't say `repeatable: true`
    Unrepeatable,
    /// Commands with `pipes`, or whose `stderr` is read
    Pipes,
    /// `check: false`
    Unchecked,
    Retries,
    Once,
    /// `try`, with `fail` and failing commands in it
    Try,
    /// Steps that wait for a sink's result, and commands that work for seconds
    Settling,
    /// `keep_going`, with commands that fail until the run is resumed
    KeepGoing,
    /// What timing mustn't decide: failures that no reader needs, `stop_early`, `after` on sinks, and commands whose
    /// input fails
    Races,
    /// What takes memory: built-ins that gather their input, recursion that branches, and tables that items share
    Hoarding,
    /// Pools with a name
    Sharing,
    /// `each` with `after`
    Linking,
    /// `duplicate: true`, and items whose first attempt is slow
    Duplicates,
    /// `publish`, and `playlist` before a `write_files` with `retain`
    Rolling,
}

#[derive(Clone, Debug)]
pub struct Recipe {
    /// Each program uses some of these.
    pub features: BTreeSet<Feature>,
    /// Use only POSIX programs that give the same bytes every time, instead of the simulator's commands.
    pub real_commands: bool,
    /// The largest input. Other streams are at most a few times as long.
    pub input_bytes_max: u64,
    /// Roughly the most steps that a run starts, counting those of every item and call.
    pub steps_max: u64,
    /// How many of the commands have `cache: true`. A seed's program is otherwise the same.
    pub cached_percent: u64,
    /// Of the commands that could have `checkpoint_files`.
    pub checkpoint_percent: u64,
    /// Of the `live` commands. With any, there are more of those.
    pub restart_percent: u64,
    /// Of the commands, in a program that has no `once` or `live`: how many need more than their first `memory`.
    pub outgrowing_percent: u64,
    /// Of the commands that could have `output_pipes`.
    pub output_pipes_percent: u64,
    /// Whether some commands look at what those that they wait for have done to the world outside.
    pub has_followers: bool,
    /// Whether those have an input, so that they can be reused.
    pub feeds_followers: bool,
}

impl Default for Recipe {
    fn default() -> Self {
        let features = Feature::value_variants().iter().copied().collect();
        Self {
            features,
            real_commands: false,
            input_bytes_max: 4096,
            steps_max: 40,
            cached_percent: 0,
            checkpoint_percent: 0,
            restart_percent: 0,
            outgrowing_percent: 0,
            output_pipes_percent: 0,
            has_followers: false,
            feeds_followers: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Generated {
    /// The `.flow` file.
    pub text: String,
    /// Each input file's name and content.
    pub inputs: Vec<(String, Vec<u8>)>,
    /// The names that its `let`s bind.
    pub lets: Vec<String>,
    /// Whether it is to run with `--keep-going`.
    pub keep_going: bool,
}

impl Generated {
    /// A program that someone wrote. It has no input files.
    pub fn written(text: &str) -> Self {
        let lets = text.split("let ").skip(1).filter_map(|rest| Some(rest.split_once(' ')?.0.to_string()));
        Self { text: text.into(), inputs: Vec::new(), lets: lets.collect(), keep_going: false }
    }
}

pub fn generate(seed: u64, recipe: &Recipe) -> Generated {
    let mut generated = draw(seed, recipe);
    // A real run passes every lint. Whether one allows `check: false` depends on all the readers, and a `to_int` that comes
    // after a `once` can't say `beside`.
    while recipe.real_commands
        && let Err(errors) = crate::scenario::compile_new(&generated.text)
    {
        let mended = match errors.to_string() {
            why if why.contains("is stopped with its readers") => {
                generated.text.replace("check: false", "check: [0, 1]")
            }
            why if why.contains("`once` command could start") => {
                generated.text.replacen("once: true", "once: false", 1)
            }
            _ => break,
        };
        assert_ne!(mended, generated.text, "{errors}");
        generated.text = mended;
    }
    generated
}

fn draw(seed: u64, recipe: &Recipe) -> Generated {
    let mut dice = Dice::new(seed, "program");
    // These are drawn apart, so that a recipe without them gives the programs that seeds were recorded with.
    let apart = [
        (Feature::Races, "races", 40),
        (Feature::Hoarding, "hoarding", 25),
        (Feature::Sharing, "sharing", 25),
        (Feature::Linking, "linking", 25),
        (Feature::Duplicates, "duplicates", 25),
        (Feature::Rolling, "published versions", 10),
    ];
    let mut features =
        dice.subset(&recipe.features.iter().copied().filter(|it| apart.iter().all(|own| own.0 != *it)).collect());
    for (feature, purpose, percent) in apart {
        if recipe.features.contains(&feature) && Dice::new(seed, purpose).percent(percent) {
            features.insert(feature);
        }
    }
    // Without cuts, most faults have nothing to hit.
    if recipe.features.contains(&Feature::Engines) && dice.percent(85) {
        features.insert(Feature::Engines);
    }
    let mut generator = Generator {
        features,
        real_commands: recipe.real_commands,
        has_followers: recipe.has_followers,
        has_many_live_commands: recipe.restart_percent > 0,
        feeds_followers: recipe.feeds_followers,
        input_bytes_max: recipe.input_bytes_max.max(8),
        steps_left: dice.magnitude(recipe.steps_max.min(3)..=recipe.steps_max),
        cut_percent: dice.one_of([15, 35, 70]),
        caching: (Dice::new(seed, "caching"), recipe.cached_percent),
        lifetimes: Dice::new(seed, "lifetimes"),
        names: 0,
        generated: Generated { text: String::new(), inputs: Vec::new(), lets: Vec::new(), keep_going: false },
        dice,
    };
    generator.main();
    let text =
        checkpoints::add(&generator.generated.text, recipe.checkpoint_percent, &mut Dice::new(seed, "checkpoints"));
    let text = sizes::add(&text, recipe.outgrowing_percent, &mut Dice::new(seed, "sizes"));
    let text = restarts::add(&text, recipe.restart_percent, &mut Dice::new(seed, "restarts"));
    let text = output_pipes::add(&text, recipe.output_pipes_percent, &mut Dice::new(seed, "output pipes"));
    Generated { text, ..generator.generated }
}

struct Generator {
    dice: Dice,
    features: BTreeSet<Feature>,
    real_commands: bool,
    has_followers: bool,
    has_many_live_commands: bool,
    feeds_followers: bool,
    input_bytes_max: u64,
    steps_left: u64,
    cut_percent: u64,
    caching: (Dice, u64),
    /// For `live`, `emit` and `finally`.
    lifetimes: Dice,
    names: u32,
    generated: Generated,
}

impl Generator {
    fn main(&mut self) {
        let mut scope = Scope::main();
        if !self.real_commands && self.sometimes(Feature::KeepGoing, 30) {
            (self.generated.keep_going, scope.on_failure) = (true, OnFailure::KeepGoing);
        }
        self.source(&mut scope);
        while self.steps_left > 0 {
            self.step(&mut scope);
        }
        // What stays unread must still run to its end.
        for (index, var) in scope.unread().into_iter().rev().enumerate() {
            if index == 0 || self.dice.percent(85) {
                let sink = self.sink_call(&scope);
                scope.lines.push(format!("{} | {sink}", var.as_bytes()));
            }
        }
        self.generated.text += &format!("treatment main(dir: String, out: String) {}\n", scope.block(""));
        if !self.real_commands && self.has(Feature::Commands) && self.lifetimes.percent(25) {
            let place = if self.has(Feature::Engines) { self.lifetimes.one_of(["", " on engine()"]) } else { "" };
            self.generated.text +=
                &format!("\ntreatment finally(status: String) {{ exec([\"{CLEAN_UP}{{status}}\"]){place} }}\n");
        }
    }

    fn has(&self, feature: Feature) -> bool {
        self.features.contains(&feature)
    }

    fn sometimes(&mut self, feature: Feature, chance: u64) -> bool {
        self.has(feature) && self.dice.percent(chance)
    }

    fn name(&mut self, prefix: &str) -> String {
        self.names += 1;
        format!("{prefix}{}", self.names)
    }

    /// Adds an input file of short lines, and gives its name and length.
    fn input(&mut self) -> (String, u64) {
        let length = match self.dice.range(0..=19) {
            0 => 0,
            1..=3 => self.dice.magnitude(1..=self.input_bytes_max),
            _ => self.dice.range(self.input_bytes_max / 3..=self.input_bytes_max),
        };
        let letter = |draw: u64| if draw < 26 { b'a' + draw as u8 } else { b'\n' };
        let content = (0..length).map(|_| letter(self.dice.range(0..=27))).collect();
        let name = self.name("in");
        self.generated.inputs.push((name.clone(), content));
        (name, length)
    }

    /// What follows a call or a block: often a hand-off.
    fn place(&mut self, scope: &Scope) -> String {
        if let Some(pool) = scope.pool.as_ref().filter(|_| self.dice.percent(60)) {
            return format!(" on {pool}");
        }
        if !self.dice.percent(self.cut_percent) {
            return String::new();
        }
        let needs = self.dice.one_of(["", "", "", "tags: [\"a\"]", "cpus: 1"]);
        if scope.in_each && self.sometimes(Feature::Pools, 60) {
            let (size, slots) = (self.dice.range(1..=3), self.dice.range(1..=2));
            format!(" on pool(size: {size}, slots: {slots}{}{needs})", if needs.is_empty() { "" } else { ", " })
        } else if self.has(Feature::Engines) {
            format!(" on engine({needs})")
        } else {
            String::new()
        }
    }
}
