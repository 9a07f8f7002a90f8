//! What still works on a command's output when the command exits may finish, or fails it. No timer says that an output is whole.

use crate::support::*;
use offshoot_graph::{CommandOutcome::*, CommandSpec};
use std::time::Duration;

/// A job must have become the program that a message names in this time, on any machine.
const GRACE: Duration = Duration::from_secs(4);

fn script(text: &str) -> CommandSpec {
    CommandSpec { scripts: vec![0], ..exec(&[text]) }
}

#[test]
fn a_reader_of_the_commands_pipe_finishes_its_work() {
    let bench = Bench::new();
    for text in [
        "seq 1000 > >(wc -l)",
        "seq 1000 > >(sleep 0.8; wc -l)",
        "seq 1000 > >(sort | { sleep 0.8; gzip; } | gunzip | wc -l)",
        "exec > >(sleep 0.1; wc -l); sleep 300 >&2 & seq 1000",
        "exec > >(wc -l); setsid sleep 300 >&2 & seq 1000",
        "mkfifo p; { sleep 0.8; wc -l; } < p & seq 1000 > p",
        "seq 1000 | { sleep 0.8; cat; } | wc -l & sleep 0.3",
    ] {
        let (outcome, record) = bench.run(script(text), vec![]);
        assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "1000\n"), "{text}");
    }
}

#[test]
fn a_reader_that_outlasts_the_grace_period_fails_the_command() {
    let bench = Bench::with_grace(GRACE);
    assert!(bench.failure(script("seq 10 > >(exec sleep 300)"), vec![]).contains("`sleep` still held its `stdout`"));
    for text in ["seq 10 > >(exec sleep 300)", "sleep 300 | sleep 300 & sleep 0.1"] {
        let unread = CommandSpec { read: [false; 3], ..script(text) };
        assert!(bench.failure(unread, vec![]).contains("was still reading"), "{text}");
    }
    assert_eq!(bench.run(script("seq 10 > >(sleep 300); exit 3"), vec![]).0, Rejected(3));
}

#[test]
fn a_daemon_that_is_slow_to_drop_a_pipe_and_leave_the_session_is_no_reader() {
    let text = "true | ({ sleep 1; exec setsid sleep 600 < /dev/null; } <&0 > /dev/null &)";
    assert_eq!(Bench::with_grace(PATIENCE / 2).run(exec(&["bash", "-c", text]), vec![]).0, Accepted(0));
}

fn keeping(text: &str) -> CommandSpec {
    CommandSpec { keep: vec!["o".into()], read: [true, false, true], ..script(&format!("mkdir o; {text}")) }
}

#[test]
fn a_background_job_finishes_the_files_that_are_kept() {
    let bench = Bench::new();
    for job in [
        "{ echo 1; sleep 1; echo 2; } > o/a &",
        "{ echo 1; sleep 1; echo 2; } | cat > o/a &",
        "{ (echo 1; sleep 1) > o/a; sleep 0.5; echo 2 > o/b; } &",
        "exec > >(cat > o/a); setsid sleep 300 >&2 & seq 2;",
        "setsid sleep 300 > log & seq 2 > o/a;",
        "for n in 1 2; do echo $n >> o/a; sleep 1; done &",
    ] {
        let spec = keeping(&format!("{job} until [ -s o/a ]; do sleep 0.01; done"));
        let (outcome, record) = bench.run(CommandSpec { daemons: job.contains("setsid"), ..spec }, vec![]);
        let data = record.outputs[2].iter().filter(|piece| matches!(piece, offshoot_graph::Piece::Data(_)));
        let content = Vec::from_iter(data.flat_map(|piece| piece.parts().1.to_vec()));
        assert_eq!((outcome, &content[..]), (Accepted(0), &b"1\n2\n"[..]), "{job}");
    }
}

#[test]
fn a_job_that_still_writes_a_kept_file_after_the_grace_period_fails_the_command() {
    let message = Bench::with_grace(GRACE).failure(keeping("exec 3> o/a; sleep 300 &"), vec![]);
    assert!(message.contains("the background job that writes `o/a` was still running"), "{message}");
}

#[test]
fn a_job_that_has_yet_to_write_after_the_grace_period_fails_the_command() {
    let script = keeping("{ sleep 300; echo late > o/a; } &");
    let message = Bench::with_grace(GRACE).failure(script, vec![]);
    assert!(message.contains("its background job `"), "{message}");
}

/// The grace period is longer than the bench waits for an outcome.
#[test]
fn daemons_are_not_waited_for() {
    let bench = Bench::new();
    for text in ["sleep 300 &", "sleep 300 <&0 &", "while :; do :; done &", "tail -f /dev/null | cat &"] {
        let unread = CommandSpec { read: [false; 3], ..script(&format!("{text} sleep 0.1")) };
        assert_eq!(bench.run(unread, vec![]).0, Accepted(0), "{text}");
    }
    for text in ["setsid sleep 300 > log &", "sleep 300 > log &"] {
        assert_eq!(bench.run(script(text), vec![]).0, Accepted(0), "{text}");
    }
    let reporting = CommandSpec { reports: vec!["*.xml".into()], ..script(DAEMON) };
    assert_eq!(bench.run(reporting, vec![]).0, Accepted(0));
}

