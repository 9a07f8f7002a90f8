//! What can be done with a run's id.

use crate::object_storage::{seaweed, settings};
use crate::relay::relay;
use crate::replicas::with_shared;
use crate::support::{Process, Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const JOB: &str = r#"
treatment main(place: String, code: Int, key: Option<Secret>) {
    let build = "source" | bytes() | sh('''cat; echo >> "$PLACE/builds"; printf 'caf\351\n' >&2''', env: { PLACE: place })
    let tests = build | sh('''cat; echo "${KEY:-}" >> "$PLACE/keys"; exit "$CODE"''', env: { CODE: code, KEY: key, PLACE: place })
    tests | stdout()
}
treatment finally(place: String, status: String, reason: String, failed_step: String) {
    sh('''echo "$NEWS" > "$PLACE/posted"''', env: { PLACE: place, NEWS: "{run_url()} {status} [{failed_step}] [{reason}]" })
}"#;

fn job(service: &Service, words: &[&str]) -> String {
    service.write("job.flow", JOB);
    let place = format!("place={}", service.path("").display());
    service.command(&[&["submit", "job.flow", &place], words].concat(), 0).0.trim().into()
}

fn fail_and_mend(service: &Service, url: &str) {
    let failed = job(service, &["code=3"]);
    let message = service.expect(&failed, "failed")["message"].as_str().unwrap().to_owned();
    assert_eq!(service.read("posted"), format!("{url}/#run={failed} failed [tests/sh] [{message}]\n"));
    assert_contains(service.command(&["status", &failed], 0).0, &format!("failed: {message}\n\nOutputs"));
    let status: Value = serde_json::from_str(&service.command(&["status", &failed, "--json"], 0).0).unwrap();
    assert_eq!(
        [&status["status"], &status["exit_code"], &status["run"]["id"]],
        [&json!("failed"), &json!(3), &json!(failed)]
    );
    let logged = service.offshoot(&["logs", &failed, "build"]).output().unwrap().stdout;
    assert_eq!(logged, b"==> build/sh, attempt 1 <==\ncaf\xe9\n");

    if service.get("/v1/about")["is_shared"] == true {
        std::fs::remove_dir_all(service.run_path(&failed, "")).unwrap();
    }
    let mended = job(service, &["code=0", "--reuse", &failed]);
    service.expect(&mended, "succeeded");
    assert_eq!(service.read("posted"), format!("{url}/#run={mended} succeeded [] []\n"));
    assert_eq!((service.read("builds").len(), &*service.text(&format!("/v1/runs/{mended}/stdout"))), (1, "source"));
    service.command(&["submit", "job.flow", "place=.", "code=0", "--reuse=../other"], 2);
    assert_contains(service.command(&["status", "0123456789abcdef"], 2).1, "no such run");
}

#[test]
fn a_failed_run_tells_where_and_why_and_is_reused() {
    let service = Service::new(&[]);
    fail_and_mend(&service, &service.url);
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn a_failed_run_of_a_replica_tells_where_and_why_and_is_reused() {
    with_shared(|shared| {
        fail_and_mend(&shared.replica(&["--public-url=https://ci.example/runs/"]), "https://ci.example/runs")
    });
}

#[test]
fn a_followed_log_has_each_line_once_through_a_restart() {
    let mut service = Service::new(&[]);
    service.write("a.fail", "");
    let id = service.submit_held("a");
    let out = std::fs::File::create(service.path("followed")).unwrap();
    let mut follower = Process(service.offshoot(&["logs", &id, "--follow"]).stdout(out).spawn().unwrap());
    eventually("the first line", || service.read("followed").contains("waiting").then_some(()));
    service.kill();
    service.start(&[]);
    service.release("a");
    assert_eq!(
        (follower.exit_code(), &*service.read("followed")),
        (Some(0), "==> held/sh, attempt 1 <==\nwaiting\nbroken\n")
    );
}

#[test]
fn a_rerun_has_other_parameters_and_only_its_submitters_own_secrets() {
    let mut service = Service::stopped();
    service.write("tokens", "the-token-of-ana ana build\nthe-token-of-bob bob build\nthe-token-of-cleo cleo\n");
    service.write(".offshoot/service/token", "the-token-of-ana");
    service.start(&["--token-file=tokens"]);
    service.environment.push(("KEY", "first-key".into()));
    let rerun = |id: &str, who: &str, secrets: Value, code| {
        let parameters = json!({ "place": service.path(""), "code": "0", "key": "env:KEY" });
        let request =
            service.anonymous(Method::POST, &format!("/v1/runs/{id}/rerun")).bearer_auth(format!("the-token-of-{who}"));
        let run = answer(request.json(&json!({ "parameters": parameters, "secrets": secrets })), code);
        run["id"].as_str().map_or(run.clone(), |id| service.expect(id, "succeeded"))
    };
    let failed = job(&service, &["code=3", "key=env:KEY"]);
    service.expect(&failed, "failed");
    assert_contains(rerun(&failed, "cleo", json!({}), 422), "your team has no run");
    assert_contains(rerun(&failed, "bob", json!({}), 422), "`env:KEY`");
    assert_eq!(rerun(&failed, "bob", json!({ "env:KEY": "other-key" }), 201)["owner"], "bob");
    let succeeded = rerun(&failed, "ana", json!({}), 201);
    assert_contains(rerun(succeeded["id"].as_str().unwrap(), "ana", json!({}), 422), "`env:KEY`");
    assert_eq!(service.read("keys"), "first-key\nother-key\nfirst-key\n");
}

/// Gives the run's id, once it has logged 6.9 MB.
fn log_much(service: &Service) -> String {
    let program = r#"treatment main() {
        let early = sh('''echo first''')
        let long = sh('''seq 1000000''', after: [early])
        let late = sh('''sleep 2; echo last''', after: [long])
    }"#;
    let id = service.submit(&json!({ "program": "p.flow", "files": { "p.flow": program } }));
    service.expect(&id, "succeeded");
    assert_eq!(tail(service, &id, "tail=100&name=early"), "first\n");
    assert_eq!(tail(service, &id, "tail=99999999"), tail(service, &id, ""));
    assert_eq!(tail(service, &id, "tail=5"), "last\n");
    id
}

fn tail(service: &Service, id: &str, query: &str) -> String {
    let text = |line: &str| serde_json::from_str::<Value>(line).unwrap()["text"].as_str().unwrap().to_owned();
    service.text(&format!("/v1/runs/{id}/logs?{query}")).lines().map(text).collect()
}

#[test]
fn the_end_of_a_log_can_be_had_alone() {
    log_much(&Service::new(&[]));
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn only_the_end_of_a_log_is_fetched_for_its_tail() {
    seaweed::with_bucket(|| {
        static FETCHED: AtomicUsize = AtomicUsize::new(0);
        let (mut service, (name, url)) =
            (Service::stopped(), settings().into_iter().find(|it| it.0.contains("ENDPOINT")).unwrap());
        service.environment.push((name, relay(&url, |_, piece| FETCHED.fetch_add(piece.len(), SeqCst) < usize::MAX)));
        service.start(&["--state=s3://test/tails"]);
        let id = log_much(&service);
        FETCHED.store(0, SeqCst);
        assert!(tail(&service, &id, "tail=20&name=long").ends_with("999999\n1000000\n"));
        assert!(FETCHED.load(SeqCst) < 2_500_000, "{FETCHED:?}");
    });
}
