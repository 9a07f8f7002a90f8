//! What goes to the spool and what doesn't, and what an engine does when the spool's disk hangs or runs short.

use crate::support::namespace::isolated;
use crate::support::*;
use rustix::fs::{CWD, Mode, OFlags};
use std::path::PathBuf;

/// The root's first page files are pipes that nobody reads, so writing them hangs as on a disk that has stopped.
struct HungDisk(Vec<PathBuf>);

impl HungDisk {
    fn new(folder: &Folder) -> Self {
        let run = folder.path("scratch").read_dir().unwrap().next().unwrap().unwrap().path();
        let spool = run.join("root-1/spool");
        std::fs::create_dir_all(&spool).unwrap();
        let pages: Vec<_> = (1..=4).map(|number| spool.join(number.to_string())).collect();
        pages.iter().for_each(|page| rustix::fs::mkfifoat(CWD, page, Mode::RWXU).unwrap());
        Self(pages)
    }

    /// Each write fails, and is tried again on an ordinary file.
    fn mend(self) {
        for page in self.0 {
            let _reader = rustix::fs::open(&page, OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty()).unwrap();
            std::fs::remove_file(page).unwrap();
        }
    }
}

/// `made` is a command's output, which the root spools. `readers` must give one line.
fn check_hung_disk(readers: &str, expected: &str) {
    let folder = Folder::new();
    let body = format!("let made = sh('''hold go; head -c 200000000 /dev/zero''')\n{readers} | stdout()");
    let mut run = folder.start_body(&body, "--memory 64MiB --scratch scratch --lease 5s");
    run.until_held("go", 1);
    let disk = HungDisk::new(&folder);
    folder.release("go");
    assert_eq!(run.part_waiting_for("disk")["name"], "made/sh");
    keep_up_for(6.0);
    let part = run.part_waiting_for("disk");
    assert!(part["name"] == "made/sh" && part["bytes_out"].as_u64().unwrap() < 64 * MIB as u64, "{part}");
    disk.mend();
    let ended = run.succeeds();
    assert_eq!(ended.text().trim(), expected);
    ended.assert_kept_to(64);
    ended.assert_nothing_restarted();
}

#[test]
fn retained_output_waits_for_a_hung_disk() {
    check_hung_disk(r#"made | exec(["wc", "-c"]) on engine()"#, "200000000");
}

#[test]
fn a_diamond_waits_for_a_hung_disk() {
    check_hung_disk(r#"concat("{made | sha256()}" | bytes(), made) | exec(["wc", "-c"])"#, "200000064");
}

#[test]
fn items_do_not_run_into_the_spool_for_a_slow_reader() {
    let folder = Folder::new();
    let body = r#"range(200) | each(n => random_bytes(2MiB, seed: n), width: 2) | sh('''hold go; wc -c''') | stdout()"#;
    let mut run = folder.start_body(body, "--memory 64MiB");
    run.until_held("go", 1);
    run.part_waiting_for("reader");
    keep_up_for(2.0);
    let root = &folder.status(&run.state)["engines"][0];
    assert!(root["spooled_bytes"].as_u64().unwrap() <= 8 * MIB as u64, "{root}");
    folder.release("go");
    assert_eq!(run.succeeds().text().trim(), (400 * MIB).to_string());
}

/// The work fills any engine's disk. Its command ends only once a second engine has it, so a move can't come too late.
/// It starts slowly, so that the second engine finds the disk empty again.
#[test]
#[ignore = "needs root and nftables"]
fn an_engine_that_runs_short_of_disk_moves_its_work_once() {
    for place in ["engine()", "pool(size: 1)"] {
        isolated(|namespace, folder| {
            namespace.mount_small_disk(folder, "small", 600);
            let body = format!(
                r#"range(1) | each(n => {{
                    let made = sh('''sleep 1; head -c 450000000 /dev/zero; hold go''')
                    concat("{{made | sha256()}}" | bytes(), made) | exec(["wc", "-c"])
                }} on {place}) | stdout()"#
            );
            let mut run = folder.start_body(&body, "--scratch small");
            run.until("it had moved", |events| events.of("subgraph_moved").len() == 1);
            folder.release("go");
            let ended = run.succeeds();
            assert_eq!(ended.text().trim(), "450000064");
            assert_eq!((ended.events.of("subgraph_moved").len(), ended.events.lost().len()), (1, 0));
            assert_eq!(ended.events.distinct_engines(), 2);
        });
    }
}

/// The first item has freed its place once the others have both started, and can't want it back until `source` ends.
#[test]
fn items_that_outgrow_the_spool_give_way_to_a_parked_one() {
    let folder = Folder::new();
    let body = r#"sh('''seq 0 2; hold source''') | lines() | each(n => {
        let size = n | bytes() | write("o{n}")
        let large = sh("[ $N != 2 ] || hold last; head -c $((N * 50000000)) /dev/zero", env: { N: n })
        concat(large.stdout, exec(["echo"], after: [size]).stdout)
    }, width: 2) | exec(["wc", "-c"]) | stdout()"#;
    let mut run = folder.start_body(body, "--memory 64MiB --spool 16MiB");
    run.until_held("last", 1);
    folder.release("last");
    folder.release("source");
    assert_eq!(run.succeeds().text().trim(), "150000003");
}
