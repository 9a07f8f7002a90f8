//! A run that may never end drops the old part of its reports, and clients get the rest.

use crate::replicas::with_shared;
use crate::support::{Process, Service, assert_contains, eventually};
use reqwest::Method;
use std::time::Duration;

const LIMIT: [&str; 2] = ["--log-limit", "1MiB"];

/// Its long labels make about 2 MB of events. Its root is killed before the last items.
fn check(service: &Service) {
    let program = r#"treatment main(gate: String) {
        sh('''seq 300 | tail -c +$((OFFSHOOT_SAVED_STDOUT + 1))''', live: true, restart: true) | lines() | each(n => {
            let LABEL = sh('''printf "%09000d end\n" $N >&2; while [ $N = 290 -a ! -e "$G" ]; do sleep .05; done''',
                env: { N: n, G: gate })
        })
    }"#;
    service.write("p.flow", &program.replace("LABEL", &"long".repeat(800)));
    let gate = format!("gate={}", service.path("open").display());
    let id = service.command(&["submit", "p.flow", &gate], 0).0.trim().to_owned();
    let report = |name: &str| service.text(&format!("/v1/runs/{id}/{name}"));
    let log = || std::fs::read(service.run_path(&id, "state/commands.log")).unwrap_or_default();
    eventually("the held item", || String::from_utf8_lossy(&log()).contains("0290 end").then_some(()));
    service.shell(&format!("kill -KILL {}; touch open", service.root_pid(&id)));
    service.expect(&id, "succeeded");
    for name in ["logs", "stderr"] {
        assert_contains(report(name), "0300 end");
        assert!(report(name).contains("0280 end") && !report(name).contains("0001 end"), "{name}");
    }
    let events = report("events");
    events.lines().for_each(|line| _ = serde_json::from_str::<serde_json::Value>(line).unwrap());
    assert!(events.contains("[280]") && events.contains("[299]") && !events.contains("[0]"));
}

#[test]
fn in_its_folder() {
    check(&Service::new(&LIMIT));
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn in_a_bucket() {
    with_shared(|shared| check(&shared.replica(&LIMIT)));
}

/// Each of its items makes 16 KB of events, of which the state folder keeps 64 KiB.
fn with_noise(program: &str) -> String {
    program.replace("NOISE", &format!(r#"each(n => {{ let {} = exec(["true"]); n }}, width: 1)"#, "long".repeat(2000)))
}

#[test]
fn a_run_keeps_its_root_for_a_live_command_whose_start_is_no_longer_in_the_events() {
    let service = Service::new(&LIMIT);
    let program = r#"treatment main() {
        let items = range(20) | NOISE | count()
        approval("go", after: [items]) | bytes() | exec(["cat"], live: true) | stdout()
    }"#;
    service.write("p.flow", &with_noise(program));
    let id = service.command(&["submit", "p.flow"], 0).0.trim().to_owned();
    let stderr = || service.text(&format!("/v1/runs/{id}/stderr"));
    eventually("the question", || stderr().contains("--approve").then_some(()));
    // Longer than a run stands still before its root is ended.
    std::thread::sleep(Duration::from_secs(6));
    assert!(!std::fs::read_to_string(service.run_path(&id, "state/events.jsonl")).unwrap().contains(r#""once":true"#));
    service.command(&["submit", "--approve", &id], 0);
    service.expect(&id, "succeeded");
}

#[test]
fn the_offsets_of_view_stay_right() {
    let mut viewer = Service::stopped();
    viewer.write(
        "p.flow",
        &with_noise(r#"treatment main() { let n = sh("seq 20", live: true) | lines() | NOISE | count() }"#),
    );
    viewer.command(&[&["run", "p.flow", "--state", "state", "--events", "all"], &LIMIT[..]].concat(), 0);
    let (_process, address) = Process::announced(&mut viewer.offshoot(&["view", "state"]));
    let (url, token) = address.split_once("/#token=").unwrap();
    viewer.url = url.into();
    let (all, kept) = (viewer.read("all"), viewer.read("state/events.jsonl.1") + &viewer.read("state/events.jsonl"));
    let (first, last) = (all.len() - kept.len(), all.trim_end().rfind('\n').unwrap() + 1);
    assert!(first > 0);
    for offset in [0, first, last] {
        let request = viewer.anonymous(Method::GET, &format!("/v1/runs/run/events?offset={offset}"));
        let answer = request.bearer_auth(token).send().unwrap();
        assert_eq!(answer.headers()["offshoot-first-offset"], first.to_string());
        assert!(answer.text().unwrap() == all[offset.max(first)..], "from {offset}");
    }
}
