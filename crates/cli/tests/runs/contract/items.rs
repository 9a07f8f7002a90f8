//! `each`, and the pools that its items share.

use crate::support::data::numbered_lines;
use crate::support::*;

#[test]
fn results_keep_item_order_when_items_finish_backwards() {
    let body = r#"
        range(4) | each(n => sh('''
            [ "$N" = 3 ] || hold "turn$N"
            echo "$N"; release "turn$((N - 1))"
        ''', env: { N: n }) on engine(), width: 4) | stdout()"#;
    assert_eq!(printed(body), numbered_lines(0..4));
}

#[test]
fn an_item_may_give_a_block_a_stream_or_a_bundle() {
    let body = r#"
        let both = range(3) | each(n => { (all: range(n), size: range(n) | count()) } on engine(), width: 2)
        concat(both.size, both.all) | to_json() | stdout()"#;
    assert_eq!(printed(body), "0\n1\n2\n0\n0\n1\n");
}

#[test]
fn every_item_reads_an_outer_stream_from_its_start() {
    let body = r#"
        let outer = sh('''tally made; seq 3''') on engine()
        range(3) | each(n => outer | take(2 * (n + 2)) on engine()) | stdout()"#;
    assert_eq!(printed(body), "1\n1\n1\n1\n2\n1\n1\n2\n3\n");
}

#[test]
fn each_nests() {
    let body = r#"
        range(3) | each(a => {
            range(4) | each(b => { 4 * a + b } on pool(size: 2), width: 3)
        } on pool(size: 2), width: 2) | to_json() | stdout()"#;
    assert_eq!(printed(body), numbered_lines(0..12));
}

/// Items that stay until the test releases them.
fn held_items<'a>(folder: &'a Folder, place: &str, width: usize) -> Run<'a> {
    let item = r#"sh('''hold go; echo "$N"''', env: { N: n })"#;
    folder.start_body(&format!("range(12) | each(n => {item} {place}, width: {width}) | stdout()"), "")
}

#[track_caller]
fn check_held_items(place: &str, width: usize, at_once: usize, engines: usize) {
    let folder = Folder::new();
    let mut run = held_items(&folder, place, width);
    run.until_held("go", at_once);
    keep_up_for(0.5);
    assert_eq!(folder.tally("go"), at_once);
    folder.release("go");
    let ended = run.succeeds();
    assert_eq!((ended.text(), ended.events.distinct_engines()), (&*numbered_lines(0..12), engines));
}

#[test]
fn width_counts_running_items_and_each_gets_a_fresh_engine() {
    check_held_items("", 1, 1, 0);
    check_held_items("on engine()", 3, 3, 12);
}

#[test]
fn a_pool_grows_to_its_size_and_keeps_its_engines() {
    check_held_items("on pool(size: 3)", 8, 3, 3);
    check_held_items("on pool(size: 3)", 1, 1, 1);
}

#[test]
fn a_pools_engine_runs_as_many_items_as_it_has_slots() {
    check_held_items("on pool(size: 2, slots: 3)", 8, 6, 2);
}

#[test]
fn one_slow_item_does_not_idle_the_rest() {
    for place in ["on pool(size: 2)", "on engine()"] {
        let folder = Folder::new();
        let body = r#"
            range(20) | each(n => sh('''
                [ "$N" != 0 ] || hold slow
                head -c 8000000 /dev/zero; [ "$N" != 19 ] || release slow
            ''', env: { N: n }) PLACE, width: 2) | write("out")"#;
        folder.start_body(&body.replace("PLACE", place), "--memory 64MiB --capacity 2").succeeds().assert_kept_to(64);
        assert_same(&folder.read("out"), &vec![0; 20 * 8_000_000]);
    }
}

#[test]
fn a_files_header_does_not_wait_behind_the_body_before_it() {
    let folder = Folder::new();
    let body = r#"
        random_bytes(160MiB) | chunks(40MiB) | each(piece => piece.data | sh('''hold go; cat''') on engine(), width: 4)
            | write("out")"#;
    let mut run = folder.start_body(body, "--memory 64MiB");
    run.until_held("go", 4);
    folder.release("go");
    run.succeeds().assert_kept_to(64);
    assert_same(&folder.read("out"), &noise(160 * MIB, 0));
}

#[test]
fn endless_items_stop_with_their_reader() {
    let body = "range(1_000_000_000) | each(n => range(n) on pool(size: 2), width: 3) | take(4) | to_json() | stdout()";
    assert_eq!(printed(body), "0\n0\n1\n0\n");
}

#[test]
fn a_pool_is_kept_for_the_next_round_of_its_each() {
    let body = "range(4) | each(a => range(3) | each(b => { 3 * a + b } on pool(size: 1))) | to_json() | stdout()";
    let ended = Folder::new().start_body(body, "").succeeds();
    assert_eq!((ended.text(), ended.events.distinct_engines()), (&*numbered_lines(0..12), 1));
}

#[test]
fn a_file_moves_on_before_its_body_is_complete() {
    let folder = Folder::new();
    let body = "stdin() | chunks(1GiB) on engine() | each(it => it.data | xor(32) on engine()) | stdout()";
    let mut run = folder.start_body(body, "");
    run.feed(b"a");
    assert_eq!(run.read_to(1), b"A");
    run.succeeds();
}

#[test]
fn a_failed_item_is_named_and_stops_the_others() {
    let body = r#"
        let tests = range(4) | each(n => sh('''[ "$N" != 2 ]; hold never''', env: { N: n }) on engine(), width: 4)"#;
    assert_eq!(Folder::new().start_body(body, "").ends("failed").outcome["subgraph"], "tests[2]/sh");
}

#[test]
fn a_computed_width_or_pool_size_below_one_counts_as_one() {
    let body = r#"
        let nothing: List<Int> = []
        let a = items(nothing) | each(n => "{n}" | bytes() on engine(), width: len(nothing))
        let b = range(2) | each(n => "{n}" | bytes() on pool(size: len(nothing)), width: len(nothing) - 1)
        concat(a, b) | stdout()"#;
    assert_eq!(printed(body), "01");
}

#[test]
fn a_name_in_quotes_may_come_first_and_be_read() {
    let body = r#"
        let both = ("a.txt": bytes("a"), b: "\{\"@at\": 1}" | bytes() | parse_json<{ "@at": Int }>())
        let at = both.b | map(row => "{row."@at"}") | unlines()
        exec(["cat", "a.txt", "b"], pipes: ("a.txt": both."a.txt", b: at)) | stdout()"#;
    assert_eq!(printed(body), "a1\n");
}
