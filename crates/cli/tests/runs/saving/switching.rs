//! Deployments that switch between releases, by a link or by swapping folders.

use super::shell;
use crate::support::*;

/// Runs a body in which `turned` turns `next` from `v1` to `v2`, once `v1/first` has appeared.
fn turning(folder: &Folder, body: &str) -> Ended {
    shell(folder, "mkdir v1 v2; echo old | tee v1/{config,log}; ln -s v1 next");
    let turn = r#"let first = bytes("1\n") | write("next/first")
        let turned = sh('''sleep 0.5; ln -sfn v2 "$LC_TEST_FOLDER/next"''', after: [first])"#;
    folder.start_body(&format!("{turn}\n{body}"), "").exits()
}

#[test]
fn a_sink_does_not_clash_with_where_its_link_led_before_the_step_that_it_waits_for() {
    let folder = Folder::new();
    let body = r#"read("v1/config") | write("next/config", after: [turned])
        read("v1/log") | append("next/log", after: [turned])
        bytes("{first}\n") | write("next/first", after: [turned])"#;
    assert_eq!(turning(&folder, body).status, "succeeded");
    assert_eq!(shell(&folder, "cat v1/* v2/* | xargs"), "old 1 old old 2 old");
}

#[test]
fn such_a_sink_still_clashes_with_where_its_link_leads_in_the_end() {
    for (other, words) in
        [(r#"read("v2/config") | count()"#, "reads and writes"), (r#"bytes("a") | write("v2/config")"#, "twice")]
    {
        let folder = Folder::new();
        shell(&folder, "mkdir v1 v2; echo old > v2/config; ln -s v2 next");
        let body = format!(r#"let other = {other}; bytes("b") | write("next/config", after: [other])"#);
        folder.start_body(&body, "").ends("failed").assert_says(words);
        assert_ne!(folder.text("v2/config"), "b");
    }
}

#[test]
fn a_deployment_may_swap_its_folder_with_that_of_an_earlier_run() {
    let program = r#"treatment main(version: String) {
        let files = sh("echo $V > index; ln -s index link", env: { V: version }, keep: ["index", "link"]).files
        let swap = '''cd "$LC_TEST_FOLDER"; mkdir -p live; mv live was; mv staging live; mv was staging'''
        exec(["sh", "-ec", swap], after: [files | write_files("staging")], once: true)
    }"#;
    let folder = Folder::new();
    for version in ["1", "2", "3"] {
        folder.run(program, &format!("version={version}"));
    }
    assert_eq!(shell(&folder, "cat staging/link live/link | xargs"), "2 3");
}
