# default-try-ok-before-output

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** A step under `if saved.ok` read the old file.
- **Cause:** A `try` only watched its sinks' results, so no gate waited for their acknowledgement.
- **Fix:** Where its failures reach a command or a sink, they count as a use of those results.
- **Test:** `the_ok_of_a_try_waits_until_the_outputs_inside_have_appeared` (crates/sim/tests/stories/following.rs).
- **Cost:** Such an `ok` waits for a commit, and what else reads the commands inside is copied. Runs that an earlier
  release began keep the old plan. Speed not measured.
