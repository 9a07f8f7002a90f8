//! No attempt at a command starts while the one before it runs.

use crate::support::processes::Signal;
use crate::support::*;
use std::time::Duration;

/// It fails if another attempt has its lock, and takes a second to stop.
const ALONE: &str = r#"
    exec 9> "$LC_TEST_FOLDER/lock"
    flock -n 9
    trap 'sleep 1; exit 1' TERM
    hold work"#;

fn finish_with_second_attempt(folder: &Folder, mut run: Run<'_>) {
    run.until_held("work", 2);
    folder.release("work");
    run.succeeds();
}

#[test]
fn a_drained_command_is_gone_first() {
    for place in ["engine()", "pool(size: 1)"] {
        let folder = Folder::new();
        let mut run = folder.start_body(&format!("range(1) | each(n => sh('''{ALONE}''') on {place}) | stdout()"), "");
        run.until_held("work", 1);
        let engine = run.engine_at(1).engine;
        folder.ask(&format!("drain {} {engine}", run.state));
        finish_with_second_attempt(&folder, run);
    }
}

#[test]
fn a_command_that_is_moved_off_the_root_is_gone_first() {
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("let work = sh('''{ALONE}'''); work | stdout()"), "");
    run.until_held("work", 1);
    folder.ask(&format!("hand-off {} work", run.state));
    finish_with_second_attempt(&folder, run);
}

#[test]
fn a_command_that_is_taken_back_is_gone_first() {
    let folder = Folder::new();
    let source = "sh('''head -c 100000 /dev/urandom; hold source''') on engine()";
    let script = ALONE.replace("hold work", "head -c 1000 > /dev/null; hold work");
    let mut run = folder.start_body(&format!("{source} | sh('''{script}''') | stdout()"), "");
    run.until_held("work", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    folder.release("source");
    finish_with_second_attempt(&folder, run);
}

#[test]
fn a_frozen_engine_that_is_drained_is_waited_out() {
    let is_drained_within_lease = |_| {
        let folder = Folder::new();
        let mut run =
            folder.start_body(&format!("sh('''{ALONE}''', freeze: false) on engine() | stdout()"), "--lease 5s");
        run.until_held("work", 1);
        let engine = run.engine_at(1);
        folder.signal(engine.pid, Signal::STOP);
        let drain = folder.offshoot(&format!("drain {} {}", run.state, engine.engine));
        let refusal = String::from_utf8_lossy(&drain.stderr);
        assert!(drain.status.success() || refusal.contains("the run has no engine"), "{refusal}");
        finish_with_second_attempt(&folder, run);
        drain.status.success()
    };
    assert!((0..3).any(is_drained_within_lease));
}

#[test]
fn a_frozen_engine_below_a_killed_one_is_waited_out() {
    let folder = Folder::new();
    let body = format!("{{ sh('''{ALONE}''', freeze: false) on engine() | xor(0) }} on engine() | stdout()");
    let mut run = folder.start_body(&body, "--lease 5s");
    run.until_held("work", 1);
    folder.signal(run.engine_at(2).pid, Signal::STOP);
    folder.kill(run.engine_at(1).pid);
    finish_with_second_attempt(&folder, run);
}

#[test]
fn an_orphan_whose_guard_is_slow_is_waited_for() {
    let folder = Folder::new();
    let body = format!("{{ sh('''{ALONE}''', freeze: false) on engine() | xor(0) }} on engine() | stdout()");
    let mut run = folder.start_body(&body, "--lease 30s");
    run.until_held("work", 1);
    let guard = processes::guard_of(run.engine_at(2).pid).unwrap();
    folder.signal(guard, Signal::STOP);
    let parent = run.engine_at(1);
    run.lose(&parent);
    std::thread::sleep(Duration::from_secs(1));
    folder.try_signal(guard, Signal::CONT);
    finish_with_second_attempt(&folder, run);
}

#[test]
#[ignore = "needs root and strace"]
fn a_killed_engines_slow_guard_is_waited_for() {
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("sh('''{ALONE}''') on engine() | stdout()"), "--lease 30s");
    run.until_held("work", 1);
    let engine = run.engine_at(1);
    let guard = processes::guard_of(engine.pid).unwrap();
    let mut strace = folder.command("strace");
    strace.args(["-qq", "-o", "calls", "-e", "trace=kill", "-e", "inject=kill:delay_enter=500ms:when=1..4"]);
    let mut strace = strace.arg(format!("-p{guard}")).spawn().unwrap();
    wait_until("strace attached", || processes::is_traced(guard));
    run.lose(&engine);
    finish_with_second_attempt(&folder, run);
    strace.wait().unwrap();
}

#[test]
fn a_killed_roots_engines_are_waited_out() {
    let folder = Folder::new();
    let mut run = folder.start_body(&format!("sh('''{ALONE}''', freeze: false) on engine() | stdout()"), "--lease 5s");
    run.until_held("work", 1);
    let (state, _) = run.crash();
    finish_with_second_attempt(&folder, folder.resume(&state, "--lease 3s"));
}

#[test]
fn a_command_that_its_reader_stopped_is_gone_first_although_its_hand_off_has_given_all() {
    let folder = Folder::new();
    let body = r#"{
        let first = (sh('''
            exec 9> "$LC_TEST_FOLDER/lock"
            flock -n 9 || tally overlaps > /dev/null
            trap '' TERM; head -c 3000000 /dev/zero; hold work
        ''', check: false, freeze: false) | take(3000000)) on engine()
        first | sh("cat > /dev/null; hold reader")
    } on engine()"#;
    let mut run = folder.start_body(body, "--grace 4s");
    run.until_held("reader", 1);
    let engine = run.engine_at(1);
    run.lose(&engine);
    run.until_held("reader", 2);
    ["work", "reader"].into_iter().for_each(|name| folder.release(name));
    run.succeeds();
    assert_eq!(folder.tally("overlaps"), 0);
}
