//! The core keeps its promises on a few thousand seeds, and each checker catches a bug that is planted for it.

use offshoot_sim::generate::Generated;
use offshoot_sim::{Check, Hazard, Learning, Options, Plant, Tally, over_seeds, simulate};
use std::cell::RefCell;
use std::ops::Range;

const SEEDS: u64 = 2000;
const MANGLED_SEEDS: u64 = 200;
/// A planted bug must show within this many seeds.
const PLANTED_SEEDS: u64 = 1000;

/// Names the seed, and the options of `offshoot-sim` that replay it, if it fails or the core panics.
struct Running<'a>(u64, &'a str);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("replay with: cargo run --release -p offshoot-sim -- --trace --seed {} {}", self.0, self.1);
        }
    }
}

/// Gives the sum of the seeds' tallies.
fn assert_all_pass(seeds: Range<u64>, options: &Options, replay: &str) -> Tally {
    let pass = |seed| {
        let _running = Running(seed, replay);
        let verdict = simulate(seed, options, None);
        assert_eq!(verdict.failure, None);
        verdict.tally
    };
    let mut sum = Tally::new();
    for (event, count) in over_seeds(seeds, pass).into_iter().flatten() {
        *sum.entry(event).or_default() += count;
    }
    sum
}

#[test]
fn every_promise_holds_while_faults_hit() {
    let tally = assert_all_pass(0..SEEDS, &Options::default(), "");
    let recoveries = ["engines lost", "engines orphaned", "commands started again", "resumes", "pages written"];
    for event in recoveries.into_iter().chain(["requests granted", "ended as NoEngine", "ended as Cancelled"]) {
        assert!(tally.contains_key(event), "no seed reached `{event}`");
    }
}

/// Few of the other seeds have no fault but these, and only then is a needless start known to be one.
#[test]
fn lost_engines_cost_bystanders_nothing() {
    let options = Options { hazards: [Hazard::Kill, Hazard::Wave, Hazard::Vanish].into(), ..Options::default() };
    let tally = assert_all_pass(0..400, &options, "--faults kill,wave,vanish");
    assert!(tally["commands spared by losses"] > 200);
}

/// In the first an `each` is replayed for one output after its other is acknowledged. In the second a `live` command
/// starts again, and is committed before one of its stores has reported.
#[test]
fn seeds_that_once_diverged_pass() {
    for seed in [900_827, 5_000_445] {
        assert_eq!(simulate(seed, &Options::default(), None).failure, None, "replay with --seed {seed}");
    }
}

/// With these seeds memory or the spool is short, and later items could have every place when the first gets its sink's result.
#[test]
fn later_items_do_not_keep_a_parked_one_from_its_place() {
    let program = r#"treatment main() {
range(5) | each(k => exec(["src{k}", "prelude=20", "differs_from=0", "same_length=1", "works_ms={300 + k * 700}"]) on pool(size: 2), width: 2) | chunks(15) | each(f => { let t = try { f.data | exec(["t{f.path}", "prelude=5", "differs_from=0", "failures=1"]) on engine() }
let size = "{t.ok}" | bytes() | write("o/{f.path}"); exec(["dep{f.path}", "prelude=9", "differs_from=0"], after: [size]).stdout }, width: 4) | write("data")
}
"#;
    let options = Options { program: Some(Generated::written(program)), ..Options::default() };
    for seed in [71_000_324, 71_000_520, 71_000_657] {
        assert_eq!(simulate(seed, &options, None).failure, None, "seed {seed}");
    }
}

/// A lost item of a search waits for a place, while later ones keep theirs until they hear whether they are needed.
#[test]
fn later_items_that_stand_still_give_way_to_a_lost_one() {
    use Hazard::{Freeze, Kill, LostCommand, PageLoss, Partition};
    let options = Options { hazards: [Kill, Partition, LostCommand, PageLoss, Freeze].into(), ..Options::default() };
    assert_all_pass(806..807, &options, "--faults kill,partition,lost-command,page-loss,freeze");
}

