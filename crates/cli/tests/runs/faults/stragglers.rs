//! Engines that are slow or silent, and the second attempts that stand in for them.

use crate::support::processes::Signal;
use crate::support::*;

#[test]
fn a_duplicate_overtakes_a_straggler_and_each_attempt_keeps_its_own_log() {
    for place in ["pool(size: 3)", "engine()"] {
        let folder = Folder::new();
        // The first attempt at item 1 never ends. It prints once more when the second has begun.
        // Too few others end before it has started for it to look slow, so the duplicate can't start first.
        let body = format!(
            r#"range(8) | each(n => sh('''
                [ "$N" -lt 3 ] || hold others
                [ "$N" = 1 ] || {{ echo "$N"; exit; }}
                if [ "$(tally item)" = 1 ]; then echo stale; hold second; echo first >&2; hold never; fi
                echo second >&2; hold duplicate; echo 1
            ''', env: {{ N: n }}, duplicate: true) on {place}, width: 3) | sh('''tally pack > /dev/null; cat''') | write("out")"#
        );
        let mut run = folder.start_body(&body, "");
        run.until_held("second", 1);
        folder.release("others");
        run.until_held("duplicate", 1);
        folder.release("second");
        let line = format!("logs {} each[1]", run.state);
        wait_until("both attempts have logged", || ["first", "second"].iter().all(|it| folder.ask(&line).contains(it)));
        folder.release("duplicate");
        let ended = run.succeeds();

        assert_eq!(folder.text("out"), "0\n1\n2\n3\n4\n5\n6\n7\n");
        assert_eq!((folder.tally("item"), folder.tally("pack"), ended.events.lost()), (2, 1, vec![]));
        let log = folder.ask(&line);
        assert!(log.contains("attempt 1 <==\nfirst\n") && log.contains("attempt 2 <==\nsecond\n"), "{log}");
    }
}

#[test]
fn a_frozen_engine_is_not_waited_for_if_its_command_may_be_duplicated() {
    let folder = Folder::new();
    let body =
        r#"sh('''[ "$(tally work)" = 2 ] || hold never; echo done''', duplicate: true) on engine() | write("out")"#;
    let mut run = folder.start_body(body, "--lease 30s");
    run.until_held("never", 1);
    let frozen = run.engine("sh", 1);
    folder.signal(frozen.pid, Signal::STOP);
    run.until("the duplicate has won", |events| !events.of("subgraph_moved").is_empty());
    folder.try_signal(frozen.pid, Signal::CONT);
    let ended = run.succeeds();
    assert_eq!((folder.text("out").as_str(), ended.events.lost()), ("done\n", vec![]));
}

#[test]
fn a_frozen_engine_that_has_lost_a_race_gets_no_time_to_exit() {
    for place in ["pool(size: 1)", "engine()"] {
        let folder = Folder::new();
        let body = format!(
            r#"range(2) | each(n => sh('''[ "$(tally work)" != 2 ] || hold never; echo done''', duplicate: true) on {place},
                width: 1) | write("out")"#
        );
        let mut run = folder.start_body(&body, "--lease 30s --grace 1h");
        run.until_held("never", 1);
        let frozen = run.engine_where("the second item has an engine", |it| it.subgraph.contains("[1]"));
        folder.signal(frozen.pid, Signal::STOP);
        run.succeeds();
        assert_eq!((folder.text("out").as_str(), folder.is_alive(frozen.pid)), ("done\ndone\n", false));
    }
}

#[test]
fn a_frozen_engine_whose_lease_ran_out_ends_with_the_run_however_long_its_grace() {
    // The later one's command is protected, where commands can be frozen.
    for seconds in [0.0, 3.0] {
        let folder = Folder::new();
        let body = r#"sh("[ $(tally work) != 1 ] || hold never; echo done") on engine() | write("out")"#;
        let mut run = folder.start_body(body, "--grace 1h");
        run.until_held("never", 1);
        keep_up_for(seconds);
        let frozen = run.engine("sh", 1);
        folder.signal(frozen.pid, Signal::STOP);
        run.succeeds();
        assert_eq!((folder.text("out").as_str(), folder.is_alive(frozen.pid)), ("done\n", false));
    }
}

#[test]
fn at_full_capacity_a_frozen_readers_replacement_gets_its_place_at_once() {
    let folder = Folder::new();
    let body = r#"
        let made = sh('''tally make > /dev/null; echo one; hold go; echo two''', live: true) on engine()
        let block = { made | xor(32) | xor(32) } on engine()
        block | stdout()"#;
    let mut run = folder.start_body(body, "--capacity 2 --grace 1h");
    run.read_to(4);
    let frozen = run.engine("block", 1);
    folder.signal(frozen.pid, Signal::STOP);
    run.engine("block", 2);
    folder.release("go");
    let ended = run.succeeds();
    assert_eq!((ended.text(), folder.tally("make"), ended.events.lost()), ("one\ntwo\n", 1, vec![frozen.engine]));
}

#[test]
fn a_replacement_is_asked_for_before_the_lease_ends_and_starts_after_it() {
    let folder = Folder::new();
    let body = r#"sh('''[ "$(tally work)" = 2 ] || hold never; echo done''') on engine() | write("out")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("never", 1);
    let frozen = run.engine("sh", 1);
    folder.signal(frozen.pid, Signal::STOP);
    run.until_lost(&frozen);
    folder.try_signal(frozen.pid, Signal::CONT);
    let ended = run.succeeds();

    let kinds = ended.events.all.iter().filter_map(|event| event["event"].as_str());
    let steps: Vec<&str> =
        kinds.filter(|kind| ["engine_requested", "engine_lost", "command_started"].contains(kind)).collect();
    assert_eq!(steps[..4], ["engine_requested", "command_started", "engine_requested", "engine_lost"]);
    assert_eq!((steps.last(), folder.text("out").as_str()), (Some(&"command_started"), "done\n"));
}
