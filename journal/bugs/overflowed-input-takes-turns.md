# overflowed-input-takes-turns

Status: fixed

Found by a model, with the simulator.

**How it showed.** In `--seed 311103155 --size 15`, with one place and a full disk, a producer and its reader took turns for
ever.

**Cause.** A stream that has overflowed retains nothing. It still counted as kept for its reader, so nothing noticed that
taking turns could not work.

**Fix.** It counts as spoiled, and the run ends as `over_limit`.

**Test.** `a_step_whose_kept_input_has_overflowed_does_not_take_turns_for_ever`, in `crates/sim/tests/scarcity.rs`.

**Cost.** None known; speed not measured.
