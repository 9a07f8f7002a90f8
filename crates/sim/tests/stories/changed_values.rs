//! A value that came from one attempt at a command is replaced by the next attempt's.

use crate::story;

#[test]
fn a_step_does_not_resume_from_marks_that_were_taken_with_the_old_value() {
    story(
        r#"
        let banner = exec(["banner", "prelude=40", "differs_from=0"]) | text()
        let lines = concat(random_bytes(4000), exec(["gate"], repeatable: true)) | lines()
        lines | map(line => "{banner} {line}") | unlines() | write("lines")
        "#,
    )
    .tell(|run| {
        run.keep_running("gate");
        run.wait_ms(500);
        assert!(run.staged("lines") > 3000);

        // The banner is too long for a mark to hold, so it is made again.
        run.kill(run.root());
        run.finish();

        assert_eq!(run.starts("banner"), 2);
    });
}

#[test]
fn a_call_with_a_new_argument_does_not_find_the_marks_of_the_old_call() {
    story(
        r#"
        treatment noise(rest: Stream<Byte>, seed: Int) -> Stream<Byte> { concat(random_bytes(8, seed: seed), rest) }
        ---
        let number = exec(["draw", "prelude=20", "differs_from=0"]) | take(20) | fold(0, (sum, byte) => sum * 7 % 251 + byte)
        exec(["gate"], repeatable: true) | noise(number) | write("noise")
        "#,
    )
    .tell(|run| {
        run.keep_running("draw");
        run.keep_running("gate");
        run.until(|run| run.staged("noise") == 8);
        run.wait_ms(200);

        run.lose("draw");
        run.wait_ms(200);
        run.finish();
    });
}

#[test]
fn a_caught_command_gives_nothing_if_an_input_that_it_never_read_fails_later() {
    story(
        r#"
        let slow = exec(["slow", "prelude=64", "differs_from=0", "unchecked=1", "works_ms=3000"], check: false)
        let tried = try {
            let failing = slow | exec(["failing", "differs_from=0", "failures=1000"])
            exec(["quick", "prelude=4", "head=0"], pipes: (p: failing.stdout), repeatable: true)
        }
        tried.stdout | write("data")
        "#,
    )
    .tell(|run| {
        run.finish();
        assert_eq!(run.acknowledged("data"), 0);
    });
}
