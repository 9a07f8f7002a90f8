//! `stdout()` into a file, which a resumed run neither repeats nor leaves a gap in.

use super::{shell, write_main};
use crate::support::*;

/// Item N prints the file `N`, and fails while that is missing.
const ITEMS: &str =
    r#"range(4) | each(n => sh('''cat "$LC_TEST_FOLDER/$N"''', env: { N: "{n}" }), width: 1) | stdout()"#;

/// Leaves a state folder from when only the first line was printed, and a log with three.
fn restored() -> Folder {
    let folder = Folder::new();
    let wait = r#"sh('''until [ $(wc -l < "$LC_TEST_FOLDER/log") -ge $N ]; do sleep 0.03; done; cat"#;
    write_main(&folder, "main.flow", &ITEMS.replace("sh('''cat", wait));
    shell(
        &folder,
        "echo a > 0; offshoot run main.flow --state state >> log && exit 1; cp -a state backup
        echo b > 1; echo c > 2; offshoot resume state >> log && exit 1; rm -r state; mv backup state; echo d > 3",
    );
    assert_eq!(folder.text("log"), "a\nb\nc\n");
    folder
}

#[test]
fn a_restored_folder_compares_what_the_file_already_has() {
    assert_eq!(shell(&restored(), "offshoot resume state --again stdout --lease 1s >> log; cat log"), "a\nb\nc\nd");
}

#[test]
fn a_restored_folder_adds_nothing_to_a_file_that_it_contradicts() {
    let script = "echo X > 2; offshoot resume state --again stdout --lease 1s >> log || echo $?; cat log";
    assert_eq!(shell(&restored(), script), "4\na\nb\nc");
}

#[test]
fn what_another_program_adds_to_the_file_is_not_taken_for_the_runs() {
    let folder = Folder::new();
    let body = format!(
        r#"let first = "a\n" | bytes()
        concat(first, sh('''until [ -s "$LC_TEST_FOLDER/log" ]; do sleep 0.03; done; {}; echo b''', repeatable: true)) | stdout()"#,
        super::GATE
    );
    write_main(&folder, "main.flow", &body);
    let script = "offshoot run main.flow --state state >> log && exit 1; echo b >> log; touch go; offshoot resume state >> log; cat log";
    assert_eq!(shell(&folder, script), "a\nb\nb");
}

#[test]
#[ignore = "needs strace"]
fn the_journal_names_the_file_durably_before_anything_is_printed() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#""word" | bytes() | stdout()"#);
    let trace = "strace -f -y -qq -o calls -e trace=pwrite64,write,fdatasync";
    shell(&folder, &format!("{trace} \"$OFFSHOOT\" run main.flow --state state >> log"));
    let calls = folder.text("calls");
    let printer = calls.lines().find(|call| call.contains("/log>, \"word\"")).unwrap().split(' ').next();
    let first =
        calls.lines().filter(|call| call.split(' ').next() == printer).take_while(|call| !call.contains("/log>"));
    let on_journal = Vec::from_iter(first.filter(|call| call.contains("state/journal>")));
    assert!(matches!(on_journal[..], [note, ..] if note.contains("pwrite64(")), "{calls}");
    let after =
        calls.lines().skip_while(|call| *call != on_journal[0]).take_while(|call| !call.contains("/log>, \"word\""));
    assert!(after.into_iter().any(|call| call.contains("fdatasync(") && call.contains("state/journal>")), "{calls}");
}

#[test]
#[ignore = "needs strace"]
fn a_line_that_is_added_after_a_kill_repeats_nothing() {
    let folder = Folder::new();
    write_main(&folder, "main.flow", r#"sh("seq 1000000") | stdout()"#);
    // It dies at the sync that follows its first write there, of which half is then dropped, as if the kill had cut it short.
    let kill = r#"strace -f -qq -o calls -P "$PWD/log" -e trace=fdatasync -e inject=fdatasync:error=EIO:signal=KILL"#;
    let script = format!(
        r#"seq 1000000 > in; touch log; {kill} "$OFFSHOOT" run main.flow --state state >> log && exit 1
        head -c $(($(stat -c %s log) / 8192 * 4096)) log > part; cat part > log; test -s log
        echo -n '#' >> log; offshoot resume state >> log; tr -d '#' < log | cmp - in"#
    );
    shell(&folder, &script);
}