/// Faults fall closer together in a small program, and hit more of it.
#[test]
fn they_hold_in_small_programs() {
    let mut options = Options::default();
    options.recipe.steps_max = 6;
    assert_all_pass(0..SEEDS, &options, "--size 6");
}

#[test]
fn they_hold_with_a_cache_that_hits_and_loses_entries() {
    let mut options = Options::default();
    options.recipe.cached_percent = 70;
    let tally = assert_all_pass(0..SEEDS / 2, &options, "--cached 70");
    assert!(tally.contains_key("cache hits") && tally.contains_key("cache entries lost while read"));
}

#[test]
fn they_hold_when_items_start_in_any_order() {
    assert_all_pass(0..SEEDS / 8, &Options { learning: Learning::Nonsense, ..Options::default() }, "--wrong-history");
}

#[test]
fn they_hold_when_commands_pass_their_memory() {
    let mut options = Options::default();
    options.recipe.outgrowing_percent = 30;
    assert!(assert_all_pass(0..SEEDS / 4, &options, "--outgrowing 30").contains_key("commands out of memory"));
}

#[test]
fn they_hold_when_runs_reuse_earlier_ones() {
    let options = Options { reuses: true, ..Options::default() };
    let tally = assert_all_pass(0..SEEDS / 4, &options, "--reuse");
    assert!(tally["cache hits"] > 0);
}

#[test]
fn they_hold_when_commands_share_a_world_outside() {
    let mut options = Options::default();
    options.recipe.has_followers = true;
    assert_all_pass(0..SEEDS, &options, "--followers");
}

#[test]
fn they_hold_when_engines_stall_and_leases_are_renewed_beside_their_cores() {
    let hazards = [Hazard::Freeze, Hazard::Partition, Hazard::Vanish, Hazard::RootCrash].into();
    let mut options = Options { has_stalls: true, hazards, ..Options::default() };
    options.recipe.steps_max = 8;
    let tally =
        assert_all_pass(0..SEEDS / 2, &options, "--size 8 --stalls --faults freeze,partition,vanish,root-crash");
    assert!(["cores kept busy", "short stops", "engines lost"].iter().all(|event| tally.contains_key(*event)));
}

/// Random programs seldom go deep enough for the root to grant leases to others than its children.
#[test]
fn they_hold_in_a_deep_tree_that_stalls() {
    let program = r#"treatment descend(depth: Int, name: String) -> Stream<Byte> {
  let own = exec(["{name}{depth}", "prelude=20", "differs_from=0", "works_ms=12000"]).stdout
  if depth == 1 { own } else { concat(descend(depth - 1, name) on engine(), own) }
}
treatment main(dir: String, out: String) {
  { range(2) | each(n => descend(2 + 3 * n, "w{n}-") on pool(size: 2), width: 2) } on engine() | write("{out}/a")
}
"#;
    let hazards = [Hazard::Freeze, Hazard::Partition, Hazard::Vanish, Hazard::Kill, Hazard::Drain, Hazard::RootCrash];
    for dormancy in [false, true] {
        let (program, hazards) = (Some(Generated::written(program)), hazards.into());
        let options = Options { program, hazards, dormancy, has_stalls: true, ..Options::default() };
        let tally = assert_all_pass(0..SEEDS / 10, &options, "and this test's options");
        assert!(["short stops", "engines orphaned"].iter().all(|event| tally.contains_key(*event)));
    }
}

