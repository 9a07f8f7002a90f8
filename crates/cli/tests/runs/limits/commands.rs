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
