//! Disks that fail for a while, that aren't the state's, or that show stale attributes.

use super::{GATE, die_at, shell, write_main};
use crate::support::namespace::isolated;
use crate::support::*;

/// Mounts `disk`, whose new blocks come from `pool`. While that is full, writes fail on their way from the cache.
/// Without `dioread_lock`, failed writes split extents, whose new block then fails too and makes the disk read-only.
const THIN_DISK: &str = "mkdir pool disk; mount -t tmpfs -o size=80m tmpfs pool; head -c 64M /dev/zero > pool/image
    mkfs.ext4 -qF -b 4096 -E nodiscard pool/image; fallocate -l 64M pool/image
    mount -o loop,noinit_itable,dioread_lock pool/image disk";
const FILL_POOL: &str = "sync -f disk; fstrim disk; cat /dev/zero > pool/filler || :";
/// What is read afterwards comes from the disk.
const REMOUNT: &str = "until umount disk; do sleep 0.1; done; mount -o loop pool/image disk";

#[test]
#[ignore = "needs root, loop devices and mkfs.ext4"]
fn what_a_disk_failed_to_take_of_stdout_is_printed_again() {
    isolated(|_, folder| {
        write_main(folder, "main.flow", "random_bytes(500000) | stdout()");
        shell(
            folder,
            &format!(
                "{THIN_DISK}; touch disk/log; {FILL_POOL}
            offshoot run main.flow --state state >> disk/log && exit 1
            rm pool/filler; offshoot resume state >> disk/log; {REMOUNT}"
            ),
        );
        assert_same(&folder.read("disk/log"), &noise(500_000, 0));
    });
}

#[test]
#[ignore = "needs root, loop devices and mkfs.ext4"]
fn what_a_disk_failed_to_take_of_a_waiting_sink_is_staged_again() {
    isolated(|_, folder| {
        shell(folder, THIN_DISK);
        let body = format!(
            r#"let gate = sh('''hold gate; {GATE}''')
            concat(sh("hold start", repeatable: true), random_bytes(20MiB)) | write("disk/out", after: [gate])"#
        );
        let mut run = folder.start_body(&body, "");
        run.status_where("it stages", |status| status["outputs"][0]["staging"].is_string());
        shell(folder, FILL_POOL);
        folder.release("start");
        run.until("all was staged", |events| events.received("disk/out") == 20 * MIB);
        // Whoever hears of a failed write first is the only one to.
        shell(
            folder,
            "sync -f disk && exit 1; rm pool/filler; sync disk/.offshoot-*/.out* || :; until sync -f disk; do :; done",
        );
        folder.release("gate");
        let state = run.ends("failed").state;
        shell(folder, &format!("touch go; offshoot resume {state}; {REMOUNT}"));
        assert_same(&folder.read("disk/out"), &noise(20 * MIB, 0));
    });
}

/// Stages a tree in `top`, of which the disk loses the last few files while they are closed. `then` may hear of it first.
fn assert_lost_bodies_are_noticed(folder: &Folder, top: &str, files: usize, then: &str) {
    let body = format!(
        r#"concat(random_bytes({files} * 100_000), sh("hold more"), random_bytes(3 * 100_000), sh("hold end"))
            | chunks(100_000) | write_files("{top}/out")"#
    );
    let mut run = folder.start_body(&body, "");
    let mut await_files = |files: usize| {
        run.until("they were staged", |events| events.received(&format!("{top}/out")) == files * 100_000);
    };
    await_files(files);
    shell(folder, FILL_POOL);
    folder.release("more");
    await_files(files + 3);
    shell(folder, &format!("sync -f disk && exit 1; rm pool/filler; {then}; until sync -f disk; do :; done"));
    folder.release("end");
    let ended = run.exits();
    assert!(ended.stderr.contains("can't sync") && !folder.has(&format!("{top}/out/00000000")), "{}", ended.stderr);
}

