//! `stdin`, named pipes, the outputs and the log.

use crate::support::*;
use offshoot_graph::{CommandEvent, CommandOutcome::*, CommandOutput, CommandSpec, Piece};
use std::time::Duration;

const QUIET: Duration = Duration::from_millis(200);

fn random_pieces(seed: u64, count: usize) -> (Vec<u8>, Vec<Piece>) {
    let mut random = fastrand::Rng::with_seed(seed);
    let chunks: Vec<Vec<u8>> =
        (0..count).map(|_| (0..random.usize(1..300_000)).map(|_| random.u8(..)).collect()).collect();
    (chunks.concat(), chunks.iter().flat_map(data).collect())
}

#[test]
fn bytes_pass_through_unchanged_to_both_reader_and_log() {
    let (bytes, pieces) = random_pieces(1, 60);
    for log in [false, true] {
        let spec = CommandSpec { stdin: true, log, ..exec(&["cat"]) };
        let (outcome, record) = Bench::new().run(spec, vec![pieces.clone()]);
        assert_eq!(outcome, Accepted(0));
        assert!(record.bytes(CommandOutput::Stdout) == bytes);
        assert!(record.log == if log { &bytes[..] } else { &[] });
    }
}

#[test]
fn stderr_is_logged_whether_or_not_it_is_read() {
    for read in [false, true] {
        let (_, record) = Bench::new().run(CommandSpec { read: [false, read, false], ..sh("echo a >&2") }, vec![]);
        assert_eq!(record.log, b"a\n");
        assert_eq!(record.bytes(CommandOutput::Stderr), if read { &b"a\n"[..] } else { b"" });
    }
}

#[test]
fn input_left_unread_is_closed() {
    for script in ["head -c 1", "exec <&-; sleep 0.1"] {
        let (outcome, record) =
            Bench::new().run(CommandSpec { stdin: true, ..sh(script) }, vec![random_pieces(2, 9).1]);
        assert_eq!((outcome, record.closed), (Accepted(0), vec![0]));
    }
}

#[test]
fn named_pipes_work_in_any_order_late_or_never() {
    let (bytes, pieces) = random_pieces(3, 10);
    let pipes = ["big", "small", "empty", "unopened"].map(String::from).into();
    let spec = CommandSpec { stdin: true, pipes, ..sh("sleep 0.2; cat empty small - big") };
    let (outcome, record) = Bench::new().run(spec, vec![data("in"), pieces.clone(), data("small"), vec![], pieces]);
    assert!(record.bytes(CommandOutput::Stdout) == [b"smallin", &bytes[..]].concat());
    assert_eq!((outcome, record.closed), (Accepted(0), vec![4]));
}

#[test]
fn an_accepted_command_finishes_only_after_its_output_is_read() {
    let bench = Bench::new();
    bench.runner.spawn(1, sh("printf ab"));
    for byte in ["a", "b"] {
        assert!(bench.events.recv_timeout(QUIET).is_err());
        bench.runner.read(1, CommandOutput::Stdout, 1);
        assert_eq!(bench.next(), CommandEvent::Output { output: CommandOutput::Stdout, pieces: data(byte) });
    }
    assert_eq!(bench.next(), CommandEvent::Finished(Accepted(0)));
}

#[test]
fn an_exit_is_reported_before_the_output_is_read_and_only_if_it_is_accepted() {
    let bench = Bench::new();
    bench.runner.spawn(1, CommandSpec { reports_exit: true, ..sh("printf ab") });
    assert_eq!(bench.next(), CommandEvent::Exited);
    bench.runner.spawn(2, CommandSpec { reports_exit: true, ..sh("exit 1") });
    assert_eq!(bench.next(), CommandEvent::Finished(Rejected(1)));
}

#[test]
fn a_rejected_command_gives_its_whole_log_without_any_reader() {
    let bench = Bench::new();
    bench.runner.spawn(1, CommandSpec { read: [true; 3], ..sh("echo out; echo why >&2; exit 1") });
    let mut log = [(); 2].map(|()| {
        let CommandEvent::Log(text) = bench.next() else { panic!("its log comes first") };
        bench.runner.log_saved(1);
        text
    });
    log.sort();
    assert_eq!(log, ["Its stdout:\nout\n", "why\n"]);
    assert_eq!(bench.next(), CommandEvent::Finished(Rejected(1)));
}

