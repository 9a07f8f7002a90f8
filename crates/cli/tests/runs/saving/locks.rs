//! Locks that outlive their root, and those of other programs.

use super::{shell, write_main};
use crate::support::*;

#[test]
fn an_append_writes_in_the_very_file_that_another_program_has_locked() {
    let lockf = r#"python3 -c 'import fcntl, subprocess, sys
log = open("log", "a"); fcntl.lockf(log, fcntl.LOCK_EX); subprocess.check_call(sys.argv[1:])'"#;
    for locked in ["flock log", "flock -s log", lockf] {
        let folder = Folder::new();
        write_main(&folder, "main.flow", r#"bytes("line") | append("log")"#);
        let script = format!("touch log; exec 3< log; {locked} \"$OFFSHOOT\" run main.flow; cat <&3");
        assert_eq!(shell(&folder, &script), "line");
    }
}

/// A command that resumes `state`, with this done to its calls on the file of events.
fn traced_resume(call: &str, fault: &str) -> String {
    let calls = format!("-P state/events.jsonl -e trace={call} -e inject={call}:{fault}");
    format!("strace -qq -o calls {calls} \"$OFFSHOOT\" resume state")
}

const HELD: &str = r#"treatment main() { sh("hold main") } treatment finally() { sh("tally finally") }"#;

#[test]
#[ignore = "needs strace"]
fn a_resume_waits_for_a_lock_only_if_its_root_is_dead() {
    let folder = Folder::new();
    let mut run = folder.start_in("state", HELD, "--lease 1s");
    run.until_held("main", 1);
    // As if a child that the root was starting still had a copy.
    let resume = traced_resume("flock", "error=EAGAIN:when=1..3");
    assert_eq!(shell(&folder, &format!("{resume} && exit 1; grep -c INJECTED calls")), "1");
    run.crash();
    folder.release("main");
    assert_eq!(shell(&folder, &format!("{resume}; grep -c INJECTED calls")), "3");
    assert_eq!(folder.tally("finally"), 1);
}

#[test]
#[ignore = "needs strace"]
fn a_resume_that_gets_the_lock_just_after_a_success_runs_nothing() {
    let folder = Folder::new();
    let mut run = folder.start_in("state", HELD, "");
    run.until_held("main", 1);
    let resume = traced_resume("openat", "signal=STOP:when=1");
    let mut command = folder.command("bash");
    let mut second = command.env("OFFSHOOT", crate::places::binary()).args(["-c", &resume]).spawn().unwrap();
    wait_until("it is about to lock", || folder.has("calls") && folder.text("calls").contains("stopped by SIGSTOP"));
    folder.release("main");
    assert_eq!(run.exits().status, "succeeded");
    folder.processes().into_iter().for_each(|pid| _ = folder.try_signal(pid, processes::Signal::CONT));
    assert!(second.wait().unwrap().success());
    assert_eq!(folder.tally("finally"), 1);
}

#[test]
fn a_copy_that_gives_way_to_the_first_root_does_not_run_finally() {
    let program = r#"treatment main() { sh("seq 9; hold main", repeatable: true) | write("out") }
        treatment finally() { sh("tally finally") }"#;
    let folder = Folder::new();
    let mut run = folder.start_in("state", program, "--lease 1s");
    run.until("it stages", |events| events.received("out") > 0);
    shell(&folder, "cp -a state copy");
    folder.resume("copy", "").exits().assert_says("another root, with a copy");
    assert_eq!(folder.tally("finally"), 0);
    folder.release("main");
    run.succeeds();
    assert_eq!(folder.tally("finally"), 1);
}

#[test]
fn an_append_that_meets_another_run_at_its_file_still_runs_finally() {
    let program = r#"treatment main() {
            range(2) | each(i => sh("echo x; hold $ITEM", env: { ITEM: "item{i}" }), width: 1) | append("log")
        }
        treatment finally() { sh("tally finally") }"#;
    let folder = Folder::new();
    let run = folder.start_in("state", program, "");
    folder.release("item0");
    wait_until("it has appended", || folder.has("log") && folder.text("log") == "x\n");
    // The lock that a run takes before it has looked at the file's label.
    let log = std::fs::File::options().write(true).open(folder.path("log")).unwrap();
    wait_until("the file is free", || offshoot_os::try_lock_apart(&log, 0).is_ok());
    folder.release("item1");
    run.ends("failed").assert_says("another run is appending");
    assert_eq!(folder.tally("finally"), 1);
}
