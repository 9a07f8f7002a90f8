//! A run whose turn for an engine is far off waits without a root.

use offshoot_core::{Status, Time};
use offshoot_sim::Story;

fn story(program: &str) -> Story {
    crate::story(program).among_crowds()
}

#[test]
fn a_run_is_parked_once_for_its_first_engine_and_the_next_root_waits_out_no_lease() {
    story(r#"exec(["work"]) on engine() | write("data")"#).tell(|run| {
        run.crowd_out(true);
        run.wait_ms(50_000);
        assert_eq!(run.count("runs parked"), 1);
        let freed_at = run.now();
        run.crowd_out(false);
        run.until(|run| run.successes("work") == 1);
        assert!(run.now() < freed_at + Time::from_secs(2));
    });
}

#[test]
fn its_deadline_counts_from_when_it_first_asked() {
    let deadline = Time::from_secs(30);
    story(r#"exec(["work"]) on engine() | write("data")"#).with(move |it| it.weather.deadline = Some(deadline)).tell(
        |run| {
            run.crowd_out(true);
            run.until(|run| !run.outcomes().is_empty());
            assert_eq!((run.count("runs parked"), run.outcomes()[0].status), (1, Status::NoEngine));
            assert!((deadline..deadline + Time::from_secs(1)).contains(&run.now()), "{:?}", run.now());
            run.crowd_out(false);
        },
    );
}

#[test]
fn it_is_parked_between_stages_only_if_what_has_finished_is_settled() {
    for (bytes_a_second, parked) in [(5_000_000, 1), (1, 0)] {
        let story = story(
            r#"
            let built = exec(["build", "works_ms=3000", "prelude=600", "differs_from=0"]) on engine()
            built.stdout | exec(["pack"], after: [built.status]) on engine(tags: ["gpu"]) | write("data")
            "#,
        );
        story.with(move |it| it.settings.limits.copy_bytes_a_worked_second = bytes_a_second).tell(|run| {
            run.until(|run| run.running("build") == 1);
            run.crowd_out(true);
            run.wait_ms(50_000);
            assert_eq!(run.count("runs parked"), parked);
            run.crowd_out(false);
            run.finish();
            assert_eq!(run.most_starts(), 1);
        });
    }
}

#[test]
fn it_keeps_its_root_while_a_command_runs_there() {
    story(r#"exec(["make", "works_ms=40000"]) | exec(["use"]) on engine() | write("data")"#).tell(|run| {
        run.crowd_out(true);
        run.wait_ms(35_000);
        assert_eq!(run.count("runs parked"), 0);
        run.crowd_out(false);
    });
}
