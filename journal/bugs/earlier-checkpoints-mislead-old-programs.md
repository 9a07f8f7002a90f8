# earlier-checkpoints-mislead-old-programs

Status: open
Part: 1
Summary: 0.3.0 brought back only the newest checkpoint. A command that counts on that, as with `ls ckpt | tail -n 1`, now carries on from `ckpt/9` with the output of `ckpt/10`, and the run succeeds with repeated lines.

- **Found by** a model, testing the fix of [checkpoint-pointer-replaces-data](checkpoint-pointer-replaces-data.md).
- **How it showed.** 0.3.0 brought back only the newest checkpoint. A command that counts on that, as with `ls ckpt | tail -n 1`,
  now carries on from `ckpt/9` with the output of `ckpt/10`, and the run succeeds with repeated lines.
- **Promise.** SPOT-1, as the manual of 0.3.0 gave it.
- **Likely cause.** `Chosen::among` (crates/checkpoints/src/matches.rs) saves the last eight matches, on purpose. The upgrade
  steps say that a command has to choose the newest.
- **Tried.** No fix exists that keeps the other one. This command makes the very renames of one whose `ckpt/10` names or completes
  `ckpt/9`, and only the command knows which it is.
- **Test.** `checks/open-bugs/tests/earlier-checkpoints-mislead-old-programs`, which is expected to fail.
