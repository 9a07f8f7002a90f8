//! The HTTP API, while nothing goes wrong with the service.

use crate::support::{Process, Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};

/// Nothing leaves the queue.
const PAUSED: [&str; 2] = ["--concurrency", "0"];

#[test]
fn every_documented_operation_exists_and_needs_a_token_that_allows_it() {
    const READER: &str = "a-token-that-only-reads";
    const SCRAPER: &str = "a-token-for-metrics";
    let mut service = Service::stopped();
    service.write("readers", &format!("\u{feff}# Dashboards\r\n{READER}\r\n"));
    service.write("scrapers", SCRAPER);
    service.start(&["--read-token-file", "readers", "--metrics-token-file", "scrapers"]);
    let id = service.submit(&service.submission("a"));
    service.expect_output(&id, "a");
    let document = service.get("/v1/openapi.json");
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/runs/{id}/events"));
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let request = || service.anonymous(method.clone(), &path.replace("{id}", &id));
            answer(request(), 401);
            answer(request().bearer_auth(&READER[1..]), 401);
            let found = if path.ends_with("/files/{path}") { 404 } else { 200 };
            let expected = if method == Method::GET { found } else { 403 };
            assert_eq!(request().bearer_auth(READER).send().unwrap().status(), expected, "{method} {path}");
            let expected = if path == "/metrics" { 200 } else { 403 };
            assert_eq!(request().bearer_auth(SCRAPER).send().unwrap().status(), expected, "{method} {path}");
        }
    }
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name} is not described");
    }
    let token = fs::metadata(service.path(".offshoot/service/token")).unwrap();
    assert_eq!(offshoot_os::file_mode(&token), 0o600);
    assert!(!service.read("service.log").contains(&service.token()));
}

#[test]
fn it_refuses_to_start_unsafely_or_twice() {
    let service = Service::new(&[]);
    assert_contains(service.command(&["serve", "--listen", "0.0.0.0:0"], 2).1, "--tls-cert");
    assert_contains(service.command(&["serve", "--listen", "127.0.0.1:0"], 2).1, "another service");
    service.write("weak", "1234\n");
    let words = ["serve", "--listen", "127.0.0.1:0", "--data", "other", "--token-file", "weak"];
    assert_contains(service.command(&words, 2).1, "at least 16");
}

#[test]
fn one_key_gives_one_run_however_many_send_it() {
    let service = Service::new(&PAUSED);
    let send =
        |name| service.request(Method::POST, "/v1/runs").header("Idempotency-Key", "k").json(&service.submission(name));
    let mut codes: Vec<_> = std::thread::scope(|scope| {
        let senders: Vec<_> = (0..8).map(|_| scope.spawn(|| send("a").send().unwrap().status().as_u16())).collect();
        senders.into_iter().map(|sender| sender.join().unwrap()).collect()
    });
    codes.sort_unstable();
    assert_eq!(codes, [200, 200, 200, 200, 200, 200, 200, 201]);
    let mut listed = service.get("/v1/runs")["runs"].take();
    assert_contains(listed[0]["waits_for"].take(), "--concurrency of 0");
    assert_eq!(listed, json!([answer(send("a"), 200)]));
    answer(send("b"), 409);
}

