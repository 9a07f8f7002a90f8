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

#[test]
fn a_drained_engine_counts_against_its_pools_size_while_a_command_runs_there() {
    for option in ["", ", once: true"] {
        let flag = if option.is_empty() { "works_ms=1" } else { "once=1" };
        let item =
            format!(r#"exec(["item{{n}}", "prelude=600", "differs_from=0", "{flag}"]{option}) on pool(size: 1)"#);
        story(&format!(
            r#"range(4) | each(n => {item}, width: 4) | exec(["reader", "head=1", "works_ms=9000"]) | write("data")"#
        ))
        .with(|it| it.settings.limits.lend_bytes_min = 1)
        .tell(|run| {
            run.keep_running("item2");
            run.until(|run| run.running("item2") == 1 && run.successes("item1") == 1);
            run.wait_ms(100);
            run.strike(offshoot_sim::Hazard::Drain, run.place_of("item2").unwrap());
            for _ in 0..500 {
                run.wait_ms(1);
                assert!(run.processes().iter().filter(|(_, name)| name.starts_with("item")).count() <= 1);
            }
        });
    }
}
