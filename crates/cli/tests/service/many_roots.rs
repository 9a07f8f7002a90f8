//! What keeps thousands of roots cheap, and quick to replace.

use crate::object_storage::{seaweed, settings};
use crate::relay::{mentions, relay};
use crate::replicas::{begin, expect_success, submission, with_shared};
use crate::support::{Process, Service, assert_contains};
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_leaves_to_others_the_runs_that_are_beyond_its_roots() {
    with_shared(|shared| {
        let (front, host) = (shared.replica(&["--roots=0"]), shared.replica(&["--roots=1"]));
        let first = begin(&front, "first", false);
        let second = host.submit(&submission(&front, "second", false));
        // Nothing says when a run hasn't been claimed.
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert_eq!(front.get(&format!("/v1/runs/{second}"))["status"], "queued");
        for (id, name) in [(first, "first"), (second, "second")] {
            assert!(!front.run_path(&id, "root.pid").exists());
            expect_success(&front, &id, (&front, name), 1);
        }
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_that_leaves_the_watching_to_its_replica_stops_when_it_is_replaced_by_hand() {
    with_shared(|shared| {
        let (replica, elsewhere) = (shared.replica(&[]), Service::stopped());
        let id = begin(&replica, "a", false);
        // By then it has made its first look, and relies on the replica's.
        std::thread::sleep(std::time::Duration::from_secs(6));
        let mut resume = elsewhere.offshoot(&["resume", &format!("s3://test/{}/{id}", shared.prefix)]);
        let mut resume = Process(resume.args(["--events=events", "--orchestrator=local"]).spawn().unwrap());
        replica.await_root_end(&id);
        replica.release("a");
        assert_eq!(resume.exit_code(), Some(0));
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_local_path_that_is_worked_out_during_a_run_fails_it_by_name() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        replica.write("in", "x");
        for (name, step) in [("in", "read(path) | stdout()"), ("out", r#"bytes("x") | write(path)"#)] {
            let program = format!(
                r#"treatment main(at: String) {{ let path = exec(["printf", at]) | text()
                {step} }}"#
            );
            let parameters = json!({ "at": replica.path(name) });
            let id = replica.submit(&json!({ "program": "p", "files": { "p": program }, "parameters": parameters }));
            assert_contains(&replica.expect(&id, "failed")["message"], &format!("/{name}` is a path on one machine"));
        }
        assert!(!replica.path("out").exists());
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_resume_lists_many_objects_and_still_finds_the_one_that_has_changed() {
    seaweed::with_bucket(|| {
        let (mut place, looks) = (Service::stopped(), Arc::new(AtomicUsize::new(0)));
        let ((name, url), counted) =
            (settings().into_iter().find(|it| it.0.contains("ENDPOINT")).unwrap(), looks.clone());
        let count = move |_, piece: &[u8]| {
            counted.fetch_add(mentions(piece, "HEAD /test/audited/").into(), SeqCst);
            true
        };
        place.environment.push((name, relay(&url, count)));
        let run = |steps: &str| {
            place.write("other.flow", &format!("treatment main() {{ {steps} }}"));
            place.command(&["run", "other.flow"], 0);
        };
        run(r#"range(100) | each(n => bytes("x") | file("{n % 3}/{n}")) | write_files("s3://test/audited/in")"#);
        place.write(
            "copy.flow",
            r#"treatment main() {
                exec(["false"], after: [read_files("s3://test/audited/in/**") | write_files("s3://test/audited/out")])
            }"#,
        );
        place.command(&["run", "copy.flow", "--state=s3://test/audited-state"], 1);
        let resume =
            || String::from_utf8(place.offshoot(&["resume", "s3://test/audited-state"]).output().unwrap().stderr);

        looks.store(0, SeqCst);
        assert_contains(resume().unwrap(), "ended with status 1");
        assert!(looks.load(SeqCst) < 50, "{looks:?}");
        run(r#"bytes("y") | write("s3://test/audited/in/1/49")"#);
        assert_contains(resume().unwrap(), "audited/in/1/49");
        run(r#"bytes("z") | write("s3://test/audited/out/1/52")"#);
        assert_contains(resume().unwrap(), "another run has replaced `s3://test/audited/out/1/52`");
    });
}
