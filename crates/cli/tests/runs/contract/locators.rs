//! Bodies go straight between their store and the engine that works on them, and those that nobody wants stay put.

use crate::seaweed::{get, keys, put, with_bucket};
use crate::support::tap::Tap;
use crate::support::*;
use std::fs::File;
use std::process::Stdio;
use std::sync::atomic::Ordering::SeqCst;

const FOR_EACH_OBJECT: &str = r#"
    treatment chosen(folder: String) -> Stream<File> { read_files("{folder}/*") | filter(f => f.path != "unwanted") }
    treatment work(data: Stream<Byte>) -> Stream<Byte> { data | sh("COMMAND") }
    treatment moved(files: Stream<File>, folder: String) -> Stream<File> { files | under(folder) }
    treatment main(source: String, out: String) {
        let saved = chosen(source) | each(f => f.data | work() on pool(size: 2) | file(f.path), width: 2)
            | moved("new") | write_files(out)
        "{saved}" | bytes() | write("count")
    }"#;
const SAVED_IN_A_CALL: &str = r#"
    treatment save(files: Stream<File>, folder: String) -> Block<Int> { files | under("new") | write_files(folder) }
    treatment main(source: String, out: String) {
        read_files("{source}/*") | filter(f => f.path != "unwanted")
            | each(f => f.data | sh("COMMAND") on pool(size: 2) | file(f.path), width: 2) | save(out)
    }"#;
const NAMED_AND_JOINED: &str = r#"treatment main(source: String, out: String) {
    read_files("{source}/*") | filter(f => f.path != "unwanted") | each(f => {
        let done = sh("COMMAND < in > out", files: f.data | file("in"), keep: ["out"]) on pool(size: 2)
        done.files | each(it => it.data) | file("new/{f.path}")
    }, width: 2) | write_files(out)
}"#;
const IN_PIECES: &str = r#"treatment main(source: String, out: String) {
    read("{source}/large") | chunks(6MiB) | each(piece => piece.data | sh("COMMAND") on pool(size: 2), width: 2)
        | write("{out}/new/large")
}"#;

/// Puts objects below `in`, and gives all but the one called `unwanted`.
fn put_inputs(prefix: &str) -> Vec<(&'static str, Vec<u8>)> {
    let sizes = [("empty", 0), ("large", 20 * MIB + 3), ("medium", 2 * MIB), ("small é", 70_000), ("tiny", 5)];
    let inputs: Vec<_> = sizes.map(|(name, size)| (name, noise(size, size as u64))).into();
    inputs.iter().for_each(|(name, content)| put(&format!("{prefix}/in/{name}"), content));
    put(&format!("{prefix}/in/unwanted"), &noise(8 * MIB, 1));
    inputs
}

fn words(prefix: &str, out: &str) -> String {
    format!("source=s3://test/{prefix}/in out=s3://test/{prefix}/{out}")
}

/// It also finds that nothing hidden is left.
#[track_caller]
fn assert_copied(folder: &str, inputs: &[(&str, Vec<u8>)]) {
    assert_eq!(keys(folder).len(), inputs.len(), "{:?}", keys(folder));
    inputs.iter().for_each(|(name, content)| assert_same(&get(&format!("{folder}/new/{name}")).unwrap(), content));
}

