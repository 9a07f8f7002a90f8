# default-try-publishes-partial

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** Half a dump from a failed command in a `try` replaced the good file, with exit 0.
- **Cause:** Nothing asked whether a `try`'s outcome was read.
- **Fix:** A pass over the graphs finds each `try` whose streams reach a sink through streams, while its `ok` and `failures`
  reach nothing. It is refused.
- **Test:** `what_a_try_gives_is_not_saved_while_nothing_asks_how_it_went` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** A new refusal, which spares stored runs. Data that passes through a block, such as `text()`, isn't followed.
