//! A pipeline's history, and usage that agrees with `/metrics` and with the runs' own events.

use crate::replicas::{await_take_over, with_shared};
use crate::shared_state::lose;
use crate::support::{Service, answer, assert_contains, eventually};
use reqwest::Method;
use serde_json::{Value, json};

/// It needs two kinds of engine, and none of the service's paths.
const TWO_KINDS: &str = r#"treatment main(gate: String) {
    let small = sh("echo small") on engine()
    let big = sh('''
        echo >> "$GATE.starts"; while [ -e "$GATE.hold" ]; do sleep 0.05; done; [ ! -e "$GATE.fail" ]
    ''', env: { GATE: gate, WORD: small | text() }, freeze: false) on engine(tags: ["big"])
}"#;

pub fn metric(service: &Service) -> f64 {
    let metrics = service.text("/metrics");
    let metric = metrics.lines().find_map(|line| line.strip_prefix(r#"offshoot_engine_seconds_total{state="used"} "#));
    metric.unwrap().parse().unwrap()
}

fn usage(service: &Service, query: &str) -> Vec<Value> {
    service.get(&format!("/v1/usage?{query}"))["usage"].as_array().unwrap().clone()
}

fn sum(usage: &[Value]) -> f64 {
    usage.iter().map(|row| row["engine_seconds"].as_f64().unwrap()).sum()
}

fn events(service: &Service, id: &str, name: &str) -> Vec<Value> {
    let text = service.text(&format!("/v1/runs/{id}/events"));
    text.lines().flat_map(serde_json::from_str::<Value>).filter(|event| event["event"] == name).collect()
}

/// Returns once the run has recorded time on its second kind of engine.
fn begin(service: &Service) -> String {
    service.write("a.hold", "");
    let parameters = json!({ "gate": service.path("a") });
    let id = service.submit(&json!({ "program": "p", "files": { "p": TWO_KINDS }, "parameters": parameters }));
    service.await_starts("a", 1);
    let has_big = |event: &Value| event["kinds"].to_string().contains("big");
    eventually("its engines' time", || events(service, &id, "engine_time").iter().any(has_big).then_some(()));
    id
}

/// Gives the run's whole time, once the usage and the sum of these metrics are that too.
fn expect_agreement(services: &[&Service], id: &str) -> f64 {
    let total = events(services[0], id, "run_finished").last().unwrap()["engine_seconds"].as_f64().unwrap();
    let is_total = |seconds: f64| ((seconds - total).abs() < 1e-6).then_some(());
    eventually("the usage to agree with the run", || is_total(sum(&usage(services[0], "since=&until="))));
    eventually("the metrics to agree", || is_total(services.iter().map(|service| metric(service)).sum()));
    let mut kinds = Vec::from_iter(usage(services[0], "").iter().map(|row| row["kind"].as_str().unwrap().to_owned()));
    kinds.sort();
    assert_eq!(kinds, ["engine()", r#"engine(tags: ["big"])"#]);
    total
}

fn fail_and_resume(services: &[&Service], place: &Service, id: &str) -> f64 {
    place.await_starts("a", 2);
    place.write("a.fail", "");
    place.release("a");
    services[0].expect(id, "failed");
    let before = expect_agreement(services, id);

    std::fs::remove_file(place.path("a.fail")).unwrap();
    let resumed_at = services[0].order(id, "resume", 200)["queued_at"].as_f64().unwrap();
    services[0].expect(id, "succeeded");
    let total = expect_agreement(services, id);
    assert!(total > before && (sum(&usage(services[0], &format!("until={resumed_at}"))) - before).abs() < 1e-6);
    assert!((sum(&usage(services[0], &format!("since={resumed_at}"))) + before - total).abs() < 1e-6);
    total
}

#[test]
fn usage_agrees_with_the_metric_through_a_death_and_a_resume_and_outlasts_its_run() {
    let mut service = Service::new(&[]);
    let id = begin(&service);
    offshoot_os::kill_process(service.root_pid(&id)).unwrap();
    let total = fail_and_resume(&[&service], &service, &id);
    assert_contains(answer(service.request(Method::GET, "/v1/usage?since=May"), 422), "Unix seconds");

    service.kill();
    service.start(&["--keep-for=1s"]);
    eventually("the run to expire", || (service.get("/v1/runs")["runs"] == json!([])).then_some(()));
    assert_eq!(service.get("/v1/history?pipeline=p")["runs"], json!([]));
    assert!((sum(&usage(&service, "")) - total).abs() < 1e-6);
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn usage_agrees_with_the_replicas_metrics_through_a_take_over_and_a_resume() {
    with_shared(|shared| {
        let mut first = shared.replica(&[]);
        let id = begin(&first);
        lose(&mut first, &id);
        let heir = shared.replica(&[]);
        await_take_over(&heir, &id);
        let other = shared.replica(&[]);
        fail_and_resume(&[&other, &heir], &first, &id);
    });
}

#[test]
#[ignore = "needs `weed` on PATH"]
fn a_service_that_takes_over_a_state_counts_none_of_its_earlier_endings() {
    crate::object_storage::seaweed::with_bucket(|| {
        let (first, heir) = (Service::new(&["--state=s3://test/counted-once"]), Service::new(&[]));
        let id = begin(&first);
        first.write("a.fail", "");
        first.release("a");
        let state = first.expect(&id, "failed")["state"].clone();
        expect_agreement(&[&first], &id);
        std::fs::remove_file(first.path("a.fail")).unwrap();
        let taken = answer(heir.request(Method::POST, "/v1/take-overs").json(&json!({ "state": state })), 201);
        let id = taken["id"].as_str().unwrap();
        heir.expect(id, "succeeded");
        let added = events(&heir, id, "run_finished").last().unwrap()["added_engine_seconds"].as_f64().unwrap();
        let counted = eventually("the metric", || Some(metric(&heir)).filter(|seconds| *seconds > 0.0));
        assert!((counted - added).abs() < 1e-6 && (sum(&usage(&heir, "")) - added).abs() < 1e-6, "{counted} {added}");
    });
}

#[test]
#[ignore = "needs `weed` on PATH"]
fn a_service_that_comes_back_counts_nothing_of_a_run_that_was_taken_from_it() {
    crate::object_storage::seaweed::with_bucket(|| {
        let options = ["--state=s3://test/counted-elsewhere"];
        let (mut first, heir) = (Service::new(&options), Service::new(&[]));
        let id = begin(&first);
        let state = first.get(&format!("/v1/runs/{id}"))["state"].clone();
        lose(&mut first, &id);
        first.release("a");
        let taken = answer(heir.request(Method::POST, "/v1/take-overs").json(&json!({ "state": state })), 201);
        let taken = taken["id"].as_str().unwrap();
        heir.expect(taken, "succeeded");
        expect_agreement(&[&heir], taken);
        first.start(&options);
        first.expect(&id, "failed");
        // Steps and usage are added up in one transaction.
        let has_steps = || first.get("/v1/history?pipeline=p").to_string().contains("small").then_some(());
        eventually("its events to be read", has_steps);
        assert_eq!(usage(&first, ""), [] as [Value; 0]);
    });
}

#[test]
#[ignore = "needs `weed`, `initdb` and `pg_ctl` on PATH"]
fn history_and_usage_move_with_their_queue() {
    with_shared(|shared| {
        let mut service = Service::new(&[]);
        let id = begin(&service);
        service.release("a");
        service.expect(&id, "succeeded");
        expect_agreement(&[&service], &id);
        let views = |service: &Service| ["/v1/usage", "/v1/history?pipeline=p"].map(|path| service.get(path));
        let before = views(&service);
        assert_eq!(before[1]["runs"][0]["id"], id);
        service.kill();
        shared.start(&mut service, &[]);
        assert_eq!(views(&service), before);
    });
}

#[test]
fn a_history_has_one_teams_runs_of_one_name_and_the_tests_that_differ_on_one_commit() {
    const TESTS: &str = r#"treatment main(failing: String, fluke: String) {
        let unit = sh('''
            for test in a b; do
                echo "<testcase name='$test'>$([ $test != "$FAILING$(cat "$FLUKE")" ] || echo '<failure/>')</testcase>"
            done | (echo '<testsuite>'; cat; echo '</testsuite>') > r.xml
        ''', env: { FAILING: failing, FLUKE: fluke }, reports: ["r.xml"])
    }"#;
    let mut service = Service::stopped();
    service.write(".offshoot/service/token", "the-token-of-ana ana\nthe-token-of-bob bob");
    service.start(&[]);
    // Only the first two are alike in their team, commit and parameters.
    let runs = [
        ("ana", "1", "", "a"),
        ("ana", "1", "", ""),
        ("ana", "2", "", "b"),
        ("bob", "2", "", ""),
        ("ana", "3", "", ""),
        ("ana", "3", "b", ""),
    ];
    let ids = runs.map(|(who, commit, failing, fluke)| {
        service.write("fluke", fluke);
        let parameters = json!({ "failing": failing, "fluke": service.path("fluke") });
        let labels = json!({ "commit": commit });
        let submission = json!({ "program": "p", "files": { "p": TESTS }, "parameters": parameters, "labels": labels });
        let request = service.anonymous(Method::POST, "/v1/runs").bearer_auth(format!("the-token-of-{who}"));
        let id = answer(request.json(&submission), 201)["id"].clone();
        service.expect(id.as_str().unwrap(), "succeeded");
        id
    });
    let is_whole = |history: &Value| (0..5).all(|at| history["runs"][at]["steps"]["unit/sh"]["attempts"] == 1);
    let history = eventually("the runs", || Some(service.get("/v1/history?pipeline=p")).filter(is_whole));
    let listed =
        |history: &Value| Vec::from_iter(history["runs"].as_array().unwrap().iter().map(|run| run["id"].clone()));
    assert_eq!(listed(&history), [5, 4, 2, 1, 0].map(|at| ids[at].clone()));
    let flaky =
        json!({ "name": "a", "command": "unit/sh", "commit": "1", "failed_in": [ids[0]], "passed_in": [ids[1]] });
    assert_eq!(history["flaky_tests"], json!([flaky]));

    let next = &service.get("/v1/history?pipeline=p&limit=4")["next"];
    let rest = service.get(&format!("/v1/history?pipeline=p&limit=4&before={next}"));
    assert_eq!((listed(&rest), &rest["next"]), (vec![ids[0].clone()], &Value::Null));
    answer(service.request(Method::GET, "/v1/history?pipeline=p&limit=0"), 422);
}

#[test]
#[ignore = "needs Chromium, Node.js and the packages that crates/service/web/check.sh installs"]
fn history_and_usage_are_shown_in_a_real_browser() {
    crate::page::in_browser("tallies.js");
}
