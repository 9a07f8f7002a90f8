# moved-run-cancel-skips-finally

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A run that waits for an approval is moved to replicas, and so stays with its data folder's replica. If
  its cancel reaches another replica, that one winds it up without its folder, and `finally` is lost.
- **Likely cause.** crates/service/src/queue/rows.rs:381-387 gives the run to whichever replica has the request, without the
  test of `home` that `claim` and `IS_ORPHAN` make.
- **Elsewhere.** `--supersede`, through `groups::cancel_older` (read).
- **Tried.** Nothing yet.
- **A fix to try.** for a run with another home, set `replica = NULL`, so that its own takes it as an orphan.
- **Test.** `checks/open-bugs/tests/moved-run-cancel-skips-finally`, which is expected to fail.