#[test]
fn they_hold_when_after_names_a_whole_block_or_call() {
    let program = r#"
treatment ship(built: Stream<Byte>, out: String) {
    built | exec(["pack", "prelude=9", "differs_from=0"]) on engine() | write("{out}/packed")
    let flaky = try { exec(["flaky", "failures=1"]) on engine() }
}
treatment main(dir: String, out: String) {
    let build = exec(["build", "prelude=300", "differs_from=0"]) on engine()
    let checks = {
        exec(["lint", "prelude=5", "differs_from=0", "works_ms=300"]) on engine()
        range(3) | each(n => { build | exec(["test{n}", "head=9", "differs_from=0"]) } on pool(size: 2), width: 2)
    } on engine()
    let shipped = ship(build, out) on engine()
    exec(["smoke", "prelude=8", "differs_from=0", "follows=lint"], after: [checks]) | write("{out}/smoke")
    exec(["tell", "prelude=8", "differs_from=0", "needs={out}/packed"], after: [shipped]) | write("{out}/told")
}
"#;
    let options = Options { program: Some(Generated::written(program)), ..Options::default() };
    assert_all_pass(0..300, &options, "--program with that of this test");
}

#[test]
fn a_seed_replays_exactly() {
    let trace_of = |seed| {
        let lines = RefCell::new(Vec::new());
        let verdict = simulate(seed, &Options::default(), Some(&|line| lines.borrow_mut().push(line.to_string())));
        (lines.into_inner(), verdict)
    };
    for seed in 0..40 {
        let _running = Running(seed, "");
        let (lines, verdict) = trace_of(seed);
        assert!(lines.iter().any(|line| line.contains("#0 > ")));
        assert_eq!(verdict, simulate(seed, &Options::default(), None), "tracing changed the run");
        assert!((lines, verdict) == trace_of(seed));
    }
}

/// Some seed that passes without the bug must fail this check with it.
fn assert_caught(plant: Plant, hazards: &[Hazard], check: Check) {
    assert_caught_with(Options::default(), plant, hazards, check, "");
}

fn assert_caught_with(options: Options, plant: Plant, hazards: &[Hazard], check: Check, summary: &str) {
    let mut sound = Options { hazards: hazards.iter().copied().collect(), ..options };
    sound.recipe.steps_max = 6;
    let planted = Options { plant: Some(plant), ..sound.clone() };
    let caught = |seed| {
        simulate(seed, &planted, None)
            .failure
            .is_some_and(|failure| failure.check == check && failure.summary.contains(summary))
            && simulate(seed, &sound, None).failure.is_none()
    };
    assert!((0..PLANTED_SEEDS).any(caught), "{plant:?} was never caught");
}

#[test]
fn swapped_payloads_break_promise_1() {
    assert_caught(Plant::SwappedPayloads, &[], Check::Outputs);
}

#[test]
fn an_unsynced_commit_breaks_promise_2() {
    assert_caught(Plant::UnsyncedCommit, &[Hazard::PowerLoss], Check::Acknowledged);
}

#[test]
fn lying_limits_break_promise_3() {
    assert_caught(Plant::LyingLimits, &[], Check::Memory);
}

#[test]
fn a_hidden_deadline_breaks_promise_4() {
    assert_caught(Plant::HiddenDeadline, &[Hazard::Starve], Check::Deadline);
}

#[test]
fn a_stretched_lease_breaks_promise_5() {
    assert_caught(Plant::StretchedLease, &[Hazard::Partition], Check::Lease);
}

fn dormancy() -> Options {
    let mut options = Options { dormancy: true, ..Options::default() };
    (options.recipe.steps_max, options.recipe.has_followers) = (8, true);
    options
}

#[test]
fn every_promise_holds_while_commands_lie_dormant() {
    let options = dormancy();
    let tally = assert_all_pass(0..SEEDS, &options, "--size 8 --followers --dormancy");
    for event in [
        "commands thawed",
        "results of dormant commands given",
        "clips replayed",
        "dormancies ran out",
        "dormant runners gave way",
    ] {
        assert!(tally.contains_key(event), "no seed reached `{event}`");
    }
}

