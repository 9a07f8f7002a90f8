//! One loss in a wide job costs only what lay on the lost engine, however far the items are ahead of their reader.

use crate::story;
use offshoot_sim::{Conditions, Scene, Story};

/// Nothing is settled, and nearly all travels by reference.
fn lend(it: &mut Conditions<'_>) {
    let limits = &mut it.settings.limits;
    (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.buffer_bytes) = (1, 4, 1 << 20);
}

const BUILD: &str = r#"exec(["build{n}", "prelude=64", "differs_from=0", "works_ms=50"])"#;

/// Its log is too short to travel by reference, so a lost item's is joined again before the item has run again.
const QUIET_BUILD: &str = r#"exec(["build{n}", "prelude=30", "differs_from=0", "same_length=1", "works_ms=50"])"#;

/// The log is saved as it comes, and so gets far ahead of the second stage.
fn two_stages(beside: &str) -> Story {
    story(&format!(
        r#"
        {beside}
        let built = range(120) | each(n => {{
            let made = {QUIET_BUILD} on pool(size: 4)
            (files: made.stdout | file("{{n}}"), log: made.stderr)
        }}, width: 4)
        let sums = built.files | each(it => {{
            it.data | exec(["sum{{it.path}}", "differs_from=0", "works_ms=200"]) on pool(size: 2)
        }}, width: 2)
        sums.stdout | write("sums")
        built.log | write("log")
        "#
    ))
    .with(|mut it| lend(&mut it))
}

fn number(name: &str, stage: &str) -> Option<u32> {
    name.strip_prefix(stage)?.parse().ok()
}

/// The second stage goes back to the first lost item.
fn stage_waits_for(name: &str, other: &str) -> bool {
    number(name, "sum").zip(number(other, "build")).is_some_and(|(sum, build)| build <= sum)
}

fn kill_host_of(run: &mut Scene<'_>, command: &str) {
    run.until(|run| run.running(command) == 1);
    run.kill(run.place_of(command).expect("it is running"));
}

/// A stream remembers only its last 64 barriers.
#[test]
fn a_reader_that_is_a_hundred_items_ahead_goes_back_only_to_the_lost_one() {
    two_stages(r#"exec(["bystander"]) on engine()"#).with_waits(stage_waits_for).tell(|run| {
        run.keep_running("bystander");
        run.until(|run| run.starts("build110") == 1);
        assert!(run.acknowledged("log") > 0 && run.starts("sum30") == 0);
        kill_host_of(run, "build114");
        run.until(|run| run.successes("sum119") > 0);
    });
}

#[test]
fn a_lost_builder_leaves_a_once_command_alone() {
    two_stages(r#"exec(["deploy", "once=1"], once: true) on engine()"#).tell(|run| {
        run.keep_running("deploy");
        kill_host_of(run, "build114");
        run.until(|run| run.successes("sum119") > 0 || !run.outcomes().is_empty());

        assert_eq!(run.running("deploy"), 1, "{:?}", run.outcomes());
    });
}

#[test]
fn a_lost_item_gets_a_slot_before_later_ones_have_handed_in_their_results() {
    let program = r#"
        let built = range(60) | each(n => {
            exec(["build{n}", "prelude=400", "differs_from=0", "works_ms=400"], keep: ["*"]).files on pool(size: 4)
        }, width: 4)
        exec(["pack"], files: built) on engine() | write("pack")
    "#;
    let little_room = |mut it: Conditions<'_>| {
        lend(&mut it);
        (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (8000, Some(8000));
    };
    story(program).with(little_room).tell(|run| {
        run.keep_running("build0");
        run.wait_ms(9000);
        assert_eq!(run.starts("build59"), 0);
        // No fresh engine comes.
        run.set_capacity(1);
        kill_host_of(run, "build0");
        run.wait_ms(100);

        assert_eq!(run.starts("build0"), 2);
    });
}

/// Nothing is read until the last item has ended.
fn packed(count: u32, place: &str, width: u32) -> Story {
    story(&format!(
        r#"
        let workers = pool(size: 3)
        let built = range({count}) | each(n => {BUILD} on {place}, width: {width})
        built.stdout | exec(["pack"], after: [built.status | count()]) on engine() | write("pack")
        "#
    ))
    .with(|mut it| lend(&mut it))
    .with_waits(|name, _| name == "pack")
}

