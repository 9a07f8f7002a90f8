# restore-refuses-uploads

Status: fixed

Found by a model, testing operations.

**How it showed.** After the service's data folder is restored from a backup to the same path, no run that has read its
upload can be resumed: "has changed".

**Cause.** A source's identity includes its change time, which no restore keeps.

**Fix.** A served run that works in its own folder journals that. Files there that are older than the run are known by
size and by modification time in whole seconds, which `cp -a` and `tar` keep. Runs that an earlier release began have
only the old hash, so a restore still refuses them.

**Test.** `a_run_that_has_read_its_upload_is_resumed_after_a_restore`, in `crates/cli/tests/service/restoring.rs`.

**Cost.** A new journal entry, `Uploaded`. An edit of an uploaded file that keeps its size and sets its time back isn't
noticed.
