# sh-early-reader-cuts-kept-file

Status: fixed

- **Found by** a model.
- **How it showed.** In `sh`, a reader that stops early kills the stages before it, and that counts as success even if they were
  writing a kept file or running tests. Strict bash fails.
- **Cause.** Any stage's SIGPIPE was forgiven.
- **Fix.** Only a stage that is known to do nothing but print is forgiven. The next stage's wrapper drains any other, for up to 10
  s and 256 MiB. One that fails after that fails the script, even in a condition.
- **Test.** `a_stage_that_does_more_than_print_finishes_or_fails_the_script`, in `crates/commands`.
- **Cost.** One more `fork` for such a pipeline. An unknown program that never ends needs `|| true`.
