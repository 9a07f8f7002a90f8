//! Users whom a sign-in proxy names.

use crate::support::{Service, answer, assert_contains};
use reqwest::Method;
use reqwest::blocking::RequestBuilder;

const SECRET: &str = "the-secret-of-the-proxy";
const ANA: &str = "ana@example.test";
const ORIGIN: &str = "https://ci.example.test";
const OPTIONS: [&str; 5] = [
    "--user-header=X-User",
    "--proxy-secret-file=secret",
    "--user-file=users",
    "--public-url=https://ci.example.test/offshoot/",
    "--read-user-file=readers",
];

fn prepared() -> Service {
    let service = Service::stopped();
    service.write("secret", SECRET);
    service.write("users", &format!("{ANA} build # the first\n"));
    service.write("readers", "Cléo\n");
    service
}

fn started() -> Service {
    let mut service = prepared();
    service.start(&[&OPTIONS[..], &["--concurrency=0"]].concat());
    service
}

fn through_proxy(service: &Service, user: &str, method: Method, path: &str) -> RequestBuilder {
    service.anonymous(method, path).header("offshoot-proxy-secret", SECRET).header("x-user", user.as_bytes())
}

#[test]
fn a_name_counts_only_if_it_is_listed_and_comes_once_with_the_proxys_secret() {
    let service = started();
    let (bare, about) = (
        || service.anonymous(Method::GET, "/v1/about"),
        |user| through_proxy(&service, user, Method::GET, "/v1/about"),
    );
    let ana = answer(about(ANA).bearer_auth("what the proxy has from its provider"), 200);
    assert!(ana["name"] == ANA && ana["team"] == "build" && ana["may_write"] == true, "{ana}");
    assert_eq!(answer(about("Cléo"), 200)["may_write"], false);
    assert_contains(answer(about("bob"), 403), "--user-file");
    answer(about(ANA).header("x-user", "Cléo".as_bytes()), 403);
    answer(bare().header("x-user", ANA), 401);
    for wrong in ["", &SECRET[1..], &service.token()] {
        answer(bare().header("x-user", ANA).header("offshoot-proxy-secret", wrong), 401);
    }
    answer(bare().header("offshoot-proxy-secret", SECRET), 401);
    answer(bare().bearer_auth(ANA), 401);
    answer(bare().bearer_auth(SECRET), 401);
    assert_contains(&answer(about(ANA).bearer_auth(service.token()), 200)["name"], "token-");

    service.write("users", "bob build\ndan design\n");
    answer(about(ANA), 403);
    answer(about("bob"), 200);
    assert_contains(answer(about("dan"), 403), "--isolate");
    service.write("secret", "another-secret-of-the-proxy");
    answer(about("bob"), 401);
    assert!(!service.read("service.log").contains(SECRET));
}

#[test]
fn only_the_services_own_page_acts_for_a_user() {
    let service = started();
    let submit = |user| through_proxy(&service, user, Method::POST, "/v1/runs").json(&service.submission("a"));
    answer(submit(ANA), 403);
    for other in
        ["null", "http://ci.example.test", "https://ci.example.test:8443", "https://ci.example.test.test", &service.url]
    {
        answer(submit(ANA).header("origin", other), 403);
    }
    for site in ["same-site", "cross-site"] {
        answer(submit(ANA).header("origin", ORIGIN).header("sec-fetch-site", site), 403);
        answer(through_proxy(&service, ANA, Method::GET, "/v1/runs").header("sec-fetch-site", site), 403);
    }
    answer(submit("Cléo").header("origin", ORIGIN), 403);
    assert_eq!(service.get("/v1/runs")["runs"], serde_json::json!([]));
    let run = answer(submit(ANA).header("origin", ORIGIN).header("sec-fetch-site", "same-origin"), 201);
    assert!(run["owner"] == ANA && run["team"] == "build", "{run}");
}

#[test]
fn sign_in_is_off_unless_all_of_it_is_configured() {
    let mut service = prepared();
    let refusal = |options: &[&str]| service.command(&[&["serve", "--listen=127.0.0.1:0"], options].concat(), 2).1;
    for left_out in 0..4 {
        let mut options = OPTIONS[..4].to_vec();
        let (name, _) = options.remove(left_out).split_once('=').unwrap();
        assert_contains(refusal(&options).split("Usage").next().unwrap(), name);
    }
    service.write("secret", "short");
    assert_contains(refusal(&OPTIONS), "at least 16");
    service.write("secret", SECRET);
    service.write("users", "ana build\nbob design\n");
    assert_contains(refusal(&OPTIONS), "--isolate");
    service.write("users", "Ana Lopez build\n");
    assert_contains(refusal(&OPTIONS), "line 1");
    service.start(&[]);
    answer(through_proxy(&service, ANA, Method::GET, "/v1/about"), 401);
}

#[test]
#[ignore = "needs Chromium, Node.js and the packages that crates/service/web/check.sh installs"]
fn a_user_signs_in_through_a_proxy_in_a_real_browser() {
    crate::page::in_browser("sign-in.js");
}
