//! An engine that is given notice lets its commands finish if they can, and has them stopped in time if not.

use crate::story;

#[test]
fn a_command_works_on_until_it_ends_or_its_time_does() {
    for place in ["engine()", "pool(size: 1)"] {
        let program =
            format!(r#"range(2) | each(n => exec(["work{{n}}", "works_ms=9000"]) on {place}) | write("out")"#);
        for (notice_ms, starts) in [(12_000, 1), (6000, 2)] {
            story(&program).tell(|run| {
                run.set_capacity(1);
                run.until(|run| run.starts("work0") == 1);
                let host = run.place_of("work0").unwrap();
                run.give_notice_ms(host, notice_ms);
                run.wait_ms(5500);
                assert_eq!(run.place_of("work0"), Some(host));
                run.until(|run| run.starts("work1") == 1);
                assert_eq!((run.starts("work0"), run.engines_lost()), (starts, 0));
                assert_ne!(run.place_of("work1"), Some(host));
            });
        }
    }
}

#[test]
fn one_that_is_expected_to_take_too_long_moves_at_once() {
    story(r#"exec(["work"], expect: 1h) on engine()"#).tell(|run| {
        run.keep_running("work");
        run.until(|run| run.running("work") == 1);
        run.give_notice_ms(run.place_of("work").unwrap(), 60_000);
        run.wait_ms(500);
        assert_eq!(run.starts("work"), 2);
    });
}
