//! A second run starts the longest chain first. Every checker is on, so results keep their order and their bytes.

use crate::story;
use offshoot_sim::{Hazard, Learning, Scene, Story};
use std::cell::Cell;

/// On 4 slots these take 9 s in order, and 6 s with the last first.
fn skewed(prefix: &str, command: &str, place: &str, options: &str) -> Story {
    story(&format!(
        r#"{prefix}
        range(16) | each(n => exec(["work-{{n}}", "prelude=70", "differs_from=9", "works_ms={{if n == 15 {{ 6000 }} else {{ 1000 }}}}"{command})
            {place}, {options}) | write("data")"#
    ))
}

/// With the most commands that may run at once checked on the way.
fn seconds_to_end(run: &mut Scene<'_>, at_once: usize) -> f64 {
    run.until(|run| {
        assert!(run.processes().len() <= at_once);
        !run.outcomes().is_empty()
    });
    run.now().as_secs_f64()
}

const PLACES: [(&str, &str, &str); 5] = [
    ("", "", "width: 4"),
    ("", "on engine()", "width: 4"),
    ("", "on pool(size: 4)", "width: 4"),
    ("", "on pool(size: 2, slots: 2)", r#"width: 99, label: n => "n{n}""#),
    ("let workers = pool(size: 4)", "on workers", "width: 4"),
];

#[test]
fn the_longest_item_starts_first_and_the_first_output_is_no_later() {
    for (prefix, place, options) in PLACES {
        skewed(prefix, "]", place, options).tell_once(|run| assert!(seconds_to_end(run, 4) > 9.0));
        skewed(prefix, "]", place, options).learning(Learning::Truth).tell(|run| {
            run.until(|run| run.successes("work-0") == 1);
            assert!(run.now().as_secs_f64() < 1.5);
            assert!(seconds_to_end(run, 4) < 6.5, "{place}");
        });
    }
}

#[test]
fn items_whose_order_shows_outside_keep_it() {
    for (command, options) in
        [(r#", "once=1"], once: true"#, "width: 4"), ("]", "width: 1"), ("]", "width: 4, stop_early: true")]
    {
        skewed("", command, "on engine()", options).learning(Learning::Truth).tell_once(|run| {
            run.until(|run| run.starts("work-15") == 1);
            assert_eq!(run.starts("work-11"), 1);
        });
    }
}

/// The last four are a chain. Each is shorter than any other item.
fn graph(options: &str) -> Story {
    story(&format!(
        r#"range(16) | each((n, before) => before | each(f => f.data)
            | exec(["work-{{n}}", "prelude=70", "differs_from=9", "works_ms={{if n < 12 {{ 1100 }} else {{ 1000 }}}}"]) on pool(size: 4)
            | file("{{n}}"), label: n => "{{n}}", after: n => if n > 12 {{ ["{{n - 1}}"] }} else {{ [] }}, {options})
            | each(f => f.data) | write("data")"#
    ))
}

#[test]
fn the_longest_chain_starts_first() {
    for options in ["width: 4", "width: 16"] {
        graph(options).tell_once(|run| assert!(seconds_to_end(run, 4) > 7.0));
        graph(options).learning(Learning::Truth).tell(|run| assert!(seconds_to_end(run, 4) < 5.6));
    }
}

#[test]
fn a_wrong_history_costs_only_time() {
    use Hazard::*;
    let hazards = [Kill, Vanish, Freeze, Drain, RootCrash, LostCommand, SmallSpool];
    for (prefix, place, options) in PLACES {
        skewed(prefix, "]", place, options).learning(Learning::Nonsense).weathers(&hazards, 20);
    }
    graph("width: 3").learning(Learning::Nonsense).weathers(&hazards, 20);
    graph("width: 16").learning(Learning::Nonsense).weathers(&hazards, 20);
}

#[test]
fn a_weight_needs_no_earlier_run_and_overrules_one() {
    for (prefix, place, options) in PLACES {
        for learning in [Learning::Nothing, Learning::Nonsense] {
            let options = format!("{options}, weight: n => if n == 15 {{ 0.006 }} else {{ 0.001 }}");
            skewed(prefix, "]", place, &options).learning(learning).tell_once(|run| {
                run.until(|run| run.successes("work-0") == 1);
                assert!(run.now().as_secs_f64() < 1.5);
                assert!(seconds_to_end(run, 4) < 6.5, "{place}");
            });
        }
    }
    graph("width: 4, weight: n => 1").tell(|run| assert!(seconds_to_end(run, 4) < 5.6));
}

#[test]
fn a_weight_that_fails_or_is_absurd_costs_only_time() {
    use Hazard::*;
    for weight in ["9 / (n % 2)", "0 - n", "1e300 * to_float(n)"] {
        let options = format!("width: 4, weight: n => {weight}");
        skewed("", "]", "on pool(size: 4)", &options).weathers(&[Kill, Drain, RootCrash, SmallSpool], 6);
    }
}

const SKEWED: &str = r#"range(16) | each(n => exec(["work-{k}-{n}", "prelude=70", "differs_from=9",
    "works_ms={if n == 15 - k { 6000 } else { 1000 }}"]) PLACE, width: 4)"#;

