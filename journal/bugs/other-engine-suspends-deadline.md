# other-engine-suspends-deadline

Status: fixed

- **Found by** a model.
- **How it showed.** A step waits for a host that another run fills. `--deadline` never comes while any engine of its own run
  works, even on a host that the step could never use. With a `live` server there, the run waits without end.
- **Cause.** The orchestrator described the rivals as all engines, and any of them that worked excused the wait.
- **Fix.** It names the holders. One with a `live` command excuses nothing. See [the rule](../rule-deadlines.md).
- **Test.** `only_an_engine_that_holds_what_is_lacking_and_will_end_excuses_a_wait`, in `crates/fleet/tests/broker.rs`, and
  `checks/cases/other-engine-suspends-deadline`.
