# killed-server-substitution-fails

Status: fixed

- **Found by:** a model, reading a fix.
- **How it showed:** `read port < <(server); kill $!` fails after 10 s. It worked in 0.3.0.
- **Cause:** The script waits for a `<(...)` whose reader has stopped, to hear of its failure. So it never reached the `kill`.
- **Fix:** It doesn't wait for one whose `$!` it is sure to give to `kill`, directly or in a variable. That one counts as a job.
  Other forms remain: [indirectly-killed-server-fails](indirectly-killed-server-fails.md).
- **Test:** `a_substitution_that_the_script_goes_on_to_kill_is_not_waited_for` (crates/commands/src/script/tests.rs).
- **Cost:** As with any job, a failure of such a substitution is heard only while the script runs.

[The rule for scripts](../rule-scripts.md) has since replaced that fix and its test.
