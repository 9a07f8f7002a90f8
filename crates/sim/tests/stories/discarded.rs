//! Nothing of a discarded attempt stays acknowledged, and nothing that is acknowledged is discarded.

use crate::story;
use offshoot_core::Event;
use std::time::Duration;

#[test]
fn what_a_sink_staged_of_a_lost_attempt_is_not_taken_for_the_settled_one() {
    story(
        r#"
        {
            let made = range(2) | each(n => exec(["item{n}", "prelude={100 - n * 100}", "differs_from=0"]))
            made | append("data") on engine(tags: ["a"])
            made | exec(["slow"]) | write("rest")
            let size = made | write("first")
            "{size}" | bytes() | write("size")
        } on engine()
        "#,
    )
    // Reading the copy takes longer than a commit.
    .with(|it| (it.timing.job, it.settings.limits.copy_bytes_a_worked_second) = (Duration::from_millis(200), 1))
    .tell(|run| {
        run.keep_running("item1");
        run.keep_running("slow");
        run.until(|run| run.staged("data") >= 100);
        run.wait_ms(2000);
        run.set_capacity(1);
        run.kill(run.root());
        run.until(|run| run.starts("item1") == 2);
        run.let_exit("item1");
        run.let_exit("slow");
        run.until(|run| run.acknowledged("size") > 0 && run.acknowledged("rest") > 0);
        assert_eq!(run.acknowledged("data"), 0);
        run.kill(run.root());
        run.set_capacity(2);
        run.finish();

        assert_eq!((run.starts("item0"), run.starts("item1")), (2, 2));
    });
}

#[test]
fn a_command_whose_items_are_acknowledged_does_not_run_again_for_its_copy() {
    story(
        r#"
        let slow = exec(["slow", "prelude=40", "differs_from=0"])
        let made = {
            slow.stdout | write("late")
            exec(["make", "prelude=900", "differs_from=0", "works_ms=5000"]).stdout
        } on engine()
        made | lines() | take(2) | enumerate() | each(it => it.item | bytes() | write("item{it.index}")) on engine()
        "#,
    )
    .with(|it| {
        (it.settings.limits.buffer_bytes, it.weather.page_loss_percent) = (1200, 100);
        it.settings.limits.copy_bytes_a_worked_second = 1_000_000;
    })
    .tell(|run| {
        run.keep_running("slow");
        run.until(|run| run.acknowledged("item1") > 0);
        let starts = run.starts("make");
        run.wait_ms(20_000);
        run.finish();

        assert_eq!(run.starts("make"), starts);
    });
}

#[test]
fn a_call_that_runs_again_for_one_output_keeps_the_command_whose_other_is_acknowledged() {
    let call = r#"
        let both = { (plain: random_bytes(300), made: exec(["make", "differs_from=0", "works_ms=350"]).stdout) } INNER
        both.made | write("made")
        both.plain | exec(["slow"]) | write("plain")
    "#;
    for (inner, outer) in [("", ""), ("", "on engine()"), ("on engine()", ""), ("on engine()", "on engine()")] {
        story(&format!("{{ {} }} {outer}", call.replace("INNER", inner))).tell(|run| {
            run.keep_running("slow");
            run.until(|run| run.acknowledged("made") > 0);
            run.kill(run.root());
            run.finish();

            assert_eq!(run.starts("make"), 1);
        });
    }
}

#[test]
fn what_a_finished_step_made_of_an_old_value_is_not_acknowledged_when_the_new_one_is_settled() {
    story(
        r#"
        let made = exec(["first", "prelude=9", "differs_from=0"])
            | take(1)
            | exec(["make", "prelude=99", "head=1", "differs_from=0", "same_length=1", "works_ms=310"])
        # Both values come in one turn, and the first has the group looked at before the second is checked.
        let all = {
            (size: made.stdout | count(), value: made.stdout | sha256(), rest: made.stdout | exec(["slow"]))
        } on engine()
        "{all.size}" | bytes() | write("size")
        all.value | bytes() | write("value")
        all.rest | write("rest")
        "#,
    )
    .with(|it| {
        it.timing.batch_percent = 90;
        let limits = &mut it.settings.limits;
        (limits.window_bytes_min, limits.window_bytes_max, limits.chunk_bytes_max) = (256, 256, 128);
        (limits.whole_bytes_max, limits.copy_bytes_a_worked_second) = (70, 1_000_000);
    })
    .tell(|run| {
        run.keep_running("first");
        run.keep_running("slow");
        run.until(|run| run.staged("value") > 0);
        run.wait_ms(10);
        let old = run.host("all");
        run.kill(old);
        run.until(|run| run.hosts("all").len() == 2);
        let new = run.host("all");
        run.freeze(new);
        run.lose("first");
        run.let_exit("first");
        run.wait_ms(1800);
        run.thaw(new);
        run.wait_ms(200);
        run.finish();
    });
}

#[test]
fn a_stream_of_items_is_not_rolled_back_into_the_middle_of_one() {
    story(
        r#"
        let texts = {
            range(4) | each(n => {
                let text = exec(["item{n}", "prelude=9", "differs_from=0"]) | sha256()
                split(text, "a")[0]
            }, width: 4) on engine()
        } on engine()
        texts | map(text => "{text}!") | unlines() | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("item0");
        run.keep_running("item3");
        run.wait_ms(200);
        // The items go round the engine in the middle, and their checkpoints are lost with it.
        let middle = run.host("texts");
        run.freeze(middle);
        run.let_exit("item0");
        run.wait_ms(20);
        run.kill(middle);
        // The next attempt's items are of other lengths, and it gives some before it hears where its reader is.
        run.until(|run| run.events().iter().filter(|it| matches!(it, Event::EngineStarted { .. })).count() == 4);
        let middle = run.host("texts");
        run.hold_messages(middle, run.root());
        run.until(|run| run.successes("item0") == 2);
        run.wait_ms(200);
        run.finish();
    });
}

#[test]
fn a_command_that_ends_just_as_its_input_is_taken_back_starts_again() {
    story(r#"exec(["make", "prelude=20", "differs_from=0"]) on engine() | exec(["use"]) | write("data")"#)
        .with(|it| it.timing.batch_percent = 90)
        .tell(|run| {
            run.keep_running("make");
            run.until(|run| run.staged("data") > 0);
            run.wait_ms(200);
            run.freeze(run.root());
            run.lose("make");
            run.wait_ms(200);
            run.lose("use");
            run.wait_ms(200);
            run.finish();

            assert_eq!(run.starts("use"), 2);
        });
}