#[test]
fn an_each_inside_another_or_on_another_engine_learns_too() {
    let around = [
        r#"range(2) | each(k => EACH, width: 2)"#,
        r#"let k = 0
        { EACH } on engine()"#,
        r#"range(2) | each(k => { EACH } on engine(), width: 2)"#,
        r#"let k = 0
        { { EACH } on engine() } on engine()"#,
    ];
    for (around, place) in around.into_iter().zip(["on engine()", "on pool(size: 4)", "", "on pool(size: 4)"]) {
        let program = format!(r#"{} | write("data")"#, around.replace("EACH", &SKEWED.replace("PLACE", place)));
        story(&program).tell_once(|run| assert!(seconds_to_end(run, 8) > 8.9));
        story(&program).learning(Learning::Truth).tell_once(|run| assert!(seconds_to_end(run, 8) < 6.5, "{around}"));
        story(&program).learning(Learning::Nonsense).weathers(&[Hazard::Kill, Hazard::RootCrash], 6);
    }
}

#[test]
fn files_start_by_their_weights() {
    let program = r#"random_bytes(1600, seed: 1) | chunks(100) | each(f => f.data
        | exec(["work-{to_int(f.path)}", "works_ms={if to_int(f.path) == 15 { 6000 } else { 1000 }}"]) on pool(size: 4),
        width: 4, weight: f => if to_int(f.path) == 15 { 6 } else { 1 }) | write("data")"#;
    story(program).tell(|run| assert!(seconds_to_end(run, 4) < 6.5));
    use Hazard::*;
    story(program).weathers(&[Kill, Vanish, Freeze, Drain, RootCrash, LostCommand, SmallSpool, PageLoss], 30);
}

/// Item 8 needs the results of all before it at once, which nearly fill the spool. The later ones are longer, and their
/// results are then in the way.
#[test]
fn results_that_came_early_do_not_overflow_a_spool_that_input_order_fits_in() {
    let program = r#"range(17) | each((n, before) => before | each(f => f.data) | take(if n == 8 { 1 } else { 0 })
        | exec(["work-{n}", "prelude={if n == 8 { 10 } else if n < 8 { 8000 } else { 5000 }}", "differs_from=0",
            "works_ms={if n > 8 { 1200 } else if n < 8 { 1000 } else { 10 }}"]) | file("{n}"),
        label: n => "{n}", after: n => if n == 8 { ["0", "1", "2", "3", "4", "5", "6", "7"] } else { [] }, width: 3)
        | each(f => f.data) | write("data")"#;
    for learning in [Learning::Nothing, Learning::Truth] {
        let story = story(program).learning(learning).with(|it| {
            (it.weather.spool_bytes, it.settings.limits.page_bytes) = (Some(80_000), 1000);
            (it.settings.limits.chunk_bytes_max, it.settings.limits.window_bytes_max) = (500, 1000);
        });
        story.tell_once(|run| {
            run.until(|run| !run.outcomes().is_empty());
            assert_eq!(run.outcomes()[0].status, offshoot_core::Status::Succeeded);
            assert_eq!(run.most_starts() > 1, learning == Learning::Truth);
        });
    }
}

