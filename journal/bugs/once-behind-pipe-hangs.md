# once-behind-pipe-hangs

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** `if (build | pack | upload(once)).status == 0 { build | write(..) }` hung if the build was large.
- **Cause:** Demands are worked out again after `pack` has been given its store, which cut the way back to `build`. So
  `build` wasn't stored, and joined all of them in one group.
- **Fix:** A store passes that demand on to the command that it is for.
- **Test:** `one_behind_a_pipe_starts_although_another_reader_of_the_build_waits_for_it`
  (crates/sim/tests/stories/only_once.rs).
- **Cost:** Such a build is now copied to the state folder. Runs that an earlier release began keep the old plan. Speed
  not measured.
