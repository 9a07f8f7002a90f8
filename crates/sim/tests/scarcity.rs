//! Runs that are short of places, memory or spool, and once hung, failed or did work twice.

use offshoot_core::{Event, Status};
use offshoot_sim::{Options, Story, simulate};
use std::time::Duration;

fn story(body: &str) -> Story {
    Story::new(&format!("treatment main(dir: String, out: String) {{{body}}}"))
}

fn assert_passes(seed: u64) {
    assert_passes_at_size(seed, Options::default().recipe.steps_max);
}

fn assert_passes_at_size(seed: u64, size: u64) {
    let mut options = Options::default();
    options.recipe.steps_max = size;
    assert_eq!(simulate(seed, &options, None).failure, None, "replay with --seed {seed} --size {size}");
}

#[test]
fn an_item_whose_sink_waits_for_the_status_of_its_source_does_not_hold_that_back_for_ever() {
    assert_passes(710_083_610);
}

#[test]
fn a_linked_item_that_is_revived_does_not_wait_for_items_that_wait_for_its_memory() {
    assert_passes(201_021_633);
}

#[test]
fn linked_items_whose_results_overflow_the_spool_do_not_revive_one_another_for_ever() {
    assert_passes(700_017_052);
    assert_passes(311_226_070);
}

#[test]
fn a_small_input_that_is_restored_after_a_lost_page_is_still_settled() {
    assert_passes_at_size(704_313_118, 15);
}

#[test]
fn input_that_is_kept_for_a_turn_is_not_dropped_while_it_fits() {
    assert_passes_at_size(704_306_260, 15);
}

#[test]
fn a_slot_that_a_drained_engine_blocks_recalls_no_item() {
    assert_passes_at_size(720_306_993, 15);
}

#[test]
fn an_engine_on_which_a_command_failed_stays_for_what_it_printed() {
    assert_passes(201_018_570);
}

