//! A sink's result arrives once its output has appeared.

use crate::support::*;

#[test]
fn what_waits_for_a_result_finds_the_files_and_a_list_of_them_comes_last() {
    for options in ["", "--single"] {
        let folder = Folder::new();
        let body = r#"
            let cut = sh('''for n in $(seq 300); do echo $n > $n.ts; done''', keep: ["*.ts"]) on engine()
            let saved = cut.files | write_files("out")
            let listed = cut.files | map(f => f.path) | unlines() | write("list", after: [saved])
            sh('''cd "$LC_TEST_FOLDER"; ls out | wc -l; wc -l < list''', after: [listed]) on engine() | stdout()"#;

        assert_eq!(folder.start_body(body, options).succeeds().text(), "300\n300\n");
    }
}

#[test]
fn a_command_that_waits_for_a_result_reads_the_bytes_that_were_saved_after_the_root_dies() {
    let folder = Folder::new();
    let body = r#"
        let build = sh('''tally build > /dev/null; head -c 300000 /dev/urandom''') on engine()
        let saved = build | write("artifact")
        build | sh('''hold go; cat''', after: [saved]) on engine() | write("copy")"#;
    let mut run = folder.start_body(body, "");
    run.until_held("go", 1);
    let artifact = folder.read("artifact");
    let (state, _) = run.crash();
    folder.release("go");
    folder.resume(&state, "").succeeds();

    assert_eq!((artifact.len(), folder.tally("build")), (300_000, 1));
    assert!(folder.read("artifact") == artifact && folder.read("copy") == artifact);
}
