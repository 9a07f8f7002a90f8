# queued-take-over-is-lost

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A take-over that waited in a standby's queue was on no list, and was lost with that standby.
- **Cause:** Lists held only running runs.
- **Fix:** They also hold queued ones that have state, under their turns to come. A standby writes its own list before it
  removes another's.
- **Test:** `runs_that_a_lost_standby_had_queued_or_only_claimed_go_to_the_next` (crates/cli/tests/service/standbys.rs).
- **Cost:** Longer lists.
