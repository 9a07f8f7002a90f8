//! A build that is made again takes back only the items that took its files.

mod full_lineage;

use crate::story;
use offshoot_core::EngineId;
use offshoot_sim::generate::packing;
use offshoot_sim::{Conditions, Hazard, Scene, Story};

const BUILDS: u32 = 24;
const PACKS: u32 = 12;

/// Nothing is settled, and nearly all travels by reference.
fn lend(it: &mut Conditions<'_>) {
    let limits = &mut it.settings.limits;
    (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.buffer_bytes) = (1, 4, 1 << 20);
}

/// The main job. Its builds' bytes and lengths differ between attempts.
fn main_job(width: u32, condition: &str) -> Story {
    job_with(width, condition, r#""differs_from=0""#, "stdout")
}

fn job_with(width: u32, condition: &str, variation: &str, result: &str) -> Story {
    story(&format!(
        r#"
        let workers = pool(size: 4)
        let built = range({BUILDS}) | each(n => {{
            let made = exec(["build{{n}}", "prelude=100", {variation}, "works_ms=100"])
            (files: made.stdout | file("{{n % {PACKS}}}/{{n}}"), log: made.stderr | take(8))
        }} on workers, width: 4)
        let packed = range({PACKS}) | each(n => {{
            let mine = built.files | filter(f => {condition})
            let packed = exec(["pack{{n}}", "differs_from=0", "works_ms=300"], files: mine) on workers
            packed.{result}
        }}, width: {width})
        packed | write("packs")
        built.log | write("log")
        "#
    ))
    .with(|mut it| lend(&mut it))
}

const BY_KEY: &str = r#"parent(f.path) == "{n}""#;

fn number(name: &str, stage: &str) -> Option<u32> {
    name.strip_prefix(stage)?.parse().ok()
}

fn takes_files_of(name: &str, other: &str) -> bool {
    number(name, "pack").zip(number(other, "build")).is_some_and(|(pack, build)| build % PACKS == pack)
}

fn host_of(run: &mut Scene<'_>, command: &str) -> EngineId {
    run.until(|run| run.running(command) == 1);
    run.place_of(command).expect("it is running")
}

fn started_again(run: &Scene<'_>, stage: &str, count: u32) -> Vec<u32> {
    (0..count).filter(|n| run.starts(&format!("{stage}{n}")) > 1).collect()
}

#[test]
fn a_late_loss_costs_only_the_packs_of_the_lost_builds() {
    for condition in [BY_KEY, r#"starts_with(f.path, "{n}/")"#] {
        main_job(4, condition).with_waits(takes_files_of).tell(|run| {
            let maker = host_of(run, "build11");
            run.until(|run| run.successes("pack1") > 0);
            run.kill(maker);
            run.finish();

            assert_eq!(run.starts("build11"), 2);
        });
    }
}

#[test]
fn a_lost_build_whose_pack_has_ended_is_not_made_again() {
    main_job(4, BY_KEY).tell(|run| {
        let maker = host_of(run, "build11");
        run.until(|run| (0..4).all(|n| run.successes(&format!("pack{n}")) > 0));
        run.wait_ms(50);
        run.kill(maker);
        run.finish();

        let again = started_again(run, "build", BUILDS);
        assert!(again.contains(&11) && again.iter().all(|n| n % PACKS >= 4), "{again:?}");
    });
}

#[test]
fn other_packs_start_and_end_while_a_build_is_made_again() {
    main_job(8, BY_KEY).with_waits(takes_files_of).tell(|run| {
        let maker = host_of(run, "build9");
        run.until(|run| run.successes("build9") > 0);
        run.keep_running("build9");
        run.until(|run| (0..BUILDS).all(|n| run.successes(&format!("build{n}")) > 0) && run.running("pack0") > 0);
        run.wait_ms(20);
        run.kill(maker);
        run.wait_ms(5000);

        let lost = started_again(run, "build", BUILDS);
        let spared = Vec::from_iter((0..PACKS).filter(|pack| lost.iter().all(|build| build % PACKS != *pack)));
        assert!(run.running("build9") == 1 && spared.len() > 2, "{lost:?}");
        assert!(spared.iter().all(|n| run.successes(&format!("pack{n}")) > 0), "{spared:?}");
    });
}

/// Packs 1 and 11 both take the files of build 11. The first has long been joined, and the bytes don't tell.
#[test]
fn a_joined_pack_goes_back_by_itself_although_its_build_gives_the_same_bytes() {
    let condition = r#"parent(f.path) == "{n}" || n == 1 && f.path == "11/11""#;
    job_with(4, condition, r#""same_length=1""#, "stdout | sha256() | bytes() | take(3)").tell(|run| {
        run.until(|run| (0..4).all(|n| run.successes(&format!("pack{n}")) > 0));
        run.wait_ms(50);
        run.engines().into_iter().for_each(|engine| run.kill(engine));
        run.finish();

        assert_eq!(run.starts("build11"), 2);
        assert_eq!(started_again(run, "pack", 4), [1]);
    });
}

