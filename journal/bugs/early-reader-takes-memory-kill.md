# early-reader-takes-memory-kill

Status: fixed

- **Found by** a model.
- **How it showed.** A stage of a `check: false` command is killed for passing `memory`, and the next stage prints a false count.
  A reader that wants only the first line takes that, and the run saves it and succeeds. Nothing mentions the kill.
- **Cause.** The check between reading output and passing it on covered only `repeatable` and `live` commands.
- **Fix.** It covers unchecked commands too, which are those that a reader can stop.
- **Test.** `checks/cases/early-reader-takes-memory-kill`.
- **Cost.** Two reads of counters for each piece of their output. Not measured.
