//! Commands that are lost part-way, and that give other bytes when they run again.

use crate::support::data::{assert_one_build, numbered_lines};
use crate::support::*;

#[test]
fn an_unrepeatable_build_and_its_checksum_come_from_one_attempt() {
    for (victim, builds_again) in [("artifact/sh", true), ("sha256", false)] {
        let folder = Folder::new();
        let mut run = folder.start(&held_build(), "out=out");
        run.until("the build gave output", |events| events.received("out/artifact") > MIB);
        let engine = run.engine(victim, 1);
        run.lose(&engine);
        folder.release("build");
        let restarted = run.succeeds().events.restarted();
        assert_one_build(&folder);
        assert!(restarted.contains(&victim.into()));
        assert_eq!(restarted.contains(&"artifact/sh".into()), builds_again);
    }
}

#[test]
fn two_ports_agree_after_the_step_and_then_its_parent_die_between_them() {
    let folder = Folder::new();
    let body = r#"
        let step = {
            sh('''head -c 999999 /dev/urandom | tee made; hold go; sha256sum < made | cut -c -64 >&2''',
                freeze: false) on engine()
        } on engine()
        step.stdout | write("artifact")
        step.stderr | write("checksum")"#;
    let mut run = folder.start_body(body, "");
    for (attempt, depth) in [(1, 2), (2, 1)] {
        run.until_held("go", attempt);
        let engine = run.engine_at(depth);
        run.lose(&engine);
    }
    run.until_held("go", 3);
    folder.release("go");
    run.succeeds();
    assert_eq!((folder.read("artifact").len(), folder.text("checksum")), (999_999, sha256(&folder.read("artifact"))));
}

#[test]
fn a_command_lost_after_its_last_byte_is_not_done() {
    let folder = Folder::new();
    let body = r#"sh('''echo all; exec >&- 2>&-; hold go; exit 8''') on engine() | write("out")"#;
    let mut run = folder.start_body(body, "");
    run.until("its output arrived", |events| events.received("out") == 4 && folder.tally("go") == 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("go", 2);
    folder.release("go");
    assert_eq!(run.ends("failed").outcome["exit_code"], 8);
    assert!(!folder.has("out"));
}

/// What a second attempt prints where the first printed `abcdef`: shorter, longer, and with one byte changed.
const REPLAYS: [&str; 3] = ["abc", "abXdefgh", "abXdef"];

fn replay<'a>(folder: &'a Folder, second: &str, repeatable: bool) -> Run<'a> {
    let body = r#"
        let step = sh('''
            if [ "$(tally step)" = 1 ]; then printf abcdef; hold never; else printf SECOND; fi
        ''', repeatable: REPEATABLE) on engine()
        step | xor(0) on engine() | append("log")"#;
    let mut run = folder.start_body(&body.replace("SECOND", second).replace("REPEATABLE", &repeatable.to_string()), "");
    let arrived = if repeatable { Events::acknowledged } else { Events::received };
    run.until("the first attempt's output arrived", |events| arrived(events, "log") == 6);
    let engine = run.engine("step/sh", 1);
    run.lose(&engine);
    run
}

#[test]
fn a_replay_that_differs_replaces_the_whole_of_the_first_attempt() {
    for second in REPLAYS {
        let folder = Folder::new();
        replay(&folder, second, false).succeeds();
        assert_eq!(folder.text("log"), second);
    }
}

#[test]
fn a_repeatable_step_that_contradicts_acknowledged_output_has_diverged() {
    for second in REPLAYS {
        let folder = Folder::new();
        assert_eq!(replay(&folder, second, true).ends("diverged").outcome["subgraph"], "step/sh");
        assert_eq!(folder.text("log"), "abcdef");
    }
}

#[test]
fn a_repeatable_step_that_repeats_itself_carries_on() {
    let folder = Folder::new();
    replay(&folder, "abcdefgh", true).succeeds();
    assert_eq!(folder.text("log"), "abcdefgh");
}

