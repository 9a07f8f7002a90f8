# ended-command-awaited-for-ever

Status: fixed

Found by a model, with the simulator (seed 800428383).

**How it showed.** A command waited for its turn for ever, after its input had been taken back.

**Cause.** The command ended in the same turn as the rollback came. The news of its end made the engine follow the rollback,
which stopped the command, and was then dropped. So the next attempt waited for a process that was gone.

**Fix.** That news now goes to the stopped command.

**Test.** `a_command_that_ends_just_as_its_input_is_taken_back_starts_again`, in
`crates/sim/tests/stories/discarded.rs`.

**Cost.** None.
