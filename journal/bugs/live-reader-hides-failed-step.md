# live-reader-hides-failed-step

Status: fixed
Class: C
Group: 2

- **Found by** a model.
- **How it showed.** With `--keep-going`, a command that fed a `live` one failed. The run's message blamed the `live` command.
- **Cause.** Failures that don't end the run at once were listed only if `main` came to its own end.
- **Fix.** The root follows them in the checkpoints that reach it, and adds them to any ending. A step whose input has failed isn't the one at fault.
- **Test.** The case of this name, and `a_live_reader_is_not_blamed_for_the_failure_of_its_input` in crates/sim/tests/stories/standing.rs.
