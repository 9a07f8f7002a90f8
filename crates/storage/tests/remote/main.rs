//! Object storage and the web, against real servers on loopback.

#[path = "../harness/mod.rs"]
mod harness;
mod objects;
mod scripted;
mod seaweed;
mod state;
mod web;

use harness::assert_fails;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::process::Command;

/// Settings come from the environment, so each test runs again in a process of its own. That one is given nothing
/// else, and so no real keys or proxies.
fn in_own_process<T>(set_up: impl FnOnce() -> (T, Vec<(&'static str, String)>), test: impl FnOnce()) -> Option<T> {
    const INSIDE: &str = "OFFSHOOT_TEST_INSIDE";
    if std::env::var_os(INSIDE).is_some() {
        test();
        return None;
    }
    let (servers, settings) = set_up();
    let name = std::thread::current().name().unwrap().to_owned();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([&name, "--exact", "--include-ignored"]).env_clear().env(INSIDE, "1").envs(settings);
    let local = tempfile::tempdir().unwrap();
    let output = command.env(offshoot_storage::LOCAL_STATE_VARIABLE, local.path()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
    Some(servers)
}

#[test]
fn without_keys_nothing_is_asked_of_anyone() {
    // Every plain HTTP request would go through this proxy, whatever its address.
    let set_up = || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        (listener, ["AWS_ENDPOINT_URL", "ALL_PROXY"].map(|name| (name, url.clone())).to_vec())
    };
    let listener = in_own_process(set_up, || {
        let engine = harness::Engine::detached();
        for name in ["read", "read_files", "write", "write_files"] {
            assert_fails(engine.start(name, 1, &["s3://bucket/key"], None), "AWS_SECRET_ACCESS_KEY");
        }
        assert_fails(offshoot_storage::outputs("s3://bucket/state".as_ref()), "AWS_SECRET_ACCESS_KEY");
        assert_fails(engine.start("read", 1, &["s3://a@b/key"], None), "s3://BUCKET/KEY");
    });
    if let Some(listener) = listener {
        listener.set_nonblocking(true).unwrap();
        assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}