fn with_work_bytes(story: Story, bytes: u64) -> Story {
    story.with(move |mut it| {
        lend(&mut it);
        it.settings.limits.work_bytes = bytes;
    })
}

#[test]
fn a_lost_item_waits_for_a_place_in_the_width() {
    for place in ["engine()", "workers"] {
        packed(3, place, 1).tell(|run| {
            run.keep_running("build1");
            run.until(|run| run.running("build0") == 1);
            let holder = run.place_of("build0").expect("it is running");
            run.until(|run| run.running("build1") == 1);
            run.kill(holder);
            run.wait_ms(30_000);
            assert_eq!((run.starts("build0"), run.starts("build1")), (1, 1));
            run.let_exit("build1");
            run.until(|run| {
                assert!(run.processes().len() <= 1, "{:?}", run.processes());
                run.starts("pack") > 0
            });
        });
    }
}

#[test]
fn a_lost_item_takes_the_place_of_one_whose_output_has_no_more_room() {
    let program = r#"
        let built = range(2) | each(n => {
            exec(["build{n}", "prelude={64 + n * 9000}", "differs_from=0", "works_ms=50"]) on engine()
        }, width: 1)
        built.stdout | exec(["pack"]) on engine() | write("pack")
    "#;
    let little_room = |mut it: Conditions<'_>| {
        lend(&mut it);
        (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (2 << 10, Some(2 << 10));
    };
    story(program).with(little_room).tell(|run| {
        run.until(|run| run.running("build0") == 1 && run.running("pack") == 1);
        let [holder, reader] = ["build0", "pack"].map(|it| run.place_of(it).expect("it is running"));
        run.until(|run| run.running("build1") == 1);
        run.kill(reader);
        run.engines().contains(&holder).then(|| run.kill(holder));
        run.until(|run| {
            assert!(run.running("build0") + run.running("build1") <= 1);
            run.successes("pack") > 0
        });
    });
}

#[test]
fn finished_items_never_keep_a_new_one_from_starting() {
    with_work_bytes(packed(120, "pool(size: 4)", 4), 256 << 10).tell_once(|run| {
        run.until(|run| run.starts("pack") > 0);

        assert!(run.now().as_millis() < 120 / 4 * 50 * 3 / 2, "{:?}", run.now());
    });
}

#[test]
fn lost_items_are_made_side_by_side_with_little_memory() {
    with_work_bytes(packed(120, "pool(size: 4)", 4), 256 << 10).tell_once(|run| {
        run.until(|run| run.starts("build100") == 1);
        let lost_at = run.now();
        run.engines().into_iter().for_each(|engine| run.kill(engine));
        run.until(|run| run.starts("pack") > 0);

        assert!((run.now() - lost_at).as_millis() < 120 / 4 * 50 * 3 / 2, "{:?}", run.now() - lost_at);
    });
}

/// Chunks come home all the while, so some kills fall before a fetch, some during one and some after.
#[test]
fn a_loss_among_more_items_than_can_be_remembered_costs_only_its_own() {
    for last in ["build20", "build75", "build150"] {
        with_work_bytes(packed(160, "pool(size: 4)", 4), 96 << 10).tell(|run| {
            run.until(|run| run.running(last) == 1);
            let holder = run.place_of(last).expect("it is running");
            let made = (0..160).filter(|n| run.hosts(&format!("built[{n}]/exec")) == [holder]).count();
            run.kill(holder);
            run.finish();

            let again = (0..160).filter(|n| run.starts(&format!("build{n}")) > 1).count();
            assert!(last != "build150" || again < made / 2, "{again} of {made}: none had come home");
        });
    }
}

/// The quota is far larger than the disk, and the output that would come home is too.
#[test]
fn chunks_that_come_home_leave_half_of_the_disk_free() {
    let little_memory = |mut it: Conditions<'_>| {
        lend(&mut it);
        let limits = &mut it.settings.limits;
        (limits.work_bytes, limits.buffer_bytes, limits.page_bytes) = (96 << 10, 32 << 10, 1 << 10);
        (limits.chunk_bytes_max, limits.window_bytes_min, limits.window_bytes_max) = (1 << 10, 1 << 10, 4 << 10);
    };
    let program = r#"
        let built = range(200) | each(n => {
            exec(["build{n}", "prelude=1000", "differs_from=0", "works_ms=50"]) on pool(size: 4)
        }, width: 4)
        built.stdout | exec(["pack"], after: [built.status | count()]) on engine() | write("pack")
    "#;
    story(program).with(little_memory).tell_once(|run| {
        run.set_disk_bytes(run.root(), 64 << 10);
        run.until(|run| run.starts("pack") > 0);

        assert!(run.count("pages written") > 0);
        assert_eq!((run.count("pages refused"), run.most_starts()), (0, 1));
    });
}

