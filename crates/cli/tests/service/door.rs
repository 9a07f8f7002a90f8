//! How runs get their roots.

use crate::replicas::with_shared;
use crate::support::{Process, Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::json;

const TOKEN: &str = "0123456789abcdef";

fn orchestrator(service: &Service) -> (Process, String) {
    service.write("token", TOKEN);
    let words = ["orchestrator", "--token-file=token", "--listen=127.0.0.1:0", "--warm=0"];
    Process::announced(&mut service.offshoot(&words))
}

fn submit(service: &Service, body: &str, deadline: &str) -> String {
    let files = json!({ "p.flow": format!("treatment main() {{ {body} }}") });
    service.submit(&json!({ "program": "p.flow", "files": files, "options": { "deadline": deadline } }))
}

#[test]
fn runs_that_no_host_suits_wait_without_roots_until_one_comes() {
    let mut service = Service::stopped();
    let (_orchestrator, url) = orchestrator(&service);
    service.start(&["--orchestrator", &url, "--orchestrator-token-file=token", "--resumes=0"]);
    let ids = [(); 7].map(|()| submit(&service, r#"exec(["true"]) on engine()"#, "1h"));
    let parked = || ids.iter().map(|id| service.get(&format!("/v1/runs/{id}"))).find(|run| run["status"] == "waiting");
    assert_contains(&eventually("one to be parked", parked)["waits_for"], "no host has joined");
    let words = ["host", &url, "--scratch=only", "--engines=2"];
    let _host = Process(service.offshoot(&words).env("OFFSHOOT_TOKEN", TOKEN).spawn().unwrap());
    ids.iter().for_each(|id| _ = service.expect(id, "succeeded"));
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_root_that_no_host_takes_says_so_and_has_the_deadline() {
    with_shared(|shared| {
        let mut replica = Service::stopped();
        let (_orchestrator, url) = orchestrator(&replica);
        shared.start(&mut replica, &["--orchestrator", &url, "--orchestrator-token-file=token", "--roots-on-hosts"]);
        let [hasty, cancelled, patient] = ["2s", "1h", "1h"].map(|time| submit(&replica, r#"exec(["true"])"#, time));
        assert_contains(&replica.expect(&hasty, "no_engine")["message"], "needs a host, and none took it within 2s");
        let says_why =
            |id| replica.get(&format!("/v1/runs/{id}"))["waits_for"].to_string().contains("a host for its root");
        eventually("the reason", || (says_why(&cancelled) && says_why(&patient)).then_some(()));
        replica.order(&cancelled, "cancel", 200);
        replica.expect(&cancelled, "cancelled");
        let words = ["host", &url, "--scratch=only", "--roots=1"];
        let _host = Process(replica.offshoot(&words).env("OFFSHOOT_TOKEN", TOKEN).spawn().unwrap());
        assert!(replica.expect(&patient, "succeeded")["waits_for"].is_null());
    });
}

#[test]
fn a_run_may_be_resumed_many_times_at_once() {
    let service = Service::new(&[]);
    let id = submit(&service, r#"sh("echo trouble >&2; false")"#, "1h");
    for _ in 0..5 {
        service.expect(&id, "failed");
        let requests = [(); 16].map(|()| service.request(Method::POST, &format!("/v1/runs/{id}/resume")));
        std::thread::scope(|scope| requests.into_iter().for_each(|it| _ = scope.spawn(|| answer(it, 200))));
    }
    service.expect(&id, "failed");
}
