//! What still works on a command's output when the command exits may finish. Daemons hold nothing up.

use crate::support::*;
use offshoot_graph::{CommandOutcome::*, CommandSpec};
use std::time::Duration;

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
        "exec > >(wc -l); setsid sleep 300 & seq 1000",
        "mkfifo p; { sleep 0.8; wc -l; } < p & seq 1000 > p",
        "seq 1000 | { sleep 0.8; cat; } | wc -l & sleep 0.3",
    ] {
        let (outcome, record) = bench.run(script(text), vec![]);
        assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "1000\n"), "{text}");
    }
}

#[test]
fn a_reader_that_outlasts_the_grace_period_fails_the_command() {
    let bench = Bench::with_grace(Duration::from_secs(1));
    assert!(bench.failure(script("seq 10 > >(exec sleep 300)"), vec![]).contains("`sleep` was still reading"));
    assert_eq!(bench.run(script("seq 10 > >(sleep 300); exit 3"), vec![]).0, Rejected(3));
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
        "exec > >(cat > o/a); setsid sleep 300 & seq 2;",
        "setsid sleep 300 > log & seq 2 > o/a;",
        "for n in 1 2; do echo $n >> o/a; sleep 1; done &",
    ] {
        let (outcome, record) = bench.run(keeping(&format!("{job} until [ -s o/a ]; do sleep 0.01; done")), vec![]);
        let data = record.outputs[2].iter().filter(|piece| matches!(piece, offshoot_graph::Piece::Data(_)));
        let content = Vec::from_iter(data.flat_map(|piece| piece.parts().1.to_vec()));
        assert_eq!((outcome, &content[..]), (Accepted(0), &b"1\n2\n"[..]), "{job}");
    }
}

#[test]
fn a_job_that_still_writes_a_kept_file_after_the_grace_period_fails_the_command() {
    let message = Bench::with_grace(Duration::from_secs(1)).failure(keeping("exec 3> o/a; sleep 300 &"), vec![]);
    assert!(message.contains("the background job that writes `o/a` was still running"), "{message}");
}

#[test]
fn a_job_that_has_yet_to_write_after_the_grace_period_fails_the_command() {
    let script = keeping("{ sleep 300; echo late > o/a; } &");
    let message = Bench::with_grace(Duration::from_secs(1)).failure(script, vec![]);
    assert!(message.contains("its background job `"), "{message}");
}

/// The grace period is longer than the bench waits for an outcome.
#[test]
fn daemons_are_not_waited_for() {
    let bench = Bench::new();
    for text in [
        "sleep 300 &",
        "sleep 300 <&0 &",
        "while :; do :; done &",
        "sleep 300 | sleep 300 &",
        "tail -f /dev/null | cat &",
    ] {
        let unread = CommandSpec { read: [false; 3], ..script(&format!("{text} sleep 0.1")) };
        assert_eq!(bench.run(unread, vec![]).0, Accepted(0), "{text}");
    }
    for text in ["setsid sleep 300 &", "sleep 300 > log &"] {
        assert_eq!(bench.run(script(text), vec![]).0, Accepted(0), "{text}");
    }
}

const OUTLIVE_SHELL: &str = "while kill -0 $$ 2>&-; do sleep 0.01; done; sleep 0.6";

#[test]
fn a_background_job_finishes_what_it_prints() {
    let (outcome, record) = Bench::new().run(script(&format!("{{ {OUTLIVE_SHELL}; echo late; }} &")), vec![]);
    assert_eq!((outcome, record.stdout().as_str()), (Accepted(0), "late\n"));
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
    let text = "{ sh -c ': > up; exec sleep 300'; echo beat; } & until [ -e up ]; do sleep 0.01; done; kill $!";
    for spec in [script(text), keeping(text)] {
        assert_eq!(Bench::new().run(spec, vec![]).0, Accepted(0));
    }
}

#[test]
fn a_substitution_that_is_left_unread_is_not_waited_for() {
    let text = "exec 3< <(sh -c 'echo up; exec tail -f /dev/null'); read <&3";
    assert_eq!(Bench::new().run(script(text), vec![]).0, Accepted(0));
}
