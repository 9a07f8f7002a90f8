//! Runs a test with an environment of its own.

use std::process::Command;

/// Settings come from the environment, so each test runs again in a process of its own. That one is given little
/// else, and so no real keys or proxies.
pub fn in_own_process<T>(set_up: impl FnOnce() -> (T, Vec<(&'static str, String)>), test: impl FnOnce()) -> Option<T> {
    const INSIDE: &str = "OFFSHOOT_TEST_INSIDE";
    if std::env::var_os(INSIDE).is_some() {
        test();
        return None;
    }
    let (servers, settings) = set_up();
    let name = std::thread::current().name().unwrap().to_owned();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([&name, "--exact", "--include-ignored"]).env_clear().env(INSIDE, "1").envs(settings);
    command
        .envs(std::env::vars_os().filter(|(name, _)| name == "PATH" || name.to_string_lossy().starts_with("CARGO_")));
    let local = tempfile::tempdir().unwrap();
    let output = command.env(offshoot_storage::LOCAL_STATE_VARIABLE, local.path()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
    Some(servers)
}
