//! Runs with their state in a real S3 server, through its outages and the loss of several services.

use crate::object_storage::{seaweed, settings};
use crate::relay::{mentions, relay};
use crate::support::{CLEANING, Process, Service, assert_contains, eventually};
use serde_json::Value;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const PATIENT: &str = "--take-over-after=10s";

fn runs_of(service: &Service) -> Vec<Value> {
    service.get("/v1/runs")["runs"].as_array().unwrap().clone()
}

fn first_run_of(service: &Service) -> String {
    eventually("a take-over", || Some(runs_of(service).pop()?["id"].as_str()?.into()))
}

/// The content of all objects that match.
fn objects(place: &Service, glob: &str) -> String {
    place.write(
        "show.flow",
        "treatment main(glob: String) { read_files(glob, optional: true) | each(file => file.data) | stdout() }",
    );
    let output = place.offshoot(&["run", "show.flow", &format!("glob=s3://test/{glob}")]).output().unwrap();
    String::from_utf8_lossy(&output.stdout).into()
}

/// A run whose step is waiting, and that its service has listed.
fn submit_listed(service: &Service, prefix: &str, name: &str) -> String {
    let id = service.submit_cleaning(name, &[]);
    eventually("the run to be listed", || {
        objects(service, &format!("{prefix}/services/*")).contains(&id).then_some(())
    });
    id
}

fn lose(service: &mut Service, id: &str) {
    let root = service.root_pid(id);
    service.kill();
    offshoot_os::kill_process(root).unwrap();
    service.await_root_end(id);
}

