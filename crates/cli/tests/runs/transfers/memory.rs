//! What waits on its way is counted by what it really takes.

use crate::support::processes::Signal;
use crate::support::*;

#[track_caller]
fn assert_counts(folder: &Folder, items: &str, options: &str, limit_mib: usize, expected: usize) {
    let body = format!("let all = {items}\nbytes(\"{{all | count()}}\") | stdout()");
    let ended = folder.start_body(&body, &format!("--memory {limit_mib}MiB {options}")).succeeds();
    assert_eq!(ended.text(), expected.to_string());
    ended.assert_kept_to(limit_mib);
}

fn with_archive(script: &str) -> Folder {
    let folder = Folder::new();
    let script = format!("mkdir p; cd p; {script}; tar --sort=name -cf ../p.tar .");
    assert!(folder.command("bash").args(["-ec", &script]).status().unwrap().success());
    folder
}

#[test]
fn the_sources_of_items_that_wait_for_a_pool_share_the_buffer() {
    let folder = Folder::new();
    for name in ["tree/a", "tree/b"] {
        folder.input(name, 2 * MIB);
    }
    let each = r#"each(n => read_files("tree/*") | tar() | exec(["wc", "-c"]) on pool(size: 4), width: 600)"#;
    assert_counts(&folder, &format!("range(600) | {each} | lines()"), "--delay 3..3", 256, 600);
}

#[test]
fn texts_that_end_together_take_turns() {
    let folder = Folder::new();
    folder.write("in", vec![b'a'; 4_000_000]);
    let item = r#"{ let size = len(read("in") | text()); exec(["echo", "{size}"]) on pool(size: 2, slots: 2) }"#;
    assert_counts(&folder, &format!("range(300) | each(n => {item}, width: 300) | lines()"), "--delay 3..3", 256, 300);
}

#[test]
fn finished_items_give_up_the_room_of_their_files() {
    let folder = with_archive("seq 1000 | split -l 1 -d -a 4");
    let links = r#"label: n => "{n}", after: n => if n == 0 { [] } else { ["{n / 2}"] }"#;
    let items = format!(r#"range(200) | each(n => read("p.tar") | untar() | under("{{n}}"), {links}, width: 8)"#);
    assert_counts(&folder, &items, "", 64, 200_000);
}

#[test]
fn small_files_that_wait_do_not_keep_their_archive_in_memory() {
    let folder = with_archive("for n in $(seq 500); do truncate -s 1000000 $n.ts; truncate -s 1000 $n.json; done");
    let body = r#"let archive = read("p.tar") | zstd(1) | unzstd()
        archive | count() | to_string() | bytes() | write("length")
        archive | untar() | filter(f => ends_with(f.path, ".json")) | each(f => f.data)
        | sh("hold reader >&2; wc -c") | stdout()"#;
    let mut run = folder.start_body(body, "");
    run.until("all is unpacked", |events| events.is_complete("length"));
    folder.release("reader");
    let ended = run.succeeds();
    assert_eq!(ended.text(), "500000\n");
    ended.assert_kept_to(256);
}

#[test]
fn tiny_writes_for_a_frozen_reader_are_gathered() {
    let folder = Folder::new();
    let ticks = "import os, time\nfor _ in range(100000): os.write(1, b'.'); time.sleep(0.00001)";
    folder.write("ticks.py", ticks);
    let script = format!("hold ready >&2; python3 '{}'; tally printed >&2", folder.path("ticks.py").display());
    let body =
        format!(r#"range(4) | each(n => sh("{script}") on pool(size: 1, slots: 4) | write("out/{{n}}"), width: 4)"#);
    let mut run = folder.start_body(&body, "--memory 64MiB --lease 300s");
    run.until_held("ready", 4);
    folder.signal(run.pid(), Signal::STOP);
    folder.release("ready");
    wait_until("all is printed", || folder.tally("printed") == 4);
    folder.signal(run.pid(), Signal::CONT);
    run.succeeds().assert_kept_to(64);
    assert_eq!(folder.read("out/3").len(), 100_000);
}

#[test]
fn large_values_from_many_engines_come_in_turn() {
    let folder = Folder::new();
    folder.write("in", vec![b'a'; 3_000_000]);
    let item = format!(r#"{{ exec(["cat", "{}"]) | text() }} on engine()"#, folder.path("in").display());
    assert_counts(&folder, &format!("range(60) | each(n => {item}, width: 60) | map(t => len(t))"), "", 64, 60);
}