#[track_caller]
fn run_through(tap: &Tap, folder: &Folder, program: &str, words: &str) {
    folder.write("tapped.flow", program.replace("COMMAND", "cat"));
    let mut command = folder.command(&crate::places::binary());
    command.args(["run", "tapped.flow", "--timeout", "2m"]).args(words.split_whitespace());
    let output = command.env("AWS_ENDPOINT_URL", &tap.endpoint).output().unwrap();
    assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn check_names_the_step_that_needs_objects_on_the_root() {
    let folder = Folder::new();
    folder.write("main.flow", IN_PIECES.replace("| chunks", "| gunzip() | chunks"));
    let said = |words| String::from_utf8(folder.offshoot(&format!("check main.flow {words}")).stdout).unwrap();
    let expected = "main.flow: What `read` reads crosses the root, because of `gunzip`\n";
    assert_eq!(said("--bulk source=s3://a/b out=s3://a/c"), expected);
    assert_eq!(said("--bulk source=b out=c") + &said(""), "");
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn the_root_carries_no_large_body() {
    with_bucket(|| {
        let (folder, inputs) = (Folder::new(), put_inputs("short"));
        let joined_away = IN_PIECES.replace(r#"/new/large")"#, r#"/new/large") on engine()"#);
        for (program, out, inputs) in [
            (FOR_EACH_OBJECT, "a", &inputs[..]),
            (IN_PIECES, "b", &inputs[1..2]),
            (&joined_away, "c", &inputs[1..2]),
            (SAVED_IN_A_CALL, "d", &inputs[..]),
            (NAMED_AND_JOINED, "e", &inputs[..]),
        ] {
            let (tap, size) = (Tap::start(usize::MAX), inputs.iter().map(|(_, content)| content.len()).sum::<usize>());
            run_through(&tap, &folder, program, &words("short", out));
            assert_copied(&format!("short/{out}"), inputs);
            // Results that are joined in one object go to their sink.
            let sent_along = if program == IN_PIECES { size } else { 5 };
            assert!(tap.root.total() < sent_along + MIB / 4, "{} bytes for {out}", tap.root.total());
            assert!(tap.root.down.load(SeqCst) < MIB / 4, "{out}");
            // An item that is queued on one engine and then given to another is fetched twice.
            assert!(tap.others.down.load(SeqCst) >= size && tap.others.up.load(SeqCst) >= size - sent_along);
            assert!(program != FOR_EACH_OBJECT || folder.text("count") == size.to_string());
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn many_files_of_one_hand_off_are_staged_in_their_order() {
    with_bucket(|| {
        let program = r#"treatment main(source: String, out: String) {
            let copied = sh("true", files: read_files("{source}/*"), keep: ["*"]) on engine()
            copied.files | write_files("{out}/new")
        }"#;
        let names: Vec<String> = (0..60).map(|number| format!("{number:02}")).collect();
        let size = |number: usize| if number == 30 { 2 * MIB } else { [100_000, 0, 70_000, 9, 300_000][number % 5] };
        let inputs = Vec::from_iter(names.iter().enumerate().map(|(at, name)| (&name[..], noise(size(at), at as u64))));
        inputs.iter().for_each(|(name, content)| put(&format!("several/in/{name}"), content));
        let tap = Tap::start(usize::MAX);
        run_through(&tap, &Folder::new(), program, &words("several", "out"));
        assert_copied("several/out", &inputs);
        assert!(tap.root.total() < MIB, "{} bytes", tap.root.total());
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn results_of_any_sizes_are_joined_into_one_object() {
    let sizes = [3, 5 * MIB, 0, 6 * MIB, 9, 4 * MIB, 7 * MIB, 19 * MIB, 2 * MIB, 6 * MIB];
    let program = format!(
        r#"treatment main() {{
            let parts = items({sizes:?}) | each(size => random_bytes(size, size) on pool(size: 2), width: 3)
            concat("head" | bytes(), parts) | write("PLACE")
        }}"#
    );
    with_bucket(|| {
        let folder = Folder::new();
        folder.run(&program.replace("PLACE", "expected"), "");
        for options in ["", "--single", "--memory 64MiB"] {
            folder.run(&program.replace("PLACE", "s3://test/joined/it"), options);
            assert_same(&get("joined/it").unwrap(), &folder.read("expected"));
            assert_eq!(keys("joined"), ["joined/it"]);
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn names_cost_no_bodies() {
    with_bucket(|| {
        let (folder, tap, inputs) = (Folder::new(), Tap::start(usize::MAX), put_inputs("names"));
        let program = r#"treatment main() {
            read_files("s3://test/names/in/*") | map(f => f.path) | unlines() | write("names")
            read_files("s3://test/names/in/*") | skip(3) | take(2) | write_files("two")
            read_files("s3://test/names/in/t*") | each(f => f.data | chunks(len(f.path) - 2) | each(c => c.data | xor(1) on engine()))
                | write("tiny")
        }"#;
        run_through(&tap, &folder, program, "");
        assert_eq!(folder.text("names"), "empty\nlarge\nmedium\nsmall é\ntiny\nunwanted\n");
        assert_eq!((folder.files("two").len(), folder.read("two/small é")), (2, inputs[3].1.clone()));
        assert_eq!(folder.read("tiny"), xor(inputs[4].1.clone(), 1));
        assert!(tap.root.total() + tap.others.total() < MIB / 4);
    });
}

#[test]
fn a_local_file_that_is_filtered_out_is_not_read() {
    let folder = Folder::new();
    let kept = folder.input("in/kept", 3 * MIB);
    folder.input("in/dropped", 64 * MIB);
    let sparse = File::create(folder.path("in/sparse")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&sparse, b"x", 4 * MIB as u64).unwrap();
    let body = r#"let wanted = read_files("in/*") | filter(f => f.path != "dropped")
        let saved = wanted | each(f => f.data | sh("cat") on engine() | file(f.path)) | write_files("out")
        let counted = read_files("in/*") | count()
        exec(["hold", "end", "{saved} {counted}"], log: true)"#;
    let mut run = folder.start_body(body, "");
    run.until_held("end", 1);
    let counts = std::fs::read_to_string(format!("/proc/{}/io", run.pid())).unwrap();
    let read: usize = counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap();
    folder.release("end");
    run.succeeds();
    assert!(read < 32 * MIB, "the root read {read} bytes");
    assert_same(&folder.read("out/kept"), &kept);
    assert_same(&folder.read("out/sparse"), &folder.read("in/sparse"));
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn engines_that_the_store_refuses_go_through_the_root_from_then_on() {
    with_bucket(|| {
        let (folder, inputs) = (Folder::new(), put_inputs("refused"));
        for allowed_mib in [0, 3, 14, 30] {
            for (program, name, inputs) in [(FOR_EACH_OBJECT, "a", &inputs[..]), (IN_PIECES, "b", &inputs[1..2])] {
                let (tap, out) = (Tap::start(allowed_mib * MIB), format!("{name}{allowed_mib}"));
                run_through(&tap, &folder, program, &words("refused", &out));
                assert_copied(&format!("refused/{out}"), inputs);
                // Engines only read for a joined object.
                let wanted_mib = if program == IN_PIECES { allowed_mib.min(20) } else { allowed_mib };
                assert!(tap.root.total() > 4 * MIB && tap.others.total() >= wanted_mib * MIB, "{out}");
            }
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn engines_without_keys_or_with_another_endpoint_send_the_store_nothing() {
    with_bucket(|| {
        let (folder, inputs, tap) = (Folder::new(), put_inputs("keyless"), Tap::start(usize::MAX));
        for (out, variable, value) in [("a", "AWS_ACCESS_KEY_ID", ""), ("b", "AWS_ENDPOINT_URL", &tap.endpoint)] {
            let site = Folder::new();
            let mut command = site.command(&crate::places::binary());
            command.args(["orchestrator", "--backend", "local", "--listen", "127.0.0.1:0", "--scratch", "scratch"]);
            command.env_remove("AWS_PROFILE").env(variable, value).stderr(Stdio::null());
            let mut orchestrator = command.stdout(File::create(site.path("url")).unwrap()).spawn().unwrap();
            wait_until("it printed its URL", || site.text("url").ends_with('\n'));
            let words = format!("{} --orchestrator {}", words("keyless", out), site.text("url"));
            let ended = folder.start(&FOR_EACH_OBJECT.replace("COMMAND", "cat"), &words).exits();
            orchestrator.kill().and_then(|()| orchestrator.wait()).unwrap();
            assert_eq!(ended.status, "succeeded", "{}", ended.stderr);
            assert_copied(&format!("keyless/{out}"), &inputs);
        }
        assert_eq!(tap.others.total(), 0);
    });
}

/// Each command waits with 5.5 MiB given, if it has that much, so that its output is half staged.
const HELD: &str = "dd bs=512K count=11 iflag=fullblock status=none; hold half; cat";

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn lost_engines_and_roots_leave_the_right_objects_and_nothing_else() {
    with_bucket(|| {
        let inputs = put_inputs("lost");
        let repeatable = IN_PIECES.replace("\"COMMAND\"", "\"COMMAND\", repeatable: true");
        let cases = [(FOR_EACH_OBJECT, &inputs[..]), (IN_PIECES, &inputs[1..2]), (&repeatable, &inputs[1..2])];
        for (out, (program, inputs)) in ["a", "b", "c"].into_iter().zip(cases) {
            // The first items end, so that attempts after the crash meet what was staged before it.
            let command = format!("if [ $(tally began) -le 2 ]; then cat; else {HELD}; fi");
            let folder = Folder::new();
            let mut run = folder.start(&program.replace("COMMAND", &command), &words("lost", out));
            run.until_held("half", 2);
            let engine = run.engine_at(1);
            run.lose(&engine);
            run.until_held("half", 3);
            let (state, _) = run.crash();
            folder.release("half");
            folder.resume(&state, "").succeeds();
            assert_copied(&format!("lost/{out}"), inputs);
        }
    });
}

#[test]
#[ignore = "needs `weed`, from SeaweedFS, on PATH"]
fn an_object_that_changes_before_its_last_piece_is_fetched_fails_the_run() {
    with_bucket(|| {
        let folder = Folder::new();
        put("changing/in/large", &noise(90 * MIB, 1));
        let mut run = folder.start(&IN_PIECES.replace("COMMAND", HELD), &words("changing", "out"));
        run.until_held("half", 1);
        put("changing/in/large", &noise(90 * MIB, 2));
        folder.release("half");
        let ended = run.ends("failed");
        ended.assert_says("`s3://test/changing/in/large` has changed");
        folder.resume(&ended.state, "").ends("failed").assert_says("has changed");
        assert_eq!(get("changing/out/new/large"), None);
    });
}

#[test]
fn a_large_file_starts_before_its_turn_and_keeps_its_place_in_the_result() {
    let folder = Folder::new();
    let sizes = [vec![300_000; 40], vec![5 * MIB]].concat();
    let all = Vec::from_iter(sizes.iter().enumerate().flat_map(|(n, &size)| folder.input(&format!("in/{n:02}"), size)));
    for place in ["", "on pool(size: 3)"] {
        let each = format!(r#"each(f => f.data | exec(["cat"]) {place}, width: 3, label: f => f.path)"#);
        let ended =
            folder.start_body(&format!(r#"read_files("in/*") | {each} | write("out")"#), "--no-cache").succeeds();
        let starts = ended.events.of("command_started");
        let turn_of = |label| starts.iter().position(|it| it["name"].as_str().unwrap().contains(label)).unwrap();
        assert!(turn_of("[40]") < turn_of("[39]"), "{place}");
        assert_same(&folder.read("out"), &all);
    }
}

#[test]
fn a_local_file_that_is_changed_or_replaced_after_its_listing_fails_the_run() {
    for change in ["echo more >> 40", "rm 40; mkfifo 40"] {
        let folder = Folder::new();
        (0..=40).for_each(|n| _ = folder.input(&format!("in/{n:02}"), 300_000));
        let each = r#"each(f => f.data | sh("hold it >&2; cat"), width: 2)"#;
        let mut run = folder.start_body(&format!(r#"read_files("in/*") | {each} | write("out")"#), "--no-cache");
        run.until_held("it", 2);
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-ec", change]).current_dir(folder.path("in")).status().unwrap().success());
        folder.release("it");
        run.ends("failed").assert_says("40` has changed since the run first read it");
    }
}
