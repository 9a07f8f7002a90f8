//! A spool that often can't read back what it wrote.

use crate::story;

#[test]
#[should_panic = "this item needs its file again"]
fn open_bug_an_item_whose_file_is_lost_again_and_again_ends_the_run() {
    story(
        r#"
        let input = random_bytes(700) on engine()
        let graph = [{ n: 1, needs: ["0"] }, { n: 2, needs: ["1"] }, { n: 0, needs: [] }]
        let made = items<{ n: Int, needs: List<String> }>(graph) | each((it, before) => {
            let own = input | exec(["own{it.n}", "prelude=8", "differs_from=49", "same_length=1"])
            let sum = before | each(f => f.data) | sha256() | bytes()
            concat(sum | sha256() | bytes(), sum | take(30)) | file("{it.n}") on pool(size: 1, slots: 2)
        } on engine(), label: it => "{it.n}", after: it => it.needs, width: 3, keep_going: true) on engine()
        made | each(f => f.data) | write("data")
        "#,
    )
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.buffer_bytes, limits.page_bytes, limits.chunk_bytes_max, limits.lend_bytes_min) = (526, 4, 7, 1);
        (limits.window_bytes_min, limits.window_bytes_max, limits.checkpoint_every_bytes) = (1, 1, 15);
        it.weather.page_loss_percent = 25;
    })
    .weathers(&[], 100);
}

#[test]
fn an_index_of_pages_that_fills_the_memory_ends_the_run() {
    let tight = |program| {
        story(program).with(|it| {
            let limits = &mut it.settings.limits;
            (limits.resident_bytes, limits.work_bytes, limits.held_bytes_max) = (256 << 10, 64 << 10, 128 << 10);
        })
    };
    let retained = r#"exec(["make", "prelude=500000"]) | exec(["copy"]) on engine() | write("out")"#;
    tight(retained).tell_once(|run| _ = run.await_ending(offshoot_core::Status::Succeeded));
    let unread = "let made = exec([\"make\", \"prelude=500000\"]).stdout\nconcat(made, made) | write(\"out\")";
    tight(unread)
        .tell_once(|run| assert!(run.await_ending(offshoot_core::Status::OverLimit).message.contains("tables")));
}