#[test]
fn output_that_waits_for_its_producers_place_may_take_the_whole_spool() {
    story(r#"random_bytes(6000) on engine() | xor(1) on engine() | write("data")"#)
        .with(|it| {
            (it.weather.capacity, it.weather.deadline) = (Some(1), Some(Duration::from_secs(100)));
            (it.settings.limits.buffer_bytes, it.weather.spool_bytes) = (1000, Some(8000));
        })
        .tell(|run| _ = run.await_ending(Status::Succeeded));
}

#[test]
fn a_once_command_leaves_the_last_place_to_what_it_reads() {
    story(
        r#"
        let parts = range(3) | each(n => {
            let gate = exec(["gate{n}", "works_ms=3000"])
            exec(["part{n}", "prelude=300"], after: [gate]) on engine()
        }, width: 1)
        parts | exec(["upload", "once=1"], once: true) on engine() | write("data")
        "#,
    )
    .with(|it| (it.weather.capacity, it.weather.deadline) = (Some(1), Some(Duration::from_secs(100))))
    .tell(|run| {
        run.await_ending(Status::Succeeded);
        assert_eq!(run.starts("upload"), 1);
    });
}

#[test]
fn a_pools_engine_that_is_given_back_first_hands_over_what_earlier_items_made() {
    story(
        r#"
        range(2) | each(n => {
            let made = range(1) | each(_ => {
                exec(["make{n}", "prelude=60", "differs_from=0", "works_ms={n * 60000}"]) on pool(size: 1)
            })
            made | xor(1) on engine()
        }, width: 2) | write("data")
        "#,
    )
    .with(|it| (it.weather.capacity, it.settings.limits.lend_bytes_min) = (Some(1), 1))
    .tell(|run| {
        run.await_ending(Status::Succeeded);
        assert!(run.starts("make1") > 1, "no engine was given back");
        assert!(!run.events().iter().any(|event| matches!(event, Event::EngineLost { .. })));
        assert_eq!(run.starts("make0"), 1);
    });
}

#[test]
fn the_earliest_user_of_a_named_pool_that_stands_still_is_relieved_first() {
    let mut options = Options::default();
    options.recipe.has_followers = true;
    assert_eq!(simulate(42_715, &options, None).failure, None);
}

#[test]
fn an_item_does_not_give_way_to_a_later_step_of_its_named_pool() {
    assert_passes(311_216_576);
}

#[test]
fn a_command_that_was_stopped_holds_no_engine_back() {
    assert_passes(311_092_854);
}

#[test]
fn a_step_whose_kept_input_has_overflowed_does_not_take_turns_for_ever() {
    assert_passes_at_size(311_103_155, 15);
}

#[test]
fn a_moved_step_that_has_no_room_for_its_children_returns() {
    assert_passes_at_size(311_206_006, 6);
}

#[test]
fn a_once_command_stops_waiting_for_input_that_has_no_room() {
    assert_passes(311_276_377);
}

#[test]
fn a_once_command_that_is_lost_does_not_wait_for_its_input() {
    assert_passes_at_size(311_534_965, 6);
}

#[test]
fn a_large_value_that_is_no_longer_wanted_holds_no_other_back() {
    assert_passes(311_188_235);
}

#[test]
fn a_command_that_is_held_for_an_orphan_does_not_start_when_its_subgraph_is_taken_back() {
    story(
        r#"
        let one = pool(size: 1)
        let outer = { let inner = exec(["inner"]) on engine(); inner.stdout } on one
        outer | write("data")
        "#,
    )
    .tell(|run| {
        run.keep_running("inner");
        run.until(|run| run.running("inner") == 1);
        let orphan = run.host("outer/inner/exec");
        run.freeze(orphan);
        let parent = run.host("outer");
        run.kill(parent);
        run.until(|run| run.hosts("outer/inner/exec").len() == 2);
        run.wait_ms(100);
        run.hand_off("outer");
        run.until(|run| run.hosts("outer").len() == 3);
        run.wait_ms(100);
        assert_eq!(run.starts("inner"), 1);
        run.let_exit("inner");
    });
}

#[test]
fn a_recalled_chunk_that_was_to_be_read_ahead_does_not_wait_for_memory() {
    assert_passes_at_size(800_504_289, 15);
}

#[test]
fn a_pool_does_not_replace_an_engine_that_has_gone_for_lack_of_children() {
    assert_passes(977_020_061);
}

#[test]
fn what_is_retained_outlasts_a_producer_that_was_stopped_short() {
    assert_passes(961_018_823);
}

#[test]
fn data_that_lies_on_other_engines_takes_none_of_the_spool() {
    story(
        r#"
        let workers = pool(size: 8)
        let built = range(80) | each(n => exec(["build{n}", "prelude=1000", "differs_from=0", "works_ms=50"]) on workers, width: 8)
        built.stdout | exec(["pack"], after: [built.status | count()]) on engine() | count() | to_json() | write("data")
        "#,
    )
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.copy_bytes_a_worked_second, limits.lend_bytes_min, limits.chunk_bytes_max) = (1, 4, 500);
        (limits.buffer_bytes, limits.window_bytes_max, it.weather.spool_bytes) = (32_000, 1000, Some(32_000));
    })
    .tell(|run| _ = run.await_ending(Status::Succeeded));
}

#[test]
fn quick_commands_do_not_run_far_ahead_of_their_large_outputs() {
    const BYTES: usize = 4000;
    story(&format!(
        r#"
        range(120) | each(n => exec(["build{{n}}", "prelude={BYTES}"]) on pool(size: 2), width: 2) | write("data")
        "#
    ))
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.chunk_bytes_max, limits.window_bytes_max, it.timing.bulk) = (2000, 8000, Duration::from_millis(20));
    })
    .tell_once(|run| {
        run.until(|run| run.starts("build100") == 1);

        assert!(run.staged("data") > 80 * BYTES, "{} items are saved", run.staged("data") / BYTES);
    });
}
