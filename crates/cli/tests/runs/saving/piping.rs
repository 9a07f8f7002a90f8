//! `stdout()` into a pipe, which a resumed run neither repeats nor leaves a gap in.

use super::{shell, write_main};
use crate::support::*;

fn counting() -> Folder {
    let folder = Folder::new();
    write_main(&folder, "main.flow", "range(300000) | to_json() | stdout()");
    shell(&folder, "seq 0 299999 > want; mkfifo pipe");
    folder
}

#[test]
fn a_run_that_stops_while_its_pipe_is_full_knows_what_that_took() {
    let script = r#"
        "$OFFSHOOT" run main.flow --state state > pipe & exec 3< pipe
        head -c 100000 <&3 > got; kill -TERM $!; wait $! || echo $?
        cat <&3 >> got; offshoot resume state | cat >> got; cmp want got"#;
    assert_eq!(shell(&counting(), script), "130");
}

/// Linux lets it take a part of a block in one call, which a named pipe doesn't.
#[test]
fn a_full_pipe_without_a_name_is_counted_exactly_too() {
    let script = r#"
        { "$OFFSHOOT" run main.flow --state state & echo $! > pid; wait $! || echo $? > code; touch ended; } | {
            head -c 100000 > got; until [ -s pid ]; do sleep 0.03; done; kill -TERM $(cat pid)
            until [ -e ended ]; do sleep 0.03; done; cat >> got; }
        offshoot resume state | cat >> got; cmp want got; cat code"#;
    assert_eq!(shell(&counting(), script), "130");
}

#[test]
#[ignore = "needs strace"]
fn resume_asks_for_the_offset_if_the_root_died_in_a_write() {
    let folder = counting();
    let script = r#"
        cat pipe > got &
        strace -f -b execve -qq -o calls -P "$PWD/pipe" -e trace=write -e inject=write:error=EIO:signal=KILL:when=3 \
            "$OFFSHOOT" run main.flow --state state > pipe || true
        wait; had=$(wc -c < got); [ $had -gt 0 ]
        offshoot resume state 2> said || echo $?
        offshoot resume state --stdout-offset 99999999 || echo $?
        offshoot resume state --stdout-offset $had | cat >> got; cmp want got"#;
    assert_eq!(shell(&folder, script), "2\n2");
    assert!(folder.text("said").contains("`--stdout-offset BYTES`"));
}

#[test]
fn an_older_copy_of_the_state_prints_nothing_until_it_is_given_an_offset() {
    for restore in ["rm -r state; mv backup state", "cp -a backup/. state"] {
        for backed_up in ["", "touch 0;"] {
            let folder = Folder::new();
            let item = r#"sh('''cd "$LC_TEST_FOLDER"; until [ $(wc -l < got) -ge $N ]; do sleep 0.03; done
                [ -e $N ] && echo $N''', env: { N: "{n}" })"#;
            write_main(&folder, "main.flow", &format!("range(3) | each(n => {item}, width: 1) | stdout()"));
            let script = format!(
                r#"{backed_up} {{ offshoot run main.flow --state state || true; }} | cat > got
                cp -a state backup; known=$(wc -c < got)
                touch 0 1; {{ offshoot resume state || true; }} | cat >> got
                {restore}; touch 2
                offshoot resume state --again stdout 2> said || echo $?
                offshoot resume state --stdout-offset $(wc -c < got) --again stdout || echo $?
                head -c $known got; offshoot resume state --stdout-offset $known --again stdout --lease 1s"#
            );
            assert_eq!(shell(&folder, &script), "2\n2\n0\n1\n2", "{restore}, {backed_up}");
            assert!(folder.text("said").contains("is a copy"));
        }
    }
}
