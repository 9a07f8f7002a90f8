# reuse-skips-finally

Status: fixed

- **Found by** a model, testing `--reuse`.
- **How it showed.** A command of `finally` that had `files` or `stdin` was taken from the earlier run, so what the new run had made
  stayed, with exit 0.
- **Cause.** `--reuse` applied to every graph of the program.
- **Fix.** All of `finally` is planned as if it waited for something that is never reused. A treatment that `main` calls too is still
  reused there. Leaving its commands unmarked was rejected, since that changes the steps of stored runs.
- **Test.** `a_command_of_finally_is_never_reused`, in `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** `finally` always runs. Speed not measured.
