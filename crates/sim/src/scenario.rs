//! Everything that a seed decides before a run starts.

use crate::ambush::{self, Ambush};
use crate::check::{Check, Failure, WaitsFor};
use crate::dice::Dice;
use crate::generate::{Generated, Recipe, generate};
use crate::history::{History, Learning};
use crate::{Tracer, storage};
use bytes::Bytes;
use clap::ValueEnum;
use offshoot_core::{DORMANCY_MAX, Limits, Settings, TapeLimits};
use offshoot_fleet::Policy;
use offshoot_graph::{Program, Value};
use offshoot_lang::Diagnostics;
use offshoot_treatment::Registry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;

const INPUT_BYTES_MAX: u64 = 16 << 10;
const AMPLE_WORK_BYTES: u64 = 64 << 20;
const STRIKES_MAX: u64 = 6;

/// The pure built-ins.
pub static BUILTINS: LazyLock<Registry> = LazyLock::new(|| {
    let mut registry = Registry::default();
    offshoot_builtins::register(&mut registry);
    registry
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Hazard {
    Kill,
    /// Several kills at almost the same time
    Wave,
    /// An engine dies, and the orchestrator doesn't notice
    Vanish,
    Freeze,
    Partition,
    /// A command is lost, as when its guard is killed, and its engine lives on
    LostCommand,
    RootCrash,
    /// The root dies, and what wasn't synced is lost
    PowerLoss,
    HandOff,
    Drain,
    Leave,
    Cancel,
    Status,
    /// The orchestrator refuses for ever
    Starve,
    /// The orchestrator refuses some requests
    Refusals,
    /// The orchestrator has few places
    Capacity,
    /// Spooled pages can't be read back
    PageLoss,
    /// Pages can't be written
    DiskFull,
    SmallSpool,
    /// A subgraph may lose only an engine or two
    FewAttempts,
}

impl Hazard {
    /// Whether it strikes at one moment, or lasts for the whole run.
    fn strikes(self) -> bool {
        self <= Self::Starve
    }

    /// Whether it can destroy a running command.
    pub(crate) fn destroys(self) -> bool {
        self <= Self::PowerLoss || self == Self::Cancel
    }
}

/// A bug put between the core and the world, to show that a promise's checker can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Plant {
    /// A source gives two payloads in the wrong order.
    SwappedPayloads,
    /// A commit is answered without syncing the journal.
    UnsyncedCommit,
    /// Engines are told of far more memory than they have.
    LyingLimits,
    /// The root is told of a far later deadline, so `no_engine` never shows.
    HiddenDeadline,
    /// Engines are told of a longer lease.
    StretchedLease,
    /// Every command logs on and on instead of ending, so the run stays busy for ever.
    EndlessLogs,
    /// Commands that should be frozen are left as they are.
    UnfrozenOrphans,
    /// The journal drops the word that a token is spent.
    UnspentTokens,
    /// A recorder matches an attempt by its bytes alone.
    IgnoredStamps,
    /// A thaw replays the tape of one attempt, and carries on with another.
    RestartUnderTape,
    /// The orchestrator says that earlier roots' engines are quiet as soon as it has told them to be.
    HastyQuiet,
    /// It waits only for the engines of the last root that it is asked about.
    QuietOfLastRoot,
    /// A root is told that the last one's machine has been silent for longer than it has.
    EarlyPulse,
}

#[derive(Clone, Debug)]
pub struct Options {
    /// The size of inputs follows from each seed's limits, and commands are always simulated.
    pub recipe: Recipe,
    /// A program for every seed to run, in place of one from the recipe.
    pub program: Option<Generated>,
    /// Each seed meets some of these.
    pub hazards: BTreeSet<Hazard>,
    pub plant: Option<Plant>,
    /// Whether its runs have `--reuse`.
    pub reuses: bool,
    pub learning: Learning,
    /// Whether any stream data may arrive out of order. Simulated messages are too small for the core to allow that.
    pub overtaking: bool,
    /// How often the stormy run is repeated with one of its messages mangled.
    pub mangled_runs: u32,
    /// Whether commands may outlast their engines, as dormant attempts.
    pub dormancy: bool,
    /// Whether engines that are told to leave may first work on for a while.
    pub gives_notice: bool,
    /// Whether renewals also pass the cores, and a freeze may hold up only a core, or be many short stops of every engine.
    pub has_stalls: bool,
    /// Whether most roots are told which earlier ones have exited, and can ask the orchestrator about their engines.
    pub is_served: bool,
    /// Whether the state is in a bucket, so that a freeze may be a silence of that.
    pub has_bucket: bool,
    /// Whether other runs take every place at times, so that it may be parked.
    pub meets_crowds: bool,
    /// The root's, and those of the other engines. With none, all are on one machine.
    pub hosts: Vec<crate::Host>,
    /// Whether each seed draws those instead, some with slow links.
    pub has_slow_links: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            recipe: Recipe::default(),
            program: None,
            hazards: Hazard::value_variants().iter().copied().collect(),
            plant: None,
            reuses: false,
            learning: Learning::Nothing,
            overtaking: false,
            mangled_runs: 0,
            dormancy: false,
            gives_notice: false,
            has_stalls: false,
            is_served: false,
            has_bucket: false,
            meets_crowds: false,
            hosts: Vec::new(),
            has_slow_links: false,
        }
    }
}

