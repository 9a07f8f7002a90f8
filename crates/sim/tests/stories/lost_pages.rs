//! A spool that often can't read back what it wrote.

use crate::story;
use offshoot_core::Status;
use offshoot_sim::Story;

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

/// The index has room for a few hundred pages, which is far less than the spool could hold.
fn with_little_memory(program: &str) -> Story {
    story(program).with(|it| {
        let limits = &mut it.settings.limits;
        (limits.resident_bytes, limits.work_bytes, limits.held_bytes_max) = (256 << 10, 64 << 10, 128 << 10);
    })
}

#[test]
fn a_full_index_drops_pages_that_are_only_retained() {
    with_little_memory(r#"exec(["make", "prelude=500000"]) | exec(["copy"]) on engine() | write("out")"#)
        .tell_once(|run| _ = run.await_ending(Status::Succeeded));
}

#[test]
fn a_full_index_holds_back_what_runs_ahead() {
    with_little_memory(
        r#"range(2) | each(n => exec(["make{n}", "prelude=500000", "works_ms={60000 - 60000 * n}"]), width: 2)
            | write("out")"#,
    )
    .tell_once(|run| _ = run.await_ending(Status::Succeeded));
}

#[test]
fn a_full_index_is_a_full_spool_to_a_reader_that_is_left_behind() {
    let twice = |source| with_little_memory(&format!("let made = {source}\nconcat(made, made) | write(\"out\")"));
    twice("random_bytes(200000)").tell_once(|run| _ = run.await_ending(Status::Succeeded));
    twice(r#"exec(["make", "prelude=500000"]).stdout"#)
        .tell_once(|run| assert!(run.await_ending(Status::OverLimit).message.contains("more than the spool holds")));
}

fn saved_items(held_bytes_max: u64) -> offshoot_sim::Story {
    story(r#"range(5000) | each(n => exec(["make{n}"], once: true) | write("out/{n}"), width: 1)"#)
        .with(move |it| (it.settings.limits.work_bytes, it.settings.limits.held_bytes_max) = (64 << 10, held_bytes_max))
}

#[test]
fn an_index_of_checkpoints_that_fills_the_memory_ends_the_run() {
    saved_items(8 << 10).tell_once(|run| assert!(run.await_ending(Status::OverLimit).message.contains("--memory")));
}

#[test]
fn with_room_for_its_bundles_that_run_ends_well() {
    saved_items(16 << 10).tell_once(|run| _ = run.await_ending(Status::Succeeded));
}
