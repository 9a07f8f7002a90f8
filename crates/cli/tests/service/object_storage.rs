//! A run moves from one service to another through a real S3 server.

#[allow(dead_code)]
#[path = "../../../storage/tests/remote/seaweed.rs"]
pub mod seaweed;

use crate::support::{HELD, Process, Service, assert_contains, eventually};
use std::cell::RefCell;
use std::process::{Command, Stdio};

type Settings = Vec<(&'static str, String)>;

thread_local!(static SETTINGS: RefCell<Settings> = RefCell::default());

/// The environment that leads to this test's S3 server, if it has one.
pub fn settings() -> Settings {
    SETTINGS.with_borrow(Clone::clone)
}

/// Here the processes that need the settings are those that the test starts.
pub fn in_own_process<T>(set_up: impl FnOnce() -> (T, Settings), test: impl FnOnce()) {
    let (_server, settings) = set_up();
    SETTINGS.set(settings);
    test();
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn another_service_takes_over_a_run_whose_machine_is_gone() {
    seaweed::with_bucket(|| {
        let (mut first, second) = (Service::new(&["--state", "s3://test/runs"]), Service::new(&[]));
        let mut submission = second.submission("a");
        submission["directory"].take();
        submission["parameters"]["out"] = "s3://test/a.out".into();
        second.write("a.hold", "");
        let id = first.submit(&submission);
        second.await_starts("a", 1);
        let state = format!("s3://test/runs/{id}");
        eventually("the record", || {
            second.offshoot(&["status", &state]).output().ok().filter(|it| it.status.success())
        });
        offshoot_os::kill_process(first.root_pid(&id)).unwrap();
        second.await_starts("a", 2);
        assert_contains(&first.get(&format!("/v1/runs/{id}/status"))["engines"], "held");
        assert_contains(first.command(&["submit", "--resume", &state], 2).1, "is using");

        let root = first.root_pid(&id);
        first.kill();
        offshoot_os::kill_process(root).unwrap();
        first.await_root_end(&id);
        drop(first);
        assert_contains(second.command(&["submit", "--resume", "s3://test/runs/none"], 2).1, "holds no run");
        let (moved, _) = second.command(&["submit", "--resume", &state], 0);
        second.await_starts("a", 3);
        assert_contains(second.get(&format!("/v1/runs/{}/graph", moved.trim())), "held");
        second.release("a");
        second.expect(moved.trim(), "succeeded");
        second.write("show.flow", "treatment main() { read(\"s3://test/a.out\") | stdout() }");
        assert_eq!(second.command(&["run", "show.flow"], 0).0, "DONE\n");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_root_that_is_taken_over_ends_though_it_has_nothing_to_save() {
    seaweed::with_bucket(|| {
        let (old, new) = (Service::stopped(), Service::stopped());
        old.write("held.flow", HELD);
        old.write("a.hold", "");
        let (gate, state) = (format!("gate={}", old.path("a").display()), "s3://test/idle");
        let start = |command: &mut Command| Process(command.stderr(Stdio::null()).spawn().unwrap());
        let mut first =
            start(&mut old.offshoot(&["run", "held.flow", &gate, "out=s3://test/idle.out", "--state", state]));
        old.await_starts("a", 1);
        let mut second = start(&mut new.offshoot(&["resume", state]));
        assert_eq!(eventually("the old root to end", || first.0.try_wait().unwrap()).code(), Some(1));
        old.release("a");
        assert!(second.0.wait().unwrap().success());
    });
}
