# cut-job-turns-wait-false

Status: fixed

- **Found by** a model, before the change that caused it was released.
- **How it showed.** `env yes | grep -q y & if wait $!; then ...` took the `else`, and the step succeeded. [The rule](../rule-scripts.md) says that SIGPIPE never turns a condition false.
- **Fix.** A job's stage notes that it was cut off, and the `wait` for it then fails the script.
- **Test.** `a_stage_that_does_more_than_print_finishes_or_fails_the_script`.
