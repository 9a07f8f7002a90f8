//! What a run costs once it has worked or waited for long.

use crate::replicas::with_shared;
use crate::support::{assert_contains, eventually};
use serde_json::json;
use std::fs;

/// The two that wait have started before any of the flood, and only one of them prints.
const FLOODED: &str = r#"treatment main(gate: String) {
    let loud = sh('''echo early >&2; echo >> "$G.starts"; while [ -e "$G.hold" ]; do sleep 0.05; done''', env: { G: gate })
    let quiet = sh('''echo >> "$G.starts"; while [ -e "$G.hold" ]; do sleep 0.05; done; echo late >&2''', env: { G: gate })
    let flood = sh('''until [ -e "$G.flood" ]; do sleep 0.05; done; [ -e "$G.done" ] || seq 300000 >&2''', env: { G: gate })
}"#;

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_new_root_numbers_its_attempts_without_fetching_the_start_of_a_long_log() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        replica.write("a.hold", "");
        let parameters = json!({ "gate": replica.path("a") });
        let id = replica.submit(&json!({ "program": "p", "files": { "p": FLOODED }, "parameters": parameters }));
        let log = |query: &str| replica.text(&format!("/v1/runs/{id}/logs?{query}"));
        replica.await_starts("a", 2);
        eventually("the first line", || log("name=loud").contains("early").then_some(()));
        replica.write("a.flood", "");
        eventually("the last line", || log("name=flood").contains("300000").then_some(()));
        let summary = format!("s3://test/{}/{id}/.offshoot/reports/attempts/{:020}", shared.prefix, 0);
        replica.write("look.flow", &format!(r#"treatment main() {{ read("{summary}") | stdout() }}"#));
        let look = || replica.offshoot(&["run", "look.flow"]).output().unwrap().status;
        eventually("the summary", || look().success().then_some(()));
        replica.write("a.done", "");
        offshoot_os::kill_process(replica.root_pid(&id)).unwrap();
        replica.await_starts("a", 4);
        replica.release("a");
        replica.expect(&id, "succeeded");

        let copy = fs::read(replica.run_path(&id, "state/commands.log")).unwrap();
        assert!(!String::from_utf8_lossy(&copy).contains("\n1234\n"));
        assert_contains(log("name=flood&attempt=1"), "1234");
        for (query, text) in [("loud&attempt=1", "early"), ("loud&attempt=2", "early"), ("quiet&attempt=2", "late")] {
            assert_eq!(log(&format!("name={query}")).matches(text).count(), 1, "{query}");
        }
    });
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_waiting_root_gives_up_most_threads_and_gets_them_back() {
    with_shared(|shared| {
        let replica = shared.replica(&[]);
        let id = crate::replicas::begin(&replica, "a", false);
        let tasks = format!("/proc/{}/task", replica.root_pid(&id));
        let is_unwanted = |task: fs::DirEntry| {
            let name = fs::read_to_string(task.path().join("comm")).unwrap_or_default();
            ["journal", "log", "events", "reporting", "worker", "stderr"].contains(&name.trim())
        };
        eventually("its threads to end", || (!fs::read_dir(&tasks).unwrap().flatten().any(is_unwanted)).then_some(()));
        crate::replicas::expect_success(&replica, &id, (&replica, "a"), 1);
        assert_contains(replica.text(&format!("/v1/runs/{id}/events")), "command_finished");
    });
}
