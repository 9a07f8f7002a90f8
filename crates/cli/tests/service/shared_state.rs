//! Runs with their state in a real S3 server, through its outages and from one service to another.

use crate::object_storage::{seaweed, settings};
use crate::relay::{mentions, relay};
use crate::support::{CLEANING, Process, Service, assert_contains, eventually};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// The content of all objects that match.
pub fn objects(place: &Service, glob: &str) -> String {
    place.write(
        "show.flow",
        "treatment main(glob: String) { read_files(glob, optional: true) | each(file => file.data) | stdout() }",
    );
    let output = place.offshoot(&["run", "show.flow", &format!("glob=s3://test/{glob}")]).output().unwrap();
    String::from_utf8_lossy(&output.stdout).into()
}

pub fn lose(service: &mut Service, id: &str) {
    let root = service.root_pid(id);
    service.kill();
    offshoot_os::kill_process(root).unwrap();
    service.await_root_end(id);
}

/// While the flag is set, the place's connections to the store are broken if their requests have this word.
pub fn with_outages(place: &mut Service, word: &'static str) -> Arc<AtomicBool> {
    let (name, url) = settings().into_iter().find(|(name, _)| name.contains("ENDPOINT")).unwrap();
    let is_out = Arc::new(AtomicBool::new(false));
    let shared = is_out.clone();
    let url = relay(&url, move |is_request, piece| !(is_request && shared.load(SeqCst) && mentions(piece, word)));
    place.environment.push((name, url));
    is_out
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn an_outage_of_the_store_fails_neither_a_run_that_starts_in_it_nor_one_with_a_long_lease() {
    seaweed::with_bucket(|| {
        let mut service = Service::stopped();
        let is_out = with_outages(&mut service, "");
        service.start(&["--state=s3://test/outage-of-all", "--resumes=1"]);
        let patient = service.submit_cleaning("a", &["--lease=1h"]);
        is_out.store(true, SeqCst);
        service.release("a");
        let new = service.submit(&service.submission("b"));
        service.root_pid(&new);
        service.await_root_end(&new);
        service.await_root_end(&patient);
        is_out.store(false, SeqCst);
        assert_eq!(service.expect_output(&new, "b")["deaths"], 0);
        service.expect(&patient, "succeeded");
        assert_eq!(service.read("a.cleaned"), "succeeded\n");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_run_that_succeeded_in_a_service_is_not_resumed_elsewhere() {
    seaweed::with_bucket(|| {
        let (first, other) = (Service::new(&["--state=s3://test/succeeded"]), Service::new(&[]));
        let id = first.submit_cleaning("a", &[]);
        first.release("a");
        first.expect(&id, "succeeded");
        other.command(&["submit", "--resume", &format!("s3://test/succeeded/{id}"), "--wait"], 0);
        assert_eq!(first.read("a.cleaned"), "succeeded\n");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn cancelling_a_take_over_in_the_queue_stops_the_earlier_root_and_runs_finally() {
    seaweed::with_bucket(|| {
        let (first, busy) = (Service::new(&["--state=s3://test/cancel-queued"]), Service::new(&["--concurrency=0"]));
        let id = first.submit_cleaning("a", &[]);
        let moved = busy.command(&["submit", "--resume", &format!("s3://test/cancel-queued/{id}")], 0).0;
        busy.command(&["submit", "--cancel", moved.trim(), "--wait"], 130);
        assert_eq!(first.read("a.cleaned"), "cancelled\n");
        first.expect(&id, "failed");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_take_over_puts_nothing_in_place_of_an_upload_or_a_secret_that_stayed_behind() {
    const PROGRAM: &str = r#"treatment main(gate: String, key: Option<Secret> = none) {
        let name = sh('''echo >> "$GATE.starts"; while [ -e "$GATE.hold" ]; do sleep 0.05; done; printf in''', env: { GATE: gate })
        "{read_files("{name | text()}/*", optional: true) | count()}" | bytes() | stdout()
    }"#;
    seaweed::with_bucket(|| {
        for (given, code, why) in
            [("--upload=in", 1, "with any upload, has stayed behind"), ("key=env:KEY", 2, "has stayed there")]
        {
            let [mut first, mut other] = [(); 2].map(|()| Service::stopped());
            first.environment.push(("KEY", "staging".into()));
            other.environment.push(("KEY", "production".into()));
            first.start(&["--state=s3://test/left-behind"]);
            other.start(&[]);
            first.write("p.flow", PROGRAM);
            first.shell("mkdir in; touch in/a a.hold");
            let id = first.command(&["submit", "p.flow", &first.gate("a"), given, "--lease=2s"], 0).0.trim().to_owned();
            first.await_starts("a", 1);
            eventually("the record", || {
                other
                    .offshoot(&["status", &format!("s3://test/left-behind/{id}")])
                    .output()
                    .ok()
                    .filter(|it| it.status.success())
            });
            lose(&mut first, &id);
            first.shell("rm -r .offshoot a.hold");
            assert_contains(
                other.command(&["submit", "--resume", &format!("s3://test/left-behind/{id}"), "--wait"], code).1,
                why,
            );
        }
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn retention_removes_what_a_failed_run_has_staged() {
    seaweed::with_bucket(|| {
        let service = Service::new(&["--state=s3://test/expiring", "--keep-for=1s"]);
        service.submit_cleaning("a", &[]);
        let staged =
            || service.shell("find . -path ./.offshoot/service -prune -o -path '*offshoot-*' -type f -size +0 -print");
        eventually("staged bytes", || Some(staged()).filter(|found| !found.is_empty()));
        service.write("a.fail", "");
        service.release("a");
        eventually("retention", || service.text("/metrics").contains("offshoot_runs_expired_total 1").then_some(()));
        assert_eq!(staged(), "");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_local_folder_speaks_only_for_the_root_that_began_in_it() {
    seaweed::with_bucket(|| {
        let (mut earlier, place, state) = (Service::stopped(), Service::stopped(), "s3://test/used-again");
        // As if the two runs had had one URL.
        earlier.environment.push(("OFFSHOOT_LOCAL_STATE", "local".into()));
        earlier.write("p.flow", "treatment main() {}");
        earlier.command(&["run", "p.flow", "--state=s3://test/used-before"], 0);
        place.write("p.flow", CLEANING);
        place.write("a.hold", "");
        let words = ["run", "p.flow", &place.gate("a"), "out=out", "--lease=2s", "--state", state];
        let root = Process(place.offshoot(&words).spawn().unwrap());
        place.await_starts("a", 1);
        drop(root);
        assert_contains(Service::stopped().command(&["cancel", state], 1).1, "hasn't answered");
        place.release("a");
        assert!(earlier.command(&["status", state], 0).0.starts_with("unknown"));
        earlier.command(&["resume", state], 0);
        assert_eq!(place.read("out"), "early\nlate\n");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn an_option_that_a_resume_has_changed_holds_on_any_machine_and_is_in_no_glob() {
    seaweed::with_bucket(|| {
        let (one, two, state) = (Service::stopped(), Service::stopped(), "s3://test/options/state");
        one.write("p.flow", crate::support::HELD);
        one.write("a.fail", "");
        one.command(&["run", "p.flow", &one.gate("a"), "out=out", "--state", state], 1);
        one.command(&["resume", state, "--events=changed"], 1);
        one.shell("rm a.fail changed");
        two.command(&["resume", state], 0);
        assert_contains(one.read("changed"), "succeeded");
        assert_eq!(objects(&one, "options/**"), "");
    });
}
