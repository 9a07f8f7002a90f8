//! A run waits for a person's word.

use crate::replicas::with_shared;
use crate::support::{Process, Service, assert_contains, eventually};
use serde_json::{Value, json};

/// Its build is too large and too quick to be worth settling, but for the approval.
const RELEASE: &str = r#"
treatment main(place: String, by: List<String> = [], patience: Duration = 2d) {
    let build = sh('''head -c 9000000 /dev/urandom > app; cksum < app >> "$PLACE.built"''', env: { PLACE: place }, keep: ["app"]) on engine()
    let tests = sh('''test -s app; echo >> "$PLACE.tested"''', env: { PLACE: place }, files: build.files) on engine()
    let approver = if len(by) > 0 { approval("production", timeout: patience, by: by, after: [tests]) }
        else { approval("production", timeout: patience, after: [tests]) }
    let deploy = sh('''cksum < app >> "$PLACE.live"; echo "$WHO"''', env: { PLACE: place, WHO: approver }, files: build.files, once: true) on engine()
    deploy | exec(["cat"]) on engine() | stdout()
}
treatment finally(place: String, status: String) {
    sh('''echo "$STATUS" >> "$PLACE.cleaned"''', env: { PLACE: place, STATUS: status })
}"#;

fn release(service: &Service, name: &str, words: &[&str]) -> String {
    service.write("release.flow", RELEASE);
    let place = format!("place={}", service.path(name).display());
    service.command(&[&["submit", "release.flow", &place], words].concat(), 0).0.trim().into()
}

pub fn await_waiting(service: &Service, id: &str) -> Value {
    eventually("the run to wait", || {
        let run = service.get(&format!("/v1/runs/{id}"));
        assert!(run["finished_at"].is_null(), "{run}");
        Some(run).filter(|run| run["status"] == "waiting")
    })
}

fn assert_built_once_and_live(service: &Service, name: &str) {
    let [built, tested, live, cleaned] =
        ["built", "tested", "live", "cleaned"].map(|it| service.read(&format!("{name}.{it}")));
    assert_eq!((built.lines().count(), &*tested, &live, &*cleaned), (1, "\n", &built, "succeeded\n"));
}

#[test]
fn a_run_that_waits_holds_no_place_and_deploys_the_very_build_that_a_named_token_approves() {
    let (mut service, options) = (Service::stopped(), ["--concurrency=1", "--token-file=tokens", "--resumes=0"]);
    service.write("tokens", "the-token-of-ana ana build\nthe-token-of-bob bob build\n");
    service.write(".offshoot/service/token", "the-token-of-ana");
    service.write("bob", "the-token-of-bob");
    service.start(&options);
    let id = release(&service, "a", &["by=bob", "--group=main"]);
    let next = release(&service, "next", &["--group=main"]);
    assert_eq!(await_waiting(&service, &id)["waits_for"], "the approval of `production` by bob");
    service.await_root_end(&id);
    service.expect_output(&service.submit(&service.submission("hotfix")), "hotfix");
    assert_contains(service.command(&["status", &next], 0).0, &format!("queued: it waits for run {id}"));
    service.order(&next, "cancel", 200);

    service.kill();
    service.start(&options);
    assert_contains(service.command(&["submit", "--approve", &id], 2).1, "only bob may answer");
    let approve =
        ["submit", "--token-file=bob", "--approve", &id, "--approval=production", "--comment=ship it", "--wait"];
    for _ in 0..2 {
        assert_eq!(service.command(&approve, 0).0, "bob\n");
    }
    assert_built_once_and_live(&service, "a");
    assert_contains(service.command(&["status", &id], 0).0, "bob has approved `production`: ship it");
    service.command(&["submit", "--token-file=bob", "--reject", &id, "--approval=production"], 2);
}

#[test]
fn a_rejection_a_timeout_and_a_cancel_each_end_a_waiting_run_with_its_finally() {
    let service = Service::new(&[]);
    let [rejected, cancelled] = ["rejected", "cancelled"].map(|name| release(&service, name, &[]));
    let late = release(&service, "late", &["patience=6s"]);
    await_waiting(&service, &rejected);
    service.command(&["submit", "--reject", &rejected, "--comment=not today"], 0);
    await_waiting(&service, &cancelled);
    service.order(&cancelled, "cancel", 200);
    for (id, name, status, why) in [
        (&rejected, "rejected", "failed", "has rejected `production`: not today"),
        (&cancelled, "cancelled", "cancelled", "cancelled"),
        (&late, "late", "failed", "nobody has approved `production`"),
    ] {
        assert_contains(&service.expect(id, status)["message"], why);
        assert_eq!(service.read(&format!("{name}.cleaned")), format!("{status}\n"));
        assert_eq!(service.read(&format!("{name}.live")), "");
    }
    assert_contains(service.command(&["submit", "--resume", &rejected, "--wait"], 1).1, "not today");
}

#[test]
fn a_run_keeps_its_root_while_a_command_works_or_one_that_may_not_start_again_waits() {
    let service = Service::new(&[]);
    let program = r#"treatment main(gate: String, is_live: Bool) {
        let approver = approval("go")
        if is_live {
            approver | bytes() | sh('''echo >> "$GATE.starts"; cat''', env: { GATE: gate }, live: true) | write("live")
        } else {
            sh('''echo >> "$GATE.starts"; while [ -e "$GATE.hold" ]; do sleep 0.1; done''', env: { GATE: gate }) | write("busy")
        }
        approver | bytes() | stdout()
    }"#;
    service.write("p.flow", program);
    service.write("a.hold", "");
    let ids = ["is_live=true", "is_live=false"]
        .map(|kind| service.command(&["submit", "p.flow", &service.gate("a"), kind], 0).0);
    service.await_starts("a", 2);
    // They have stood for longer than this one, which is set aside.
    await_waiting(&service, &release(&service, "idle", &[]));
    for id in ids.iter().map(|id| id.trim()) {
        assert_eq!(service.get(&format!("/v1/runs/{id}"))["status"], "running");
        service.command(&["submit", "--approve", id], 0);
    }
    service.release("a");
    ids.iter().for_each(|id| _ = service.expect(id.trim(), "succeeded"));
    assert_eq!(service.starts("a"), 2);
}