/// The longest that each kind of thing takes.
#[derive(Clone, Debug)]
pub struct Timing {
    pub control: Duration,
    pub bulk: Duration,
    pub job: Duration,
    pub disk: Duration,
    pub command: Duration,
    pub boot: Duration,
    /// The share of inputs after which the driver waits for more before it polls.
    pub batch_percent: u64,
    pub overtaking: bool,
    /// Otherwise a released engine has to end by itself, as it must when the orchestrator can't reach it.
    pub release_kills: bool,
}

pub struct Scenario {
    pub seed: u64,
    pub program: Program,
    pub arguments: Vec<Value>,
    /// By path.
    pub inputs: BTreeMap<String, Bytes>,
    pub lets: Vec<String>,
    /// Whether its `finally` runs a command whose name has the status.
    pub cleans_up: bool,
    pub settings: Settings,
    pub timing: Timing,
    pub hosts: Vec<crate::Host>,
    pub plant: Option<Plant>,
    /// Whether its runs have `--reuse`.
    pub reuses: bool,
    pub history: History,
    /// Whether it is a written program with `duplicate`, whose scripts needn't say so.
    pub has_unmarked_races: bool,
    pub gives_notice: bool,
    pub has_stalls: bool,
    pub is_served: bool,
    /// Whether the state is in a bucket, so that a freeze may be a silence of that.
    pub has_bucket: bool,
    /// Whether other runs take every place at times, so that it may be parked.
    pub meets_crowds: bool,
    /// If engines have recorders, and the share of them that have none all the same.
    pub tapes: Option<TapeLimits>,
    pub unfreezable_percent: u64,
    /// The longest that a command works beyond what its script says.
    pub extra_work_max: Duration,
    pub waits_for: Option<WaitsFor>,
    /// Whether it is a random program. A story has `waits_for`.
    pub spares_bystanders: bool,
}

