//! Every engine keeps to `--memory`, as its peak resident size shows from outside.

use crate::support::processes::Signal;
use crate::support::*;

/// All `count` hand-offs wait at once.
fn check_storm(text: &str, count: usize, options: &str, limit_mib: usize) -> Folder {
    let folder = Folder::new();
    let ended = folder.run(text, &format!("out=out --memory {limit_mib}MiB {options}"));
    let is_item = |event: &&serde_json::Value| event["subgraph"].as_str().is_some_and(|name| name.contains('['));
    let items = ended.events.all.iter().filter(is_item);
    assert_eq!(items.take_while(|event| event["event"] == "engine_requested").count(), count);
    ended.assert_kept_to(limit_mib);
    ended.assert_nothing_restarted();
    folder
}

fn storm_digests(count: u64, size: usize) -> String {
    (0..count).map(|seed| sha256(&noise(size, seed))).collect()
}

/// Engines come slowly, and few at a time so that a small machine can hold them.
const SLOW_AND_FEW: &str = "--delay 3..3 --capacity 100 --no-ask-ahead";

#[test]
#[ignore = "needs a quiet machine"]
fn a_storm_of_300_holds_its_producers_back() {
    let folder = check_storm(&program("storm"), 300, &format!("size=4MiB {SLOW_AND_FEW}"), 64);
    assert_eq!(folder.text("out"), storm_digests(300, 4 * MIB));
}

#[test]
#[ignore = "needs a quiet machine"]
fn a_storm_at_depth_3_holds_its_producers_back() {
    let main = "treatment main(out: String) { { { storm(out, size: 2MiB) on engine() } on engine() } on engine() }";
    let folder = check_storm(&(program("storm").replace("main", "storm") + main), 300, SLOW_AND_FEW, 64);
    assert_eq!(folder.text("out"), storm_digests(300, 2 * MIB));
}

#[test]
#[ignore = "needs a quiet machine"]
fn a_storm_of_300_commands_is_held_back() {
    let producer = r#"exec(["head", "-c", "{size}", "/dev/zero"])"#;
    let text = program("storm").replace("random_bytes(size, seed: n)", producer);
    let folder = check_storm(&text, 300, &format!("size=2MiB {SLOW_AND_FEW}"), 64);
    assert_eq!(folder.text("out"), sha256(&vec![0; 2 * MIB]).repeat(300));
}

#[test]
#[ignore = "needs a quiet machine"]
fn a_storm_fed_by_one_big_stream_is_held_back() {
    let text = r#"
        treatment main(out: String) {
            random_bytes(300MiB) | chunks(1MiB) | each(piece => piece.data | xor(1) on engine(), width: 300)
                | write(out)
        }"#;
    let folder = check_storm(text, 300, "--delay 24..24 --capacity 150 --no-ask-ahead", 64);
    assert_same(&folder.read("out"), &xor(noise(300 * MIB, 0), 1));
}

#[test]
#[ignore = "starts 3,000 engines"]
fn a_storm_of_3000_keeps_to_the_default_limit() {
    let folder = Folder::new();
    let ended = folder.run(&program("storm"), "out=out count=3000 size=1MiB --capacity 200");
    ended.assert_kept_to(256);
    assert!(ended.engines_at_once <= 200);
    assert_eq!(folder.text("out"), storm_digests(3000, MIB));
}

#[test]
fn a_stalled_sink_and_a_frozen_child_only_back_the_stream_up() {
    let folder = Folder::new();
    let body = "random_bytes(200MiB) | xor(1) on engine() | xor(2) on engine() | stdout()";
    let mut run = folder.start_body(body, "--memory 64MiB --lease 60s");
    run.read_to(MIB);
    run.part_waiting_for("credit");
    keep_up_for(1.5);
    let status = folder.status(&run.state);
    assert!(status["engines"].as_array().unwrap().iter().all(|engine| engine["spooled_bytes"] == 0), "{status}");
    let child = run.engine("xor", 1);
    folder.signal(child.pid, Signal::STOP);
    run.read_to(2 * MIB);
    keep_up_for(1.5);
    folder.signal(child.pid, Signal::CONT);
    let ended = run.succeeds();
    ended.assert_kept_to(64);
    assert_same(&ended.stdout, &xor(noise(200 * MIB, 0), 3));
}

#[test]
fn a_file_ten_times_the_limit_is_never_held_whole() {
    let body = r#"
        let packed = random_bytes(640MiB) | file("giant") on engine()
        packed | each(it => it.data | blake3() on engine()) | unlines() | stdout()"#;
    let ended = Folder::new().start_body(body, "--memory 64MiB").succeeds();
    ended.assert_kept_to(64);
    assert_eq!(ended.text().trim(), blake3::hash(&noise(640 * MIB, 0)).to_hex().as_str());
}

