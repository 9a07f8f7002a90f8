//! `finally` comes after all else, is told the truth, and isn't lost to further trouble.

use crate::support::processes::Signal;
use crate::support::*;

/// `finally` prints, notes its status and what exists then, and waits for `tidy`.
fn cleaning(body: &str) -> String {
    let finally = r#"treatment finally(status: String) {
        sh('''echo tidying >&2; hold tidy; cd "$LC_TEST_FOLDER"; echo $STATUS $(ls -d made* 2>/dev/null) >> tidied''',
            env: { STATUS: status })
    }"#;
    format!("treatment main() {{\n{body}\n}}\n{finally}")
}

/// A command that finishes making something a while after it is told to stop.
fn slow_to_stop(name: &str) -> String {
    format!(r#"sh('''trap 'sleep 1; touch "$LC_TEST_FOLDER/made-{name}"; exit' TERM; echo up; hold never & wait''')"#)
}

#[test]
fn it_waits_for_the_commands_of_main_wherever_they_run() {
    let [here, there, deep] = ["here", "there", "deep"].map(slow_to_stop);
    let body = format!("let a = {here}\nlet b = {there} on engine()\nlet c = {{ {deep} on engine() }} on engine()");
    let folder = Folder::new();
    folder.release("tidy");
    let mut run = folder.start(&cleaning(&body), "--grace 60s --lease 60s");
    run.until_held("never", 3);
    folder.signal(run.pid(), Signal::TERM);
    run.ends("cancelled");
    assert_eq!(folder.text("tidied"), "cancelled made-deep made-here made-there\n");
}

#[test]
fn it_waits_no_longer_than_a_lease_for_a_frozen_engine_and_outlasts_two_failures_at_once() {
    let folder = Folder::new();
    folder.release("tidy");
    let body = "range(2) | each(n => sh('''hold never''') on engine(), width: 2)";
    let mut run = folder.start(&cleaning(body), "--lease 2s --attempts 1");
    run.until_held("never", 2);
    let engines =
        run.wait_for("both engines were reported", |events| Some(events.started()).filter(|it| it.len() >= 2));
    engines.iter().map(|engine| engine.pid).chain([run.pid()]).for_each(|pid| folder.signal(pid, Signal::STOP));
    std::thread::sleep(std::time::Duration::from_secs(3));
    folder.signal(run.pid(), Signal::CONT);
    let ended = run.ends("failed");
    assert_eq!(folder.text("tidied"), "failed\n", "{}", ended.outcome);
}

#[test]
fn it_is_not_told_of_a_success_that_stdout_then_spoils() {
    let folder = Folder::new();
    folder.release("tidy");
    folder.write("p.flow", cleaning("random_bytes(1MB) | stdout()"));
    let mut command = folder.command("sh");
    let status = command.args(["-c", r#""$0" run -q p.flow | sleep 1"#]).arg(crate::places::binary()).status();
    assert!(status.unwrap().success());
    assert_eq!(folder.text("tidied"), "failed\n");

    let mut run = folder.start(&folder.text("p.flow"), "");
    run.until("all was acknowledged", |events| {
        events.of("output_acknowledged").iter().any(|it| it["complete"] == true)
    });
    folder.signal(run.pid(), Signal::INT);
    wait_until("the root ended, with its output unread", || run.has_ended());
    run.ends("cancelled");
    assert_eq!(folder.text("tidied"), "failed\ncancelled\n");
}

#[test]
fn a_terminal_that_closes_while_it_runs_does_not_stop_it() {
    let folder = Folder::new();
    let mut run = folder.start(&cleaning(""), "");
    run.until_held("tidy", 1);
    folder.signal(run.pid(), Signal::HUP);
    std::thread::sleep(std::time::Duration::from_millis(200));
    folder.release("tidy");
    run.succeeds();
    assert_eq!(folder.text("tidied"), "succeeded\n");
}

#[test]
fn cancel_runs_it_once_for_a_root_that_was_killed() {
    let folder = Folder::new();
    folder.release("tidy");
    let mut run = folder.start(&cleaning("sh('''hold go''')"), "--lease 1s");
    run.until_held("go", 1);
    let (state, _) = run.crash();
    for _ in 0..2 {
        folder.ask(&format!("cancel {state}"));
        assert_eq!((&*folder.text("tidied"), folder.tally("go")), ("cancelled\n", 1));
    }
    assert_eq!(folder.status(&state)["status"], "cancelled");
    folder.release("go");
    folder.resume(&state, "").succeeds();
}

#[test]
#[ignore = "needs root and nftables"]
fn it_runs_though_the_journal_and_the_log_have_no_room() {
    namespace::isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "small", 2);
        folder.release("tidy");
        let body = "sh('''hold go; seq 100000 >&2; hold never''')";
        let mut run = folder.start_in("small/state", &cleaning(body), "--scratch roomy");
        run.until_held("go", 1);
        std::fs::write(folder.path("small/filler"), vec![1; 2 * MIB]).unwrap_err();
        folder.release("go");
        run.exits();
        assert_eq!(folder.text("tidied"), "over_limit\n");
    });
}

#[test]
fn it_waits_for_a_command_that_the_program_itself_has_stopped() {
    let command = slow_to_stop("late").replace("''')", "''', check: false)");
    for place in ["", "on engine()"] {
        let folder = Folder::new();
        folder.release("tidy");
        let body = format!(
            "let first = {command} {place}\nfirst | lines() | take(1) | each(line => line | bytes()) | stdout()"
        );
        folder.run(&cleaning(&body), "--grace 60s --lease 60s");
        assert_eq!(folder.text("tidied"), "succeeded made-late\n", "{place}");
    }
}

#[test]
fn each_time_it_reads_its_sources_afresh() {
    for source in [r#"read("name")"#, r#"read_files("nam*") | each(file => file.data)"#] {
        let program = format!(
            r#"treatment main() {{
                sh('''cd "$LC_TEST_FOLDER"; mktemp cluster-XXXXXX > name; test -e pass''')
            }}
            treatment finally() {{
                {source} | sh('''cd "$LC_TEST_FOLDER"; rm "$(cat)"; tally deleted''')
            }}"#
        );
        let folder = Folder::new();
        let first = folder.start(&program, "").ends("failed");
        folder.write("pass", "");
        folder.resume(&first.state, "").succeeds();
        assert_eq!(folder.tally("deleted"), 2);
    }
}