impl Scenario {
    pub(crate) fn new(seed: u64, options: &Options, tracer: Tracer<'_>) -> Result<Self, Failure> {
        let (limits, Generated { text, inputs, lets, keep_going }) = draw_program(seed, options);
        let mut dice = Dice::new(seed, "settings");
        let policy = Policy {
            ask_ahead: dice.percent(60),
            extra: dice.one_of([0.0, 0.25]),
            spares: dice.one_of([0, 0, 2]),
            ..Policy::default()
        };
        let (lease, direct) = (Duration::from_secs(dice.one_of([2, 10])), dice.percent(75));
        let settings = Settings {
            again: Vec::new(),
            is_state_a_copy: false,
            is_seal_broken: false,
            has_outside_orchestrator: !seed.is_multiple_of(16),
            step_seed: [0; 32],
            root_seed: 0,
            fence: None,
            request: None,
            single: dice.percent(2),
            lease,
            attempts: 1000,
            machine_life: Dice::new(seed, "machine life").percent(30).then_some(lease / 100),
            direct,
            timeout: None,
            finally_timeout: Duration::MAX,
            grace: Duration::ZERO,
            policy,
            limits,
        };
        let hosts = match options.has_slow_links {
            true => crate::world::draw_hosts(seed, settings.limits.chunk_bytes_max),
            false => options.hosts.clone(),
        };
        let timing = draw_timing(&mut dice, lease, options.overtaking);
        let inputs: BTreeMap<String, Bytes> =
            inputs.into_iter().map(|(name, content)| (format!("in/{name}"), content.into())).collect();
        if let Some(trace) = tracer {
            let sizes: Vec<_> = inputs.iter().map(|(path, content)| (path, content.len())).collect();
            text.lines().for_each(|line| trace(format_args!("{line}")));
            trace(format_args!("inputs {sizes:?}, keep going: {keep_going}\n{settings:?}\n{timing:?}"));
        }
        let arguments = vec![Value::string("in"), Value::string("out")];
        let mut program = compile(&text)?;
        if keep_going {
            program.keep_going();
        }
        if options.reuses {
            program.reuse();
        }
        let mut dice = Dice::new(seed, "dormancy");
        let tapes = options.dormancy.then(|| draw_tape_limits(&mut dice, lease, seed % 8 != 7));
        let is_slowed = options.dormancy && options.program.is_none();
        let extra_work_max =
            if is_slowed { dice.one_of([Duration::ZERO, lease / 10, lease, lease * 4]) } else { Duration::ZERO };
        tracer
            .zip(tapes.as_ref())
            .inspect(|(trace, tapes)| trace(format_args!("{tapes:?}, extra work {extra_work_max:?}")));
        Ok(Self {
            tapes,
            unfreezable_percent: dice.one_of([0, 0, 0, 30]),
            extra_work_max,
            waits_for: None,
            spares_bystanders: options.program.is_none(),
            seed,
            program,
            arguments,
            inputs,
            lets,
            gives_notice: options.gives_notice,
            has_stalls: options.has_stalls,
            is_served: options.is_served,
            has_bucket: options.has_bucket,
            meets_crowds: options.meets_crowds,
            has_unmarked_races: options.program.is_some() && text.contains("duplicate: true"),
            cleans_up: text.contains(crate::generate::CLEAN_UP),
            settings,
            timing,
            hosts,
            plant: options.plant,
            reuses: options.reuses,
            history: History::new(options.learning),
        })
    }

    /// Generated commands are quick, and would seldom be running when a lease ends.
    pub(crate) fn extra_work(&self, command: &str) -> Duration {
        let mut dice = Dice::new(self.seed, command);
        if self.extra_work_max.is_zero() || dice.percent(40) {
            Duration::ZERO
        } else {
            dice.within(self.extra_work_max)
        }
    }
}

fn draw_tape_limits(dice: &mut Dice, lease: Duration, freezes: bool) -> TapeLimits {
    let mut size = || if dice.percent(15) { dice.magnitude(16..=16 << 10) } else { 1 << 30 };
    TapeLimits {
        allowance_bytes: size(),
        log_bytes_max: 1024,
        bytes_max: size(),
        bytes_a_second: dice.one_of([0, 100, 5_000_000]),
        offer_after: Some(dice.one_of([Duration::ZERO, Duration::ZERO, lease / 1000, lease / 4])).filter(|_| freezes),
        log_time: dice.one_of([lease / 100, lease * 2, lease * 2]),
        dormancy: dice.one_of([lease / 2, lease * 3, DORMANCY_MAX, DORMANCY_MAX]),
        result_work_min: dice.one_of([Duration::ZERO, Duration::ZERO, Duration::ZERO, lease / 40]),
        results_max: dice.one_of([1, 3, 256, 256]),
    }
}

/// As for a new run, with every lint.
pub fn compile_new(text: &str) -> Result<Program, Diagnostics> {
    offshoot_lang::compile("seed.flow", &|_| Ok(text.into()), &storage::registry(None))
}