#[test]
fn the_end_of_a_stdout_that_is_read_is_logged_if_the_command_fails_and_it_is_text() {
    let log = |script| {
        let spec = CommandSpec { hidden: vec!["hunter2".into()], ..sh(script) };
        String::from_utf8(Bench::new().run(spec, vec![]).1.log).unwrap()
    };
    let numbers = |range: std::ops::RangeInclusive<u32>| String::from_iter(range.map(|n| format!("{n}\n")));
    assert!(log("echo hunter2; seq 40000; exit 1") == format!("Its stdout:\n***\n{}", numbers(1..=40_000)));
    assert!(log("printf %100000s; exit 1") == format!("Its stdout:\n{}", " ".repeat(100_000)));
    assert!(log("seq 500000; exit 1") == format!("Its stdout:\n{}", numbers(1..=500_000)));
    let long = log("seq 900000; echo hunter2; exit 1");
    let (start, rest) = long.strip_prefix("Its stdout:\n").unwrap().split_once("\n[offshoot: the middle").unwrap();
    assert!(start == numbers(1..=900_000)[..4 << 20].rsplit_once('\n').unwrap().0);
    let end = rest.split_once('\n').unwrap().1;
    let first: u32 = end.lines().next().unwrap().parse().unwrap();
    assert!(first < 899_000 && end == numbers(first..=900_000) + "***\n");
    assert!(log("printf '\\0'; seq 100000; exit 1").starts_with("The end of its stdout:\n9"));
    assert_eq!([log("seq 3"), log("printf 'a\\0'; exit 1")], ["", ""]);
}

#[test]
fn the_log_waits_for_each_confirmation() {
    let bench = Bench::new();
    bench.runner.spawn(1, CommandSpec { read: [false; 3], log: true, ..sh("echo a; echo a >&2") });
    assert_eq!(bench.next(), CommandEvent::Log("a\n".into()));
    assert!(bench.events.recv_timeout(QUIET).is_err());
    bench.runner.log_saved(1);
    assert_eq!(bench.next(), CommandEvent::Log("a\n".into()));
}

#[test]
fn an_interrupted_command_is_lost_and_all_that_it_prints_still_comes() {
    let (bench, (_dir, notes)) = (Bench::new(), notes());
    let script = r#"trap 'echo last; exit 0' TERM; echo first; echo > "$NOTES/up"; while :; do sleep 0.01 || :; done"#;
    bench.runner.spawn(1, notes.sh(script));
    notes.read("up");
    bench.runner.interrupt(1);
    let (outcome, record) = bench.finish(1, vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Lost, "first\nlast\n"));
}

#[test]
fn an_input_goes_whole_to_the_first_step_that_reads_any_of_it() {
    let (bench, later_steps) = (Bench::new(), ["exec <&-", "wc -c", "wc -c"].map(|script| sh(script).argv));
    for (pieces, bytes) in [(0, 0), (1, 4), (30, 100_000)] {
        let spec = CommandSpec { stdin: true, later_steps: later_steps.clone().into(), ..sh("true") };
        let (outcome, record) = bench.run(spec, vec![vec![data(vec![1; bytes]); pieces].concat()]);
        assert_eq!((outcome, record.stdout()), (Accepted(0), format!("{}\n0\n", pieces * bytes)));
    }
}

#[test]
fn the_words_of_a_log_decide_nothing() {
    let (bench, script) = (Bench::new(), sh("echo 'fallocate: No space left on device' >&2; exit 1"));
    assert_eq!(bench.run(CommandSpec { check: None, ..script.clone() }, vec![]).0, Accepted(1));
    let later_steps = vec![sh("exit 3").argv];
    assert_eq!(bench.run(CommandSpec { check: None, later_steps, ..script.clone() }, vec![]).0, Accepted(3));
    assert_eq!(bench.run(script, vec![]).0, Rejected(1));
}
