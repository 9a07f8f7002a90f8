//! A `once` or `live` command that is healthy and protected survives any loss above it.
//!
//! Random seeds can't show that: their checker excuses the loss of such a command after any fault. Here each fault
//! strikes only when all that are running are protected, so none is excused.

use crate::story;
use offshoot_core::Status;
use offshoot_sim::{Dice, Hazard, Scene, over_seeds};

const DEPLOYS_MAX: u64 = 5;
/// Longer than a lease, a successor's start and the wait for a token.
const QUIET_MS: u64 = 45_000;

fn deploy(number: &str, options: &str) -> String {
    format!(r#"exec(["deploy{number}", "prelude=9", "once=1"], once: true{options})"#)
}

fn draw_pool(dice: &mut Dice) -> String {
    format!("pool(size: {}, slots: {}", dice.range(1..=3), dice.one_of([1, 1, 2]))
}

/// Deployments on a pool, with what may take their places: replays, earlier stages, readers, and one another.
fn draw_program(dice: &mut Dice) -> String {
    let own = format!("{}{})", draw_pool(dice), dice.one_of(["", "", r#", tags: ["t{n % 2}"]"#]));
    let place = dice.one_of(["few", "few", own.as_str(), own.as_str(), "engine()"]);
    let (count, width) = (dice.range(2..=DEPLOYS_MAX - 1), dice.range(1..=4));
    let other = |dice: &mut Dice| dice.one_of(["on few", "on few", "on engine()", ""]);
    let build = |dice: &mut Dice, name: &str| {
        let (time, option) = (dice.one_of([0, 300, 3000]), dice.one_of([r#"], repeatable: true"#, "]"]));
        format!(r#"exec(["{name}", "prelude=40", "works_ms={time}"{option})"#)
    };
    let after = dice.one_of(["", "", ", after: [base]"]);
    let item = match dice.range(0..=4) {
        0 => format!("({} {}) | {} on {place}", build(dice, "build{n}"), other(dice), deploy("{n}", after)),
        1 => format!("{{ {} | {} }} on {place}", build(dice, "build{n}"), deploy("{n}", after)),
        2 => format!("{{ {} on {own} }} on {place}", deploy("{n}", after)),
        _ => format!("{} on {place}", deploy("{n}", after)),
    };
    let mut body = format!("let few = {})\n", draw_pool(dice));
    if !after.is_empty() {
        body += &format!("let base = range(2) | each(n => {} on few)\n", build(dice, "base{n}"));
    }
    body += &format!("let all = range({count}) | each(n => {item}, width: {width})\n");
    let mut result = dice.one_of(["all", "all", "concat(all, bytes(\"end\"))"]).to_owned();
    if !after.is_empty() {
        result = format!("concat({result}, base)");
    }
    if dice.percent(60) {
        result = format!(r#"({result} | exec(["sum", "differs_from=0"]) {})"#, other(dice));
    }
    let rival = match dice.range(0..=3) {
        0 => Some(deploy(&(DEPLOYS_MAX - 1).to_string(), ", beside: [all]")),
        1 => Some(r#"exec(["hog", "prelude=9", "works_ms=150000"], check: false)"#.to_owned()),
        _ => None,
    };
    if let Some(rival) = rival {
        body += &format!("let rival = {rival} on few\n");
        result = format!("concat({result}, rival.stdout)");
    }
    format!("let parent = {{\n{body}{result}\n}} {}\nparent | write(\"out\")", dice.one_of(["", "on engine()"]))
}

fn deploys() -> impl Iterator<Item = String> {
    (0..DEPLOYS_MAX).map(|number| format!("deploy{number}"))
}

fn count_starts(run: &Scene<'_>) -> usize {
    deploys().map(|it| run.starts(&it)).sum()
}

fn wait_until_quiet(run: &mut Scene<'_>) {
    let mut before = None;
    while before.replace(count_starts(run)) != Some(count_starts(run)) {
        run.wait_ms(QUIET_MS);
    }
}

fn strike_above(run: &mut Scene<'_>, dice: &mut Dice) {
    let root = run.root();
    let parent = run.hosts("parent").pop().filter(|it| run.engines().contains(it));
    let victim = parent.filter(|_| dice.percent(50)).unwrap_or(root);
    match dice.range(0..=2) {
        0 => {
            run.freeze(victim);
            run.wait_ms(dice.range(11_000..=17_000));
            run.thaw(victim);
        }
        1 if victim != root => run.strike(Hazard::Vanish, victim),
        _ => run.kill(victim),
    }
}

fn assert_no_root_failed(run: &Scene<'_>, about: &str) {
    assert!(run.outcomes().iter().all(|it| it.status == Status::Succeeded), "{:?}\n{about}", run.outcomes());
}

/// `OFFSHOOT_FROZEN_SEEDS=FROM..TO` gives others.
#[test]
fn none_is_lost_in_random_programs() {
    let seeds = std::env::var("OFFSHOOT_FROZEN_SEEDS").unwrap_or("0..300".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let thaws = over_seeds(from.parse().unwrap()..to.parse().unwrap(), |seed| {
        std::panic::catch_unwind(|| count_thaws(seed)).map_err(|_| seed)
    });
    let failed = Vec::from_iter(thaws.iter().filter_map(|it| it.err()));
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    assert!(thaws.iter().flatten().sum::<u64>() > thaws.len() as u64);
}

fn count_thaws(seed: u64) -> u64 {
    let program = draw_program(&mut Dice::new(seed, "program"));
    let thaws = std::cell::Cell::new(0);
    story(&program).with_dormancy().tell_with(seed, |run| {
        let mut dice = Dice::new(seed, "faults");
        deploys().for_each(|it| run.keep_running(&it));
        wait_until_quiet(run);
        while run.outcomes().is_empty() {
            let running = Vec::from_iter(deploys().filter(|it| run.running(it) > 0));
            if !running.is_empty() && dice.percent(70) {
                let starts = count_starts(run);
                strike_above(run, &mut dice);
                run.wait_ms(dice.one_of([0, 0, 7_000, 9_000]) + dice.range(0..=3_000));
                if count_starts(run) == starts && run.has_root() && dice.percent(40) {
                    strike_above(run, &mut dice);
                }
                if dice.percent(70) {
                    wait_until_quiet(run);
                }
            }
            dice.pick(&running).into_iter().for_each(|it| run.let_exit(&it));
            wait_until_quiet(run);
        }
        assert_no_root_failed(run, &program);
        thaws.set(run.count("commands thawed"));
    });
    thaws.get()
}

#[test]
fn a_failure_that_comes_to_an_orphan_is_kept() {
    for option in ["once: true", "live: true", "live: true, restart: true"] {
        let deploy = format!(r#"exec(["deploy", "failures=1", "works_ms=12000"], {option}) on engine()"#);
        story(&deploy).with_dormancy().tell(|run| {
            run.until(|run| run.starts("deploy") == 1);
            run.wait_ms(11_000);
            run.kill(run.root());
            let outcome = run.await_ending(Status::Failed);
            assert_eq!((outcome.exit_code, run.starts("deploy")), (Some(1), 1), "{outcome:?}");
        });
    }
}

#[test]
fn one_is_thawed_at_whatever_moment_the_second_root_dies() {
    let program = format!("{} on engine() | write(\"out\")", deploy("0", ""));
    for micros in (0..12_000).step_by(250) {
        story(&program).with_dormancy().tell_once(|run| {
            run.keep_running("deploy0");
            wait_until_quiet(run);
            run.kill(run.root());
            run.until(|run| run.count("commands matched") == 1);
            let moment = run.now() + std::time::Duration::from_micros(micros);
            run.until(|run| run.now() >= moment);
            run.strike(Hazard::PowerLoss, run.root());
            run.finish();
            assert_no_root_failed(run, &format!("after {micros} µs"));
        });
    }
}

#[test]
fn a_root_that_gets_no_engine_leaves_it_to_the_next() {
    let program = format!("{} on engine() | xor(1) on engine() | write(\"out\")", deploy("0", ""));
    let deadline = std::time::Duration::from_secs(4);
    let story = story(&program).with_dormancy().with(move |it| it.weather.deadline = Some(deadline));
    story.tell(|run| {
        run.keep_running("deploy0");
        wait_until_quiet(run);
        run.set_capacity(0);
        run.kill(run.root());
        run.finish();
        let statuses = Vec::from_iter(run.outcomes().iter().map(|it| it.status));
        assert_eq!(statuses, [Status::NoEngine, Status::Succeeded]);
    });
}

#[test]
fn a_claim_whose_answer_was_never_sent_is_given_back() {
    story(&format!("{} on engine() | write(\"out\")", deploy("0", ""))).with(|it| it.timing.disk *= 500).tell(|run| {
        run.until(|run| run.is_saving_claim());
        run.kill(run.place_of("deploy0").unwrap());
        run.finish();
        assert_no_root_failed(run, "");
    });
}

#[test]
fn a_claim_that_its_engine_has_not_used_is_given_back() {
    story(&format!("{} on engine() | write(\"out\")", deploy("0", ""))).with(|it| it.timing.disk *= 500).tell(|run| {
        run.until(|run| run.is_saving_claim());
        run.lose("deploy0");
        run.finish();
        assert_no_root_failed(run, "");
    });
}

#[test]
fn one_leaves_the_only_place_to_the_rest_of_its_input() {
    story(&format!(
        r#"
        let rows = if exec(["gate", "works_ms=2000"]).status == 0 {{ exec(["rows", "prelude=9"]).stdout on engine() }} else {{ bytes("") }}
        concat(bytes("heading"), rows) | {} on engine() | write("out")
        "#,
        deploy("0", ", beside: [rows]")
    ))
    .with(|it| (it.weather.capacity, it.weather.deadline) = (Some(1), Some(std::time::Duration::from_secs(20))))
    .tell(|run| {
        run.finish();
        assert_no_root_failed(run, "");
    });
}

#[test]
fn one_starts_beside_a_producer_that_has_its_place() {
    story(&format!(
        r#"
        let few = pool(size: 1, slots: 2)
        let rows = exec(["rows", "prelude=900"], repeatable: true) on few
        rows | {} on few | write("out")
        "#,
        deploy("0", ", beside: [rows]")
    ))
    .with(|it| it.weather.capacity = Some(1))
    .tell(|run| {
        run.keep_running("rows");
        run.wait_ms(QUIET_MS);
        assert_eq!([run.running("rows"), run.starts("deploy0")], [1, 1]);
        run.let_exit("rows");
        run.finish();
        assert_no_root_failed(run, "");
    });
}

#[test]
fn a_reader_of_both_kinds_of_input_thaws_only_if_the_repeatable_command_does() {
    for (place, starts) in [("", 2), ("on engine()", 1)] {
        story(&format!(
            r#"
            let heading = exec(["heading", "prelude=9", "differs_from=0", "works_ms=3000"]) on engine()
            let rows = exec(["rows", "prelude=100", "works_ms=40000"], repeatable: true) {place}
            concat(heading, rows) | exec(["load", "differs_from=0"]) on engine() | write("out")
            "#
        ))
        .with_dormancy()
        .tell(|run| {
            run.wait_ms(15_000);
            run.kill(run.root());
            run.finish();
            assert_eq!(["heading", "rows", "load"].map(|it| run.starts(it)), [1, starts, starts]);
        });
    }
}
