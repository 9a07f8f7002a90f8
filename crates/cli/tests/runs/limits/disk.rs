//! A full, damaged or slow disk costs time or ends the run clearly. It never hangs it or changes an answer.

use crate::support::namespace::isolated;
use crate::support::slow_disk::{Call, SlowDisk, with_slow_disk};
use crate::support::*;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Child;

const SIZE: usize = 160 * MIB;

/// Either way out of a diamond that doesn't fit is right.
#[track_caller]
fn check_cramped_diamond(folder: &Folder, options: &str) {
    let input = folder.input("in", SIZE);
    let ended = folder.start(&program("diamond"), &format!("source=in out=out --memory 64MiB {options}")).exits();
    if ended.status != "succeeded" {
        assert!(ended.status == "over_limit" && !folder.has("out"), "{}", ended.outcome);
        assert!(["artifact", "concat"].iter().any(|name| ended.outcome["message"].as_str().unwrap().contains(name)));
        folder.resume(&ended.state, "--spool 1GiB --scratch roomy").succeeds();
    }
    folder.assert_no_process_is_left();
    assert_same(&folder.read("out"), &[sha256(&input).as_bytes(), &input].concat());
}

#[test]
fn a_diamond_over_the_quota_recomputes_or_names_its_connection() {
    check_cramped_diamond(&Folder::new(), "--spool 16MiB");
    check_cramped_diamond(&Folder::new(), "--spool 16MiB --single");
}

#[test]
#[ignore = "needs root and nftables"]
fn a_diamond_on_a_full_disk_recomputes_or_names_its_connection() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "small", 16);
        check_cramped_diamond(folder, "--scratch small");
    });
}

/// A command's output is retained only as a cache, so a reader's replacement gets it one way or another.
fn check_replay(folder: &Folder, options: &str) {
    let input = folder.input("in", SIZE);
    let body = r#"read("in") | exec(["cat"]) on engine() | sh('''cat; hold go''') on engine() | write("out")"#;
    let mut run = folder.start_body(body, &format!("--memory 64MiB {options}"));
    run.until_held("go", 1);
    let reader = run.engine("sh", 1);
    run.lose(&reader);
    folder.release("go");
    run.succeeds().assert_kept_to(64);
    assert_same(&folder.read("out"), &input);
}

#[test]
fn output_beyond_the_quota_is_made_again() {
    check_replay(&Folder::new(), "--spool 16MiB");
}

#[test]
#[ignore = "needs root and nftables"]
fn output_that_a_full_disk_refused_is_made_again() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "small", 16);
        check_replay(folder, "--scratch small");
    });
}

#[test]
fn a_damaged_spool_costs_only_time() {
    let folder = Folder::new();
    let input = folder.input("in", SIZE);
    let body = r#"
        let data = read("in") | exec(["cat"]) on engine()
        let late = sh('''hold go''', after: [data | count()]).status
        data | xor(late) on engine() | write("out")"#;
    let mut run = folder.start_body(body, "--memory 64MiB --scratch scratch");
    run.until_held("go", 1);
    let mut damaged = 0;
    for name in folder.files("scratch") {
        let Ok(file) = std::fs::File::options().write(true).open(folder.path("scratch").join(name)) else { continue };
        for offset in (1000..file.metadata().unwrap().len()).step_by(10 * MIB) {
            file.write_all_at(b"damage", offset).unwrap();
            damaged += 1;
        }
    }
    assert!(damaged > 0);
    folder.release("go");
    assert!(run.succeeds().bytes_redone() > 0);
    assert_same(&folder.read("out"), &input);
}

#[test]
fn stdin_that_must_be_kept_and_does_not_fit_is_over_the_limit() {
    let folder = Folder::new();
    let body = r#""small" | bytes() | write("saved"); stdin() | exec(["cat"]) on engine() | write("out")"#;
    let mut run = folder.start_body(body, "--spool 16MiB");
    run.until("the small output was saved", |events| events.is_complete("saved"));
    _ = run.take_input().write_all(&noise(100 * MIB, 0));
    run.ends("over_limit").assert_says("stdin");
    assert_eq!((&*folder.text("saved"), folder.has("out")), ("small", false));
}

#[test]
#[ignore = "needs root and nftables"]
fn a_full_output_disk_is_named_and_the_run_resumes_once_there_is_room() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "small", 16);
        let expected = xor(folder.input("in", 40 * MIB), 15);
        let ended = folder.start(&program("relay"), "source=in out=small/out").exits();
        assert!(["failed", "over_limit"].contains(&&*ended.status) && !folder.has("small/out"));
        ended.assert_says("small/out").assert_says("space");
        namespace.resize_disk(folder, "small", 64);
        folder.resume(&ended.state, "").succeeds();
        assert_same(&folder.read("small/out"), &expected);
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_log_that_cannot_be_saved_fails_the_run() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "small", 4);
        let text = "treatment main() { sh('''seq 3000000''') on engine() }";
        let ended = folder.start_in("small/state", text, "").exits();
        assert!(["failed", "over_limit"].contains(&&*ended.status), "{}", ended.outcome);
        ended.assert_says("space");
        folder.assert_no_process_is_left();
    });
}

