//! Items whose `files` are made on the pool that they run on: the main job's packs.

use crate::story;
use clap::ValueEnum;
use offshoot_core::{Event, Status};
use offshoot_sim::{Hazard, Learning, Scene, Story};
use std::cell::Cell;

/// Each pack reads every build whose number leaves its own over. The lengths and sizes are expressions in `n`.
struct Job {
    pool: &'static str,
    width: usize,
    builds: usize,
    packs: usize,
    build_ms: &'static str,
    pack_ms: &'static str,
    bytes: &'static str,
    is_weighed: bool,
}

const EVEN: Job = Job {
    pool: "size: 6",
    width: 6,
    builds: 24,
    packs: 12,
    build_ms: "1000 + n",
    pack_ms: "1000 + n",
    bytes: "1000 + n",
    is_weighed: false,
};

impl Job {
    fn program(&self) -> String {
        let Self { pool, width, builds, packs, build_ms, pack_ms, bytes, is_weighed } = self;
        let weight = if *is_weighed { format!(", weight: n => {pack_ms}") } else { String::new() };
        format!(
            r#"let workers = pool({pool})
            let built = range({builds}) | each(n => {{
                exec(["build-{{n}}", "prelude={{{bytes}}}", "differs_from=0", "works_ms={{{build_ms}}}"])
                    | file("{{n % {packs}}}/{{n}}")
            }} on workers, width: {width})
            range({packs}) | each(n => {{
                let mine = built | filter(it => parent(it.path) == "{{n}}")
                exec(["pack-{{n}}", "head=10", "works_ms={{{pack_ms}}}"], files: mine) on workers
            }}, width: {width}{weight}) | write("data")"#
        )
    }

    fn story_with_spool(&self, spool_bytes: u64) -> Story {
        story(&self.program()).with(move |it| {
            let limits = &mut it.settings.limits;
            (limits.buffer_bytes, limits.copy_bytes_a_worked_second, limits.lend_bytes_min) = (1 << 20, 1, 16);
            (limits.chunk_bytes_max, limits.window_bytes_max, limits.page_bytes) = (100, 4000, 400);
            limits.spool_bytes = spool_bytes;
        })
    }

    fn story(&self) -> Story {
        self.story_with_spool(1 << 30)
    }
}

fn packs_with_slots(run: &Scene<'_>) -> usize {
    let is_pack = |it: &&Event| matches!(it, Event::CommandStarted { name, .. } if !name.starts_with("built"));
    run.events().iter().filter(is_pack).count()
}

/// Engines are numbered from the root on, and no story here has more.
fn sent_bytes(run: &Scene<'_>) -> usize {
    (run.root()..run.root() + 20).map(|engine| run.sent_bytes(engine)).sum()
}

/// Lets every build but this one finish, and gives the engines time.
fn hold_up(run: &mut Scene<'_>, build: usize) {
    run.keep_running(&format!("build-{build}"));
    run.until(|run| (0..EVEN.builds).all(|n| n == build || run.successes(&format!("build-{n}")) == 1));
    run.wait_ms(2000);
}

#[test]
fn a_pack_has_no_slot_until_its_files_have_ended() {
    EVEN.story().tell(|run| {
        hold_up(run, 23);
        assert_eq!(packs_with_slots(run), 0);
    });
}

/// Each build has about 1,000 bytes, and a pack that runs beside its berth gets two from there.
fn assert_fetched_ahead(run: &mut Scene<'_>, build: usize) {
    hold_up(run, build);
    let before = sent_bytes(run);
    run.let_exit(&format!("build-{build}"));
    run.until(|run| !run.outcomes().is_empty());
    assert!(sent_bytes(run) - before < 6000, "{before} bytes before, and {} in all", sent_bytes(run));
    assert_eq!(run.most_starts(), 1);
}

#[test]
fn the_files_of_packs_beyond_the_width_are_fetched_while_the_last_build_runs() {
    EVEN.story().tell(|run| assert_fetched_ahead(run, 23));
}

#[test]
fn so_are_those_that_wait_behind_the_first_build_to_be_joined() {
    EVEN.story().tell(|run| assert_fetched_ahead(run, 0));
}

