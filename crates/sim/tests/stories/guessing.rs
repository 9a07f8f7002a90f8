//! Output that is taken in before its reader has said where it starts.

use crate::story;

#[test]
fn a_guess_that_passes_through_another_engine_begins_after_what_is_acknowledged() {
    story(
        r#"
        let items = {
            range(3) | each(n => exec(["item{n}", "prelude=200", "differs_from=0"])) on engine()
        } on engine(cpus: 2)
        items | xor(1) on engine() | append("data")
        "#,
    )
    .with(|it| {
        (it.weather.capacity, it.settings.direct) = (Some(3), false);
        it.settings.limits.copy_bytes_a_worked_second = 1;
    })
    .tell(|run| {
        run.keep_running("item2");
        run.until(|run| run.acknowledged("data") >= 400);
        run.kill(run.root());
        run.set_capacity(2);
        run.finish();

        assert_eq!(["item0", "item1"].map(|item| run.starts(item)), [1, 1]);
    });
}
