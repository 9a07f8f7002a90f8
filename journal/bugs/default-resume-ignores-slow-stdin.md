# default-resume-ignores-slow-stdin

Status: fixed

- **Found by:** a model. A model worked on the fix.
- **How it showed:** `resume` ignored an input that took 5 s to begin, and saved 10 lines of 1,000.
- **Cause:** It gave up on a silent input, since an inherited pipe may never give a byte.
- **Fix:** It waits for the input's end, and says so. A cancel or `--timeout` ends the wait.
- **Cost:** A script that leaves an open pipe on the `resume` of a run whose `stdin()` had ended must add `< /dev/null`.
- **Test:** `resume_waits_for_an_input_that_is_slow_to_begin_until_it_is_stopped` (crates/cli/tests/runs/faults/input.rs).
