//! A protected command stands still while there is no lease, and no other survives that.

use crate::support::*;
use offshoot_graph::{CommandOutcome::*, CommandSpec};
use std::time::Duration;

/// A daemon of its own writes beside it.
const JOB: &str = r#"(setsid sh -c 'while :; do echo >> "$0/ticks"; sleep 0.01; done' "$NOTES" >/dev/null 2>&1 &)
    echo $$ > "$NOTES/pid"; until [ -e "$NOTES/go" ]; do sleep 0.01; done; echo done"#;

fn start(bench: &Bench, id: u64, notes: &Notes, spec: CommandSpec) {
    bench.runner.extend_lease(offshoot_os::now() + PATIENCE * 2);
    bench.runner.spawn(id, spec);
    _ = (notes.read("ticks"), notes.pid("pid"));
}

fn ticks(notes: &Notes) -> u64 {
    notes.0.join("ticks").metadata().unwrap().len()
}

fn is_gone(notes: &Notes) -> bool {
    !std::fs::exists(format!("/proc/{}", notes.pid("pid"))).unwrap()
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_new_lease_thaws_nothing_and_the_timeout_leaves_the_pause_out() {
    let (bench, (_first, kept), (_second, other)) = (Bench::new(), notes(), notes());
    let timeout = Duration::from_secs(20);
    start(&bench, 2, &other, other.sh(JOB));
    start(&bench, 1, &kept, CommandSpec { timeout: Some(timeout), ..kept.sh(JOB) });
    bench.runner.protect(1, true);
    bench.runtime.block_on(bench.runner.freeze());
    let before = ticks(&kept);
    assert!(is_gone(&other));
    kept.write("go");
    bench.runner.extend_lease(offshoot_os::now() + PATIENCE * 2);
    std::thread::sleep(timeout * 5 / 4);
    assert_eq!(ticks(&kept), before);
    bench.runner.thaw(1);
    let (outcome, record) = bench.finish(1, vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "done\n"));
}

#[test]
#[ignore = "needs root and cgroups"]
fn one_that_is_stopped_or_given_up_while_frozen_never_runs_again() {
    let endings: [fn(&Bench); 2] = [|bench| bench.runner.stop(1), |bench| bench.runner.protect(1, false)];
    for end in endings {
        let (bench, (_dir, notes)) = (Bench::new(), notes());
        start(&bench, 1, &notes, notes.sh(&format!(r#"trap 'echo >> "$NOTES/ticks"' TERM; {JOB}"#)));
        bench.runner.protect(1, true);
        bench.runtime.block_on(bench.runner.freeze());
        let before = ticks(&notes);
        bench.runner.extend_lease(offshoot_os::now() + PATIENCE * 2);
        end(&bench);
        assert_eq!(bench.finish(1, vec![]).0, Lost);
        assert_eq!((is_gone(&notes), ticks(&notes)), (true, before));
    }
}

#[test]
#[ignore = "needs root and cgroups"]
fn one_that_has_left_its_cgroup_is_killed() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    let escape =
        r#"echo 0 > "$(findmnt -nfo TARGET -t cgroup2)$(sed -n 's/^0:://p' /proc/self/cgroup)/../cgroup.procs""#;
    start(&bench, 1, &notes, notes.sh(&format!("{escape}; {JOB}")));
    bench.runner.protect(1, true);
    bench.runtime.block_on(bench.runner.freeze());
    assert!(is_gone(&notes));
    assert_eq!(bench.finish(1, vec![]).0, Lost);
}
