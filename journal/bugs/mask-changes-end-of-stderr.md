# mask-changes-end-of-stderr

Status: fixed

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A command with no secret succeeds, and its `stderr` ends in `mode=test`. The run's password starts with
  `test`, so `mode=***` is saved.
- **Cause.** Every stream's end was taken as cut short.
- **Fix.** `Mask::finish` ends the stream of a command that has succeeded, or of a worker that has answered.
- **Test.** `checks/cases/mask-changes-end-of-stderr`.
- **Cost.** None known.
