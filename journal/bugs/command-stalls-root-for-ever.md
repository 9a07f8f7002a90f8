# command-stalls-root-for-ever

Status: fixed

- **Found by** a model.
- **How it showed.** A command on the root stalls that root for a lease in every attempt, as one does that makes its machine
  swap. It is started again without bound, and the run never ends.
- **Cause.** No loss to a pause of the root was counted.
- **Fix.** Such losses have a count of their own, which an attempt of ten minutes resets. The fortieth fails the run, and says
  why.
- **Test.** `a_command_under_which_the_root_always_stands_still_fails_the_run`
  (crates/cli/tests/runs/attempts/forced_ends.rs).
- **Cost.** None.
