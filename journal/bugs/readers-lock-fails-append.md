# readers-lock-fails-append

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A reader's `flock -s` on the file of an `append` failed the run, which blamed another root.
- **Cause:** Any lock on the file was taken for a root's.
- **Fix:** A root that is refused its lock asks for a shared one, which only a reader's lock allows, and carries on with that.
- **Test:** `a_readers_lock_on_a_file_does_not_fail_its_append` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** While a reader holds its lock, two roots don't keep each other out of that file.