/// Some lints are let pass. Stored runs may have any gate or reader. They may also
/// save what a `try` gives and never read its `ok`, and that makes another graph.
/// And no generated step really fails on what a caught command takes back.
pub fn compile(text: &str) -> Result<Program, Failure> {
    const PASSED: [&str; 7] = [
        "error: this `after` passes over a check",
        "error: this `once` command could start while",
        "error: what this `try` gives is saved even if it fails half-way",
        "error: a step outside this `try` could fail on output that a command inside takes back",
        "error: `after` waits ",
        "error: this gives a part called ",
        "error: a command with `check: false` is stopped with its readers",
    ];
    let compiled = compile_new(text).or_else(|errors| {
        if PASSED.iter().map(|lint| errors.render(false).matches(lint).count()).sum::<usize>() < errors.len() {
            return Err(errors);
        }
        offshoot_lang::compile_recorded("seed.flow", &|_| Ok(text.into()), &storage::registry(None))
    });
    compiled.map_err(|errors| Failure::new(Check::Program, "the program doesn't compile", errors.render(false)))
}

pub fn draw_program(seed: u64, options: &Options) -> (Limits, Generated) {
    let mut dice = Dice::new(seed, "limits");
    // A written program's streams are short, and must still take several chunks.
    let chunk = dice.magnitude(4..=if options.program.is_some() { 256 } else { 2048 });
    let window_bytes_min = dice.magnitude(chunk / 4..=chunk * 2);
    let mut memory = Dice::new(seed, "memory");
    let limits = Limits {
        buffer_bytes: dice.magnitude(chunk..=chunk * 128),
        // Half of all runs are short of memory, so that items and calls wait, and built-ins spill.
        work_bytes: if memory.percent(50) { memory.magnitude(4 << 10..=1 << 20) } else { AMPLE_WORK_BYTES },
        resident_bytes: u64::MAX,
        held_bytes_max: 1 << 40,
        spool_bytes: 1 << 30,
        value_bytes_max: 16 << 20,
        window_bytes_max: dice.magnitude(window_bytes_min..=chunk * 16),
        window_bytes_min,
        chunk_bytes_max: chunk,
        page_bytes: dice.magnitude(chunk / 2..=chunk * 8),
        checkpoint_every_bytes: dice.magnitude(chunk / 2..=chunk * 32),
        whole_bytes_max: dice.magnitude(1..=(chunk * 4).min(512)),
        copy_bytes_a_worked_second: dice.one_of([1, 1000, 5_000_000]),
        fleeting_bytes_min: u64::MAX,
        fleeting_bytes_a_second_min: 0,
        lend_bytes_min: (chunk / 4).min(window_bytes_min).max(1),
    };
    if let Some(program) = &options.program {
        return (limits, program.clone());
    }
    // The cost of a run follows the number of chunks, not of bytes.
    let input_bytes_max = (chunk.min(window_bytes_min * 2) * dice.magnitude(2..=100)).min(INPUT_BYTES_MAX);
    (limits, generate(seed, &Recipe { input_bytes_max, real_commands: false, ..options.recipe.clone() }))
}

fn draw_timing(dice: &mut Dice, lease: Duration, overtaking: bool) -> Timing {
    // Control messages are quick enough that a healthy tree never loses a lease. Nothing else has to be.
    let control = lease / dice.one_of([100, 1000, 10_000]);
    Timing {
        control,
        bulk: control * dice.one_of([1, 3, 10]),
        job: draw_pace(dice, lease),
        disk: draw_pace(dice, lease),
        command: draw_pace(dice, lease),
        boot: lease * 2 / dice.one_of([1, 20, 1000]),
        batch_percent: dice.one_of([0, 0, 20, 70]),
        overtaking,
        release_kills: dice.percent(40),
    }
}

/// Very slow parts are rare, since the engines tick all the while that they wait.
fn draw_pace(dice: &mut Dice, lease: Duration) -> Duration {
    if dice.percent(1) { lease / 4 } else { Duration::from_micros(dice.one_of([100, 100, 3000, 3000, 60_000])) }
}

