//! How a run ends, and what it says of its engines and failures.

use crate::story;
use offshoot_core::{Event, Outcome, Status};
use offshoot_sim::Hazard;

const NEST: &str = r#"
    let outer = { let inner = { exec(["work", "prelude=100", "differs_from=0"]) } on engine(); inner } on engine()
    outer | write("data")
"#;

#[test]
fn a_subgraphs_attempts_count_its_own_losses_and_those_above_it() {
    story(NEST).tell(|run| {
        run.keep_running("work");
        for (starts, victim) in [(1, "outer/inner"), (2, "outer")] {
            run.until(|run| run.starts("work") == starts);
            run.wait_ms(20);
            let engine = run.host(victim);
            run.kill(engine);
        }
        run.wait_ms(200);

        assert_eq!((run.attempts("outer"), run.attempts("outer/inner")), (vec![1, 2], vec![1, 2, 3]));
        assert_eq!(run.engines_lost(), 3);
    });
}

#[test]
fn a_subgraph_that_loses_as_many_engines_as_it_may_fails_the_run() {
    story(NEST).with(|it| it.settings.attempts = 2).tell(|run| {
        run.keep_running("work");
        for starts in 1..=2 {
            run.until(|run| run.starts("work") == starts);
            run.wait_ms(20);
            let engine = run.host("outer/inner");
            run.kill(engine);
        }

        assert_eq!(run.await_ending(Status::Failed).subgraph.as_deref(), Some("outer/inner"));
    });
}

#[test]
fn a_cancel_sends_every_engine_away_at_once() {
    story(NEST).tell(|run| {
        run.keep_running("work");
        run.until(|run| run.staged("data") == 100);
        run.wait_ms(20);
        let began = run.now();
        run.strike(Hazard::Cancel, run.root());
        run.until(|run| !run.outcomes().is_empty());
        let finished = run.events().iter().filter(|event| matches!(event, Event::EngineFinished { .. })).count();
        run.until(|run| run.running("work") == 0);

        assert_eq!((finished, (run.now() - began).as_secs()), (2, 0));
    });
}

#[test]
fn finally_waits_for_the_commands_of_engines_that_are_slow_to_go() {
    let finally = r#"treatment finally(out: String) { exec(["clean"]) }"#;
    for is_lost in [false, true] {
        story(&format!("{finally} --- {NEST}")).tell(|run| {
            run.keep_running("work");
            run.until(|run| run.staged("data") == 100);
            run.wait_ms(20);
            let (outer, inner) = (run.host("outer"), run.host("outer/inner"));

            // The command's engine is let go, or given up with its parent, and doesn't hear of it.
            run.hold_messages(run.root(), inner);
            run.hold_messages(outer, inner);
            if is_lost {
                run.kill(outer)
            } else {
                run.hand_off("inner")
            }
            run.wait_ms(200);
            run.strike(Hazard::Cancel, run.root());
            run.until(|run| run.starts("clean") == 1);

            assert_eq!(run.running("work"), 0);
        });
    }
}

