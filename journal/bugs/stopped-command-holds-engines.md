# stopped-command-holds-engines

Status: fixed

Found by a model, with the simulator.

**How it showed.** In `--seed 311092854` two hand-offs said for ever that they would get an engine when their inputs were
about to come.

**Cause.** They were held back for a command on the root that had been stopped. The broker heard only of successes and
failures, and took any work on the root for that command's. A `live` command there never ends.

**Fix.** The broker hears when an attempt ends in any way.

**Test.** `a_command_that_was_stopped_holds_no_engine_back`, in `crates/sim/tests/scarcity.rs`.

**Cost.** One more message for each command outside later items; speed not measured.
