//! Outputs and state on file systems that can do less than the usual one.

use crate::support::namespace::isolated;
use crate::support::*;
use std::os::unix::fs::symlink;

#[track_caller]
fn shell(folder: &Folder, script: &str) {
    let output = folder.command("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
#[ignore = "needs root and nftables"]
fn a_tree_reaches_the_volumes_below_its_folder_or_shows_nothing() {
    isolated(|namespace, folder| {
        let names = ["a", "bound/b", "video/deep/v", "video/old", "z"];
        names.iter().for_each(|name| drop(folder.input(&format!("in/{name}"), 3 * MIB)));
        symlink("old", folder.path("in/video/link")).unwrap();
        shell(folder, "mkdir -p out/bound behind; mount --bind behind out/bound");
        namespace.mount_small_disk(folder, "out/video", 4);
        folder.write("out/video/old", "old");
        let state =
            folder.start_body(r#"read_files("in/**") | tar() | exec(["cat"]) | untar() | write_files("out")"#, "");
        let state = state.ends("over_limit").state;
        assert!(!folder.has("out/a") && folder.status(&state)["outputs"][0]["complete"] == false);
        assert_eq!(folder.text("out/video/old"), "old");

        namespace.resize_disk(folder, "out/video", 16);
        folder.resume(&state, "").succeeds();
        assert_eq!((folder.files("out"), folder.leftovers()), (folder.files("in"), Vec::new()));
        for name in names.into_iter().chain(["video/link"]) {
            assert_same(&folder.read(&format!("out/{name}")), &folder.read(&format!("in/{name}")));
        }
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn what_no_rename_could_write_is_refused_before_anything_is_acknowledged() {
    isolated(|_, folder| {
        shell(folder, "mkdir -p out/locked; echo old | tee one > out/mounted; mount --bind one out/mounted");
        shell(folder, "mount -t tmpfs -o ro tmpfs out/locked");
        for (name, cause) in [("mounted", "mounted by itself"), ("locked/new/file", "Read-only")] {
            let body =
                format!(r#"concat(sh('''echo''') | file("a"), sh('''echo''') | file("{name}")) | write_files("out")"#);
            let ended = folder.start_body(&body, "").ends("failed");
            assert_eq!(folder.status(&ended.assert_says(cause).state)["outputs"][0]["complete"], false);
        }
        folder
            .start_body(r#""x" | bytes() | write("out/mounted")"#, "")
            .ends("failed")
            .assert_says("mounted by itself");
        assert_eq!(folder.text("one"), "old\n");
    });
}

#[test]
#[ignore = "needs root, nftables, bindfs and strace"]
fn every_file_of_a_large_commit_is_synced_through_fuse() {
    isolated(|_, folder| {
        shell(folder, "mkdir behind out");
        let mut daemon = folder.command("strace");
        daemon.args(["--seccomp-bpf", "-f", "-qq", "-y", "-e", "trace=fsync,fdatasync", "-o", "calls"]);
        daemon.args(["bindfs", "-f", "behind", "out"]);
        let mut daemon = daemon.spawn().unwrap();
        wait_until("it was mounted", || folder.command("mountpoint").args(["-q", "out"]).status().unwrap().success());
        let body = r#"sh('''head -c 600 /dev/zero''') | chunks(1) | write_files("out/files")"#;
        assert_eq!(folder.start_body(body, "").exits().status, "succeeded");
        shell(folder, "umount -l out");
        daemon.wait().unwrap();
        assert_eq!((folder.files("behind").len(), folder.leftovers()), (600, Vec::new()));
        let calls = folder.text("calls");
        assert!((0..600).all(|index| calls.contains(&format!("/{index}>"))), "{calls}");
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn without_labels_an_old_state_folder_cannot_take_staged_bytes_back() {
    isolated(|_, folder| {
        shell(folder, "mkdir disk; mount -t ramfs ramfs disk");
        let text = r#"treatment main() {
            "first" | bytes() | write("disk/first")
            sh('''hold start; cat "$LC_TEST_FOLDER/in"; hold end''', repeatable: true) | write("disk/out")
        }"#;
        let mut run = folder.start_in("disk/state", text, "");
        run.until("a file was saved", |events| events.is_complete("disk/first"));
        shell(folder, "cp -a disk/state disk/backup");
        let mut input = folder.input("in", 9 * MIB);
        folder.release("start");
        run.until("bytes were acknowledged", |events| events.acknowledged("disk/out") > 0);
        run.crash();
        folder.release("end");
        input[0] ^= 1;
        folder.write("in", input);
        folder.resume("disk/backup", "").ends("diverged");
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn without_labels_a_hard_link_finds_a_file_of_the_same_commit() {
    isolated(|_, folder| {
        shell(folder, "mkdir disk in; mount -t ramfs ramfs disk; echo a > in/a; ln in/a in/b");
        assert_eq!(folder.start_body(r#"read_files("in/**") | write_files("disk")"#, "").exits().status, "succeeded");
        shell(folder, "test disk/a -ef disk/b");
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn without_labels_a_replaced_output_is_still_noticed() {
    isolated(|_, folder| {
        shell(folder, "mkdir disk; mount -t ramfs ramfs disk");
        let mut slow = folder.start_body(r#""slow" | bytes() | write("disk/f"); sh('''hold go''')"#, "");
        slow.until("a file was saved", |events| events.is_complete("disk/f"));
        assert_eq!(folder.start_body(r#""faster" | bytes() | write("disk/f")"#, "").exits().status, "succeeded");
        folder.release("go");
        slow.ends("failed").assert_says("has replaced");
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn without_labels_a_deployment_may_swap_its_folder_with_that_of_an_earlier_run() {
    isolated(|_, folder| {
        shell(folder, "mkdir disk; mount -t ramfs ramfs disk");
        let program = r#"treatment main(version: String) {
            let swap = '''cd "$LC_TEST_FOLDER/disk"; mkdir -p live; mv live was; mv next live; mv was next'''
            exec(["sh", "-ec", swap], after: [bytes(version) | write("disk/next/app")], once: true)
        }"#;
        for version in ["1", "2", "3"] {
            folder.run(program, &format!("version={version}"));
        }
        assert_eq!([folder.text("disk/next/app"), folder.text("disk/live/app")], ["2", "3"]);
    });
}

#[test]
#[ignore = "needs root and nftables"]
fn a_state_folder_that_was_begun_on_a_full_disk_can_be_used_again() {
    isolated(|namespace, folder| {
        namespace.mount_small_disk(folder, "disk", 1);
        let text = r#"treatment main() { "x" | bytes() | write("out") }"#;
        assert!(std::fs::write(folder.path("disk/filler"), noise(2 * MIB, 0)).is_err());
        folder.start_in("disk/state", text, "").exits().assert_says("No space");
        std::fs::remove_file(folder.path("disk/filler")).unwrap();
        folder.start_in("disk/state", text, "").succeeds();
        assert_eq!(folder.text("out"), "x");
    });
}
