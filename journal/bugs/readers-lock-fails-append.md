# readers-lock-fails-append

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A reader's `flock -s` on the file of an `append` failed the run, which blamed another root.
- **Cause:** Any lock on the file was taken for a root's.
- **Fix:** As in [append-fails-under-flock](append-fails-under-flock.md).
- **Test:** `a_readers_lock_on_a_file_does_not_fail_its_append` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** The same.
