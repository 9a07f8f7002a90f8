//! A pool with a name, shared by steps, treatments and levels of a recursion.

use crate::support::*;

/// Each level adds a line, and a second step counts them. From the seventh on, those that add wait for `go`.
const LEVELS: &str = r#"
    treatment grow(text: Stream<Byte>, goal: Int, workers: Pool) -> Stream<Byte> {
        let longer = text | sh('''tally grow > /dev/null; cat; [ $(wc -l < "$LC_TEST_FOLDER/grow.tally") -lt 7 ] || hold go; echo x''') on workers
        let length = longer | exec(["wc", "-l"]) on workers | text() | to_int()
        if length >= goal { longer } else { longer | grow(goal, workers) }
    }
    treatment main(size: Int) {
        let workers = pool(size: size)
        range(4) | each(n => "" | bytes() | grow(n + 2, workers), width: 4) | exec(["wc", "-l"]) on workers | write("lines")
    }"#;

#[test]
fn all_steps_and_levels_run_once_on_as_many_engines_as_its_size() {
    for size in [1, 2] {
        let folder = Folder::new();
        folder.release("go");
        let ended = folder.run(LEVELS, &format!("size={size}"));
        assert_eq!((folder.text("lines").trim(), folder.tally("grow")), ("14", 14));
        assert!(ended.events.distinct_engines() <= size);
        ended.assert_nothing_restarted();
    }
}

#[test]
fn a_reader_leaves_the_only_slot_to_the_step_that_it_waits_for() {
    let body = r#"
        let one = pool(size: 1)
        let made = sh('''head -c 30000000 /dev/zero''', after: [sh('''true''').status]) on one
        made | exec(["wc", "-c"]) on one | stdout()"#;
    assert_eq!(printed(body).trim(), "30000000");
}

#[test]
fn two_steps_stream_when_the_pool_has_room() {
    let body = r#"
        let two = pool(size: 2)
        sh('''echo first; hold seen; echo second''') on two | sh('''read line; release seen; cat''') on two | stdout()"#;
    assert_eq!(printed(body), "second\n");
}

#[test]
fn its_engines_are_let_go_when_its_last_user_has_finished() {
    let folder = Folder::new();
    let body = r#"
        let workers = pool(size: 1)
        let first = exec(["true"]) on workers
        sh('''hold go''', after: [first.status])"#;
    let mut run = folder.start_body(body, "");
    let engine = run.engine("first/exec", 1);
    wait_until("its engine has gone", || !folder.is_alive(engine.pid));
    folder.release("go");
    run.succeeds();
}

#[test]
fn the_work_goes_on_after_its_only_engine_is_killed_and_after_the_root_is() {
    let folder = Folder::new();
    let mut run = folder.start(LEVELS, "size=1");
    run.until_held("go", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("go", 2);
    let (state, _) = run.crash();
    folder.release("go");
    folder.resume(&state, "").succeeds();
    assert_eq!(folder.text("lines").trim(), "14");
}

#[test]
fn an_unchecked_command_keeps_its_slot_and_the_run_says_who_waits() {
    let body = r#"
        let one = pool(size: 1)
        let list = sh('''touch "$LC_TEST_FOLDER/busy"; echo y; hold go; rm "$LC_TEST_FOLDER/busy"''', check: false) on one
        list | sh('''[ ! -e "$LC_TEST_FOLDER/busy" ]; cat''') on one | stdout()"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "");
    run.until_it_says("waits for the slot of `list/sh`");
    folder.release("go");
    assert_eq!(run.succeeds().text(), "y\n");
}

#[test]
fn a_command_that_prints_until_it_is_stopped_shares_its_slot_with_its_reader_after_the_deadline() {
    let body = r#"
        let one = pool(size: 1)
        sh("while echo y; do sleep 0.05; done", check: false) on one | exec(["head", "-2"]) on one | stdout()"#;
    let folder = Folder::new();
    let mut run = folder.start_body(body, "--deadline 15s");
    run.until_it_says("`exec` has waited for the whole --deadline behind `sh`");
    assert_eq!(run.succeeds().text(), "y\ny\n");
}

#[test]
fn a_command_that_prints_until_it_is_stopped_streams_to_its_reader_in_another_slot() {
    let body = r#"
        let two = pool(size: 1, slots: 2)
        sh("while echo y; do sleep 0.05; done", check: false) on two | exec(["head", "-2"]) on two | stdout()"#;
    assert_eq!(printed(body), "y\ny\n");
}

#[test]
fn a_live_command_shares_its_slot_with_its_reader() {
    let folder = Folder::new();
    let body = r#"
        let one = pool(size: 1)
        sh('''until [ -e "$LC_TEST_FOLDER/seen" ]; do echo y; sleep 0.05; done''', live: true) on one
            | sh('''read line; touch "$LC_TEST_FOLDER/seen"; echo $line; cat > /dev/null''') on one | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "y\n");
}

#[test]
fn so_do_the_items_that_are_cut_from_its_output_one_after_another() {
    let body = r#"
        let one = pool(size: 1)
        sh('''n=0; until [ -e "$LC_TEST_FOLDER/30" ]; do echo $((n += 1)); sleep 0.05; done''', live: true) on one
            | lines()
            | each(n => sh('''cd "$LC_TEST_FOLDER"; mkdir busy; touch $N; rmdir busy; echo $N''', env: { N: n }) on one, width: 4)
            | stdout()"#;
    let folder = Folder::new();
    let ended = folder.start_body(body, "").succeeds();
    assert!(ended.text().starts_with(&String::from_iter((1..=30).map(|n| format!("{n}\n")))));
}

