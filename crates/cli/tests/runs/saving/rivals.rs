//! Two runs that save the same files at once.

use super::shell;
use crate::support::namespace::isolated;

#[test]
#[ignore = "needs root and strace"]
fn a_run_that_is_held_up_among_its_renames_leaves_a_newer_tree_whole() {
    isolated(|_, folder| {
        let body = r#"sh("for n in $(seq 10 29); do echo $V > $n; done", env: { V: v }, keep: ["*"]).files | write_files("site")"#;
        folder.write("main.flow", format!("treatment main(v: String) {{ {body} }}"));
        let script = r#"touch calls
            strace -f -b execve -qq -o calls -P "$PWD/site/15" -e trace=renameat2 -e inject=renameat2:signal=STOP:when=1 \
                "$OFFSHOOT" run main.flow v=old --single --state old 2> said & older=$!
            until grep -q renameat2 calls && grep -q 'stopped by' calls; do kill -0 $older; sleep .05; done
            offshoot run main.flow v=new --single --state new
            kill -CONT $(grep -m 1 renameat2 calls | cut -d ' ' -f 1); wait $older && exit 1
            grep -q 'another run has replaced' said; cat site/* | uniq -c | xargs"#;
        assert_eq!(shell(folder, script), "20 new");
    });
}
