# hand-off-refuses-block-on-named-pool

Status: fixed

Found by a model, while writing a test.

**How it showed.** `hand-off outer` was refused with "no running subgraph" for `let outer = { ... } on named_pool`, although
the events gave that name.

**Cause.** The name is the `let`'s, which stays with the pool's users, and the block has no label of its own.

**Fix.** A user of a named pool needs no label of its own.

**Test.** The test of [aborted-guest-lets-held-command-start](aborted-guest-lets-held-command-start.md), which moves such a
block.

**Cost.** None.
