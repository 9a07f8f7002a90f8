# shutdown-saves-cut-checkpoint

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** If a shutdown makes a tool end early with status 0, and its script then renames that output into place
  as a checkpoint, the next attempt carries on from it. The run succeeds with cut output.
- **Likely cause.** Saver::link checks the account but not guard.stop_signals().
- **Tried.** Nothing yet.
- **A fix to try.** Needs a decision: refusing such saves also drops deliberate checkpoints on SIGTERM in a shutdown, which
  work now (good.sh).
- **Test.** `checks/open-bugs/tests/shutdown-saves-cut-checkpoint`, which is expected to fail.