#[test]
fn a_death_in_one_item_redoes_neither_the_others_nor_the_build() {
    let folder = Folder::new();
    let body = r#"
        let build = sh('''tally build; head -c 3000000 /dev/urandom''') on engine()
        build | write("artifact")
        let tests = range(8) | each(n => build | sh('''
            tally "test$N" > /dev/null; sha256sum | cut -c -64; [ "$N" != 5 ] || hold go
        ''', env: { N: n }) on engine(), width: 3)
        tests | write("report")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("go", 1);
    run.until_held("test7", 1);
    let engine = run.engine("tests[5]/sh", 1);
    run.lose(&engine);
    folder.release("go");
    assert_eq!(run.succeeds().events.restarted(), ["tests[5]/sh"]);
    assert_eq!(Vec::from_iter((0..8).map(|n| folder.tally(&format!("test{n}")))), [1, 1, 1, 1, 1, 2, 1, 1]);
    assert_eq!((folder.tally("build"), folder.text("report")), (1, sha256(&folder.read("artifact")).repeat(8)));
}

#[test]
fn a_death_in_a_late_item_keeps_the_items_before_it() {
    let folder = Folder::new();
    let body = r#"
        range(40) | each(n => sh('''
            echo "$N $(tally item)"; [ "$N" != 30 ] || hold go
        ''', env: { N: n }) on pool(size: 1)) | xor(0) on engine() | append("log")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("go", 1);
    let earlier_bytes: usize = (0..30).map(|n| format!("{n} {}\n", n + 1).len()).sum();
    run.until("the held item's output was read", |events| events.received("log") > earlier_bytes);
    let engine = run.engine("each[30]/sh", 1);
    run.lose(&engine);
    folder.release("go");
    run.succeeds();
    let expected: String = (0..40).map(|n| format!("{n} {}\n", if n < 30 { n + 1 } else { n + 2 })).collect();
    assert_eq!(folder.text("log"), expected);
}

#[test]
fn a_death_in_a_late_item_keeps_the_items_that_a_compressor_has_taken_in() {
    let folder = Folder::new();
    let body = r#"
        let text = range(8) | each(n => sh('''
            tally "item$N"; seq 30000; [ "$N" != 6 ] || hold go
        ''', env: { N: n }) on pool(size: 1))
        text | gzip() | gunzip() | write("out")
        text | write("plain")"#;
    let mut run = folder.start_body(body, "");
    let numbers: String = (1..=30000).map(|n| format!("{n}\n")).collect();
    run.until_held("go", 1);
    run.until("the held item's output was read", |events| events.received("plain") > 6 * (numbers.len() + 2));
    let engine = run.engine("text[6]/sh", 1);
    run.lose(&engine);
    folder.release("go");
    run.succeeds();
    let starts = [1, 1, 1, 1, 1, 1, 2, 1];
    assert_eq!(Vec::from_iter((0..8).map(|n| folder.tally(&format!("item{n}")))), starts);
    assert_same(&folder.read("out"), starts.map(|start| format!("{start}\n{numbers}")).concat().as_bytes());
}

#[test]
fn a_pools_engine_that_dies_redoes_the_items_in_its_slots() {
    let folder = Folder::new();
    let body = r#"
        range(9) | each(n => sh('''echo "$N"; hold go''', env: { N: n }) on pool(size: 2, slots: 2), width: 4)
            | stdout()"#;
    let mut run = folder.start_body(body, "");
    run.until_held("go", 4);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("go", 6);
    folder.release("go");
    assert_eq!((run.succeeds().text(), folder.tally("go")), (&*numbered_lines(0..9), 11));
}

