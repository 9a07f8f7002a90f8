# two-stdins-lose-input

Status: fixed

- **Found by:** a model, testing the run's state. A model worked on the fix.
- **How it showed:** With two calls of `stdin()`, the faster one dropped input that the other had yet to read, for good.
- **Cause:** Each call trimmed the one saved copy by its own floor.
- **Fix:** It is trimmed to the least floor, and only while as many calls are running as the program can make.
- **Test:** `input_is_kept_for_a_call_that_has_yet_to_start` (crates/cli/tests/runs/faults/input.rs).
- **Cost:** Nothing is dropped once one of several calls has finished, or if a call is in an `each` or a recursion.
