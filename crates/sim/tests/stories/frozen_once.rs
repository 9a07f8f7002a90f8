//! A `once` or `live` command that is healthy and protected survives any loss above it.

use crate::story;
use offshoot_core::Status;

#[test]
fn a_failure_that_comes_to_an_orphan_is_kept() {
    for option in ["once: true", "live: true", "live: true, restart: true"] {
        let deploy = format!(r#"exec(["deploy", "failures=1", "works_ms=12000"], {option}) on engine()"#);
        story(&deploy).with_dormancy().tell(|run| {
            run.until(|run| run.starts("deploy") == 1);
            run.wait_ms(11_000);
            run.kill(run.root());
            let outcome = run.await_ending(Status::Failed);
            assert_eq!((outcome.exit_code, run.starts("deploy")), (Some(1), 1), "{outcome:?}");
        });
    }
}

#[test]
fn a_reader_of_both_kinds_of_input_thaws_only_if_the_repeatable_command_does() {
    for (place, starts) in [("", 2), ("on engine()", 1)] {
        story(&format!(
            r#"
            let heading = exec(["heading", "prelude=9", "differs_from=0", "works_ms=3000"]) on engine()
            let rows = exec(["rows", "prelude=100", "works_ms=40000"], repeatable: true) {place}
            concat(heading, rows) | exec(["load", "differs_from=0"]) on engine() | write("out")
            "#
        ))
        .with_dormancy()
        .tell(|run| {
            run.wait_ms(15_000);
            run.kill(run.root());
            run.finish();
            assert_eq!(["heading", "rows", "load"].map(|it| run.starts(it)), [1, starts, starts]);
        });
    }
}
