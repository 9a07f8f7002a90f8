//! What `/v1/hosts` tells, and to whom.

use crate::support::{Process, Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};

fn hosts_once(service: &Service, token: &str, is_ready: impl Fn(&Value) -> bool) -> Value {
    let ask = || answer(service.anonymous(Method::GET, "/v1/hosts").bearer_auth(token), 200);
    eventually("the hosts to show it", || Some(ask()).filter(&is_ready))
}

#[test]
fn a_service_by_itself_shows_its_machine_and_why_runs_wait() {
    let service = Service::new(&["--capacity=1", "--concurrency=2"]);
    let first = service.submit_held("first");
    let [second, third] = ["second", "third"].map(|name| service.submit(&service.submission(name)));
    let list = hosts_once(&service, &service.token(), |list| {
        list["waiting"].to_string().contains("capacity is 1") && list["hosts"][0]["runs"][0]["id"] == first
    });
    let host = &list["hosts"][0];
    assert_eq!(host["name"], offshoot_os::host_name());
    assert_eq!(host["load"], json!({ "engines": { "reserved": 1, "offered": 1 } }));
    assert_eq!(host["runs"][0]["engines"], 1);

    service.release("first");
    for id in [first, second, third] {
        service.expect(&id, "succeeded");
    }
    let is_idle = |list: &Value| list["hosts"][0]["load"]["engines"]["reserved"] == 0;
    let list = hosts_once(&service, &service.token(), is_idle);
    assert_eq!((&list["hosts"][0]["runs"], &list["waiting"]), (&json!([]), &json!([])));
}

#[test]
fn a_run_that_no_host_suits_says_so() {
    let mut service = Service::stopped();
    service.write("token", "0123456789abcdef");
    let words = ["orchestrator", "--token-file=token", "--listen=127.0.0.1:0"];
    let (_orchestrator, url) = Process::announced(&mut service.offshoot(&words));
    service.start(&["--orchestrator", &url, "--orchestrator-token-file=token"]);
    let id = service.submit(&service.submission("a"));
    let list =
        hosts_once(&service, &service.token(), |list| list["waiting"].to_string().contains("no host has joined"));
    assert_eq!((&list["waiting"][0]["id"], &list["hosts"]), (&json!(id), &json!([])));
    service.order(&id, "cancel", 200);
    service.expect(&id, "cancelled");
}

#[test]
fn the_queue_is_shown_without_an_orchestrator() {
    let mut service = Service::stopped();
    service.write("token", "0123456789abcdef");
    let absent = format!("--orchestrator=tcp://127.0.0.1:{}", crate::object_storage::seaweed::ports::reserve());
    service.start(&[&absent, "--orchestrator-token-file=token", "--concurrency=0"]);
    let id = service.submit(&service.submission("a"));
    let list = service.get("/v1/hosts");
    assert_contains(&list["trouble"], "orchestrator");
    assert_eq!(list["waiting"][0]["id"], id);
    assert_contains(&list["waiting"][0]["waits_for"], "--concurrency of 0");
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs root and `nft`"]
fn an_isolated_team_sees_the_whole_load_and_only_its_own_runs() {
    if crate::own_network::has_passed_inside() {
        return;
    }
    let mut service = Service::stopped();
    service.write("token", "0123456789abcdef");
    service.write("tokens", "the-token-of-ana ana apes\nthe-token-of-bob bob bees\n");
    service.write("readers", "the-token-of-a-reader");
    let words = ["orchestrator", "--token-file=token", "--listen=127.0.0.1:0", "--warm=0"];
    let (_orchestrator, url) = Process::announced(&mut service.offshoot(&words));
    let words = ["host", &url, "--name=only", "--scratch=only", "--engines=2", "--isolate"];
    let _host = Process(service.offshoot(&words).env("OFFSHOOT_TOKEN", "0123456789abcdef").spawn().unwrap());
    let access = ["--token-file=tokens", "--read-token-file=readers", "--isolate", "--team-concurrency=1"];
    service.start(&[&["--orchestrator", &url, "--orchestrator-token-file=token"], &access[..]].concat());
    let program = r#"treatment main() { sh("sleep 600") on engine() }"#;
    let submission = json!({ "program": "p", "files": { "p": program }, "options": { "lease": "120s" } });
    let post = |who, path: &str| service.anonymous(Method::POST, path).bearer_auth(format!("the-token-of-{who}"));
    let runs = ["ana", "bob", "ana", "bob"].map(|who| (who, answer(post(who, "/v1/runs").json(&submission), 201)));
    let ids = runs.each_ref().map(|(_, run)| run["id"].as_str().unwrap());

    let all = hosts_once(&service, "the-token-of-a-reader", |list| list["hosts"][0]["runs"][1].is_object());
    ids.iter().for_each(|id| assert_contains(&all, id));
    let own = hosts_once(&service, "the-token-of-ana", |list| list["hosts"][0]["runs"][0].is_object());
    assert_eq!(own["hosts"][0]["load"]["engines"], json!({ "reserved": 2, "offered": 2 }));
    assert_eq!([&own["hosts"][0]["runs"][0]["id"], &own["waiting"][0]["id"]], [ids[0], ids[2]]);
    assert!(![ids[1], ids[3], "bees"].iter().any(|other| own.to_string().contains(other)), "{own}");

    for ((who, _), id) in runs.iter().zip(ids).rev() {
        answer(post(who, &format!("/v1/runs/{id}/cancel")), 200);
    }
    hosts_once(&service, "the-token-of-a-reader", |list| list["hosts"][0]["load"]["engines"]["reserved"] == 0);

    let get = |who, path| answer(service.anonymous(Method::GET, path).bearer_auth(format!("the-token-of-{who}")), 200);
    for (path, other) in [("/v1/usage", "bees"), ("/v1/history?team=bees&pipeline=p", ids[1])] {
        eventually("the other team's run", || get("a-reader", path).to_string().contains(other).then_some(()));
        assert_contains(get("bob", path), other);
        assert!(!get("ana", path).to_string().contains(other));
    }
}

#[test]
#[ignore = "needs Chromium, Node.js and the packages that crates/service/web/check.sh installs"]
fn hosts_and_waits_are_named_in_a_real_browser() {
    crate::page::in_browser("hosts.js");
}