#[test]
fn a_run_that_kept_going_lists_its_first_failures_and_counts_the_rest() {
    for (items, ending) in [(1, "status 1"), (2, "each[1]/exec: the command ended with status 1"), (103, "and 3 more")]
    {
        story(&format!(r#"range({items}) | each(n => exec(["item{{n}}", "failures=1000"]), keep_going: true)"#)).tell(
            |run| {
                let Outcome { message, exit_code, .. } = run.await_ending(Status::Failed);

                assert_eq!(message.starts_with(&format!("{items} steps failed")), items > 1, "{message}");
                assert!(message.ends_with(ending) && exit_code == Some(1), "{message}");
            },
        );
    }
}

#[test]
fn a_cancelled_run_gives_back_every_engine() {
    story(NEST).tell(|run| {
        run.keep_running("work");
        run.until(|run| run.staged("data") == 100);
        run.strike(Hazard::Cancel, run.root());
        run.await_ending(Status::Cancelled);
    });
}

#[test]
fn an_engine_that_is_lost_with_its_parent_is_said_to_be() {
    story(NEST).tell(|run| {
        run.keep_running("work");
        let (outer, inner) = (run.host("outer"), run.host("outer/inner"));
        run.kill(outer);
        run.wait_ms(100);

        let lost = |engine, reason: &str| run.events().contains(&Event::EngineLost { engine, reason: reason.into() });
        assert!(lost(outer, "its process ended") && lost(inner, &format!("engine {outer} above it was lost")));
    });
}

#[test]
fn a_resume_goes_back_to_an_item_that_failed_although_later_ones_were_joined() {
    let item = r#"exec(["item{n}", "prelude=100", "differs_from=0", "failures={if n == 1 { 1 } else { 0 }}"])"#;
    for sink in ["", r#"| append("log")"#] {
        story(&format!("range(4) | each(n => {item}, keep_going: true) {sink}")).tell(|run| {
            run.keep_running("item3");
            run.until(|run| run.starts("item3") == 1);
            run.wait_ms(200);
            run.kill(run.root());
            run.finish();

            assert_eq!(run.successes("item1"), 1);
        });
    }
}

#[test]
fn a_search_fails_with_an_item_that_its_reader_needs() {
    let item = r#"if n < 1 { exec(["try{n}", "prelude=10"], repeatable: true) | sha256() } else { fail("unneeded") }"#;
    story(&format!(r#"range(9) | each(n => {{ {item} }}, stop_early: true) | take(3) | unlines() | write("found")"#))
        .tell(|run| {
            let outcome = run.await_ending(Status::Failed);

            assert!(outcome.message.ends_with("unneeded") && run.acknowledged("found") <= 65, "{outcome:?}");
        });
}

#[test]
fn a_joined_stream_ends_at_its_first_failed_item() {
    let item = r#"if n == 1 { fail("odd") } else { random_bytes(40, seed: n) }"#;
    story(&format!(
        r#"let tried = try {{ range(3) | each(n => {{ {item} }}, width: 3) }}; tried.value | write("data")"#
    ))
    .tell(|run| {
        run.finish();

        assert_eq!(run.acknowledged("data"), 40);
    });
}

#[test]
fn a_command_is_heard_of_although_its_engines_release_overtakes_all_word_of_it() {
    story(r#"let outer = { let inner = exec(["work"]) on engine(); 0 } on engine(); exec(["rest"])"#).tell(|run| {
        run.keep_running("rest");
        let (inner, root) = (2, run.root());
        run.until(|run| run.starts("work") == 1);
        run.hold_messages(inner, root);
        // In some tellings it logs, and then it waits for the root.
let late = run.now() + std::time::Duration::from_millis(50);
run.until(|run| run.now() > late || run.events().contains(&Event::EngineFinished { engine: inner }));
        run.release_messages(inner, root);
        run.finish();

        let is_its_end = |event: &&Event| matches!(event, Event::CommandFinished { engine, exit_code: Some(0), .. } if *engine == inner);
        assert_eq!(run.events().iter().filter(is_its_end).count(), 1);
    });
}

#[test]
fn a_command_that_may_race_is_heard_of_although_it_is_moved_before_any_word_of_it() {
    story(r#"let work = exec(["work"], duplicate: true) on engine()"#).tell(|run| {
        run.keep_running("work");
        let (first, root) = (1, run.root());
        run.until(|run| run.starts("work") == 1);
        run.hold_messages(first, root);
        run.hand_off("work");
        run.until(|run| run.events().contains(&Event::EngineFinished { engine: first }));
        run.release_messages(first, root);
        run.wait_ms(100);

        let is_its_end = |event: &&Event| matches!(event, Event::CommandFinished { engine, .. } if *engine == first);
        assert_eq!(run.events().iter().filter(is_its_end).count(), 1);
    });
}
