# try-partial-passes-lint

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** The half output of a failed command in a `try` that nobody asked about was saved by way of `text()` or
  `collect()`, or given to a `once` command.
- **Cause.** The refusal followed only streams, and only to sinks.
- **Fix.** It follows blocks whose values are used too, and ends at `once` and `live` commands as well. A block that is only
  waited for, or only chooses a branch, doesn't count.
- **Test.** `meanings::checks::what_a_try_gives_is_not_saved_while_nothing_asks_how_it_went`, in `crates/cli/tests/runs`.
- **Cost.** More programs must write `if result.ok {}`. Stored runs are spared.
