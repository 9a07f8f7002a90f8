# paused-root-abandons-frozen

Status: fixed

- **Found by** a model.
- **How it showed.** After a root has stood still for over a lease, it promotes a fresh engine in place of its own dormant
  child. A frozen `once` command is lost, and the run fails, with default settings.
- **Cause.** The dormant child was silent, so it got an understudy, which was promoted without a request for the frozen
  attempt.
- **Fix.** A lost hand-off with a protected command asks for its runner instead, if it has a `once` or `live` command or its
  owner has just stood still.
- **Test.** `no_understudy_takes_the_place_of_a_frozen_once_command` (crates/sim/tests/stories/dormancy.rs).
- **Cost.** If that engine is truly gone, and its orchestrator does not know, the run waits for it as it does with no
  understudy.