#[test]
fn a_once_command_that_is_lost_runs_again_only_on_the_users_word() {
    let folder = Folder::new();
    let mut run = folder.start_body("let deploy = sh('''hold go''', once: true) on engine()", "");
    run.until_held("go", 1);
    folder.kill(run.engine_at(1).pid);
    let ended = run.ends("failed");
    ended.assert_says("deploy");
    folder.release("go");
    folder.resume(&ended.state, "").ends("failed").assert_says("deploy");
    folder.resume(&ended.state, "--again dep").ends("failed").assert_says("--again 'deploy/sh'");
    assert_eq!(folder.tally("go"), 1);
    folder.resume(&ended.state, "--again deploy").succeeds();
    assert_eq!(folder.tally("go"), 2);
}

#[test]
fn the_word_for_a_failed_once_command_holds_for_one_resume() {
    let folder = Folder::new();
    let ended = folder.start_body("sh('''tally tried; exit 22''', once: true)", "").ends("failed");
    ended.assert_says("--again 'sh'");
    folder.resume(&ended.state, "--again sh").ends("failed").assert_says("status 22");
    folder.resume(&ended.state, "").ends("failed").assert_says("has started before");
    assert_eq!(folder.tally("tried"), 2);
}

#[test]
fn a_once_command_is_not_spent_while_it_waits_for_its_input() {
    for input in ["files: build.files", "stdin: build", "pipes: (app: build)"] {
        let folder = Folder::new();
        let body = format!(
            r#"let build = sh('''hold built; echo app | tee app''', keep: ["app"])
            sh('''tally deployed; cat app 2> /dev/null || cat''', {input}, once: true, beside: [build]) on engine() | write("out")"#
        );
        let mut run = folder.start_body(&body, "");
        run.until_held("built", 1);
        let engine = run.engine_at(1);
        run.lose(&engine);
        let (state, _) = run.crash();
        folder.release("built");
        folder.resume(&state, "").succeeds();
        assert!(folder.text("out").ends_with("app\n") && folder.tally("deployed") == 1, "{input}");
    }
}

#[test]
fn a_once_command_and_what_fed_it_outlive_their_engine_and_the_root() {
    let folder = Folder::new();
    let body = r#"
        {
            let build = sh('''tally build; head -c 99999 /dev/urandom''')
            let deployed = build | sh('''tally deploy > /dev/null; cat''', once: true, beside: [build])
            build | write("built")
            deployed | sh('''cat > kept; hold go; cat kept''') | write("deployed")
        } on engine()"#;
    let mut run = folder.start_body(body, "--lease 3s");
    run.until_held("go", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("go", 2);
    let (state, _) = run.crash();
    folder.release("go");
    folder.resume(&state, "").succeeds();
    assert_eq!([folder.tally("build"), folder.tally("deploy")], [1, 1]);
    assert_same(&folder.read("deployed"), &folder.read("built"));
}

#[test]
fn an_item_that_kills_every_engine_ends_the_run_after_its_attempts_at_any_depth() {
    let folder = Folder::new();
    let body = r#"
        {
            range(3) | each(n => sh('''[ "$N" != 1 ] || hold never''', env: { N: n }) on engine())
        } on engine() | write("out")"#;
    let mut run = folder.start_body(body, "--attempts 3");
    for attempt in 1..=3 {
        run.until_held("never", attempt as usize);
        folder.kill(run.engine("block/each[1]/sh", attempt).pid);
    }
    assert_eq!(run.ends("failed").outcome["subgraph"], "block/each[1]/sh");
    assert_eq!((folder.tally("never"), folder.has("out")), (3, false));
}

#[test]
fn a_command_whose_guard_dies_is_lost_and_not_failed() {
    let folder = Folder::new();
    let mut run = folder.start_body("sh('''tally step; hold go''', check: false) on engine() | stdout()", "");
    run.until_held("go", 1);
    folder.kill(processes::children(run.engine_at(1).pid)[0]);
    run.until_held("go", 2);
    folder.release("go");
    assert_eq!(run.succeeds().text(), "2\n");
}

#[test]
fn a_test_that_passed_on_a_lost_build_runs_again_on_the_one_that_is_saved() {
    let folder = Folder::new();
    let body = r#"
        let build = sh('''tally build; hold go''') on engine()
        build | sh('''read -r number; tally "tested$number"''') on engine()
        build | write("artifact")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("tested1", 1);
    let engine = run.engine("build/sh", 1);
    run.lose(&engine);
    folder.release("go");
    run.succeeds();
    let saved = folder.text("artifact");
    assert!(saved != "1\n" && folder.tally(&format!("tested{}", saved.trim())) > 0, "{saved}");
}

#[test]
fn a_redone_command_may_choose_the_other_branch_for_the_same_path() {
    for sink in ["write", "append"] {
        let folder = Folder::new();
        let body = format!(
            r#"let choice = sh('''if [ -e "$D/tried" ]; then echo second; else touch "$D/tried"; echo first; hold never; fi''',
                env: {{ D: "{}" }}) on engine()
            if (choice | lines() | first()) == "first" {{
                "one" | bytes() | {sink}("out")
            }} else {{
                "other" | bytes() | {sink}("out")
            }}"#,
            folder.root().display()
        );
        let mut run = folder.start_body(&body, "");
        run.until("the first branch has staged", |events| events.received("out") > 0);
        let engine = run.engine_at(1);
        run.lose(&engine);
        run.succeeds();
        assert_eq!(folder.text("out"), "other");
    }
}

