//! The work for each engine, item and loss doesn't grow with the run. Work is counted: messages, and looks at the
//! collections that hold engines, hand-offs, readers, frames and items.

use crate::story;
use offshoot_core::{EngineId, Event, Limits};
use offshoot_fleet::looks;
use offshoot_sim::{Hazard, Scene};
use std::cell::RefCell;

const SMALL: usize = 160;
const LARGE: usize = 640;
/// A scan for each event would give up to `LARGE / SMALL`.
const GROWTH_MAX: f64 = 1.5;

const LEAF: &str =
    r#"treatment leaf(n: Int, input: Stream<Byte>) -> Stream<Byte> { "{n} {input | count()}\n" | bytes() }"#;
const INPUT: &str = r#"let input = concat(random_bytes(100000), exec(["gate"]))"#;

/// Ends a phase of the story.
type Lap<'a> = &'a dyn Fn(&Scene<'_>, &'static str);

fn assert_even(program: impl Fn(usize) -> String, script: impl Fn(&mut Scene<'_>, usize, Lap<'_>)) {
    assert_growth(GROWTH_MAX, 1, program, script);
}

fn assert_growth(
    growth_max: f64,
    leases: u32,
    program: impl Fn(usize) -> String,
    script: impl Fn(&mut Scene<'_>, usize, Lap<'_>),
) {
    let [small, large] = [SMALL, LARGE].map(|engines| {
        let work = |messages| [looks()[0], looks()[1], looks()[2], messages];
        let laps = RefCell::new(vec![("", work(0))]);
        let story = story(&program(engines)).with(move |it| {
            it.settings.limits = Limits::new(1 << 30, 1 << 30);
            it.settings.lease *= leases;
        });
        story.tell_once(|run| {
            let lap = |run: &Scene<'_>, phase| laps.borrow_mut().push((phase, work(run.messages())));
            script(run, engines, &lap);
            run.finish();
            lap(run, "ending");
        });
        let each = |pair: &[(_, [u64; 4])]| {
            (pair[1].0, [0, 1, 2, 3].map(|at| (pair[1].1[at] - pair[0].1[at]) as f64 / engines as f64))
        };
        Vec::from_iter(laps.into_inner().windows(2).map(each))
    });
    println!(
        "looks, looks at readers, looks at frames and items, and messages for each engine:\n{small:.1?}\n{large:.1?}"
    );
    for ((phase, small), (_, large)) in small.into_iter().zip(large) {
        assert!((0..4).all(|at| large[at] <= small[at] * growth_max), "{phase} grows");
    }
}

/// All come up and wait for the gate, and a tenth of the leaves die in each way.
fn lose_a_tenth(run: &mut Scene<'_>, engines: usize, lap: Lap<'_>) {
    run.keep_running("gate");
    run.wait_ms(5000);
    lap(run, "starting");
    let leaves = Vec::from_iter(run.events().iter().filter_map(|event| match event {
        Event::EngineStarted { engine, subgraph, .. } if subgraph.ends_with("leaf") => Some(*engine),
        _ => None,
    }));
    assert_eq!(leaves.len(), engines);
    run.strike(Hazard::Status, run.root());
    run.wait_ms(5000);
    lap(run, "waiting");
    for (at, hazard, phase, wait_ms) in
        [(0, Hazard::Kill, "deaths", 2000), (1, Hazard::Vanish, "silent deaths", 12_000)]
    {
        leaves.iter().skip(at).step_by(10).for_each(|&engine| run.strike(hazard, engine));
        run.wait_ms(wait_ms);
        lap(run, phase);
        assert_eq!(run.engines_lost() as usize, (at + 1) * engines / 10);
    }
}

#[test]
fn children_of_the_root_that_share_an_input() {
    let program = |n| {
        format!(
            r#"{LEAF} --- {INPUT}
        range({n}) | each(n => leaf(n, input) on engine(), width: {n}) | write("data")"#
        )
    };
    assert_even(program, lose_a_tenth);
}

#[test]
fn a_tree_that_shares_an_input() {
    let program = |n: usize| {
        format!(
            r#"{LEAF}
        treatment branch(b: Int, input: Stream<Byte>) -> Stream<Byte> {{
            range(10) | each(n => leaf(b * 10 + n, input) on engine(), width: 10)
        }}
        --- {INPUT}
        range({0}) | each(b => branch(b, input) on engine(), width: {0}) | write("data")"#,
            n / 10
        )
    };
    assert_even(program, lose_a_tenth);
}

#[test]
fn a_pool_that_shares_an_input() {
    let program = |n| {
        format!(
            r#"{LEAF} --- {INPUT}
        range({n}) | each(n => leaf(n, input) on pool(size: {n}), width: {n}) | write("data")"#
        )
    };
    assert_even(program, lose_a_tenth);
}