/// Which pack gets a build's second file differs between attempts.
#[test]
fn a_new_name_takes_back_those_that_it_matches() {
    let program = r#"
        let workers = pool(size: 3)
        let built = range(4) | each(n => {
            let made = exec(["build{n}", "prelude=100", "differs_from=0"])
            let digest = made.stdout | sha256() | bytes() | take(1) | collect()
            concat(made.stdout | file("{n}/own"), made.stderr | file("{to_int(digest[0]) % 4}/from{n}"))
        } on workers, width: 3)
        range(4) | each(n => {
            exec(["pack{n}", "works_ms=300"], files: built | filter(f => parent(f.path) == "{n}")) on workers
        }, width: 1) | write("packs")
    "#;
    story(program).with(|mut it| lend(&mut it)).tell(|run| {
        run.until(|run| run.successes("pack1") > 0);
        run.engines().into_iter().for_each(|engine| run.kill(engine));
    });
}

/// The builds' files have been let go by then, since the packs have all ended.
#[test]
fn a_pack_that_is_lost_after_the_last_has_ended_costs_only_its_own_builds() {
    let program = r#"
        let workers = pool(size: 4)
        let built = range(24) | each(n => {
            exec(["build{n}", "prelude=100", "differs_from=0"]) on workers | file("{n % 12}/{n}")
        }, width: 4)
        let packed = range(12) | each(n => {
            let mine = built | filter(f => parent(f.path) == "{n}")
            exec(["pack{n}", "differs_from=0", "works_ms=100"], files: mine) on workers
        }, width: 4)
        let gate = exec(["gate"], after: [packed.status | count()]) on workers
        range(1) | each(n => packed.stdout | exec(["last"], after: [gate]) on workers) | write("last")
    "#;
    story(program).with(|mut it| lend(&mut it)).tell(|run| {
        run.keep_running("gate");
        let maker = host_of(run, "pack5");
        run.until(|run| run.running("gate") == 1);
        run.wait_ms(100);
        run.kill(maker);
        run.finish();

        let (builds, packs) = (started_again(run, "build", BUILDS), started_again(run, "pack", PACKS));
        assert!(packs.contains(&5) && packs.len() <= 4, "{packs:?}");
        assert!(builds.iter().all(|build| packs.contains(&(build % PACKS))), "{builds:?}");
    });
}

/// Every pack has ended by then, so the `each` waits for nothing but the build, whose log was lost.
#[test]
fn a_pack_that_has_ended_goes_back_before_its_each_can_finish() {
    let program = r#"
        let workers = pool(size: 3)
        let built = range(2) | each(n => {
            let made = exec(["build{n}", "prelude=100", "differs_from=0"])
            (files: made.stdout | file("{n}/own"), log: made.stderr)
        } on workers, width: 2)
        let packed = range(2) | each(n => {
            exec(["pack{n}"], files: built.files | filter(f => parent(f.path) == "{n}")) on engine()
        }, width: 2)
        let gate = exec(["gate"]) on workers
        range(1) | each(n => exec(["last"], stdin: packed.stdout, pipes: (log: built.log), after: [gate]) on engine()) | write("all")
    "#;
    let wide_windows = |mut it: Conditions<'_>| {
        lend(&mut it);
        (it.settings.limits.window_bytes_min, it.settings.limits.window_bytes_max) = (4096, 4096);
    };
    story(program).with(wide_windows).tell(|run| {
        ["gate", "pack0"].into_iter().for_each(|command| run.keep_running(command));
        let maker = host_of(run, "build1");
        run.until(|run| run.successes("pack1") > 0);
        run.keep_running("build1");
        run.kill(maker);
        run.until(|run| run.running("build1") == 1);
        run.let_exit("pack0");
        run.wait_ms(100);
        run.let_exit("build1");
        run.wait_ms(100);

        assert_eq!([run.starts("pack0"), run.starts("pack1")], [1, 2]);
    });
}

#[test]
fn a_build_that_is_lost_with_its_pack_starts_before_that_has_a_slot() {
    let program = r#"
        let workers = pool(size: 1)
        let built = range(1) | each(n => { exec(["build{n}", "prelude=100", "differs_from=0"]) | file("{n}/own") } on workers)
        range(1) | each(n => exec(["pack{n}"], files: built | filter(f => parent(f.path) == "{n}")) on workers) | write("packs")
    "#;
    story(program).with(|mut it| lend(&mut it)).tell(|run| {
        run.keep_running("pack0");
        let host = host_of(run, "pack0");
        run.wait_ms(100);
        run.kill(host);
        run.until(|run| run.starts("build0") == 2);

        assert_eq!(run.starts("pack0"), 1);
    });
}

