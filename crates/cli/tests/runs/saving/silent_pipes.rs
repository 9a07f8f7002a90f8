//! Named pipes that a root opens before its run begins, and whose other end never comes.

use super::shell;
use crate::support::*;

#[test]
fn a_silent_pipe_outlasts_neither_the_timeout_nor_a_signal() {
    for given in ["key=file:pipe", "key=file:key --events pipe"] {
        let folder = Folder::new();
        folder.write("main.flow", r#"treatment main(key: Secret) { sh("tally ran", env: { KEY: key }) }"#);
        folder.write("key", "a secret of some length");
        let run = format!("run main.flow {given} --state state");
        assert_eq!(shell(&folder, &format!("mkfifo pipe; offshoot {run} --timeout 1s || echo $?")), "5");
        // `timeout` passes the signal on.
        let signalled = format!(
            r#"timeout -s KILL 100 "$OFFSHOOT" {run} &
            until [ -e state/control.json ] || ! kill -0 $!; do sleep 0.02; done; kill $!; wait $! || echo $?"#
        );
        assert_eq!(shell(&folder, &signalled), "130");
        assert_eq!(folder.tally("ran"), 0);
    }
}
