//! A run that may never end drops the old part of its reports, and clients get the rest.

use crate::replicas::with_shared;
use crate::support::{Process, Service, assert_contains, eventually};
use reqwest::Method;
use std::time::Duration;

const LIMIT: [&str; 2] = ["--log-limit", "1MiB"];

/// Its long labels make over 2 MB of events. Its root is killed before the last items.
fn check(service: &Service) {
    let program = r#"treatment main(gate: String) {
        sh('''seq 40 | tail -c +$((OFFSHOOT_SAVED_STDOUT + 1))''', live: true, restart: true) | lines() | each(n => {
            let LABEL = exec(["true"])
            sh('''echo; printf "%060000d end\n" $N >&2; while [ $N = 39 -a ! -e "$G" ]; do sleep .05; done''',
                env: { N: n, G: gate })
        }, width: 1) | stdout()
    }"#;
    service.write("p.flow", &program.replace("LABEL", &"long".repeat(8000)));
    let gate = format!("gate={}", service.path("open").display());
    let id = service.command(&["submit", "p.flow", &gate], 0).0.trim().to_owned();
    let report = |name: &str| service.text(&format!("/v1/runs/{id}/{name}"));
    let log = || std::fs::read(service.run_path(&id, "state/commands.log")).unwrap_or_default();
    eventually("the held item", || String::from_utf8_lossy(&log()).contains("0039 end").then_some(()));
    eventually("those before it to be saved", || (report("stdout").len() == 38).then_some(()));
    // A bucket's copies are cut in the background.
    let has_first =
        || report("events").contains("[0]") || ["logs", "stderr"].iter().any(|name| report(name).contains("0001 end"));
    eventually("the first item to be dropped", || (!has_first()).then_some(()));
    service.shell(&format!("kill -KILL {}; touch open", service.root_pid(&id)));
    service.expect(&id, "succeeded");
    for name in ["logs", "stderr"] {
        assert_contains(report(name), "0040 end");
        assert!(report(name).contains("0037 end") && !report(name).contains("0001 end"), "{name}");
    }
    let events = report("events");
    events.lines().for_each(|line| _ = serde_json::from_str::<serde_json::Value>(line).unwrap());
    let items = Vec::from_iter((0..40).filter(|item| events.contains(&format!("[{item}]"))));
    assert!(items.contains(&36) && items.contains(&39) && !items.contains(&0), "{items:?}");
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

/// Each of its items makes 16 KB of events, and waits until its start is written. The state folder keeps 64 KiB.
fn with_noise(program: &str) -> String {
    let noise = r#"each(n => {
        let LABEL = sh('''until grep -rqsF --include='events.jsonl*' "[$N]" "$D"; do sleep .01; done''', env: { N: n, D: dir })
        n
    }, width: 1)"#;
    program.replace("NOISE", noise).replace("LABEL", &"long".repeat(2000))
}

#[test]
fn a_run_keeps_its_root_for_a_live_command_whose_start_is_no_longer_in_the_events() {
    let service = Service::new(&LIMIT);
    let program = r#"treatment main(dir: String) {
        let begun = sh('''until [ -e "$D/begun" ]; do sleep .05; done; seq 0 19''', env: { D: dir })
        let items = begun | lines() | NOISE | count()
        let server = approval("go", after: [items]) | bytes() | sh('''touch "$D/begun"; cat''', env: { D: dir }, live: true)
    }"#;
    service.write("p.flow", &with_noise(program));
    let dir = format!("dir={}", service.path("").display());
    let id = service.command(&["submit", "p.flow", &dir], 0).0.trim().to_owned();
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
        &with_noise(
            r#"treatment main(dir: String) { let n = sh("seq 0 19", live: true) | lines() | NOISE | count() }"#,
        ),
    );
    let dir = format!("dir={}", viewer.path("").display());
    viewer.command(&[&["run", "p.flow", &dir, "--state", "state", "--events", "all"], &LIMIT[..]].concat(), 0);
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
