//! A command that follows brief ones is expected to be brief too, and may get a process that was made ahead.

use crate::support::*;
use offshoot_graph::{CommandOutcome::*, CommandOutput, CommandSpec};

/// All of these tests' commands are one program, so what the last one did is expected of the next.
fn run_brief_ones(bench: &Bench) {
    (0..4).for_each(|_| assert_eq!(bench.run(sh(":"), vec![]).0, Accepted(0)));
}

fn children(pid: u32) -> Vec<u32> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let lists: String = threads.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

/// Those of the guard's children that still have its name.
fn standbys(guard: u32) -> Vec<u32> {
    let name = |pid| std::fs::read_link(format!("/proc/{pid}/exe")).ok();
    let is_in_attempt =
        |pid| std::fs::read(format!("/proc/{pid}/cgroup")).ok() != std::fs::read(format!("/proc/{guard}/cgroup")).ok();
    children(guard).into_iter().filter(|&pid| name(pid) == name(guard) && is_in_attempt(pid)).collect()
}

#[test]
fn a_wrong_guess_changes_nothing_that_a_command_sees_or_gives() {
    let bench = Bench::new();
    let surroundings = r#"ls /proc/$$/fd; test /dev/stdin -ef /dev/null; ls -A; grep -E 'Sig(Blk|Ign)' /proc/self/status
        test "$(cut -d' ' -f6 /proc/$$/stat)" = $$; grep -c 'file locks.*unlimited.*unlimited' /proc/$$/limits || :"#;
    let at_first = bench.run(sh(surroundings), vec![]).1.stdout();
    assert!(at_first.starts_with("0\n1\n2\nSigBlk"), "{at_first}");
    let cases = [
        (surroundings, Accepted(0), at_first.clone(), ""),
        ("echo out; echo log >&2", Accepted(0), "out\n".into(), "log\n"),
        ("yes | head -c 1000000", Accepted(0), "y\n".repeat(500_000), ""),
        ("(sleep 0.05; echo late) & echo soon", Accepted(0), "soon\nlate\n".into(), ""),
        ("exec >/dev/null; echo why >&2; exit 3", Rejected(3), String::new(), "why\n"),
        ("kill -KILL $$", Killed, String::new(), ""),
    ];
    for (script, outcome, stdout, log) in cases.iter().cycle().take(4 * cases.len()) {
        run_brief_ones(&bench);
        let (got, record) = bench.run(sh(script), vec![]);
        assert_eq!((&got, &record.stdout(), &record.log[..]), (outcome, stdout, log.as_bytes()), "{script}");
    }
    run_brief_ones(&bench);
    assert_eq!(bench.run(CommandSpec { stdin: true, ..exec(&["cat"]) }, vec![data("fed")]).1.stdout(), "fed");
    run_brief_ones(&bench);
    assert!(bench.failure(exec(&["no-such-program"]), vec![]).contains("could not be started"));
}

#[test]
fn one_that_runs_on_is_heard_and_stopped() {
    let bench = Bench::new();
    run_brief_ones(&bench);
    bench.runner.spawn(2, sh("echo $$; exec sleep 1000"));
    bench.runner.read(2, CommandOutput::Stdout, READ_BYTES);
    assert!(matches!(bench.next(), offshoot_graph::CommandEvent::Output { .. }));
    bench.runner.interrupt(2);
    assert_eq!(bench.finish(2, vec![]).0, Lost);
}

#[test]
fn no_process_stays_ready_for_long() {
    let bench = Bench::new();
    let guard: u32 = bench.run(sh("echo $PPID"), vec![]).1.stdout().trim().parse().unwrap();
    (0..10).for_each(|_| run_brief_ones(&bench));
    wait_until("they are gone", || standbys(guard).is_empty());
}
