//! What a silent or lost engine costs.

use crate::story;

#[test]
fn a_command_that_has_succeeded_is_not_raced_while_its_engine_is_silent() {
    let build = r#"exec(["build", "prelude=3000", "differs_from=0"], duplicate: true) on engine()"#;
    story(&format!(r#"{build} | exec(["upload"]) | write("data")"#)).tell(|run| {
        run.until(|run| run.place_of("build").is_some());
        let engine = run.place_of("build").unwrap();
        run.until(|run| run.successes("build") == 1);
        run.until(|run| run.sent_bytes(engine) > 500);
        run.freeze(engine);
        run.wait_ms(5000);
        run.thaw(engine);
        run.finish();
        assert_eq!((run.starts("build"), run.starts("upload")), (1, 1));
    });
}

#[test]
fn items_with_one_label_have_attempts_of_their_own() {
    let item = r#"exec(["test{n}", "works_ms=500"]) on pool(size: 1, slots: 6)"#;
    story(&format!(r#"range(6) | each(n => {item}, label: n => "linux", width: 6) | write("data")"#))
        .with(|it| it.settings.attempts = 5)
        .tell(|run| {
            run.until(|run| run.processes().len() == 6);
            run.kill(run.place_of("test0").unwrap());
            run.await_ending(offshoot_core::Status::Succeeded);
        });
}
