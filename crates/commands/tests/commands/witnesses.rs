//! A witness stays in a cgroup that is used again, and must serve each attempt as a new one would.

use crate::support::*;
use offshoot_graph::CommandOutcome::*;
use offshoot_graph::CommandSpec;

/// Sets `witness`, and refuses a group that may have strangers in it.
const FIND: &str = r#"while read -r _ place kind _; do [ "$kind" != cgroup2 ] || break; done < /proc/mounts
    while read -r line; do [[ $line != 0::* ]] || group=$place${line#0::}; done < /proc/self/cgroup
    [[ $group == */offshoot-*/* ]]
    read -r witness < "$group/cgroup.procs"; read -r name < "/proc/$witness/comm"
    until [ "$name" = osh-witness ]; do sleep .01; read -r name < "/proc/$witness/comm"; done"#;

/// With an input it is never taken for brief, and so its witness is the oldest in its group.
fn script(rest: &str) -> CommandSpec {
    CommandSpec { stdin: true, ..exec(&["bash", "-ec", &format!("{FIND}\n{rest}")]) }
}

fn next_witness(bench: &Bench) -> u32 {
    let (outcome, record) = bench.run(script("echo $witness"), vec![vec![]]);
    assert_eq!(outcome, Accepted(0));
    record.stdout().trim().parse().unwrap()
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_witness_that_has_served_before_still_sees_a_shutdown() {
    let bench = Bench::new();
    let mut last = next_witness(&bench);
    wait_until("a witness serves twice", || {
        let rest = format!("[ $witness != {last} ] || {{ trap 'exit 0' TERM; kill $witness $$; }}; echo $witness");
        let (outcome, record) = bench.run(script(&rest), vec![vec![]]);
        if outcome != Lost {
            last = record.stdout().trim().parse().expect("a command that was cut short isn't accepted");
        }
        outcome == Lost
    });
    assert_ne!(next_witness(&bench), last);
}

#[test]
#[ignore = "needs root and cgroups"]
fn a_signal_between_two_attempts_voids_neither() {
    let bench = Bench::new();
    for _ in 0..10 {
        let witness = next_witness(&bench);
        _ = offshoot_os::terminate_process(witness);
        assert_ne!(next_witness(&bench), witness);
    }
}

#[test]
#[ignore = "needs root and cgroups"]
fn an_idle_guard_keeps_no_witness() {
    let bench = Bench::new();
    let witness = next_witness(&bench);
    wait_until("it has gone", || !std::path::Path::new(&format!("/proc/{witness}")).exists());
}
