# after-keeps-discarded-attempt

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** After a loss a deployment ran again on a new build, but the test that is `after:` it kept its pass
  from the old one.
- **Cause:** A checkpoint names what a step read by its digest, and all that `after:` reads is a status, which is 0 in
  every attempt.
- **Fix:** An attempt stamps the ends of its nondeterministic outputs. Any other step passes on the stamps of the ends
  that it has read, and of its frame's blocks. A stamp is part of a position, of a scope's key and of a linked item's
  (`execution/stamping.rs`). An `each` with commands stamps its outputs anew whenever an item runs again.
- **Weighed:** Waiting until the blocks are settled would copy every build, and hang behind a command that still runs.
  Passing the rollback on doesn't survive a crash between two journal records. A stamp on every position would also
  cover `first()` and the items of an `each`, which start before the command has ended. That came with
  [early-value-keeps-discarded-attempt](early-value-keeps-discarded-attempt.md).
- **Test:** crates/sim/tests/stories/following.rs, and `they_hold_when_commands_share_a_world_outside`: the simulator's
  `--followers` failed 12 of 2,000 seeds before the fix.
- **Cost:** A stored end has a new last variant; old ones have no stamp, and keep their keys. A stamp has 32 bits. A
  finished reader now runs again with its command even if the bytes agree. Speed not measured.
