//! What a run shows on standard error while it goes.

use crate::support::{Folder, wait_until};

const TALK: &str = "sh('''echo before >&2; hold step; echo after >&2; echo result''') on engine() | stdout()";

#[test]
fn without_a_terminal_there_are_only_plain_lines_and_quiet_has_none() {
    for quiet in [false, true] {
        let folder = Folder::new();
        let mut run = folder.start_body(TALK, &format!("--quiet={quiet}"));
        run.until_held("step", 1);
        let engine = run.engine("sh", 1);
        run.lose(&engine);
        if !quiet {
            let news = format!("offshoot: lost engine {} (sh): ", engine.engine);
            wait_until("the loss was shown", || run.stderr().contains(&news));
        }
        folder.release("step");
        let ended = run.succeeds();
        assert_eq!(ended.text(), "result\n");
        assert_eq!((ended.stderr.is_empty(), ended.stderr.contains("after\n")), (quiet, !quiet));
        assert!(!ended.stderr.contains('\x1b'), "{}", ended.stderr);
    }
}

#[test]
#[ignore = "needs tmux"]
fn on_a_terminal_the_panel_stays_below_the_logs_and_leaves_no_trace() {
    let folder = Folder::new();
    folder.write("talk.flow", format!("treatment main() {{ {TALK} }}"));
    let tmux =
        |words: &[&str]| folder.command("tmux").args(["-S", "tmux", "-f", "/dev/null"]).args(words).output().unwrap();
    let script = r#""$0" run talk.flow --state state; echo "exit $?"; hold window"#;
    assert!(tmux(&["new-session", "-d", "sh", "-c", script, &crate::places::binary()]).status.success());
    let screen_with = |words: &str| {
        let mut screen = String::new();
        wait_until(&format!("the terminal showed {words:?}"), || {
            screen = String::from_utf8(tmux(&["capture-pane", "-p"]).stdout).unwrap();
            screen.contains(words)
        });
        Vec::from_iter(screen.trim_end().lines().map(String::from))
    };
    screen_with("before");
    let rows = screen_with("working: sh");
    assert!(rows[0] == "[sh] before" && rows[1].contains("2 engines") && rows[2].starts_with("  0 root"), "{rows:#?}");

    folder.release("step");
    let mut rows = screen_with("exit");
    assert!(rows.remove(3).starts_with("offshoot: succeeded in "), "{rows:#?}");
    rows.sort();
    assert_eq!(rows, ["[sh] after", "[sh] before", "exit 0", "result"]);
}
