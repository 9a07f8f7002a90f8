# starts-on-output-taken-back

Status: fixed

- **Found by:** a model, with the meaning check. A model worked on the fix.
- **How it showed:** A caught command streamed its output, and took it back when its input then failed. An `each` or `if` had
  started commands on it, or not, as timing had it.
- **Cause:** Whether the output stands is known only at the end of the command's input.
- **Fix:** The planner finds the outputs of which any part may start a command (`plan/sway.rs`). The command withholds those,
  in the spool, until its inputs can no longer fail. Other outputs stream as before. The meaning check no longer excuses
  such commands. For an input that may never end, or more output than half of the spool, see
  [starts-on-unbounded-output](starts-on-unbounded-output.md).
- **Test:** `no_command_starts_on_output_that_is_taken_back` (crates/cli/tests/runs/contract/caught.rs), and the meaning check.
- **Cost:** Those commands start later. If the input comes from a checked command that never ends, they don't start before half
  of the spool is full. Speed not measured.