/// It has left the session by the time that the script goes on.
const DAEMON: &str = "setsid sh -c ': > up; exec sleep 300' > log & until [ -e up ]; do sleep 0.01; done";

#[test]
fn an_output_that_is_read_is_whole_only_when_its_pipe_has_closed() {
    let late = format!("setsid sh -c \"{OUTLIVE_SHELL}; sleep 1.5; echo late\" &");
    let (outcome, record) = Bench::new().run(script(&late), vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "late\n"));
    let bench = Bench::with_grace(GRACE);
    for text in ["setsid sleep 300 &", "sleep 300 &", "exec > >(wc -l); setsid sleep 300 &"] {
        for timeout in [None, Some(Duration::from_secs(600))] {
            let message = bench.failure(CommandSpec { daemons: true, timeout, ..script(text) }, vec![]);
            assert!(message.contains("`sleep` still held its `stdout`"), "{text}: {message}");
        }
    }
}

#[test]
fn an_output_may_be_held_where_no_list_of_descriptors_shows_it() {
    let hide = "import os, socket; a, b = socket.socketpair(); socket.send_fds(a, [b'x'], [1]); os.close(1)
os.mkdir('up'); a.recv(1)";
    let spec = script(&format!("python3 -c \"{hide}\" & until [ -e up ]; do sleep 0.01; done"));
    assert!(Bench::with_grace(GRACE).failure(spec, vec![]).contains("still held its `stdout`"));
}

#[test]
fn a_daemon_fails_a_command_that_keeps_files_unless_that_allows_it() {
    let bench = Bench::with_grace(GRACE);
    let message = bench.failure(keeping(DAEMON), vec![]);
    assert!(message.contains("its daemon `sleep`") && message.contains("`daemons: true`"), "{message}");
    assert_eq!(bench.run(CommandSpec { daemons: true, ..keeping(DAEMON) }, vec![]).0, Accepted(0));
    let writing = keeping(&format!("exec 3> o/a; {DAEMON}"));
    assert!(bench.failure(CommandSpec { daemons: true, ..writing }, vec![]).contains("writes `o/a`"));
}

#[test]
fn a_daemon_that_pauses_finishes_a_kept_file() {
    let late = format!("echo 1 > o/a; setsid sh -c \"{OUTLIVE_SHELL}; sleep 1.5; echo 2 >> o/a\" > log &");
    let (outcome, record) = Bench::new().run(keeping(&late), vec![]);
    let data = record.outputs[2].iter().filter(|piece| matches!(piece, offshoot_graph::Piece::Data(_)));
    let content = Vec::from_iter(data.flat_map(|piece| piece.parts().1.to_vec()));
    assert_eq!((outcome, &content[..]), (Accepted(0), &b"1\n2\n"[..]));
}

const OUTLIVE_SHELL: &str = "while kill -0 $$ 2>&-; do sleep 0.01; done; sleep 0.6";

#[test]
fn a_background_job_finishes_what_it_prints() {
    let (outcome, record) = Bench::new().run(script(&format!("{{ {OUTLIVE_SHELL}; echo late; }} &")), vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "late\n"));
}

#[test]
fn a_job_that_waits_for_its_reader_is_not_charged_for_a_busy_process_beside_it() {
    let (bench, (_dir, notes)) = (Bench::with_grace(Duration::from_secs(2)), notes());
    let busy = "import time\nwhile time.process_time() < 4.5: pass\nprint()";
    let text = format!("python3 -c '{busy}' > $NOTES/worked & head -c 8M /dev/zero &");
    bench.runner.spawn(1, notes.sh(&text));
    notes.read("worked");
    let (outcome, record) = bench.finish(1, vec![]);
    assert_eq!((outcome, record.stdout().len()), (Accepted(0), 8 << 20));
}

#[test]
fn a_job_is_not_missed_while_it_passes_from_parent_to_child() {
    let bench = Bench::new();
    let relay = "hop() { if (($1)); then hop $(($1 - 1)) & else echo end; fi; }; hop 300";
    for _ in 0..3 {
        let (outcome, record) = bench.run(keeping(relay), vec![]);
        assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "end\n"));
    }
}

#[test]
fn a_job_lives_while_any_of_its_threads_does() {
    let job = "import ctypes, os, threading, time
def work():
    while open('/proc/self/stat').read().split()[2] != 'Z': time.sleep(0.01)
    os.mkdir('left'); time.sleep(1); os.write(1, b'late'); os._exit(0)
threading.Thread(target=work).start(); ctypes.CDLL(None).pthread_exit(None)";
    let spec = keeping(&format!("python3 -c \"{job}\" & until [ -e left ]; do sleep 0.01; done"));
    let (outcome, record) = Bench::new().run(spec, vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "late"));
}

#[test]
fn the_sleep_of_a_killed_job_is_not_waited_for() {
    let text = "{ sh -c ': > up; exec sleep 300'; echo beat; } >&2 & until [ -e up ]; do sleep 0.01; done; kill $!";
    for spec in [script(text), keeping(text)] {
        assert_eq!(Bench::new().run(spec, vec![]).0, Accepted(0));
    }
}

#[test]
fn a_substitution_that_is_left_unread_is_not_waited_for() {
    let text = "exec 3< <(sh -c 'echo up; exec tail -f /dev/null'); read <&3";
    assert_eq!(Bench::new().run(script(text), vec![]).0, Accepted(0));
}