#[test]
fn a_run_waits_for_each_items_approval_and_the_command_that_it_prints_gives_no_other() {
    let service = Service::new(&[]);
    let program = r#"treatment main() {
        items(["-ana's stage", "production"]) | each(width: 1, (place) => {
            exec(["echo", place], once: true, after: [approval(place)]) on pool(size: 1)
        }) | stdout()
    }"#;
    let id = service.submit(&json!({ "program": "p.flow", "files": { "p.flow": program } }));
    await_waiting(&service, &id);
    let hint = format!(r"offshoot submit --approve {id} --approval='-ana'\''s stage'");
    assert_contains(service.text(&format!("/v1/runs/{id}/stderr")), &hint);
    for _ in 0..2 {
        service.command(&["submit", "--approve", &id, "--approval=-ana's stage"], 0);
        assert_eq!(await_waiting(&service, &id)["waits_for"], "the approval of `production`");
    }
    let (printed, said) = service.command(&["submit", "--approve", &id, "--approval=production", "--wait"], 0);
    assert_eq!(printed, "-ana's stage\nproduction\n");
    assert!(!said.contains("cancelled"), "{said}");
}

#[test]
fn a_run_without_a_service_is_answered_in_its_state_and_a_try_catches_a_rejection() {
    let place = Service::stopped();
    let program = r#"treatment main() {
        items(["east", "west"]) | each(width: 2, (region) => {
            let asked = try { approval(region, after: [exec(["true"])]) }
            "{region} {asked.ok}"
        }) on engine() | unlines() | write("out")
    }"#;
    place.write("p.flow", program);
    let mut root = Process(place.offshoot(&["run", "p.flow", "--state=state", "--quiet"]).spawn().unwrap());
    let status = || String::from_utf8(place.offshoot(&["status", "state"]).output().unwrap().stdout).unwrap();
    eventually("both questions", || (status().matches("is still to come").count() == 2).then_some(()));
    assert_contains(place.command(&["submit", "--approve=state"], 2).1, "choose one with --approval");
    place.command(&["submit", "--reject=state", "--approval=west"], 0);
    assert_contains(place.command(&["submit", "--approve=state", "--approval=west"], 2).1, "too late");
    place.command(&["submit", "--approve=state", "--approval=east"], 0);
    assert_eq!((root.exit_code(), &*place.read("out")), (Some(0), "east true\nwest false\n"));
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_waiting_run_outlasts_its_replica() {
    with_shared(|shared| {
        let mut first = shared.replica(&[]);
        let [approved, cancelled] = ["a", "b"].map(|name| release(&first, name, &[]));
        await_waiting(&first, &approved);
        await_waiting(&first, &cancelled);
        first.kill();
        let heir = shared.replica(&[]);
        heir.command(&["submit", "--approve", &approved, "--wait"], 0);
        assert_built_once_and_live(&first, "a");
        heir.command(&["submit", "--cancel", &cancelled, "--wait"], 130);
        assert_eq!(first.read("b.cleaned"), "cancelled\n");
    });
}

fn approve_within_a_lease(service: &Service) {
    let id = release(service, "a", &["--lease=1h"]);
    await_waiting(service, &id);
    service.command(&["submit", "--approve", &id], 0);
    eventually("the deployment", || service.path("a.cleaned").exists().then_some(()));
    service.expect(&id, "succeeded");
    assert_built_once_and_live(service, "a");
}

#[test]
fn an_approved_run_waits_out_no_lease() {
    approve_within_a_lease(&Service::new(&[]));
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_run_in_a_bucket_that_is_approved_or_has_failed_waits_out_no_lease() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        approve_within_a_lease(&replica);

        let program = r#"treatment main(to: String) { sh('''echo >> "$TO"; false''', env: { TO: to }) on engine() }"#;
        let (files, parameters) = (json!({ "p.flow": program }), json!({ "to": replica.path("b.starts") }));
        let options = json!({ "lease": "1h" });
        let id = replica
            .submit(&json!({ "program": "p.flow", "files": files, "parameters": parameters, "options": options }));
        replica.expect(&id, "failed");
        replica.command(&["submit", "--resume", &id], 0);
        replica.await_starts("b", 2);
        replica.expect(&id, "failed");
    });
}

#[test]
fn the_engine_time_before_an_approval_counts_once() {
    let service = Service::new(&[]);
    let id = release(&service, "a", &[]);
    await_waiting(&service, &id);
    let seconds = || service.get(&format!("/v1/runs/{id}/status"))["engine_seconds"].as_f64().unwrap();
    let before = seconds();
    service.command(&["submit", "--approve", &id, "--wait"], 0);
    let events = service.text(&format!("/v1/runs/{id}/events"));
    let events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let added = Vec::from_iter(events.filter_map(|event| event["added_engine_seconds"].as_f64()));
    assert!(before > 0.0 && added.len() == 2 && added[0] == before && added[1] > 0.0, "{before} {added:?}");
    let metric = eventually("the metric", || Some(crate::tallies::metric(&service)).filter(|metric| *metric > before));
    for total in [seconds(), metric] {
        assert!((total - added[0] - added[1]).abs() < 1e-6, "{total} {added:?}");
    }
}
