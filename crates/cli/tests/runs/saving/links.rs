//! Hard and symbolic links that `write_files` saves over older ones.

use super::{GATE, as_a_user, shell, write_main};
use crate::support::namespace::isolated;
use crate::support::*;

#[test]
fn a_hard_link_that_comes_before_its_first_name_is_not_linked_to_the_old_file() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#"read_files("in/*") | sort_by(f => to_int(f.path)) | write_files("out")"#);
    let script = "umask 022; mkdir in out; echo hi | tee in/10 out/10 > out/9; chmod 755 in/10; ln in/10 in/9
        offshoot run main.flow; stat -c %a out/9; offshoot run main.flow";
    assert_eq!(shell(&folder, script), "755");
}

#[test]
fn an_old_link_that_was_given_to_another_owner_is_still_replaced() {
    let folder = Folder::new();
    write_main(
        &folder,
        "main.flow",
        &format!(r#"sh('''{GATE}; ln -s two link''', keep: ["link"]).files | write_files("out")"#),
    );
    let script = "mkdir out; ln -s one out/link; offshoot run main.flow --state state && exit 1
        chown -h $(id -u) out/link; touch go; offshoot resume state; readlink out/link";
    assert_eq!(shell(&folder, script), "two");
}

#[test]
fn a_restored_folder_does_not_replace_its_runs_link() {
    let folder = Folder::new();
    let made = format!(r#"sh('''{GATE}; ln -s $(cat "$LC_TEST_FOLDER/go") link''', keep: ["link"])"#);
    write_main(&folder, "main.flow", &format!(r#"{made}.files | write_files("out")"#));
    let script =
        "offshoot run main.flow --state state && exit 1; cp -a state backup; echo one > go; offshoot resume state
        echo two > go; offshoot resume backup --again write_files --lease 1s || echo $?; readlink out/link";
    assert_eq!(shell(&folder, script), "4\none");
}

#[test]
fn a_run_notices_that_another_has_replaced_its_link() {
    let program = r#"treatment main(version: String) {
        let app = sh("ln -s app-$V app", env: { V: version }, keep: ["app"]).files | write_files("out")
        sh("hold $V; echo $V", env: { V: version }, after: [app]) | write("out/version")
    }"#;
    let folder = Folder::new();
    let mut slow = folder.start(program, "version=1");
    slow.until_held("1", 1);
    folder.release("2");
    assert_eq!(folder.start(program, "version=2").exits().status, "succeeded");
    folder.release("1");
    slow.ends("failed").assert_says("another run has replaced");
    assert_eq!(shell(&folder, "readlink out/app; cat out/version"), "app-2\n2");
}

#[test]
fn a_hard_link_does_not_open_a_private_file_that_it_replaces() {
    for reader in ["", "| sort_by(f => f.path)"] {
        let folder = Folder::new();
        write_main(&folder, "main.flow", &format!(r#"read_files("in/*") {reader} | write_files("out")"#));
        let script =
            "umask 022; mkdir in out; echo new > in/a; ln in/a in/b; ln in/a in/c; echo old | tee out/b > out/c
            chmod 600 out/b; offshoot run main.flow; stat -c %a:%h out/* | xargs; cat out/b";
        assert_eq!(shell(&folder, script), "644:2 600:1 644:2\nnew");
    }
}

#[test]
fn replacing_an_old_output_that_is_a_link_to_a_source_does_not_change_that() {
    let folder = Folder::new();
    let body = format!(r#"sh('''{GATE}''', after: [read_files("in/*") | write_files("out")])"#);
    write_main(&folder, "main.flow", &body);
    let script = "mkdir in; echo a > in/a; cp -al in out; offshoot run main.flow --state state && exit 1; touch go
        cp -a state backup; offshoot resume state; echo b > in/a; offshoot resume backup 2>&1 | grep -c '^error.*has changed'";
    assert_eq!(shell(&folder, script), "1");
}

fn linked_pair() -> String {
    format!(r#"sh('''{GATE}; echo new > a; ln a b''', keep: ["*"]).files | write_files("disk/out")"#)
}

const OLD_PAIR: &str = "mkdir -p disk/out; echo old > disk/out/a; ln disk/out/a disk/out/b";
const RESUMED: &str = "offshoot run main.flow --state state && exit 1; touch go; offshoot resume state; cat disk/out/*";

#[test]
#[ignore = "needs root and nftables"]
fn a_resumed_run_replaces_both_old_names_on_a_disk_with_no_attributes() {
    isolated(|_, folder| {
        write_main(folder, "main.flow", &linked_pair());
        assert_eq!(shell(folder, &format!("mkdir disk; mount -t ramfs ramfs disk; {OLD_PAIR}; {RESUMED}")), "new\nnew");
    });
}

#[test]
#[ignore = "needs root"]
fn a_resumed_run_replaces_both_old_names_of_a_file_that_it_may_not_read() {
    assert_eq!(as_a_user(&linked_pair(), &format!("{OLD_PAIR}; chmod 200 disk/out/a; {RESUMED}")), "new\nnew");
}

#[test]
#[ignore = "needs root and nftables"]
fn a_hard_link_on_a_volume_below_the_folder_takes_no_room() {
    isolated(|namespace, folder| {
        let content = folder.input("in/volume/a", 6 * MIB);
        shell(folder, "ln in/volume/a in/volume/b; mkdir out");
        namespace.mount_small_disk(folder, "out/volume", 8);
        folder.start_body(r#"read_files("in/**") | write_files("out")"#, "").succeeds();
        assert_same(&folder.read("out/volume/b"), &content);
        assert_eq!(shell(folder, "stat -c %h out/volume/b"), "2");
    });
}

#[test]
#[ignore = "needs root, nftables and strace"]
fn a_copy_that_stands_for_a_hard_link_is_synced_before_it_is_named() {
    isolated(|namespace, folder| {
        write_main(folder, "main.flow", r#"read_files("in/**") | write_files("out")"#);
        shell(folder, "mkdir -p in/bin out; echo it > in/bin/tool; ln in/bin/tool in/tool");
        namespace.mount_small_disk(folder, "out/bin", 8);
        shell(folder, "strace -f -y -qq -s 999 -o calls -e trace=/^rename,fsync \"$OFFSHOOT\" run main.flow");
        let calls = folder.text("calls");
        let (before, naming) = calls.split_at(calls.find("/out/tool\"").unwrap());
        let copy = before.rsplit('"').nth(2).unwrap().rsplit('/').next().unwrap();
        assert!(
            before.lines().any(|call| call.contains("fsync(") && call.contains(&format!("/{copy}>"))),
            "{before}{naming}"
        );
        assert_eq!(folder.text("out/tool"), "it\n");
    });
}
