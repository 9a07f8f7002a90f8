//! Many people share one service.

use crate::support::{Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};

const TOKENS: &str = "the-token-of-ana ana build  # joined in May\r\nthe-token-of-björn-is-not-ascii\r\n";
const TEAMS: &str = "the-token-of-ana ana build\nthe-token-of-bob bob build\nthe-token-of-cleo Cléo\n";

fn start(options: &[&str]) -> Service {
    let mut service = Service::stopped();
    service.write("tokens", TEAMS);
    // The helpers of the tests ask with this one.
    service.write(".offshoot/service/token", "the-token-of-ana");
    service.start(&[&["--token-file", "tokens"], options].concat());
    service
}

fn submit_as(service: &Service, who: &str, name: &str, code: u16) -> Value {
    let request = service.anonymous(Method::POST, "/v1/runs").bearer_auth(format!("the-token-of-{who}"));
    answer(request.json(&service.submission(name)), code)
}

fn id(run: &Value) -> &str {
    run["id"].as_str().unwrap()
}

#[test]
fn tokens_name_a_runs_owner_and_change_without_a_restart() {
    let service = start(&["--concurrency", "0"]);
    let owner = |run: Value| format!("{} {}", run["owner"], run["team"]);
    assert_eq!(owner(submit_as(&service, "bob", "a", 201)), r#""bob" "build""#);
    assert_eq!(owner(submit_as(&service, "cleo", "a", 201)), r#""Cléo" "Cléo""#);
    submit_as(&service, "a-newcomer", "a", 401);

    service.write("tokens", &format!("{TOKENS}the-token-of-a-newcomer"));
    submit_as(&service, "bob", "a", 401);
    assert_eq!(owner(submit_as(&service, "ana", "a", 201)), r#""ana" "build""#);
    assert_contains(owner(submit_as(&service, "a-newcomer", "a", 201)), "token-");
    let log = service.read("service.log");
    assert!(log.contains("line 2") && !log.contains("the-token-of"), "{log}");
}

#[test]
fn teams_take_turns_and_a_full_queue_still_takes_a_teams_share() {
    let mut service = start(&["--concurrency", "0", "--queue", "4"]);
    let mut runs = Vec::new();
    for (who, name) in [("ana", "a1"), ("ana", "a2"), ("bob", "a3"), ("ana", "a4"), ("cleo", "c1"), ("cleo", "c2")] {
        runs.push((submit_as(&service, who, name, 201), name));
    }
    submit_as(&service, "bob", "refused", 429);
    submit_as(&service, "cleo", "refused", 429);
    service.kill();
    service.start(&["--token-file", "tokens", "--concurrency", "1"]);
    let started_at = |(run, name): &(Value, &str)| service.expect_output(id(run), name)["started_at"].as_f64().unwrap();
    runs.sort_by(|one, other| started_at(one).total_cmp(&started_at(other)));
    assert_eq!(Vec::from_iter(runs.iter().map(|(_, name)| *name)), ["a1", "c1", "a2", "c2", "a3", "a4"]);
}

#[test]
fn a_team_keeps_to_its_limit_while_others_pass_it() {
    let service = start(&["--team-concurrency", "1", "--team-concurrency", "Cléo=2"]);
    let runs = [("ana", "a1"), ("bob", "a2"), ("cleo", "c1"), ("cleo", "c2"), ("cleo", "c3")].map(|(who, name)| {
        service.write(&format!("{name}.hold"), "");
        (submit_as(&service, who, name, 201), name)
    });
    ["a1", "c1", "c2"].into_iter().for_each(|name| service.await_starts(name, 1));
    let statuses = runs.each_ref().map(|(run, _)| service.get(&format!("/v1/runs/{}", id(run)))["status"].clone());
    assert_eq!(statuses, ["running", "queued", "running", "running", "queued"]);
    runs.iter().for_each(|(_, name)| service.release(name));
    runs.iter().for_each(|(run, name)| _ = service.expect_output(id(run), name));
}

#[test]
fn no_run_has_more_than_the_operators_caps() {
    let service = Service::new(&["--memory-max", "64MiB", "--spool-max", "1MiB"]);
    let program = r#"treatment main() { let kept = random_bytes(300MB) | exec(["cat"]); kept | exec(["wc"], once: true, beside: [kept]) }"#;
    service.write("p.flow", program);
    assert_contains(service.command(&["submit", "p.flow", "--memory", "65MiB"], 2).1, "--memory-max");
    let mut submission = service.submission("a");
    submission["options"] = json!({ "spool": "2MiB" });
    assert_contains(answer(service.request(Method::POST, "/v1/runs").json(&submission), 422), "--spool-max");
    // The default of 50GiB would hold it.
    assert_contains(service.command(&["submit", "p.flow", "--wait"], 5).1, "--spool");
}

#[test]
fn a_submitters_secret_reaches_its_commands_and_goes_once_the_run_succeeds() {
    const SECRET: &str = "s3cret-of-the-submitter";
    let mut service = Service::stopped();
    service.environment.push(("SHARED", "of the service".into()));
    service.start(&["--allow-secret=env:SHARED"]);
    service.environment = vec![("MINE", SECRET.into())];
    let program = r#"treatment main(mine: Secret, key: Secret, shared: Secret, gate: String) {
        sh('''echo "$A" >&2; [ -e "$GATE" ] && echo "$A/$B/$C" | rev''', env: { A: mine, B: key, C: shared, GATE: gate })
            | stdout()
    }"#;
    service.write("p.flow", program);
    service.write("key.txt", "\u{feff}a key\r\n");
    let gate = format!("gate={}", service.path("gate").display());
    let words = ["submit", "p.flow", "mine=env:MINE", "key=file:key.txt", "shared=env:SHARED", &gate];
    let (id, said) = service.command(&words, 0);
    assert!(said.contains("env:SHARED") && !said.contains("env:MINE"), "{said}");
    service.expect(id.trim(), "failed");

    service.environment.clear();
    std::fs::remove_file(service.path("key.txt")).unwrap();
    service.write("gate", "");
    let (printed, said) = service.command(&["submit", "--resume", id.trim(), "--wait"], 0);
    assert_eq!(printed.trim().chars().rev().collect::<String>(), format!("{SECRET}/a key/of the service"));
    assert!(!said.contains(SECRET), "{said}");
    let holders = || std::process::Command::new("grep").args(["-rl", SECRET]).arg(service.path(".offshoot")).output();
    eventually("the secret to go", || holders().unwrap().stdout.is_empty().then_some(()));
}

#[test]
fn a_team_shares_cached_results_and_no_other_team_gets_them() {
    const PROGRAM: &str = r#"treatment main() { sh('''date +%s%N''', cache: true) on engine() | write("made") }"#;
    let service = start(&[]);
    let made_for = |who| {
        let submission = json!({ "program": "a.flow", "files": { "a.flow": PROGRAM }, "directory": service.path("") });
        let request = service.anonymous(Method::POST, "/v1/runs").bearer_auth(format!("the-token-of-{who}"));
        service.expect(id(&answer(request.json(&submission), 201)), "succeeded");
        service.read("made")
    };
    let [ana, cleo, bob] = ["ana", "cleo", "bob"].map(made_for);
    assert!(ana == bob && ana != cleo, "{ana} {bob} {cleo}");
}

#[test]
fn a_team_reads_lists_and_drops_only_its_own_scopes() {
    let service = start(&[]);
    service.write("p.flow", r#"treatment main() { sh("date +%s%N", cache: true) | stdout() }"#);
    let made_for = |(who, scopes): (&str, &str)| {
        service.write("own", &format!("the-token-of-{who}"));
        service
            .command(&Vec::from_iter("submit p.flow --wait --token-file own".split(' ').chain(scopes.split(' '))), 0)
            .0
    };
    let reader = "--cache-scope pr --cache-from main";
    let [main, read, apart, foreign] =
        [("ana", "--cache-scope main"), ("bob", reader), ("bob", "--cache-scope pr"), ("cleo", reader)].map(made_for);
    assert!(read == main && apart != main && foreign != main && foreign != apart, "{main} {read} {apart} {foreign}");

    let ids_of = |who: &str| {
        service.write("own", &format!("the-token-of-{who}"));
        let (listed, _) = service.command(&["cache", "list", "--token-file", "own"], 0);
        Vec::from_iter(listed.lines().skip(1).map(|line| line.split(' ').next().unwrap().to_owned()))
    };
    let as_cleo = service.anonymous(Method::POST, "/v1/cache/drop").bearer_auth("the-token-of-cleo");
    assert_eq!(answer(as_cleo.json(&json!({ "ids": ids_of("ana") })), 200)["bytes"], 0);
    assert_eq!([ids_of("cleo").len(), ids_of("ana").len()], [1, 2]);
    service.command(&["cache", "drop", "--scope", "pr", "--token-file", "own"], 0);
    assert_eq!([("bob", reader), ("cleo", reader)].map(made_for), [main, foreign]);
}

#[test]
fn a_teams_backlog_on_the_engines_lets_another_team_in() {
    let service = start(&["--concurrency", "4", "--capacity", "1"]);
    let order = service.path("order");
    service.write("order.hold", "");
    let submit = |who: &str, name: &str| {
        let script = format!("echo {name} >> '{0}'; while [ -e '{0}.hold' ]; do sleep 0.05; done", order.display());
        service.write("p.flow", &format!("treatment main() {{ sh('''{script}''') on engine() }}"));
        service.write("own", &format!("the-token-of-{who}"));
        service.command(&["submit", "p.flow", "--token-file", "own"], 0).0.trim().to_owned()
    };
    let mut runs = vec![submit("ana", "a1")];
    eventually("the first start", || order.exists().then_some(()));
    for (who, name) in [("ana", "a2"), ("bob", "a3"), ("cleo", "c1")] {
        let id = submit(who, name);
        let status = || service.request(Method::GET, &format!("/v1/runs/{id}/status")).send().ok()?.text().ok();
        eventually("its wait", || status().filter(|status| status.contains("all are in use")));
        runs.push(id);
    }
    service.release("order");
    runs.iter().for_each(|id| _ = service.expect(id, "succeeded"));
    assert_eq!(service.read("order"), "a1\nc1\na2\na3\n");
}
