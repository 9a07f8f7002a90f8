# checkpoint-copied-in-unsaved

Status: open
Part: 1
Summary: A command writes its checkpoint on another file system, as /tmp is in every image, and moves it into place with `mv`. None is ever saved, nothing says so, and the next attempt starts from nothing.

- **Found by** a model.
- **How it showed.** A command writes its checkpoint on another file system, as /tmp is in every image, and moves it into
  place with `mv`. None is ever saved, nothing says so, and the next attempt starts from nothing.
- **Likely cause.** crates/os/src/supervise/renames.rs:55 watches only `MOVED_TO`.
- **Elsewhere.** `emit-loses-copied-files`.
- **Tried.** Only on paper. A file whose time is older than its birth was copied whole, but that also holds after the first
  half of the sound `mv /tmp/new ckpt/tmp; mv ckpt/tmp ckpt/latest`. Saving it then would make that program repeat output.
- **A fix to try.** log a match that was created in place and stays, with the advice to write it in the working folder or
  `$TMPDIR`.
- **Mind.** a copy that was killed halfway is closed like a whole one, so saving what is closed in place gives half-written
  checkpoints. SPOT-4 forbids failing the run for it.
- **Test.** `checks/open-bugs/tests/checkpoint-copied-in-unsaved`, which is expected to fail.
