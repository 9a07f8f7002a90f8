//! Runs whose turn for an engine is far off wait without a root.

use crate::approvals::await_waiting;
use crate::replicas::with_shared;
use crate::support::{Process, Service, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};

const PROGRAM: &str = r#"
treatment main(at: String, name: String) {
    sh('''cd "$AT"; echo "$NAME" >> order; until [ -e go ]; do sleep 0.05; done''', env: { AT: at, NAME: name }) on engine()
}
treatment finally(at: String, name: String, status: String) {
    sh('''cd "$AT"; echo "$STATUS" >> "$NAME.cleaned"''', env: { AT: at, NAME: name, STATUS: status })
}"#;

fn submit(service: &Service, name: &str, options: Value) -> String {
    let parameters = json!({ "at": service.path(""), "name": name });
    let files = json!({ "p.flow": PROGRAM });
    service.submit(&json!({ "program": "p.flow", "files": files, "parameters": parameters, "options": options }))
}

/// One run has the only engine, and two stand at the front of the line.
fn fill(service: &Service) -> Vec<String> {
    let holder = submit(service, "holder", json!({}));
    eventually("the first command", || service.path("order").exists().then_some(()));
    let front = ["a", "b"].map(|name| {
        let id = submit(service, name, json!({}));
        let status = || service.request(Method::GET, &format!("/v1/runs/{id}/status")).send().unwrap().text().unwrap();
        let is_queued = || status().contains("all are in use");
        eventually("its request to be queued", || is_queued().then_some(id.clone()))
    });
    [&[holder][..], &front].concat()
}

/// The first two that are parked get roots again, and stand for the others.
fn park_behind_two(service: &Service, ids: &mut Vec<String>) {
    for name in ["c", "d"] {
        let id = submit(service, name, json!({}));
        let events = || service.request(Method::GET, &format!("/v1/runs/{id}/events")).send().unwrap().text().unwrap();
        let has_second_root = || events().matches("engine_requested").count() == 2;
        eventually("it to be called", || has_second_root().then_some(()));
        ids.push(id);
    }
}

fn serve_all(service: &mut Service, restart: impl FnOnce(&mut Service)) {
    let mut ids = fill(service);
    park_behind_two(service, &mut ids);
    let parked = [("e", "1h"), ("f", "1h"), ("gone", "2s")]
        .map(|(name, lease)| submit(service, name, json!({ "lease": lease })));
    for id in &parked {
        assert_contains(&await_waiting(service, id)["waits_for"], "engine(): the orchestrator's capacity is 1");
        service.await_root_end(id);
    }
    service.order(&parked[2], "cancel", 200);
    service.expect(&parked[2], "cancelled");
    assert_eq!(service.read("gone.cleaned"), "cancelled\n");
    restart(service);
    service.write("go", "");
    ids.iter().chain(&parked[..2]).for_each(|id| _ = service.expect(id, "succeeded"));
    let mut order = Vec::from_iter(service.read("order").lines().map(str::to_owned));
    order.sort();
    assert_eq!(order, ["a", "b", "c", "d", "e", "f", "holder"]);
    assert_eq!(service.read("f.cleaned"), "succeeded\n");
}

#[test]
fn no_run_keeps_the_reason_that_an_orchestrator_gave_which_has_gone() {
    let mut service = Service::stopped();
    service.write("token", "0123456789abcdef");
    let words = ["orchestrator", "--token-file=token", "--listen=127.0.0.1:0", "--warm=0"];
    let (orchestrator, url) = Process::announced(&mut service.offshoot(&words));
    let words = ["host", &url, "--scratch=only", "--engines=1"];
    let _host = Process(service.offshoot(&words).env("OFFSHOOT_TOKEN", "0123456789abcdef").spawn().unwrap());
    service.start(&["--orchestrator", &url, "--orchestrator-token-file=token"]);
    let ask = |path: String| service.request(Method::GET, &path).send().unwrap().text().unwrap();
    let await_word = |id: &str, words: &str| {
        let says = |part| ask(format!("/v1/runs/{id}{part}")).contains(words);
        eventually(words, || (says("") || says("/status")).then_some(()));
    };
    let mut ids = vec![submit(&service, "holder", json!({}))];
    eventually("the first command", || service.path("order").exists().then_some(()));
    for name in ["a", "b"] {
        ids.push(submit(&service, name, json!({})));
        await_word(&ids[ids.len() - 1], "is full");
    }
    park_behind_two(&service, &mut ids);
    let parked = submit(&service, "e", json!({}));
    await_waiting(&service, &parked);
    drop(orchestrator);
    [&ids[1], &parked].iter().for_each(|id| await_word(id, "the orchestrator doesn't answer"));
    ids.push(parked);
    ids.iter().for_each(|id| _ = service.order(id, "cancel", 200));
    ids.iter().for_each(|id| _ = service.expect(id, "cancelled"));
}

#[test]
fn parked_runs_are_called_back_also_after_a_restart_and_cost_no_resume() {
    let options = ["--capacity=1", "--resumes=0"];
    serve_all(&mut Service::new(&options), |service| {
        service.kill();
        service.start(&options);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn replicas_call_them_back_too() {
    with_shared(|shared| serve_all(&mut shared.replica(&["--capacity=1", "--resumes=0"]), |_| ()));
}

#[test]
fn a_parked_run_keeps_its_deadline_and_its_timeout() {
    let service = Service::new(&["--capacity=1"]);
    park_behind_two(&service, &mut fill(&service));
    for (option, status, id) in [("deadline", "no_engine"), ("timeout", "over_limit")]
        .map(|(option, status)| (option, status, submit(&service, option, json!({ option: "12s" }))))
    {
        service.expect(&id, status);
        assert_eq!(service.read(&format!("{option}.cleaned")), format!("{status}\n"));
    }
    service.write("go", "");
}

#[test]
fn a_secret_in_the_needs_of_a_run_that_waits_shows_nowhere() {
    const SECRET: &str = "q7Zr0wXk3Lm9Pd2B";
    let service = Service::new(&["--capacity=1"]);
    park_behind_two(&service, &mut fill(&service));
    let files =
        json!({ "p.flow": r#"treatment main(key: Secret, tag: String) { exec(["true"]) on engine(tags: [tag]) }"# });
    let report =
        |id: &str, name| service.request(Method::GET, &format!("/v1/runs/{id}/{name}")).send().unwrap().text().unwrap();
    let line_up = |tag| {
        [(); 5].map(|()| {
            let (parameters, secrets) = (json!({ "key": "env:KEY", "tag": tag }), json!({ "env:KEY": SECRET }));
            let id = service
                .submit(&json!({ "program": "p.flow", "files": files, "parameters": parameters, "secrets": secrets }));
            eventually("its request", || report(&id, "events").contains("engine_requested").then_some(id.clone()))
        })
    };
    let (ids, controls) = (line_up(SECRET), line_up("plain"));
    assert_contains(&await_waiting(&service, &controls[4])["waits_for"], "plain");
    let mut shown = vec![service.text("/v1/runs")];
    shown.extend(ids.iter().map(|id| report(id, "status")));
    service.write("go", "");
    for id in &ids {
        service.expect(id, "succeeded");
        shown.extend(["events", "stderr"].map(|name| report(id, name)));
    }
    assert!(shown.iter().any(|text| text.contains(r#""tags":["***"]"#)));
    assert_eq!(shown.iter().find(|text| text.contains(SECRET)), None);
}
