//! Data is made again no more often than it must be.

use crate::story;

#[test]
fn a_seek_that_crosses_the_word_to_go_elsewhere_takes_nothing_again() {
    story(
        r#"
        let gate = exec(["gate"], repeatable: true)
        let data = { concat(gate.stdout | sha256() | bytes(), random_bytes(3000)) }
        let sum = data | sha256() on engine()
        sum | bytes() | write("sum")
        "#,
    )
    .tell(|run| {
        run.keep_running("gate");
        let (root, reader) = (run.root(), run.host("sum/sha256"));
        run.hold_messages(reader, root);
        run.wait_ms(10);
        run.hand_off("data");
        let maker = run.host("data");
        run.let_exit("gate");
        run.until(|run| run.sent_bytes(maker) > 1000);
        run.release_messages(reader, root);
        run.finish();

        assert_eq!((run.sent_bytes(maker), run.hosts("data").len()), (3064, 1));
    });
}

#[test]
fn a_step_whose_output_is_lost_again_and_again_behind_it_is_revived_only_twice() {
    story(
        r#"
        let data = random_bytes(600) on engine()
        data | write("copy")
        let sum = data | exec(["sum"]) on engine()
        sum | write("sum")
        "#,
    )
    .tell(|run| {
        run.keep_running("sum");
        for attempt in 1..=6 {
            run.until(|run| run.starts("sum") == attempt);
            run.wait_ms(1000);
            run.kill(run.place_of("sum").unwrap());
        }
        run.finish();

        assert_eq!(run.hosts("data/random_bytes").len(), 3);
    });
}

#[test]
fn a_copy_that_only_saves_work_is_given_up_when_its_data_is_lost() {
    story(r#"exec(["make", "prelude=900", "differs_from=0", "works_ms=5000"]) | exec(["use"]) | write("data")"#)
        .with(|it| {
            (it.settings.limits.buffer_bytes, it.weather.page_loss_percent) = (1200, 100);
            it.settings.limits.copy_bytes_a_worked_second = 1_000_000;
        })
        .tell(|run| {
            run.keep_running("use");
            run.until(|run| run.successes("make") == 1);
            run.wait_ms(500);
            let starts = run.starts("make");
            run.wait_ms(20_000);
            run.finish();

            assert_eq!(run.starts("make"), starts);
        });
}

#[test]
fn a_stream_between_two_commands_is_made_again_only_if_it_came_fast_and_has_one_reader() {
    for (bytes_a_second, other_reader, starts) in [(1, "", 2), (u64::MAX, "", 1), (1, r#"data | write("copy")"#, 1)] {
        story(&format!(
            r#"
            let data = random_bytes(3000) | exec(["make"]) on engine()
            data | exec(["sum"]) on engine() | write("sum")
            {other_reader}
            "#
        ))
        .with(move |it| {
            let limits = &mut it.settings.limits;
            (limits.fleeting_bytes_min, limits.fleeting_bytes_a_second_min) = (1, bytes_a_second);
            (limits.copy_bytes_a_worked_second, limits.whole_bytes_max) = (1, 1);
        })
        .tell_once(|run| {
            run.keep_running("sum");
            run.until(|run| run.successes("make") == 1);
            run.wait_ms(500);
            let reader = run.place_of("sum").unwrap();
            run.kill(reader);
            run.until(|run| run.starts("sum") >= 2);
            run.let_exit("sum");
            run.finish();
            assert_eq!(run.starts("make"), starts, "at {bytes_a_second} bytes a second, with `{other_reader}`");
        });
    }
}