/// While the flag is set, the place's connections to the store are broken if their requests have this word.
fn with_outages(place: &mut Service, word: &'static str) -> Arc<AtomicBool> {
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
fn a_take_over_that_meets_an_outage_is_tried_again() {
    const STATE: &str = "--state=s3://test/outage-of-heir";
    seaweed::with_bucket(|| {
        let (mut first, mut standby) = (Service::new(&[STATE]), Service::stopped());
        let id = submit_listed(&first, "outage-of-heir", "a");
        lose(&mut first, &id);
        let is_out = with_outages(&mut standby, "record");
        is_out.store(true, SeqCst);
        standby.start(&[STATE, PATIENT]);
        eventually("the failure", || standby.read("service.log").contains("take over a run").then_some(()));
        is_out.store(false, SeqCst);
        first.release("a");
        standby.expect(&first_run_of(&standby), "succeeded");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_run_that_ends_while_its_service_is_down_is_not_run_again_even_from_a_standbys_queue() {
    const STATE: &str = "--state=s3://test/ended-unseen";
    seaweed::with_bucket(|| {
        let mut first = Service::new(&[STATE]);
        let [early, late] = ["early", "late"].map(|name| submit_listed(&first, "ended-unseen", name));
        first.kill();
        let end = |name: &str, id| {
            first.write(&format!("{name}.fail"), "");
            first.release(name);
            first.await_root_end(id);
        };
        end("early", &early);
        let mut standby = Service::new(&[STATE, PATIENT, "--concurrency=0"]);
        eventually("the list to go", || {
            (!runs_of(&standby).is_empty()
                && !objects(&standby, "ended-unseen/services/*").contains(&format!("{late}-1")))
            .then_some(())
        });
        assert_eq!(runs_of(&standby).len(), 1);
        end("late", &late);
        standby.kill();
        standby.start(&[STATE]);
        standby.expect(&first_run_of(&standby), "failed");
        assert_eq!((first.starts("late"), &*first.read("late.cleaned")), (1, "failed\n"));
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
fn runs_that_a_lost_standby_had_queued_or_only_claimed_go_to_the_next() {
    const STATE: &str = "--state=s3://test/twice-lost";
    seaweed::with_bucket(|| {
        let mut first = Service::new(&[STATE]);
        let [queued, claimed] = ["queued", "claimed"].map(|name| submit_listed(&first, "twice-lost", name));
        first.write("claim.flow", r#"treatment main(at: String) { "a-standby-that-is-gone" | bytes() | write(at) }"#);
        first.command(&["run", "claim.flow", &format!("at=s3://test/twice-lost/{claimed}/heirs/{claimed}-1")], 0);
        lose(&mut first, &queued);
        lose(&mut first, &claimed);
        let busy = Service::new(&[STATE, PATIENT, "--concurrency=0"]);
        eventually("both to be queued", || (runs_of(&busy).len() == 2).then_some(()));
        let roll = format!("twice-lost/services/{}.*", first.read(".offshoot/service/identity").trim());
        eventually("the first list to go", || objects(&busy, &roll).is_empty().then_some(()));
        drop(busy);
        first.release("queued");
        first.release("claimed");
        let last = Service::new(&[STATE, PATIENT]);
        for run in eventually("both to be taken over", || Some(runs_of(&last)).filter(|runs| runs.len() == 2)) {
            last.expect(run["id"].as_str().unwrap(), "succeeded");
        }
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_standby_leaves_a_queued_run_alone_once_its_first_service_has_resumed_and_cancelled_it() {
    const STATE: &str = "--state=s3://test/taken-back";
    seaweed::with_bucket(|| {
        let (mut first, mut busy) = (Service::new(&[STATE]), Service::new(&[STATE, PATIENT, "--concurrency=0"]));
        let id = submit_listed(&first, "taken-back", "a");
        lose(&mut first, &id);
        let moved = first_run_of(&busy);
        busy.kill();
        first.start(&[STATE]);
        first.expect(&id, "failed");
        first.order(&id, "resume", 200);
        first.await_starts("a", 2);
        first.command(&["submit", "--cancel", &id, "--wait"], 130);
        first.release("a");
        busy.start(&[STATE]);
        busy.expect(&moved, "failed");
        assert_eq!(first.starts("a"), 2);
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
        assert_contains(Service::stopped().command(&["cancel", state], 1).1, "may still be running");
        drop(root);
        place.release("a");
        assert!(earlier.command(&["status", state], 0).0.starts_with("interrupted"));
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

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_standby_that_began_as_a_copy_of_a_service_stands_in_for_it() {
    const STATE: &str = "--state=s3://test/cloned";
    seaweed::with_bucket(|| {
        let (mut first, mut copy) = (Service::new(&[STATE]), Service::stopped());
        eventually("a list", || (!objects(&copy, "cloned/services/*").is_empty()).then_some(()));
        first.kill();
        first.shell(&format!("cp -a .offshoot '{}'", copy.folder.path().display()));
        first.start(&[STATE]);
        let id = submit_listed(&first, "cloned", "a");
        lose(&mut first, &id);
        copy.start(&[STATE, PATIENT]);
        first.release("a");
        copy.expect(&first_run_of(&copy), "succeeded");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_restored_service_keeps_the_runs_that_it_knows_and_takes_over_the_later_ones() {
    const STATE: &str = "--state=s3://test/restored-list";
    seaweed::with_bucket(|| {
        let (mut service, standby) = (Service::new(&[STATE]), [STATE, PATIENT]);
        let known = submit_listed(&service, "restored-list", "known");
        service.kill();
        service.shell("mkdir backup; cp .offshoot/service/queue.db* backup");
        service.start(&[STATE]);
        let later = submit_listed(&service, "restored-list", "later");
        lose(&mut service, &later);
        let identities = service.read(".offshoot/service/identity");
        let roll = format!("restored-list/services/{}.*", identities.lines().next().unwrap());
        service.shell("rm .offshoot/service/queue.db*; cp backup/* .offshoot/service");
        service.start(&standby);
        eventually("the earlier list to be dealt with", || {
            (runs_of(&service).len() == 2 && objects(&service, &roll).is_empty()).then_some(())
        });
        assert_eq!(objects(&service, &format!("restored-list/{known}/heirs/*")), "");
        service.release("known");
        service.release("later");
        runs_of(&service).iter().for_each(|run| _ = service.expect(run["id"].as_str().unwrap(), "succeeded"));
        assert_eq!(service.starts("known"), 1);
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_start_removes_an_earlier_list_whose_runs_it_knows() {
    const STATE: &str = "--state=s3://test/restarted";
    seaweed::with_bucket(|| {
        let mut service = Service::new(&[STATE]);
        let id = submit_listed(&service, "restarted", "a");
        service.kill();
        // Under a name of its own, so that no request of the killed service can bring it back.
        let turn = serde_json::json!({ "state": format!("s3://test/restarted/{id}"), "name": format!("{id}-1") });
        let roll = "restarted/services/an-earlier-identity.1";
        service.write("roll", &serde_json::json!({ "version": 1, "runs": [turn] }).to_string());
        service.write("put.flow", r#"treatment main(to: String) { read("roll") | write(to) }"#);
        service.command(&["run", "put.flow", &format!("to=s3://test/{roll}")], 0);
        assert_contains(objects(&service, &format!("{roll}*")), &id);
        service.write(".offshoot/service/identity", "an-earlier-identity\n");
        service.start(&[STATE]);
        eventually("the list to go", || objects(&service, &format!("{roll}*")).is_empty().then_some(()));
        service.release("a");
        service.expect(&id, "succeeded");
    });
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn a_resume_that_a_restored_service_has_forgotten_is_taken_over() {
    const STATE: &str = "--state=s3://test/forgotten-resume";
    seaweed::with_bucket(|| {
        let mut service = Service::new(&[STATE]);
        let id = service.submit_cleaning("a", &[]);
        service.order(&id, "cancel", 200);
        service.expect(&id, "cancelled");
        service.kill();
        service.shell("mkdir backup; cp .offshoot/service/queue.db* backup");
        service.start(&[STATE]);
        service.order(&id, "resume", 200);
        service.await_starts("a", 2);
        let is_listed = || objects(&service, "forgotten-resume/services/*").contains(&format!("{id}-2"));
        eventually("the resume to be listed", || is_listed().then_some(()));
        lose(&mut service, &id);
        service.shell("rm .offshoot/service/queue.db* a.hold; cp backup/* .offshoot/service");
        service.start(&[STATE, PATIENT]);
        let runs = eventually("a take-over", || Some(runs_of(&service)).filter(|runs| runs.len() == 2));
        service.expect(runs[0]["id"].as_str().unwrap(), "succeeded");
    });
}
