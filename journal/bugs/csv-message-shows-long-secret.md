# csv-message-shows-long-secret

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** `parse_csv` showed the first 200 characters of a longer secret in its message.
- **Cause.** It cut the cell without the mark by which the root knows a cut secret. So did the list of columns, and messages
  about a path.
- **Fix.** They share one way of quoting, which has that mark.
- **Test.** `attempts::scripts::a_long_secret_that_a_built_in_quotes_in_part_is_hidden`, in `crates/cli/tests/runs`.
- **Cost.** None.
