# default-saved-stderr-has-secret

Status: fixed

- **Found by** a model, from what the manual says of masking.
- **How it showed.** `set -x` and `.stderr | write("build.log")` saved a secret that the log showed as `***`.
- **Cause.** `stderr` was treated as data, like `stdout`.
- **Fix.** Its reader gets the text that the engine logs, from workers too. That hides the command's own secrets. Hiding the run's
  others would mean sending them to every engine whose `stderr` is read.
- **Test.** `contract::secrets::stderr_is_masked_for_its_reader_and_stdout_is_not`, in `crates/cli/tests/runs`.
- **Cost.** A command can no longer pass a secret on through `stderr`.
