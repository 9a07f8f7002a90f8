//! What the operator lets any run do.

use crate::support::{Process, Service, assert_contains};

#[test]
fn a_run_gets_the_operators_defaults_and_is_held_to_the_limits() {
    let service =
        Service::new(&["--run-default=keep-going=true", "--run-limit=timeout=1s", "--run-limit=single=false"]);
    service.write(
        "endless.flow",
        r#"treatment main() { sh("false")
        sh("sleep 600") }"#,
    );
    let submit = |option, code| service.command(&["submit", "endless.flow", "--wait", option], code).1;
    assert_contains(submit("--timeout=1m", 2), "--timeout is over the service's --run-limit, which is 1s");
    assert_contains(submit("--single", 2), "--single is over");
    assert_contains(submit("--single=false", 5), "--timeout");
    assert_contains(service.command(&["serve", "--run-limit=cache-scope=a"], 2).1, "only a number");
}

#[test]
fn no_command_runs_on_the_root_even_if_its_run_was_accepted_before_that_was_forbidden() {
    let mut service = Service::stopped();
    service.write("fleet-token", "the-orchestrators-token");
    let words = ["orchestrator", "--backend=local", "--listen=127.0.0.1:0", "--token-file=fleet-token"];
    let (_orchestrator, url) = Process::announced(&mut service.offshoot(&words));
    service.write(
        "far.flow",
        r#"treatment main(gate: String) { sh("echo >> \"$G.starts\"", env: { G: gate }) on engine() }"#,
    );
    service.write(
        "near.flow",
        r#"treatment main() { sh("true") on engine() } treatment finally() { let tidy = sh("true") }"#,
    );
    service.start(&["--concurrency=0"]);
    let earlier = service.command(&["submit", "far.flow", &service.gate("a"), "--single"], 0).0;
    service.kill();

    service.start(&["--orchestrator", &url, "--orchestrator-token-file=fleet-token", "--no-local-commands"]);
    assert_contains(&service.expect(earlier.trim(), "failed")["message"], "--no-local-commands");
    assert_contains(service.command(&["submit", "far.flow", &service.gate("a"), "--single"], 2).1, "takes no --single");
    assert_contains(service.command(&["submit", "near.flow"], 2).1, "`finally/tidy/sh` needs an `on engine()`");
    assert_eq!(service.starts("a"), 0);
    service.command(&["submit", "far.flow", &service.gate("a"), "--wait"], 0);
    assert_eq!(service.starts("a"), 1);
}
