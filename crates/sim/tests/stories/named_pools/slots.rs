//! Who gets a named pool's last slot, and when.

use crate::story;
use offshoot_sim::{Scene, Story};

fn assert_ends_within_a_lease(run: &mut Scene<'_>) {
    let began = run.now();
    run.until(|run| !run.outcomes().is_empty());
    assert!((run.now() - began).as_secs() < 5, "{:?}", run.now() - began);
}

#[test]
fn a_reader_gets_the_last_slot_once_only_built_ins_are_left_to_give_its_files() {
    story(
        r#"let workers = pool(size: 1)
        let built = range(21) | each(n => {
            exec(["build{n}", "prelude=2000", "differs_from=0"]) on workers | file("{n % 7}/{n}")
        })
        range(7) | each(n => {
            let mine = built | filter(it => parent(it.path) == "{n}") | sort_by(it => it.path)
            exec(["pack{n}", "head=10"], files: mine) on workers
        }, width: 7) | write("data")"#,
    )
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.buffer_bytes, limits.spool_bytes, limits.page_bytes) = (8000, 16_000, 400);
        (limits.copy_bytes_a_worked_second, limits.chunk_bytes_max, limits.window_bytes_max) = (1, 100, 400);
    })
    .tell(assert_ends_within_a_lease);
}

#[test]
fn nothing_starts_beside_an_unchecked_command_that_is_merely_slow() {
    for follower in
        [r#"list | exec(["use"]) on one"#, r#"list | chunks(9) | each(it => exec(["use{it.path}"]) on one)"#]
    {
        story(&format!(
            r#"let one = pool(size: 1)
            let list = exec(["list", "prelude=30", "works_ms=60000", "unchecked=1"], check: false).stdout on one
            {follower} | write("data")"#
        ))
        .tell(|run| {
            run.until(|run| {
                assert!(run.processes().len() <= 1);
                !run.outcomes().is_empty()
            });
        });
    }
}

#[test]
fn the_reader_of_a_live_command_waits_for_a_slot_that_will_fall_free() {
    story(
        r#"let two = pool(size: 2)
        exec(["job", "works_ms=60000"]) on two
        exec(["feed", "prelude=30", "works_ms=90000", "once=1"], live: true) on two | exec(["use"]) on two | write("data")"#,
    )
    .tell(|run| {
        run.until(|run| {
            assert!(run.processes().len() <= 2);
            !run.outcomes().is_empty()
        });
    });
}

/// How long after its start `use` runs beside another command, in a run whose deadline is 100 s.
fn seconds_until_use_starts(body: &str, others: usize) -> u64 {
    let waited = std::cell::Cell::new(0);
    story(body).with(|it| it.settings.policy.deadline = std::time::Duration::from_secs(100)).tell(|run| {
        let began = run.now();
        run.until(|run| {
            assert!(run.outcomes().is_empty(), "it waited until a slot fell free");
            run.processes().len() > others
        });
        waited.set((run.now() - began).as_secs());
    });
    waited.get()
}

#[test]
fn a_wait_behind_a_command_that_may_be_waiting_itself_ends_after_the_deadline() {
    let list = r#"let one = pool(size: 1)
        let list = exec(["list", "prelude=30", "works_ms=160000", "unchecked=1"], check: false).stdout on one"#;
    let job = r#"let two = pool(size: 2)
        exec(["job", "works_ms=160000"]) on two
        let feed = exec(["feed", "prelude=30", "works_ms=160000", "once=1"], live: true) on two"#;
    for (start, follower, others) in [
        (list, r#"list | exec(["use"]) on one"#, 1),
        (list, r#"list | chunks(9) | each(it => exec(["use{it.path}"]) on one)"#, 1),
        (job, r#"feed | exec(["use"]) on two"#, 2),
    ] {
        let waited = seconds_until_use_starts(&format!("{start}\n{follower} | write(\"data\")"), others);
        assert!((100..150).contains(&waited), "{follower}: {waited} s");
    }
}

#[test]
fn the_reader_of_a_live_command_gets_the_only_slot_of_another_pool() {
    let body = r#"let one = pool(size: 1)
        let other = pool(size: 1)
        exec(["feed", "prelude=30", "works_ms=160000", "once=1"], live: true) on one | exec(["use"]) on other | write("data")"#;
    assert!(seconds_until_use_starts(body, 1) < 50);
}

#[test]
fn a_retry_returns_to_its_engine_if_its_readers_have_the_others() {
    story(
        r#"let workers = pool(size: 3)
        let built = range(6) | each(n => {
            exec(["build{n}", "prelude=50", "works_ms=200", "failures={if n == 3 { 1 } else { 0 }}"], retries: 1) on workers
        })
        range(4) | each(n => built | exec(["pack{n}"]) on workers, width: 4) | write("data")"#,
    )
    .tell(assert_ends_within_a_lease);
}

#[test]
fn an_earlier_step_of_a_recursion_is_not_taken_for_a_later_item() {
    Story::new(
        r#"treatment deep(a: Stream<Byte>, n: Int, p: Pool) -> Stream<Byte> {
            let joined = concat(concat(a, random_bytes(38, seed: 10) on p) | sha256() | bytes(), a)
            if n == 0 { joined } else { joined | deep(n - 1, p) }
        }
        treatment wide(a: Stream<Byte>, n: Int, p: Pool) -> Stream<Byte> {
            let sums = range(3) | each(i => a | deep(2, p) | sha256() | bytes(), width: 3)
            let joined = concat(sums | sha256() | bytes(), a)
            if n == 0 { joined } else { joined | wide(n - 1, p) }
        }
        treatment main(dir: String, out: String) {
            let one = pool(size: 1)
            random_bytes(9) | wide(1, one) | write("data")
        }"#,
    )
    .with(|it| {
        let limits = &mut it.settings.limits;
        (limits.window_bytes_max, limits.window_bytes_min, limits.chunk_bytes_max, limits.whole_bytes_max) =
            (8, 4, 4, 4);
    })
    .tell(|run| {
        let began = run.now();
        run.until(|run| {
            assert!((run.now() - began).as_secs() < 1000, "it goes round in circles");
            !run.outcomes().is_empty()
        });
    });
}

#[test]
#[should_panic = "two commands have one slot"]
fn open_bug_the_reader_of_a_live_command_that_would_end_starts_beside_it() {
    story(
        r#"let one = pool(size: 1)
        exec(["feed", "prelude=30", "works_ms=60000", "once=1"], live: true) on one | exec(["use"]) on one | write("data")"#,
    )
    .tell(|run| {
        run.until(|run| {
            assert!(run.processes().len() <= 1, "two commands have one slot");
            !run.outcomes().is_empty()
        });
    });
}
