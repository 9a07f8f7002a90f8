# live-told-more-than-saved

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** After its process is killed, a `live` command with `restart` is told that files are saved which only its
  engine has. If that is then lost, the count goes back.
- **Likely cause.** after the loss of only the process, crates/core/src/execution/live.rs:66 keeps the unacknowledged
  checkpoints, and `saved_output` counts from the last. The root's sync before the start (coordinator/once.rs:86) covers only
  what has been acknowledged.
- **Elsewhere.** the two counts of bytes. With no backlog, the window is the time until the next acknowledgement.
- **Tried.** `4f948c64` passed the case, and was undone, since nobody had tried to break it and CI failed with that group of fixes. It may hang behind a reader that lags.
- **A fix to try.** start the next attempt only once all that it is told of is acknowledged.
- **Test.** `checks/open-bugs/tests/live-told-more-than-saved`, which is expected to fail.
