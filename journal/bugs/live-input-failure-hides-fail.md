# live-input-failure-hides-fail

Status: fixed
Class: C
Group: 2

- **Found by** a model.
- **How it showed.** The input of a `live` command ended in a `fail("why")`. The run said only "its input failed".
- **Cause.** Failures that don't end the run at once were listed only if `main` came to its own end.
- **Fix.** The root follows them in the checkpoints that reach it, and adds them to any ending. A step whose input has failed isn't the one at fault.
- **Test.** The case of this name, and `a_live_reader_is_not_blamed_for_the_failure_of_its_input` in crates/sim/tests/stories/standing.rs.