#[test]
#[ignore = "needs root, loop devices and mkfs.ext4"]
fn a_failed_write_beneath_an_overlay_is_noticed() {
    isolated(|_, folder| {
        let mount = "mount -t overlay overlay -o lowerdir=lower,upperdir=disk/upper,workdir=disk/work overlay";
        shell(folder, &format!("{THIN_DISK}; mkdir lower overlay disk/{{upper,work}}; {mount}"));
        assert_lost_bodies_are_noticed(folder, "overlay", 300, ":");
    });
}

#[test]
#[ignore = "needs root, loop devices and mkfs.ext4"]
fn a_failed_write_to_a_closed_file_is_noticed_though_another_process_has_synced_it() {
    isolated(|_, folder| {
        shell(folder, THIN_DISK);
        assert_lost_bodies_are_noticed(folder, "disk", 3, "find disk -type f -exec sync {} + || :");
    });
}

#[test]
#[ignore = "needs root, loop devices and mkfs.ext4"]
fn what_a_disk_failed_to_take_of_the_journal_is_not_built_upon() {
    isolated(|_, folder| {
        shell(
            folder,
            &format!("{THIN_DISK}; mkdir in; for n in $(seq 1000); do touch in/$n-$RANDOM-$RANDOM-$RANDOM; done"),
        );
        let body = format!(
            r#"let start = sh("hold start; printf in", repeatable: true).stdout | text()
            sh('''{GATE}''', after: [read_files("{{start}}/*") | write_files("copy")])"#
        );
        let mut run = folder.start_in("disk/state", &format!("treatment main() {{\n{body}\n}}"), "");
        run.until_held("start", 1);
        shell(folder, FILL_POOL);
        folder.release("start");
        let failed = run.exits();
        assert!(failed.stderr.contains("can't sync"), "{}", failed.stderr);
        shell(folder, "rm pool/filler; until sync -f disk; do :; done");
        folder.resume("disk/state", "").ends("failed").assert_says("status 1");
        shell(folder, &format!("{REMOUNT}; touch go; offshoot resume disk/state"));
    });
}

#[test]
#[ignore = "needs root, loop devices and mkfs.ext4"]
fn a_restored_folder_finds_what_was_acknowledged_on_another_disk() {
    isolated(|_, folder| {
        shell(folder, THIN_DISK);
        let body = format!(
            r#"if sh('''{GATE}''').status == 0 {{
            sh('''cat "$LC_TEST_FOLDER/go"; hold live''', live: true) | write("disk/recording")
        }} else {{ 0 }}"#
        );
        let state = folder.start_body(&body, "").ends("failed").state;
        shell(folder, &format!("cp -a {state} backup; echo first > go"));
        let mut run = folder.resume(&state, "");
        run.until("it is acknowledged", |events| events.acknowledged("disk/recording") == 6);
        run.crash();
        folder.write("go", "other\n");
        folder.release("live");
        let refused = folder.resume("backup", "").ends("failed");
        let again = format!("--again {}", refused.assert_says("is a copy").outcome["subgraph"].as_str().unwrap());
        folder.resume("backup", &again).ends("diverged");
        assert_eq!(shell(folder, "cat disk/.offshoot-*/.recording*"), "first");
    });
}

#[test]
#[ignore = "needs root, bindfs and strace"]
fn an_old_file_that_a_dead_root_has_kept_is_known_though_its_attributes_are_stale() {
    isolated(|_, folder| {
        write_main(
            folder,
            "main.flow",
            r#"sh("echo new > a; echo new > b", keep: ["*"]).files | write_files("disk/out")"#,
        );
        shell(
            folder,
            "mkdir -p disk real/out; echo old | tee real/out/{a,b}; bindfs --xattr-none -o attr_timeout=600,entry_timeout=600 real disk",
        );
        die_at(folder, "link", 2);
        assert_eq!(shell(folder, "ls real/.offshoot-*/old-* | wc -l; cat real/out/*"), "1\nold\nold");
        // The old file's name shows the change time from being kept once, and its other name that from being kept again.
        shell(folder, "umount disk; bindfs --xattr-none -o attr_timeout=600,entry_timeout=600 real disk");
        assert_eq!(shell(folder, "offshoot resume state; umount disk; cat real/out/*"), "new\nnew");
    });
}
