# append-fails-under-flock

Status: fixed

- **Found by:** a model, testing the fixes of 0.2.0.
- **How it showed:** `flock log offshoot run ...`, the usual guard of a cron job, made the `append("log")` of that run fail.
- **Cause:** Roots kept each other out of that file with `flock`, so anyone's lock passed for a root's.
- **Fix:** They lock one byte far beyond its end instead, which `flock` doesn't touch. A lock over more than that byte is
  another program's, and is ignored. Replacing the file, as 7c2986b did, would have ended the job's own guard.
- **Test:** `an_append_writes_in_the_very_file_that_another_program_has_locked` (crates/cli/tests/runs/saving/locks.rs).
- **Cost:** While another program has a record lock on the whole file, two roots don't keep each other out of it. Nor do this
  release and an earlier one. Speed not measured.
