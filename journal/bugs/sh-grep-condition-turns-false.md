# sh-grep-condition-turns-false

Status: fixed

- **Found by** a model.
- **How it showed.** In `sh`, `if producer | grep -q FAILED` is false when there is a match, if the producer is Python or `xargs`
  and has more to print. So the gate passes, where a terminal's bash stops.
- **Cause.** Only status 141 was taken for a lost reader.
- **Fix.** Only a stage that is known to do nothing but print is forgiven. The next stage's wrapper drains any other, for up to 10
  s and 256 MiB. One that fails after that fails the script, even in a condition.
- **Test.** `a_stage_that_does_more_than_print_finishes_or_fails_the_script`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
