# sudo-process-outlives-lease

Status: fixed

- **Found by** a model.
- **How it showed.** A command of an ordinary user runs a job under `sudo`. Its engine is killed. The job goes on writing long
  after the lease, beside its replacement, and the run succeeds without a word of it.
- **Cause.** The guard dropped the errors of `kill`.
- **Fix.** It names the process to its engine and to that engine's supervisor, and the run fails. Nothing can tell of it from a
  machine that is cut off, or from a pod. See [the rule](../rule-deadlines.md).
- **Test.** `checks/cases/sudo-process-outlives-lease`.
