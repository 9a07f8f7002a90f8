# refused-copy-runs-finally

Status: fixed

- **Found by:** a model, testing the operator's tools.
- **How it showed:** A root on a copy of a state gave way to the live first root, and then ran `finally`, which deleted the
  cluster under that one.
- **Cause:** Meeting the other root was an ordinary failure of a sink.
- **Fix:** It ends the root as a take-over does, with no `finally` and no cleaning up.
- **Test:** `a_copy_that_gives_way_to_the_first_root_does_not_run_finally` (crates/cli/tests/runs/saving/locks.rs).
- **Cost:** If both roots give way to each other, neither runs `finally` until one is resumed.
