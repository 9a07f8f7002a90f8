//! `submit --wait` prints each byte of a run's `stdout` once, or fails.

use crate::relay::{mentions, relay};
use crate::support::{Process, Service, assert_contains, eventually};
use std::fs::File;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// Prints the file `first`. Once there is a `second`, it takes that away and prints it, or fails if it is empty.
const PROGRAM: &str = r#"treatment main(at: String) {
    range(2) | each(n => sh('''
        cd "$AT"
        [ "$N" = 1 ] || exec cat first
        until [ -e second ]; do sleep 0.05; done
        mv second taken; grep . taken
    ''', env: { N: n, AT: at }), width: 1) | stdout()
}"#;

fn submit(service: &Service, more: &[&str]) -> Process {
    let at = format!("at={}", service.path("").display());
    start(service, &[&["submit", "p.flow", &at, "--key=k"], more].concat())
}

fn start(service: &Service, words: &[&str]) -> Process {
    let [printed, said] = ["printed", "said"].map(|name| File::create(service.path(name)).unwrap());
    Process(service.offshoot(words).stdout(printed).stderr(said).spawn().unwrap())
}

fn with_run(options: &[&str]) -> (Service, String) {
    let service = Service::new(options);
    service.write("p.flow", PROGRAM);
    service.write("first", "one\n");
    assert_eq!(submit(&service, &[]).exit_code(), Some(0));
    let id = service.read("printed").trim().into();
    (service, id)
}

fn give_second(service: &Service, text: &str) {
    service.write("new", text);
    service.shell("mv new second");
}

fn with_failed_run() -> (Service, String) {
    let (service, id) = with_run(&[]);
    eventually("the first line", || (service.text(&format!("/v1/runs/{id}/stdout")) == "one\n").then_some(()));
    give_second(&service, "");
    service.expect(&id, "failed");
    (service, id)
}

#[test]
fn a_follower_that_lags_behind_a_resume_prints_all_that_the_success_has() {
    let (service, id) = with_failed_run();
    let [asked, told, go] = ["asked", "told", "go"].map(|name| service.path(name));
    // The log is held back until the follower has been told the length of the failed run's `stdout`.
    let url = relay(&service.url, move |_, piece| {
        if mentions(piece, "/stderr?") {
            eventually("the success", || go.exists().then_some(()));
        } else if mentions(piece, "HEAD ") {
            _ = File::create(&asked);
        } else if asked.exists() && mentions(piece, "offshoot-file-bytes") {
            _ = File::create(&told);
        }
        true
    });
    let mut follower = submit(&service, &["--wait", "--service", &url]);
    eventually("the end of stdout", || service.path("told").exists().then_some(()));
    give_second(&service, "two");
    service.order(&id, "resume", 200);
    service.expect(&id, "succeeded");
    service.write("go", "");
    assert_eq!((follower.exit_code(), &*service.read("printed")), (Some(0), "one\ntwo\n"));
}

/// A restore of the database looks the same to it.
#[test]
fn a_follower_goes_on_if_the_ending_is_taken_back_before_its_last_look() {
    let (service, id) = with_failed_run();
    let ([asked, go], files_ended) = (["asked", "go"].map(|name| service.path(name)), AtomicU32::new(0));
    let url = relay(&service.url, move |_, piece| {
        if mentions(piece, "HEAD ") {
            files_ended.fetch_add(1, SeqCst);
        } else if mentions(piece, "GET ") && files_ended.load(SeqCst) == 2 {
            _ = File::create(&asked);
            eventually("the resume", || go.exists().then_some(()));
        }
        true
    });
    let mut follower = submit(&service, &["--wait", "--service", &url]);
    eventually("the last look", || service.path("asked").exists().then_some(()));
    service.order(&id, "resume", 200);
    service.write("go", "");
    give_second(&service, "two");
    assert_eq!((follower.exit_code(), &*service.read("printed")), (Some(0), "one\ntwo\n"));
}

#[test]
fn a_repeated_resume_prints_only_what_follows_the_first() {
    let (service, id) = with_failed_run();
    service.order(&id, "resume", 200);
    let mut follower = start(&service, &["submit", "--resume", &id, "--wait"]);
    eventually("the follower", || service.read("said").contains("following").then_some(()));
    give_second(&service, "two");
    assert_eq!((follower.exit_code(), &*service.read("printed")), (Some(0), "two\n"));
}

#[test]
fn a_follower_fails_if_a_restored_run_prints_other_bytes() {
    for (first, code) in [("one\n", 0), ("uno\n", 1)] {
        let (mut service, id) = with_run(&["--concurrency=0"]);
        service.kill();
        service.shell(crate::standing::TAKE_SNAPSHOT);
        service.start(&[]);
        let mut follower = submit(&service, &["--wait"]);
        eventually("the first line", || (service.read("printed") == "one\n").then_some(()));
        service.kill();
        give_second(&service, "two");
        service.await_root_end(&id);
        service.shell("mv .offshoot lost; mv backup .offshoot");
        service.write("first", first);
        give_second(&service, "two");
        service.start(&[]);
        assert_eq!(follower.exit_code(), Some(code), "{}", service.read("said"));
        if code != 0 {
            assert_contains(service.read("said"), "isn't its `stdout`");
        }
    }
}
