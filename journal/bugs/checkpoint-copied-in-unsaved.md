# checkpoint-copied-in-unsaved

Status: fixed

- **Found by** a model.
- **How it showed.** A command writes its checkpoint on another file system, as /tmp is in every image, and moves it into
  place with `mv`. None is ever saved, nothing says so, and the next attempt starts from nothing.
- **Elsewhere.** `emit-loses-copied-files`.
- **A fix to try.** log a match that was created in place and stays, with the advice to write it in the working folder or
  `$TMPDIR`.
- **Mind.** a copy that was killed halfway is closed like a whole one, so saving what is closed in place gives half-written
  checkpoints. SPOT-4 forbids failing the run for it.
- **Fix.** [The rule for checkpoints](../rule-checkpoints.md). How the files came no longer matters.
- **Test.** `crates/cli/tests/runs/attempts/checkpoints.rs`.