#[test]
fn a_wrong_submission_is_told_why_and_leaves_no_run() {
    let service = Service::new(&PAUSED);
    service.write("lib.flow", "");
    let outside = format!("use \"{}\"\ntreatment main() {{}}", service.path("lib.flow").display());
    let cases = [
        ("files", json!({ "held.flow": "treatment main() { nothing() }" }), "nothing"),
        ("files", json!({ "held.flow": outside }), "not among the submitted files"),
        ("files", json!({ "held.flow": "", "../x": "" }), "`..`"),
        ("files", json!({ "held.flow": "", "held.flow/x": "" }), "both a file and a folder"),
        ("program", json!("/held.flow"), "absolute"),
        ("parameters", json!({ "gate": "g" }), "missing parameter `out"),
        ("parameters", json!({ "gate": "\0", "out": "o" }), "zero byte"),
        ("parameters", json!({ "gate": "g".repeat(200_000), "out": "o" }), "100 KiB"),
        ("options", json!({ "memory": "1KiB" }), "at least 64MiB"),
        ("options", json!({ "events": "elsewhere" }), "can't set `events`"),
        ("directory", json!("relative"), "absolute path"),
        ("colour", json!("red"), "unknown field"),
    ];
    for (field, value, reason) in cases {
        let mut submission = service.submission("a");
        submission[field] = value;
        assert_contains(&answer(service.request(Method::POST, "/v1/runs").json(&submission), 422)["error"], reason);
    }
    let mut socket = std::net::TcpStream::connect(service.url.strip_prefix("http://").unwrap()).unwrap();
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: 5000000\r\nConnection: close", service.token());
    socket.write_all(format!("POST /v1/runs HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    assert_contains(std::io::read_to_string(socket).unwrap(), "may hold 4 MiB");
    answer(service.request(Method::GET, "/v1/runs/..%2F..%2Fx/events"), 404);
    answer(service.request(Method::GET, "/v1/runs?status=lost"), 400);
    assert_eq!(service.get("/v1/runs")["runs"], json!([]));
}

#[test]
fn pages_hold_every_run_once() {
    let service = Service::new(&PAUSED);
    let ids: Vec<_> = (0..6).map(|_| service.submit(&service.submission("a"))).collect();
    service.order(&ids[1], "cancel", 200);
    let (mut listed, mut query) = (Vec::new(), Some(String::new()));
    while let Some(before) = query {
        let page = service.get(&format!("/v1/runs?limit=2&status=queued{before}"));
        listed.extend(page["runs"].as_array().unwrap().iter().map(|run| run["id"].clone()));
        query = page["next"].as_i64().map(|next| format!("&before={next}"));
    }
    assert_eq!(listed, [5, 4, 3, 2, 0].map(|index| json!(ids[index])));
}

#[test]
fn runs_wait_their_turn_in_a_queue_of_limited_length() {
    let service = Service::new(&["--concurrency", "1", "--queue", "2"]);
    let first = service.submit_held("a");
    let [second, third] = ["b", "c"].map(|name| service.submit(&service.submission(name)));
    answer(service.request(Method::POST, "/v1/runs").json(&service.submission("d")), 429);
    assert_contains(service.text("/metrics"), "offshoot_runs_queued 2\n");
    assert_eq!(service.order(&second, "cancel", 200)["status"], "cancelled");
    service.release("a");
    let (first, third) = (service.expect_output(&first, "a"), service.expect_output(&third, "c"));
    assert!(first["finished_at"].as_f64() <= third["started_at"].as_f64());
    assert_eq!(service.starts("b"), 0);
    service.order(&second, "resume", 200);
    service.expect_output(&second, "b");
    assert_contains(service.text("/metrics"), "offshoot_runs_finished_total{status=\"cancelled\"} 1\n");
}

#[test]
fn a_run_is_cancelled_and_fails_and_is_resumed_with_a_log_for_each_attempt() {
    let service = Service::new(&[]);
    let id = service.submit_held("a");
    eventually("the log", || service.text(&format!("/v1/runs/{id}/logs")).contains("waiting").then_some(()));
    service.order(&id, "cancel", 200);
    assert_eq!(service.expect(&id, "cancelled")["deaths"], 0);
    service.write("a.fail", "");
    service.release("a");
    service.order(&id, "resume", 200);
    assert_contains(&service.expect(&id, "failed")["message"], "held");
    fs::remove_file(service.path("a.fail")).unwrap();
    service.order(&id, "resume", 200);
    service.expect_output(&id, "a");
    service.order(&id, "resume", 409);

    let printed = |attempt: u32| -> String {
        let lines = service.text(&format!("/v1/runs/{id}/logs?name=held&attempt={attempt}"));
        lines.lines().map(|line| parse(line)["text"].as_str().unwrap().to_owned()).collect()
    };
    assert_eq!([1, 2, 3].map(printed), ["waiting\n", "waiting\nbroken\n", "waiting\n"]);
}

fn parse(line: &str) -> Value {
    serde_json::from_str(line).unwrap()
}

#[test]
fn events_and_logs_come_while_the_run_is_going() {
    let service = Service::new(&["--concurrency", "1"]);
    let first = service.submit_held("first");
    service.write("a.hold", "");
    let id = service.submit(&service.submission("a"));
    let follow = |what| service.request(Method::GET, &format!("/v1/runs/{id}/{what}?follow=true")).send().unwrap();
    let [mut events, logs] = ["events", "logs"].map(|what| BufReader::new(follow(what)));
    service.order(&first, "cancel", 200);

    let mut seen = String::new();
    while !seen.contains("engine_started") {
        assert_ne!(events.read_line(&mut seen).unwrap(), 0);
    }
    assert!(logs.lines().any(|line| line.unwrap().contains("waiting")));
    assert_contains(&service.get(&format!("/v1/runs/{id}/status"))["engines"], "held");
    service.release("a");
    let offset = seen.len();
    events.read_to_string(&mut seen).unwrap();
    assert_eq!(parse(seen.lines().last().unwrap())["status"], "succeeded");
    assert_eq!(seen, fs::read_to_string(service.run_path(&id, "events.jsonl")).unwrap());
    assert_eq!(service.text(&format!("/v1/runs/{id}/events?offset={offset}")), seen[offset..]);
}

#[test]
fn ended_runs_expire_by_age_and_by_number_and_leave_nothing() {
    let mut service = Service::new(&["--scratch", "engines"]);
    let held = service.submit_held("held");
    let [old, new] = ["a", "b"].map(|name| {
        let id = service.submit(&service.submission(name));
        service.expect_output(&id, name);
        id
    });
    for (option, value, gone, left) in [("--keep-runs", "1", &old, 2), ("--keep-for", "1ms", &new, 1)] {
        service.kill();
        service.start(&["--scratch", "engines", option, value]);
        eventually("the folder to go", || (!service.run_path(gone, "").exists()).then_some(()));
        answer(service.request(Method::GET, &format!("/v1/runs/{gone}")), 404);
        assert_eq!(service.get("/v1/runs")["runs"].as_array().unwrap().len(), left);
    }
    service.release("held");
    eventually("the last folder to go", || (!service.run_path(&held, "").exists()).then_some(()));
    assert_eq!(service.read("held.out"), "DONE\n");
    eventually("the engines to go", || (!has_folders(&service, "engines")).then_some(()));
}

fn has_folders(service: &Service, name: &str) -> bool {
    fs::read_dir(service.path(name)).unwrap().any(|entry| entry.unwrap().path().is_dir())
}

#[test]
fn a_comment_in_the_file_of_the_orchestrators_token_is_no_part_of_it() {
    let mut service = Service::stopped();
    service.write("plain", "the-orchestrators-token");
    service.write("commented", "# The build fleet\r\nthe-orchestrators-token\r\n\r\n# Changed in May\r\n");
    let words = ["orchestrator", "--backend=local", "--listen=127.0.0.1:0", "--token-file=plain"];
    let (_orchestrator, url) = Process::announced(&mut service.offshoot(&words));
    service.start(&["--orchestrator", &url, "--orchestrator-token-file", "commented"]);
    service.write("p.flow", r#"treatment main() { sh("true") on engine() }"#);
    service.command(&["submit", "p.flow", "--wait"], 0);
}

#[test]
fn runs_use_an_orchestrator_of_their_own_and_no_command_line_holds_a_token() {
    const TOKEN: &str = "the-orchestrators-token";
    let mut service = Service::stopped();
    service.write("fleet-token", TOKEN);
    let words =
        ["orchestrator", "--backend=local", "--listen=127.0.0.1:0", "--token-file=fleet-token", "--scratch=fleet"];
    let (_orchestrator, url) = Process::announced(&mut service.offshoot(&words));
    service.start(&["--orchestrator", &url, "--orchestrator-token-file", "fleet-token"]);
    let id = service.submit_held("a");
    assert!(has_folders(&service, "fleet"));
    if cfg!(target_os = "linux") {
        let words = fs::read_to_string(format!("/proc/{}/cmdline", service.root_pid(&id))).unwrap();
        assert!(words.contains("--token-file") && !words.contains(TOKEN) && !words.contains(&service.token()));
    }
    service.release("a");
    service.expect_output(&id, "a");
}
