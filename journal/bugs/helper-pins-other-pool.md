# helper-pins-other-pool

Status: fixed

- **How it showed.** One treatment was given two named pools, of which one had a cached command. The other asked for the root's `arch` there too, and the run
  ended as `no_engine` on a mixed fleet. No release had it.
- **Fix.** Such a hand-off asks for the root's platform only when it is given a pool that is pinned.
- **Test.** `checks/cases/cache-hit-of-other-platform`.