#[test]
fn live_output_is_acknowledged_while_the_command_runs_and_outlives_its_reader() {
    let folder = Folder::new();
    let body = r#"let camera = sh('''seq 100000; hold first; echo end; touch kept''', keep: ["kept"], live: true) on engine()
        let reader = camera | xor(0) on engine()
        reader | append("out")
        camera.files | write_files("files")
        "{camera.status}" | bytes() | write("status")"#;
    let printed: String = (1..=100_000).map(|n| format!("{n}\n")).collect();
    let mut run = folder.start_body(body, "");
    run.until("the output is shown", |_| folder.has("out") && folder.text("out") == printed);
    let reader = run.engine("reader/xor", 1);
    run.lose(&reader);
    folder.release("first");
    run.succeeds();
    assert!(folder.text("out") == printed + "end\n" && folder.has("files/kept"));
    assert_eq!((folder.tally("first"), &*folder.text("status")), (1, "0"));
}

#[test]
fn a_live_command_that_is_lost_appends_when_it_is_let_run_again() {
    for place in ["", "on engine()"] {
        let folder = Folder::new();
        let body = format!(r#"sh('''echo take; hold go; echo end''', live: true) {place} | append("out")"#);
        let mut run = folder.start_body(&body, "");
        run.until_held("go", 1);
        run.until("the output is shown", |_| folder.has("out") && folder.text("out") == "take\n");
        let (state, _) = run.crash();
        folder.resume(&state, "").ends("failed").assert_says("--again 'sh'");
        let mut run = folder.resume(&state, "--again sh");
        run.until("more is shown", |_| folder.text("out") == "take\ntake\n");
        folder.release("go");
        run.succeeds();
        assert_eq!(folder.text("out"), "take\ntake\nend\n");
    }
}

#[test]
fn live_commands_feed_one_another_and_a_try_catches_their_failure() {
    let folder = Folder::new();
    let body = r#"let watched = try { sh('''echo a; hold go; echo b; exit 3''', live: true) }
        watched.stdout | exec(["cat"], live: true) on engine() | append("out")
        "{watched.ok}" | bytes() | write("ok")"#;
    let mut run = folder.start_body(body, "");
    run.until("the output is shown", |_| folder.has("out") && folder.text("out") == "a\n");
    folder.release("go");
    run.succeeds();
    assert_eq!([folder.text("out"), folder.text("ok")], ["a\nb\n", "false"]);
}