#[test]
fn the_job_ends_under_steady_losses() {
    main_job(4, BY_KEY).tell(|run| {
        run.until(|run| run.successes("pack0") > 0);
        run.kill_one_in_every(4, 350, 6000);
    });
}

/// `OFFSHOOT_PACKING_SEEDS=FROM..TO` gives others.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let given = std::env::var("OFFSHOOT_PACKING_SEEDS").ok();
    let range = given.as_ref().and_then(|it| it.split_once(".."));
    range.map_or(0..usual, |(from, to)| from.parse().unwrap()..to.parse().unwrap())
}

fn for_each_packing(usual: u64, tell: impl Fn(u64, Story, u64) + Sync) {
    let fails = |seed| {
        let program = packing(seed);
        let story = if seed % 4 == 3 { story(&program.body).with_dormancy() } else { story(&program.body) };
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| tell(seed, story, program.packs))).is_err()
    };
    let failed = Vec::from_iter(seeds(usual).filter(|&seed| fails(seed)));
    assert!(failed.is_empty(), "seeds {failed:?} failed, the first with\n{}", packing(failed[0]).body);
}

/// With little memory the stream is in the spool, and editions share its pages.
fn vary(mut it: Conditions<'_>, seed: u64) {
    lend(&mut it);
    let (mut dice, limits) = (fastrand::Rng::with_seed(!seed), &mut it.settings.limits);
    let mut one_of = |choices: &[u64]| choices[dice.usize(..choices.len())];
    (limits.buffer_bytes, limits.page_bytes) = (one_of(&[6000, 12_000, 30_000, 1 << 20]), one_of(&[64, 700, 4000]));
    (limits.work_bytes, limits.lend_bytes_min) = (one_of(&[512 << 10, 64 << 20, 64 << 20]), one_of(&[4, 4, 24]));
    (limits.copy_bytes_a_worked_second, limits.window_bytes_max) = (one_of(&[1, 1, 1, 600]), one_of(&[64, 2000]));
    it.timing.bulk *= one_of(&[1, 1, 8]) as u32;
    it.timing.overtaking = one_of(&[0, 1]) == 1;
    it.weather.page_loss_percent = one_of(&[0, 0, 0, 0, 5]);
}

#[test]
fn attempts_never_mix_in_random_packings_with_faults_among_the_packs() {
    use Hazard::*;
    for_each_packing(100, |seed, story, packs| {
        story.with(move |it| vary(it, seed)).tell_once(|run| {
            let mut dice = fastrand::Rng::with_seed(seed);
            let pack = format!("pack{}", dice.u64(..if seed % 3 == 0 { packs } else { packs.div_ceil(2) }));
            run.until(|run| run.successes(&pack) > 0);
            let mut may_crash = dice.u8(..5) == 0;
            for _ in 0..dice.u32(1..7) {
                let hazard = dice.choice([Kill, Kill, Kill, Kill, Kill, Vanish, Freeze, Partition, Leave, HandOff]);
                match dice.choice(run.engines()).zip(hazard) {
                    _ if !run.outcomes().is_empty() => return,
                    // A root that has just finished has no outcome yet.
                    _ if dice.u8(..3) == 0 && !run.processes().is_empty() && std::mem::take(&mut may_crash) => {
                        run.kill(run.root())
                    }
                    Some((engine, hazard)) => run.strike(hazard, engine),
                    None => {}
                }
                run.wait_ms(dice.choice([0, 0, 2, 10, 50, 120, 300]).expect("there are some"));
            }
        });
    });
}

#[test]
#[should_panic(expected = "packs of other builds ran again")]
fn open_bug_a_step_between_the_builds_and_the_filter_takes_every_pack_back() {
    let program = r#"
        let workers = pool(size: 4)
        let built = range(24) | each(n => {
            exec(["build{n}", "prelude=100", "differs_from=0", "works_ms=100"]) on workers | file("{n % 12}/{n}")
        }, width: 4) | under("all")
        range(12) | each(n => {
            exec(["pack{n}", "works_ms=300"], files: built | filter(f => parent(f.path) == "all/{n}")) on workers
        }, width: 4) | write("packs")
    "#;
    story(program).with(|mut it| lend(&mut it)).tell_once(|run| {
        let maker = host_of(run, "build11");
        run.until(|run| run.successes("pack5") > 0);
        run.kill(maker);
        run.finish();

        let builds = started_again(run, "build", BUILDS);
        let has_cause = |pack: &u32| builds.iter().any(|build| build % PACKS == *pack);
        assert!(started_again(run, "pack", 4).iter().all(has_cause), "packs of other builds ran again");
    });
}
