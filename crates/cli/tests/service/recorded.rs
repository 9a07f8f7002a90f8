//! The times and waits that the page shows are those that were recorded.

use crate::approvals::await_waiting;
use crate::support::{Service, assert_contains, eventually};
use serde_json::{Value, json};
use std::time::{Duration, SystemTime};

fn submit(service: &Service, body: &str) -> String {
    let program = format!("treatment main(gate: String) {{ {body} }}");
    let parameters = json!({ "gate": service.path("gate") });
    service.submit(&json!({ "program": "p", "files": { "p": program }, "parameters": parameters }))
}

fn event(service: &Service, id: &str, kind: &str, name: &str) -> Option<Value> {
    let text = service.text(&format!("/v1/runs/{id}/events"));
    text.lines().flat_map(serde_json::from_str::<Value>).find(|event| event["event"] == kind && event["name"] == name)
}

fn reason_once(service: &Service, id: &str, words: &str) {
    let has_it = |run: &Value| run["id"] == id && run["waits_for"].as_str().unwrap().contains(words);
    eventually(words, || service.get("/v1/hosts")["waiting"].as_array().unwrap().iter().any(has_it).then_some(()));
}

#[test]
fn a_run_that_ends_while_the_service_is_away_has_ended_then_and_is_kept_from_the_return() {
    let (mut service, now) = (Service::new(&[]), || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64());
    let id =
        submit(&service, r#"sh('''echo > "$G.starts"; until [ -e "$G" ]; do sleep .05; done''', env: { G: gate })"#);
    service.await_starts("gate", 1);
    service.kill();
    service.write("gate", "");
    service.await_root_end(&id);
    let returned_at = now();
    service.start(&[]);
    let run = service.expect(&id, "succeeded");
    let [started, ended, finished] = ["started_at", "ended_at", "finished_at"].map(|it| run[it].as_f64().unwrap());
    assert!([started, ended, returned_at, finished].is_sorted(), "{run}");
}

#[test]
fn a_step_in_the_history_has_no_time_for_its_wait_for_files() {
    const BODY: &str = r#"
        let build = sh('''until [ -e "$G" ]; do sleep .05; done; echo > app''', env: { G: gate }, keep: ["app"])
        let test = sh("cat app", files: build.files)"#;
    let service = Service::new(&[]);
    let id = submit(&service, BODY);
    eventually("the test to start", || event(&service, &id, "command_started", "test/sh"));
    std::thread::sleep(Duration::from_secs(2));
    service.write("gate", "");
    service.expect(&id, "succeeded");
    let step = || service.get("/v1/history?pipeline=p")["runs"][0]["steps"]["test/sh"].clone();
    let step = eventually("the history", || Some(step()).filter(|it| it["is_whole"] == true));
    let finished = event(&service, &id, "command_finished", "test/sh").unwrap();
    assert!(step["seconds"].as_f64().unwrap() + 1.0 < finished["seconds"].as_f64().unwrap(), "{step} {finished}");
}

#[test]
fn the_path_of_a_run_that_gave_up_its_place_has_no_resume() {
    let service = Service::new(&[]);
    let id = submit(&service, r#"sh("true", after: [approval("ship", after: [sh("true")])])"#);
    await_waiting(&service, &id);
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
    assert_contains(service.text(&format!("/v1/runs/{id}/events")), r#""parked_for":"approval""#);
    let totals = &service.get(&format!("/v1/runs/{id}/status"))["critical_path"]["totals"];
    assert!(totals["approval"].is_number() && totals["resume"].is_null(), "{totals}");
}

fn expect_approval_listed(service: &Service) {
    let id = submit(service, r#"sh("sleep 600"); sh("true", after: [approval("ship")])"#);
    reason_once(service, &id, "the approval of `ship`");
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
}

#[test]
fn a_run_that_keeps_its_root_while_it_waits_for_an_approval_is_listed() {
    expect_approval_listed(&Service::new(&[]));
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_replica_lists_a_running_run_that_waits_for_an_approval() {
    crate::replicas::with_shared(|shared| expect_approval_listed(&shared.replica(&[])));
}

#[test]
fn without_the_orchestrator_it_is_not_known_whether_a_run_waits() {
    let mut service = Service::stopped();
    service.write("token", "0123456789abcdef");
    let absent = format!("--orchestrator=tcp://127.0.0.1:{}", crate::object_storage::seaweed::ports::reserve());
    service.start(&[&absent, "--orchestrator-token-file=token"]);
    let id = submit(&service, r#"sh("sleep 600"); sh("true") on engine()"#);
    reason_once(&service, &id, "not known whether it lacks an engine");
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
}
