//! What still works on a command's output when the command exits may finish. Daemons hold nothing up.

use crate::support::*;
use offshoot_graph::{CommandOutcome::*, CommandSpec};
use std::time::Duration;

fn script(text: &str) -> CommandSpec {
    CommandSpec { scripts: vec![0], ..exec(&[text]) }
}

#[test]
fn a_reader_of_the_commands_pipe_finishes_its_work() {
    let bench = Bench::new();
    for text in [
        "seq 1000 > >(wc -l)",
        "seq 1000 > >(sleep 0.8; wc -l)",
        "seq 1000 > >(sort | { sleep 0.8; gzip; } | gunzip | wc -l)",
        "exec > >(sleep 0.1; wc -l); sleep 300 >&2 & seq 1000",
        "exec > >(wc -l); sleep 300 & seq 1000",
        "mkfifo p; { sleep 0.8; wc -l; } < p & seq 1000 > p",
        "seq 1000 | { sleep 0.8; cat; } | wc -l & sleep 0.3",
    ] {
        let (outcome, record) = bench.run(script(text), vec![]);
        assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "1000\n"), "{text}");
    }
}

#[test]
fn a_reader_that_outlasts_the_grace_period_fails_the_command() {
    let bench = Bench::with_grace(Duration::from_secs(1));
    assert!(bench.failure(script("seq 10 > >(exec sleep 300)"), vec![]).contains("`sleep` was still reading"));
    assert_eq!(bench.run(script("seq 10 > >(sleep 300); exit 3"), vec![]).0, Rejected(3));
}

/// The grace period is longer than the bench waits for an outcome.
#[test]
fn daemons_are_not_waited_for() {
    let bench = Bench::new();
    for text in [
        "sleep 300 &",
        "sleep 300 <&0 &",
        "while :; do :; done &",
        "sleep 300 | sleep 300 &",
        "tail -f /dev/null | cat &",
    ] {
        assert_eq!(bench.run(script(&format!("{text} sleep 0.1")), vec![]).0, Accepted(0), "{text}");
    }
}
