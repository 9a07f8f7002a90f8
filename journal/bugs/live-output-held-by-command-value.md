# live-output-held-by-command-value

Status: fixed

- **Found by:** a model, testing a record of random runs. A model worked on the fix.
- **How it showed:** A `map` over a `live` command's lines used a value from another command, and nothing was
  acknowledged until the `live` one ended.
- **Cause:** The value made the step nondeterministic, and such a step has a cut only at a barrier or its end.
- **Fix:** The planner has the commands behind such a value stored, as for a `once` command (`plan/endless.rs`). It
  doesn't if one may not end by itself.
- **Test:** `a_live_commands_output_grows_once_what_it_waits_for_has_come` (crates/sim/tests/stories/only_once.rs),
  `a_value_from_a_command_holds_nothing_back` (crates/cli/tests/runs/limits/endless.rs).
- **Cost:** Those commands' outputs are copied to the state folder, and are read only once they have ended. Runs that an
  earlier release began keep the old plan. Speed not measured.
