//! `hand-off`, `drain` and SIGTERM move running work.

use crate::support::processes::Signal;
use crate::support::*;

#[test]
fn a_running_subgraph_moves_from_the_root_and_then_from_its_new_engine() {
    let (folder, input) = (Folder::new(), noise(60 * MIB, 0));
    let mut run = folder.start(&piped_program("live_cut"), "out=out");
    for (moves, part) in input.chunks(20 * MIB).enumerate() {
        run.feed(part);
        folder.ask(&format!("hand-off {} work", run.state));
        run.until("it moved", |events| events.distinct_engines() == moves + 1);
    }
    let events = run.succeeds().events;
    assert_eq!(events.lost(), [0; 0]);
    let moved = events.of("subgraph_moved").into_iter().map(|event| format!("{} {}", event["engine"], event["reason"]));
    let places = [0, events.started()[0].engine, events.started()[1].engine];
    assert_eq!(moved.collect::<Vec<_>>(), places.map(|engine| format!("{engine} \"hand_off\"")));
    assert_eq!(folder.text("out"), sha256(&xor(input, 15)));
}

#[test]
fn a_moved_subgraph_still_reads_its_file_on_the_root() {
    let folder = Folder::new();
    let expected = xor(folder.input("in", 200 * MIB), 15);
    let mut run = folder.start_body(r#"let work = read("in") | xor(15); work | stdout()"#, "--memory 64MiB");
    run.read_to(100 * MIB);
    folder.ask(&format!("hand-off {} work", run.state));
    let engine = run.engine("work", 1);
    run.read_to(150 * MIB);
    assert!(!processes::open_files(engine.pid).contains(&folder.path("in")));
    let ended = run.succeeds();
    assert_same(&ended.stdout, &expected);
    assert!(ended.bytes_redone() < 100 * MIB, "{}", ended.outcome);
}

#[test]
fn the_old_place_works_until_the_new_engine_has_arrived() {
    let folder = Folder::new();
    let mut run = folder.start_body("let work = stdin() | xor(32); work | stdout()", "--delay 200..200");
    run.feed(b"a");
    run.read_to(1);
    folder.ask(&format!("hand-off {} work", run.state));
    run.until("an engine was requested", |events| !events.of("engine_requested").is_empty());
    run.feed(b"b");
    assert_eq!(run.read_to(2), b"AB");
    assert_eq!(run.succeeds().events.distinct_engines(), 0);
}

#[test]
fn an_unknown_name_or_engine_is_refused() {
    let folder = Folder::new();
    let mut run = folder.start_body("let work = sh('''hold go''')", "");
    run.until_held("go", 1);
    for request in [format!("hand-off {} wrok", run.state), format!("drain {} 77", run.state)] {
        assert_eq!(folder.offshoot(&request).status.code(), Some(1), "{request}");
    }
    folder.release("go");
    run.succeeds();
}

#[test]
fn drain_or_sigterm_empties_an_engine_at_any_depth() {
    for (depth, by_signal) in [(1, false), (2, true), (3, false), (4, true)] {
        let (folder, input) = (Folder::new(), noise(40 * MIB, 0));
        // One attempt, because a move must not count as a loss.
        let mut run = folder.start(&piped_program("nested"), "out=out --attempts 1");
        run.feed(&input[..20 * MIB]);
        let engine = run.engine_at(depth);
        if by_signal {
            folder.signal(engine.pid, Signal::TERM);
        } else {
            folder.ask(&format!("drain {} {}", run.state, engine.engine));
        }
        run.until("the engine left", |_| !folder.is_alive(engine.pid));
        run.feed(&input[20 * MIB..]);
        let events = run.succeeds().events;
        assert_same(&folder.read("out"), &xor(input, NESTED_MASK));
        assert!(!events.lost().contains(&engine.engine), "{:?}", events.of("engine_lost"));
        assert_eq!(events.started().iter().filter(|it| it.subgraph == engine.subgraph).count(), 2);
    }
}

#[test]
fn a_moved_command_restarts() {
    let folder = Folder::new();
    let mut run = folder.start_body("let work = sh('''tally step; hold go'''); work | stdout()", "");
    run.until_held("go", 1);
    folder.ask(&format!("hand-off {} work", run.state));
    run.until_held("go", 2);
    folder.release("go");
    let ended = run.succeeds();
    assert_eq!((ended.text(), ended.events.distinct_engines()), (&*format!("{}\n", folder.tally("step")), 1));
}

#[test]
fn what_a_moved_command_prints_as_it_stops_stays_in_its_own_log() {
    let folder = Folder::new();
    let body = r#"let work = sh('''
        if [ "$(tally step)" = 2 ]; then echo second >&2; hold go; exit; fi
        trap 'hold stopping; echo "first stops" >&2; exit 1' TERM
        hold never & wait
    ''', duplicate: true) on engine()"#;
    let mut run = folder.start_body(body, "--lease 30s --grace 30s");
    run.until_held("never", 1);
    folder.ask(&format!("hand-off {} work", run.state));
    run.until_held("stopping", 1);
    run.until_held("go", 1);
    let line = format!("logs {} work", run.state);
    wait_until("the second attempt has logged", || folder.ask(&line).contains("second"));
    folder.release("stopping");
    wait_until("the first attempt has logged", || folder.ask(&line).contains("first stops"));
    folder.release("go");
    run.succeeds();
    let log = folder.ask(&line);
    assert!(log.contains("attempt 1 <==\nfirst stops\n") && log.ends_with("attempt 2 <==\nsecond\n"), "{log}");
}

#[test]
fn a_drained_pool_engine_gives_up_its_items() {
    let folder = Folder::new();
    let body = r#"
        range(6) | each(n => sh('''hold go; echo "$N"''', env: { N: n }) on pool(size: 1, slots: 2), width: 2)
            | stdout()"#;
    let mut run = folder.start_body(body, "--attempts 1");
    run.until_held("go", 2);
    let engine = run.engine_at(1);
    folder.signal(engine.pid, Signal::TERM);
    run.until("the engine left", |_| !folder.is_alive(engine.pid));
    folder.release("go");
    assert_eq!(run.succeeds().text(), data::numbered_lines(0..6));
}

#[test]
fn a_once_command_finishes_before_its_engine_is_drained() {
    let folder = Folder::new();
    let body = "{ concat(sh('''hold go; echo deployed''', once: true), stdin()) } on engine() | stdout()";
    let mut run = folder.start_body(body, "");
    run.until_held("go", 1);
    let engine = run.engine_at(1);
    folder.signal(engine.pid, Signal::TERM);
    keep_up_for(1.5);
    assert!(folder.is_alive(engine.pid));
    folder.release("go");
    run.until("the engine left", |_| !folder.is_alive(engine.pid));
    assert_eq!((run.succeeds().text(), folder.tally("go")), ("deployed\n", 1));
}

#[test]
fn a_subgraph_moves_from_a_child_engine_and_survives_a_death_there() {
    let (folder, input) = (Folder::new(), noise(60 * MIB, 0));
    let body = r#"
        let outer = { let work = stdin() | xor(1) | xor(2); work | xor(4) } on engine()
        outer | append("out")"#;
    let mut run = folder.start_body(body, "");
    run.feed(&input[..20 * MIB]);
    run.until("bytes came through", |events| events.acknowledged("out") > 0);
    folder.ask(&format!("hand-off {} outer/work", run.state));
    let moved = run.engine("outer/work", 1);
    assert_eq!((moved.depth, moved.parent), (2, run.engine("outer", 1).engine));
    run.feed(&input[20 * MIB..40 * MIB]);
    run.lose(&moved);
    run.feed(&input[40 * MIB..]);
    assert_eq!(run.succeeds().events.restarted(), ["outer/work"]);
    assert_same(&folder.read("out"), &xor(input, 7));
}

#[test]
fn a_running_each_moves_without_its_saved_items() {
    let folder = Folder::new();
    let body = r#"
        let work = range(8) | each(n => sh('''
            tally item > /dev/null; [ "$N" != 5 ] || hold go; echo "$N"
        ''', env: { N: n }))
        work | append("log")"#;
    let mut run = folder.start_body(body, "");
    run.until("five items were saved", |events| events.acknowledged("log") == 10 && folder.tally("go") == 1);
    folder.ask(&format!("hand-off {} work", run.state));
    run.until_held("go", 2);
    folder.release("go");
    run.succeeds();
    assert_eq!((folder.text("log"), folder.tally("item")), (data::numbered_lines(0..8), 9));
}

#[test]
fn a_drain_fails_if_a_live_command_stays() {
    let folder = Folder::new();
    let mut run = folder.start_body("sh('''hold go; echo end''', live: true) on engine() | stdout()", "");
    run.until_held("go", 1);
    let drain = folder.offshoot(&format!("drain {} {}", run.state.clone(), run.engine_at(1).engine));
    assert!(!drain.status.success() && String::from_utf8_lossy(&drain.stderr).contains("stays for `sh`"), "{drain:?}");
    folder.release("go");
    assert_eq!((run.succeeds().text(), folder.tally("go")), ("end\n", 1));
}
