//! A `once` command is neither cut short by the engine's own recovery, nor kept from starting.

use crate::story;

#[test]
fn a_reader_that_comes_back_waits_for_the_item_that_is_running_one() {
    story(
        r#"
        let parts = range(4) | each(n => {
            exec(["deploy{n}", "once=1"], once: true)
            random_bytes(4000, seed: n)
        }, width: 1)
        let digest = parts | exec(["digest"], repeatable: true) on engine()
        digest | write("digest")
        "#,
    )
    .with(|it| (it.settings.limits.buffer_bytes, it.settings.limits.spool_bytes) = (1024, 4096))
    .tell(|run| {
        run.keep_running("deploy2");
        run.until(|run| run.running("deploy2") == 1);
        run.wait_ms(200);
        let engine = run.host("digest/exec");
        run.kill(engine);
        run.until(|run| run.starts("digest") == 2);
        run.wait_ms(500);
        assert_eq!(run.running("deploy2"), 1);
        run.finish();
        assert_eq!(run.successes("deploy2"), 1);
    });
}

#[test]
fn one_behind_a_pipe_starts_although_another_reader_of_the_build_waits_for_it() {
    story(
        r#"
        let build = exec(["build", "prelude=4000", "differs_from=0"])
        if (build | exec(["pack"]) | exec(["upload", "once=1"], once: true)).status == 0 { build | write("out") }
        "#,
    )
    .tell(|run| {
        run.finish();
        assert!(run.acknowledged("out") >= 4000);
    });
}

#[test]
fn a_live_commands_output_grows_once_what_it_waits_for_has_come() {
    for tail in [r#"append("out", after: [host])"#, r#"xor(len(host)) | append("out")"#] {
        story(&format!(
            r#"
            let host = exec(["host", "prelude=4"]) | text()
            exec(["camera", "prelude=40", "once=1"], live: true) | {tail}
            "#
        ))
        .tell(|run| {
            run.keep_running("camera");
            run.until(|run| run.acknowledged("out") == 40);
        });
    }
}

#[test]
fn an_items_file_appears_although_its_digest_goes_to_a_list_that_grows() {
    story(
        r#"
        range(4) | each(n => {
            let made = exec(["make{n}", "prelude=100", "same_length=1", "differs_from=0", "works_ms=200"])
            made | write("part{n}")
            "{made | count()}" | bytes()
        }, width: 1) | append("list")
        "#,
    )
    .tell(|run| {
        run.keep_running("make3");
        run.until(|run| run.acknowledged("part2") == 100 && run.acknowledged("list") == 9);
    });
}