#[test]
fn an_input_is_not_cut_finer_for_having_more_readers() {
    let [few, many] = [10, 300].map(|n| {
        let program = format!(
            r#"{LEAF} --- let input = random_bytes(3000000)
        range({n}) | each(n => leaf(n, input) on engine(), width: {n}) | write("data")"#
        );
        let messages = std::cell::Cell::new(0);
        story(&program).with(|it| it.settings.limits = Limits::new(256 << 20, 1 << 30)).tell_once(|run| {
            run.finish();
            messages.set(run.messages());
        });
        messages.get() as f64 / f64::from(n)
    });
    assert!(many <= few * GROWTH_MAX, "{few} messages for each engine became {many}");
}

fn gated_readers(n: usize) -> String {
    format!(
        r#"{LEAF} --- let input = concat(exec(["gate"]), random_bytes(100000))
        range({n}) | each(n => leaf(n, input) on engine(), width: {n}) | write("data")"#
    )
}

fn freeze_half_and_occupy_root(run: &mut Scene<'_>, lap: Lap<'_>, milliseconds: u64) {
    run.keep_running("gate");
    run.wait_ms(5000);
    lap(run, "starting");
    run.let_exit("gate");
    run.until(|run| run.sent_bytes(run.root()) > 50_000);
    run.engines().into_iter().step_by(2).for_each(|engine| run.freeze(engine));
    run.occupy_root();
    run.wait_ms(milliseconds);
    run.thaw(run.root());
}

/// More of the larger run's readers are near the holder, and finish early. So no moment cuts both runs at the same
/// progress, and the rest of the story is one phase, with half the usual room to grow.
#[test]
fn readers_that_wait_for_a_busy_root() {
    assert_growth(1.25, 1, gated_readers, |run, _, lap| {
        freeze_half_and_occupy_root(run, lap, 2500);
        run.wait_ms(500);
    });
}

/// They all doubt the holder, and some leave their line for it. In a long line that takes 8 s.
#[test]
fn readers_that_doubt_a_busy_root() {
    assert_growth(GROWTH_MAX, 8, gated_readers, |run, _, lap| {
        freeze_half_and_occupy_root(run, lap, 20_000);
        run.wait_ms(500);
        lap(run, "catching up");
        run.wait_ms(3500);
    });
}

#[test]
fn readers_in_a_long_line_soon_go_round_dead_suppliers() {
    assert_long_line_ends_within_ms(3000, |run, leaf| run.kill(leaf));
}

#[test]
fn readers_in_a_long_line_soon_go_round_frozen_suppliers() {
    assert_long_line_ends_within_ms(7000, |run, leaf| run.freeze(leaf));
}

/// A tenth of the readers are harmed. Left to themselves, the others would wait 8 s for them.
fn assert_long_line_ends_within_ms(milliseconds: u64, harm: fn(&mut Scene<'_>, EngineId)) {
    for place in ["", "on engine()"] {
        let program = format!(
            r#"{LEAF}
        treatment source() -> Stream<Byte> {{ concat(exec(["gate"]), random_bytes(100000)) }}
        --- let input = source() {place}
        range({SMALL}) | each(n => leaf(n, input) on engine(), width: {SMALL}) | write("data")"#
        );
        story(&program).with(|it| it.settings.limits = Limits::new(1 << 30, 1 << 30)).tell(|run| {
            run.keep_running("gate");
            run.wait_ms(5000);
            let holder = run.place_of("gate").unwrap();
            let leaves = Vec::from_iter(run.engines().into_iter().filter(|&engine| engine != holder));
            run.let_exit("gate");
            run.until(|run| leaves.iter().filter(|&&leaf| run.sent_bytes(leaf) > 2000).count() >= 10);
            let alive = run.engines();
            leaves.iter().step_by(10).filter(|leaf| alive.contains(leaf)).for_each(|&leaf| harm(run, leaf));
            run.wait_ms(milliseconds);
            assert_eq!(run.outcomes().len(), 1, "{place}");
        });
    }
}

/// Each takes long enough for its output to be settled, while its `each` holds many others.
#[test]
fn commands_that_are_settled_one_by_one() {
    let program = |n: usize| {
        format!(
            r#"range({}) | each(n => exec(["work{{n}}", "prelude=10", "differs_from=0", "works_ms={{1000 + n * 37 % 3000}}"]) on pool(size: {n}), width: {n}) | exec(["pack"]) | write("data")"#,
            n * 2
        )
    };
    assert_even(program, |_, _, _| {});
}

#[test]
fn commands_that_wait_for_one_another() {
    let program = |n: usize| {
        format!(
            r#"range({}) | each(n => exec(["work{{n}}", "prelude=10", "differs_from=0", "works_ms={{1000 + n * 37 % 3000}}"]) on pool(size: {n}), label: n => "{{n}}", after: n => if n < {n} {{ [] }} else {{ ["{{n - {n}}}"] }}, width: {n}) | write("data")"#,
            n * 3
        )
    };
    assert_even(program, |_, _, _| {});
}

#[test]
fn commands_on_a_pool() {
    let program = |n: usize| {
        format!(
            r#"range({}) | each(n => exec(["work{{n}}", "works_ms={{200 + n % 97}}"]) on pool(size: {n}, slots: 2), width: {}) | write("data")"#,
            n * 8,
            n * 2
        )
    };
    assert_even(program, |_, _, _| {});
}
