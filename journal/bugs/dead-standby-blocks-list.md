# dead-standby-blocks-list

Status: fixed

- **Found by:** a model, testing by following up leads. A model worked on the fix.
- **How it showed:** A standby that was lost part of the way through a list blocked the rest of it for good.
- **Cause:** Others stopped at its first claim, and a claim never lapsed.
- **Fix:** They go on past a claim. An heir's first turn is named by a hash of the one that it inherits, so anyone can
  inherit from a silent heir by the same single write, whether or not that had listed the run.
- **Test:** `runs_that_a_lost_standby_had_queued_or_only_claimed_go_to_the_next` (crates/cli/tests/service/standbys.rs).
- **Cost:** One service's runs may go to several standbys.