/// Long commands of each kind below a middle parent, so that most seeds thaw some.
fn dormancy_below_a_parent() -> Options {
    let program = r#"treatment main(dir: String, out: String) {
  let parent = {
    let a = exec(["a", "prelude=60", "differs_from=0", "works_ms=9000"]) on engine()
    let m = exec(["m", "prelude=20", "works_ms=3000", "failures=1"], retries: 1) on engine()
    let t = exec(["t", "follows=m", "works_ms=15000", "prelude=5", "differs_from=0"], after: [m]) on engine()
    let p = a.stdout | exec(["p", "differs_from=20", "works_ms=20000"]) on engine()
    let j = range(5) | each(n => random_bytes(40) | exec(["job{n}", "differs_from=0", "works_ms=12000"]) on pool(size: 2), width: 4)
    concat(p.stdout, j, t.stdout, m.stdout)
  } on engine()
  parent | append("{out}/a")
}
"#;
    Options { program: Some(Generated::written(program)), ..dormancy() }
}

#[test]
fn they_hold_when_most_commands_are_thawed() {
    let options = dormancy_below_a_parent();
    assert_all_pass(0..SEEDS / 5, &options, "# with this test's program");
}

#[test]
fn they_hold_when_once_and_live_commands_are_thawed() {
    let program = r#"treatment main(dir: String, out: String) {
  let parent = {
    let a = exec(["a", "prelude=60", "differs_from=0", "works_ms=1000"]) on engine()
    let o = a.stdout | exec(["o", "differs_from=20", "works_ms=25000", "once=1"], once: true) on engine()
    let l = random_bytes(200) | exec(["l", "prelude=60", "differs_from=0", "works_ms=25000", "once=1"], live: true) on engine()
    let j = range(4) | each(n => exec(["job{n}", "prelude=40", "works_ms=12000", "once=1"], once: true) on pool(size: 2), width: 3)
    concat(l.stdout, o.stdout, j)
  } on engine()
  parent | append("{out}/a")
}
"#;
    let options = Options { program: Some(Generated::written(program)), ..dormancy() };
    let tally = assert_all_pass(0..SEEDS / 20, &options, "# with this test's program");
    assert!(tally["commands thawed"] > 0);
}

#[test]
fn an_engine_that_is_given_back_is_not_woken_into_the_same_place() {
    let mut options = Options { dormancy: true, overtaking: true, ..Options::default() };
    (options.recipe.steps_max, options.recipe.cached_percent) = (10, 50);
    assert_eq!(simulate(110_280, &options, None).failure, None);
}

/// Its program also retries a command below a parent that is lost.
#[test]
fn a_mangled_message_crashes_nothing_while_commands_lie_dormant() {
    let options = Options { mangled_runs: 8, ..dormancy_below_a_parent() };
    assert_all_pass(0..50, &options, "# with this test's program");
}

#[test]
fn a_pool_asks_once_for_a_runner_that_an_earlier_user_leaves_no_room_for() {
    assert_eq!(simulate(302_035, &Options { dormancy: true, ..Options::default() }, None).failure, None);
}

fn served() -> Options {
    Options { is_served: true, ..dormancy_below_a_parent() }
}

#[test]
fn they_hold_when_roots_start_commands_once_earlier_engines_are_quiet() {
    let hazards = [Hazard::RootCrash, Hazard::PowerLoss, Hazard::Freeze, Hazard::Partition].into();
    let tally = assert_all_pass(0..SEEDS / 10, &Options { hazards, ..served() }, "# with this test's program");
    for event in
        ["earlier roots found quiet", "inquiries after several roots", "silences that count", "commands thawed"]
    {
        assert!(tally.contains_key(event), "no seed reached `{event}`");
    }
    assert_all_pass(0..SEEDS / 10, &Options { is_served: true, ..Options::default() }, "--served");
}

#[test]
fn they_hold_when_runs_are_parked() {
    let tally = assert_all_pass(0..SEEDS / 10, &Options { meets_crowds: true, ..Options::default() }, "--crowds");
    assert!(tally.contains_key("runs parked"));
}

