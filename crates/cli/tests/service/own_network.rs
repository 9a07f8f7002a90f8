//! For tests with `--isolate`, which changes the firewall of the network that it runs in.

const IS_INSIDE: &str = "TEST_HAS_OWN_NETWORK";

/// Runs the current test again in a network that has only a loopback, and gives true once that has passed. In there it gives
/// false. It takes a process, since the tests of one share their store.
pub fn has_passed_inside() -> bool {
    if std::env::var_os(IS_INSIDE).is_some() {
        return false;
    }
    let mut again = std::process::Command::new("unshare");
    again.args(["--net", "sh", "-c", r#"ip link set lo up && exec "$@""#, "sh"]).env(IS_INSIDE, "1");
    again.arg(std::env::current_exe().unwrap()).args(["--ignored", "--exact", std::thread::current().name().unwrap()]);
    let output = again.stderr(std::process::Stdio::inherit()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
    true
}
