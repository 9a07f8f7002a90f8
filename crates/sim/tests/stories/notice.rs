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

#[test]
fn a_command_is_stopped_in_time_whatever_comes_after_it_in_its_block() {
    let later =
        [r#"exec(["next"], after: [model]) on engine()"#, r#"exec(["next", "once=1"], after: [model], once: true)"#];
    for (later, place) in later.into_iter().flat_map(|later| ["engine()", "pool(size: 1)"].map(|place| (later, place)))
    {
        story(&format!(r#"range(1) | each(n => {{ let model = exec(["work"]); {later} }} on {place}) | write("out")"#))
            .tell(|run| {
                run.keep_running("work");
                run.until(|run| run.running("work") == 1);
                let host = run.place_of("work").unwrap();
                run.set_capacity(1);
                run.give_notice_ms(host, 3000);
                run.wait_ms(2900);
                assert_eq!(run.place_of("work"), Some(host));
                run.wait_ms(200);
                assert_ne!(run.place_of("work"), Some(host));
                run.set_capacity(3);
            });
    }
}

#[test]
fn a_once_command_that_is_running_is_left_to_finish_and_the_next_starts_elsewhere() {
    story(
        r#"{
            let first = exec(["first", "once=1"], once: true)
            exec(["second", "once=1"], once: true, after: [exec(["gate"])])
        } on engine()"#,
    )
    .tell(|run| {
        ["first", "gate", "second"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.processes().len() == 2);
        let host = run.place_of("first").unwrap();
        run.give_notice_ms(host, 1000);
        run.wait_ms(2000);
        run.let_exit("gate");
        run.wait_ms(500);
        assert_eq!((run.place_of("first"), run.starts("second")), (Some(host), 0));
        run.let_exit("first");
        run.until(|run| run.starts("second") == 1);
        assert_ne!(run.place_of("second"), Some(host));
    });
}

#[test]
#[should_panic = "it works on"]
fn open_bug_a_command_beside_a_running_once_command_is_not_stopped() {
    story(r#"{ exec(["deploy", "once=1"], once: true); exec(["work"]) } on engine()"#).tell(|run| {
        ["deploy", "work"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.processes().len() == 2);
        let host = run.place_of("work").unwrap();
        run.give_notice_ms(host, 1000);
        run.wait_ms(2000);
        assert!(!run.processes().contains(&(host, "work".into())), "it works on");
    });
}
