//! Sources and sinks.

use crate::support::*;
use std::os::unix::fs::PermissionsExt;

#[test]
fn a_sink_makes_its_folders_and_gives_its_size() {
    let folder = Folder::new();
    let body = r#"
        let sizes = [random_bytes(1000) | write("a b/é/full") on engine(), random_bytes(0) | write("a b/empty")]
        "{sizes[0]} {sizes[1]} {random_bytes(0) | append("a b/log")}" | bytes() | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "1000 0 0");
    assert_eq!(folder.files("a b"), ["empty", "log", "é/full"]);
    assert_eq!([folder.read("a b/é/full"), folder.read("a b/empty")], [noise(1000, 0), Vec::new()]);
}

#[test]
fn a_file_appears_whole_and_is_staged_until_then() {
    let (folder, input) = (Folder::new(), noise(2 * MIB, 0));
    folder.write("out", "from before");
    let mut run = folder.start_body(r#"stdin() | xor(0) on engine() | write("out")"#, "");
    run.feed(&input[..MIB]);
    run.until("bytes arrived", |events| events.received("out") > 0);
    let output = &folder.status(&run.state)["outputs"][0];
    let staging = output["staging"].as_str().unwrap();
    assert!(folder.has(staging) && output["complete"] == false);
    assert_eq!(folder.text("out"), "from before");
    run.feed(&input[MIB..]);
    run.succeeds();
    assert_same(&folder.read("out"), &input);
    assert!(!folder.has(staging));
}

#[test]
fn append_starts_empty_and_grows_as_bytes_are_acknowledged() {
    let folder = Folder::new();
    folder.write("log", "from before");
    let mut run = folder.start_body(r#"stdin() | xor(0) on engine() | append("log", replace: true)"#, "");
    run.feed(b"one\n");
    run.until("a line was acknowledged", |events| events.acknowledged("log") == 4);
    assert_eq!(folder.text("log"), "one\n");
    run.feed(b"two\n");
    run.succeeds();
    assert_eq!(folder.text("log"), "one\ntwo\n");
}

#[test]
fn a_path_is_not_written_twice() {
    let folder = Folder::new();
    let body = r#"range(2) | each(n => "{n}" | bytes() | write(["same", "./same"][n]) on engine())"#;
    folder.start_body(body, "").ends("failed").assert_says("same");
}

#[test]
fn a_path_that_is_read_is_not_written() {
    let folder = Folder::new();
    let input = folder.input("data", 1000);
    folder.start(&program("relay"), "source=data out=data").ends("failed").assert_says("data");
    assert_eq!(folder.read("data"), input);
}

#[test]
fn files_keep_their_paths_order_and_flag_across_cuts() {
    let folder = Folder::new();
    for name in ["b/run", "a é", "b/c/deep", "empty"] {
        folder.input(&format!("in/{name}"), if name == "empty" { 0 } else { 3 * MIB });
    }
    std::fs::set_permissions(folder.path("in/b/run"), PermissionsExt::from_mode(0o755)).unwrap();
    let body = r#"
        let files = read_files("in/**") | tar() on engine() | untar() on engine()
        files | write_files("out")
        files | map(it => "{it.path} {it.executable}") on engine() | unlines() | stdout()"#;
    assert_eq!(folder.start_body(body, "").succeeds().text(), "a é false\nb/c/deep false\nb/run true\nempty false\n");
    assert_eq!(folder.files("out"), folder.files("in"));
    for name in folder.files("in") {
        assert_same(&folder.read(&format!("out/{name}")), &folder.read(&format!("in/{name}")));
    }
    assert_ne!(folder.path("out/b/run").metadata().unwrap().permissions().mode() & 0o100, 0);
}

#[test]
fn chunks_are_named_in_order() {
    let folder = Folder::new();
    folder.start_body(r#""abcde" | bytes() | chunks(2) on engine() | write_files("out")"#, "").succeeds();
    assert_eq!(folder.files("out"), ["00000000", "00000001", "00000002"]);
    assert_eq!(folder.text("out/00000002"), "e");
}

#[test]
fn a_run_ends_though_its_unread_stdin_stays_open() {
    let folder = Folder::new();
    let mut run = folder.start_body("stdin() | lines() on engine() | take(1) | unlines() | stdout()", "");
    run.feed(b"first\nsecond\n");
    wait_until("the run ended", || run.has_ended());
    assert_eq!(run.succeeds().text(), "first\n");
}

#[test]
fn an_output_can_wait_for_another_sinks_size() {
    let body = r#"
        let build = sh('''echo built''') on engine()
        let saved = build | write("artifact")
        concat(build, sh('''echo "$SIZE"''', env: { SIZE: saved }) on engine()) | stdout()"#;
    assert_eq!(printed(body), "built\n6\n");
}
