//! Runs many seeds and groups their failures, or traces one.

mod campaign;

use clap::Parser;
use offshoot_sim::generate::{Feature, Generated};
use offshoot_sim::{Hazard, Learning, Options, Plant, program_of, simulate};
use std::io::Write;
use std::ops::Range;
use std::process::ExitCode;

#[derive(Parser)]
#[command(about = "Runs the engine's core through random programs and faults")]
struct Arguments {
    /// The seeds to run, on all cores
    #[arg(long, value_name = "FROM..TO", default_value = "0..10000", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Run only this seed, and show its program
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Show the seed's settings and faults, and every input (<) and action (>) of every engine (#)
    #[arg(long, requires = "seed")]
    trace: bool,
    /// The most characters in a line of the trace
    #[arg(long, default_value_t = 600)]
    width: usize,
    /// Use only these features, or none if the list is empty
    #[arg(long, value_delimiter = ',', num_args = 0..=1)]
    features: Option<Vec<Feature>>,
    /// Leave these features out
    #[arg(long, value_delimiter = ',', hide_possible_values = true)]
    no_features: Vec<Feature>,
    /// Use only these faults, or none if the list is empty
    #[arg(long, value_delimiter = ',', num_args = 0..=1)]
    faults: Option<Vec<Hazard>>,
    /// Leave these faults out
    #[arg(long, value_delimiter = ',', hide_possible_values = true)]
    no_faults: Vec<Hazard>,
    /// Run this program with every seed, in place of random ones
    #[arg(long, value_name = "FILE", value_parser = read_program)]
    program: Option<Generated>,
    /// Roughly the most steps in a program
    #[arg(long, default_value_t = Options::default().recipe.steps_max, value_parser = clap::value_parser!(u64).range(1..))]
    size: u64,
    /// Give this share of the commands `cache: true`, and let each seed's runs share a cache
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    cached: u64,
    /// Give each seed's later runs random lengths for the items of its first
    #[arg(long)]
    wrong_history: bool,
    /// The share of commands that have `checkpoint_files`
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    checkpoints: u64,
    /// The share of `live` commands that have `restart`
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    restarts: u64,
    /// The share of commands that need more than the first size in their `memory`
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    outgrowing: u64,
    /// The share of commands that have `output_pipes`, of those that could
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    output_pipes: u64,
    /// Let each of a seed's runs reuse the commands that those before it finished
    #[arg(long)]
    reuse: bool,
    /// Add commands that look at what those that they wait for have done to the world outside
    #[arg(long)]
    followers: bool,
    /// Let commands take longer, and outlast their engines as dormant attempts
    #[arg(long)]
    dormancy: bool,
    /// Engines that are told to leave get notice
    #[arg(long)]
    notice: bool,
    /// Renew leases beside the cores, and let a freeze be a busy core or many short stops of every engine
    #[arg(long)]
    stalls: bool,
    /// Have roots ask the orchestrator whether the engines of earlier ones are quiet
    #[arg(long)]
    served: bool,
    /// Keep the state in a bucket, which is silent at times
    #[arg(long)]
    bucket: bool,
    /// Other runs take every place at times, so that a run is parked
    #[arg(long)]
    crowds: bool,
    /// Engines are on several hosts, some with slow links
    #[arg(long)]
    slow_links: bool,
    /// Plant a bug, to see it caught
    #[arg(long)]
    plant: Option<Plant>,
    /// Let stream data of any size overtake other messages, and fall behind them
    #[arg(long)]
    overtaking: bool,
    /// Repeat each seed this often, with one of its messages mangled
    #[arg(long, value_name = "RUNS", default_value_t = 0)]
    mangle: u32,
    /// How many seeds run at once [default: the number of cores]
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// Run these seeds for another process, and print each verdict as JSON
    #[arg(long, hide = true, value_parser = parse_range)]
    worker: Option<Range<u64>>,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or_else(|| "expected a range such as 0..1000".into())
}

fn read_program(path: &str) -> std::io::Result<Generated> {
    std::fs::read_to_string(path).map(|text| Generated::written(&text))
}

impl Arguments {
    fn options(&self) -> Options {
        fn allowed<T: PartialEq>(item: &T, only: Option<&Vec<T>>, without: &[T]) -> bool {
            only.is_none_or(|only| only.contains(item)) && !without.contains(item)
        }
        let mut options =
            Options { plant: self.plant, overtaking: self.overtaking, mangled_runs: self.mangle, ..Options::default() };
        (options.recipe.steps_max, options.program) = (self.size, self.program.clone());
        options.recipe.checkpoint_percent = self.checkpoints;
        options.learning = if self.wrong_history { Learning::Nonsense } else { Learning::Nothing };
        options.recipe.restart_percent = self.restarts;
        options.recipe.outgrowing_percent = self.outgrowing;
        options.recipe.output_pipes_percent = self.output_pipes;
        (options.recipe.cached_percent, options.reuses) = (self.cached, self.reuse);
        options.recipe.feeds_followers = self.reuse;
        options.dormancy = self.dormancy;
        options.gives_notice = self.notice;
        options.has_stalls = self.stalls;
        options.is_served = self.served;
        options.has_bucket = self.bucket;
        options.meets_crowds = self.crowds;
        options.has_slow_links = self.slow_links;
        options.recipe.has_followers = self.followers;
        options.recipe.features.retain(|feature| allowed(feature, self.features.as_ref(), &self.no_features));
        options.hazards.retain(|hazard| allowed(hazard, self.faults.as_ref(), &self.no_faults));
        options
    }
}

fn main() -> std::io::Result<ExitCode> {
    let arguments = Arguments::parse();
    let options = arguments.options();
    let passed = match (arguments.worker.clone(), arguments.seed) {
        (Some(seeds), _) => campaign::work(seeds, &options).map(|()| true)?,
        (None, Some(seed)) => run_one(seed, &options, &arguments),
        (None, None) => {
            let jobs = arguments.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            campaign::run(arguments.seeds, &options, jobs.get())?
        }
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_one(seed: u64, options: &Options, arguments: &Arguments) -> bool {
    let print = |text: std::fmt::Arguments<'_>| {
        for line in text.to_string().lines() {
            // The reader has gone, as `head` does.
            if writeln!(std::io::stdout(), "{line:.width$}", width = arguments.width).is_err() {
                std::process::exit(1);
            }
        }
    };
    if !arguments.trace {
        print(format_args!("{}", program_of(seed, options)));
    }
    let verdict = simulate(seed, options, arguments.trace.then_some(&print));
    print(format_args!("{:?}", verdict.tally));
    match &verdict.failure {
        Some(failure) => print(format_args!("{failure}")),
        None => print(format_args!("passed")),
    }
    verdict.failure.is_none()
}
