//! A server of the test's own is told of each run, and runs have labels.

use crate::support::{Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

/// Answers one request, and gives its head and body.
fn take(listener: &TcpListener, code: u16) -> (String, Value) {
    let mut stream = BufReader::new(listener.accept().unwrap().0);
    let head: Vec<_> = stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap().parse().unwrap();
    let body = serde_json::from_reader(stream.by_ref().take(length)).unwrap();
    write!(stream.get_mut(), "HTTP/1.1 {code} Whatever\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").unwrap();
    (head.join("\n"), body)
}

#[test]
fn an_ending_is_sent_until_it_is_taken_though_the_service_restarts() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/hook/its-secret", listener.local_addr().unwrap());
    let options = ["--webhook", &url, "--webhook-token-file", "hook-token", "--concurrency", "1"];
    let mut service = Service::stopped();
    service.write("hook-token", "the-token-of-the-hook\n");
    service.start(&options);
    let (first, queued) = (service.submit_held("a"), service.submit(&service.submission("b")));
    service.order(&queued, "cancel", 200);
    let (head, run) = take(&listener, 503);
    assert_contains(head, "authorization: Bearer the-token-of-the-hook");
    assert_eq!(run, service.get(&format!("/v1/runs/{queued}")));

    service.kill();
    service.start(&options);
    assert_eq!(take(&listener, 204).1["status"], "cancelled");
    service.release("a");
    assert_eq!(take(&listener, 200).1, service.expect_output(&first, "a"));
    assert!(!service.read("service.log").contains("its-secret"));
}

#[test]
fn starts_commands_and_approvals_are_sent_in_order_though_the_service_restarts() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let options = ["--webhook", &url, "--webhook-events", "start,command,approval"];
    let mut service = Service::new(&options);
    service.write(
        "p.flow",
        r#"treatment main() { let build = sh("true")
        let who = approval("ship", after: [build]) }"#,
    );
    let id = service.command(&["submit", "p.flow", "--label", "commit=abc"], 0).0.trim().to_owned();
    let refused = take(&listener, 503).1;
    assert_eq!((&refused["id"], &refused["labels"]), (&json!(id), &json!({ "commit": "abc" })));
    eventually("the run to wait", || (service.get(&format!("/v1/runs/{id}"))["status"] == "waiting").then_some(()));
    service.kill();
    listener.set_nonblocking(true).unwrap();
    while listener.accept().is_ok() {}
    listener.set_nonblocking(false).unwrap();

    service.start(&options);
    assert_eq!(take(&listener, 200).1["event"], refused["event"]);
    let next = || take(&listener, 200).1["event"].take();
    assert_eq!(next()["event"], "command_started");
    assert_eq!(next()["outcome"], "succeeded");
    assert_eq!(next()["event"], "approval_asked");
    service.command(&["submit", "--approve", &id, "--comment", "fine"], 0);
    let answer = std::iter::repeat_with(next).find(|event| event["event"] == "approval_answered").unwrap();
    assert_eq!((&answer["verdict"], &answer["comment"]), (&json!("approved"), &json!("fine")));
}

#[test]
fn runs_are_found_by_their_labels_which_a_rerun_keeps() {
    let service = Service::new(&["--concurrency", "0"]);
    service.write("p.flow", "treatment main() { sh(\"true\") }");
    let submit = |words: &[&str], code| service.command(&[&["submit", "p.flow"], words].concat(), code);
    let both = submit(&["--label", "app=web", "--label", "note=a=b & 'c'", "--key", "k"], 0).0;
    let one = submit(&["--label", "app=web"], 0).0;
    let found = |query: &str| {
        let page = service.get(&format!("/v1/runs?{query}"));
        String::from_iter(
            page["runs"].as_array().unwrap().iter().map(|run| format!("{}\n", run["id"].as_str().unwrap())),
        )
    };
    assert_eq!(found("label=app=web"), format!("{one}{both}"));
    assert_eq!(found("label=app=web&label=note=a=b+%26+'c'"), both);
    assert_eq!(found("label=app=we") + &found("label=app=web&status=failed"), "");
    let rerun = service.request(Method::POST, &format!("/v1/runs/{}/rerun", one.trim())).json(&json!({}));
    assert_eq!(answer(rerun, 201)["labels"], json!({ "app": "web" }));

    assert_contains(submit(&["--label", "app=api", "--key", "k"], 2).1, "was used for another request");
    assert_contains(submit(&["--label", "app"], 2).1, "KEY=VALUE");
    let mut wrong = service.submission("a");
    wrong["labels"] = json!({ "a=b": "c" });
    assert_contains(answer(service.request(Method::POST, "/v1/runs").json(&wrong), 422), "a label's key");
    answer(service.request(Method::GET, "/v1/runs?label=app"), 422);
}