/// Their references are in pages of the spool, beside those of items that have come home and are forgotten.
#[test]
fn a_lost_chunk_takes_no_other_from_its_page() {
    let little_memory = |mut it: Conditions<'_>| {
        lend(&mut it);
        let limits = &mut it.settings.limits;
        (limits.work_bytes, limits.buffer_bytes, limits.page_bytes) = (96 << 10, 16 << 10, 4 << 10);
    };
    packed(100, "pool(size: 4)", 4).with(little_memory).tell(|run| kill_host_of(run, "build90"));
}

/// Its reader is on the root. A pool's engine has finished one item, whose output it holds, and runs another.
fn below_the_root() -> Story {
    story(&format!(
        r#"
        let built = {{ range(12) | each(n => {BUILD}.stdout on pool(size: 2), width: 2) }} on engine()
        built | write("built")
        let others = range(2) | each(n => exec(["other{{n}}", "prelude=64", "differs_from=0"]) on pool(size: 1), width: 1)
        others.stdout | exec(["pack"], after: [others.status | count()]) on engine() | write("pack")
        "#
    ))
    .with(|mut it| {
        lend(&mut it);
        (it.settings.limits.window_bytes_min, it.settings.limits.window_bytes_max) = (1024, 1024);
    })
}

#[test]
fn main_starts_anew_although_an_engine_that_it_has_let_go_held_chunks() {
    below_the_root().tell(|run| {
        ["other1", "build9"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.acknowledged("built") > 0);
        let owner = run.host("built");
        run.take_back_next_batch(owner);
        run.let_exit("build9");
        run.wait_ms(1000);

        assert_eq!(run.starts("other1"), 2);
    });
}

/// The search has found item 0, whose output is unread, and the later items that have the places never end.
#[test]
fn a_lost_item_of_a_search_takes_the_place_of_one_that_never_ends() {
    let program = format!(
        r#"
        let found = range(4) | each(n => {BUILD}.stdout on engine() | file("{{n}}"), width: 2, stop_early: true)
        let gate = exec(["gate"])
        range(1) | each(n => exec(["pack"], files: found | take(1), after: [gate]) on engine()) | write("pack")
        "#
    );
    let wide_windows = |mut it: Conditions<'_>| {
        lend(&mut it);
        (it.settings.limits.window_bytes_min, it.settings.limits.window_bytes_max) = (1024, 1024);
    };
    story(&program).with(wide_windows).tell(|run| {
        ["gate", "build1", "build2", "build3"].into_iter().for_each(|command| run.keep_running(command));
        run.until(|run| run.running("build0") == 1);
        let holder = run.place_of("build0").expect("it is running");
        run.until(|run| run.running("build2") == 1);
        run.kill(holder);
        run.let_exit("gate");
        run.wait_ms(60_000);

        assert_eq!((run.starts("build0"), run.successes("pack")), (2, 1));
    });
}

#[test]
fn a_lost_item_starts_beside_a_once_item_whose_output_has_no_more_room() {
    let program = r#"
        let built = range(2) | each(n => {
            let told = if n == 1 { exec(["tell", "once=1"], once: true).status } else { 0 }
            exec(["build{n}", "prelude={64 + n * 9000}", "differs_from=0", "works_ms=50"], after: [told]) on engine()
        }, width: 1)
        built.stdout | exec(["pack"]) on engine() | write("pack")
    "#;
    let little_room = |mut it: Conditions<'_>| {
        lend(&mut it);
        (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (2 << 10, Some(2 << 10));
    };
    story(program).with(little_room).tell(|run| {
        run.until(|run| run.running("build0") == 1 && run.running("pack") == 1);
        let [holder, reader] = ["build0", "pack"].map(|it| run.place_of(it).expect("it is running"));
        run.until(|run| run.running("build1") == 1);
        run.kill(reader);
        run.engines().contains(&holder).then(|| run.kill(holder));
        run.until(|run| run.successes("pack") > 0 || !run.outcomes().is_empty());

        assert_eq!((run.successes("pack"), run.starts("tell")), (1, 1), "{:?}", run.outcomes());
    });
}
