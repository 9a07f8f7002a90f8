# try-misses-tar-failure

Status: fixed

- **Found by:** a model, testing stress. A model worked on the fix.
- **How it showed:** A hard link that `tar` couldn't pack ended the run from inside a `try`.
- **Cause:** `tar` was declared never to fail.
- **Fix:** It is declared to fail on its input. A stored run's `try` keeps its steps, and so still doesn't catch it.
- **Test:** `try_catches_a_hard_link_that_tar_cannot_pack` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** Inside a `try`, `tar` reads all of its input. Speed not measured.
