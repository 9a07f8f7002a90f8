//! What can be done with a run's id.

use crate::replicas::with_shared;
use crate::support::{Process, Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};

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
