//! The page, and `offshoot view`.

use crate::support::{Process, Service, answer, assert_contains};
use reqwest::Method;
use std::process::Command;

#[test]
fn view_serves_one_run_to_the_holder_of_its_address() {
    let mut viewer = Service::stopped();
    viewer.write("p.flow", "treatment main() { \"x\" | bytes() | write(\"out\") }");
    assert_contains(viewer.command(&["view", "state"], 2).1, "holds no run");
    viewer.command(&["run", "p.flow", "--state", "state"], 0);
    let (_process, address) = Process::announced(&mut viewer.offshoot(&["view", "state"]));
    let (url, token) = address.split_once("/#token=").unwrap();
    viewer.url = url.into();

    let page = viewer.anonymous(Method::GET, "/").send().unwrap().error_for_status().unwrap();
    assert_contains(page.headers()["content-security-policy"].to_str().unwrap(), "default-src 'none'");
    answer(viewer.anonymous(Method::GET, "/v1/runs"), 401);
    let ask = |method, path, code| answer(viewer.anonymous(method, path).bearer_auth(token), code);
    assert_eq!(ask(Method::GET, "/v1/runs", 200)["runs"][0]["status"], "succeeded");
    assert_contains(ask(Method::GET, "/v1/runs/run/graph", 200), "write");
    ask(Method::POST, "/v1/runs/run/resume", 403);
}

#[test]
#[ignore = "needs Chromium, Node.js and the packages that crates/service/web/check.sh installs"]
fn the_page_works_in_a_real_browser() {
    in_browser("browser.js");
}

pub fn in_browser(script: &str) {
    let script = format!("../service/web/tests/{script}");
    let output = Command::new("node").arg(script).env("OFFSHOOT", crate::places::binary()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
