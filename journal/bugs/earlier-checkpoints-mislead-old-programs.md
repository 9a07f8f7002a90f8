# earlier-checkpoints-mislead-old-programs

Status: fixed

- **Found by** a model, testing the fix of [checkpoint-pointer-replaces-data](checkpoint-pointer-replaces-data.md).
- **How it showed.** 0.3.0 brought back only the newest checkpoint. A command that counts on that, as with `ls ckpt | tail -n 1`,
  now carries on from `ckpt/9` with the output of `ckpt/10`, and the run succeeds with repeated lines.
- **Promise.** SPOT-1, as the manual of 0.3.0 gave it.
- **Fix.** [The rule for checkpoints](../rule-checkpoints.md). The option has a new name, so no older program runs, and the next attempt finds exactly what the command had.
- **Test.** `crates/cli/tests/runs/attempts/checkpoints.rs`.
