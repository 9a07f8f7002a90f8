//! Commands are held to what they asked for. The scenarios are a script, so that they also run under another kernel.

use crate::support::namespace::isolated;
use std::process::Command;

#[test]
#[ignore = "needs root and cgroups"]
fn commands_are_held_to_what_they_asked_for() {
    isolated(|_, _| {
        let output = Command::new("../../checks/limits/scenarios").arg(crate::places::binary()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    });
}

#[test]
fn a_run_from_before_limits_is_left_to_its_release() {
    for name in ["memory", "disk"] {
        let folder = tempfile::tempdir().unwrap();
        let stored = std::fs::read(format!("tests/service/released/runs-3/{name}/state/journal")).unwrap();
        std::fs::write(folder.path().join("journal"), &stored).unwrap();
        let output = Command::new(crate::places::binary()).arg("resume").arg(folder.path()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains("an engine's `memory` or `disk`"), "{said}");
        assert!(std::fs::read(folder.path().join("journal")).unwrap() == stored);
    }
}

#[test]
fn commands_that_start_together_get_none_of_each_others_pipes() {
    let body = r#"range(1500) | each(n => bytes("x") | exec(["ls", "/proc/self/fd"]), width: 32) | stdout()"#;
    // The fourth is the folder that it lists.
    assert!(crate::support::Folder::new().start_body(body, "").succeeds().text() == "0\n1\n2\n3\n".repeat(1500));
}
