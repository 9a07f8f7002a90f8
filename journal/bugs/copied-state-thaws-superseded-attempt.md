# copied-state-thaws-superseded-attempt

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A state is backed up after its root died. The original is resumed, and runs the command again, since its
  engine is paused. The orchestrator restarts. The backup is then resumed, and thaws that superseded attempt.
- **Likely cause.** crates/engine/src/root/live.rs:80 asks whether the state is a copy only for `once`, `live`, a pipe or
  `--reuse`. So crates/core/src/coordinator/dormancy.rs:111 keeps the tokens.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** also ask if the journal has tokens, and replace the seal when one is spent.
- **Test.** `checks/open-bugs/tests/copied-state-thaws-superseded-attempt`, which is expected to fail.
