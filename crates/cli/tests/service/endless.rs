//! A run that may never end drops the old part of its reports, and clients get the rest.

use crate::replicas::with_shared;
use crate::support::{Service, assert_contains, eventually};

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
