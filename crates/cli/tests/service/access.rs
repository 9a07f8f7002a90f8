//! What a token or a run gets, and what stays of a secret.

use crate::replicas::with_shared;
use crate::support::{Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};

const ANA: &str = "the-token-of-ana ana build\n";
const BOB: &str = "the-token-of-bob bob media\n";
const LONE: &str = "the-token-of-lone build\n";

fn start(tokens: &[&str], options: &[&str]) -> Service {
    let mut service = Service::stopped();
    service.environment.push(("API_TOKEN", "the service's own".into()));
    list(&service, tokens);
    service.start(&[&["--token-file=tokens"], options].concat());
    service
}

fn list(service: &Service, tokens: &[&str]) {
    service.write("tokens.new", &tokens.concat());
    service.shell("mv tokens.new tokens");
}

fn submit(service: &Service, who: &str, secret: &str, code: u16) -> Value {
    let files = json!({ "p.flow": "treatment main(key: Option<Secret>) { sh(''':''', env: { KEY: key }) }" });
    let request = service.anonymous(Method::POST, "/v1/runs").bearer_auth(format!("the-token-of-{who}"));
    answer(request.json(&json!({ "program": "p.flow", "files": files, "parameters": { "key": secret } })), code)
}

#[test]
fn a_second_team_needs_the_operators_choice_at_the_start_and_later() {
    let mut service = start(&[ANA], &[]);
    list(&service, &[BOB, ANA]);
    assert_contains(submit(&service, "bob", "", 403), "--isolate");
    submit(&service, "ana", "", 201);
    service.kill();
    assert_contains(service.command(&["serve", "--token-file=tokens", "--listen=127.0.0.1:0"], 2).1, "--isolate");
    service.start(&["--token-file=tokens", "--teams-trust-each-other"]);
    submit(&service, "bob", "", 201);
}

#[test]
fn a_lone_token_never_becomes_the_team_that_had_its_name() {
    let mut service = start(&[ANA, LONE], &[]);
    service.kill();
    list(&service, &[LONE]);
    service.start(&["--token-file=tokens"]);
    assert_eq!(submit(&service, "lone", "", 201)["team"], "build (alone)");
}

#[test]
fn a_new_team_gets_a_lone_tokens_name_only_if_that_token_joins_it() {
    let service = start(&[LONE], &[]);
    list(&service, &[ANA, LONE]);
    assert_contains(submit(&service, "ana", "", 403), "TOKEN build build");
    assert_eq!(submit(&service, "lone", "", 201)["team"], "build");
    list(&service, &[ANA, "the-token-of-lone build build"]);
    assert_eq!(submit(&service, "ana", "", 201)["team"], "build");
}

#[test]
fn a_run_gets_a_secret_of_the_services_only_if_its_team_is_allowed_that_one() {
    assert_contains(submit(&start(&[ANA], &[]), "ana", "env:API_TOKEN", 422), "--allow-secret");
    let service = start(&[ANA, BOB], &["--teams-trust-each-other", "--allow-secret=build=env:API_TOKEN"]);
    let by_path = format!("file:{}", service.path("tokens").display());
    for (who, secret) in [("bob", "env:API_TOKEN"), ("ana", "env:PATH"), ("ana", &by_path), ("ana", "file:../lock")] {
        assert_contains(submit(&service, who, secret, 422), "--allow-secret");
    }
    service.write(".offshoot/service/token", "the-token-of-ana");
    service.expect(submit(&service, "ana", "env:API_TOKEN", 201)["id"].as_str().unwrap(), "succeeded");
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn replicas_that_copied_the_default_token_follow_its_withdrawal() {
    with_shared(|shared| {
        let (first, second) = (shared.replica(&[]), shared.replica(&[]));
        assert_eq!(first.token(), second.token());
        first.shell("echo the-token-that-replaces-it > new; mv new .offshoot/service/token");
        eventually("the copy to follow", || (second.token() == first.token()).then_some(()));
        assert_eq!(shared.replica(&[]).token(), first.token());
    });
}

#[test]
fn a_secret_that_a_command_passed_on_leaves_the_state_when_the_run_succeeds() {
    const SECRET: &str = "made-up-token-4711";
    const PROGRAM: &str = r#"treatment main(token: Secret, here: String) {
        let login = sh('''echo >> "$H/starts"; echo "$T" > rc''', env: { T: token, H: here }, keep: ["rc"])
        sh('''test -s rc''', files: login.files, once: true, after: [login])
    }"#;
    let mut place = Service::stopped();
    place.write("p.flow", PROGRAM);
    place.environment.push(("API_TOKEN", SECRET.into()));
    let here = format!("here={}", place.path("").display());
    place.command(&["run", "p.flow", "token=env:API_TOKEN", &here, "--state=state"], 0);
    assert_eq!(place.shell(&format!("grep -rl {SECRET} state || :")), "");
    // As if the root had died before it recorded its ending.
    place.shell("rm state/outcome.json");
    assert_contains(place.command(&["resume", "state"], 0).1, "already succeeded");
    assert_eq!(place.read("starts"), "\n");
}
