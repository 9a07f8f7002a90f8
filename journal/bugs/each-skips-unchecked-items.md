# each-skips-unchecked-items

Status: fixed

- **Found by:** a model.
- **How it showed:** An `each` of `check: false` commands runs only its first item if its reader stops at once, and all of them if
  the reader is slow. Both runs succeed.
- **Cause:** An `each` whose readers have stopped no longer reads its items' results, which stopped their commands.
- **Fix:** Such a command is never stopped for a command that reads the `each`. Behind `take`, `first` or `zip` it may be endless,
  so there the `each` needs `stop_early`.
- **Test:** `a_reader_that_never_starts_stops_no_unchecked_command` and
  `an_unchecked_command_that_might_be_stopped_unread_is_refused` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs. Endless items before a command such as `head` no longer end.
