//! The system's limits on descriptors and processes are never a command's failure.

use crate::support::*;
use std::process::Output;

const OFFSHOOT: &str = env!("CARGO_BIN_EXE_offshoot");

fn run_under(folder: &Folder, wrapper: &str, program: &str) -> Output {
    folder.write("p.flow", program);
    folder
        .command("sh")
        .args(["-c", &format!(r#"{wrapper} "$0" run -q p.flow --state "state$$""#), OFFSHOOT])
        .output()
        .unwrap()
}

#[test]
fn commands_wait_for_descriptors() {
    let program = r#"treatment main() {
        range(100) | each(n => {
            let test = try { sh('''cat p; sleep 0.2''', pipes: (p: "{n}" | bytes()), timeout: 1m) }
            "{test.ok}"
        }, width: 100) | unlines() | write("out")
    }"#;
    let folder = Folder::new();
    let ended = run_under(&folder, "ulimit -n 128; exec", program);
    assert!(ended.status.success(), "{ended:?}");
    assert_eq!(folder.text("out"), "true\n".repeat(100));
}

#[test]
fn a_command_that_can_never_have_its_descriptors_ends_the_run_by_name() {
    let pipes: Vec<_> = (0..60).map(|n| format!(r#"p{n}: "" | bytes()"#)).collect();
    let program = format!(r#"treatment main() {{ try {{ exec(["true"], pipes: ({})) }} }}"#, pipes.join(", "));
    let ended = run_under(&Folder::new(), "ulimit -n 128; exec", &program);
    assert_eq!(ended.status.code(), Some(5), "{ended:?}");
    assert!(String::from_utf8_lossy(&ended.stderr).contains("ulimit -n"), "{ended:?}");
}

#[test]
fn process_one_reaps_orphans_and_gives_the_runs_status() {
    // The guard's death makes an orphan of the first attempt.
    let program = r#"treatment main() {
        sh('''
            if mkdir "$LC_TEST_FOLDER/tried"; then kill -9 $PPID; sleep 300; fi
            while grep -qs ') Z 1 ' /proc/[0-9]*/stat; do sleep 0.01; done
            exit 7''', timeout: 1m)
    }"#;
    let ended = run_under(&Folder::new(), "exec unshare --map-root-user --pid --fork --mount-proc", program);
    assert_eq!(ended.status.code(), Some(1), "{ended:?}");
    assert!(String::from_utf8_lossy(&ended.stderr).contains("status 7"), "{ended:?}");
}

#[test]
fn a_limit_on_file_size_ends_the_run_by_name() {
    let program = r#"treatment main() { random_bytes(8MiB) | write("out") }"#;
    let ended = run_under(&Folder::new(), "ulimit -f 2000; exec", program);
    assert!(matches!(ended.status.code(), Some(1 | 5)), "{ended:?}");
    assert!(String::from_utf8_lossy(&ended.stderr).contains("File too large"), "{ended:?}");
}

#[test]
fn small_parts_of_many_large_kept_files_hold_few_descriptors() {
    let program = r#"treatment main() {
        range(130)
            | each(n => sh("head -c 4200000 /dev/zero | tr -c a a > f", keep: ["f"]).files | each(f => f.data | take(20000)), width: 2)
            | sh("cat")
            | write("out")
    }"#;
    let folder = Folder::new();
    let ended = run_under(&folder, "ulimit -n 128; exec", program);
    assert!(ended.status.success(), "{ended:?}");
    assert!(std::fs::read(folder.path("out")).unwrap() == vec![b'a'; 130 * 20_000]);
}