#[test]
fn the_longest_packs_start_first_whichever_filter_ends_first() {
    let job = Job { packs: 18, pack_ms: "if n < 13 { 500 } else { 5000 }", is_weighed: true, ..EVEN };
    job.story().tell(|run| {
        run.until(|run| (0..18).any(|n| run.successes(&format!("pack-{n}")) == 1));
        assert!((13..18).all(|n| run.starts(&format!("pack-{n}")) == 1));
    });
}

#[test]
fn commands_keep_to_the_slots_and_the_width_and_no_slot_waits_for_its_berth() {
    for (pool, width, at_once) in [("size: 6", 6, 6), ("size: 6", 4, 4), ("size: 2, slots: 2", 9, 4), ("size: 3", 1, 1)]
    {
        let job = Job { pool, width, packs: 24, pack_ms: "if n % 7 == 0 { 3000 } else { 400 }", ..EVEN };
        job.story().tell(|run| {
            run.until(|run| (0..24).any(|n| run.starts(&format!("pack-{n}")) == 1));
            let (full_at, was_full) = (Cell::new(run.now()), Cell::new(false));
            run.until(|run| {
                assert!(run.processes().len() <= at_once);
                if was_full.replace(run.processes().len() == at_once) {
                    full_at.set(run.now());
                }
                assert!((run.now() - full_at.get()).as_millis() < 200, "{pool}");
                (0..24).all(|n| run.starts(&format!("pack-{n}")) == 1)
            });
        });
    }
}

#[test]
fn files_that_are_too_large_to_wait_get_a_slot_that_nobody_wants() {
    EVEN.story_with_spool(4000).tell(|run| {
        hold_up(run, 23);
        assert_eq!(packs_with_slots(run), 5);
    });
}

/// The builds' files come to more than half of the root's buffer and spool, though it holds only references to them.
#[test]
fn packs_that_were_begun_ahead_do_not_wait_for_room_that_their_references_never_take() {
    let job = Job { builds: 48, packs: 24, bytes: "20000 + n", ..EVEN };
    let story = story(&job.program()).with(|it| {
        let limits = &mut it.settings.limits;
        (limits.buffer_bytes, limits.copy_bytes_a_worked_second, limits.lend_bytes_min) = (600_000, 1, 16);
        (limits.chunk_bytes_max, limits.window_bytes_max, limits.page_bytes) = (2000, 8000, 4000);
        limits.spool_bytes = 1_000_000;
    });
    story.tell_once(|run| {
        run.until(|run| run.successes("build-47") == 1);
        let barrier = run.now();
        run.until(|run| !run.outcomes().is_empty());
        assert!((run.now() - barrier).as_secs() < 6, "{:?}", run.now() - barrier);
    });
}

#[test]
fn packs_run_elsewhere_when_their_berth_is_lost_or_frozen() {
    for is_killed in [false, true] {
        EVEN.story().tell(|run| {
            hold_up(run, 23);
            let idle = run.engines().into_iter().find(|&it| Some(it) != run.place_of("build-23")).unwrap();
            if is_killed {
                run.kill(idle)
            } else {
                run.freeze(idle)
            }
            run.let_exit("build-23");
            run.until(|run| !run.outcomes().is_empty());
            assert_eq!(run.outcomes()[0].status, Status::Succeeded);
        });
    }
}

#[test]
fn every_promise_holds_while_faults_hit() {
    let (build_ms, pack_ms, bytes) = ("(n + 1) % 3 * 400", "n % 4 * 300", "40 + n % 3 * 300");
    let pools = [("size: 2", 2), ("size: 3", 4), ("size: 2, slots: 2", 4), ("size: 1", 2)];
    for ((pool, width), learning) in pools.into_iter().zip([Learning::Nothing, Learning::Nonsense].into_iter().cycle())
    {
        let job = Job { pool, width, builds: 9, packs: 7, build_ms, pack_ms, bytes, ..EVEN };
        let story = story(&job.program()).learning(learning);
        let story = story.with(|it| it.settings.limits.buffer_bytes = it.settings.limits.buffer_bytes.max(20_000));
        story.weathers(Hazard::value_variants(), 8);
    }
}
