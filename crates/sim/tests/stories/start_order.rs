//! A second run starts the longest chain first. Every checker is on, so results keep their order and their bytes.

use crate::story;
use offshoot_sim::{Hazard, Learning, Scene, Story};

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
