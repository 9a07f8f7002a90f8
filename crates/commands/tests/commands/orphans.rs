//! Nothing that a command starts outlives the command, its lease or its engine.

use crate::support::*;
use offshoot_graph::{CommandEvent, CommandOutcome::*, CommandSpec};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// Starts a background job, a double fork, and a daemon with a session and environment of its own.
const FAMILY: &str = r#"
    echo "$PPID" > "$NOTES/guard"; echo "$PWD" > "$NOTES/folder"; echo $$ > "$NOTES/leader"
    sleep 300 >&2 & echo $! > "$NOTES/job"
    (sleep 300 >&2 & echo $! > "$NOTES/orphan")
    (setsid env -i sh -c 'echo $$ > "$0/daemon"; exec sleep 300' "$NOTES" >&2 &)
    until [ -s "$NOTES/daemon" ]; do sleep 0.01; done
"#;
const THEN_WAIT: &str = r#"until [ -e "$NOTES/go" ]; do sleep 0.01; done"#;

fn family(notes: &Notes) -> [u32; 4] {
    ["leader", "job", "orphan", "daemon"].map(|name| notes.pid(name))
}

fn runs(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat"))
        .is_ok_and(|stat| !stat.contains(") Z ") && !stat.contains(") X "))
}

fn all_end(pids: &[u32]) {
    wait_until("the processes are gone", || !pids.iter().copied().any(runs));
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Its other threads run on until one has taken the signal.
fn pause(pid: u32) {
    signal(pid, Signal::STOP);
    wait_until("all its threads stand still", || {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        threads.flat_map(|it| std::fs::read_to_string(it.path().join("stat"))).all(|stat| stat.contains(") T "))
    });
}

fn waiting_family(bench: &Bench, id: u64, notes: &Notes) -> [u32; 4] {
    bench.runner.spawn(id, notes.sh(&format!("{FAMILY} {THEN_WAIT}; echo done")));
    family(notes)
}

#[test]
fn what_a_command_left_running_is_killed_and_another_commands_daemon_is_not() {
    let (bench, (_first, first), (_second, second)) = (Bench::new(), notes(), notes());
    let (ending, staying) = (waiting_family(&bench, 1, &first), waiting_family(&bench, 2, &second));
    first.write("go");
    let (outcome, record) = bench.finish(1, vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "done\n"));
    assert_eq!((ending.map(runs), staying.map(runs)), ([false; 4], [true; 4]));
}

#[test]
fn a_killed_command_is_silent_and_its_program_outlives_its_shell_to_clean_up() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    let program = r#"trap 'sleep 0.3; head -c 999999 /dev/zero >&2; echo yes > "$NOTES/clean"; exit' TERM
        echo $$ > "$NOTES/program"; while :; do sleep 0.01; done"#;
    let mut spec = notes.sh(&format!(r#"{FAMILY} sh -c "$PROGRAM"; true"#));
    spec.env.push(("PROGRAM".into(), program.into()));
    bench.runner.spawn(1, spec);
    let program = notes.pid("program");
    bench.runner.kill(1);
    bench.runtime.block_on(bench.runner.shutdown(true));
    assert_eq!(notes.read("clean"), "yes");
    assert!(!family(&notes).into_iter().chain([program, notes.pid("guard")]).any(runs));
    assert_eq!(bench.scratch.path().read_dir().unwrap().count(), 0);
    assert!(bench.events.try_recv().is_err());
}

#[test]
fn a_shutdown_without_grace_does_not_wait_for_one_that_has_begun() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    bench.runner.spawn(1, notes.sh(&format!("trap '' TERM; {FAMILY} wait")));
    let pids = family(&notes);
    bench.runner.kill(1);
    bench.runtime.block_on(async { tokio::time::timeout(PATIENCE, bench.runner.shutdown(false)).await }).unwrap();
    assert_eq!(pids.map(runs), [false; 4]);
}

#[test]
fn a_lease_that_runs_out_loses_commands_until_it_is_extended() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    let pids = waiting_family(&bench, 1, &notes);
    bench.runner.extend_lease(offshoot_os::now() + Duration::from_millis(100));
    assert_eq!(bench.next(), CommandEvent::Finished(Lost));
    assert_eq!(pids.map(runs), [false; 4]);
    assert_eq!(bench.run(notes.sh(r#"touch "$NOTES/ran""#), vec![]).0, Lost);
    assert!(!notes.0.join("ran").exists());
    bench.runner.extend_lease(offshoot_os::now() + PATIENCE);
    assert_eq!(bench.run(sh("true"), vec![]).0, Accepted(0));
}

#[test]
fn a_killed_guard_loses_its_commands_and_is_replaced() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    let pids = waiting_family(&bench, 1, &notes);
    signal(notes.pid("guard"), Signal::KILL);
    assert_eq!(bench.next(), CommandEvent::Finished(Lost));
    all_end(&pids);
    assert_eq!(bench.run(sh("true"), vec![]).0, Accepted(0));
}

#[test]
fn the_guard_outlives_sigterm_and_what_ran_then_is_lost_whatever_its_status() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    waiting_family(&bench, 1, &notes);
    signal(notes.pid("guard"), Signal::TERM);
    notes.write("go");
    assert_eq!(bench.finish(1, vec![]).0, Lost);
    let (outcome, record) = bench.run(sh("echo $PPID"), vec![]);
    assert_eq!((outcome, record.stdout().trim_end()), (Accepted(0), notes.read("guard").as_str()));
}

