# cancel-drops-live-backlog

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on the fix.
- **How it showed:** A cancel dropped, in silence, tens of MB that a `live` command had printed ahead of a slow reader.
- **Cause:** The store waited for that reader or for room, and the ending had stopped the reader.
- **Fix:** Once a run is ending, the output of commands is stored whatever the quota. On `resume` the sinks get their share beyond
  that excess, so that they can work it off. An ending that runs out of time to save says so.
- **Test:** `a_cancel_saves_what_a_live_command_printed_ahead_of_a_slow_reader_with_a_small_spool`
  (crates/cli/tests/runs/faults/last_output.rs).
- **Cost:** The state folder may pass `--spool` by what was in memory, and by all that such a command prints within `--grace`.
