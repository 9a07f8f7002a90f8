# short-lived-checkpoints-unsaved

Status: fixed

- **Found by** a model, fixing [quick-rotated-checkpoints-unsaved](quick-rotated-checkpoints-unsaved.md).
- **How it showed.** A command removes each checkpoint folder within 50 ms of making it. Hardly any is saved, and nothing says so.
- **Promise.** SPOT-1.
- **Fix.** [The rule for checkpoints](../rule-checkpoints.md). The files are copied while the command waits.
- **Test.** `crates/cli/tests/runs/attempts/checkpoints.rs`.
