//! Nothing of a discarded attempt stays acknowledged, and nothing that is acknowledged is discarded.

use crate::story;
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