/// The faults of one run.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Weather {
    /// Each with the step that it follows, in order.
    pub strikes: VecDeque<(u64, Hazard)>,
    pub ambushes: VecDeque<Ambush>,
    pub refusal_percent: u64,
    pub page_loss_percent: u64,
    pub disk_full_percent: u64,
    pub capacity: Option<u64>,
    /// Whether other runs ask for the engines of pools.
    pub has_rivals: bool,
    /// How often a run that has no engine finds that other runs have taken them all for a while.
    pub crowd_percent: u64,
    pub spool_bytes: Option<u64>,
    pub attempts: Option<u32>,
    pub deadline: Option<Duration>,
}

impl Weather {
    pub fn calm() -> Self {
        Self::default()
    }

    pub fn is_calm(&self) -> bool {
        *self == Self::calm()
    }

    /// `steps` is how long the calm run took.
    pub(crate) fn stormy(scenario: &Scenario, allowed: &BTreeSet<Hazard>, steps: u64) -> Self {
        let mut dice = Dice::new(scenario.seed, "weather");
        if scenario.meets_crowds && dice.percent(50) {
            return Self { crowd_percent: 60, ..Self::calm() };
        }
        let hazards = dice.subset(allowed);
        let strikes = draw_strikes(&mut dice, &hazards, steps);
        // These end many runs early, so they are rare unless little else is allowed.
        let chance = (300 / allowed.len().max(1) as u64).max(20);
        let mut lasts =
            |hazard, range| (hazards.contains(&hazard) && dice.percent(chance)).then(|| dice.magnitude(range));
        let (chunk, lease) = (scenario.settings.limits.chunk_bytes_max, scenario.settings.lease);
        let capacity = lasts(Hazard::Capacity, 1..=12);
        let short_of_engines = capacity.is_some() || strikes.iter().any(|(_, hazard)| *hazard == Hazard::Starve);
        Self {
            strikes,
            ambushes: scenario.tapes.iter().flat_map(|_| ambush::draw(scenario.seed, allowed, lease)).collect(),
            refusal_percent: lasts(Hazard::Refusals, 10..=40).unwrap_or(0),
            page_loss_percent: lasts(Hazard::PageLoss, 1..=30).unwrap_or(0),
            disk_full_percent: lasts(Hazard::DiskFull, 1..=100).unwrap_or(0),
            capacity,
            has_rivals: capacity.is_some(),
            crowd_percent: if scenario.meets_crowds && !short_of_engines { 60 } else { 0 },
            spool_bytes: lasts(Hazard::SmallSpool, chunk..=chunk * 200),
            attempts: lasts(Hazard::FewAttempts, 1..=3).map(|attempts| attempts as u32),
            deadline: short_of_engines.then(|| lease * dice.range(4..=10) as u32),
        }
    }
}

fn draw_strikes(dice: &mut Dice, hazards: &BTreeSet<Hazard>, steps: u64) -> VecDeque<(u64, Hazard)> {
    let weight = |hazard| {
        if matches!(hazard, Hazard::Kill | Hazard::Partition | Hazard::LostCommand | Hazard::HandOff) { 3 } else { 1 }
    };
    let striking = hazards.iter().copied().filter(|hazard| hazard.strikes());
    let weighted: Vec<Hazard> = striking.flat_map(|hazard| std::iter::repeat_n(hazard, weight(hazard))).collect();
    let (mut strikes, mut step) = (Vec::new(), 0);
    for index in 0..dice.magnitude(1..=STRIKES_MAX) {
        let Some(hazard) = dice.pick(&weighted) else { break };
        // Waiting takes few steps, so a strike soon after another falls in the recovery from it.
        let follows = index > 0 && dice.percent(60);
        step = if follows { step + dice.magnitude(1..=steps.max(50)) } else { dice.range(0..=steps) };
        for _ in 0..if hazard == Hazard::Wave { dice.range(2..=4) } else { 1 } {
            step += dice.range(0..=3);
            strikes.push((step, hazard));
        }
    }
    strikes.sort();
    strikes.into()
}
