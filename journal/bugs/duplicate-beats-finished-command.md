# duplicate-beats-finished-command

Status: fixed

Found by a model, testing data path.

**How it showed.** A pause shorter than the lease makes a `duplicate` command that has already succeeded lose a race, so
it and its reader run again.

**Cause.** A silent engine's understudy raced from checkpoints in which the command had finished, and so won at once.

**Fix.** It stands by if the first attempt has succeeded.

**Test.** `a_command_that_has_succeeded_is_not_raced_while_its_engine_is_silent`, in
`crates/sim/tests/stories/places.rs`.

**Cost.** If that engine is dead, its replacement waits for the lease.
