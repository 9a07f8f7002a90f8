# sim-starts-twice

Status: fixed

Found by a model, with the simulator.

**How it showed.** In `--seed 201018570`, with no fault, a `repeatable` command on a named pool started once more than its
retries explain. The output was right.

**Cause.** What a repeatable command prints before it fails stays good, and had travelled by reference. The retry went to
another engine, and the first was let go without being asked whether it held anything. A late reader found a gap.

**Fix.** An engine on which a command has failed counts as a holder.

**Test.** `an_engine_on_which_a_command_failed_stays_for_what_it_printed`, in `crates/sim/tests/scarcity.rs`.

**Cost.** One more round trip before such an engine ends; speed not measured.