#[test]
fn a_million_tiny_files_pass_through() {
    let body = r#"
        let files = random_bytes(1_000_000) | chunks(1) on engine() | tar() on engine() | untar() on engine()
        "{files | count()}" | bytes() | stdout()"#;
    let ended = Folder::new().start_body(body, "--memory 64MiB").succeeds();
    ended.assert_kept_to(64);
    assert_eq!(ended.text(), "1000000");
}

#[test]
fn many_items_leave_no_bookkeeping_behind() {
    let folder = Folder::new();
    let body = r#"random_bytes(100_000) | chunks(1) | each(it => it.data | xor(1), width: 16) | write("out")"#;
    let ended = folder.start_body(body, "--memory 64MiB").succeeds();
    ended.assert_kept_to(64);
    assert_same(&folder.read("out"), &xor(noise(100_000, 0), 1));
    assert!(folder.read(&format!("{}/journal", ended.state)).len() < 16 * MIB);
}

#[test]
fn many_small_files_are_saved() {
    let folder = Folder::new();
    let body = r#"random_bytes(50_000) | chunks(10) on engine() | write_files("out")"#;
    folder.start_body(body, "--memory 64MiB").succeeds().assert_kept_to(64);
    let saved: Vec<_> = folder.files("out").iter().flat_map(|name| folder.read(&format!("out/{name}"))).collect();
    assert_same(&saved, &noise(50_000, 0));
}

#[test]
fn a_value_too_large_for_the_limit_is_named() {
    let values = [
        "random_bytes(1GB) | text() on engine()",
        r#"exec(["cat", "/dev/zero"]) | lines() on engine() | count()"#,
        "range(1_000_000_000) | collect() on engine()",
        r#"range(40) | fold("x", (all, n) => all + all) on engine()"#,
    ];
    for value in values {
        let ended = Folder::new().start_body(&format!("let giant = {value}"), "--memory 64MiB").ends("over_limit");
        ended.assert_says("giant").assert_kept_to(64);
    }
}

#[test]
fn a_storm_whose_items_each_compress_their_input_keeps_to_the_limit() {
    let text = r#"
        treatment main(out: String) {
            range(120) | each(n => random_bytes(1MB, n) | gzip(1) | gunzip() on engine() | sha256(), width: 120)
                | unlines() | write(out)
        }"#;
    let folder = Folder::new();
    folder.run(text, "out=out --memory 64MiB --delay 1..1 --capacity 40").assert_kept_to(64);
    assert_eq!(folder.text("out"), storm_digests(120, 1_000_000));
}

#[test]
fn a_table_that_200_items_use_at_once_keeps_to_the_limit() {
    let body = r#"
        let squares = range(60000) | map(n => n * n) | collect()
        range(200) | each(n => exec(["sh", "-c", "sleep 1; echo 3"]) | lines() | map(it => "{squares[n * to_int(it)]}")
            | unlines(), width: 200) | write("out")"#;
    let folder = Folder::new();
    folder.start_body(body, "--memory 64MiB").succeeds().assert_kept_to(64);
    assert_eq!(folder.text("out"), String::from_iter((0..200).map(|n| format!("{}\n", 9 * n * n))));
}

const LEAVES: &str = r#"
    treatment leaves(depth: Int) -> Block<Int> { if depth == 0 { 1 } else { leaves(depth - 1) + leaves(depth - 1) } }
    treatment main(depth: Int) { "{leaves(depth)}" | bytes() | write("out") }"#;

#[test]
fn a_recursion_that_branches_takes_only_its_depth() {
    let folder = Folder::new();
    folder.run(LEAVES, "depth=14 --memory 64MiB").assert_kept_to(64);
    assert_eq!(folder.text("out"), "16384");
}

#[test]
fn an_endless_recursion_that_branches_ends_over_its_limit() {
    let folder = Folder::new();
    folder.start(LEAVES, "depth=-1 --memory 64MiB").ends("over_limit").assert_says("leaves").assert_kept_to(64);
}

#[test]
fn results_that_wait_for_the_first_item_leave_it_its_width() {
    let folder = Folder::new();
    // None of the eight commands ends until all have started.
    let meet =
        format!("touch '{0}'/$0; until [ $(ls '{0}' | wc -l) = 8 ]; do sleep 0.05; done", folder.path("met").display());
    std::fs::create_dir(folder.path("met")).unwrap();
    let body = format!(
        r#"range(20000) | each(n => if n > 0 {{ bytes("x") }} else {{
            sh("sleep 2; seq 8") | lines() | each(it => exec(["sh", "-c", "{meet}", it]), width: 8)
        }}, width: 4) | write("out")"#
    );
    folder.start_body(&body, "--memory 64MiB").succeeds().assert_kept_to(64);
    assert_eq!(folder.text("out"), "x".repeat(19999));
}
