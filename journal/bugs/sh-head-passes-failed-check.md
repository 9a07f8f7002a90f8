# sh-head-passes-failed-check

Status: fixed

- **Found by** a model, testing the rules of `sh`.
- **How it showed.** `git diff --exit-code | head` passes if the difference is large, and fails if it is small. So do `jq -e`, a
  function of the script that is called `test`, and `head <(./tests)`. The run goes on as after a passed check.
- **Cause.** A stage was known to only print by its name alone, and every `<(...)` was forgiven its SIGPIPE.
- **Fix.** Options that ask for a verdict, a test outside a condition and a function of such a name count as work. A `<(...)`
  that works has a relay, which takes the rest of its output, and the shell waits for it once its reader has stopped.
- **Test.** `a_reader_that_stops_early_hides_no_verdict`, in `crates/commands/src/script/tests.rs`.
- **Cost.** One more copy of such a substitution's output, not measured. One that goes on for 10 s after its reader fails the
  script, unless it ends with `|| true`.