#[test]
fn a_wrong_word_that_earlier_engines_are_quiet_is_caught() {
    for plant in [Plant::HastyQuiet, Plant::QuietOfLastRoot, Plant::EarlyPulse] {
        let options = Options { dormancy: false, ..served() };
        assert_caught_with(options, plant, &[Hazard::RootCrash], Check::Lease, "two attempts at once");
    }
}

#[test]
fn an_orphan_that_is_not_frozen_is_caught() {
    assert_caught_with(
        dormancy_below_a_parent(),
        Plant::UnfrozenOrphans,
        &[Hazard::RootCrash],
        Check::Lease,
        "ran without a lease",
    );
}

#[test]
fn a_thaw_after_a_later_start_is_caught() {
    let hazards = [Hazard::RootCrash, Hazard::Partition];
    assert_caught_with(dormancy_below_a_parent(), Plant::UnspentTokens, &hazards, Check::Thaw, "a later start");
}

#[test]
fn a_thaw_after_a_cancel_is_caught() {
    let hazards = [Hazard::RootCrash, Hazard::Cancel];
    assert_caught_with(dormancy_below_a_parent(), Plant::UnspentTokens, &hazards, Check::Thaw, "a cancel");
}

#[test]
fn output_that_mixes_attempts_is_caught() {
    assert_caught_with(
        dormancy_below_a_parent(),
        Plant::RestartUnderTape,
        &[Hazard::RootCrash],
        Check::Outputs,
        "wrong bytes",
    );
}

#[test]
fn a_thaw_on_equal_bytes_from_another_attempt_is_caught() {
    let program = r#"treatment main(dir: String, out: String) {
  let migrate = exec(["migrate", "prelude=600", "differs_from=0"])
  let test = exec(["test", "follows=migrate", "works_ms=15000"], after: [migrate]) on engine()
  concat(test.stdout, migrate.stdout) | write("{out}/a")
}
"#;
    let options = Options { program: Some(Generated::written(program)), ..dormancy() };
    assert_caught_with(options, Plant::IgnoredStamps, &[Hazard::RootCrash], Check::Outputs, "never passed");
}

#[test]
fn a_mangled_message_crashes_nothing_and_one_that_is_refused_costs_only_time() {
    let mut options = Options { mangled_runs: 8, ..Options::default() };
    options.recipe.steps_max = 8;
    let tally = assert_all_pass(0..MANGLED_SEEDS, &options, "--size 8 --mangle 8");
    let refused = tally["lies refused"];
    assert!(refused > MANGLED_SEEDS, "only {refused} were refused");
}

#[test]
fn a_run_that_stays_busy_for_ever_is_caught() {
    assert_caught_with(Options::default(), Plant::EndlessLogs, &[], Check::Liveness, "circles");
}

#[test]
fn stream_data_may_arrive_in_any_order() {
    let options = Options { overtaking: true, ..Options::default() };
    assert_all_pass(0..SEEDS / 10, &options, "--overtaking");
}

#[test]
fn a_lost_live_command_whose_input_has_since_failed_is_not_skipped() {
    assert_eq!(simulate(311_183_525, &Options::default(), None).failure, None);
}

/// After a resume `all` reports a cut from old checkpoints, and `x` runs again and is settled. Then `all` is needed again.
#[test]
fn a_cut_of_an_earlier_attempt_does_not_undo_a_settled_command() {
    let program = r#"treatment main(dir: String, out: String) {
    let all = { 
      let x = exec(["x", "prelude=50", "differs_from=0", "works_ms=200"]).stdout
      (a: x, n: x | count(), b: exec(["y", "prelude=20", "differs_from=0", "works_ms=1500"]).stdout, c: random_bytes(200))
    } on engine()
    all.b | append("{out}/b")
    "{all.n}" | bytes() | write("{out}/n")
    concat(all.a, all.c) | exec(["slow", "prelude=3", "works_ms=3000"]) on engine() | write("{out}/a")
}
"#;
    let options = Options { program: Some(Generated::written(program)), ..Options::default() };
    assert_eq!(simulate(226, &options, None).failure, None);
}