/// The longest time for which fewer commands than `slots` ran while some had yet to start.
fn longest_idleness(run: &mut Scene<'_>, slots: usize, items: usize) -> std::time::Duration {
    let (since, longest) = (Cell::new(run.now()), Cell::new(std::time::Duration::ZERO));
    let was_idle = Cell::new(true);
    run.until(|run| {
        match was_idle.replace(run.processes().len() < slots) {
            true => longest.set(longest.get().max(run.now() - since.get())),
            false => since.set(run.now()),
        }
        (0..items).all(|n| run.starts(&format!("work-{n}")) > 0)
    });
    longest.get()
}

/// That leaves time for an engine to start, for items to be gathered, and for one to be asked back from a lane.
#[test]
fn no_slot_stays_idle_for_100_ms_beside_an_item_that_could_run() {
    let sources = [("range(40)", "", "n"), ("random_bytes(800, seed: 1) | chunks(20)", "n.data |", "to_int(n.path)")];
    for ((prefix, place, options), (items, input, n)) in
        PLACES.into_iter().flat_map(|it| sources.map(|source| (it, source)))
    {
        let length = format!("20 + {n} * 37 % 11 * {n} * 37 % 11 * if {n} % 13 == 12 {{ 400 }} else {{ 60 }}");
        for (weight, learning) in [
            ("", Learning::Nothing),
            ("", Learning::Nonsense),
            (&*format!(", weight: n => {length}"), Learning::Nothing),
        ] {
            let program = format!(
                r#"{prefix}
                {items} | each(n => {input} exec(["work-{{{n}}}", "works_ms={{{length}}}"]) {place}, {options}{weight}) | write("data")"#
            )
            .replace(r#""n{n}""#, &format!(r#""n{{{n}}}""#));
            story(&program).learning(learning).tell_once(|run| {
                let idle = longest_idleness(run, 4, 40);
                assert!(idle.as_millis() < 100, "{idle:?} in {program}");
            });
        }
    }
}

/// Four chains of three, of uneven lengths, on a pool with slots to spare.
#[test]
fn an_item_runs_on_the_free_engine_that_has_its_input() {
    let program = r#"let built = range(12) | each((n, before) => {
            let made = exec(["work-{n}", "prelude=900", "head=900", "works_ms={100 + n * 170}"], files: before, keep: ["kept*"]) on pool(size: 8)
            made.files
        }, label: n => "{n}", after: n => if n > 3 { ["{n - 4}"] } else { [] }, width: 8)
        exec(["sum"], files: built) on engine() | write("data")"#;
    story(program).with(|it| it.settings.limits.lend_bytes_min = 1).tell(|run| {
        run.until(|run| !run.outcomes().is_empty());
        let hosts = |n: u64| run.hosts(&format!("built[{n}]/made/exec"));
        // Word that a result has ended may pass word that its slot is free, and no item waits for a place.
        let near = (4..12).filter(|&n| hosts(n).len() == 1 && hosts(n) == hosts(n - 4)).count();
        assert!(near >= 6, "{near} of 8");
    });
}

/// The last four have more output than the spool takes, so they can't finish before their turn.
#[test]
fn items_that_passed_others_jam_a_pool_only_once() {
    let (unnamed, named) = (("", "pool(size: 3)"), ("let workers = pool(size: 3)\n", "workers"));
    for ((declared, pool), width) in [(unnamed, 3), (unnamed, 6), (named, 6)] {
        let program = format!(
            r#"{declared}random_bytes(3000, seed: 1) | chunks(100) | each(f => f.data | exec(["work-{{to_int(f.path)}}", "works_ms=100",
                "prelude={{if to_int(f.path) > 25 {{ 100000 }} else {{ 10 }}}}"]) on {pool},
                width: {width}, weight: f => if to_int(f.path) > 25 {{ 100 }} else {{ 1 }}) | write("data")"#
        );
        let story = story(&program).with(|it| {
            (it.weather.spool_bytes, it.settings.limits.page_bytes) = (Some(20_000), 1000);
            (it.settings.limits.chunk_bytes_max, it.settings.limits.window_bytes_max) = (500, 1000);
            it.settings.limits.buffer_bytes = 20_000;
        });
        story.tell(|run| {
            run.until(|run| !run.outcomes().is_empty());
            assert_eq!(run.outcomes()[0].status, offshoot_core::Status::Succeeded);
            assert_eq!(run.most_starts(), 2);
            assert!(run.now().as_secs() < 20);
        });
    }
}
