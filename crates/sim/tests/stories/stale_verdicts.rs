//! A block from another engine whose producer has started again.

use crate::story;

#[test]
fn a_branch_that_an_old_status_chose_does_not_use_up_the_input_of_the_next() {
    story(
        r#"
        let input = exec(["make", "prelude=2000", "differs_from=0"]).stdout
        let check = input | exec(["check", "unchecked=1", "works_ms=300"], check: false) on engine()
        let used = if check.status >= 0 { input | exec(["use"]) } else { input }
        let gate = exec(["gate"], after: [used | count()])
        concat(gate.stdout, used) | write("data")
        "#,
    )
    .with(|it| {
        (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (200, Some(3000));
        it.settings.limits.copy_bytes_a_worked_second = 1;
    })
    .tell(|run| {
        run.keep_running("use");
        run.until(|run| run.running("use") == 1);
        run.wait_ms(500);
        run.lose("use");
        run.finish();

        assert_eq!(run.starts("make"), 2);
    });
}
