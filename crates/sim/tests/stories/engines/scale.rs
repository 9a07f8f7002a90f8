//! The work for each engine, item and loss doesn't grow with the run. Work is counted: messages, and looks at the
//! collections that hold engines, hand-offs, readers, frames and items.

use crate::story;
use offshoot_core::{Event, Limits};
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
    assert_even_with_longer_lease(1, program, script);
}

fn assert_even_with_longer_lease(
    times: u32,
    program: impl Fn(usize) -> String,
    script: impl Fn(&mut Scene<'_>, usize, Lap<'_>),
) {
    let [small, large] = [SMALL, LARGE].map(|engines| {
        let work = |messages| [looks()[0], looks()[1], looks()[2], messages];
        let laps = RefCell::new(vec![("", work(0))]);
        let story = story(&program(engines)).with(move |it| {
            it.settings.limits = Limits::new(1 << 30, 1 << 30);
            it.settings.lease *= times;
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
        assert!((0..4).all(|at| large[at] <= small[at] * GROWTH_MAX), "{phase} grows");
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

/// They all doubt the holder, and some leave their line for it.
#[test]
fn readers_that_wait_for_a_busy_root() {
    /// Readers in a long line wait this many times as long as others before they do.
    const SLOWNESS: u32 = 8;
    let program = |n| {
        format!(
            r#"{LEAF} --- let input = concat(exec(["gate"]), random_bytes(100000))
        range({n}) | each(n => leaf(n, input) on engine(), width: {n}) | write("data")"#
        )
    };
    assert_even_with_longer_lease(SLOWNESS, program, |run, _, lap| {
        run.keep_running("gate");
        run.wait_ms(5000);
        lap(run, "starting");
        run.let_exit("gate");
        run.until(|run| run.sent_bytes(run.root()) > 50_000);
        run.engines().into_iter().step_by(2).for_each(|engine| run.freeze(engine));
        run.occupy_root();
        run.wait_ms(2500 * u64::from(SLOWNESS));
        run.thaw(run.root());
        run.wait_ms(500 * u64::from(SLOWNESS));
        lap(run, "catching up");
    });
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
