# lost-live-blames-healthy

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** When a `live` command was lost with its guard, all of `main` started again, and the failure named
  another.
- **Cause:** It went back to its start, past what was acknowledged.
- **Fix:** A `once` or `live` attempt that is lost claims again at once, without going back, and the root refuses it by
  name.
- **Test:** `a_live_command_that_is_lost_is_the_one_that_is_named` (crates/sim/tests/stories/following.rs).
- **Cost:** None.
