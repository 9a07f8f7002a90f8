# restart-partial-input-fails

Status: fixed

- **Found by** a model, with `offshoot-sim --restarts 70` and the seeds 710004343 and 710007503.
- **How it showed.** A run ended with "its input failed", 5 s late, and added that the last output of a `live` command "couldn't be
  saved in time", although it was saved.
- **Wrong guess.** That the failure was needless. A command before the `live` one does fail there, under `keep_going`, and that ends
  the run as the manual says. Only the second sentence was untrue.
- **Cause.** The command had exited with 0, and waited for the rest of its input. When that failed it kept its exit, so the run's
  end waited for a result that could never come.
- **Fix.** The failure of its input takes the exit back. Nor is it awaited if another failure ends the run while it reads on.
- **Tests.** `nothing_is_awaited_of_a_live_command_that_had_ended_when_its_input_failed`, in `crates/sim/tests/stories/restarting.rs`, and
  `no_output_is_called_lost_if_a_live_command_had_ended_when_its_input_failed`, in `crates/cli/tests/runs/faults/restarting.rs`.
