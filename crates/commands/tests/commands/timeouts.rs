//! What `timeout` counts.

use crate::support::*;
use offshoot_graph::{CommandEvent, CommandOutcome::*, CommandSpec};
use std::time::Duration;

/// A command must get as far as its first wait in this time, on any machine.
const TIMEOUT: Duration = Duration::from_secs(5);

fn timed(spec: CommandSpec) -> CommandSpec {
    CommandSpec { timeout: Some(TIMEOUT), ..spec }
}

#[test]
fn a_hung_command_times_out_and_its_last_words_are_logged() {
    let (outcome, record) = Bench::new().run(timed(sh("trap 'echo bye >&2; exit 0' TERM; sleep 100 & wait")), vec![]);
    assert_eq!((outcome, &record.log[..]), (TimedOut(0), &b"bye\n"[..]));
}

#[test]
fn a_command_that_ignores_sigterm_is_killed_after_the_grace_period() {
    let bench = Bench::with_grace(Duration::from_millis(100));
    assert_eq!(bench.run(timed(sh("trap '' TERM; sleep 100")), vec![]).0, TimedOut(137));
}

#[test]
fn a_busy_command_times_out_though_its_input_is_empty() {
    let bench = Bench::new();
    bench.runner.spawn(1, timed(CommandSpec { stdin: true, ..sh("sh -c 'while :; do :; done'; true") }));
    assert_eq!(bench.finish(1, vec![]).0, TimedOut(143));
}

#[test]
fn a_command_that_leaves_its_input_unread_times_out() {
    let bench = Bench::new();
    bench.runner.spawn(1, timed(CommandSpec { stdin: true, ..sh("sleep 100") }));
    bench.runner.feed(1, 0, data("unread"));
    assert_eq!(bench.next(), CommandEvent::Fed { input: 0 });
    assert_eq!(bench.finish(1, vec![]).0, TimedOut(143));
}

#[test]
fn waiting_for_input_a_reader_or_the_log_does_not_count() {
    let cases = [
        (CommandSpec { stdin: true, ..sh("cat") }, vec![data("late")]),
        (CommandSpec { pipes: vec!["p".into()], ..sh("cat p") }, vec![data("late")]),
        (CommandSpec { stdin: true, ..sh("exec 3<&0; (cat <&3 &) | cat") }, vec![data("late")]),
        (CommandSpec { stdin: true, ..sh("bash -c 'until read -t 0; do sleep 0.2; done'") }, vec![data("late")]),
        (sh("head -c 1000000 /dev/zero"), vec![]),
        (sh("head -c 1000000 /dev/zero >&2"), vec![]),
    ];
    let benches = cases.each_ref().map(|(spec, _)| {
        let bench = Bench::new();
        bench.runner.spawn(1, timed(spec.clone()));
        bench
    });
    std::thread::sleep(TIMEOUT * 3);
    for (bench, (spec, inputs)) in benches.iter().zip(cases) {
        assert_eq!(bench.finish(1, inputs).0, Accepted(0), "{spec:?}");
    }
}

#[test]
fn a_command_that_is_stuck_beside_an_empty_input_times_out() {
    for spec in [
        CommandSpec { stdin: true, ..sh("sleep 300 | cat; cat") },
        CommandSpec { pipes: vec!["p".into()], ..sh("sleep 300; cat p") },
    ] {
        let bench = Bench::new();
        bench.runner.spawn(1, timed(spec));
        assert_eq!(bench.finish(1, vec![]).0, TimedOut(143));
    }
}

/// Each sleeps in one of Python's selectors, with a socket and whatever `more` names.
fn event_loops(more: &str) -> [CommandSpec; 3] {
    ["Select", "Poll", "Epoll"].map(|kind| {
        let program = format!(
            "import selectors, socket; loop = selectors.{kind}Selector(); pair = socket.socketpair()\n\
             for it in [pair[0], {more}]: loop.register(it, selectors.EVENT_READ)\n\
             loop.select()"
        );
        timed(CommandSpec { stdin: true, ..sh(&format!("python3 -c '{program}'; cat")) })
    })
}

#[test]
fn an_event_loop_times_out_beside_an_empty_input_unless_it_waits_for_that() {
    let start = |spec| {
        let bench = Bench::new();
        bench.runner.spawn(1, spec);
        bench
    };
    let waiting = event_loops("0").map(start);
    let stuck = event_loops("").map(|spec| start(CommandSpec { timeout: Some(TIMEOUT * 2), ..spec }));
    stuck.iter().for_each(|bench| assert_eq!(bench.finish(1, vec![]).0, TimedOut(143)));
    waiting.iter().for_each(|bench| assert_eq!(bench.finish(1, vec![data("late")]).0, Accepted(0)));
}
