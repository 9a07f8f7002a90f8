# caught-step-job-turns-green

Status: open
Class: A
Group: 5
Summary: A pipeline's job is green if its `try` has caught a failure that isn't a command's, such as a `fail`, although the run then fails for it. Require the run's own status at the forge, which is right.

- **Found by** a model, as what the fix of [`failed-tests-job-turns-green`](failed-tests-job-turns-green.md) leaves.
- **How it showed.** `let tests = try { ... fail("...") }`, with a `fail` outside if it isn't `ok`, gave a red run and a green `tests`.
- **Cause.** The root hears of a failed command, but of no other caught failure. So no event tells.
- **Tried.** Nothing was built. By reading, the program alone can't tell which `try`s have only commands that can fail, since a source's or a sink's
  failure travels as the end of a stream. Holding back every job that has a `try` would redden tests that have passed, whenever another job fails.
- **A fix to try.** Have the step that gathers a `try`'s failures report to the root, as commands do, and put that in `job_finished`.
- **Test.** `checks/open-bugs/tests/caught-step-job-turns-green`, which is expected to fail.
