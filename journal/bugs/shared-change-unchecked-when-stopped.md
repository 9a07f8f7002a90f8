# shared-change-unchecked-when-stopped

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** Items write to a `shared` file, which should fail the run. But they are stopped early, since only
their first line is read, and then the check's verdict is dropped. Later items read the change, and the run succeeds.

**Cause.** The check was only part of an attempt's outcome, and the output of some attempts counts without one.

**Fix.** An unchecked, `repeatable` or `live` command's shared files are checked before each batch of its output is
passed on.

**Test.** `checks/cases/shared-change-unchecked-when-stopped`.

**Cost.** A look at every shared file for each such batch. Speed not measured.
