//! What commands print reaches the root, by attempt, whatever happens to them.

use crate::support::processes::Signal;
use crate::support::*;

#[test]
fn stderr_is_always_logged_and_stdout_if_it_is_unread_or_asked_for() {
    let folder = Folder::new();
    let body = r#"
        let unread = sh('''echo shown-1; echo shown-2 >&2''') on engine()
        let quiet = sh('''echo hidden; echo shown-3 >&2''') on engine()
        let loud = sh('''echo shown-4''', log: true) on engine()
        concat(quiet, quiet.stderr, loud) | stdout()"#;
    let ended = folder.start_body(body, "").succeeds();
    assert_eq!(ended.text(), "hidden\nshown-3\nshown-4\n");
    for log in [&folder.ask(&format!("logs {}", ended.state)), &ended.stderr] {
        assert!((1..=4).all(|n| log.contains(&format!("shown-{n}"))) && !log.contains("hidden"), "{log}");
    }
    assert_eq!(folder.ask(&format!("logs {} loud", ended.state)), "==> loud/sh, attempt 1 <==\nshown-4\n");
}

#[test]
fn each_attempt_has_its_own_log() {
    let folder = Folder::new();
    let body =
        r#"let step = sh('''n=$(tally step); echo "run $n" >&2; [ "$n" != 1 ]; hold go''', retries: 1) on engine()"#;
    let mut run = folder.start_body(body, "");
    let line = format!("logs {} step", run.state);
    run.until_held("go", 1);
    run.until("the second attempt was logged", |_| folder.ask(&line).contains("run 2"));
    let engine = run.engine_at(1);
    run.lose(&engine);
    folder.release("go");
    run.succeeds();
    let log = folder.ask(&line);
    assert!((1..=3).all(|n| log.contains(&format!("attempt {n} <==\nrun {n}\n"))), "{log}");
}

#[test]
fn the_log_of_a_step_that_times_out_at_depth_4_is_kept() {
    let folder = Folder::new();
    let body = r#"{ { {
        sh('''echo "last words"; hold never''', timeout: 2s) on engine()
    } on engine() } on engine() } on engine()"#;
    let ended = folder.start_body(body, "").ends("failed");
    ended.assert_says("time");
    assert!(ended.events.started().iter().any(|engine| engine.depth == 4));
    assert!(folder.ask(&format!("logs {}", ended.state)).contains("last words"));
}

#[test]
fn a_log_has_no_gap_after_the_root_has_stalled() {
    let folder = Folder::new();
    let mut run = folder.start_body("let step = sh('''hold go; seq 0 1999999''') on engine()", "--lease 60s");
    run.until_held("go", 1);
    folder.signal(run.pid(), Signal::STOP);
    folder.release("go");
    keep_up_for(3.0);
    folder.signal(run.pid(), Signal::CONT);
    let log = folder.ask(&format!("logs {}", run.succeeds().state));
    assert_same(log.split_once('\n').unwrap().1.as_bytes(), data::numbered_lines(0..2_000_000).as_bytes());
}

#[test]
fn follow_prints_until_the_run_ends() {
    let folder = Folder::new();
    let mut run = folder.start_body("sh('''echo before; hold go; echo after''') on engine()", "");
    run.until_held("go", 1);
    let mut command = folder.command(&crate::places::binary());
    command.args(["logs", &run.state, "--follow"]).stdout(std::fs::File::create(folder.path("followed")).unwrap());
    let mut follower = command.spawn().unwrap();
    run.until("the first line was followed", |_| folder.text("followed").contains("before"));
    folder.release("go");
    run.succeeds();
    assert!(follower.wait().unwrap().success() && folder.text("followed").ends_with("before\nafter\n"));
}

#[test]
fn among_many_chatty_shards_the_failed_one_keeps_its_end_and_the_others_say_what_is_missing() {
    let program = r#"treatment main() {
        range(300) | each(n => sh('''seq 8000 >&2; [ $N != 100 ] || { echo the cause >&2; exit 1; }''', env: { N: n }),
            width: 4, keep_going: true)
    }"#;
    let folder = Folder::new();
    folder.start_in("state", program, "--log-limit 1MiB --quiet").ends("failed");
    assert!(folder.ask("logs state each[100]").trim_end().ends_with("8000\nthe cause"));
    assert!(folder.ask("logs state each[101]").contains("bytes are left out here"));
}

#[test]
fn an_attempt_that_printed_nothing_keeps_its_number_after_a_resume() {
    let program = r#"treatment main() { sh('''[ $(tally runs) = 2 ]; echo done''') }"#;
    let folder = Folder::new();
    folder.start_in("state", program, "").ends("failed");
    folder.resume("state", "").succeeds();
    assert!(folder.ask("logs state").contains("sh, attempt 2"));
}
