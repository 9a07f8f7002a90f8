# live-try-catches-outer-failure

Status: fixed

- **Found by** a model.
- **How it showed.** A stream fails outside a `try`, and a `live` command inside reads it. The `try` catches that as its own
  failure, where its `ok` should be skipped. So its fallback runs, and a `write` that should leave no file saves the
  cut-short output. Exit 0.
- **Cause.** A `live` command that had started made any failure of its input its own.
- **Fix.** Its `failures` end as that input did, and the gate to their store passes that end on. So the `try` skips its `ok` and
  its readers. [The message outside a `try`](live-input-failure-hides-fail.md) is left.
- **Test.** `checks/cases/live-try-catches-outer-failure`.
- **Cost.** None known.