/// Holds up each thread's first call of each of these kinds for 4 s, and lists the calls in the file `calls`.
fn delay_first_calls(folder: &Folder, pids: &[u32], calls: &str) -> Child {
    let mut strace = folder.command("strace");
    strace.args(["-f", "-qq", "-o", "calls", "-e", &format!("trace={calls}")]);
    strace.args(["-e", &format!("inject={calls}:delay_enter=4s:when=1")]);
    let strace = strace.args(pids.iter().map(|pid| format!("-p{pid}"))).spawn().unwrap();
    wait_until("strace attached", || pids.iter().all(|&pid| processes::is_traced(pid)));
    strace
}

#[test]
#[ignore = "needs root and strace"]
fn a_cancelled_command_with_cache_folders_waits_for_no_sync_of_the_whole_disk() {
    let folder = Folder::new();
    let mut run = folder.start_body(r#"sh("mkdir t; echo new > t/a; hold on", cache_folders: ["t"])"#, "");
    run.until_held("on", 1);
    let mut strace = delay_first_calls(&folder, &[run.pid()], "syncfs");
    folder.signal(run.pid(), processes::Signal::INT);
    run.ends("cancelled");
    strace.wait().unwrap();
    let calls = folder.text("calls");
    assert!(calls.contains("SIGINT") && !calls.contains("syncfs"), "{calls}");
}

#[test]
#[ignore = "needs root and strace"]
fn a_slow_sync_does_not_let_a_stream_run_ahead_of_a_stalled_reader() {
    let folder = Folder::new();
    let mut run = folder.start_body("concat(stdin(), random_bytes(400MiB)) | stdout()", "");
    run.feed(b"a");
    run.read_to(1);
    let mut strace = delay_first_calls(&folder, &[run.pid()], "fdatasync");
    drop(run.take_input());
    run.read_to(2);
    folder.try_signal(strace.id(), processes::Signal::TERM);
    strace.wait().unwrap();
    let staged = folder.files(&format!("{}/data", run.state));
    let size = |name| folder.path(&format!("{}/data/{name}", run.state)).metadata().map_or(0, |file| file.len());
    let staged_bytes = staged.iter().map(size).sum::<u64>() as usize;
    assert!(folder.text("calls").contains("(DELAYED)"));
    assert!((1..64 * MIB).contains(&staged_bytes), "{} MiB are staged", staged_bytes / MIB);
    assert_same(&run.succeeds().stdout[1..], &noise(400 * MIB, 0));
}

const LEASE_SECONDS: f64 = 9.0;

/// Waits for calls to be held up, and gives them once they have been for more than a lease.
fn outlast_lease(run: &mut Run<'_>, disk: &SlowDisk) -> Vec<Call> {
    let calls = run.wait_for("a call was held up", |_| disk.take_held());
    keep_up_for(LEASE_SECONDS * 4.0 / 3.0);
    assert_eq!(run.events().lost(), [0; 0]);
    calls
}

#[test]
#[ignore = "needs root"]
fn writes_and_syncs_slower_than_the_lease_lose_no_engine() {
    with_slow_disk(|disk| {
        let (folder, input) = (Folder::new(), noise(SIZE, 0));
        let options = format!("out=out --memory 64MiB --lease {LEASE_SECONDS}s");
        let mut run = folder.start(&piped_program("diamond"), &options);
        run.until("all three started", |events| events.started().len() == 3);
        let (mut stdin, (feed, pieces)) = (run.take_input(), std::sync::mpsc::channel::<Vec<u8>>());
        std::thread::spawn(move || pieces.iter().try_for_each(|piece| stdin.write_all(&piece)));

        disk.hold_first_calls_of(&[run.pid()]);
        feed.send(input[..SIZE / 8].into()).unwrap();
        let mut delayed = Vec::<Call>::new();
        while !delayed.iter().any(|call| call.is_sync) || delayed.iter().all(|call| call.is_sync) {
            delayed.extend(outlast_lease(&mut run, disk).into_iter().filter(|call| disk.release(call)));
        }

        disk.hold_first_calls_of(&Vec::from_iter(run.events().started().iter().map(|engine| engine.pid)));
        feed.send(input[SIZE / 8..].into()).unwrap();
        let held = outlast_lease(&mut run, disk);
        run.part_waiting_for("disk");
        assert!(held.iter().all(|call| disk.release(call)));

        disk.hold_first_calls_of(&[]);
        drop(feed);
        run.succeeds().assert_nothing_restarted();
        assert_same(&folder.read("out"), &[sha256(&input).as_bytes(), &input].concat());
    });
}

#[test]
fn a_chain_of_built_ins_needs_no_spool_for_its_size() {
    let folder = Folder::new();
    let expected = xor(folder.input("in", SIZE), 15);
    let ended = folder.run(&printing_program("relay"), "source=in --spool 16MiB");
    assert_same(&ended.stdout, &expected);
}

#[test]
fn bytes_that_have_been_shown_leave_the_quota() {
    let folder = Folder::new();
    let body = "let data = random_bytes(40MiB)\ndata | stdout()\ndata | append(\"out\")";
    let ended = folder.start_body(body, "--spool 1MiB").succeeds();
    assert_same(&ended.stdout, &noise(40 * MIB, 0));
    assert_same(&folder.read("out"), &ended.stdout);
}

#[test]
#[ignore = "needs root and nftables"]
fn retained_output_gives_way_to_a_sink_on_the_same_disk() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "small", 1000);
        let body = r#"
            let data = sh('''head -c 700000000 /dev/zero''').stdout
            data | write("small/out")
            data | blake3() on engine() | bytes() | write("sum")"#;
        folder.start_body(body, "--memory 64MiB --scratch small").succeeds();
        assert_eq!(folder.path("small/out").metadata().unwrap().len(), 700_000_000);
    });
}
