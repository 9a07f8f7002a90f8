# checkpoint-of-several-renames-cut

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** If one checkpoint takes several renames, and the command is lost between two or there are over eight,
  the next attempt can repeat output.
- **Promise.** SPOT-2.
- **Fix.** [The rule for checkpoints](../rule-checkpoints.md). The command says when its files belong together.
- **Test.** `crates/cli/tests/runs/attempts/checkpoints.rs`.
