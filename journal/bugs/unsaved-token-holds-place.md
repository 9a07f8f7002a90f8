# unsaved-token-holds-place

Status: fixed
Class: B
Group: 11

- **Found by** a model, in a test of [frozen-once](../frozen-once.md). It was never released.
- **How it showed.** A root was killed 1 s after a `once` command began, in the orchestrator's only place. Resuming took 129 to 134 s in four programs,
  against 10 to 14 s in 0.5.0. With `--deadline 60s` the run ended as `no_engine`, and didn't name the command.
- **Cause.** The orphaned engine made a token that no root ever heard of, and told the orchestrator that its command was irreplaceable. So it kept its
  place even from its own run, which could never wake it.
- **Fix.** A root of a program with a `once` or `live` command tells the orchestrator which runners its journal has such a command on (`inherit`). The other
  runners of earlier roots give way to it.
- **Limit.** That is said once, so an orchestrator that restarts in between keeps them for their two minutes.
- **Tests.** `checks/cases/unsaved-token-holds-place`, and `it_gives_way_to_a_later_root_that_could_not_thaw_its_command` (crates/orchestrator/tests/model/dormancy.rs).
