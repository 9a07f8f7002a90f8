# copied-state-thaws-superseded-attempt

Status: fixed

- **Found by** a model.
- **How it showed.** A state is backed up after its root died. The original is resumed, and runs the command again, since its
  engine is paused. The orchestrator restarts. The backup is then resumed, and thaws that superseded attempt.
- **Cause.** A root asked whether its state was a copy only for `once`, `live`, a pipe or `--reuse`.
- **Fix.** Each `resume` with `--orchestrator`, or under a service, asks. The state is sealed when a root first has a
  protected command, and again whenever a frozen one is thawed, replaced or given up.
- **Test.** `checks/cases/copied-state-thaws-superseded-attempt`.
- **Cost.** A seal takes a few syncs, or requests to a bucket. Speed not measured.
