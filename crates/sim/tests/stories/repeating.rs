//! Work runs again only when something that it needs is gone.

use crate::story;
use offshoot_core::Status;

#[test]
fn a_command_that_is_not_as_repeatable_as_it_says_has_diverged() {
    story(
        r#"
        let work = exec(["liar", "prelude=200", "differs_from=10"], repeatable: true) on engine()
        work | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("liar");
        run.until(|run| run.staged("data") == 200);

        run.lose("liar");
        let outcome = run.await_ending(Status::Diverged);

        assert_eq!(outcome.subgraph.as_deref(), Some("work/exec"));
    });
}

#[test]
fn a_reader_behind_another_step_hears_of_a_new_attempt_at_its_first_byte() {
    story(
        r#"
        let work = { exec(["build", "prelude=400", "differs_from=0"]) | exec(["filter"], repeatable: true) } on engine()
        work | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("build");
        let worker = run.host("work");
        run.until(|run| run.staged("data") == 400);

        run.kill(worker);
        run.finish();

        // If it learnt only at its 400th byte, the new attempt's start would be gone, and a third would be needed.
        assert_eq!(run.starts("build"), 2);
    });
}

#[test]
fn a_replay_may_diverge_in_a_sink_that_the_root_runs_for_another_engine() {
    story(r#"let work = { exec(["liar", "prelude=200", "differs_from=10"], repeatable: true) | append("data") } on engine()"#)
        .tell(|run| {
            run.keep_running("liar");
            let worker = run.host("work");
            run.until(|run| run.acknowledged("data") == 200);

            run.kill(worker);
            let outcome = run.await_ending(Status::Diverged);

            assert_eq!(outcome.subgraph.as_deref(), Some("work/exec"));
        });
}
