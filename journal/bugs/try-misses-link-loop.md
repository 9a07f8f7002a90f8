# try-misses-link-loop

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** A link that loops, or a name that is too long, ended a run from inside a `try`.
- **Cause:** All but three kinds of error were taken for trouble with the machine.
- **Fix:** Loops and invalid names count as unreadable.
- **Test:** `try_catches_a_path_that_no_system_could_read` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** None.