#[test]
fn so_does_a_step_that_is_given_a_value_from_its_output() {
    let body = r#"
        let one = pool(size: 1)
        let log = sh('''until [ -e "$LC_TEST_FOLDER/port" ]; do echo port; sleep 0.05; done''', live: true) on one
        let name = log | lines() | first()
        sh('''touch "$LC_TEST_FOLDER/$NAME"; echo done''', env: { NAME: name }) on one | stdout()"#;
    assert_eq!(Folder::new().start_body(body, "").succeeds().text(), "done\n");
}

#[test]
fn unchecked_steps_that_follow_it_share_the_slot_one_at_a_time() {
    let body = r#"
        let one = pool(size: 1)
        let log = sh('''until [ -e "$LC_TEST_FOLDER/end" ]; do echo up; sleep 0.05; done''', live: true) on one
        let ready = log | lines() | first()
        let long = sh('''cd "$LC_TEST_FOLDER"; echo start >> order; for n in $(seq 150); do echo; sleep 0.1; done
            echo end >> order; [ -e one ] && touch end; touch one''', after: ready, check: false) on one
        let also = sh('''cd "$LC_TEST_FOLDER"; echo start >> order
            echo end >> order; [ -e one ] && touch end; touch one''', after: ready, check: false) on one
        long.status
        also.status"#;
    let folder = Folder::new();
    folder.start_body(body, "").succeeds();
    assert_eq!(folder.text("order"), "start\nend\n".repeat(2));
}

#[test]
fn a_slot_that_is_shared_leaves_the_pools_other_engine_free() {
    let body = r#"let p = pool(size: 2)
        let warm = sh("sleep 1") on p
        let feed = sh('''cd "$LC_TEST_FOLDER"; touch up; until [ -e job ]; do sleep 0.1; done
            until [ -e done ]; do echo a; sleep 0.1; done''', live: true, after: [warm]) on p
        let reader = feed | sh('''touch "$LC_TEST_FOLDER/shared"; cat''', live: true) on p
        reader | append("log")
        let up = sh('''until [ -e "$LC_TEST_FOLDER/up" ]; do sleep 0.1; done''')
        let job = sh('''cd "$LC_TEST_FOLDER"; touch job; until [ -e shared ]; do sleep 0.1; done''', live: true, after: [up]) on p
        sh('''touch "$LC_TEST_FOLDER/done"''', after: [job]) on p"#;
    let attempt = || {
        let folder = Folder::new();
        let mut run = folder.start_body(body, "--lease 10s");
        let [feed, reader] = ["feed/sh", "reader/sh"].map(|name| {
            run.wait_for("it had started", |events| {
                events.of("command_started").iter().find(|it| it["name"] == name).map(|it| it["engine"].clone())
            })
        });
        // Chance decides whose slot the reader shares. Beside the job, it leaves no engine free.
        if feed != reader {
            folder.write("done", "");
        }
        run.succeeds();
    };
    std::thread::scope(|scope| (0..10).for_each(|_| _ = scope.spawn(attempt)));
}

#[test]
fn a_chain_goes_to_one_engine_together_and_its_steps_keep_their_names() {
    let link = |n: u32, options: &str| {
        format!(r#"let n{n} = sh('''echo "$IN $PPID"''', env: {{ IN: n{} }}{options}) on two | text() | trim()"#, n - 1)
    };
    for (options, is_chain) in [("", true), (", retries: 1", false)] {
        let links = Vec::from_iter((1..=5).map(|n| link(n, options))).join("\n");
        let body = format!("let two = pool(size: 2)\nlet n0 = \"\"\n{links}\n\"{{n2}}|{{n5}}\" | bytes() | stdout()");
        let folder = Folder::new();
        let ended = folder.start_body(&body, "").succeeds();
        let names = |kind, key: &str| {
            Vec::from_iter(ended.events.of(kind).iter().map(|it| it[key].as_str().unwrap().to_string()))
        };
        assert_eq!(names("command_started", "name"), Vec::from_iter((1..=5).map(|n| format!("n{n}/sh"))));
        assert_eq!(names("engine_started", "subgraph").contains(&"n1".into()), is_chain);
        let (early, all) = ended.text().split_once('|').unwrap();
        assert!(all.starts_with(early) && all.split(' ').count() == 5, "{all}");
    }
}

#[test]
fn a_long_chain_goes_in_parts() {
    let link = |n: u32| format!(r#"let n{n} = exec(["echo", "{{n{}}}x"]) on two | text() | trim()"#, n - 1);
    let links = Vec::from_iter((1..=60).map(link)).join("\n");
    let body = format!("let two = pool(size: 2)\nlet n0 = \"\"\n{links}\n\"{{n25}} {{n60}}\" | bytes() | stdout()");
    let folder = Folder::new();
    let ended = folder.start_body(&body, "").succeeds();
    let started = ended.events.of("engine_started");
    for first in ["n1", "n26", "n51"] {
        assert!(started.iter().any(|it| it["subgraph"] == first), "{first} isn't in {started:?}");
    }
    assert_eq!(ended.text(), format!("{} {}", "x".repeat(25), "x".repeat(60)));
}
