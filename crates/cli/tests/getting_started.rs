//! Types the getting-started page into a shell, and compares what is printed.
#![cfg(target_os = "linux")]

mod places;

use std::process::Command;

const PAGE: &str = include_str!("../../../docs/getting-started.md");

fn blocks(language: &str) -> impl Iterator<Item = &'static str> {
    PAGE.split("```").skip(1).step_by(2).filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

#[test]
fn every_command_prints_what_the_page_shows() {
    let folder = tempfile::tempdir().unwrap();
    for program in blocks("flow") {
        let name = program.lines().next().unwrap().strip_prefix("# ").unwrap();
        std::fs::write(folder.path().join(name), program).unwrap();
    }
    let installed = places::built();
    let path = format!("{}:{}", installed.display(), std::env::var("PATH").unwrap());
    let transcript = format!("\n{}", blocks("console").collect::<String>());
    let steps: Vec<_> = transcript.split("\n$ ").skip(1).collect();
    assert!(!steps.is_empty());
    for step in steps {
        let (line, shown) = step.split_once('\n').unwrap_or((step, ""));
        let mut shell = Command::new("timeout");
        let output = shell.args(["120", "sh", "-c", line]).env("PATH", &path).current_dir(&folder).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(String::from_utf8_lossy(&output.stdout).trim_end(), shown.trim_end(), "{line}");
    }
}