/// Runs a command whose input never ends, and renews a lease until the command is over.
#[test]
#[ignore = "the engine process of the tests below"]
fn engine() {
    const LEASE: Duration = Duration::from_secs(3);
    let Some(notes) = std::env::var_os("NOTES").map(|dir| Notes(dir.into())) else { return };
    let bench = Bench::with(&notes.0, PATIENCE, this_binary("support::guard"));
    let script = format!(r#"{FAMILY} read line || echo > "$NOTES/input-ended""#);
    bench.runner.spawn(1, CommandSpec { stdin: true, ..notes.sh(&script) });
    loop {
        bench.runner.extend_lease(offshoot_os::now() + LEASE);
        if let Ok((_, CommandEvent::Finished(outcome))) = bench.events.recv_timeout(Duration::from_millis(50)) {
            return std::fs::write(notes.0.join("outcome"), format!("{outcome:?}\n")).unwrap();
        }
    }
}

struct Engine(Child);

impl Engine {
    fn start(notes: &Notes) -> (Self, [u32; 4]) {
        let words = this_binary("orphans::engine");
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).env("NOTES", &notes.0).stdout(Stdio::null()).process_group(0);
        (Self(command.spawn().unwrap()), family(notes))
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn an_engine_killed_with_its_group_leaves_nothing_and_ends_no_input() {
    for how in [Signal::KILL, Signal::TERM] {
        let (_dir, notes) = notes();
        let (engine, pids) = Engine::start(&notes);
        kill_process_group(Pid::from_child(&engine.0), how).unwrap();
        all_end(&[notes.pid("guard")]);
        assert_eq!(pids.map(runs), [false; 4]);
        assert!(!std::path::Path::new(&notes.read("folder")).exists());
        assert!(!notes.0.join("input-ended").exists());
    }
}

#[test]
fn a_frozen_engine_loses_its_commands_and_learns_so_when_it_wakes() {
    let (_dir, notes) = notes();
    let (engine, pids) = Engine::start(&notes);
    pause(engine.0.id());
    all_end(&pids);
    signal(engine.0.id(), Signal::CONT);
    assert_eq!(notes.read("outcome"), "Lost");
}

fn kill_sweeper(notes: &Notes) {
    let read = |path: std::path::PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let threads = std::fs::read_dir(format!("/proc/{}/task", notes.pid("guard"))).unwrap();
    let children: String = threads.map(|thread| read(thread.unwrap().path().join("children"))).collect();
    // The guard starts it before any command.
    let sweeper = children.split_whitespace().next().unwrap().parse().unwrap();
    signal(sweeper, Signal::KILL);
    all_end(&[sweeper]);
}

#[test]
fn the_kernel_kills_a_commands_group_when_neither_engine_nor_guard_can() {
    let (_dir, notes) = notes();
    let (engine, [leader, job, orphan, daemon]) = Engine::start(&notes);
    signal(daemon, Signal::KILL);
    pause(engine.0.id());
    kill_sweeper(&notes);
    signal(notes.pid("guard"), Signal::KILL);
    all_end(&[leader, job, orphan]);
}

#[test]
fn what_a_dead_engine_and_guard_left_is_cleared_and_a_living_engines_is_not() {
    let (_dir, notes) = notes();
    let (engine, [.., daemon]) = Engine::start(&notes);
    let folder = std::path::PathBuf::from(notes.read("folder"));
    let scratch = folder.ancestors().nth(3).unwrap();
    pause(engine.0.id());
    kill_sweeper(&notes);
    signal(notes.pid("guard"), Signal::KILL);
    offshoot_commands::clear_abandoned(scratch);
    assert!(runs(daemon) && folder.exists());
    drop(engine);
    offshoot_commands::clear_abandoned(scratch);
    assert!(!runs(daemon) && scratch.read_dir().unwrap().count() == 0);
}

#[test]
fn a_killed_command_sees_no_end_of_its_inputs() {
    let (bench, (_dir, notes)) = (Bench::with_grace(Duration::from_millis(300)), notes());
    let script =
        r#"trap '' TERM; { cat p; touch "$NOTES/ended"; } & echo $$ > "$NOTES/leader"; cat; touch "$NOTES/ended""#;
    bench.runner.spawn(1, CommandSpec { stdin: true, pipes: vec!["p".into()], ..notes.sh(script) });
    let leader = notes.pid("leader");
    bench.runner.kill(1);
    all_end(&[leader]);
    assert!(!notes.0.join("ended").exists());
}

#[test]
fn a_command_is_outside_the_engines_session() {
    let stdout = Bench::new().run(sh("echo $$; cut -d' ' -f6 /proc/$$/stat"), vec![]).1.stdout();
    let (pid, session) = stdout.trim_end().split_once('\n').unwrap();
    assert_eq!(pid, session);
}
